//! The hosts of each tier, and the route of each session.

use super::SESSION_START_TIMES;
use super::parameters::Parameters;
use relay_chain::client::SessionConfig;
use relay_chain::media::SessionId;
use relaysim::Rng;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU8;
use std::time::Duration;

pub const LISTEN_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 7000);
const HIGH_FRAME_RATE: NonZeroU8 = NonZeroU8::new(50).unwrap();
const LOW_FRAME_RATE: NonZeroU8 = NonZeroU8::new(1).unwrap();

#[derive(Clone)]
pub struct ScheduledSession {
    pub start_time: Duration,
    pub config: SessionConfig,
}

pub struct Topology {
    edge: Tier,
    regional: Tier,
    origin: Tier,
    servers: Tier,
}

impl Topology {
    pub fn new(parameters: &Parameters) -> Self {
        let origin_count = (parameters.relay_count / 5).max(1);
        let regional_count = (parameters.relay_count * 3 / 10).max(2);
        Self {
            edge: Tier::new("edge", parameters.relay_count - regional_count - origin_count),
            regional: Tier::new("regional", regional_count),
            origin: Tier::new("origin", origin_count),
            servers: Tier::new("server", parameters.server_count),
        }
    }

    pub fn list_relays(&self) -> impl Iterator<Item = &str> {
        [&self.edge, &self.regional, &self.origin].into_iter().flat_map(|tier| &tier.names).map(String::as_str)
    }

    pub fn list_servers(&self) -> impl Iterator<Item = &str> {
        self.servers.names.iter().map(String::as_str)
    }

    /// Returns the sessions of each client host.
    pub fn draw_sessions(&self, parameters: &Parameters, rng: &mut Rng) -> Vec<Vec<ScheduledSession>> {
        let mut sessions = vec![Vec::new(); parameters.client_count];
        for index in 0..parameters.session_count {
            let config = SessionConfig {
                session_id: SessionId(index as u64),
                relays: self.draw_chain(rng),
                server: self.servers.draw_address(rng),
                frame_rate: if index < parameters.high_rate_session_count { HIGH_FRAME_RATE } else { LOW_FRAME_RATE },
                reconnect: parameters.reconnect,
            };
            let start_time = rng.draw_duration(SESSION_START_TIMES);
            sessions[index % parameters.client_count].push(ScheduledSession { start_time, config });
        }
        sessions
    }

    /// Draws an edge relay, zero to two distinct regional relays and an origin relay.
    fn draw_chain(&self, rng: &mut Rng) -> Vec<String> {
        let regional_count = rng.draw_below(3) as usize;
        let mut chain = vec![self.edge.draw_address(rng)];
        while chain.len() < 1 + regional_count {
            let address = self.regional.draw_address(rng);
            if !chain.contains(&address) {
                chain.push(address);
            }
        }
        chain.push(self.origin.draw_address(rng));
        chain
    }
}

/// Hosts with a Zipf distribution: the host with index `i` has weight `1 / (i + 1)`.
struct Tier {
    names: Vec<String>,
    cumulative_weights: Vec<f64>,
}

impl Tier {
    fn new(prefix: &str, host_count: usize) -> Self {
        let mut total_weight = 0.0;
        let (names, cumulative_weights) = (0..host_count)
            .map(|index| {
                total_weight += 1.0 / (index + 1) as f64;
                (format!("{prefix}-{index}"), total_weight)
            })
            .unzip();
        Self { names, cumulative_weights }
    }

    fn draw_address(&self, rng: &mut Rng) -> String {
        let sample = rng.draw_f64() * self.cumulative_weights[self.names.len() - 1];
        let index = self.cumulative_weights.partition_point(|&weight| weight < sample);
        format!("{}:{}", self.names[index], LISTEN_ADDRESS.port())
    }
}
