//! How long the threads of one process are busy. See journal/cpu-time.md.
//!
//! A poll runs at one instant, and its thread is then busy for the poll's cost. Busy threads share the cores equally, so
//! all progress at one rate. A thread is therefore stored as the progress at which it becomes idle.

use super::threads::ThreadPool;
use crate::task_key::TaskKey;
use rustc_hash::FxHashMap;

/// The unit of capacity is a millionth of a core.
pub(super) const CORE_CAPACITY: u64 = 1_000_000;

pub(super) struct CpuTime {
    capacity: u64,
    /// Divides the rate of progress.
    pub(super) slowdown: u64,
    now_ns: u64,
    /// The CPU time that a thread would have had by `now_ns`, if it had always been busy.
    progress_ns: u64,
    /// The final progress and the pool of each busy thread, latest first.
    threads: Vec<(u64, ThreadPool)>,
    /// The final progress of each task's polls, which cannot overlap although they can have different threads.
    tasks: FxHashMap<TaskKey, u64>,
}

impl CpuTime {
    pub(super) fn new(capacity: u64) -> Self {
        Self { capacity, slowdown: 1, now_ns: 0, progress_ns: 0, threads: Vec::new(), tasks: FxHashMap::default() }
    }

    /// Returns how long each of `thread_count` busy threads needs for `work_ns`.
    fn get_duration_ns(&self, work_ns: u64, thread_count: usize) -> u64 {
        let work_ns = work_ns.saturating_mul(self.slowdown);
        match thread_count as u64 * CORE_CAPACITY {
            demand if demand <= self.capacity => work_ns,
            demand => {
                (u128::from(work_ns) * u128::from(demand) / u128::from(self.capacity)).try_into().unwrap_or(u64::MAX)
            }
        }
    }

    pub(super) fn advance_time(&mut self, now_ns: u64) {
        let mut elapsed_ns = now_ns - std::mem::replace(&mut self.now_ns, now_ns);
        while elapsed_ns > 0
            && let Some(&(end_ns, _)) = self.threads.last()
        {
            let duration_ns = self.get_duration_ns(end_ns - self.progress_ns, self.threads.len());
            if duration_ns > elapsed_ns {
                let demand = (self.threads.len() as u64 * CORE_CAPACITY).max(self.capacity);
                self.progress_ns +=
                    (u128::from(elapsed_ns) * u128::from(self.capacity) / u128::from(demand)) as u64 / self.slowdown;
                return;
            }
            (self.progress_ns, elapsed_ns) = (end_ns, elapsed_ns - duration_ns);
            self.threads.pop();
        }
        self.progress_ns = self.progress_ns.saturating_add(elapsed_ns / self.slowdown);
    }

    /// Returns the index of the thread of `pool` that becomes idle first, or `None` if one of its `thread_count` is idle.
    fn find_next_thread(&self, pool: ThreadPool, thread_count: usize) -> Option<usize> {
        let mut indices = (0..self.threads.len()).filter(|&index| self.threads[index].1 == pool);
        indices.nth(thread_count - 1)
    }

    /// Adds `cost_ns` to `task`, and to the least busy of the `thread_count` threads of `pool`.
    pub(super) fn add_work(&mut self, task: TaskKey, pool: ThreadPool, thread_count: usize, cost_ns: u64) {
        let start_ns =
            self.find_next_thread(pool, thread_count).map_or(self.progress_ns, |index| self.threads.remove(index).0);
        let end_ns = start_ns.saturating_add(cost_ns);
        self.threads.insert(self.threads.partition_point(|&(other_ns, _)| other_ns > end_ns), (end_ns, pool));
        if self.tasks.len() == self.tasks.capacity() {
            self.tasks.retain(|_, end_ns| *end_ns > self.progress_ns);
            self.tasks.reserve(self.tasks.len());
        }
        let end_ns = self.tasks.entry(task).or_default();
        *end_ns = self.progress_ns.max(*end_ns).saturating_add(cost_ns);
    }

    /// Returns the time until one of the `thread_count` threads of `pool` is idle, if no work is added.
    pub(super) fn get_delay_ns(&self, pool: ThreadPool, thread_count: usize) -> u64 {
        let end_ns = match pool {
            ThreadPool::Task(task) => self.tasks.get(&task).copied(),
            _ => self.find_next_thread(pool, thread_count).map(|index| self.threads[index].0),
        };
        let (end_ns, mut progress_ns, mut delay_ns) = (end_ns.unwrap_or(0), self.progress_ns, 0_u64);
        for busy_count in (0..=self.threads.len()).rev() {
            if progress_ns >= end_ns {
                break;
            }
            let next_ns = busy_count.checked_sub(1).map_or(end_ns, |index| self.threads[index].0.min(end_ns));
            delay_ns = delay_ns.saturating_add(self.get_duration_ns(next_ns - progress_ns, busy_count));
            progress_ns = next_ns;
        }
        delay_ns
    }

    /// Whether a further thread would slow the busy ones.
    pub(super) fn is_saturated(&self) -> bool {
        (self.threads.len() as u64 + 1) * CORE_CAPACITY > self.capacity
    }
}
