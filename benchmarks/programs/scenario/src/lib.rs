//! The topology, sessions and faults that every program runs with.
//!
//! Traffic crosses four tiers: origins, regional relays, edges and clients. Each stream belongs to one origin, and a
//! server selects its upstream server by `stream_id % upstreams.len()`.

#![forbid(unsafe_code)]

mod client;
mod content;
mod faults;
mod size;

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use relaysim::{Link, Sim};

pub use client::{Client, Session};
pub use content::Content;
use size::Size;

/// The address on which every server listens.
pub const LISTEN_ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 7000));

/// Sessions start at uniform times within this period, and last until the end of the run.
const RAMP_UP_DURATION: Duration = Duration::from_secs(5);
const MIN_DURATION_SECONDS: u64 = 30;
const STREAM_ZIPF_EXPONENT: f64 = 1.0;
const EDGE_ZIPF_EXPONENT: f64 = 0.7;

pub struct Scenario {
    size: Size,
    duration: Duration,
    content: Content,
}

impl Scenario {
    /// Reads the parameters `size`, `duration_seconds` and `corrupt`, sets the links and schedules the faults.
    pub fn new(sim: &mut Sim) -> Self {
        let size = sim.get_parameter("size").unwrap_or(Size::SMALL);
        let duration_seconds = sim.get_parameter("duration_seconds").unwrap_or(size.duration_seconds);
        assert!(
            duration_seconds >= MIN_DURATION_SECONDS,
            "duration_seconds is {duration_seconds}, expected at least {MIN_DURATION_SECONDS}"
        );
        let duration = Duration::from_secs(duration_seconds);
        sim.set_timeout(duration + Duration::from_secs(1));
        set_links(sim);
        faults::schedule_faults(sim, &size, duration);
        let content = Content::generate(&mut create_rng(sim, "content"), sim.get_parameter("corrupt").unwrap_or(false));
        sim.share_constant(&content);
        Self { size, duration, content }
    }

    /// Adds the origins. `run_origin` gets the IDs of the streams that belong to its host.
    pub fn add_origins<F>(&self, sim: &mut Sim, run_origin: impl Fn(Vec<u32>, Content) -> F + Clone + 'static)
    where
        F: Future<Output = Result<()>> + 'static,
    {
        for index in 0..self.size.origin_count {
            let stream_ids = (index..self.size.stream_count).step_by(self.size.origin_count).map(|id| id as u32);
            let (run_origin, content) = (run_origin.clone(), self.content.clone());
            sim.add_host(format!("origin-{index}"), move || run_origin(stream_ids.clone().collect(), content.clone()));
        }
    }

    /// Adds the regional relays and the edges, after the origins. `run_relay` gets the upstream addresses of its host.
    pub fn add_relays<F>(&self, sim: &mut Sim, run_relay: impl Fn(Vec<SocketAddr>) -> F + Clone + 'static)
    where
        F: Future<Output = Result<()>> + 'static,
    {
        let Size { origin_count, relay_count, edge_count, region_count, .. } = self.size;
        let add_host = |sim: &mut Sim, name: String, upstreams: Vec<SocketAddr>| {
            let run_relay = run_relay.clone();
            sim.add_host(name, move || run_relay(upstreams.clone()));
        };
        for index in 0..relay_count {
            let upstreams = (0..origin_count).map(|origin_index| get_address(sim, "origin", origin_index)).collect();
            add_host(sim, format!("relay-{index}"), upstreams);
        }
        for index in 0..edge_count {
            let relay_indices = (index % region_count..relay_count).step_by(region_count);
            let upstreams = relay_indices.map(|relay_index| get_address(sim, "relay", relay_index)).collect();
            add_host(sim, format!("edge-{index}"), upstreams);
        }
    }

    /// Adds the clients, after the edges. `run_client` must call [`Client::run_sessions`].
    pub fn add_clients<F>(&self, sim: &mut Sim, run_client: impl Fn(Client) -> F)
    where
        F: Future<Output = Result<()>> + 'static,
    {
        let sessions = self.draw_sessions(sim);
        for (index, sessions) in sessions.chunks(sessions.len() / self.size.client_count).enumerate() {
            let min_answer_ratio = self.size.min_answer_ratio;
            let client = Client { sessions: sessions.to_vec(), duration: self.duration, min_answer_ratio };
            sim.add_client(format!("client-{index}"), run_client(client));
        }
    }

    fn draw_sessions(&self, sim: &Sim) -> Vec<Session> {
        let Size { session_count, stream_count, edge_count, .. } = self.size;
        let mut rng = create_rng(sim, "sessions");
        let mut members_by_stream = vec![Vec::new(); stream_count];
        for id in 0..session_count {
            members_by_stream[draw_zipf_index(&mut rng, stream_count, STREAM_ZIPF_EXPONENT)].push(id);
        }
        let mut sessions = Vec::new();
        for (stream_id, member_ids) in (0..).zip(members_by_stream) {
            let member_ids = Arc::<[u32]>::from(member_ids);
            sim.share_constant(&member_ids);
            sessions.extend(member_ids.iter().map(|&id| Session {
                id,
                stream_id,
                member_ids: member_ids.clone(),
                edge: get_address(sim, "edge", draw_zipf_index(&mut rng, edge_count, EDGE_ZIPF_EXPONENT)),
                content: self.content.clone(),
                rng: StdRng::from_rng(&mut rng),
                start_delay: rng.random_range(Duration::ZERO..RAMP_UP_DURATION),
                answer_count: Arc::default(),
            }));
        }
        sessions.sort_by_key(|session| session.id);
        sessions
    }
}

/// Returns a fixed offset within `period`, so that periodic sources do not all send at one instant.
pub fn get_phase_offset(stream_id: u32, period: Duration) -> Duration {
    period * (stream_id * 617 % 1000) / 1000
}

fn set_links(sim: &mut Sim) {
    let ms = Duration::from_millis;
    sim.set_link("*", "*", Link::new().latency(ms(5)..=ms(40)).jitter(ms(1)).loss(0.001));
    let access_link = Link::new().latency(ms(5)..=ms(40)).jitter(ms(5)).loss(0.01).reorder(0.005, ms(20));
    sim.set_link("client-*", "edge-*", access_link);
}

fn create_rng(sim: &Sim, name: &str) -> StdRng {
    StdRng::seed_from_u64(sim.create_rng(name).next_u64())
}

fn draw_zipf_index(rng: &mut StdRng, count: usize, exponent: f64) -> usize {
    rng.sample(Zipf::new(count as f64, exponent).expect("count and exponent are positive")) as usize - 1
}

fn get_address(sim: &Sim, tier: &str, index: usize) -> SocketAddr {
    SocketAddr::new(sim.get_host_address(&format!("{tier}-{index}")), LISTEN_ADDRESS.port())
}
