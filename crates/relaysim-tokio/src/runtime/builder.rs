//! Runtime configuration.

use super::blocking_pool::{BlockingPool, reserve_blocking_thread};
use super::state::{Hooks, Identity, RuntimeState};
use super::thread_names::{NameFunction, ThreadNames};
use super::{Handle, Id, LocalOptions, LocalRuntime, Runtime};
use relaysim_core::process::find_core_count;
use relaysim_core::task::{GroupOptions, TaskGroup};
use std::marker::PhantomData;
use std::num::NonZeroUsize;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

/// tokio's documented default.
const DEFAULT_MAX_BLOCKING_THREADS: usize = 512;
const WORKER_COUNT_VARIABLE: &str = "TOKIO_WORKER_THREADS";
/// Whether other workers can steal the task in a LIFO slot. Only a simulation build has the version's `cfg`s.
#[allow(unexpected_cfgs)]
const STEALS_LIFO_TASK: bool = cfg!(tokio_steals_lifo_task);

/// Creates a [`Runtime`] or a [`LocalRuntime`].
pub struct Builder {
    is_multi_thread: bool,
    name: Option<Arc<str>>,
    has_timers: bool,
    has_io: bool,
    has_paused_clock: bool,
    closes_on_panic: bool,
    has_lifo_slot: bool,
    worker_count: Option<usize>,
    max_blocking_threads: usize,
    hooks: Hooks,
    name_function: NameFunction,
}

macro_rules! define_hooks {
    ($(fn $name:ident($($argument:ty)?);)*) => {$(
        /// Sets the hook of this name.
        pub fn $name<F: Fn($($argument)?) + Send + Sync + 'static>(&mut self, hook: F) -> &mut Self {
            self.hooks.$name = Some(Arc::new(hook));
            self
        }
    )*};
}

macro_rules! define_ignored_settings {
    ($(fn $name:ident($($parameter:ty)?);)*) => {$(
        /// Has no effect in a simulation.
        pub fn $name(&mut self $(, _: $parameter)?) -> &mut Self {
            self
        }
    )*};
}

macro_rules! define_ignored_counts {
    ($(fn $name:ident($count:ty);)*) => {$(
        /// Panics if `count` is zero, as tokio does. It has no other effect.
        #[track_caller]
        pub fn $name(&mut self, count: $count) -> &mut Self {
            assert!(count > 0, concat!(stringify!($name), " cannot be 0"));
            self
        }
    )*};
}

impl Builder {
    /// Selects the current-thread flavor, whose tasks run only during [`Runtime::block_on`].
    pub fn new_current_thread() -> Self {
        Self {
            is_multi_thread: false,
            name: None,
            has_timers: false,
            has_io: false,
            has_paused_clock: false,
            closes_on_panic: false,
            has_lifo_slot: !STEALS_LIFO_TASK,
            worker_count: None,
            max_blocking_threads: DEFAULT_MAX_BLOCKING_THREADS,
            hooks: Hooks::default(),
            name_function: None,
        }
    }

    /// Selects the multi-thread flavor, whose tasks can run while another is in the middle of a poll.
    pub fn new_multi_thread() -> Self {
        Self { is_multi_thread: true, ..Self::new_current_thread() }
    }

    /// Sets the value of [`Handle::name`]. Panics if `name` is blank.
    #[track_caller]
    pub fn name(&mut self, name: impl Into<String>) -> &mut Self {
        let name = name.into();
        assert!(!name.trim().is_empty(), "the runtime name {name:?} is blank");
        self.name = Some(name.into());
        self
    }

    /// Calls [`Self::enable_io`] and [`Self::enable_time`].
    pub fn enable_all(&mut self) -> &mut Self {
        self.enable_io().enable_time()
    }

    /// Allows sockets and signal listeners.
    pub fn enable_io(&mut self) -> &mut Self {
        self.has_io = true;
        self
    }

    /// Allows timers.
    pub fn enable_time(&mut self) -> &mut Self {
        self.has_timers = true;
        self
    }

    /// Makes each timer fire exactly at its deadline, rounded up to a millisecond, as tokio's paused clock does.
    pub fn start_paused(&mut self, is_paused: bool) -> &mut Self {
        self.has_paused_clock = is_paused;
        self
    }

    /// Sets the number of workers of a multi-thread runtime. Panics if `count` is zero.
    #[track_caller]
    pub fn worker_threads(&mut self, count: usize) -> &mut Self {
        assert!(count > 0, "worker_threads cannot be 0");
        self.worker_count = Some(count);
        self
    }

    /// Sets how many blocking calls can run at one time. Panics if `count` is zero.
    #[track_caller]
    pub fn max_blocking_threads(&mut self, count: usize) -> &mut Self {
        assert!(count > 0, "max_blocking_threads cannot be 0");
        self.max_blocking_threads = count;
        self
    }

    /// Sets the name of the runtime's threads.
    pub fn thread_name(&mut self, name: impl Into<String>) -> &mut Self {
        let name = name.into();
        self.thread_name_fn(move || name.clone())
    }

    /// Sets the function that names each of the runtime's threads.
    pub fn thread_name_fn<F: Fn() -> String + Send + Sync + 'static>(&mut self, function: F) -> &mut Self {
        self.name_function = Some(Arc::new(function));
        self
    }

    /// Creates the runtime.
    pub fn build(&mut self) -> io::Result<Runtime> {
        Ok(self.build_runtime(false))
    }

    /// Creates a local runtime. Panics if the flavor is multi-thread.
    #[track_caller]
    pub fn build_local(&mut self, _options: LocalOptions) -> io::Result<LocalRuntime> {
        assert!(!self.is_multi_thread, "a LocalRuntime cannot have the multi-thread flavor");
        Ok(LocalRuntime { runtime: self.build_runtime(true), not_send: PhantomData })
    }

    fn build_runtime(&self, is_local: bool) -> Runtime {
        let Self { is_multi_thread, has_timers, has_io, .. } = *self;
        let worker_count = if is_multi_thread {
            self.worker_count.or_else(read_worker_count).or_else(find_core_count)
        } else {
            Some(1)
        };
        let reference = Some(relaysim_core::process::call_as_kernel(Arc::default));
        let identity = Identity { id: Id::generate_unique(), is_multi_thread, name: self.name.clone(), reference };
        let default_state = RuntimeState::default();
        let state = RuntimeState {
            identity: identity.clone(),
            is_local,
            worker_count: worker_count.unwrap_or(default_state.worker_count),
            has_lifo_slot: is_multi_thread && self.has_lifo_slot,
            hooks: self.hooks.clone(),
            thread_names: ThreadNames::new(self.name_function.clone()),
            blocking_pool: BlockingPool::new(self.max_blocking_threads),
            ..default_state
        };
        // The group keeps the state for any `Handle`, which a program's allocator would count as a leak.
        let state = relaysim_core::process::call_as_kernel(|| Rc::new(state));
        state.tasks.closes_on_panic.set(self.closes_on_panic);
        let options = GroupOptions {
            has_timers,
            has_io,
            has_paused_clock: self.has_paused_clock,
            uses_main_thread: !is_multi_thread,
            max_parallel_polls: worker_count.unwrap_or(usize::MAX),
        };
        let group = TaskGroup::new(options, state.clone(), |state| !state.has_handle());
        group.set_pool_callback(reserve_blocking_thread);
        if is_multi_thread {
            state.workers.start_all(&state, group);
            state.schedule_park_hook();
        } else {
            state.current_thread_group.set(Some(group));
        }
        Runtime { handle: Handle { group, identity }, shutdown_timeout: Duration::MAX }
    }

    define_hooks! {
        fn on_thread_park();
        fn on_thread_start();
        fn on_thread_stop();
        fn on_thread_unpark();
    }

    define_ignored_counts! {
        fn event_interval(u32);
        fn global_queue_interval(u32);
        fn max_io_events_per_busy_tick(usize);
        fn max_io_events_per_tick(usize);
    }

    define_ignored_settings! {
        fn thread_keep_alive(Duration);
        fn thread_stack_size(usize);
    }
}

#[cfg(tokio_unstable)]
impl Builder {
    /// Selects what a panic that the test allows does to the runtime. Only a current-thread one can shut down.
    pub fn unhandled_panic(&mut self, behavior: super::UnhandledPanic) -> &mut Self {
        self.closes_on_panic = matches!(behavior, super::UnhandledPanic::ShutdownRuntime);
        assert!(!(self.closes_on_panic && self.is_multi_thread), "`ShutdownRuntime` needs a current-thread runtime");
        self
    }

    /// Lets other workers poll a task while the poll that has spawned it blocks.
    pub fn disable_lifo_slot(&mut self) -> &mut Self {
        self.has_lifo_slot = false;
        self
    }

    define_hooks! {
        fn on_after_task_poll(&super::TaskMeta<'_>);
        fn on_before_task_poll(&super::TaskMeta<'_>);
        fn on_task_spawn(&super::TaskMeta<'_>);
        fn on_task_terminate(&super::TaskMeta<'_>);
    }

    // `impl Sized` stands for a type that older versions of tokio lack.
    define_ignored_settings! {
        fn enable_alt_timer();
        fn enable_eager_driver_handoff();
        fn enable_io_uring();
        fn enable_metrics_poll_count_histogram();
        fn enable_metrics_poll_time_histogram();
        fn enable_metrics_schedule_latency_histogram();
        fn enable_sharded_blocking_queue();
        fn metrics_poll_count_histogram_buckets(usize);
        fn metrics_poll_count_histogram_resolution(Duration);
        fn metrics_poll_count_histogram_scale(super::HistogramScale);
        fn metrics_poll_time_histogram_configuration(impl Sized);
        fn metrics_schedule_latency_histogram_configuration(impl Sized);
        fn rng_seed(super::RngSeed);
        fn track_task_schedule_latency();
    }
}

impl fmt::Debug for Builder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("Builder"))
            .field("worker_threads", &self.worker_count)
            .field("max_blocking_threads", &self.max_blocking_threads)
            .finish_non_exhaustive()
    }
}

fn read_worker_count() -> Option<usize> {
    let value = std::env::var_os(WORKER_COUNT_VARIABLE)?;
    let count = value.to_str().and_then(|text| text.parse::<NonZeroUsize>().ok());
    Some(count.unwrap_or_else(|| panic!("{WORKER_COUNT_VARIABLE} is {value:?}, expected a positive integer")).get())
}
