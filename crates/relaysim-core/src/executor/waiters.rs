//! The wakers that wait for one condition of a socket.

use super::waker::OwnedWaker;
use super::{Executor, TaskGroup};
use crate::task_key::TaskKey;
use relaysim_prefetch::prefetch_lines;
use std::num::NonZeroU32;
use std::task::Waker;

/// Waiters do not deregister, so a list of this length is woken once per instant to discard those that are gone.
const PURGE_LENGTH: usize = 32;

/// The descriptor and direction whose `poll_*` method has registered a waker. The clones of a socket share its lists.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct WakerKey(NonZeroU32);

impl WakerKey {
    /// That of a waker which no other replaces.
    pub(crate) const PERMANENT: Self = Self(NonZeroU32::MAX);

    #[inline]
    pub(crate) fn new(descriptor: u32, is_writer: bool) -> Self {
        Self(NonZeroU32::MIN.saturating_add(descriptor << 1 | u32::from(is_writer)))
    }

    /// Whether the waker can belong to the writers of a socket, or else to its readers.
    pub(crate) fn has_direction(self, is_writer: bool) -> bool {
        self == Self::PERMANENT || self.0.get().is_multiple_of(2) == is_writer
    }
}

#[derive(Default)]
pub(crate) struct WaiterList {
    first_task: Option<(TaskKey, WakerKey)>,
    overflow: Option<Box<Overflow>>,
}

#[derive(Default)]
struct Overflow {
    /// Precedes `wakers`. A library that wraps its task's waker, such as tokio-tungstenite, needs only this one.
    first_waker: Option<OwnedWaker>,
    wakers: Vec<OwnedWaker>,
    purge_time_ns: u64,
}

impl WaiterList {
    #[inline]
    pub(crate) fn register(&mut self, executor: &mut Executor, waker: &Waker) {
        let key = executor.waker_key;
        if key != WakerKey::PERMANENT {
            self.first_task.take_if(|(_, first_key)| *first_key == key);
            self.overflow.iter_mut().for_each(|overflow| overflow.remove_replaced_waker(executor, waker));
        }
        match (executor.get_waker_task(waker).filter(|_| !executor.is_polling_other_group()), self.first_task) {
            (Some(task), None) => self.first_task = Some((task, key)),
            (Some(task), Some(first)) if first == (task, WakerKey::PERMANENT) => {}
            _ => self.register_overflow(executor, waker),
        }
    }

    /// Prefetches what a wake reads outside `self`.
    #[inline(always)]
    pub(crate) fn prefetch_overflow(&self) {
        self.overflow.as_deref().inspect(|&overflow| prefetch_lines(overflow, 1));
    }

    /// Prefetches the data of a foreign waker. It reads what [`Self::prefetch_overflow`] has loaded.
    #[inline(always)]
    pub(crate) fn prefetch_waker(&self) {
        if let Some(waker) = self.overflow.as_ref().and_then(|overflow| overflow.first_waker.as_ref()) {
            prefetch_lines(waker.inner.data(), 1);
        }
    }

    #[inline(never)]
    fn register_overflow(&mut self, executor: &mut Executor, waker: &Waker) {
        let overflow = self.overflow.get_or_insert_default();
        let Some(first_waker) = &overflow.first_waker else {
            overflow.first_waker = Some(executor.clone_waker(waker));
            return;
        };
        let is_duplicate = |registered: &OwnedWaker| {
            registered.inner.will_wake(waker) && [WakerKey::PERMANENT, executor.waker_key].contains(&registered.key)
        };
        if is_duplicate(first_waker) || overflow.wakers.iter().any(is_duplicate) {
            return;
        }
        if overflow.wakers.len() + 1 >= PURGE_LENGTH && overflow.purge_time_ns != executor.instant_ns {
            overflow.wake_all(executor);
            return self.register_overflow(executor, waker);
        }
        overflow.wakers.push(executor.clone_waker(waker));
    }

    #[inline(always)]
    pub(crate) fn get_first_task(&self) -> Option<TaskKey> {
        self.first_task.map(|(task, _)| task)
    }

    pub(super) fn list_tasks(&self) -> impl Iterator<Item = TaskKey> {
        let wakers = self.overflow.iter().flat_map(|overflow| overflow.first_waker.iter().chain(&overflow.wakers));
        self.get_first_task().into_iter().chain(wakers.map(|waker| waker.task))
    }

    /// Calls [`Self::wake_all`] if a waker was passed to a socket of `group`, and is not that of the first task.
    pub(crate) fn wake_group(&mut self, executor: &mut Executor, group: TaskGroup) {
        let mut wakers = self.overflow.iter().flat_map(|overflow| overflow.first_waker.iter().chain(&overflow.wakers));
        if wakers.any(|waker| waker.reactor_group == Some(group)) {
            self.wake_all(executor);
        }
    }

    /// Wakes and removes every waiter. Returns whether there was one.
    #[inline(always)]
    pub(crate) fn wake_all(&mut self, executor: &mut Executor) -> bool {
        let had_first_task = self.first_task.take().map(|(task, _)| executor.wake_task(task)).is_some();
        had_first_task | self.overflow.as_mut().is_some_and(|overflow| overflow.wake_all(executor))
    }
}

impl Overflow {
    #[inline(never)]
    fn remove_replaced_waker(&mut self, executor: &mut Executor, replacement: &Waker) {
        let key = executor.waker_key;
        let is_replaced = |waker: &mut OwnedWaker| waker.key == key && !waker.inner.will_wake(replacement);
        self.wakers.extract_if(.., is_replaced).for_each(|waker| executor.defer_drop(waker));
        if let Some(waker) = self.first_waker.take_if(is_replaced) {
            executor.defer_drop(waker);
            self.first_waker = self.wakers.pop();
        }
    }

    #[inline(never)]
    fn wake_all(&mut self, executor: &mut Executor) -> bool {
        self.purge_time_ns = executor.instant_ns;
        let Some(first_waker) = self.first_waker.take() else { return false };
        executor.wake_through_driver(first_waker);
        self.wakers.drain(..).for_each(|waker| executor.wake_through_driver(waker));
        true
    }
}
