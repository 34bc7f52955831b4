//! The statuses of causes, and the seeds that stand out.

use relaysim_format::{BuildId, Failure, FailureKind, Outcome, RunResult, RunSummary, SourceFingerprint, Verdict};
use relaysim_report::CauseStatus::{New, Ongoing, Resolved, Unresolved};
use relaysim_report::{
    Baseline, CampaignReport, CampaignSummary, CauseKey, FailureRate, Recheck, RecheckResult, TestHistory,
};
use std::time::Duration;

fn create_failure(location: &str, text_hash: Option<u32>) -> Failure {
    let fingerprint = text_hash.map(|text_hash| SourceFingerprint { text_hash, context_hash: 0, is_unique: true });
    let message = "playback failed\n\nCaused by:\n    timeout";
    Failure { location: Some(location.into()), fingerprint, ..Failure::new(FailureKind::Panic, message) }
}

/// The first seeds have `failures`. Each seed has 100 deliveries, except 11 and 12.
fn create_report(build: &str, seed_count: u64, failures: &[Failure]) -> CampaignReport {
    let mut campaign = CampaignSummary::default();
    for seed in 0..seed_count {
        let mut summary = RunSummary::from_usage_error(String::new());
        summary.result = failures.get(seed as usize).cloned().map_or(RunResult::Passed, Into::into);
        summary.counters.delivery_count = [1200, 20].get(seed.wrapping_sub(11) as usize).copied().unwrap_or(100);
        let outcome = Outcome::from_summary(&summary, Duration::from_secs(seed % 50), "worker").unwrap();
        campaign.add_verdict(&Verdict {
            seed,
            outcome,
            total_wall_seconds: 0.0,
            compared_worker: None,
            bundle_key: None,
        });
    }
    campaign.create_report("test", BuildId::compute(build.as_bytes()), seed_count.into(), str::to_owned)
}

#[test]
fn only_new_passes_of_another_build_with_the_same_configuration_resolve_a_cause() {
    let mut history = TestHistory::default();
    history.add_campaign(create_report("a", 100, &vec![create_failure("a.rs:1", Some(1)); 3]).to_record());
    // With 3 failures in 100 seeds, the probability is 12% after 100 passes and 3.6% after 200.
    for (build, seeds, schedule, expected) in [
        ("a", "100..200", None, (Unresolved, 0)),
        ("b", "0..100", Some(""), (Unresolved, 0)),
        ("b", "0..100", None, (Unresolved, 100)),
        ("b", "0..100", None, (Unresolved, 100)),
        ("b", "1..100", None, (Unresolved, 100)),
        ("b", "100..200", None, (Resolved, 200)),
    ] {
        let mut report = create_report(build, 100, &[]);
        (report.context.seeds, report.context.schedule) = (seeds.into(), schedule.map(Into::into));
        report.apply_history(history.clone());
        let trend = &report.absent_causes[0].trend;
        assert_eq!((trend.status, trend.passed_count_since), expected);
        history.add_campaign(report.to_record());
    }
}

#[test]
fn recheck_resolves_a_cause_only_with_enough_passes_whose_faults_fired() {
    let (failure, other_failure) = (create_failure("a.rs:1", Some(1)), create_failure("a.rs:2", Some(2)));
    let create_outcome = |result: RunResult, event_count, unfired_fault_count| {
        let mut summary = RunSummary { result, ..RunSummary::from_usage_error(String::new()) };
        summary.counters.event_count = event_count;
        Outcome { unfired_fault_count, ..Outcome::from_summary(&summary, Duration::ZERO, "worker").unwrap() }
    };
    // A rate of 4 of 4 needs 5 passes. The passes of the campaign resolve a cause of 6 seeds by themselves.
    for (failure_count, last_outcome, is_complete, expected) in [
        (1, create_outcome(RunResult::Passed, 9, 0), true, Resolved),
        (1, create_outcome(RunResult::Passed, 9, 0), false, Unresolved),
        (1, create_outcome(RunResult::Passed, 9, 1), true, Unresolved),
        (1, create_outcome(RunResult::Passed, 0, 0), true, Unresolved),
        (6, create_outcome(other_failure.into(), 9, 0), true, Unresolved),
        (6, create_outcome(failure.clone().into(), 9, 0), true, Ongoing),
    ] {
        let mut history = TestHistory::default();
        history.add_campaign(create_report("a", 100, &vec![failure.clone(); failure_count]).to_record());
        let mut report = create_report("b", 100, &[]);
        let (campaign, rate) =
            (report.context.to_reference(report.build_id), FailureRate { failure_count: 4, seed_count: 4 });
        let mut recheck = Recheck { is_complete, ..Recheck::new(CauseKey::from_failure(&failure), campaign, rate) };
        (0..4).for_each(|_| recheck.add_outcome(&create_outcome(RunResult::Passed, 9, 0)));
        recheck.add_outcome(&last_outcome);
        report.rechecks.push(recheck);
        report.apply_history(history);
        assert_eq!(report.absent_causes[0].trend.status, expected, "{:?}", report.rechecks);
        let baseline: Baseline = serde_json::from_value(serde_json::json!({ "campaigns": [report] })).unwrap();
        let mut next_report = create_report("b", 100, &[]);
        next_report.apply_history(baseline.find_history(&next_report).unwrap());
        assert_eq!(next_report.absent_causes[0].trend.status, expected);
    }
}

/// Of its 16 runs, those that do not pass have another failure.
fn create_recheck(report: &CampaignReport, failure: &Failure, pass_count: u64) -> Recheck {
    let (campaign, rate) =
        (report.context.to_reference(report.build_id), FailureRate { failure_count: 4, seed_count: 4 });
    Recheck {
        is_complete: true,
        trial_count: 16,
        run_count: 16,
        pass_count,
        other_failure_count: 16 - pass_count,
        ..Recheck::new(CauseKey::from_failure(failure), campaign, rate)
    }
}

/// Adds a campaign of `build` with 100 passes, whose recheck has 16 runs, and returns the status of `failure`.
fn add_rechecked_campaign(
    history: &mut TestHistory,
    failure: &Failure,
    build: &str,
    pass_count: u64,
) -> relaysim_report::CauseStatus {
    let mut report = create_report(build, 100, &[]);
    report.rechecks.push(create_recheck(&report, failure, pass_count));
    report.apply_history(history.clone());
    history.add_campaign(report.to_record());
    report.absent_causes[0].trend.status
}

#[test]
fn recheck_does_not_resolve_a_cause_on_a_build_that_had_it() {
    let (failure, mut history) = (create_failure("a.rs:1", Some(1)), TestHistory::default());
    for build in ["a", "b"] {
        history.add_campaign(create_report(build, 100, std::slice::from_ref(&failure)).to_record());
    }
    assert_eq!(add_rechecked_campaign(&mut history, &failure, "b", 16), Unresolved);
    assert_eq!(add_rechecked_campaign(&mut history, &failure, "c", 16), Unresolved);
}

#[test]
fn schedule_that_passed_on_a_build_with_the_cause_does_not_resolve_it() {
    let failure = create_failure("a.rs:1", Some(1));
    // Each campaign of build "b" has a number of failing seeds, and the passes of its recheck if it has one.
    for (campaigns, expected) in [
        (&[(1, Some(16))][..], Unresolved),
        (&[(0, Some(16)), (1, None)], Unresolved),
        (&[(1, Some(16)), (1, None)], Unresolved),
        (&[(1, Some(0))], Resolved),
        (&[(1, None)], Resolved),
    ] {
        let mut history = TestHistory::default();
        history.add_campaign(create_report("a", 100, std::slice::from_ref(&failure)).to_record());
        for &(failure_count, pass_count) in campaigns {
            let mut report = create_report("b", 100, &vec![failure.clone(); failure_count]);
            report.rechecks.extend(pass_count.map(|pass_count| create_recheck(&report, &failure, pass_count)));
            history.add_campaign(report.to_record());
        }
        let mut history: TestHistory = serde_json::from_str(&serde_json::to_string(&history).unwrap()).unwrap();
        // The schedule of another diagnosis has had no false negative.
        let mut report = create_report("c", 100, &[]);
        report.rechecks.push(Recheck { diagnosis_id: 1, ..create_recheck(&report, &failure, 16) });
        report.apply_history(history.clone());
        assert_eq!(report.absent_causes[0].trend.status, Resolved, "{campaigns:?}");
        assert_eq!(add_rechecked_campaign(&mut history, &failure, "c", 16), expected, "{campaigns:?}");
    }
}

#[test]
fn passes_of_a_build_that_hides_a_cause_do_not_resolve_it_later() {
    let (failure, mut history) = (create_failure("a.rs:1", Some(1)), TestHistory::default());
    history.add_campaign(create_report("a", 100, &vec![failure.clone(); 6]).to_record());
    assert_eq!(add_rechecked_campaign(&mut history, &failure, "b", 0), Unresolved);
    let mut report = create_report("c", 1, &[]);
    report.apply_history(history);
    assert_eq!(report.absent_causes[0].trend.status, Unresolved);
}

#[test]
fn runs_without_a_pass_can_hide_the_cause_of_a_recheck() {
    let (failure, report) = (create_failure("a.rs:1", Some(1)), create_report("b", 1, &[]));
    let rate = FailureRate { failure_count: 50, seed_count: 100 };
    let recheck = Recheck::new(CauseKey::from_failure(&failure), report.context.to_reference(report.build_id), rate);
    for (trial_count, run_count, pass_count, expected) in [
        (16, 16, 8, RecheckResult::Inconclusive),
        (16, 8, 8, RecheckResult::Inconclusive),
        (16, 16, 13, RecheckResult::Inconclusive),
        (16, 16, 14, RecheckResult::Absent),
    ] {
        let recheck = Recheck { is_complete: true, trial_count, run_count, pass_count, ..recheck.clone() };
        assert_eq!(recheck.compute_result(), expected, "{recheck}");
        assert!(recheck.to_string().contains(&format!("{} others", trial_count - pass_count)), "{recheck}");
    }
}

#[test]
fn cause_without_a_fingerprint_continues_as_the_nearest_one_in_its_file() {
    let baseline = serde_json::json!({"campaigns": [{
        "test": "test", "build_id": BuildId::compute(b"a"), "passed_count": 9, "failed_count": 1,
        "failure_groups": [{
            "id": "0", "kind": "panic", "location": "a.rs:40", "message_pattern": "playback failed", "seed_count": 1,
            "quickest_seeds": [{"message": create_failure("", None).message}],
        }],
    }]});
    let failures =
        [("a.rs:10", 1), ("a.rs:45", 2), ("b.rs:40", 3)].map(|(location, hash)| create_failure(location, Some(hash)));
    let mut report = create_report("b", 10, &failures);
    let baseline: Baseline = serde_json::from_str(&baseline.to_string()).unwrap();
    report.apply_history(baseline.find_history(&report).unwrap());
    report.failure_groups.sort_by_key(|group| group.cause.location.clone());
    assert_eq!(Vec::from_iter(report.failure_groups.iter().map(|group| group.trend.status)), [New, Ongoing, New]);
}

#[test]
fn slowest_seeds_and_unusual_traffic_are_named() {
    let text = create_report("a", 100, &[]).to_string();
    assert!(text.contains("slowest seeds: 49 (49s), 99 (49s), 48 (48s)"), "{text}");
    assert!(text.contains("has 100 deliveries, unlike seeds 11 (1200), 12 (20)\n"), "{text}");
}

#[test]
fn repeated_failing_seed_does_not_resolve_a_cause_sooner() {
    let failures = vec![create_failure("a.rs:1", Some(1)); 6];
    let mut history = TestHistory::default();
    history.add_campaign(create_report("a", 200, &failures).to_record());
    history.add_campaign(create_report("b", 1, &failures).to_record());
    for (seed_count, expected) in [(25, Unresolved), (200, Resolved)] {
        let mut report = create_report("c", seed_count, &[]);
        report.apply_history(history.clone());
        assert_eq!(report.absent_causes[0].trend.status, expected);
    }
}

#[test]
fn hang_continues_the_causes_that_an_earlier_release_stored_for_its_lines() {
    let create_hang = |line, task_digest| Failure {
        kind: FailureKind::Hang,
        task_digest,
        ..create_failure(&format!("a.rs:{line}"), Some(line))
    };
    assert!(
        relaysim_report::CauseKey::from_failure(&create_hang(1, None)).is_cause_of(&(&create_hang(2, None)).into())
    );
    let mut history = TestHistory::default();
    history.add_campaign(create_report("a", 10, &[create_hang(1, None), create_hang(2, None)]).to_record());
    let mut report = create_report("b", 10, &[create_hang(3, Some(7))]);
    report.apply_history(history);
    assert_eq!((report.failure_groups[0].trend.status, report.absent_causes.len()), (Ongoing, 0));
}

#[test]
fn junit_report_of_an_aborted_campaign_has_an_error_although_every_seed_passed() {
    for (state, expected) in [("aborted", true), ("cancelled", true), ("finished", false)] {
        let report = CampaignReport { state: Some(state.into()), ..create_report("a", 3, &[]) };
        let document = relaysim_report::render_junit_report(&[report], &Default::default());
        assert_eq!(document.contains("<error"), expected, "{document}");
    }
}

#[test]
fn rate_of_a_campaign_with_other_parameters_is_marked() {
    let failures = [create_failure("a.rs:1", Some(1))];
    let (mut history, mut other) = (TestHistory::default(), create_report("a", 10, &[]));
    other.context.parameters.insert("size".into(), "small".into());
    let mut report = create_report("a", 10, &failures);
    [&report, &other].into_iter().for_each(|report| history.add_campaign(report.to_record()));
    report.apply_history(history);
    assert!(report.to_string().contains("10%, 0% (other parameters, schedule or shards), 10%"), "{report}");
}

#[test]
fn interrupted_campaign_is_not_active_and_its_unconfirmed_cause_is_not_absent() {
    let (failure, mut history) = (create_failure("a.rs:1", Some(1)), TestHistory::default());
    let mut report = CampaignReport { state: Some("active".into()), ..create_report("b", 10, &[]) };
    let unconfirmed_failure = Some(relaysim_format::UnconfirmedFailure {
        cause: (&failure).into(),
        trace_hash: relaysim_format::TraceHash(1),
        worker: "worker".into(),
        bundle: "bundle".into(),
    });
    let (reason, last_error) = (relaysim_format::AbandonmentReason::FailedAttempts, String::new());
    let abandoned =
        relaysim_format::AbandonedSeed { seed: 10, attempt_count: 0, last_error, reason, unconfirmed_failure };
    report.not_run_seeds.push(relaysim_report::NotRunSeed { abandoned, command: String::new() });
    history.add_campaign(create_report("a", 10, &[failure]).to_record());
    report.apply_history(history);
    let text = report.to_string();
    let page = relaysim_report::render_report_page(&[report], &Default::default(), |_| None);
    assert_eq!((text.contains("did not recur"), page.contains("· interrupted")), (false, true));
}

#[test]
fn mismatches_of_a_first_release_baseline_are_one_cause() {
    let groups = ["a", "b"].map(|worker| {
        let message = format!("two executions of the seed differ: the first passed on worker {worker}");
        serde_json::json!({
            "id": worker, "kind": "nondeterminism", "location": null, "message_pattern": message, "seed_count": 5,
            "quickest_seeds": [{"message": message}],
        })
    });
    let baseline = serde_json::json!({"campaigns": [{
        "test": "test", "build_id": BuildId::compute(b"a"), "passed_count": 90, "failed_count": 10, "failure_groups": groups,
    }]});
    let baseline: Baseline = serde_json::from_str(&baseline.to_string()).unwrap();
    let mut report = create_report("b", 100, &[Failure::new(FailureKind::Nondeterminism, "")]);
    report.apply_history(baseline.find_history(&report).unwrap());
    assert_eq!((report.failure_groups[0].trend.status, report.absent_causes.len()), (Ongoing, 0));
    assert!(report.to_string().contains("10%, 1%"), "{report}");
}

#[test]
fn each_successor_of_a_stall_continues_its_history_and_a_later_site_is_new() {
    let create_stall =
        |site_digest| Failure { task_digest: Some(7), site_digest, ..Failure::new(FailureKind::Timeout, "stall") };
    let mut history = TestHistory::default();
    history.add_campaign(create_report("a", 10, &[create_stall(None)]).to_record());
    for (build, sites, expected) in [("b", &[1, 2][..], &[Ongoing; 2][..]), ("c", &[1, 2, 3], &[New, Ongoing, Ongoing])]
    {
        let mut report = create_report(build, 10, &Vec::from_iter(sites.iter().map(|&site| create_stall(Some(site)))));
        report.apply_history(history.clone());
        assert_eq!(Vec::from_iter(report.failure_groups.iter().map(|group| group.trend.status)), expected);
        assert_eq!(report.absent_causes.len(), 0);
        history.add_campaign(report.to_record());
    }
}

#[test]
fn allocations_of_one_owner_have_one_cause_that_continues_the_earlier_ones() {
    let create_leaks = |site_digest| {
        [1, 2, 3].map(|line| Failure {
            kind: FailureKind::MemoryLimit,
            message: "an allocation of 24 bytes exceeded the memory limit of 32 MiB".into(),
            site_digest,
            ..create_failure(&format!("a.rs:{line}"), Some(line))
        })
    };
    let (earlier_report, mut history) = (create_report("a", 10, &create_leaks(None)), TestHistory::default());
    history.add_campaign(earlier_report.to_record());
    let mut report = create_report("b", 10, &create_leaks(Some(5)));
    report.apply_history(history);
    let [group] = &report.failure_groups[..] else { panic!("{report}") };
    assert_eq!((group.trend.status, report.absent_causes.len(), earlier_report.failure_groups.len()), (Ongoing, 0, 3));
    assert!(earlier_report.failure_groups.iter().all(|earlier| group.predecessor_ids.contains(&earlier.id)));
    let process_limit = Failure::new(FailureKind::MemoryLimit, "a request for 8 more bytes exceeded RLIMIT_AS");
    assert!(!group.cause.matches_cause(&relaysim_report::CauseKey::from_failure(&process_limit)));
}
