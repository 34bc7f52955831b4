//! What the executor needs of a suspended thread without reading its stack, whose page is rarely in the TLB.

use super::{Executor, TaskGroup};
use crate::task_key::TaskKey;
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
    /// An address in the innermost frame, or 0.
    frame_address: usize,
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

    /// An `address` of 0 ends the suspension.
    #[inline]
    pub(crate) fn set_frame_address(&mut self, task: TaskKey, address: usize) {
        self.get_entry(task).frame_address = address;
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
    /// Prefetches the frames of `task`, if its thread is suspended. They return one after another, so their cache misses
    /// would not overlap.
    #[inline(always)]
    pub(crate) fn prefetch_frames(&self, task: TaskKey) {
        if let Some(&Suspension { frame_address: address @ 1.., .. }) = self.blocking.suspensions.0.get(task.index()) {
            std::hint::cold_path();
            prefetch_lines(std::ptr::without_provenance::<u8>(address - 4 * CACHE_LINE_SIZE), PREFETCHED_LINE_COUNT);
        }
    }
}
