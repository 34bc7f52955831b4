//! Faults of a host's process, clocks and disk.

use crate::{ClockDirection, Fault, FaultKind, Signal};
use std::time::Duration;

impl FaultKind {
    /// Whether the fault ends the host's process and starts a new incarnation. A client cannot be its target.
    pub fn ends_process(&self) -> bool {
        matches!(self, Self::Restart | Self::Stop { .. } | Self::PowerLoss)
    }
}

impl Fault {
    /// Sends `SIGTERM` to the process of `host`. After `duration`, kills it if it still runs, and starts a new
    /// incarnation. A process that has never listened for the signal dies at once.
    pub fn stop(host: impl Into<String>, duration: Duration) -> Self {
        Self::stop_with_signal(host, Signal::Sigterm, duration)
    }

    /// As [`Fault::stop`], with another signal. `tokio::signal::ctrl_c` waits for [`Signal::Sigint`].
    pub fn stop_with_signal(host: impl Into<String>, signal: Signal, duration: Duration) -> Self {
        Self::new(FaultKind::Stop { signal }, host, duration)
    }

    /// Delivers `signal` to the listeners in the process of `host`.
    ///
    /// A process that has never listened for the signal dies, and a new incarnation starts at once. A client cannot
    /// restart, so there that is a usage error.
    pub fn signal(host: impl Into<String>, signal: Signal) -> Self {
        Self::new(FaultKind::Signal { signal, is_fatal: true }, host, Duration::ZERO)
    }

    /// Ends the process and the kernel of `host`, so that peers get no FIN, RST or ICMP error. Boots after `downtime`.
    pub fn power_loss(host: impl Into<String>, downtime: Duration) -> Self {
        Self::new(FaultKind::PowerLoss, host, downtime)
    }

    /// Stops the tasks of `host`, as `SIGSTOP` does. Its clocks advance and its kernel still receives packets.
    pub fn pause(host: impl Into<String>, duration: Duration) -> Self {
        Self::new(FaultKind::Pause, host, duration)
    }

    /// Deschedules single threads of `host`, each for up to `delay`, at a few of their locks, atomic operations and clock
    /// reads. Its other threads continue.
    pub fn preempt(host: impl Into<String>, delay: Duration, duration: Duration) -> Self {
        Self::new(FaultKind::Preempt { delay }, host, duration)
    }

    /// Makes every CPU cost of `host` take `factor` times as long. A host without costs has the default ones meanwhile.
    ///
    /// Of overlapping faults, the greatest factor applies.
    pub fn slow_cpu(host: impl Into<String>, factor: u32, duration: Duration) -> Self {
        Self::new(FaultKind::SlowCpu { factor }, host, duration)
    }

    /// Stops the tasks, the network interface and the monotonic clock of `host`. Its wall clock advances.
    pub fn suspend(host: impl Into<String>, duration: Duration) -> Self {
        Self::new(FaultKind::Suspend, host, duration)
    }

    /// Blocks each thread of `host` that reads, changes or syncs a file, until `duration` has passed.
    pub fn disk_stall(host: impl Into<String>, duration: Duration) -> Self {
        Self::new(FaultKind::DiskStall, host, duration)
    }

    /// Fails each operation of `host` that needs a new block or file with `ENOSPC`.
    pub fn disk_full(host: impl Into<String>, duration: Duration) -> Self {
        Self::new(FaultKind::DiskFull, host, duration)
    }

    /// Fails each read, change and sync of a file of `host` with `EIO`, with `probability`.
    pub fn disk_error(host: impl Into<String>, probability: f64, duration: Duration) -> Self {
        Self::new(FaultKind::DiskError { probability }, host, duration)
    }

    /// Sets the wall clock of `host` forward by `offset`, and back after `duration`.
    pub fn clock_forward(host: impl Into<String>, offset: Duration, duration: Duration) -> Self {
        Self::new(FaultKind::ClockSet { offset, direction: ClockDirection::Forward }, host, duration)
    }

    /// Sets the wall clock of `host` back by `offset`, and forward after `duration`.
    pub fn clock_backward(host: impl Into<String>, offset: Duration, duration: Duration) -> Self {
        Self::new(FaultKind::ClockSet { offset, direction: ClockDirection::Backward }, host, duration)
    }

    /// Makes all clocks of `host` run faster by `ppm` parts per million, or slower if `ppm` is negative. The
    /// accumulated offset remains after `duration`.
    pub fn clock_drift(host: impl Into<String>, ppm: i32, duration: Duration) -> Self {
        Self::new(FaultKind::ClockDrift { ppm }, host, duration)
    }
}
