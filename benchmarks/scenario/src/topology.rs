//! Sessions and relay chains of the `nightly`, `media` and `idle` workloads.

use crate::rng::Rng;
use crate::{SECOND, TRAFFIC_START_NS};

pub const HOST_COUNT: u8 = 200;
pub const SESSION_COUNT: usize = 5_000;
pub const NO_HOST: u8 = u8::MAX;

/// One position in one session's chain. The successor of node `i` is node `i + 1`.
#[derive(Clone, Copy)]
pub struct ChainNode {
    pub host: u8,
    /// [`NO_HOST`] on the server.
    pub next_host: u8,
}

pub struct Session {
    pub first_node: u32,
    pub hop_count: u32,
    pub start_ns: u64,
    pub packet_count: u32,
}

pub struct Topology {
    pub nodes: Vec<ChainNode>,
    pub sessions: Vec<Session>,
    /// Indexed by chain node.
    pub keepalive_start_ns: Vec<u64>,
    traffic_end_ns: u64,
}

impl Topology {
    /// Builds, from a fixed seed, sessions that send one packet per `period_ns` until `traffic_end_ns`.
    pub fn new(period_ns: u64, traffic_end_ns: u64) -> Self {
        let mut rng = Rng(1);
        let (mut nodes, mut sessions) = (Vec::new(), Vec::new());
        // Host indices: 0..20 edge, 20..32 regional, 32..40 core, 40..50 servers, 50..200 clients.
        for session_index in 0..SESSION_COUNT {
            let relay_count = 2 + rng.draw_below(3) as usize;
            let mut chain = vec![(50 + session_index % 150) as u8, rng.draw_zipf(0..20)];
            while chain.len() < relay_count {
                let relay = rng.draw_zipf(20..32);
                if !chain.contains(&relay) {
                    chain.push(relay);
                }
            }
            chain.extend([rng.draw_zipf(32..40), 40 + rng.draw_below(10) as u8, NO_HOST]);
            let start_ns = TRAFFIC_START_NS + rng.draw_below(period_ns);
            sessions.push(Session {
                first_node: nodes.len() as u32,
                hop_count: relay_count as u32 + 1,
                start_ns,
                packet_count: (traffic_end_ns - start_ns).div_ceil(period_ns) as u32,
            });
            nodes.extend(chain.windows(2).map(|pair| ChainNode { host: pair[0], next_host: pair[1] }));
        }
        let keepalive_start_ns = nodes.iter().map(|_| TRAFFIC_START_NS + rng.draw_below(SECOND)).collect();
        Self { nodes, sessions, keepalive_start_ns, traffic_end_ns }
    }

    pub fn get_keepalive_count(&self, node: usize) -> u64 {
        self.traffic_end_ns.saturating_sub(self.keepalive_start_ns[node]).div_ceil(SECOND)
    }

    /// Sums `get_weight` over the data packets of all sessions.
    pub fn sum_packets(&self, get_weight: impl Fn(&Session) -> f64) -> f64 {
        self.sessions.iter().map(|session| session.packet_count as f64 * get_weight(session)).sum()
    }
}
