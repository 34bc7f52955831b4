//! The TCP workloads. Each test has the name of its workload.

mod adapter;
mod backend {
    pub use tokio::net::{TcpListener, TcpStream};
    pub use tokio::spawn;
    pub use tokio::time::{Instant, interval_at, sleep, timeout};
}
#[path = "../../workloads"]
mod workloads {
    pub mod framed;
    pub mod tcp_echo;
}

use adapter::add_scenario;
use relaysim::Sim;

#[relaysim::test]
fn tcp(sim: &mut Sim) {
    add_scenario(sim, workloads::tcp_echo::build_small_scenario);
}

#[relaysim::test]
fn tcp_bulk(sim: &mut Sim) {
    add_scenario(sim, workloads::tcp_echo::build_bulk_scenario);
}

#[relaysim::test]
fn framed(sim: &mut Sim) {
    add_scenario(sim, workloads::framed::build_scenario);
}
