//! turmoil-net adapter.
//!
//! The crate provides sockets. This adapter adds one tokio runtime with a paused clock for all hosts, a ring of 1 ms
//! delivery buckets, and restarts.

#![forbid(unsafe_code)]

mod backend;
mod quic_runtime;
#[path = "../../../workloads"]
mod workloads {
    mod counted_socket;
    pub mod framed;
    pub mod quic;
    pub mod relay_chain;
    pub mod restart;
    pub mod sockets;
    pub mod tcp_echo;
    pub mod timers;
    pub mod video;
}

use std::time::Duration;

use backend::{Host, Instant, abort_restartable_tasks, sleep, sleep_until, spawn_on_host};
use bench_scenario::rng::Rng;
use bench_scenario::*;
use tokio::task::JoinHandle;
use turmoil_net::{EnterGuard, KernelConfig, Net};
use workloads::*;

/// Exceeds the maximum latency in milliseconds.
const BUCKET_COUNT: usize = 64;

fn main() {
    let scenario = bench_driver::select_scenario(&[
        ("nightly", relay_chain::build_nightly_scenario),
        ("media", relay_chain::build_media_scenario),
        ("idle", relay_chain::build_idle_scenario),
        ("timers", timers::build_scenario),
        ("tcp", tcp_echo::build_small_scenario),
        ("tcp_bulk", tcp_echo::build_bulk_scenario),
        ("video", video::build_scenario),
        ("sockets", sockets::build_scenario),
        ("framed", framed::build_scenario),
        ("restart", restart::build_scenario),
        ("quic", quic::build_scenario),
    ]);
    let config = KernelConfig::default().send_buf_cap(1 << 24).recv_buf_cap(1 << 24).retx_threshold(1000);
    let mut network = Net::with_config(config);
    let hosts: Vec<_> = (0..scenario.host_count)
        .map(|index| Host {
            id: network.add_host(get_host_address(index).ip()),
            is_restartable: index == 0 && scenario.outages.is_some(),
        })
        .collect();
    let network = network.enter();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .event_interval(1 << 20)
        .build_local(Default::default())
        .unwrap();
    runtime.block_on(async {
        let mut main_tasks = Vec::new();
        for (&host, index) in hosts.iter().zip(0..) {
            let main_task = spawn_on_host(host, (scenario.run_host)(index));
            if host.is_restartable {
                schedule_restarts(&scenario, host);
            } else {
                main_tasks.push(main_task);
            }
        }
        deliver_packets(&network, scenario.link_model, &main_tasks).await;
    });
    bench_driver::finish_run(&scenario)
}

fn schedule_restarts(scenario: &Scenario, host: Host) {
    let (start, outages, run_host) = (Instant::now(), scenario.outages.clone(), scenario.run_host.clone());
    tokio::task::spawn_local(async move {
        for outage in outages.into_iter().flatten() {
            sleep_until(start + outage.start).await;
            abort_restartable_tasks();
            sleep_until(start + outage.end).await;
            spawn_on_host(host, run_host(0));
        }
    });
}

/// Runs the network until all `main_tasks` have completed.
async fn deliver_packets(network: &EnterGuard, link_model: LinkModel, main_tasks: &[JoinHandle<()>]) {
    let mut buckets: [Vec<_>; BUCKET_COUNT] = std::array::from_fn(|_| Vec::new());
    let (mut egress, mut rng, mut tick) = (Vec::new(), Rng(3), 0);
    while !main_tasks.iter().all(JoinHandle::is_finished) {
        sleep(Duration::from_millis(1)).await;
        network.egress_all(&mut egress);
        for packet in egress.drain(..) {
            let latency_ns = match link_model {
                LinkModel::Lossless => Some(LOSSLESS_LATENCY.as_nanos() as u64),
                LinkModel::Lossy => rng.draw_latency_ns(),
            };
            if let Some(latency_ns) = latency_ns {
                buckets[(tick + (latency_ns / MILLISECOND) as usize) % BUCKET_COUNT].push(packet);
            }
        }
        tick += 1;
        buckets[tick % BUCKET_COUNT].drain(..).for_each(|packet| network.deliver(packet));
    }
}
