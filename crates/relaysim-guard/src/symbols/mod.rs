//! Definitions that replace glibc's at link time, for Rust and C code alike.
//!
//! Each function has the contract of the C function of the same name, which its `unsafe` blocks rely on.

mod c_streams;
mod comparison;
mod cpu_features;
mod denied;
mod directories;
mod emulated;
mod environment;
mod files;
mod interfaces;
mod loaded_objects;
mod malloc;
mod math;
mod random;
mod signals;
mod threads;
mod unwind_tables;

use crate::policy::program_allocator::RustAllocator;

#[global_allocator]
static ALLOCATOR: RustAllocator = RustAllocator;

/// Replaces the state of std and glibc that depends on the machine. Call it before any constructor.
pub fn initialize_runtime() {
    cpu_features::pin_cpu_features();
    #[cfg(target_arch = "x86_64")]
    {
        replace_random_guards();
        pin_function_addresses();
    }
    c_streams::replace_streams();
}

/// Fixes the stack protector's canary and the key of `setjmp`, which C functions leave on the stack.
#[cfg(target_arch = "x86_64")]
fn replace_random_guards() {
    const VALUE: u64 = u64::from_le_bytes(*b"\0relsim!");
    // SAFETY: no C caller of this function resumes, and exit handlers, which the old key protects, never run.
    unsafe { std::arch::asm!("mov fs:0x28, {0}", "mov fs:0x30, {0}", in(reg) VALUE) }
}

/// Compiled code keeps the addresses of these functions in registers, and so on the stack. A direct reference makes the
/// linker use that of a stub, instead of the variant for the real CPU.
#[cfg(target_arch = "x86_64")]
fn pin_function_addresses() {
    // SAFETY: the instructions write only the declared register.
    unsafe {
        std::arch::asm!(
            ".irp function, memcpy, memmove, memset, memchr, bcmp, strlen",
            r"mov eax, offset \function",
            ".endr",
            out("eax") _,
        );
    }
}
