//! Which thread of a process receives a signal.

use crate::executor::TaskGroup;
use relaysim_model::TaskId;
use std::collections::BTreeMap;

/// As on Linux, the main thread receives a signal unless it blocks it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ThreadKey {
    #[default]
    Main,
    /// All workers of a runtime.
    Workers(TaskGroup),
    /// A thread of std, a blocking call, or the worker that polls a task.
    Task(TaskId),
}

/// Bit `n - 1` of each set stands for signal `n`, as in the first word of a `sigset_t`.
#[derive(Default)]
pub(crate) struct SignalMasks {
    /// The mask of each thread that can receive a signal. That of the main thread is empty until it is set.
    thread_masks: BTreeMap<ThreadKey, u64>,
    /// The masks that tasks have changed. The other workers of their runtime keep theirs.
    task_masks: BTreeMap<ThreadKey, u64>,
    /// The latest thread in the `block_on` of each current-thread runtime.
    pub(crate) drivers: BTreeMap<TaskGroup, ThreadKey>,
    /// The signals that have come from a fault, and not only from `raise`.
    pub(crate) fault_signals: u64,
    pub(crate) pending_signals: u64,
    /// The pending signals that end the process unless it has a handler.
    pub(crate) fatal_signals: u64,
}

pub(crate) fn get_signal_bit(signal_number: i32) -> u64 {
    1 << (signal_number - 1)
}

impl SignalMasks {
    /// `group` is that of the caller, which runs on `thread`.
    pub(crate) fn get_mask(&self, thread: ThreadKey, group: Option<TaskGroup>) -> u64 {
        let workers = group.filter(|_| thread != ThreadKey::Main).map(ThreadKey::Workers);
        let mask = self.thread_masks.get(&thread).or(self.task_masks.get(&thread));
        mask.or_else(|| self.thread_masks.get(&workers?)).copied().unwrap_or(0)
    }

    pub(crate) fn set_mask(&mut self, thread: ThreadKey, group: Option<TaskGroup>, mask: u64) {
        self.task_masks.remove(&thread);
        if thread == ThreadKey::Main || self.thread_masks.contains_key(&thread) {
            self.add_thread(thread, mask);
        } else if mask != self.get_mask(thread, group) {
            self.task_masks.insert(thread, mask);
        }
    }

    pub(crate) fn add_thread(&mut self, thread: ThreadKey, mask: u64) {
        self.thread_masks.insert(thread, mask);
    }

    pub(crate) fn remove_thread(&mut self, thread: ThreadKey) {
        self.thread_masks.remove(&thread);
    }

    /// The workers of a runtime count as one.
    pub(crate) fn count_threads(&self) -> usize {
        self.thread_masks.len() + usize::from(!self.thread_masks.contains_key(&ThreadKey::Main))
    }

    /// Returns a thread that does not block `signal_number`. The workers of `default_group` block no signal.
    pub(crate) fn select_receiver(&self, signal_number: i32, default_group: Option<TaskGroup>) -> Option<ThreadKey> {
        let threads = [ThreadKey::Main].into_iter().chain(default_group.map(ThreadKey::Workers));
        let mut threads = threads.chain(self.thread_masks.keys().copied());
        threads.find(|&thread| self.get_mask(thread, None) & get_signal_bit(signal_number) == 0)
    }
}
