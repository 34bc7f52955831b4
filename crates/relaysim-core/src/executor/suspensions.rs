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

/// What a thread has used in its latest system call on a socket, and will probably use again when it resumes.
#[derive(Clone, Copy)]
pub(crate) enum RecentObject {
    DescriptorNumber,
    Description,
    Socket,
    ReceiveBuffer,
}

/// The prefetched cache lines of each [`RecentObject`].
const RECENT_LINE_COUNTS: [usize; 4] = [1, 2, 2, 4];

/// The low bits of the index of a cache line.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct LineIndex(u32);

impl LineIndex {
    #[inline(always)]
    fn from_address(address: usize) -> Self {
        Self((address / CACHE_LINE_SIZE) as u32)
    }

    #[inline(always)]
    fn prefetch_lines(self, line_count: usize) {
        prefetch_lines(std::ptr::without_provenance::<u8>(self.0 as usize * CACHE_LINE_SIZE), line_count);
    }
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Suspension {
    /// `None` while the thread runs.
    task: Option<TaskKey>,
    thread: ThreadSlot,
    /// The start of the frames.
    frame_line: LineIndex,
    recent_lines: [LineIndex; RECENT_LINE_COUNTS.len()],
    call: Option<InterruptibleCall>,
}

const _: () = assert!(size_of::<Suspension>() == CACHE_LINE_SIZE);

#[derive(Default)]
pub(crate) struct Suspensions {
    /// By the slot index of each thread's task. A kill leaves its entries.
    entries: Vec<Suspension>,
    /// The `entries` that have a `task`.
    suspended_count: usize,
    /// Those of the running thread.
    recent_lines: [LineIndex; RECENT_LINE_COUNTS.len()],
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

    /// It affects only speed.
    #[inline(always)]
    pub(crate) fn record_use(&mut self, object: RecentObject, address: usize) {
        self.recent_lines[object as usize] = LineIndex::from_address(address);
    }

    /// `frame_address` is in the innermost frame of `thread`.
    #[inline]
    pub(crate) fn start_suspension(&mut self, task: TaskKey, thread: ThreadSlot, frame_address: usize) {
        // The switch of stacks has a few frames of its own.
        const SWITCH_FRAME_SIZE: usize = 3 * CACHE_LINE_SIZE;
        let (recent_lines, entry) = (self.recent_lines, self.get_entry(task));
        let frame_line = LineIndex::from_address(frame_address.saturating_sub(SWITCH_FRAME_SIZE));
        (entry.thread, entry.frame_line, entry.recent_lines) = (thread, frame_line, recent_lines);
        self.suspended_count += usize::from(entry.task.replace(task).is_none());
    }

    #[inline]
    pub(crate) fn end_suspension(&mut self, task: TaskKey) {
        let entry = self.get_entry(task);
        let was_suspended = entry.task.take().is_some();
        self.recent_lines = entry.recent_lines;
        self.suspended_count -= usize::from(was_suspended);
    }

    #[inline(always)]
    fn find_prefetched_entry(&self, task: TaskKey) -> Option<&Suspension> {
        self.entries.get(task.index()).filter(|_| self.suspended_count * MAX_ENTRIES_PER_THREAD >= self.entries.len())
    }

    #[inline(always)]
    fn find_prefetched_suspension(&self, task: TaskKey) -> Option<&Suspension> {
        let entry = self.find_prefetched_entry(task).filter(|entry| entry.task == Some(task))?;
        std::hint::cold_path();
        Some(entry)
    }

    /// Returns the suspended thread of `task`, unless threads are too rare for the search to pay off.
    #[inline(always)]
    pub(super) fn find_thread(&self, task: TaskKey) -> Option<ThreadSlot> {
        self.find_prefetched_suspension(task).map(|entry| entry.thread)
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
        self.find_prefetched_suspension(task).inspect(|entry| entry.frame_line.prefetch_lines(1));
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
        if let Some(entry) = self.blocking.suspensions.find_prefetched_suspension(task) {
            self.prefetch_suspension(task, entry);
        }
    }

    #[inline(never)]
    fn prefetch_suspension(&self, task: TaskKey, entry: &Suspension) {
        self.hooks.isolation.inspect(|isolation| isolation.prefetch_thread(Some(entry.thread)));
        prefetch_lines(self.slot_tags.as_ptr().wrapping_add(task.index()), 1);
        entry.frame_line.prefetch_lines(PREFETCHED_LINE_COUNT);
        entry.recent_lines.iter().zip(RECENT_LINE_COUNTS).for_each(|(line, count)| line.prefetch_lines(count));
        self.hooks.isolation.inspect(|isolation| isolation.prefetch_thread(None));
    }
}
