//! Blocking calls, and the limit on how many of them run at one time. The others start in the order of their spawns.

use super::state::RuntimeState;
use relaysim_core::task::{self as core_task, BoxedFuture, TaskGroup};
use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

pub(super) struct BlockingPool {
    max_thread_count: usize,
    pub(super) thread_count: Cell<usize>,
    call_count: Cell<u64>,
    /// New calls are cancelled.
    pub(super) is_closed: Cell<bool>,
    /// The calls that wait for a thread, by sequence number.
    pub(super) queue: RefCell<BTreeMap<u64, Option<Waker>>>,
    shutdown_waker: Cell<Option<Waker>>,
}

impl BlockingPool {
    pub(super) fn new(max_thread_count: usize) -> Self {
        let (thread_count, call_count, is_closed, queue, shutdown_waker) = Default::default();
        Self { max_thread_count, thread_count, call_count, is_closed, queue, shutdown_waker }
    }

    /// Completes when every call has returned or been aborted.
    pub(super) async fn wait_until_idle(&self) {
        poll_fn(|cx| {
            self.shutdown_waker.set(Some(cx.waker().clone()));
            if self.thread_count.get() == 0 { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }
}

/// An entry in the pool's queue, and then one of its threads.
struct Reservation {
    state: Rc<RuntimeState>,
    sequence_number: u64,
}

impl Reservation {
    fn new(state: Rc<RuntimeState>) -> Self {
        let pool = &state.blocking_pool;
        let sequence_number = pool.call_count.replace(pool.call_count.get() + 1);
        if pool.thread_count.get() < pool.max_thread_count {
            pool.thread_count.update(|count| count + 1);
        } else {
            pool.queue.borrow_mut().insert(sequence_number, None);
        }
        Self { state, sequence_number }
    }

    fn poll_thread(&self, cx: &Context<'_>) -> Poll<()> {
        let mut queue = self.state.blocking_pool.queue.borrow_mut();
        let Some(waker) = queue.get_mut(&self.sequence_number) else { return Poll::Ready(()) };
        *waker = Some(cx.waker().clone());
        Poll::Pending
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let pool = &self.state.blocking_pool;
        if pool.queue.borrow_mut().remove(&self.sequence_number).is_some() {
            return;
        }
        let next_call = pool.queue.borrow_mut().pop_first();
        let waker = next_call.map(|(_, waker)| waker).unwrap_or_else(|| {
            pool.thread_count.update(|count| count - 1);
            pool.shutdown_waker.take()
        });
        waker.into_iter().for_each(Waker::wake);
    }
}

/// Calls `function` on a thread of the runtime of `group`. After that has shut down, the call is cancelled.
#[track_caller]
pub(crate) fn spawn_blocking_call<R: 'static>(
    group: TaskGroup,
    function: impl FnOnce() -> R + 'static,
) -> core_task::JoinHandle<R> {
    let state = group.get_state::<RuntimeState>();
    let (is_closed, reservation) = (state.blocking_pool.is_closed.get(), Reservation::new(state.clone()));
    let call = core_task::call_blocking(move || {
        let name = state.thread_names.acquire_name();
        let output = state.run_thread(group, name.clone(), function);
        state.thread_names.release_name(name);
        output
    });
    let handle = core_task::spawn_parallel(async move {
        poll_fn(|cx| reservation.poll_thread(cx)).await;
        call.await
    });
    if is_closed {
        handle.abort_handle().abort_immediately();
    }
    handle
}

/// Queues an empty call if the pool of `group` is full. It stands for a name lookup, whose future may never be polled again.
pub(crate) fn wait_for_blocking_thread(group: TaskGroup) -> Option<core_task::JoinHandle<()>> {
    let is_full = |pool: &BlockingPool| pool.thread_count.get() >= pool.max_thread_count;
    (!group.is_default() && is_full(&group.get_state::<RuntimeState>().blocking_pool))
        .then(|| spawn_blocking_call(group, || ()))
}

/// The [`core_task::PoolCallback`] of a runtime.
pub(super) fn reserve_blocking_thread(group: TaskGroup) -> BoxedFuture<Box<dyn Any>> {
    let reservation = Reservation::new(group.get_state());
    Box::pin(async move {
        poll_fn(|cx| reservation.poll_thread(cx)).await;
        Box::new(reservation) as _
    })
}
