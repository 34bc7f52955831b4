//! The `core` of every crate in a simulation build: the real one, with atomics that are preemption points.
//!
//! A facade of `std` alone would give `std::sync::atomic` and `core::sync::atomic` different types.
#![no_std]

pub use core::*;

#[doc(hidden)]
#[path = "preemption.rs"]
pub mod __relaysim;
mod atomic;

/// As in core.
pub mod hint {
    pub use super::__relaysim::spin_loop;
    pub use core::hint::*;
}

/// As in core.
pub mod sync {
    pub use core::sync::*;

    /// As in core.
    pub mod atomic {
        pub use super::super::atomic::*;
    }
}
