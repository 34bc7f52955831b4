//! The UDP and timer workloads. Each test has the name of its workload.

mod adapter;
mod backend {
    pub use tokio::net::UdpSocket;
    pub use tokio::task::spawn_local as spawn;
    pub use tokio::time::{Instant, interval_at, sleep, sleep_until, timeout};

    pub const SOCKET_CALL_DELAY_NS: u64 = 0;
}
#[path = "../../workloads"]
mod workloads {
    mod counted_socket;
    pub mod relay_chain;
    pub mod restart;
    pub mod sockets;
    pub mod timers;
    pub mod video;
}

use adapter::add_scenario;
use relaysim::Sim;

#[relaysim::test]
fn nightly(sim: &mut Sim) {
    add_scenario(sim, workloads::relay_chain::build_nightly_scenario);
}

#[relaysim::test]
fn media(sim: &mut Sim) {
    add_scenario(sim, workloads::relay_chain::build_media_scenario);
}

#[relaysim::test]
fn idle(sim: &mut Sim) {
    add_scenario(sim, workloads::relay_chain::build_idle_scenario);
}

#[relaysim::test]
fn timers(sim: &mut Sim) {
    add_scenario(sim, workloads::timers::build_scenario);
}

#[relaysim::test]
fn video(sim: &mut Sim) {
    add_scenario(sim, workloads::video::build_scenario);
}

#[relaysim::test]
fn sockets(sim: &mut Sim) {
    add_scenario(sim, workloads::sockets::build_scenario);
}

#[relaysim::test]
fn restart(sim: &mut Sim) {
    add_scenario(sim, workloads::restart::build_scenario);
}
