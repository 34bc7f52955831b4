use relaysim::{Fault, FaultProfile, Sim, Trigger};
use std::time::Duration;

/// Its argument is unknown to the build, so any marker name is possible.
fn mark_state(name: &str) {
    relaysim::reach_marker(name);
}

async fn run_client(seed: u64) -> Result<(), ()> {
    if seed == 3 {
        mark_state(&"computed".to_uppercase());
        tracing::info!("entered {:?}", std::io::ErrorKind::TimedOut);
    } else if seed == u64::MAX {
        mark_state("rare state");
        mark_state(&format!("shard {seed} moved"));
        tracing::info!("reconnect {seed} started at last");
    }
    Ok(())
}

#[relaysim::test]
fn spelling(sim: &mut Sim) {
    sim.add_host("server", std::future::pending::<Result<(), ()>>);
    sim.add_client("client", run_client(sim.seed()));
    sim.allow_unmatched_trigger(&Trigger::log("allowed"));
    sim.declare_log_marker("at last");
    sim.declare_log_marker("at lats");
    let triggers = match sim.get_parameter::<String>("triggers").unwrap().as_str() {
        "rare" => vec![
            Trigger::log("allowed"),
            Trigger::log("connect 12 started"),
            Trigger::marker("at last"),
            Trigger::marker("rare state"),
            Trigger::marker("shard 7 moved"),
        ],
        "computed" => vec![Trigger::log("entered TimedOut"), Trigger::marker("COMPUTED")],
        _ => vec![
            Trigger::log("reconect"),
            Trigger::marker("at lats"),
            Trigger::marker("rare"),
            Trigger::marker("shard 7 mvoed"),
        ],
    };
    sim.schedule_fault_after(triggers[0].clone(), Duration::ZERO, Fault::restart("server", Duration::ZERO));
    sim.generate_faults(triggers.into_iter().skip(1).fold(FaultProfile::new("*"), FaultProfile::trigger));
}
