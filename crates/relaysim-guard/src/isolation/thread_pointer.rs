//! Writes the thread pointer. On x86-64 that takes 11 ns, because it drains the pipeline. See journal/inspection-speed.md.
//!
//! Most invariants use no thread-local, so their inspections *defer* the write: the register points to unmapped memory, and
//! the first use of a thread-local faults and makes the write. A log statement can cause that fault, and must not change the
//! run. All decisions are therefore in assembly, and leave no trace in a register or on the stack.

use crate::memory::address_space::THREAD_POINTER_GUARD;
use crate::sys::kernel::__getauxval;
use std::arch::asm;

/// After a fault, this many deferrable writes are made at once. They take about thirty times as long as the fault.
const WRITE_COUNT_AFTER_FAULT: u32 = 8192;

#[repr(C)]
struct State {
    /// The value that a fault writes to the register, or 0 unless the write is deferred.
    deferred_pointer: usize,
    /// The deferrable writes that are still made at once.
    countdown: u32,
    /// Whether user code may execute `wrfsbase`. Otherwise each write is a system call, and none is deferred.
    has_fsgsbase: bool,
    /// For that system call. Its last word holds the real stack pointer.
    scratch_stack: [usize; 16],
}

static mut STATE: State = State { deferred_pointer: 0, countdown: 0, has_fsgsbase: false, scratch_stack: [0; _] };

pub(super) fn detect_instruction() {
    const HWCAP2_FSGSBASE: u64 = 1 << 1;
    // SAFETY: one thread executes.
    unsafe { STATE.has_fsgsbase = __getauxval(libc::AT_HWCAP2) & HWCAP2_FSGSBASE != 0 };
}

/// When the register is written.
pub(super) mod timing {
    pub const IMMEDIATE: u8 = 0;
    /// At the first use of a thread-local. A write with another timing must follow before the run continues.
    pub const DEFERRED: u8 = 1;
    /// At once if the latest write is still deferred. The pointer must be that of the latest write.
    pub const IF_PENDING: u8 = 2;
}

/// # Safety
/// `pointer` must be a valid thread pointer.
#[inline(always)]
pub(super) unsafe fn set_pointer<const TIMING: u8>(pointer: usize) {
    #[cfg(target_arch = "aarch64")]
    // SAFETY: the caller guarantees the pointer.
    unsafe {
        asm!("msr tpidr_el0, {}", in(reg) pointer, options(nostack, preserves_flags));
    }
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the caller guarantees the pointer. One thread executes, and signal handlers have their own stack.
    unsafe {
        const ARCH_SET_FS: usize = 0x1002;
        asm!(
            ".if {timing} != {immediate}",
            "cmp qword ptr [rip + {state}], 0",
            ".endif",
            ".if {timing} == {if_pending}",
            "je 4f",
            ".elseif {timing} == {deferred}",
            "jne 5f",
            "cmp byte ptr [rip + {state} + {has_fsgsbase}], 0",
            "je 2f",
            "sub dword ptr [rip + {state} + {countdown}], 1",
            "jnc 3f",
            "mov dword ptr [rip + {state} + {countdown}], 0",
            "mov [rip + {state}], rsi",
            "movabs rsi, {guard_pointer}",
            "wrfsbase rsi",
            "mov rsi, [rip + {state}]",
            "5: mov [rip + {state}], rsi",
            "jmp 4f",
            ".endif",
            "cmp byte ptr [rip + {state} + {has_fsgsbase}], 0",
            "jne 3f",
            "2: mov [rip + {state} + {stack_end}], rsp",
            "lea rsp, [rip + {state} + {stack_end}]",
            ".irp register, rax, rcx, rdi, r10, r11, {number}",
            r"push \register",
            ".endr",
            "mov edi, {operation}",
            "call {function}",
            ".irp register, r11, r11, r10, rdi, rcx, rax, rsp",
            r"pop \register",
            ".endr",
            "jmp 4f",
            "3: wrfsbase rsi",
            "mov qword ptr [rip + {state}], 0",
            "4:",
            in("rsi") pointer,
            timing = const TIMING,
            immediate = const timing::IMMEDIATE,
            deferred = const timing::DEFERRED,
            if_pending = const timing::IF_PENDING,
            state = sym STATE,
            countdown = const std::mem::offset_of!(State, countdown),
            has_fsgsbase = const std::mem::offset_of!(State, has_fsgsbase),
            stack_end = const size_of::<State>() - size_of::<usize>(),
            guard_pointer = const THREAD_POINTER_GUARD.start.midpoint(THREAD_POINTER_GUARD.end),
            function = sym crate::sys::kernel::execute_system_call,
            number = const libc::SYS_arch_prctl,
            operation = const ARCH_SET_FS,
            options(nostack),
        );
    }
}

/// Returns whether the segmentation fault at `address` was the use of a thread-local, which can now be repeated.
///
/// It can interrupt the guard and its other signal handlers, so it borrows no state.
pub(crate) fn handle_thread_local_fault(address: usize) -> bool {
    // SAFETY: one thread executes, and a deferred pointer is valid.
    unsafe {
        let pointer = (&raw const STATE.deferred_pointer).read_volatile();
        let is_deferred = pointer != 0 && THREAD_POINTER_GUARD.contains(&address);
        if is_deferred {
            STATE.countdown = WRITE_COUNT_AFTER_FAULT;
            set_pointer::<{ timing::IMMEDIATE }>(pointer);
        }
        is_deferred
    }
}
