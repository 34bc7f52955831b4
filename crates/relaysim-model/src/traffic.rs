//! The parts of the traffic to which a fault can be restricted.

use serde::{Deserialize, Serialize};
use std::fmt;

/// A condition on packets, for [`Fault::only`](crate::Fault::only). An ICMP error belongs to the flow of the datagram that provoked it.
///
/// ```
/// # use {relaysim_model::{Fault, Traffic}, std::time::Duration};
/// let blocked_udp = Fault::isolate("viewer-0", Duration::from_secs(5)).only(Traffic::Udp);
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Traffic {
    /// Datagrams.
    Udp,
    /// TCP segments.
    Tcp,
    /// IPv4 packets, including those of a dual-stack socket.
    Ipv4,
    /// IPv6 packets.
    Ipv6,
    /// This fraction of the flows, from 0 to 1, by a seeded hash of addresses and ports that is equal in both directions.
    FlowFraction(f64),
    /// The flows that carried a packet before the fault started. A new connection or source port is not affected.
    ExistingFlows,
}

impl Traffic {
    /// Returns why the condition is invalid.
    pub fn validate(self) -> Result<(), String> {
        match self {
            Self::FlowFraction(fraction) if !(0.0..=1.0).contains(&fraction) => {
                Err(format!("flow fraction {fraction} is not between 0 and 1"))
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Udp => "udp",
            Self::Tcp => "tcp",
            Self::Ipv4 => "ipv4",
            Self::Ipv6 => "ipv6",
            Self::FlowFraction(fraction) => return write!(formatter, "flow_fraction({fraction})"),
            Self::ExistingFlows => "existing_flows",
        })
    }
}

impl From<Traffic> for String {
    fn from(traffic: Traffic) -> Self {
        traffic.to_string()
    }
}

impl TryFrom<String> for Traffic {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let name = text.trim().to_lowercase();
        let named_values = [Self::Udp, Self::Tcp, Self::Ipv4, Self::Ipv6, Self::ExistingFlows];
        let parse_fraction = || name.strip_prefix("flow_fraction(")?.strip_suffix(')')?.trim().parse().ok();
        let traffic = named_values.into_iter().find(|traffic| traffic.to_string() == name);
        traffic.or_else(|| parse_fraction().map(Self::FlowFraction)).ok_or_else(|| {
            let names = named_values.map(String::from).join(", ");
            format!("unknown traffic \"{text:.100}\", expected one of {names}, flow_fraction(0.25)")
        })
    }
}
