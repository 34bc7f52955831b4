//! Command line and allocator of the peer adapters.

#![forbid(unsafe_code)]

use bench_scenario::counters::{Counter, get_counter};
use bench_scenario::{BuildScenario, Scenario};

#[cfg(feature = "mimalloc")]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Builds the scenario that the arguments `WORKLOAD RUN_LENGTH` select from `workloads`.
pub fn select_scenario(workloads: &[(&str, BuildScenario)]) -> Scenario {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    if let [workload, run_length] = &arguments[..]
        && let Some((_, build_scenario)) = workloads.iter().find(|(name, _)| name == workload)
        && let Ok(run_length) = run_length.parse()
    {
        return build_scenario(run_length);
    }
    let names: Vec<&str> = workloads.iter().map(|(name, _)| *name).collect();
    eprintln!("expected a workload ({}) and an integer run length, got {arguments:?}", names.join(", "));
    std::process::exit(2)
}

/// Verifies the counters, prints the number of datagrams received and exits without tearing the simulator down.
pub fn finish_run(scenario: &Scenario) -> ! {
    (scenario.verify_counters)();
    println!("{}", get_counter(Counter::Received));
    std::process::exit(0)
}
