//! The metrics of a runtime. All work is attributed to the first worker, and takes no virtual time.

use super::Handle;
use super::state::RuntimeState;
use std::rc::Rc;
use std::time::Duration;

/// The counters of a runtime.
#[derive(Clone, Debug)]
pub struct RuntimeMetrics(pub(super) Handle);

/// Defines metrics of what a simulated runtime lacks: queues between polls, work stealing, CPU time and histograms.
macro_rules! define_zero_metrics {
    ($(fn $name:ident($($parameter:ident),*) -> $output:ty;)*) => {$(
        /// Returns zero, or its equivalent.
        pub fn $name(&self $(, $parameter: usize)*) -> $output {
            Default::default()
        }
    )*};
}

impl RuntimeMetrics {
    fn get_state(&self) -> Rc<RuntimeState> {
        self.0.group.get_state()
    }

    /// Returns the number of workers.
    pub fn num_workers(&self) -> usize {
        self.get_state().worker_count
    }

    /// Returns the number of unfinished tasks. A host's own runtime counts the tasks of its whole process.
    pub fn num_alive_tasks(&self) -> usize {
        if self.0.group.is_default() {
            self.0.group.count_process_tasks()
        } else {
            self.get_state().tasks.count_members()
        }
    }

    /// Returns how often `worker` has parked.
    #[track_caller]
    pub fn worker_park_count(&self, worker: usize) -> u64 {
        self.worker_park_unpark_count(worker).div_ceil(2)
    }

    /// Returns how often `worker` has parked or unparked, so the count is odd while it is parked.
    #[track_caller]
    pub fn worker_park_unpark_count(&self, worker: usize) -> u64 {
        let state = self.get_state();
        assert!(worker < state.worker_count, "worker {worker} is not below num_workers, {}", state.worker_count);
        // A host's own runtime does not observe its polls, except the one that makes this call.
        if self.0.group.is_default() {
            state.activity.record_poll();
        }
        let count = if worker == 0 { state.activity.count_transitions() } else { 0 };
        // A worker thread parks when it starts. The thread of `block_on` does not unpark for its first poll.
        let count = if state.identity.is_multi_thread { count + 1 } else { count.saturating_sub(1) };
        if state.tasks.is_closed() { count.next_multiple_of(2) } else { count }
    }

    define_zero_metrics! {
        fn global_queue_depth() -> usize;
        fn worker_total_busy_duration(_worker) -> Duration;
    }
}

#[cfg(tokio_unstable)]
impl RuntimeMetrics {
    /// The earlier name of [`Self::num_alive_tasks`].
    pub fn active_tasks_count(&self) -> usize {
        self.num_alive_tasks()
    }

    /// Returns the number of blocking calls that have a thread.
    pub fn num_blocking_threads(&self) -> usize {
        self.get_state().blocking_pool.thread_count.get()
    }

    /// Returns the number of blocking calls that wait for a thread.
    pub fn blocking_queue_depth(&self) -> usize {
        self.get_state().blocking_pool.queue.borrow().len()
    }

    /// Returns the number of spawned tasks. A host's own runtime does not count them.
    pub fn spawned_tasks_count(&self) -> u64 {
        self.get_state().spawn_count.get()
    }

    /// Returns the number of polls of `worker`. A host's own runtime does not count them.
    pub fn worker_poll_count(&self, worker: usize) -> u64 {
        if worker == 0 { self.get_state().poll_count.get() } else { 0 }
    }

    define_zero_metrics! {
        fn budget_forced_yield_count() -> u64;
        fn injection_queue_depth() -> usize;
        fn io_driver_fd_deregistered_count() -> u64;
        fn io_driver_fd_registered_count() -> u64;
        fn io_driver_ready_count() -> u64;
        fn num_idle_blocking_threads() -> usize;
        fn poll_count_histogram_bucket_count(_worker, _bucket) -> u64;
        fn poll_count_histogram_bucket_range(_bucket) -> std::ops::Range<Duration>;
        fn poll_count_histogram_enabled() -> bool;
        fn poll_count_histogram_num_buckets() -> usize;
        fn poll_time_histogram_bucket_count(_worker, _bucket) -> u64;
        fn poll_time_histogram_bucket_range(_bucket) -> std::ops::Range<Duration>;
        fn poll_time_histogram_enabled() -> bool;
        fn poll_time_histogram_num_buckets() -> usize;
        fn remote_schedule_count() -> u64;
        fn schedule_latency_histogram_bucket_count(_worker, _bucket) -> u64;
        fn schedule_latency_histogram_bucket_range(_bucket) -> std::ops::Range<Duration>;
        fn schedule_latency_histogram_enabled() -> bool;
        fn schedule_latency_histogram_num_buckets() -> usize;
        fn worker_local_queue_depth(_worker) -> usize;
        fn worker_local_schedule_count(_worker) -> u64;
        fn worker_mean_poll_time(_worker) -> Duration;
        fn worker_noop_count(_worker) -> u64;
        fn worker_overflow_count(_worker) -> u64;
        fn worker_steal_count(_worker) -> u64;
        fn worker_steal_operations(_worker) -> u64;
        fn worker_thread_id(_worker) -> Option<std::thread::ThreadId>;
    }
}
