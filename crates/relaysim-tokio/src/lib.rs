//! The API of tokio over the relaysim core. The shadow build substitutes this crate for `tokio`.
//!
//! Sockets, timers, tasks and the runtime are implemented here, under tokio's names and signatures. All other items
//! are re-exported from the user's own version of tokio, named `real`:
//!
//! - `sync`, `io` and the macros need no runtime. The files in `overlay/` replace the few private modules through
//!   which they would reach one.
//! - `fs`, `process` and Unix sockets make their system calls in the calling task, where the guard ends the run.

#![deny(unsafe_code)]

#[macro_use]
mod unsupported;

pub mod net;
pub mod runtime;
#[cfg(feature = "signal")]
pub mod signal;
pub mod task;
pub mod time;

// An item that this crate defines takes precedence over a glob import of the same name.
pub use real::*;
pub use task::spawn;

/// The interface to the test harness.
#[doc(hidden)]
pub mod __relaysim {
    /// Refills the cooperative budget of `sync` and `io`. The executor calls this before each poll.
    ///
    /// Only the shadow build, which sets the `tokio_since_*` cfgs, has the overlay. Elsewhere the budget is unlimited.
    #[inline]
    pub fn reset_budget() {
        #[cfg(tokio_since_1_38)]
        real::time::Timeout::reset_budget();
    }
}
