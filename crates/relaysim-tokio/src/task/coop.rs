//! The cooperative budget.
//!
//! Each poll of a task has two budgets of 128 operations: tokio's, for `sync` and `io`, and the core's, for sockets
//! and timers. The functions defined here cover both.

#[cfg(all(tokio_since_1_38, not(tokio_since_1_44)))]
use real::task as real_coop;
#[cfg(any(tokio_since_1_44, not(tokio_since_1_38)))]
use real::task::coop as real_coop;
use std::pin::Pin;
use std::task::{Context, Poll};

#[cfg(any(tokio_since_1_44, not(tokio_since_1_38)))]
pub use real::task::coop::*;

/// Returns whether the task can do another operation of any kind without yielding.
#[cfg(any(tokio_since_1_44, not(tokio_since_1_38)))]
#[inline]
pub fn has_budget_remaining() -> bool {
    real_coop::has_budget_remaining() && relaysim_core::task::has_budget_remaining()
}

/// Exempts `future` from the budget.
pub fn unconstrained<F>(future: F) -> Unconstrained<F> {
    Unconstrained { future: real_coop::unconstrained(future) }
}

pin_project_lite::pin_project! {
    /// The future of [`unconstrained`].
    #[must_use = "a future has no effect until it is polled"]
    pub struct Unconstrained<F> {
        #[pin]
        future: real_coop::Unconstrained<F>,
    }
}

impl<F: Future> Future for Unconstrained<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<F::Output> {
        relaysim_core::task::with_unconstrained_budget(|| self.project().future.poll(cx))
    }
}
