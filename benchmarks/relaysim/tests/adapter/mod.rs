//! relaysim adapter. It changes no setting except the link, the virtual timeout and the policy of the counters.

use std::cell::Cell;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use bench_scenario::*;
use relaysim::{Fault, Link, Sim};

/// Adds the scenario for the parameter `run_length` (default 1) to `sim`.
pub fn add_scenario(sim: &mut Sim, build_scenario: BuildScenario) {
    let run_length = sim.get_parameter::<u64>("run_length").unwrap_or(1);
    let scenario = Rc::new(build_scenario(run_length));
    sim.set_timeout(Duration::from_secs(10 * (run_length + 1)));
    sim.share_statics("bench_scenario::counters::*");
    sim.set_link("*", "*", build_link(scenario.link_model));

    // Hosts get consecutive addresses in order of addition, which matches `get_host_address`.
    let mut clients = 0..scenario.host_count;
    if let Some(outages) = &scenario.outages {
        clients.start = 1;
        let run_host = scenario.run_host.clone();
        sim.add_host("host-0", move || {
            let main_task = run_host(0);
            async move {
                main_task.await;
                Err::<(), _>("host 0 of a scenario with outages completed")
            }
        });
        for outage in outages {
            sim.schedule_fault(outage.start, Fault::restart("host-0", outage.end - outage.start));
        }
    }
    let running_count = Rc::new(Cell::new(clients.len()));
    for host in clients {
        let (scenario, running_count) = (scenario.clone(), running_count.clone());
        sim.add_client(format!("host-{host}"), async move {
            (scenario.run_host)(host).await;
            running_count.update(|count| count - 1);
            if running_count.get() == 0 {
                (scenario.verify_counters)();
            }
            Ok::<(), Infallible>(())
        });
    }
}

fn build_link(link_model: LinkModel) -> Link {
    match link_model {
        LinkModel::Lossless => Link::new().latency(LOSSLESS_LATENCY..=LOSSLESS_LATENCY),
        LinkModel::Lossy => {
            // `latency` is drawn once per host pair, so the per-packet part is a delay that applies to every packet.
            let minimum = Duration::from_nanos(LOSSY_LATENCY_NS.start);
            let maximum = Duration::from_nanos(LOSSY_LATENCY_NS.end);
            Link::new().latency(minimum..=minimum).reorder(1.0, maximum - minimum).loss(LOSS_PROBABILITY)
        }
    }
}
