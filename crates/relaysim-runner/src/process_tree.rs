//! The descendants of a process, as Linux's `/proc` lists them. Other systems have none.
//!
//! A process can exit at any time, so an unreadable file is no error.

use rustix::process::Pid;
use std::fs;
use std::time::Duration;

fn list_children(parent: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{parent}/task")).into_iter().flatten().flatten();
    let children: String =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok()).collect();
    children.split_whitespace().filter_map(|id| Pid::from_raw(id.parse().ok()?)).collect()
}

/// Returns a descendant of `ancestor` that a signal has stopped. A debugger's stop does not count.
pub(crate) fn find_stopped_descendant(ancestor: Pid) -> Option<Pid> {
    let mut children = list_children(ancestor).into_iter();
    children.find_map(|child| if has_state(child, 'T') { Some(child) } else { find_stopped_descendant(child) })
}

/// Returns whether `root` and all its descendants wait for an event. A run does so only for its output to be read.
pub(crate) fn is_tree_sleeping(root: Pid) -> bool {
    has_state(root, 'S') && list_children(root).into_iter().all(is_tree_sleeping)
}

fn has_state(process: Pid, state: char) -> bool {
    fs::read(format!("/proc/{process}/status"))
        .is_ok_and(|status| String::from_utf8_lossy(&status).contains(&format!("\nState:\t{state}")))
}

/// Returns the user and system time of `root` and its live descendants.
pub(crate) fn sum_cpu_time(root: Pid) -> Duration {
    let stat = fs::read(format!("/proc/{root}/stat")).unwrap_or_default();
    let stat = String::from_utf8_lossy(&stat);
    // The name in field 2 can contain spaces. `utime` and `stime` are fields 14 and 15.
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(2);
    let tick_count: u64 = fields.filter_map(|field| field.parse::<u64>().ok()).sum();
    let own_time = Duration::from_millis(tick_count * 1000 / rustix::param::clock_ticks_per_second());
    own_time + sum_descendant_cpu_time(root)
}

/// Like [`sum_cpu_time`], without the time of `root`.
pub(crate) fn sum_descendant_cpu_time(root: Pid) -> Duration {
    list_children(root).into_iter().map(sum_cpu_time).sum()
}
