//! Wakers whose data is a task identifier. Cloning and dropping one touches no memory.
#![allow(unsafe_code)]

use super::access::update_world;
use crate::task_key::TaskKey;
use std::mem::ManuallyDrop;
use std::task::{RawWaker, RawWakerVTable, Waker};

const _: () = assert!(usize::BITS == 64, "a task identifier must fit in a pointer");

pub(super) static TASK_WAKER_VTABLE: RawWakerVTable =
    RawWakerVTable::new(|data| RawWaker::new(data, &TASK_WAKER_VTABLE), wake, wake, |_| {});

fn wake(data: *const ()) {
    update_world(move |world| {
        world.executor.clear_lifo_slot();
        world.executor.wake_task(TaskKey(data.addr() as u64));
    });
}

#[inline]
pub(crate) fn create_waker(task: TaskKey) -> ManuallyDrop<Waker> {
    // SAFETY: the data is never dereferenced, and the functions of TASK_WAKER_VTABLE access only thread-local state.
    ManuallyDrop::new(unsafe { Waker::new(std::ptr::without_provenance(task.0 as usize), &TASK_WAKER_VTABLE) })
}
