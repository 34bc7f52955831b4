//! Charges `sync`, `io` and `select!` to the core's cooperative budget, which sockets and timers also use.
//!
//! One shared budget matters for correctness: with two, a branch of a biased `select!` or the deadline of a timeout
//! could win against a ready future whose budget is exhausted.
//!
//! tokio has this module at this path before 1.44, and at `task/coop/mod.rs` since.

use relaysim_core::task as core_task;
use std::cell::Cell;
use std::future::Future;
use std::pin::Pin;
use std::task::{Context, Poll};

pub use core_task::has_budget_remaining;
pub(crate) use core_task::with_unconstrained_budget as with_unconstrained;

/// Permission for one operation, which is charged only if it makes progress.
#[derive(Debug)]
#[must_use]
pub struct RestoreOnPending {
    is_charged: Cell<bool>,
}

impl RestoreOnPending {
    /// Charges the operation.
    #[inline(always)]
    pub fn made_progress(&self) {
        if !self.is_charged.replace(true) {
            core_task::consume_budget();
        }
    }
}

/// Permits one operation, or yields if the budget is exhausted.
#[inline]
pub fn poll_proceed(cx: &mut Context<'_>) -> Poll<RestoreOnPending> {
    poll_budget_available(cx).map(|()| RestoreOnPending { is_charged: Cell::new(false) })
}

#[inline]
pub(crate) fn poll_budget_available(cx: &mut Context<'_>) -> Poll<()> {
    if has_budget_remaining() {
        return Poll::Ready(());
    }
    cx.waker().wake_by_ref();
    Poll::Pending
}

/// Charges the completion of `future` to the budget.
pub fn cooperative<F: Future>(future: F) -> Coop<F> {
    Coop { future }
}

pin_project_lite::pin_project! {
    /// The future of [`cooperative`].
    #[derive(Debug)]
    #[must_use = "a future has no effect until it is polled"]
    pub struct Coop<F: Future> {
        #[pin]
        future: F,
    }
}

impl<F: Future> Future for Coop<F> {
    type Output = F::Output;

    #[inline]
    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<F::Output> {
        std::task::ready!(poll_budget_available(cx));
        let output = std::task::ready!(self.project().future.poll(cx));
        core_task::consume_budget();
        Poll::Ready(output)
    }
}

// Only tokio's own schedulers use the remaining items. They are compiled, and never run.

#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget;

impl Budget {
    pub(crate) const fn unconstrained() -> Self {
        Self
    }
}

pub(crate) fn budget<T>(operation: impl FnOnce() -> T) -> T {
    operation()
}

pub(crate) fn set(_: Budget) {}

pub(crate) fn stop() -> Budget {
    Budget
}
