//! turmoil adapter.

#![forbid(unsafe_code)]

mod backend;
#[path = "../../../workloads"]
mod workloads {
    pub mod relay_chain;
    pub mod tcp_echo;
    pub mod timers;
}

use std::time::Duration;

use bench_scenario::*;
use workloads::*;

fn main() {
    let scenario = bench_driver::select_scenario(&[
        ("nightly", relay_chain::build_nightly_scenario),
        ("media", relay_chain::build_media_scenario),
        ("idle", relay_chain::build_idle_scenario),
        ("timers", timers::build_scenario),
        ("tcp", tcp_echo::build_small_scenario),
        ("tcp_bulk", tcp_echo::build_bulk_scenario),
    ]);
    let (min_latency, max_latency) = match scenario.link_model {
        LinkModel::Lossless => (LOSSLESS_LATENCY, LOSSLESS_LATENCY),
        LinkModel::Lossy => (Duration::from_nanos(LOSSY_LATENCY_NS.start), Duration::from_nanos(LOSSY_LATENCY_NS.end)),
    };
    let mut simulation = turmoil::Builder::new()
        .rng_seed(1)
        .simulation_duration(Duration::MAX)
        // The time resolution of relaysim and of tokio's timers.
        .tick_duration(Duration::from_millis(1))
        .min_message_latency(min_latency)
        .max_message_latency(max_latency)
        .udp_capacity(1 << 20)
        .tcp_capacity(1 << 10)
        .build();
    // The distribution is a clamped exponential; rate 1.6 puts its mean at the middle of the range.
    simulation.set_message_latency_curve(1.6);
    for host in 0..scenario.host_count {
        let main_task = (scenario.run_host)(host);
        simulation.client(get_host_address(host).ip(), async move {
            main_task.await;
            Ok(())
        });
    }
    simulation.run().unwrap();
    bench_driver::finish_run(&scenario)
}
