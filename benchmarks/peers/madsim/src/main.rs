//! madsim adapter.

#![forbid(unsafe_code)]

#[cfg(not(madsim))]
compile_error!("RUSTFLAGS must include `--cfg madsim`: without it madsim opens operating system sockets");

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

thread_local! {
    /// A thread-local because `NodeHandle::spawn` requires a `Send` future.
    static SCENARIO: Scenario = select_scenario();
}

fn select_scenario() -> Scenario {
    bench_driver::select_scenario(&[
        ("nightly", relay_chain::build_nightly_scenario),
        ("media", relay_chain::build_media_scenario),
        ("idle", relay_chain::build_idle_scenario),
        ("timers", timers::build_scenario),
        ("tcp", tcp_echo::build_small_scenario),
        ("tcp_bulk", tcp_echo::build_bulk_scenario),
    ])
}

fn main() {
    let (host_count, link_model) = SCENARIO.with(|scenario| (scenario.host_count, scenario.link_model));
    let mut config = madsim::Config::default();
    match link_model {
        LinkModel::Lossless => config.net.send_latency = LOSSLESS_LATENCY..LOSSLESS_LATENCY + Duration::from_nanos(1),
        LinkModel::Lossy => {
            config.net.send_latency =
                Duration::from_nanos(LOSSY_LATENCY_NS.start)..Duration::from_nanos(LOSSY_LATENCY_NS.end);
            config.net.packet_loss_rate = LOSS_PROBABILITY;
        }
    }
    let runtime = madsim::runtime::Runtime::with_seed_and_config(1, config);
    let handles: Vec<_> = (0..host_count)
        .map(|host| {
            let node = runtime.create_node().ip(get_host_address(host).ip()).build();
            node.spawn(
                async move { SCENARIO.with(|scenario| backend::spawn((scenario.run_host)(host))).await.unwrap() },
            )
        })
        .collect();
    runtime.block_on(async {
        for handle in handles {
            handle.await.unwrap();
        }
    });
    SCENARIO.with(|scenario| bench_driver::finish_run(scenario))
}
