//! Faults and their schedule.

use crate::duration::format_fault_duration;
use crate::link::format_bandwidth;
use crate::{ClockDirection, Link, Signal, Traffic, Trigger};
use humantime::format_duration;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// A disturbance of one or more hosts. Every fault ends by itself, so each can be removed independently.
///
/// ```
/// # use {relaysim_model::Fault, std::time::Duration};
/// # use relaysim_model::{Link, Signal, Traffic};
/// let (ms, secs) = (Duration::from_millis, Duration::from_secs);
/// let process_faults = [
///     Fault::restart("edge-0", secs(2)),
///     Fault::stop("edge-0", secs(30)),
///     Fault::stop_with_signal("edge-0", Signal::Sigint, secs(30)),
///     Fault::signal("edge-*", Signal::Sighup),
///     Fault::power_loss("edge-0", secs(60)),
///     Fault::pause("edge-0", ms(500)),
///     Fault::preempt("edge-0", ms(20), secs(5)),
///     Fault::slow_cpu("edge-0", 50, secs(5)),
///     Fault::suspend("viewer-0", secs(60)),
/// ];
/// let clock_faults = [
///     Fault::clock_forward("edge-0", secs(3_600), secs(10)), // the offset, then the duration
///     Fault::clock_backward("edge-0", secs(1), secs(10)),
///     Fault::clock_drift("edge-0", -500, secs(60)),
/// ];
/// let disk_faults = [
///     Fault::disk_stall("edge-0", secs(2)),
///     Fault::disk_full("edge-0", secs(30)),
///     Fault::disk_error("edge-0", 0.1, secs(30)),
/// ];
/// let network_faults = [
///     Fault::loss("edge-0", 0.2, secs(10)),
///     Fault::delay("edge-0", ms(300), secs(10)),
///     Fault::isolate("edge-0", secs(5)).only(Traffic::Udp),
///     Fault::partition("eu-*", "!eu-*", secs(30)),
///     Fault::partition_one_way("edge-0", "origin", secs(30)),
///     Fault::hold("edge-0", "origin", secs(1)),
///     Fault::hold_one_way("origin", "edge-0", secs(1)),
///     Fault::link("viewer-0", "edge-*", Link::new().mtu(1280), secs(20)),
///     Fault::bandwidth("edge-0", 1_000_000, 64_000, secs(20)),
///     Fault::change_address("viewer-0", secs(1)),
///     Fault::send_error("edge-0", secs(1)),
///     Fault::reset_connections("edge-0"),
///     Fault::nat_rebind("viewer-0", secs(1)),
///     Fault::dns_failure("viewer-*", secs(5)),
///     Fault::dns_delay("viewer-*", secs(2), secs(5)),
/// ];
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// The effect.
    #[serde(flatten)]
    pub kind: FaultKind,
    /// A host name, or a pattern such as `edge-*`, `!eu-*` or `a,b-?`. The fault affects every match.
    pub host: String,
    /// How long the effect lasts.
    #[serde(with = "crate::duration")]
    pub duration: Duration,
    /// The conditions of [`Fault::only`].
    #[serde(rename = "only", default, skip_serializing_if = "Vec::is_empty")]
    pub traffic: Vec<Traffic>,
}

/// The effect of a [`Fault`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::EnumDiscriminants)]
#[strum_discriminants(name(FaultType), derive(strum::VariantArray))]
#[strum_discriminants(
    doc = "A kind of [`Fault`], without its parameters. [Example](../relaysim/struct.FaultProfile.html)."
)]
#[strum_discriminants(derive(strum::IntoStaticStr), strum(serialize_all = "snake_case"))]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum FaultKind {
    /// See [`Fault::restart`].
    Restart,
    /// See [`Fault::stop`].
    Stop {
        /// The signal that asks the process to exit.
        #[serde(default)]
        signal: Signal,
    },
    /// See [`Fault::signal`].
    Signal {
        /// The signal to deliver.
        signal: Signal,
        /// Whether the signal ends a process that has no handler for it. It is false in a fault that a profile draws.
        #[serde(rename = "fatal", default, skip_serializing_if = "std::ops::Not::not")]
        is_fatal: bool,
    },
    /// See [`Fault::power_loss`].
    PowerLoss,
    /// See [`Fault::pause`].
    Pause,
    /// See [`Fault::suspend`].
    Suspend,
    /// See [`Fault::clock_forward`] and [`Fault::clock_backward`].
    ClockSet {
        /// The size of the step.
        #[serde(with = "crate::duration")]
        offset: Duration,
        /// The sign of the first step.
        direction: ClockDirection,
    },
    /// See [`Fault::clock_drift`].
    ClockDrift {
        /// The change of rate in parts per million, from -500,000 to 500,000.
        ppm: i32,
    },
    /// See [`Fault::loss`].
    Loss {
        /// The probability, from 0 to 1, that a packet is dropped.
        probability: f64,
    },
    /// See [`Fault::isolate`].
    Isolate,
    /// See [`Fault::partition`].
    Partition {
        /// The hosts on the other side: a name or a pattern.
        peer: String,
        /// Whether only packets from `host` to `peer` are affected.
        #[serde(default)]
        one_way: bool,
    },
    /// See [`Fault::hold`].
    Hold {
        /// The hosts on the other side: a name or a pattern.
        peer: String,
        /// Whether only packets from `host` to `peer` are affected.
        #[serde(default)]
        one_way: bool,
    },
    /// See [`Fault::delay`].
    Delay {
        /// The added one-way delay.
        #[serde(with = "crate::duration")]
        delay: Duration,
    },
    /// See [`Fault::nat_rebind`].
    NatRebind,
    /// See [`Fault::dns_failure`].
    DnsFailure,
    /// See [`Fault::dns_delay`].
    DnsDelay {
        /// The time added to each lookup.
        #[serde(with = "crate::duration")]
        delay: Duration,
    },
    /// See [`Fault::link`].
    Link {
        /// The hosts on the other side: a name or a pattern.
        peer: String,
        /// The settings that replace those of the test.
        #[serde(flatten)]
        link: Box<Link>,
    },
    /// See [`Fault::bandwidth`].
    Bandwidth {
        /// The rate of each direction.
        bits_per_second: u64,
        /// The capacity in bytes of each direction's queue.
        queue_size: u32,
    },
    /// See [`Fault::change_address`].
    ChangeAddress,
    /// See [`Fault::send_error`].
    SendError,
    /// See [`Fault::reset_connections`].
    ResetConnections,
    /// See [`Fault::disk_stall`].
    DiskStall,
    /// See [`Fault::disk_full`].
    DiskFull,
    /// See [`Fault::disk_error`].
    DiskError {
        /// The probability, from 0 to 1, that an operation fails.
        probability: f64,
    },
    /// See [`Fault::slow_cpu`].
    SlowCpu {
        /// The multiplier of every cost, from 1.
        factor: u32,
    },
    /// See [`Fault::preempt`].
    Preempt {
        /// The longest time for which a thread is descheduled.
        #[serde(with = "crate::duration")]
        delay: Duration,
    },
}

impl FaultType {
    /// Every type.
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    /// The types that a profile draws by default. It draws any other only on request.
    pub const DEFAULT: &[Self] = &[
        Self::Restart,
        Self::Stop,
        Self::Signal,
        Self::PowerLoss,
        Self::Pause,
        Self::Suspend,
        Self::ClockSet,
        Self::ClockDrift,
        Self::Loss,
        Self::Isolate,
        Self::Partition,
        Self::Hold,
        Self::Delay,
        Self::NatRebind,
        Self::DnsFailure,
        Self::DnsDelay,
    ];
}

impl Fault {
    pub(crate) fn new(kind: FaultKind, host: impl Into<String>, duration: Duration) -> Self {
        Self { kind, host: host.into(), duration, traffic: Vec::new() }
    }

    /// Kills the process of `host`, and starts a new incarnation on the same address after `downtime`.
    pub fn restart(host: impl Into<String>, downtime: Duration) -> Self {
        Self::new(FaultKind::Restart, host, downtime)
    }

    /// Drops each packet to or from `host` with `probability`, in addition to the link's own loss.
    pub fn loss(host: impl Into<String>, probability: f64, duration: Duration) -> Self {
        Self::new(FaultKind::Loss { probability }, host, duration)
    }

    /// Drops every packet between `host` and other hosts.
    pub fn isolate(host: impl Into<String>, duration: Duration) -> Self {
        Self::new(FaultKind::Isolate, host, duration)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (host, duration) = (&self.host, format_fault_duration(self.duration));
        match self.kind {
            FaultKind::Restart => write!(formatter, "restart {host} (down {duration})"),
            FaultKind::Stop { signal } => write!(formatter, "stop {host} with {signal} (restart after {duration})"),
            FaultKind::Signal { signal, .. } => write!(formatter, "signal {signal} to {host}"),
            FaultKind::PowerLoss => write!(formatter, "power loss on {host} (down {duration})"),
            FaultKind::Pause => write!(formatter, "pause {host} for {duration}"),
            FaultKind::Preempt { delay } => {
                write!(formatter, "preempt threads of {host} by up to {} for {duration}", format_duration(delay))
            }
            FaultKind::SlowCpu { factor } => write!(formatter, "slow CPU of {host} by {factor}x for {duration}"),
            FaultKind::Suspend => write!(formatter, "suspend {host} for {duration}"),
            FaultKind::ClockSet { offset, direction } => {
                write!(formatter, "clock set {direction} {} on {host} for {duration}", format_duration(offset))
            }
            FaultKind::ClockDrift { ppm } => write!(formatter, "clock drift {ppm:+} ppm on {host} for {duration}"),
            FaultKind::Loss { probability } => {
                write!(formatter, "loss {}% on {host} for {duration}", (probability * 100.0) as f32)
            }
            FaultKind::Isolate => write!(formatter, "isolate {host} for {duration}"),
            FaultKind::Partition { ref peer, one_way } => {
                write!(formatter, "partition {host} {} {peer} for {duration}", if one_way { "->" } else { "<->" })
            }
            FaultKind::Hold { ref peer, one_way } => {
                write!(formatter, "hold {host} {} {peer} for {duration}", if one_way { "->" } else { "<->" })
            }
            FaultKind::Delay { delay } => {
                write!(formatter, "delay {} on {host} for {duration}", format_duration(delay))
            }
            FaultKind::NatRebind => write!(formatter, "NAT rebinding of {host} (down {duration})"),
            FaultKind::DnsFailure => write!(formatter, "DNS failure on {host} for {duration}"),
            FaultKind::DnsDelay { delay } => {
                write!(formatter, "DNS delay {} on {host} for {duration}", format_duration(delay))
            }
            FaultKind::Link { ref peer, ref link } => {
                write!(formatter, "link {host} <-> {peer} ({link}) for {duration}")
            }
            FaultKind::Bandwidth { bits_per_second, .. } => {
                write!(formatter, "bandwidth {} on {host} for {duration}", format_bandwidth(bits_per_second))
            }
            FaultKind::ChangeAddress => write!(formatter, "address change of {host} (down {duration})"),
            FaultKind::ResetConnections => write!(formatter, "reset of the connections of {host}"),
            FaultKind::DiskStall => write!(formatter, "disk stall on {host} for {duration}"),
            FaultKind::DiskFull => write!(formatter, "full disk on {host} for {duration}"),
            FaultKind::DiskError { probability } => {
                write!(formatter, "disk errors {}% on {host} for {duration}", (probability * 100.0) as f32)
            }
            FaultKind::SendError => write!(formatter, "send errors on {host} for {duration}"),
        }?;
        self.traffic.iter().try_for_each(|traffic| write!(formatter, ", only {traffic}"))
    }
}

/// A fault and its start time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduledFault {
    /// Virtual time since the start of the run. With a trigger, the time from which events count.
    #[serde(with = "crate::duration")]
    pub at: Duration,
    /// The fault.
    #[serde(flatten)]
    pub fault: Fault,
    /// The event that starts the fault.
    #[serde(flatten)]
    pub trigger: Option<Trigger>,
}

/// All faults of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FaultSchedule {
    /// Faults that start at the same instant start in this order.
    pub faults: Vec<ScheduledFault>,
}

impl FaultSchedule {
    /// The limit on the faults that a test schedules. Each run's summary and bundle contain them all.
    pub const MAX_FAULT_COUNT: usize = 100_000;

    /// Returns the usage error of a run that rejects the fault at `index` of its `--schedule`.
    pub fn format_rejection(index: usize, cause: &str) -> String {
        format!("fault {} of the schedule, {cause}", index + 1)
    }

    /// Returns the arguments of [`Self::format_rejection`], or `None` for another usage error.
    pub fn parse_rejection(message: &str) -> Option<(usize, &str)> {
        let (number, cause) = message.strip_prefix("fault ")?.split_once(" of the schedule, ")?;
        Some((number.parse::<usize>().ok()?.checked_sub(1)?, cause))
    }
}
