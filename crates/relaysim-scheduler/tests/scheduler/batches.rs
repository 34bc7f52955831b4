//! The encoding of verdicts.

use crate::fixture::{create_failure, create_outcome};
use relaysim_format::{Compressed, FailureKind, FaultStatistics, TraceHash, Verdict};
use relaysim_scheduler::{Batch, EncodedPasses};

/// Has the numbers and about the entropy of a short `relay-chain` seed.
fn create_pass(seed: u64) -> Verdict {
    let (mut outcome, mut random) = (create_outcome("worker-3"), fastrand::Rng::with_seed(seed));
    (outcome.trace_hash, outcome.wall_seconds) =
        (TraceHash(random.u128(..)), f64::from(random.u32(9000..20_000)) / 1e6);
    let counters = &mut outcome.counters;
    [counters.event_count, counters.poll_count, counters.timer_count, counters.delivery_count, counters.drop_count] =
        [22_000, 11_000, 6000, 4000, 200].map(|count| count + random.u64(..count / 5));
    let host_faulted_ms =
        (0..20).map(|index| (format!("edge-{index}"), random.u64(..7000) * u64::from(index < 9))).collect();
    outcome.fault_statistics =
        Compressed::encode(&FaultStatistics { faulted_ms: 7000, host_faulted_ms, ..Default::default() });
    Verdict { seed, total_wall_seconds: outcome.wall_seconds, outcome, compared_worker: None, bundle_key: None }
}

#[test]
fn keeps_every_field() {
    let mut verdicts = Vec::from_iter([0, 1, 5, 6, 7, u64::MAX].map(create_pass));
    (verdicts[0].outcome.wall_seconds, verdicts[1].total_wall_seconds) = (std::f64::consts::PI, 1e12);
    (verdicts[2].outcome.fault_statistics, verdicts[2].compared_worker) = (None, Some("\"007\":0012".into()));
    verdicts[3].outcome.coverage_counts = Compressed::encode(&vec![0, u64::MAX]);
    verdicts[3].outcome.markers.insert("1.50".into(), u64::MAX);
    for value in [-1.005, 1e-300, 0.0, 17.0] {
        verdicts[4].outcome.values.entry("stall_ms".into()).or_default().add_value(value);
    }
    verdicts.push(create_failure(3, "a", FailureKind::Panic));
    let batch: Batch = serde_json::from_str(&serde_json::to_string(&Batch::new(verdicts.clone())).unwrap()).unwrap();
    assert_eq!(batch.decode_verdicts().unwrap(), verdicts);
    assert!(batch.is_consistent() && batch.list_seeds().iter().eq([0, 1, 3, 5, 6, 7, u64::MAX]));
    assert_eq!((batch.pass_totals.count_verdicts(), &batch.unverified_machines[..]), (6, &["worker-3".to_owned()][..]));
    assert!(!Batch { passed_seeds: (0..=5).into(), ..batch }.is_consistent());
}

#[test]
fn pass_takes_under_60_bytes() {
    let EncodedPasses(bytes) = Batch::new((0..600).map(create_pass).collect()).passes;
    assert!(bytes.len() < 600 * 60, "{} bytes", bytes.len());
}

#[test]
fn damage_never_changes_a_verdict() {
    let verdicts = Vec::from_iter((0..3).map(create_pass));
    let EncodedPasses(bytes) = Batch::new(verdicts.clone()).passes;
    for index in 0..bytes.len() {
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[index] ^= 1 << (index % 8);
        assert!(
            EncodedPasses(damaged_bytes).decode_verdicts().ok().is_none_or(|decoded| decoded == verdicts),
            "byte {index}"
        );
        assert!(EncodedPasses(bytes[..index].into()).decode_verdicts().is_err(), "length {index}");
    }
}
