//! Constructors of the faults that affect paths, NAT gateways and name lookup.

use crate::{Fault, FaultKind};
use std::time::Duration;

impl Fault {
    /// Drops every packet between `host` and `peer`, which are names or patterns.
    pub fn partition(host: impl Into<String>, peer: impl Into<String>, duration: Duration) -> Self {
        Self::new(FaultKind::Partition { peer: peer.into(), one_way: false }, host, duration)
    }

    /// Drops every packet from `source` to `destination`. The reverse direction works.
    pub fn partition_one_way(source: impl Into<String>, destination: impl Into<String>, duration: Duration) -> Self {
        Self::new(FaultKind::Partition { peer: destination.into(), one_way: true }, source, duration)
    }

    /// Queues every packet between `host` and `peer`, and delivers them all, in order, after `duration`.
    pub fn hold(host: impl Into<String>, peer: impl Into<String>, duration: Duration) -> Self {
        Self::new(FaultKind::Hold { peer: peer.into(), one_way: false }, host, duration)
    }

    /// As [`Fault::hold`], for the packets from `source` to `destination` only.
    pub fn hold_one_way(source: impl Into<String>, destination: impl Into<String>, duration: Duration) -> Self {
        Self::new(FaultKind::Hold { peer: destination.into(), one_way: true }, source, duration)
    }

    /// Adds `delay` to each packet that is sent to or from `host`. Packets sent after the fault may overtake them.
    pub fn delay(host: impl Into<String>, delay: Duration, duration: Duration) -> Self {
        Self::new(FaultKind::Delay { delay }, host, duration)
    }

    /// Deletes the NAT mappings of `host`, and creates none for `downtime`. Its flows then get new public ports.
    pub fn nat_rebind(host: impl Into<String>, downtime: Duration) -> Self {
        Self::new(FaultKind::NatRebind, host, downtime)
    }

    /// Fails each name lookup that `host` starts.
    pub fn dns_failure(host: impl Into<String>, duration: Duration) -> Self {
        Self::new(FaultKind::DnsFailure, host, duration)
    }

    /// Adds `delay` to each name lookup that `host` starts.
    pub fn dns_delay(host: impl Into<String>, delay: Duration, duration: Duration) -> Self {
        Self::new(FaultKind::DnsDelay { delay }, host, duration)
    }
}
