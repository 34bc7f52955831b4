//! The descendants of a process, as Linux's `/proc` lists them. Other systems have none.

use rustix::process::Pid;
use std::fs;

/// Returns a descendant of `ancestor` that a signal has stopped. A debugger's stop does not count.
pub(crate) fn find_stopped_descendant(ancestor: Pid) -> Option<Pid> {
    // A process can exit at any time, so an unreadable file is no error.
    let threads = fs::read_dir(format!("/proc/{ancestor}/task")).ok()?.flatten();
    let children: String =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok()).collect();
    let mut children = children.split_whitespace().filter_map(|id| Pid::from_raw(id.parse().ok()?));
    children.find_map(|child| if is_stopped(child) { Some(child) } else { find_stopped_descendant(child) })
}

fn is_stopped(process: Pid) -> bool {
    fs::read(format!("/proc/{process}/status"))
        .is_ok_and(|status| String::from_utf8_lossy(&status).contains("\nState:\tT"))
}
