//! What the executor needs of a suspended thread without reading its stack, whose page is rarely in the TLB.

use super::{Executor, TaskGroup};
use crate::task_key::TaskKey;
use relaysim_model::ThreadSlot;
use relaysim_prefetch::{CACHE_LINE_SIZE, prefetch_lines};

/// The frames of a blocking system call and of its caller.
const PREFETCHED_LINE_COUNT: usize = 20;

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

/// By the slot index of each thread's task. A kill leaves its entries.
#[derive(Default)]
pub(crate) struct Suspensions(Vec<Suspension>);

impl Suspensions {
    #[inline]
    fn get_entry(&mut self, task: TaskKey) -> &mut Suspension {
        if self.0.len() <= task.index() {
            std::hint::cold_path();
            self.0.resize(task.index() + 1, Suspension::default());
        }
        &mut self.0[task.index()]
    }

    /// `frame_address` is in the innermost frame of `thread`.
    #[inline]
    pub(crate) fn start_suspension(&mut self, task: TaskKey, thread: ThreadSlot, frame_address: usize) {
        let entry = self.get_entry(task);
        (entry.frame_line, entry.thread) = ((frame_address / CACHE_LINE_SIZE) as u32, thread);
    }

    #[inline]
    pub(crate) fn end_suspension(&mut self, task: TaskKey) {
        self.get_entry(task).frame_line = 0;
    }

    /// Returns the thread of `task` and the start of its frames, if that is suspended.
    #[inline(always)]
    fn find_frames(&self, task: TaskKey) -> Option<(ThreadSlot, *const u8)> {
        // The switch of stacks has a few frames of its own.
        const SWITCH_LINE_COUNT: usize = 4;
        let &Suspension { frame_line: line @ 1.., thread, .. } = self.0.get(task.index())? else { return None };
        std::hint::cold_path();
        Some((
            thread,
            std::ptr::without_provenance((line as usize).saturating_sub(SWITCH_LINE_COUNT) * CACHE_LINE_SIZE),
        ))
    }

    /// The first stage of the prefetch of a thread, at its wake.
    #[inline(always)]
    pub(super) fn prefetch_entry(&self, task: TaskKey) {
        self.0.get(task.index()).inspect(|&entry| prefetch_lines(entry, 1));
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
        self.0.get(task.index())?.call.filter(|call| call.task == task)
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
