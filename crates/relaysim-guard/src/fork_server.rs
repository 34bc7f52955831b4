//! Saves the `exec` and the start of libc for consecutive runs. journal/fork-server.md has the design.

use crate::sys::kernel::{self, call_kernel};
use crate::sys::stdio::{ABANDONED_EXIT_CODE, abandon_attempt};
use std::ffi::c_int;
use std::io;

/// Forks, and does so again whenever the fork has exited with code 0. Any other end of a fork is repeated by this
/// process, so that the runner sees it. The server neither reads nor allocates, so each fork has the same memory.
///
/// Returns only in a fork. Call it before [`enter`](crate::enter).
pub fn fork_repeatedly() {
    let fork_until_child = || -> io::Result<()> {
        // SAFETY: the process has one thread, and `status` outlives the call that writes it.
        unsafe {
            while let fork_id @ 1.. = call_kernel(libc::SYS_clone, [libc::SIGCHLD as usize])? {
                let mut status: c_int = 0;
                call_kernel(libc::SYS_wait4, [fork_id, &raw mut status as usize])?;
                if libc::WIFSIGNALED(status) {
                    call_kernel(libc::SYS_kill, [call_kernel(libc::SYS_getpid, [])?, libc::WTERMSIG(status) as usize])?;
                    kernel::exit(ABANDONED_EXIT_CODE);
                } else if status != 0 {
                    kernel::exit(libc::WEXITSTATUS(status));
                }
            }
        }
        Ok(())
    };
    fork_until_child().unwrap_or_else(|error| abandon_attempt("fork a run", &error));
}
