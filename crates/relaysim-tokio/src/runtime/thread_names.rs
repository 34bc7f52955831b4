//! The names of a runtime's threads.

use relaysim_core::process::call_as_kernel;
use std::cell::RefCell;
use std::sync::Arc;

/// Only a simulation build has the version's `cfg`s.
#[allow(unexpected_cfgs)]
const DEFAULT_NAME: &str = match cfg!(any(tokio_since_1_50, not(tokio_since_1_0))) {
    true => relaysim_core::task::DEFAULT_THREAD_NAME,
    false => "tokio-runtime-worker",
};

/// `None` selects tokio's default.
pub(super) type NameFunction = Option<Arc<dyn Fn() -> String + Send + Sync>>;

/// A new thread reuses that of an ended one, as in tokio's pool.
/// The names and their lists outlive the runtime, so a program's allocator must not count them.
#[derive(Default)]
pub(super) struct ThreadNames {
    function: NameFunction,
    free_names: RefCell<Vec<Arc<str>>>,
    worker_names: RefCell<Vec<Arc<str>>>,
}

impl ThreadNames {
    pub(super) fn new(function: NameFunction) -> Self {
        Self { function, ..Self::default() }
    }

    pub(super) fn acquire_name(&self) -> Arc<str> {
        let free_name = self.free_names.borrow_mut().pop();
        free_name.unwrap_or_else(|| {
            let name = self.function.as_ref().map(|function| function());
            call_as_kernel(|| name.as_deref().unwrap_or(DEFAULT_NAME).into())
        })
    }

    /// A blocked poll starts a further worker, which tokio does not have. That reuses one of the `worker_count` names.
    pub(super) fn acquire_worker_name(&self, worker_count: usize) -> Arc<str> {
        let earlier_name = self.worker_names.borrow().iter().rev().nth(worker_count - 1).cloned();
        let name = earlier_name.unwrap_or_else(|| self.acquire_name());
        call_as_kernel(|| self.worker_names.borrow_mut().push(name.clone()));
        name
    }

    pub(super) fn release_name(&self, name: Arc<str>) {
        call_as_kernel(|| self.free_names.borrow_mut().push(name));
    }
}
