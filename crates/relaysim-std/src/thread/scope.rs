//! Threads that borrow from the caller of [`scope`].

use super::{Builder, JoinHandle, Thread};
use std::marker::PhantomData;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::{fmt, io};

#[derive(Debug, Default)]
struct Members {
    count: usize,
    has_unjoined_panic: bool,
}

#[derive(Debug, Default)]
struct ScopeState {
    members: Mutex<Members>,
    member_exit: Condvar,
}

impl ScopeState {
    fn lock_members(&self) -> MutexGuard<'_, Members> {
        self.members.lock().expect("no holder of the lock panics")
    }
}

/// Keeps a call of [`scope`] from returning.
pub(super) struct Membership(Arc<ScopeState>);

impl Membership {
    fn new(state: &Arc<ScopeState>) -> Self {
        state.lock_members().count += 1;
        Self(state.clone())
    }

    pub(super) fn record_panic(&self) {
        self.0.lock_members().has_unjoined_panic = true;
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.0.lock_members().count -= 1;
        self.0.member_exit.notify_one();
    }
}

/// Waits for all members when dropped. A panic is still unwinding then, so the simulator sees it in that wait.
struct JoinGuard<'a>(&'a ScopeState);

impl Drop for JoinGuard<'_> {
    fn drop(&mut self) {
        drop(self.0.member_exit.wait_while(self.0.lock_members(), |members| members.count > 0));
    }
}

/// As in std.
#[derive(Debug)]
pub struct Scope<'scope, 'env: 'scope> {
    state: Arc<ScopeState>,
    invariant_lifetimes: PhantomData<(&'scope mut &'scope (), &'env mut &'env ())>,
}

/// As in std.
#[track_caller]
pub fn scope<'env, F: for<'scope> FnOnce(&'scope Scope<'scope, 'env>) -> T, T>(function: F) -> T {
    let scope = Scope { state: Arc::default(), invariant_lifetimes: PhantomData };
    let output = {
        let _join_guard = JoinGuard(&scope.state);
        function(&scope)
    };
    assert!(!scope.state.lock_members().has_unjoined_panic, "a scoped thread panicked");
    output
}

impl<'scope> Scope<'scope, '_> {
    /// As in std.
    #[track_caller]
    pub fn spawn<F: FnOnce() -> T + Send + 'scope, T: Send + 'scope>(
        &'scope self,
        function: F,
    ) -> ScopedJoinHandle<'scope, T> {
        Builder::new().spawn_scoped(self, function).expect("failed to spawn thread")
    }
}

impl Builder {
    /// As in std.
    #[track_caller]
    pub fn spawn_scoped<'scope, 'env, F: FnOnce() -> T + Send + 'scope, T: Send + 'scope>(
        self,
        scope: &'scope Scope<'scope, 'env>,
        function: F,
    ) -> io::Result<ScopedJoinHandle<'scope, T>> {
        // SAFETY: `'scope` lasts until the membership is dropped, which follows the drop of `function` and its output.
        let handle = unsafe { self.spawn_member(Some(Membership::new(&scope.state)), function) }?;
        Ok(ScopedJoinHandle { handle, lifetime: PhantomData })
    }
}

/// As in std.
pub struct ScopedJoinHandle<'scope, T> {
    handle: JoinHandle<T>,
    lifetime: PhantomData<&'scope ()>,
}

impl<T> ScopedJoinHandle<'_, T> {
    /// As in std.
    pub fn thread(&self) -> &Thread {
        self.handle.thread()
    }

    /// As in std.
    pub fn is_finished(&self) -> bool {
        self.handle.is_finished()
    }

    /// As in std.
    pub fn join(self) -> std::thread::Result<T> {
        self.handle.join()
    }
}

impl<T> fmt::Debug for ScopedJoinHandle<'_, T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ScopedJoinHandle").finish_non_exhaustive()
    }
}
