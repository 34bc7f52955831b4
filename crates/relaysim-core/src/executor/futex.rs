//! The wait queues behind contended locks and condition variables.

use super::{CallContext, Executor, RecentObject};
use crate::task_key::TaskKey;
use relaysim_model::{Failure, FailureKind, TaskDescription};
use rustc_hash::FxHashMap;
use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};

/// The address of a futex, and the sequence number of a wait.
pub(crate) type WaiterKey = (usize, u64);

#[derive(Default)]
pub(crate) struct FutexTable {
    /// By address.
    queues: FxHashMap<usize, WaitQueue>,
    wait_count: u64,
    /// The waiter whose stack is the backtrace of the run's deadlock or timeout.
    pub(crate) stalled_task: Cell<Option<TaskKey>>,
}

/// The waiters of one futex, by their sequence numbers. Most futexes have one, which needs no allocation.
struct WaitQueue {
    first: Waiter,
    later: VecDeque<Waiter>,
}

#[derive(Clone, Copy)]
struct Waiter {
    task: TaskKey,
    sequence_number: u64,
    /// An idle thread can wait on a condition variable forever.
    is_expected_to_end: bool,
    /// Present in a wait for a lock without a timeout. It differs from the futex's address for parking_lot.
    lock_address: Option<usize>,
    /// The idle threads of a pool can wait for a mutex forever.
    is_thread: bool,
}

impl WaitQueue {
    fn find_later_index(&self, sequence_number: u64) -> Option<usize> {
        self.later.binary_search_by_key(&sequence_number, |waiter| waiter.sequence_number).ok()
    }
}

impl FutexTable {
    /// Lists the waiters by their addresses and then from the oldest.
    fn list_waiters(&self) -> impl Iterator<Item = (usize, &Waiter)> {
        BTreeMap::from_iter(&self.queues).into_iter().flat_map(|(&address, queue)| {
            std::iter::once(&queue.first).chain(&queue.later).map(move |waiter| (address, waiter))
        })
    }

    pub(super) fn list_tasks(&self) -> impl Iterator<Item = TaskKey> {
        self.list_waiters().map(|(_, waiter)| waiter.task)
    }

    /// Only a wake removes the waiter of a wait in progress, and it takes the oldest.
    #[inline]
    pub(crate) fn has_waiter(&self, (address, sequence_number): WaiterKey) -> bool {
        self.queues.get(&address).is_some_and(|queue| queue.first.sequence_number <= sequence_number)
    }

    pub(crate) fn remove_waiter(&mut self, (address, sequence_number): WaiterKey) {
        let Some(queue) = self.queues.get_mut(&address) else { return };
        if queue.first.sequence_number == sequence_number {
            self.pop_waiter(address);
        } else if let Some(index) = queue.find_later_index(sequence_number) {
            queue.later.remove(index);
        }
    }

    #[inline]
    fn pop_waiter(&mut self, address: usize) -> Option<TaskKey> {
        let queue = self.queues.get_mut(&address)?;
        let waiter = match queue.later.pop_front() {
            Some(next_waiter) => std::mem::replace(&mut queue.first, next_waiter),
            None => self.queues.remove(&address)?.first,
        };
        Some(waiter.task)
    }
}

impl Executor {
    /// Adds the current task to the waiters of the futex at `address`.
    pub(crate) fn add_futex_waiter(
        &mut self,
        address: usize,
        lock_address: usize,
        is_mutex: bool,
        has_timeout: bool,
    ) -> WaiterKey {
        let task = self.current_task.expect("only a task can wait");
        let context = self.blocking.thread.context;
        let is_lock = !std::mem::take(&mut self.blocking.thread.expects_condition_wait);
        let is_thread = context == CallContext::Blocking;
        let is_expected_to_end = !has_timeout && (is_mutex || !is_thread);
        let lock_address = (is_lock && !has_timeout).then_some(lock_address);
        let latest_index = &mut self.get_current_process().statics.latest_futex_waiter_index;
        let previous_index = std::mem::replace(latest_index, task.index() as u32);
        self.blocking.suspensions.link_futex_waiter(previous_index, task);
        let futexes = &mut self.blocking.futexes;
        futexes.wait_count += 1;
        let waiter = Waiter { task, sequence_number: futexes.wait_count, is_expected_to_end, lock_address, is_thread };
        let queue = futexes.queues.entry(address).and_modify(|queue| queue.later.push_back(waiter));
        let queue = queue.or_insert(WaitQueue { first: waiter, later: VecDeque::new() });
        // The key precedes the queue.
        let entry_address = std::ptr::from_mut(queue).addr() - size_of_val(&address);
        self.blocking.suspensions.record_use(RecentObject::WaitTarget, entry_address);
        (address, futexes.wait_count)
    }

    /// Wakes the `max_count` oldest waiters of the futex at `address`. Returns their number.
    pub(crate) fn wake_futex_waiters(&mut self, address: usize, max_count: usize) -> usize {
        let wake_waiter = |_| {
            let task = self.blocking.futexes.pop_waiter(address)?;
            self.wake_task(task);
            self.prefetch_next_waiter(task);
            Some(())
        };
        (0..max_count).map_while(wake_waiter).count()
    }

    /// Returns a waiter that may never get its lock because the test shares it between processes, and a description of it.
    fn find_shared_wait(&self) -> Option<(&Waiter, &'static str)> {
        let waits = BTreeMap::from_iter(self.blocking.futexes.list_waiters().filter_map(|(address, waiter)| {
            let description = if waiter.lock_address? == address {
                self.blocking.has_leaked_frames.then_some("a lock that a dead process may hold")?
            } else {
                "a lock of parking_lot, which wakes only waiters of the process that releases it"
            };
            Some(((waiter.lock_address?, self.slots[waiter.task.index()].owner.0), (waiter, description)))
        }));
        let memory = self.hooks.process_memory.filter(|_| !waits.is_empty())?;
        Some(waits[&memory.find_foreign_use(&waits.keys().copied().collect())?])
    }

    /// Adds a wait for a lock to `failure`: one for a shared lock, or else the oldest of a task, or else of a thread.
    pub(crate) fn annotate_lock_wait(
        &self,
        failure: &mut Failure,
        describe_task: impl FnOnce(TaskKey) -> TaskDescription,
    ) {
        let is_stall =
            matches!(failure.kind, FailureKind::Deadlock | FailureKind::Timeout) && failure.backtrace.is_empty();
        let waiter = if let Some((waiter, lock)) = is_stall.then(|| self.find_shared_wait()).flatten() {
            failure.kind = FailureKind::Unsupported;
            failure.message = format!("a task waits for {lock}; {}", failure.message);
            failure.help = Some("release a lock that the test shares between processes before any wait".into());
            waiter
        } else {
            let lock_waiters = self.blocking.futexes.list_waiters().filter(|(_, waiter)| waiter.is_expected_to_end);
            // Only the waits of one host have the same order for every shard count.
            let get_rank = |waiter: &Waiter| (waiter.is_thread, self.get_task_host(waiter.task));
            let oldest = lock_waiters.min_by_key(|(_, waiter)| (get_rank(waiter), waiter.sequence_number));
            let Some((_, waiter)) = oldest else { return };
            failure.lock_waiter = Some(get_rank(waiter));
            waiter
        };
        let task = describe_task(waiter.task);
        failure
            .notes
            .push(format!("the task of {} spawned at {} is blocked on a lock", task.host, task.spawn_location));
        self.blocking.futexes.stalled_task.set((is_stall && waiter.is_expected_to_end).then_some(waiter.task));
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::create_executor;
    use super::*;

    #[test]
    fn wake_takes_the_oldest_waiters_that_have_not_left() {
        let (_, mut executor) = create_executor();
        let keys = [8, 8, 16, 8, 8, 8].map(|address| {
            executor.current_task = Some(TaskKey::NONE);
            executor.add_futex_waiter(address, address, false, true)
        });
        [keys[0], keys[3]].into_iter().for_each(|key| executor.blocking.futexes.remove_waiter(key));
        let list_waiting =
            |executor: &Executor| [1, 2, 4, 5].map(|index| executor.blocking.futexes.has_waiter(keys[index]));
        assert_eq!(list_waiting(&executor), [true; 4]);
        assert_eq!((executor.wake_futex_waiters(8, 2), list_waiting(&executor)), (2, [false, true, false, true]));
        assert_eq!((executor.wake_futex_waiters(8, 9), list_waiting(&executor)), (1, [false, true, false, false]));
    }
}
