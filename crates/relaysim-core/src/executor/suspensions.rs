//! What the executor needs of a suspended thread without reading its stack, whose page is rarely in the TLB.

use super::{Executor, TaskGroup};
use crate::task_key::TaskKey;
use relaysim_model::ThreadSlot;
use relaysim_prefetch::{CACHE_LINE_SIZE, prefetch_lines};
use smallvec::SmallVec;
use std::mem::replace;

/// The frames of a blocking system call and of its caller.
const PREFETCHED_LINE_COUNT: usize = 24;
/// The threads whose stack pages are prefetched together.
const PAGE_BATCH_LENGTH: usize = 64;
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

/// What a thread has used in its latest system calls, and will probably use again when it resumes.
#[derive(Clone, Copy)]
pub(crate) enum RecentObject {
    DescriptorNumber,
    Description,
    Socket,
    /// The buffer of a read, or the queue of a futex.
    WaitTarget,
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

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Suspension {
    /// `NONE` while the thread runs.
    task: TaskKey,
    thread: ThreadSlot,
    /// The start of the frames.
    frame_line: LineIndex,
    /// The base of the stack, where the switch stores the link to the caller's.
    link_line: LineIndex,
    /// The slot of the next reader of its socket, or of the next thread of its process that waited on a futex, or its own.
    successor_index: u32,
    recent_lines: [LineIndex; RECENT_LINE_COUNTS.len()],
    call: Option<InterruptibleCall>,
}

impl Suspension {
    const EMPTY: Self = Self {
        task: TaskKey::NONE,
        thread: ThreadSlot::TEST,
        frame_line: LineIndex(0),
        link_line: LineIndex(0),
        successor_index: 0,
        recent_lines: [LineIndex(0); _],
        call: None,
    };
}

const _: () = assert!(size_of::<Suspension>() == CACHE_LINE_SIZE);

#[derive(Default)]
pub(crate) struct Suspensions {
    /// By the slot index of each thread's task. A kill leaves its entries.
    entries: Vec<Suspension>,
    /// The `entries` that have a `task`.
    suspended_count: usize,
    /// The slot indices of the woken tasks whose stack pages have not been prefetched.
    woken_indices: SmallVec<[u32; PAGE_BATCH_LENGTH]>,
    /// Those of the running thread.
    recent_lines: [LineIndex; RECENT_LINE_COUNTS.len()],
}

impl Suspensions {
    #[inline]
    fn get_entry(&mut self, task: TaskKey) -> &mut Suspension {
        if self.entries.len() <= task.index() {
            self.add_entries(task.index() + 1);
        }
        &mut self.entries[task.index()]
    }

    #[cold]
    #[inline(never)]
    fn add_entries(&mut self, entry_count: usize) {
        self.entries.resize(entry_count, Suspension::EMPTY);
    }

    /// Records that the end of the wait of `task` may wake `successor`. It affects only speed.
    #[inline]
    pub(crate) fn set_successor(&mut self, task: TaskKey, successor: TaskKey) {
        self.entries.get(successor.index()).inspect(|&entry| prefetch_lines(entry, 1));
        if successor.index() < self.entries.len() {
            self.get_entry(task).successor_index = successor.index() as u32;
        }
    }

    /// Records that `task` waits on a futex after the thread in the slot `previous_index`. It affects only speed.
    #[inline]
    pub(super) fn link_futex_waiter(&mut self, previous_index: u32, task: TaskKey) {
        if (previous_index as usize).max(task.index()) < self.entries.len() {
            self.entries[previous_index as usize].successor_index = task.index() as u32;
        }
    }

    /// It affects only speed.
    #[inline(always)]
    pub(crate) fn record_use(&mut self, object: RecentObject, address: usize) {
        self.recent_lines[object as usize] = LineIndex::from_address(address);
    }

    /// `frame_address` is in the innermost frame of `thread`, and `link_address` at the base of its stack.
    #[inline]
    pub(crate) fn start_suspension(
        &mut self,
        task: TaskKey,
        thread: ThreadSlot,
        frame_address: usize,
        link_address: usize,
    ) {
        // The switch of stacks has a few frames of its own.
        const SWITCH_FRAME_SIZE: usize = 4 * CACHE_LINE_SIZE;
        let (recent_lines, entry) = (self.recent_lines, self.get_entry(task));
        let frame_line = LineIndex::from_address(frame_address.saturating_sub(SWITCH_FRAME_SIZE));
        (entry.thread, entry.frame_line, entry.recent_lines) = (thread, frame_line, recent_lines);
        (entry.link_line, entry.successor_index) = (LineIndex::from_address(link_address), task.index() as u32);
        self.suspended_count += usize::from(replace(&mut entry.task, task) == TaskKey::NONE);
    }

    #[inline]
    pub(crate) fn end_suspension(&mut self, task: TaskKey) {
        let entry = self.get_entry(task);
        let was_suspended = replace(&mut entry.task, TaskKey::NONE) != TaskKey::NONE;
        self.recent_lines = entry.recent_lines;
        self.suspended_count -= usize::from(was_suspended);
    }

    #[inline(always)]
    fn find_prefetched_entry(&self, task: TaskKey) -> Option<&Suspension> {
        self.entries.get(task.index()).filter(|_| self.suspended_count * MAX_ENTRIES_PER_THREAD >= self.entries.len())
    }

    #[inline(always)]
    fn find_prefetched_suspension(&self, task: TaskKey) -> Option<&Suspension> {
        let entry = self.find_prefetched_entry(task).filter(|entry| entry.task == task)?;
        std::hint::cold_path();
        Some(entry)
    }

    /// Returns the suspended thread of `task`, unless threads are too rare for the search to pay off.
    #[inline(always)]
    pub(super) fn find_thread(&self, task: TaskKey) -> Option<ThreadSlot> {
        self.find_prefetched_suspension(task).map(|entry| entry.thread)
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
    /// The first stage of the prefetch of a thread, at its wake.
    #[inline(always)]
    pub(super) fn prefetch_suspension_entry(&mut self, task: TaskKey) {
        if let Some(entry) = self.blocking.suspensions.find_prefetched_entry(task) {
            prefetch_lines(entry, 1);
            self.add_woken_thread(task);
        }
    }

    #[inline(never)]
    fn add_woken_thread(&mut self, task: TaskKey) {
        if self.blocking.suspensions.woken_indices.len() == PAGE_BATCH_LENGTH {
            self.prefetch_woken_threads();
        }
        self.blocking.suspensions.woken_indices.push(task.index() as u32);
    }

    /// The second stage, for many threads together.
    #[inline(always)]
    pub(super) fn prefetch_stack_pages(&mut self) {
        if !self.blocking.suspensions.woken_indices.is_empty() {
            self.prefetch_woken_threads();
        }
    }

    /// A prefetch that misses the TLB retires only after the walk of the page table, so the walks overlap only in a tight loop.
    #[inline(never)]
    fn prefetch_woken_threads(&mut self) {
        let Suspensions { entries, woken_indices, .. } = &mut self.blocking.suspensions;
        woken_indices.retain(|&mut index| entries[index as usize].task != TaskKey::NONE);
        for entry in woken_indices.iter().map(|&index| &entries[index as usize]) {
            for entry in [entry, &entries[entry.successor_index as usize]] {
                // The frames can span two pages.
                [entry.frame_line, entry.link_line].into_iter().for_each(|line| line.prefetch_lines(1));
            }
        }
        for index in woken_indices.drain(..) {
            self.hooks.isolation.inspect(|isolation| isolation.prefetch_thread(Some(entries[index as usize].thread)));
        }
    }

    /// The last stage, if the thread of `task` is suspended. Its frames return one after another, so their cache misses would
    /// not overlap.
    #[inline(always)]
    pub(super) fn prefetch_thread(&self, task: TaskKey) {
        if let Some(entry) = self.blocking.suspensions.find_prefetched_suspension(task) {
            self.prefetch_suspension(task, entry);
        }
    }

    /// Prefetches the thread that has started to wait on a futex after `task`, which is woken now.
    ///
    /// A channel, a lock or a condition variable wakes its oldest waiter, whose poll follows too soon for a prefetch.
    #[inline]
    pub(super) fn prefetch_next_waiter(&mut self, task: TaskKey) -> Option<()> {
        let suspensions = &self.blocking.suspensions;
        let index = suspensions.find_prefetched_entry(task)?.successor_index;
        let entry =
            suspensions.entries.get(index as usize).filter(|entry| ![TaskKey::NONE, task].contains(&entry.task))?;
        self.prefetch_suspension(entry.task, entry);
        prefetch_lines(suspensions.entries.as_ptr().wrapping_add(entry.successor_index as usize), 1);
        self.prefetch_task(index);
        Some(())
    }

    #[inline(never)]
    fn prefetch_suspension(&self, task: TaskKey, entry: &Suspension) {
        self.hooks.isolation.inspect(|isolation| isolation.prefetch_thread(Some(entry.thread)));
        prefetch_lines(self.slot_tags.as_ptr().wrapping_add(task.index()), 1);
        self.prefetch_slot(entry.successor_index);
        entry.link_line.prefetch_lines(1);
        entry.frame_line.prefetch_lines(PREFETCHED_LINE_COUNT);
        entry.recent_lines.iter().zip(RECENT_LINE_COUNTS).for_each(|(line, count)| line.prefetch_lines(count));
        self.hooks.isolation.inspect(|isolation| isolation.prefetch_thread(None));
    }
}
