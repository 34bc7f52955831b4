//! bach's API under the names that the workloads use.

use std::time::Duration;

pub use bach::net::UdpSocket;
pub use bach::task::spawn;
pub use bach::time::{Instant, Sleep, sleep, sleep_until};

pub const SOCKET_CALL_DELAY_NS: u64 = 0;

/// A fixed-period interval over `sleep_until`.
pub struct Interval {
    deadline: Instant,
    period: Duration,
}

pub fn interval_at(deadline: Instant, period: Duration) -> Interval {
    Interval { deadline, period }
}

impl Interval {
    /// Not cancellation-safe: dropping the returned `Sleep` skips one tick.
    #[inline]
    pub fn tick(&mut self) -> Sleep {
        let deadline = self.deadline;
        self.deadline = deadline + self.period;
        sleep_until(deadline)
    }
}
