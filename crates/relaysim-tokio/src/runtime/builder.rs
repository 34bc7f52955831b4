//! Runtime configuration.

use super::handle::Settings;
use super::{Handle, Id, LocalOptions, LocalRuntime, Runtime};
use relaysim_core::task::{TaskGroup, register_thread};
use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

/// Creates a [`Runtime`] or a [`LocalRuntime`].
#[derive(Debug)]
pub struct Builder {
    is_multi_thread: bool,
    name: Option<Arc<str>>,
}

macro_rules! define_ignored_settings {
    ($(fn $name:ident $([$($generic:tt)*])? ($($parameter:ty)?);)*) => {$(
        /// Has no effect: a simulated runtime has no threads, queues or drivers to configure.
        pub fn $name $(<$($generic)*>)? (&mut self $(, _: $parameter)?) -> &mut Self {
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
    /// Selects the current-thread flavor.
    pub fn new_current_thread() -> Self {
        Self { is_multi_thread: false, name: None }
    }

    /// Selects the multi-thread flavor. Its tasks can wait for a lock while others run.
    pub fn new_multi_thread() -> Self {
        Self { is_multi_thread: true, name: None }
    }

    /// Sets the value of [`Handle::name`].
    pub fn name(&mut self, name: impl Into<String>) -> &mut Self {
        self.name = Some(name.into().into());
        self
    }

    /// Creates the runtime.
    pub fn build(&mut self) -> io::Result<Runtime> {
        let settings =
            Settings { id: Id::generate_unique(), is_multi_thread: self.is_multi_thread, name: self.name.clone() };
        Ok(Runtime {
            handle: Handle { group: TaskGroup::new(settings.clone()), settings },
            shutdown_timeout: Duration::MAX,
            _worker_threads: self.is_multi_thread.then(register_thread),
        })
    }

    /// Creates a local runtime.
    pub fn build_local(&mut self, _options: LocalOptions) -> io::Result<LocalRuntime> {
        Ok(LocalRuntime { runtime: self.build()?, not_send: PhantomData })
    }

    define_ignored_counts! {
        fn global_queue_interval(u32);
        fn max_blocking_threads(usize);
        fn max_io_events_per_busy_tick(usize);
        fn max_io_events_per_tick(usize);
        fn worker_threads(usize);
    }

    define_ignored_settings! {
        fn enable_all();
        fn enable_io();
        fn enable_time();
        fn event_interval(u32);
        fn on_thread_park[F: Fn() + Send + Sync + 'static](F);
        fn on_thread_start[F: Fn() + Send + Sync + 'static](F);
        fn on_thread_stop[F: Fn() + Send + Sync + 'static](F);
        fn on_thread_unpark[F: Fn() + Send + Sync + 'static](F);
        fn start_paused(bool);
        fn thread_keep_alive(Duration);
        fn thread_name(impl Into<String>);
        fn thread_name_fn[F: Fn() -> String + Send + Sync + 'static](F);
        fn thread_stack_size(usize);
    }
}
