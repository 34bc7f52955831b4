//! What the executor needs of a suspended thread without reading its stack, whose page is rarely in the TLB.

use super::{Executor, TaskGroup};
use crate::task_key::TaskKey;
use relaysim_model::ThreadSlot;
use relaysim_prefetch::{CACHE_LINE_SIZE, prefetch_lines};

/// The frames of a blocking system call and of its caller.
const PREFETCHED_LINE_COUNT: usize = 20;
/// If threads are rarer among the tasks, each other task's cache miss in the table costs more than their prefetches save.
const MAX_ENTRIES_PER_THREAD: usize = 16;

/// A system call that a signal handler can interrupt.
#[derive(Clone, Copy)]
pub(crate) struct InterruptibleCall {
    pub(crate) task: TaskKey,
    /// The group of the caller.
    pub(crate) group: Option<TaskGroup>,
    /// `SA_RESTART` continues it.
    pub(crate) is_restartable: bool,
}

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Suspension {
    /// The low bits of the index of a cache line in the innermost frame, or 0 while the thread runs.
    frame_line: u32,
    thread: ThreadSlot,
    call: Option<InterruptibleCall>,
}

#[derive(Default)]
pub(crate) struct Suspensions {
    /// By the slot index of each thread's task. A kill leaves its entries.
    entries: Vec<Suspension>,
    /// The `entries` whose `frame_line` is not 0.
    suspended_count: usize,
}

impl Suspensions {
    #[inline]
    fn get_entry(&mut self, task: TaskKey) -> &mut Suspension {
        if self.entries.len() <= task.index() {
            std::hint::cold_path();
            self.entries.resize(task.index() + 1, Suspension::default());
        }
        &mut self.entries[task.index()]
    }

    /// `frame_address` is in the innermost frame of `thread`.
    #[inline]
    pub(crate) fn start_suspension(&mut self, task: TaskKey, thread: ThreadSlot, frame_address: usize) {
        self.get_entry(task).thread = thread;
        self.set_frame_line(task, (frame_address / CACHE_LINE_SIZE) as u32);
    }

    #[inline]
    pub(crate) fn end_suspension(&mut self, task: TaskKey) {
        self.set_frame_line(task, 0);
    }

    #[inline(always)]
    fn set_frame_line(&mut self, task: TaskKey, line: u32) {
        let old_line = std::mem::replace(&mut self.get_entry(task).frame_line, line);
        self.suspended_count = self.suspended_count + usize::from(line != 0) - usize::from(old_line != 0);
    }

    #[inline(always)]
    fn find_prefetched_entry(&self, task: TaskKey) -> Option<&Suspension> {
        self.entries.get(task.index()).filter(|_| self.suspended_count * MAX_ENTRIES_PER_THREAD >= self.entries.len())
    }

    /// Returns the thread of `task` and the start of its frames, if that is suspended.
    #[inline(always)]
    fn find_frames(&self, task: TaskKey) -> Option<(ThreadSlot, *const u8)> {
        // The switch of stacks has a few frames of its own.
        const SWITCH_LINE_COUNT: usize = 4;
        let &Suspension { frame_line: line @ 1.., thread, .. } = self.find_prefetched_entry(task)? else { return None };
        std::hint::cold_path();
        Some((
            thread,
            std::ptr::without_provenance((line as usize).saturating_sub(SWITCH_LINE_COUNT) * CACHE_LINE_SIZE),
        ))
    }

    /// The first stage of the prefetch of a thread, at its wake.
    #[inline(always)]
    pub(super) fn prefetch_entry(&self, task: TaskKey) {
        self.find_prefetched_entry(task).inspect(|&entry| prefetch_lines(entry, 1));
    }

    /// The second stage, for many threads together. A prefetch that misses the TLB retires only after the walk of the page
    /// table, so the walks overlap only here.
    #[inline(always)]
    pub(super) fn prefetch_stack_page(&self, task: TaskKey) {
        self.find_frames(task).inspect(|&(_, frames)| prefetch_lines(frames, 1));
    }

    #[inline]
    pub(crate) fn add_call(&mut self, call: InterruptibleCall) {
        self.get_entry(call.task).call = Some(call);
    }

    #[inline]
    pub(crate) fn find_call(&self, task: TaskKey) -> Option<InterruptibleCall> {
        self.entries.get(task.index())?.call.filter(|call| call.task == task)
    }

    #[inline]
    pub(crate) fn remove_call(&mut self, task: TaskKey) {
        self.get_entry(task).call = None;
    }
}

impl Executor {
    /// The last stage, if the thread of `task` is suspended. Its frames return one after another, so their cache misses would
    /// not overlap.
    #[inline(always)]
    pub(super) fn prefetch_thread(&self, task: TaskKey) {
        if let Some((thread, frames)) = self.blocking.suspensions.find_frames(task) {
            self.prefetch_frames_and_thread_locals(thread, frames);
        }
    }

    #[inline(never)]
    fn prefetch_frames_and_thread_locals(&self, thread: ThreadSlot, frames: *const u8) {
        self.hooks.isolation.inspect(|isolation| isolation.prefetch_thread(Some(thread)));
        prefetch_lines(frames, PREFETCHED_LINE_COUNT);
        self.hooks.isolation.inspect(|isolation| isolation.prefetch_thread(None));
    }
}
