//! Constructors of the faults that affect paths, addresses, NAT gateways and name lookup.

use crate::link::MAX_BITS_PER_SECOND;
use crate::{Fault, FaultKind, FaultType, Link, Traffic};
use std::time::Duration;

impl FaultKind {
    /// Returns the pattern of the hosts on the other side, if the fault affects only the paths to them.
    pub fn get_peer(&self) -> Option<&str> {
        match self {
            Self::Partition { peer, .. } | Self::Hold { peer, .. } | Self::Link { peer, .. } => Some(peer),
            _ => None,
        }
    }
}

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

    /// Replaces the link between `host` and `peer` in both directions. Of overlapping faults, the latest applies.
    ///
    /// Packets in flight keep their arrival times.
    pub fn link(host: impl Into<String>, peer: impl Into<String>, link: Link, duration: Duration) -> Self {
        Self::new(FaultKind::Link { peer: peer.into(), link: Box::new(link) }, host, duration)
    }

    /// Limits all flows of `host` together, as `Sim::set_host_bandwidth` does. Of several limits, the lowest applies.
    pub fn bandwidth(host: impl Into<String>, bits_per_second: u64, queue_size: u32, duration: Duration) -> Self {
        let bits_per_second = bits_per_second.min(MAX_BITS_PER_SECOND);
        Self::new(FaultKind::Bandwidth { bits_per_second, queue_size }, host, duration)
    }

    /// Releases the primary addresses of `host`. After `downtime` it takes those that another host released, or new ones.
    ///
    /// Its name and its wildcard sockets follow. A socket that is bound or connected with an old address stays open,
    /// but can neither send nor receive.
    pub fn change_address(host: impl Into<String>, downtime: Duration) -> Self {
        Self::new(FaultKind::ChangeAddress, host, downtime)
    }

    /// Fails the sends of `host` to other hosts, as a full conntrack table (`EPERM`) or a missing route
    /// (`ENETUNREACH`) does. The seed selects the error.
    ///
    /// As in Linux, an established TCP connection reports no error: its segments are dropped and retransmitted.
    pub fn send_error(host: impl Into<String>, duration: Duration) -> Self {
        Self::new(FaultKind::SendError, host, duration)
    }

    /// Resets each TCP connection between `host` and another host, as a proxy or a firewall that restarts does.
    ///
    /// `host` gets `ECONNRESET` at once, and each peer when the reset has crossed the link. Listeners are not affected.
    pub fn reset_connections(host: impl Into<String>) -> Self {
        Self::new(FaultKind::ResetConnections, host, Duration::ZERO)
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

impl Fault {
    /// Restricts the fault to `traffic`. After several calls, a packet must meet every condition.
    ///
    /// It applies to `loss`, `delay`, `isolate`, `partition`, `hold`, `link` and `send_error`.
    ///
    /// ```
    /// # use {relaysim_model::{Fault, Traffic}, std::time::Duration};
    /// let fault = Fault::partition("eu-*", "!eu-*", Duration::from_secs(5)).only(Traffic::Udp);
    /// assert_eq!(fault.to_string(), "partition eu-* <-> !eu-* for 5s, only udp");
    /// ```
    #[must_use]
    pub fn only(mut self, traffic: Traffic) -> Self {
        self.traffic.push(traffic);
        self
    }
}

impl FaultType {
    /// Whether [`Fault::only`] applies to this type.
    pub fn can_select_traffic(self) -> bool {
        use FaultType::*;
        matches!(self, Loss | Delay | Isolate | Partition | Hold | Link | SendError)
    }
}
