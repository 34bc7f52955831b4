//! Every command that repeats a run gets the recorded hash. `SEED_COUNT` selects more seeds.

use crate::fixture::{create_request, execute_request};
use crate::replay::{BUNDLE_PATH, assert_replay, record_bundle, run_command};
use relaysim_format::FailureKind;

#[test]
fn failures_with_addresses_threads_restarts_and_triggers_repeat_under_every_command() {
    let mut has_triggered_fault = false;
    for seed in 0..std::env::var("SEED_COUNT").map_or(12, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        let mut request = create_request("scenarios::replay_gate::relays_under_faults");
        request.spec.seed = seed;
        if seed % 4 == 3 {
            request.spec.shard_count = 3.try_into().unwrap();
            request.spec.parameters.insert("is_sharded".into(), "true".into());
        }
        let (directory, bundle) = record_bundle(request.clone());
        let failure = bundle.summary.get_failure().unwrap();
        assert_eq!(failure.kind, FailureKind::Error, "{failure:?}");
        has_triggered_fault |= bundle.summary.schedule.faults.iter().any(|fault| fault.trigger.is_some());

        request.spec.schedule = Some(bundle.summary.schedule.clone());
        assert_eq!(execute_request(&request).summary.trace_hash, bundle.summary.trace_hash);
        assert_replay(&directory, &["--quiet"], 0, &["replay matched the record"]);
        assert!(run_command(&directory, &["tasks", BUNDLE_PATH], 0).contains("relay-1"));
        // Unlike `replay`, this does not fall back to a run without logs.
        assert!(run_command(&directory, &["trace", BUNDLE_PATH, "--log=trace"], 0).contains("replying"));
    }
    assert!(has_triggered_fault);
}
