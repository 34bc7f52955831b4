//! bach adapter.

#![forbid(unsafe_code)]

mod backend;
#[path = "../../../workloads"]
mod workloads {
    pub mod relay_chain;
    pub mod timers;
}

use std::net::SocketAddr;
use std::time::Duration;

use bach::environment::default::Runtime;
use bach::environment::net::{monitor::List, pcap, queue};
use bach::ext::*;
use bach::net::monitor;
use bach::queue::vec_deque;
use bench_scenario::rng::Rng;
use workloads::*;

/// Unbounded queues without bach's in-flight queue, which the link model below makes redundant.
struct DirectQueues;

impl queue::Allocator for DirectQueues {
    fn for_udp(
        &mut self,
        _: &bach::group::Group,
        _: SocketAddr,
        dispatch: &queue::Dispatch,
        _: &List,
        _: &mut pcap::Registry,
    ) -> queue::PacketQueue {
        let (local_sender, mut egress) = vec_deque::Queue::builder().with_capacity(None).build().mutex().channel();
        let (remote_sender, local_receiver) = vec_deque::Queue::builder().with_capacity(None).build().mutex().channel();
        let queues = queue::PacketQueue { local_sender, local_receiver, remote_sender };
        let dispatch = dispatch.clone();
        backend::spawn(async move {
            while let Ok(packets) = egress.recv().await {
                for packet in packets {
                    dispatch.send(packet).await;
                }
            }
        });
        queues
    }
}

fn main() {
    let scenario = bench_driver::select_scenario(&[
        ("nightly", relay_chain::build_nightly_scenario),
        ("media", relay_chain::build_media_scenario),
        ("idle", relay_chain::build_idle_scenario),
        ("timers", timers::build_scenario),
    ]);
    let mut runtime = Runtime::new().with_seed(1).with_net_queues(Some(Box::new(DirectQueues)));
    runtime.run(|| {
        let mut rng = Rng(3);
        monitor::on_packet_received(move |_: &monitor::Packet| match rng.draw_latency_ns() {
            Some(latency_ns) => monitor::delay(Duration::from_nanos(latency_ns)).into(),
            None => monitor::Command::Drop,
        });
        // bach assigns consecutive addresses in bind order, which matches `get_host_address`.
        for host in 0..scenario.host_count {
            (scenario.run_host)(host).group(format!("host{host}")).primary().spawn();
        }
    });
    bench_driver::finish_run(&scenario)
}
