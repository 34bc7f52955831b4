//! Lets the host's disk delay or fail a call.
//!
//! A call requests the disk before its first effect. If it must wait, it returns, waits outside the table, and starts again.

use super::table::{HostFiles, with_host_files};
use crate::filesystem::Errno;
use crate::memory::heaps::can_suspend_stack;
use crate::policy::CallResult;
use crate::state;
use relaysim_format::{DiskOperation, DiskRequest, DiskResponse};

/// These are a tmpfs on Linux.
const MEMORY_DIRECTORIES: [&[u8]; 3] = [b"/dev/", b"/run/", b"/var/run/"];
/// Replaces the result of a call that must wait. The kernel's `ERESTARTSYS`, which no caller sees.
const RESTART_CODE: Errno = 512;

/// As [`with_host_files`], for an `operation` that can call [`HostFiles::request_disk`].
pub(super) fn with_host_disk(mut operation: impl FnMut(&mut HostFiles<'_>) -> CallResult) -> CallResult {
    let (mut can_wait, mut latency_ms) = (can_suspend_stack(), 0);
    loop {
        let result = with_host_files(|files| {
            files.can_wait = std::mem::take(&mut can_wait);
            operation(files).inspect_err(|_| latency_ms = files.latency_ms)
        });
        match state::get_active_hooks() {
            Some(hooks) if result == Err(RESTART_CODE) => (hooks.wait_for_disk)(latency_ms),
            _ => return result,
        }
    }
}

pub(super) fn is_on_disk(path: &[u8]) -> bool {
    !MEMORY_DIRECTORIES.iter().any(|prefix| path.starts_with(prefix))
}

impl HostFiles<'_> {
    /// Only the first request of a call can wait.
    pub(super) fn request_disk(
        &mut self,
        operation: DiskOperation,
        needs_space: bool,
        get_path: impl FnOnce() -> Vec<u8>,
    ) -> Result<(), Errno> {
        let Some(hooks) = state::get_active_hooks().filter(|_| self.context.is_disk_impaired) else { return Ok(()) };
        let (path, can_wait) = (&get_path(), std::mem::take(&mut self.can_wait));
        match is_on_disk(path).then(|| (hooks.request_disk)(DiskRequest { operation, path, needs_space, can_wait })) {
            None | Some(DiskResponse::Ready) => Ok(()),
            Some(DiskResponse::Error(code)) => Err(code),
            Some(DiskResponse::Wait(latency_ms)) => {
                self.latency_ms = latency_ms;
                Err(RESTART_CODE)
            }
        }
    }
}
