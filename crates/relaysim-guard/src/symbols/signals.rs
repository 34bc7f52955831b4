//! The signal actions and masks of C code. They apply to simulated signals, and never to the guard's own.

use super::emulated::convert_result;
use crate::policy::CallResult;
use crate::policy::system_call::emulate_system_call;
use libc::{SA_RESETHAND, SA_RESTART, SYS_rt_sigaction, SYS_rt_sigprocmask, c_int, c_long, sighandler_t};
use std::mem::zeroed;

/// `arguments` are those of the libc function, whose structures are larger than the kernel's.
unsafe fn serve_call(number: c_long, arguments: [usize; 3]) -> CallResult {
    // SAFETY: the caller guarantees the arguments.
    unsafe {
        crate::state::get_active_hooks()
            .and_then(|hooks| (hooks.manage_signals)(number, arguments))
            .unwrap_or_else(|| emulate_system_call(number, arguments))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sigaction(signal: usize, action: usize, output: usize) -> isize {
    // SAFETY: each pointer is null or valid.
    convert_result(unsafe { serve_call(SYS_rt_sigaction, [signal, action, output]) })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sigprocmask(operation: usize, set: usize, output: usize) -> isize {
    // SAFETY: each pointer is null or valid.
    convert_result(unsafe { serve_call(SYS_rt_sigprocmask, [operation, set, output]) })
}

/// It returns the error instead of setting `errno`.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_sigmask(operation: usize, set: usize, output: usize) -> c_int {
    // SAFETY: each pointer is null or valid.
    unsafe { serve_call(SYS_rt_sigprocmask, [operation, set, output]) }.err().unwrap_or(0)
}

unsafe fn replace_handler(signal: usize, handler: sighandler_t, flags: c_int) -> sighandler_t {
    // SAFETY: zeros are the default action, and both pointers refer to an action.
    unsafe {
        let action = libc::sigaction { sa_sigaction: handler, sa_flags: flags, ..zeroed() };
        let mut old_action: libc::sigaction = zeroed();
        sigaction(signal, &raw const action as usize, &raw mut old_action as usize);
        old_action.sa_sigaction
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn signal(signal: usize, handler: sighandler_t) -> sighandler_t {
    // SAFETY: the caller guarantees the handler.
    unsafe { replace_handler(signal, handler, SA_RESTART) }
}

/// glibc's header gives `signal` this name under `-std=c99`.
#[unsafe(no_mangle)]
unsafe extern "C" fn __sysv_signal(signal: usize, handler: sighandler_t) -> sighandler_t {
    // SAFETY: the caller guarantees the handler.
    unsafe { replace_handler(signal, handler, SA_RESETHAND) }
}
