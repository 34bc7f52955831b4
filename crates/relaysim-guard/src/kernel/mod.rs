//! The guard's use of the real kernel.

pub mod layers;
pub mod raw;
mod registers;
pub mod signals;
pub mod watchdog;
