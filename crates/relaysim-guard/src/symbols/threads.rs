//! What a managed thread asks of glibc directly, whose own versions would bypass the policy with a system call.

use super::emulated::set_errno;
use crate::policy::escape::Escape;
use crate::policy::futex::emulate_futex;
use std::ffi::c_int;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Passes glibc's `sem_t`, which starts with its count, as a futex. The ctrlc crate waits on one.
#[unsafe(no_mangle)]
extern "C" fn sem_wait(count: &AtomicU32) -> c_int {
    while count.load(Relaxed) == 0 {
        // SAFETY: the address is that of a futex word.
        _ = unsafe { emulate_futex(count.as_ptr() as usize, libc::FUTEX_WAIT, 0, std::ptr::null()) };
    }
    count.fetch_sub(1, Relaxed);
    0
}

#[unsafe(no_mangle)]
extern "C" fn sem_post(count: &AtomicU32) -> c_int {
    count.fetch_add(1, Relaxed);
    // SAFETY: a wake reads no memory.
    _ = unsafe { emulate_futex(count.as_ptr() as usize, libc::FUTEX_WAKE, 1, std::ptr::null()) };
    0
}

/// The machine has only CPU 0.
#[unsafe(no_mangle)]
extern "C" fn sched_setaffinity(_process_id: c_int, _size: usize, first_byte: &u8) -> c_int {
    if first_byte & 1 == 0 {
        set_errno(libc::EINVAL);
        return -1;
    }
    0
}

/// Only a debugger would show the name.
#[unsafe(no_mangle)]
extern "C" fn pthread_setname_np() -> c_int {
    0
}

/// std also calls it in each further thread that exits, until the first has ended the process.
#[unsafe(no_mangle)]
extern "C" fn pause() -> c_int {
    let hooks = crate::state::get_active_hooks().unwrap_or_else(|| Escape::BlockingWait.report("pause()"));
    (hooks.wait_for_signal_handler)();
    set_errno(libc::EINTR);
    -1
}
