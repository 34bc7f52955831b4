//! Virtual time and timers.

mod clock;
mod timer;

pub(crate) use clock::{Clock, to_nanoseconds};
pub use clock::{ClockReading, get_monotonic_ns};
pub use timer::Timer;
pub(crate) use timer::{ForeignTimer, TimerTarget};
