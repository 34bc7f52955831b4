//! What a profile knows about each fault type: where it applies, and the distributions of its parameters.

use super::context::{Topology, uses_disk};
use super::degradation::{MAX_HOST_BITS_PER_SECOND, draw_bandwidth, draw_degraded_link};
use super::distribution::{choose_item, draw_log_uniform, draw_magnitude};
use crate::executor::IncarnationId;
use crate::rng::Rng;
use relaysim_model::{ClockDirection, FaultKind, FaultType, HostId, Link, Signal};
use std::time::Duration;

const MAX_CLOCK_OFFSET_MS: u64 = 3_600_000;
const MAX_DRIFT_PPM: u64 = 50_000;
const MAX_SLOWDOWN: u64 = 1_000;
/// The period for which a control group is throttled by default.
const MAX_PREEMPTION_MS: u64 = 100;
/// The first represents the types that every running process observes.
const REPORTED_TYPES: [FaultType; 5] =
    [FaultType::Pause, FaultType::Signal, FaultType::ResetConnections, FaultType::ClockSet, FaultType::DnsFailure];

impl Topology<'_> {
    /// Whether a fault of `fault_type` is valid on `host`.
    pub(super) fn is_applicable(&self, fault_type: FaultType, host: HostId) -> bool {
        match fault_type {
            FaultType::Restart | FaultType::Stop | FaultType::PowerLoss | FaultType::Preempt => {
                !self.hosts.get_host(host).is_client
            }
            FaultType::Partition | FaultType::Hold | FaultType::Link => self.hosts.len() > 1,
            FaultType::NatRebind => self.network.hosts.is_behind_nat(host),
            _ if uses_disk(fault_type) => self.timeline.is_std_virtualized,
            _ => true,
        }
    }

    /// Whether `host` is likely to observe a fault of `fault_type` that starts now.
    pub(super) fn is_observable(&self, fault_type: FaultType, host: HostId) -> bool {
        let Some(types) = self.network.packet_observer.get_observable_types(host) else {
            return self.is_locally_observable(fault_type, host);
        };
        let fault_type = if fault_type == FaultType::DnsDelay { FaultType::DnsFailure } else { fault_type };
        types >> REPORTED_TYPES.iter().position(|&reported| reported == fault_type).unwrap_or(0) & 1 == 1
    }

    /// Returns a bit for each of [`REPORTED_TYPES`], for the other shards.
    pub(super) fn find_observable_types(&self, host: HostId) -> u8 {
        let bits = REPORTED_TYPES.iter().rev().map(|&fault_type| self.is_locally_observable(fault_type, host));
        bits.fold(0, |types, bit| types << 1 | u8::from(bit))
    }

    fn is_locally_observable(&self, fault_type: FaultType, host: HostId) -> bool {
        self.hosts.get_host(host).incarnation != IncarnationId::NONE
            && match fault_type {
                FaultType::Signal => {
                    self.hosts.get_host(host).process.signal_handlers.contains_key(&(Signal::Sighup as i32))
                }
                FaultType::ResetConnections => self.network.tcp.has_connection(&self.network.hosts, host),
                FaultType::ClockSet => self.timeline.has_virtual_std_clocks,
                FaultType::DnsFailure | FaultType::DnsDelay => self.network.hosts.has_looked_up_name(host),
                _ => true,
            }
    }
}

/// Whether a fault stops the traffic of its path, so that recovery starts at its end.
pub(super) fn is_outage(fault_type: FaultType) -> bool {
    use FaultType::*;
    matches!(
        fault_type,
        Restart
            | Stop
            | PowerLoss
            | Pause
            | Suspend
            | Isolate
            | Partition
            | Hold
            | NatRebind
            | ChangeAddress
            | SendError
    )
}

/// Returns a kind, and how long after its end it still holds a packet or an answer back. That is at most `max_delay`.
///
/// `link` is the test's link to `peer`.
pub(super) fn draw_kind(
    fault_type: FaultType,
    peer: &str,
    link: Link,
    max_duration_ms: u64,
    max_delay: Duration,
    rng: &mut Rng,
) -> (FaultKind, Duration) {
    let mut delay = match fault_type {
        FaultType::Delay | FaultType::DnsDelay | FaultType::Link | FaultType::Bandwidth => {
            Duration::from_millis(draw_magnitude(max_duration_ms / 2, rng)).min(max_delay)
        }
        _ => Duration::ZERO,
    };
    let kind = match fault_type {
        FaultType::Restart => FaultKind::Restart,
        FaultType::Stop => FaultKind::Stop { signal: Signal::Sigterm },
        FaultType::Signal => FaultKind::Signal { signal: Signal::Sighup, is_fatal: false },
        FaultType::PowerLoss => FaultKind::PowerLoss,
        FaultType::Pause => FaultKind::Pause,
        FaultType::Suspend => FaultKind::Suspend,
        FaultType::ClockSet => FaultKind::ClockSet {
            offset: Duration::from_millis(100 * draw_log_uniform(MAX_CLOCK_OFFSET_MS / 100, rng).max(1)),
            direction: *choose_item(&[ClockDirection::Forward, ClockDirection::Backward], rng),
        },
        FaultType::ClockDrift => {
            FaultKind::ClockDrift { ppm: choose_item(&[-1, 1], rng) * draw_magnitude(MAX_DRIFT_PPM, rng) as i32 }
        }
        FaultType::Loss => FaultKind::Loss { probability: rng.draw_between(5, 90) as f64 / 100.0 },
        FaultType::Isolate => FaultKind::Isolate,
        FaultType::Partition => FaultKind::Partition { peer: peer.to_owned(), one_way: rng.draw_bool(0.5) },
        FaultType::Hold => FaultKind::Hold { peer: peer.to_owned(), one_way: rng.draw_bool(0.5) },
        FaultType::Delay => FaultKind::Delay { delay },
        FaultType::NatRebind => FaultKind::NatRebind,
        FaultType::DnsFailure => FaultKind::DnsFailure,
        FaultType::DnsDelay => FaultKind::DnsDelay { delay },
        FaultType::Link => {
            let degraded_link;
            (degraded_link, delay) = draw_degraded_link(link, delay, max_delay, rng);
            FaultKind::Link { peer: peer.to_owned(), link: Box::new(degraded_link) }
        }
        FaultType::Bandwidth => {
            let (bits_per_second, queue_size);
            (bits_per_second, queue_size, delay) = draw_bandwidth(MAX_HOST_BITS_PER_SECOND, delay, max_delay, rng);
            FaultKind::Bandwidth { bits_per_second, queue_size }
        }
        FaultType::ChangeAddress => FaultKind::ChangeAddress,
        FaultType::DiskStall => FaultKind::DiskStall,
        FaultType::DiskFull => FaultKind::DiskFull,
        FaultType::DiskError => FaultKind::DiskError { probability: draw_magnitude(100, rng).max(1) as f64 / 100.0 },
        FaultType::SendError => FaultKind::SendError,
        FaultType::ResetConnections => FaultKind::ResetConnections,
        FaultType::SlowCpu => FaultKind::SlowCpu { factor: 1 + draw_magnitude(MAX_SLOWDOWN, rng) as u32 },
        FaultType::Preempt => {
            FaultKind::Preempt { delay: Duration::from_millis(draw_magnitude(MAX_PREEMPTION_MS, rng)) }
        }
    };
    (kind, delay)
}
