//! The settings of a gateway.

use crate::duration::to_nanoseconds;
use relaysim_model::Protocol;
use std::time::Duration;

/// Which flows share a mapping, and which peers can send through it.
///
/// [`Nat`] has an example.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NatType {
    /// One mapping per private endpoint, open to every peer.
    FullCone,
    /// One mapping per private endpoint, open to the IP addresses to which it has sent.
    AddressRestricted,
    /// One mapping per private endpoint, open to the endpoints to which it has sent.
    PortRestricted,
    /// One mapping per private endpoint and destination, open to that destination.
    Symmetric,
}

/// The settings of a NAT gateway, for [`Sim::add_nat`](crate::Sim::add_nat).
///
/// ```
/// # use {relaysim_core::net::{Nat, NatType}, std::time::Duration};
/// let nat = Nat::new(NatType::PortRestricted).udp_timeout(Duration::from_secs(20));
/// let gateway = nat.tcp_timeout(Duration::from_secs(350)).refresh_on_inbound(false).preserve_ports(true);
/// let home_router = nat.max_flow_count(2048).evict_when_full(true);
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Nat {
    pub(super) nat_type: NatType,
    udp_timeout: Duration,
    tcp_timeout: Duration,
    pub(super) refreshes_on_inbound: bool,
    pub(super) preserves_ports: bool,
    pub(super) max_flow_count: Option<usize>,
    pub(super) evicts_when_full: bool,
}

impl Nat {
    /// A gateway whose idle flows expire after 30 seconds for UDP, and after 124 minutes for TCP.
    pub fn new(nat_type: NatType) -> Self {
        let (udp_timeout, tcp_timeout) = (Duration::from_secs(30), Duration::from_secs(124 * 60));
        Self {
            nat_type,
            udp_timeout,
            tcp_timeout,
            refreshes_on_inbound: true,
            preserves_ports: false,
            max_flow_count: None,
            evicts_when_full: false,
        }
    }

    /// Sets how long an idle UDP flow lasts.
    #[must_use]
    pub fn udp_timeout(self, udp_timeout: Duration) -> Self {
        Self { udp_timeout, ..self }
    }

    /// Sets how long an idle TCP connection lasts. Its later segments are dropped in both directions.
    #[must_use]
    pub fn tcp_timeout(self, tcp_timeout: Duration) -> Self {
        Self { tcp_timeout, ..self }
    }

    /// Sets whether inbound packets keep a mapping alive. By default they do, as in Linux.
    #[must_use]
    pub fn refresh_on_inbound(self, refreshes_on_inbound: bool) -> Self {
        Self { refreshes_on_inbound, ..self }
    }

    /// Sets whether a mapping keeps the private port if that is free, as Linux's does. By default it gets a random
    /// port, as in carrier-grade NAT. After a `nat_rebind` fault, a host always gets random ports.
    #[must_use]
    pub fn preserve_ports(self, preserves_ports: bool) -> Self {
        Self { preserves_ports, ..self }
    }

    /// Limits the UDP and TCP flows of all hosts together, as `nf_conntrack_max` does. By default there is no limit.
    ///
    /// A full gateway drops each packet that would open a flow.
    #[must_use]
    pub fn max_flow_count(self, count: usize) -> Self {
        Self { max_flow_count: Some(count), ..self }
    }

    /// Sets whether a new flow instead replaces the one that would expire first.
    #[must_use]
    pub fn evict_when_full(self, evicts_when_full: bool) -> Self {
        Self { evicts_when_full, ..self }
    }

    pub(in crate::network) fn validate(&self) -> Result<(), String> {
        if self.max_flow_count.map_or(self.evicts_when_full, |count| count == 0) {
            return Err("a NAT gateway's max_flow_count must be nonzero, and evict_when_full needs one".to_owned());
        }
        if self.udp_timeout.is_zero() || self.tcp_timeout.is_zero() {
            return Err("a NAT gateway needs a nonzero udp_timeout and tcp_timeout".to_owned());
        }
        Ok(())
    }

    pub(super) fn get_timeout_ns(&self, protocol: Protocol) -> u64 {
        to_nanoseconds(if protocol == Protocol::Tcp { self.tcp_timeout } else { self.udp_timeout })
    }
}
