//! Declares tokio's own channel modules with a smaller block size.
//!
//! A channel cycles through the slots of two blocks. With 4 slots per block instead of 32, it reuses a few cache lines,
//! which the executor can prefetch. The block size is not observable through the channel's API.
#![allow(dead_code, unreachable_pub)]

pub(crate) const BLOCK_CAP: usize = 4;

pub use {bounded::*, unbounded::*};

pub(super) mod block;
mod bounded;
mod chan;
pub mod error;
pub(super) mod list;
mod unbounded;
