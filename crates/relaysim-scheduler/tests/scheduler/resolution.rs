//! The verdict policy.

use crate::fixture::{create_failure, create_outcome};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use relaysim_format::{FailureKind, TraceHash};
use relaysim_scheduler::Requirement::*;
use relaysim_scheduler::*;

/// Parses an execution such as `hang:4/1+9`: its result, event count, generation, and the event count of a trace that
/// it agrees (`+`) or disagrees (`-`) with. The event count is also the hash, unless a `'` follows it.
fn parse_execution(text: &str) -> Execution {
    let mut parts = text.split([':', '/', '+', '-']);
    let mut outcome = match parts.next().unwrap() {
        "pass" => create_outcome("a"),
        "panic" => create_failure(0, "a", FailureKind::Panic).outcome,
        _ => create_failure(0, "a", FailureKind::Hang).outcome,
    };
    let mut numbers = parts.map(|part| part.trim_end_matches('\'').parse::<u32>().unwrap());
    outcome.counters.event_count = numbers.next().unwrap().into();
    outcome.trace_hash = TraceHash(u128::from(outcome.counters.event_count) + 100 * u128::from(text.contains('\'')));
    let generation = numbers.next().unwrap_or(0);
    outcome.wall_seconds = generation.into();
    let prefix_checks =
        numbers.map(|count| PrefixCheck { other_hash: TraceHash(count.into()), is_prefix: text.contains('+') });
    Execution {
        generation,
        prefix_checks: prefix_checks.collect(),
        bundle_key: Some(text.into()),
        ..Execution::new(outcome)
    }
}

fn format_resolution(resolution: Resolution<'_>) -> String {
    let get_text = |execution: &Execution| execution.bundle_key.clone().unwrap();
    match resolution {
        Resolution::Verdict { execution, confirmation: None } => format!("verdict {}", get_text(execution)),
        Resolution::Verdict { execution, .. } => format!("confirmed {}", get_text(execution)),
        Resolution::Mismatch(pair) => format!("mismatch {}", pair.map(get_text).join(" ")),
        Resolution::Execute(NextExecution::First) => "first".into(),
        Resolution::Execute(NextExecution::Repeat(execution)) => format!("repeat {}", get_text(execution)),
    }
}

#[test]
fn resolves_each_kind_of_set() {
    for (texts, requirement, expected) in [
        ("", ConfirmFailure, "first"),
        ("pass:9", ConfirmFailure, "verdict pass:9"),
        ("pass:9", ConfirmAll, "repeat pass:9"),
        ("panic:9", ConfirmFailure, "repeat panic:9"),
        ("panic:9", SingleExecution, "verdict panic:9"),
        ("hang:4", ConfirmFailure, "repeat hang:4"),
        ("pass:9 pass:9/1", ConfirmAll, "confirmed pass:9/1"),
        ("panic:9 panic:9/1", ConfirmFailure, "confirmed panic:9/1"),
        ("pass:9 pass:9'/1", ConfirmAll, "mismatch pass:9 pass:9'/1"),
        ("panic:9 pass:9/1", ConfirmFailure, "mismatch panic:9 pass:9/1"),
        ("panic:9 pass:9", ConfirmFailure, "mismatch pass:9 panic:9"),
        ("pass:9 pass:9' panic:9/2", ConfirmAll, "mismatch pass:9 panic:9/2"),
        ("hang:4 hang:4/1", ConfirmFailure, "confirmed hang:4/1"),
        // Neither of two concurrent executions had the long hang timeout.
        ("hang:4 hang:4/0", ConfirmFailure, "repeat hang:4"),
        ("hang:4 hang:4'/1", ConfirmFailure, "mismatch hang:4 hang:4'/1"),
        ("hang:4 hang:5/1+4", ConfirmFailure, "repeat hang:5/1+4"),
        ("hang:4 hang:5/1+4 pass:9/2+5", ConfirmFailure, "verdict pass:9/2+5"),
        ("hang:4 hang:5 pass:9/2+5", ConfirmFailure, "repeat hang:4"),
        ("hang:4 pass:9", ConfirmFailure, "repeat hang:4"),
        ("hang:4 pass:9/1+4", ConfirmFailure, "verdict pass:9/1+4"),
        ("hang:4 pass:9/1-4", ConfirmFailure, "mismatch hang:4 pass:9/1-4"),
        ("hang:4 pass:9/1+4", ConfirmAll, "repeat pass:9/1+4"),
        ("hang:4 panic:9/1+4", ConfirmFailure, "repeat panic:9/1+4"),
        ("hang:4 hang:4/1 pass:9/0+4", ConfirmFailure, "verdict pass:9/0+4"),
        ("pass:9 hang:4/1+9", ConfirmAll, "verdict pass:9"),
        ("panic:9 hang:4/1+9", ConfirmFailure, "repeat panic:9"),
        ("pass:9 hang:10/1", ConfirmAll, "mismatch pass:9 hang:10/1"),
    ] {
        let executions = Vec::from_iter(texts.split_whitespace().map(parse_execution));
        assert_eq!(format_resolution(resolve_seed(&executions, requirement)), expected, "{texts}, {requirement:?}");
    }
}

/// Most sets agree in their traces, so that they reach the rules after the search for a mismatch.
fn generate_executions() -> impl Strategy<Value = Vec<Execution>> {
    let pattern =
        "(pass:9|pass:9|pass:9|panic:9|hang:4|hang:4|hang:5|hang:9|pass:9'|hang:4')/[0-2](\\+[459]|\\+[459]|-[459]|||)";
    (prop::collection::vec((pattern, "[ab]", any::<bool>()), 0..5), any::<bool>()).prop_map(|(parts, has_verdict)| {
        let create_execution = |(index, (text, worker, has_bundle)): (usize, (String, String, bool))| {
            let mut execution = parse_execution(&text);
            (execution.outcome.worker, execution.outcome.wall_seconds) = (worker, index as f64);
            execution.bundle_key.take_if(|_| !has_bundle);
            Execution { is_verdict: has_verdict && index == 0, ..execution }
        };
        parts.into_iter().enumerate().map(create_execution).collect()
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(0), cases: 4000, ..ProptestConfig::default() })]

    #[test]
    fn order_never_matters(
        (executions, shuffled) in generate_executions().prop_flat_map(|set| (Just(set.clone()), Just(set).prop_shuffle()))
    ) {
        for requirement in [SingleExecution, ConfirmFailure, ConfirmAll] {
            prop_assert_eq!(resolve_seed(&executions, requirement), resolve_seed(&shuffled, requirement));
        }
        prop_assert_eq!(find_mismatch(0, &executions), find_mismatch(0, &shuffled));
    }

    #[test]
    fn no_failure_or_mismatch_is_dropped(executions in generate_executions(), is_sampled in any::<bool>()) {
        let requirement = if is_sampled { ConfirmAll } else { ConfirmFailure };
        let resolution = resolve_seed(&executions, requirement);
        if let Resolution::Verdict { execution: verdict, confirmation } = resolution {
            let has_hang_verdict = executions.iter().any(|other| other.is_verdict && other.is_hang());
            for other in &executions {
                let is_equal = (&other.outcome.failure, other.outcome.trace_hash)
                    == (&verdict.outcome.failure, verdict.outcome.trace_hash);
                let has_prefix_check = executions.iter().any(|third| {
                    let is_same_trace = third.outcome.trace_hash == other.outcome.trace_hash;
                    third.prefix_checks.iter().any(|check| is_same_trace || check.other_hash == other.outcome.trace_hash)
                        || (is_same_trace && !third.is_hang())
                });
                prop_assert!(is_equal || (other.is_hang() && (has_prefix_check || has_hang_verdict)), "{other:?}");
            }
            let is_committed = executions.iter().any(|other| other.is_verdict);
            prop_assert!(confirmation.is_some() || !verdict.is_failure() || is_committed);
        }
        // A further execution never hides a mismatch.
        for length in 0..executions.len() {
            if let Resolution::Mismatch(_) = resolve_seed(&executions[..length], requirement) {
                prop_assert!(matches!(resolution, Resolution::Mismatch(_)));
            }
        }
    }
}
