//! Lets a trapped instruction of C code suspend its thread: a wait on a futex, and the `pause` of a spin loop.
//!
//! The signal stack cannot be suspended. The handler therefore returns to a stub, which runs on the thread's own stack.

use super::signals::encode_result;
use crate::memory::address_space::SIGNAL_STACK;
use crate::policy::futex::is_wait;
use crate::policy::system_call::emulate_system_call;
use crate::sys::registers;
use libc::{REG_RIP, REG_RSP, SYS_futex, mcontext_t};

/// The bytes below the stack pointer that a leaf function can use.
const RED_ZONE_SIZE: usize = 128;

/// The general registers that a call can change, as [`call_and_restore_registers`] pushes them.
#[repr(C)]
struct SavedRegisters {
    rax: usize,
    /// `rdi`, `rsi`, `rdx` and `r10`.
    system_call_arguments: [usize; 4],
    others: [usize; 4],
}

/// Returns false unless the trapped `syscall`, which ends at `end_address`, is a wait. That then runs after the handler.
pub(super) fn defer_futex_wait(registers: &mut mcontext_t, end_address: usize) -> bool {
    extern "C" fn wait_on_futex(saved: &mut SavedRegisters) {
        // SAFETY: the interrupted code passed these arguments to the kernel.
        saved.rax = encode_result(unsafe { emulate_system_call(SYS_futex, saved.system_call_arguments) }) as usize;
    }
    let (number, arguments) = registers::read_system_call(registers);
    number == SYS_futex && is_wait(arguments[1] as _) && defer_call(registers, wait_on_futex, end_address)
}

/// Follows the `pause` that `registers` has skipped.
pub(super) fn defer_spin_hint(registers: &mut mcontext_t) {
    extern "C" fn report_spin(_: &mut SavedRegisters) {
        crate::state::get_active_hooks().inspect(|hooks| (hooks.on_spin_hint)());
    }
    defer_call(registers, report_spin, registers.gregs[REG_RIP as usize] as usize);
}

/// Makes the interrupted code call `function` and return to `return_address`. Returns false if it is a signal handler.
fn defer_call(registers: &mut mcontext_t, function: extern "C" fn(&mut SavedRegisters), return_address: usize) -> bool {
    let stack_pointer = registers::read_stack_pointer(registers);
    if SIGNAL_STACK.contains(&stack_pointer) {
        return false;
    }
    let words = [function as usize, return_address];
    let address = stack_pointer - RED_ZONE_SIZE - size_of_val(&words);
    // SAFETY: the stack below the red zone is unused, and an overflow raises the same fault as a call would.
    unsafe { (address as *mut [usize; 2]).write_unaligned(words) };
    registers.gregs[REG_RSP as usize] = address as i64;
    registers.gregs[REG_RIP as usize] = call_and_restore_registers as *const () as i64;
    true
}

/// Moves each vector register of the run's processor to `$before` or from `$after`, in which `\index` is its number.
#[cfg(not(target_feature = "avx"))]
macro_rules! move_vectors {
    ($($before:literal)?, $($after:literal)?) => {
        concat!(".irp index, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15\nmovdqu ", $($before,)? "xmm\\index", $($after,)? "\n.endr")
    };
}
#[cfg(target_feature = "avx")]
macro_rules! move_vectors {
    ($($before:literal)?, $($after:literal)?) => {
        concat!(".irp index, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15\nvmovdqu ", $($before,)? "ymm\\index", $($after,)? "\n.endr")
    };
}

/// The stack has the words of [`defer_call`]: a function and a return address, followed by the red zone.
#[unsafe(naked)]
unsafe extern "C" fn call_and_restore_registers() {
    std::arch::naked_asm!(
        ".cfi_startproc",
        ".cfi_def_cfa_offset {red_zone_size} + 16",
        ".cfi_offset rip, -{red_zone_size} - 8",
        "push rbp",
        ".cfi_adjust_cfa_offset 8",
        ".cfi_offset rbp, -{red_zone_size} - 24",
        "mov rbp, rsp",
        ".cfi_def_cfa_register rbp",
        "pushfq",
        ".irp register, r11, r9, r8, rcx, r10, rdx, rsi, rdi, rax\npush \\register\n.endr",
        "mov rdi, rsp",
        "and rsp, -32",
        "sub rsp, 16 * 32",
        move_vectors!("[rsp + 32 * \\index], ",),
        "call [rbp + 8]",
        move_vectors!(, ", [rsp + 32 * \\index]"),
        "lea rsp, [rbp - {saved_size} - 8]",
        ".irp register, rax, rdi, rsi, rdx, r10, rcx, r8, r9, r11\npop \\register\n.endr",
        "popfq",
        "pop rbp",
        ".cfi_def_cfa rsp, {red_zone_size} + 16",
        ".cfi_restore rbp",
        "lea rsp, [rsp + 8]",
        ".cfi_adjust_cfa_offset -8",
        "ret {red_zone_size}",
        ".cfi_endproc",
        red_zone_size = const RED_ZONE_SIZE,
        saved_size = const size_of::<SavedRegisters>(),
    );
}
