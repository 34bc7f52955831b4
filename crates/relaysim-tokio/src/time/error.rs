//! Timer errors.

pub use real::time::error::Error;
use std::{fmt, io};

/// The error of a [`Timeout`](super::Timeout) whose deadline passed first.
#[derive(Debug, PartialEq, Eq)]
pub struct Elapsed(pub(super) ());

impl fmt::Display for Elapsed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad("deadline has elapsed")
    }
}

impl std::error::Error for Elapsed {}

impl From<Elapsed> for io::Error {
    fn from(_: Elapsed) -> Self {
        Self::from(io::ErrorKind::TimedOut)
    }
}
