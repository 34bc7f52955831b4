//! A separate stack for work that may differ between two executions of one seed.
//!
//! Code under test that reads uninitialized stack memory sees what earlier calls left there, and must still replay.

use super::access_log::without_access_log;
use super::address_space::{READ_WRITE, SIDE_STACK, is_on_signal_stack, map_range};
use crate::sys::signal_flag::SignalFlag;
use std::io;

/// Whether the stack is mapped and unused.
static IS_AVAILABLE: SignalFlag = SignalFlag::new();

pub fn map_side_stack() -> io::Result<()> {
    map_range(SIDE_STACK, READ_WRITE).inspect(|()| _ = IS_AVAILABLE.replace(true))
}

/// Calls `body` on the side stack. `body` must not suspend.
///
/// A nested call stays on the current stack. So does a signal handler: after it had left the alternate stack, the kernel
/// would write the frame of the next signal over the handler's own.
#[inline]
pub fn with_side_stack<T>(body: impl FnOnce() -> T) -> T {
    struct Release;
    impl Drop for Release {
        fn drop(&mut self) {
            IS_AVAILABLE.replace(true);
        }
    }
    let (mut body, mut output) = (Some(body), None);
    let mut call_body: &mut dyn FnMut() = &mut || output = body.take().map(without_access_log);
    if !is_on_signal_stack() && IS_AVAILABLE.replace(false) {
        let _release = Release;
        // SAFETY: `IS_AVAILABLE` was set, so the stack is mapped and holds no live frame.
        unsafe { call_on_stack(&mut call_body, SIDE_STACK.end) };
    } else {
        call_body();
    }
    output.expect("call_on_stack calls its argument")
}

extern "C-unwind" fn call_closure(closure: &mut &mut dyn FnMut()) {
    closure();
}

/// Calls `closure` with the stack pointer `stack_end`. On x86-64 it then clears the scratch registers, which compiled
/// code stores as padding.
#[unsafe(naked)]
unsafe extern "C-unwind" fn call_on_stack(closure: &mut &mut dyn FnMut(), stack_end: usize) {
    #[cfg(target_arch = "x86_64")]
    crate::sys::trampoline::naked_asm_with_frame!(
        "mov rsp, rsi",
        "call {function}",
        ".irp register, eax, ecx, edx, esi, edi, r8d, r9d, r10d, r11d",
        r"xor \register, \register",
        ".endr",
        ".irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
        r"xorps xmm\index, xmm\index",
        ".endr",
        function = sym call_closure
    );
    #[cfg(target_arch = "aarch64")]
    std::arch::naked_asm!(
        ".cfi_startproc",
        "stp x29, x30, [sp, -16]!",
        ".cfi_def_cfa_offset 16",
        ".cfi_offset x29, -16",
        ".cfi_offset x30, -8",
        "mov x29, sp",
        ".cfi_def_cfa_register x29",
        "mov sp, x1",
        "bl {function}",
        "mov sp, x29",
        "ldp x29, x30, [sp], 16",
        ".cfi_def_cfa sp, 0",
        "ret",
        ".cfi_endproc",
        function = sym call_closure,
    );
}
