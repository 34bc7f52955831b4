//! The readings of a host's clocks, and the direction of their steps.

/// The clocks of a host at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockReading {
    /// `CLOCK_MONOTONIC`, which stops while the host is suspended.
    pub monotonic_ns: u64,
    /// `CLOCK_BOOTTIME`: the monotonic clock plus the time spent suspended.
    pub boot_ns: u64,
    /// `CLOCK_REALTIME`: time since the Unix epoch.
    pub wall_ns: u64,
}

/// The sign of a step of the wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ClockDirection {
    /// To a later time.
    Forward,
    /// To an earlier time.
    Backward,
}
