//! Each corruption of real evidence must violate the promise beside it.

use super::edits::*;
use relaysim_farm_check::Promise::{self, *};
use relaysim_farm_check::{AttemptError, Call, Campaign, Evidence, Execution, Page, SeedSet, Verdict, find_violations};
use serde_json::{Value, json};

type Corruption = (Promise, fn(&mut Evidence));

const CORRUPTIONS: &[Corruption] = &[
    (Determinism, |evidence| get_failure(evidence).outcome.summary.failure = None),
    (Determinism, |evidence| get_line_verdict(&mut evidence.reference[7]).outcome.summary.trace_hash = 0),
    (Determinism, |evidence| get_sent_failure(evidence).outcome.summary.trace_hash = 0),
    (Determinism, |evidence| {
        evidence.faulty_workers.push("faulty".into());
        let outcome = &mut get_sent_failure(evidence).outcome;
        (outcome.worker, outcome.summary.trace_hash) = ("faulty".into(), 0);
    }),
    (Determinism, |evidence| append_rerun(evidence, |verdict| verdict.outcome.summary.trace_hash = 1)),
    (Determinism, |evidence| append_rerun(evidence, |verdict| set_mismatch(verdict, "faulty"))),
    (Determinism, |evidence| {
        append_rerun(evidence, |verdict| {
            set_mismatch(verdict, WORKER);
            verdict.outcome.summary.trace_hash = 1;
        });
    }),
    (Determinism, |evidence| abandon_failing_seed(evidence, "usage_error")),
    (Determinism, |evidence| {
        evidence.reference.clear();
        get_sent_failure(evidence).outcome.summary.trace_hash = 0;
    }),
    (Determinism, |evidence| {
        evidence.reference.clear();
        set_mismatch(get_failure(evidence), WORKER);
    }),
    (Completeness, |evidence| _ = evidence.campaigns[0].verdicts.pop()),
    (Completeness, |evidence| evidence.campaigns[0].status["canary_bundle_key"] = Value::Null),
    (Completeness, |evidence| {
        let Campaign { status, seeds, .. } = &mut evidence.campaigns[0];
        let entries = seeds.clone().take(10).map(|seed| json!({ "seed": seed, "reason": "usage_error" }));
        (status["state"], status["abandoned_seeds"]) = ("rejected".into(), entries.collect());
    }),
    (Completeness, |evidence| evidence.campaigns[0].status["state"] = "stopped".into()),
    (Completeness, |evidence| evidence.campaigns[0].status["state"] = "rejected".into()),
    (Completeness, |evidence| evidence.campaigns[0].status["state"] = "aborted".into()),
    (Completeness, |evidence| abandon_failing_seed(evidence, "run_timeout")),
    (Uniqueness, |evidence| evidence.campaigns[0].verdicts.extend_from_within(..1)),
    (Uniqueness, |evidence| (0..2).for_each(|_| append_attempts(evidence, 1, create_pass()))),
    (Uniqueness, |evidence| evidence.campaigns[1].verdicts[0].total_wall_seconds = 0.0),
    (Uniqueness, |evidence| {
        let execution = Execution { is_verdict: true, ..create_execution(WORKER) };
        append_attempts(evidence, 1, Content::Execution(execution.clone()));
        append_lease(evidence, WORKER, NEW_SEED).executions.insert(NEW_SEED, vec![execution]);
    }),
    (Durability, |evidence| {
        let verdict = get_failure(evidence).clone();
        append_attempt(evidence, WORKER, FAILING_SEED, Content::Verdict(verdict));
        get_failure(evidence).outcome.digest ^= 1;
    }),
    (Provenance, |evidence| get_failure(evidence).outcome.wall_seconds = 0.0),
    (Provenance, |evidence| get_failure(evidence).seed = 1_000_000),
    (Provenance, |evidence| list_reports(evidence).for_each(|report| report.executions.clear())),
    (Verification, |evidence| list_leases(evidence).for_each(|lease| lease.executions.clear())),
    (Verification, |evidence| {
        let executions = list_leases(evidence).flat_map(|lease| lease.executions.values_mut()).flatten();
        executions.for_each(|execution| execution.outcome.summary.trace_hash = 0);
    }),
    (Verification, |evidence| {
        let rates = list_leases(evidence).flat_map(|lease| &mut lease.options.verification_rate);
        rates.for_each(|rate| rate.parts_per_million = 1_000_000);
    }),
    (Verification, |evidence| {
        get_sent_failure(evidence).compared_worker = None;
        get_failure(evidence).compared_worker = None;
    }),
    (Verification, |evidence| append_unreported_execution(evidence, 0, false)),
    (Verification, |evidence| append_unreported_execution(evidence, 0, true)),
    (Fencing, |evidence| {
        append_concurrent_leases(evidence, 2, [Content::Execution(create_execution(WORKER)), create_pass()]);
        append_contradicted_worker(evidence, 0, true);
    }),
    (Fencing, |evidence| {
        let task = (append_lease(evidence, WORKER, NEW_SEED).id, NEW_SEED);
        (0..2).for_each(|_| _ = append_result(evidence, WORKER, task, create_error()));
    }),
    (Fencing, |evidence| {
        append_attempts(evidence, 1, create_pass());
        list_reports(evidence).last().unwrap().batch.0.extend_from_within(..);
    }),
    (Fencing, |evidence| {
        append_lease(evidence, WORKER, NEW_SEED);
        append_lease(evidence, WORKER, NEW_SEED + 1).id.fencing_token -= 11;
    }),
    (Fencing, |evidence| {
        let id = append_lease(evidence, "other", NEW_SEED).id;
        append_result(evidence, WORKER, (id, NEW_SEED), create_error());
    }),
    (Fencing, |evidence| {
        let id = append_lease(evidence, WORKER, NEW_SEED).id;
        append_result(evidence, WORKER, (id, NEW_SEED + 1), create_error());
    }),
    (Fencing, |evidence| {
        let ids = [WORKER, "other"].map(|worker| append_lease(evidence, worker, NEW_SEED).id);
        append_result(evidence, WORKER, (ids[0], NEW_SEED), create_error());
    }),
    (Fencing, |evidence| append_concurrent_leases(evidence, 4, [create_error(), create_error()])),
    (Fencing, |evidence| append_concurrent_leases(evidence, 2, [create_pass(), create_error()])),
    (Fencing, |evidence| {
        append_concurrent_leases(evidence, 2, [Content::Execution(create_execution("other")), create_pass()]);
    }),
    (Fencing, |evidence| {
        let id = append_lease(evidence, WORKER, NEW_SEED).id;
        let response = append_exchange(evidence, WORKER).response.as_mut().unwrap();
        response.body.revoked_seeds.push((id, SeedSet(vec![(NEW_SEED, NEW_SEED)])));
        append_result(evidence, WORKER, (id, NEW_SEED), create_error());
    }),
    (Fencing, |evidence| list_reports(evidence).for_each(|report| report.lease_id.nonce ^= 1)),
    (Idempotency, |evidence| {
        let request = list_submissions(evidence).next().unwrap().request.clone();
        let call = append_call(evidence, "POST /api/campaigns", (request.body, json!({ "submission": { "id": 0 } })));
        call.request.idempotency_key = request.idempotency_key;
    }),
    (Idempotency, |evidence| _ = evidence.campaigns.pop()),
    (Immutability, |evidence| evidence.campaigns[0].verdicts.swap(0, 1)),
    (Immutability, |evidence| {
        let status = evidence.campaigns[0].status.clone();
        *get_status(evidence) =
            json!({ "state": "finished", "passed_count": status["passed_count"], "failed_count": 0 });
    }),
    (Freshness, |evidence| get_status(evidence)["passed_count"] = 1000.into()),
    (Freshness, |evidence| {
        append_client_read(evidence, json!({ "state": "active", "passed_count": 0, "failed_count": 0 }));
    }),
    (Freshness, |evidence| _ = append_page(evidence, evidence.campaigns[0].id, Page::default())),
    (Freshness, |evidence| {
        // A limit that the campaign never reaches does not make an early end valid.
        list_submissions(evidence).for_each(|call| call.request.body["max_failure_count"] = 1000.into());
        let Campaign { id, verdicts, .. } = evidence.campaigns[0].clone();
        append_page(evidence, id, Page { verdicts: verdicts[..1].to_vec(), is_last: true, ..Page::default() });
    }),
    (Freshness, |evidence| {
        let call = append_page(evidence, evidence.campaigns[0].id, Page { is_last: true, ..Page::default() });
        call.request.target += "?selection=failures";
    }),
    (Freshness, |evidence| {
        let Campaign { id, verdicts, .. } = evidence.campaigns[0].clone();
        let progress = json!({ "state": "active", "passed_count": 0, "failed_count": 0 });
        append_page(evidence, id, Page { verdicts, progress, ..Page::default() });
    }),
    (ClientOutput, |evidence| _ = get_lines(evidence).pop()),
    (ClientOutput, |evidence| get_lines(evidence).extend_from_within(..1)),
    (ClientOutput, |evidence| {
        get_lines(evidence).iter_mut().for_each(|line| get_line_verdict(line).outcome.summary.failure = None);
    }),
    (ClientOutput, |evidence| evidence.campaigns[0].status["abandoned_seeds"] = json!([{ "seed": NEW_SEED }])),
    (SaveOrder, |evidence| delay_uploads(evidence, "/api/builds/")),
    (SaveOrder, |evidence| {
        // Only the verdicts then name those bundles.
        delay_uploads(evidence, "/bundles/failures/");
        evidence.history.uploads.iter_mut().for_each(|call| call.request.body.1 = None);
        list_reports(evidence)
            .flat_map(|report| &mut report.executions)
            .for_each(|(_, execution)| execution.bundle_key = None);
    }),
    (SaveOrder, |evidence| {
        let executions = list_reports(evidence).flat_map(|report| &mut report.executions);
        executions
            .filter_map(|(_, execution)| execution.bundle_key.as_mut())
            .for_each(|key| *key = "provisional/1/1".into());
    }),
    (SaveOrder, |evidence| append_unanswered_upload(evidence, false)),
    (Replay, |evidence| *evidence.build_digests.values_mut().next().unwrap() = Ok("0".into())),
    (Replay, |evidence| *evidence.bundle_digests.values_mut().next().unwrap() = Err("404".into())),
    (Replay, |evidence| *evidence.bundle_digests.values_mut().next_back().unwrap() = Ok("0".into())),
    (Replay, |evidence| *evidence.replay_outputs.values_mut().next().unwrap() = Err("exit status: 3".into())),
    (Replay, |evidence| get_failure(evidence).outcome.summary.trace_hash = u128::MAX),
    (Replay, |evidence| {
        let summary = &mut get_failure(evidence).outcome.summary;
        summary.failure = create_failure("nondeterminism");
        summary.failure.as_mut().unwrap().message =
            format!("with hash {0:032x}, with hash {0:032x}", summary.trace_hash);
    }),
    (Replay, |evidence| {
        for Campaign { status, .. } in &mut evidence.campaigns {
            (status["state"], status["canary_bundle_key"]) = ("stopped".into(), Value::Null);
        }
    }),
    (Replay, |evidence| evidence.replay_outputs.clear()),
    (Replay, |evidence| {
        let request_line = format!("GET /bundles/{}", get_failure(evidence).bundle_key.unwrap());
        append_call(evidence, &request_line, (Value::Null, "0".into()));
    }),
    (Retention, |evidence| evidence.campaigns[0].is_removed = true),
    (Hang, append_overruling_hang),
    (Hang, |evidence| {
        append_overruling_hang(evidence);
        evidence.faulty_workers.push(WORKER.into());
    }),
    (Hang, |evidence| {
        append_overruling_hang(evidence);
        append_contradicted_worker(evidence, 0, true);
    }),
    (Hang, |evidence| append_attempts(evidence, 1, Content::Execution(create_hang(4.9)))),
    (Hang, |evidence| append_attempts(evidence, 1, Content::Verdict(create_verdict(create_hang(29.9))))),
    (Quarantine, |evidence| evidence.campaigns[0].status["quarantined_workers"] = json!([{ "worker": "healthy" }])),
    (Quarantine, |evidence| append_attempts(evidence, 10, create_error())),
    (Quarantine, |evidence| {
        append_attempts(evidence, 10, create_error());
        append_sibling(evidence, 0);
    }),
    (Quarantine, |evidence| {
        // The unknown lease of a later request cannot have had a seed of the streak.
        append_attempts(evidence, 10, create_error());
        append_exchange(evidence, WORKER).response = None;
    }),
    (Quarantine, |evidence| {
        append_exchange(evidence, WORKER).response = None;
        append_attempts(evidence, 11, create_error());
    }),
    (Quarantine, |evidence| append_divided_streak(evidence, true)),
    (Quarantine, |evidence| append_quarantine_for_nine_seeds(evidence, false)),
    (Quarantine, |evidence| append_retries(evidence, "new")),
    (Quarantine, |evidence| append_contradicted_worker(evidence, 5, true)),
    (Quarantine, |evidence| append_contradicted_worker(evidence, 0, false)),
    (Quarantine, |evidence| {
        evidence.faulty_workers = Vec::from_iter((0..10).map(|index| format!("faulty-{index}")));
        let entries = evidence.faulty_workers.iter().map(|worker| create_quarantine(worker)[0].clone());
        evidence.campaigns[0].status["quarantined_workers"] = entries.collect();
    }),
    (Quarantine, |evidence| {
        // A lease of another worker that has neither failed nor expired does not make the seed a suspect.
        append_rerun(evidence, |_| {});
        for seed in NEW_SEED..NEW_SEED + 10 {
            append_exchange(evidence, "running");
            append_lease(evidence, "running", seed);
            append_attempt(evidence, WORKER, seed, create_error());
        }
    }),
    (Quarantine, |evidence| append_faulty_worker(evidence, true)),
    (Fairness, |evidence| append_starved_campaign(evidence, true, 3, 1)),
    (Fairness, |evidence| append_starved_campaign(evidence, false, 3, 1)),
    (Fairness, |evidence| append_starved_campaign(evidence, false, 5, 3)),
    (Fairness, |evidence| append_sharded_leases(evidence, 2)),
    (Fairness, |evidence| {
        // The unanswered exchanges of the real history are too old to explain this order.
        append_exchange(evidence, WORKER);
        append_campaign(evidence, 1);
        [1, 0].into_iter().for_each(|seed| _ = append_lease_of_last_campaign(evidence, seed));
    }),
    (Fairness, |evidence| {
        // The starved campaign shares its first seed with another.
        append_starved_campaign(evidence, true, 3, 1);
        append_sibling(evidence, evidence.campaigns.len() - 1).seeds = 0..=0;
    }),
    (Fairness, |evidence| {
        // It shares all of them.
        append_starved_campaign(evidence, true, 3, 1);
        append_sibling(evidence, evidence.campaigns.len() - 1);
    }),
    (Fairness, |evidence| {
        append_starved_campaign(evidence, false, 3, 1);
        evidence.history.exchanges.iter_mut().for_each(|call| call.request.body.cached_builds.clear());
    }),
    (ExitCode, |evidence| *evidence.exit_codes.values_mut().next().unwrap() = 0),
    (ExitCode, |evidence| {
        append_conflict(evidence);
        append_client_read(evidence, evidence.campaigns[0].status.clone());
    }),
    (ExitCode, |evidence| {
        let stale_status = evidence.campaigns[0].status.clone();
        append_conflict(evidence);
        append_client_read(evidence, stale_status);
    }),
    (ExitCode, |evidence| {
        append_conflict(evidence);
        evidence.history.calls.iter_mut().for_each(|call| call.request.client = Some("other".into()));
    }),
    (ExitCode, |evidence| {
        append_conflict(evidence);
        let Campaign { id, verdicts, .. } = evidence.campaigns.last().unwrap().clone();
        let page = Page { verdicts, progress: json!({ "state": "active" }), ..Page::default() };
        append_page(evidence, id, page).request.client = Some("client-0".into());
    }),
    (RunTimeout, |evidence| {
        append_attempts(evidence, 1, Content::Error(AttemptError::RunTimeout { run_timeout_ms: 600_000 }));
    }),
    (RunTimeout, |evidence| {
        (0..2).for_each(|_| append_attempts(evidence, 1, Content::Error(AttemptError::UsageError("no client".into()))));
    }),
    (UnconfirmedFailure, |evidence| {
        let mut execution = Execution { bundle_key: Some("key".into()), ..create_execution(WORKER) };
        execution.outcome.summary.failure = create_failure("panic");
        append_attempts(evidence, 1, Content::Execution(execution));
        evidence.campaigns[0].status["abandoned_seeds"] = json!([{ "seed": NEW_SEED }]);
    }),
    (Options, |evidence| {
        list_submissions(evidence).for_each(|call| call.request.body["hang_timeout"]["secs"] = 1.into())
    }),
    (Options, |evidence| list_leases(evidence).for_each(|lease| lease.options.verification_rate = None)),
    (Options, |evidence| _ = append_lease(evidence, WORKER, NEW_SEED)),
    (Options, |evidence| append_submission_during_lease(evidence, 1.into())),
    (Mismatch, |evidence| evidence.campaigns[0].status["verdict_conflicts"] = json!([{ "seed": FAILING_SEED }])),
    (Mismatch, append_late_pass),
    (Mismatch, |evidence| {
        append_late_pass(evidence);
        evidence.campaigns.last_mut().unwrap().status["quarantined_workers"] = create_quarantine(WORKER);
    }),
    (Mismatch, |evidence| {
        append_conflict(evidence);
        evidence.campaigns[0].status["verdict_conflicts"][0]["bundle_key"] = Value::Null;
    }),
    (Mismatch, |evidence| {
        append_late_pass(evidence);
        append_contradicted_worker(evidence, 0, true);
    }),
    (Mismatch, |evidence| {
        // The quarantine in the other campaign of the result set has ended before the lease.
        evidence.campaigns[1].status["quarantined_workers"] = create_quarantine(WORKER);
        let Campaign { id, status, .. } = evidence.campaigns[1].clone();
        append_call(evidence, &format!("GET /api/campaigns/{id}"), (Value::Null, status));
        append_late_pass(evidence);
    }),
    (Mismatch, append_uploaded_failure),
    (Mismatch, |evidence| append_conflict_of_hangs(evidence, [1, 2])),
    (UnconfirmedFailure, |evidence| {
        evidence.campaigns[0].status["abandoned_seeds"] =
            json!([{ "seed": NEW_SEED, "unconfirmed_failure": { "bundle": "key" } }]);
    }),
    (WorkerName, |evidence| {
        (0..2).for_each(|_| _ = append_exchange(evidence, WORKER));
        append_exchange(evidence, WORKER).request.body.worker.session_id = 1;
    }),
];

/// The controls of some corruptions. Each must keep the promise beside it.
const VALID_EDITS: &[Corruption] = &[
    // A worker may send the outcome in its lease, unchanged or as the first execution of a mismatch.
    (Determinism, |evidence| append_rerun(evidence, |_| {})),
    (Determinism, |evidence| append_rerun(evidence, |verdict| set_mismatch(verdict, WORKER))),
    (SaveOrder, |evidence| append_unanswered_upload(evidence, true)),
    // A delayed request of a dead process is no heartbeat, even if the one after it had no answer.
    (WorkerName, |evidence| {
        append_exchange(evidence, WORKER).response = None;
        append_exchange(evidence, WORKER).request.body.sequence -= 2;
        append_exchange(evidence, WORKER).request.body.worker.session_id = 1;
    }),
    // The first lease of a straggler stays current beside its duplicates.
    (Fencing, |evidence| append_concurrent_leases(evidence, 3, [create_error(), create_error()])),
    (Fencing, |evidence| append_concurrent_leases(evidence, 2, [create_error(), create_pass()])),
    (Hang, |evidence| append_attempts(evidence, 1, Content::Execution(create_hang(5.0)))),
    (Hang, |evidence| append_attempts(evidence, 1, Content::Verdict(create_verdict(create_hang(1000.0))))),
    (Hang, |evidence| {
        append_contradicted_worker(evidence, 0, true);
        append_overruling_hang(evidence);
    }),
    (Verification, |evidence| append_unreported_execution(evidence, 1, false)),
    (Quarantine, |evidence| append_divided_streak(evidence, false)),
    (Quarantine, |evidence| append_quarantine_for_nine_seeds(evidence, true)),
    (Quarantine, |evidence| {
        append_exchange(evidence, WORKER).response = None;
        append_attempts(evidence, 10, create_error());
    }),
    (Mismatch, |evidence| {
        append_contradicted_worker(evidence, 0, true);
        append_late_pass(evidence);
    }),
    (Mismatch, append_conflict),
    (Mismatch, |evidence| append_conflict_of_hangs(evidence, [1, 1])),
    // A request can be committed after the next process has exited.
    (WorkerName, |evidence| {
        (0..2).for_each(|_| _ = append_exchange(evidence, "other"));
        append_exchange(evidence, WORKER).response.as_mut().unwrap().index += 6;
        for is_exiting in [false, true] {
            let request = &mut append_exchange(evidence, WORKER).request.body;
            (request.worker.session_id, request.is_exiting) = (1, is_exiting);
        }
    }),
    (ExitCode, append_conflict),
    (Mismatch, |evidence| {
        append_late_pass(evidence);
        evidence.campaigns[0].status["quarantined_workers"] = create_quarantine(WORKER);
    }),
    (Mismatch, |evidence| {
        append_uploaded_failure(evidence);
        show_conflict(evidence, PASSING_SEED);
    }),
    (Quarantine, |evidence| append_attempts(evidence, 9, create_error())),
    // The lease of an unanswered request can expire before the response to its repetition.
    (Quarantine, |evidence| {
        append_exchange(evidence, WORKER).response = None;
        append_exchange(evidence, WORKER).request.body.sequence -= 1;
        append_attempts(evidence, 10, create_error());
    }),
    (Quarantine, |evidence| {
        append_rerun(evidence, |_| {});
        append_retries(evidence, WORKER);
    }),
    (Quarantine, |evidence| append_contradicted_worker(evidence, 0, true)),
    (Quarantine, |evidence| append_faulty_worker(evidence, false)),
    (Fairness, |evidence| append_starved_campaign(evidence, true, 2, 1)),
    (Fairness, |evidence| append_starved_campaign(evidence, false, 4, 3)),
    (Fairness, |evidence| append_sharded_leases(evidence, 1)),
    (Options, |evidence| append_submission_during_lease(evidence, Value::Null)),
];

const TRIAL_CORRUPTIONS: &[Corruption] = &[
    (Trial, |evidence| {
        let lease = list_leases(evidence).find(|lease| lease.options.verification_rate.is_none()).unwrap();
        lease.executions.insert(lease.seeds.0[0].0, vec![create_execution(WORKER)]);
    }),
    (Trial, |evidence| evidence.trial_lists[0].result_set_id = evidence.campaigns[0].result_set_id),
    (Durability, |evidence| evidence.trial_lists.iter_mut().for_each(|list| list.verdicts.clear())),
    (Completeness, |evidence| evidence.trial_lists[0].status["state"] = "stopped".into()),
    (Completeness, |evidence| {
        let list = &mut evidence.trial_lists[0];
        (list.status["state"], list.seeds) = ("finished".into(), 0..=100_000);
    }),
];

fn list_unexpected_results(
    original: &Evidence,
    edits: &[Corruption],
    expects_violation: bool,
) -> Vec<(usize, Promise, Option<String>)> {
    Vec::from_iter(edits.iter().enumerate().filter_map(|(index, (promise, edit_evidence))| {
        let mut evidence = original.clone();
        edit_evidence(&mut evidence);
        let violation = find_violations(&evidence).unwrap().into_iter().find(|violation| violation.promise == *promise);
        (violation.is_some() != expects_violation)
            .then(|| (index, *promise, violation.map(|violation| violation.message)))
    }))
}

pub fn assert_trial_corruptions_are_detected(original: &Evidence) {
    let results = list_unexpected_results(original, TRIAL_CORRUPTIONS, true);
    assert!(results.is_empty(), "undetected corruptions: {results:#?}");
}

/// `original` must have no trials: a list whose end no response shows can explain any choice between commands.
pub fn assert_corruptions_are_detected(original: &Evidence) {
    let results =
        [list_unexpected_results(original, CORRUPTIONS, true), list_unexpected_results(original, VALID_EDITS, false)];
    assert!(results.iter().all(Vec::is_empty), "undetected corruptions, and rejected valid edits: {results:#?}");
    // A straggler with a duplicate and 9 failed attempts break no promise at all, apart from having seeds of no campaign.
    // Neither do a check without a reference, and one without replays.
    let mut evidence = original.clone();
    evidence.reference.clear();
    evidence.unreplayed_digests = std::mem::take(&mut evidence.replay_outputs).into_keys().collect();
    append_concurrent_leases(&mut evidence, 2, [create_error(), create_error()]);
    append_attempts(&mut evidence, 9, create_error());
    let mut violations = find_violations(&evidence).unwrap();
    violations.retain(|violation| violation.promise != Options || !violation.message.contains("SeedSet([(100"));
    assert!(violations.is_empty(), "{violations:#?}");
}

fn create_pass() -> Content {
    Content::Verdict(Verdict { outcome: create_execution(WORKER).outcome, ..Verdict::default() })
}

fn create_hang(wall_seconds: f64) -> Execution {
    let mut execution = create_execution(WORKER);
    (execution.outcome.summary.failure, execution.outcome.wall_seconds) = (create_failure("hang"), wall_seconds);
    execution
}

/// Shows a mismatch after two late hangs with different hashes.
fn append_conflict_of_hangs(evidence: &mut Evidence, event_counts: [u64; 2]) {
    for (trace_hash, event_count) in (0..).zip(event_counts) {
        let mut hang = create_hang(5.0);
        (hang.outcome.summary.trace_hash, hang.outcome.summary.event_count) = (trace_hash, event_count);
        append_attempt(evidence, WORKER, PASSING_SEED, Content::Execution(hang));
    }
    show_conflict(evidence, PASSING_SEED);
}

fn append_overruling_hang(evidence: &mut Evidence) {
    append_attempt(evidence, WORKER, 2 * NEW_SEED, Content::Execution(create_execution(WORKER)));
    append_attempt(evidence, WORKER, 2 * NEW_SEED, Content::Verdict(create_verdict(create_hang(1000.0))));
}

/// Appends a final verdict with the outcome of a leased execution of `generation`. Only its total time shows another.
fn append_unreported_execution(evidence: &mut Evidence, generation: usize, is_mismatch: bool) {
    let execution = Execution { generation, ..create_execution("other") };
    let mut verdict = Verdict { seed: NEW_SEED, total_wall_seconds: 1.0, ..create_verdict(execution.clone()) };
    verdict.compared_worker = Some(WORKER.into());
    if is_mismatch {
        set_mismatch(&mut verdict, WORKER);
    }
    let lease = append_lease(evidence, WORKER, NEW_SEED);
    lease.executions.insert(NEW_SEED, vec![execution]);
    let id = lease.id;
    append_result(evidence, WORKER, (id, NEW_SEED), Content::Verdict(verdict.clone()));
    evidence.campaigns[0].verdicts.push(verdict);
}

/// One of the seeds fails twice. If it `is_reopened`, it has got a verdict in between.
fn append_quarantine_for_nine_seeds(evidence: &mut Evidence, is_reopened: bool) {
    append_attempts(evidence, 9, create_error());
    let lease = append_lease(evidence, WORKER, NEW_SEED);
    lease.executions.insert(NEW_SEED, vec![Execution { is_verdict: is_reopened, ..create_execution("other") }]);
    let id = lease.id;
    append_result(evidence, WORKER, (id, NEW_SEED), create_error());
    evidence.campaigns[0].status["quarantined_workers"] = json!([{ "worker": WORKER, "last_error": "disk error" }]);
}

/// Appends two leases of a campaign with two shards, on a worker with `core_count` cores, beside one core of another.
fn append_sharded_leases(evidence: &mut Evidence, core_count: u32) {
    append_starved_campaign(evidence, false, 2, 1);
    let id = evidence.campaigns[evidence.campaigns.len() - 2].id;
    list_leases(evidence).filter(|lease| lease.campaign_id == id).for_each(|lease| lease.options.shard_count = 2);
    evidence.history.exchanges.iter_mut().for_each(|call| call.request.body.worker.core_count = core_count);
}

/// Appends a command with the result set and the seeds of the campaign at `campaign_index`.
fn append_sibling(evidence: &mut Evidence, campaign_index: usize) -> &mut Campaign {
    let result_set_id = evidence.campaigns[campaign_index].result_set_id;
    let campaign = append_campaign(evidence, 1);
    (campaign.result_set_id, campaign.status["command_id"]) = (result_set_id, (-3).into());
    campaign
}

/// Appends ten failed attempts, with a submission after five. If the result set `is_active`, that ends no streak.
fn append_divided_streak(evidence: &mut Evidence, is_active: bool) {
    let id = append_lease(evidence, "other", PASSING_SEED).id;
    for seed in NEW_SEED..NEW_SEED + 10 {
        if seed == NEW_SEED + 5 {
            append_sibling(evidence, 0);
        }
        append_attempt(evidence, WORKER, seed, create_error());
    }
    if is_active {
        append_result(evidence, "other", (id, PASSING_SEED), create_error());
    }
}

/// Leases one seed `lease_count` times. The newest lease then ends with the first of `contents`, and the others with the second.
fn append_concurrent_leases(evidence: &mut Evidence, lease_count: usize, contents: [Content; 2]) {
    let ids = Vec::from_iter((0..lease_count).map(|_| append_duplicate(evidence, WORKER)));
    for (index, id) in ids.into_iter().rev().enumerate() {
        append_result(evidence, WORKER, (id, NEW_SEED), contents[index.min(1)].clone());
    }
}

/// Appends ten consecutive mismatches of a faulty worker that is not quarantined.
fn append_faulty_worker(evidence: &mut Evidence, has_two_machines: bool) {
    append_comparisons(evidence, 0, has_two_machines);
    evidence.faulty_workers.push(WORKER.into());
}

fn append_submission_during_lease(evidence: &mut Evidence, max_failure_count: Value) {
    let id = append_lease(evidence, WORKER, PASSING_SEED).id;
    let Call { mut request, response } = list_submissions(evidence).next().unwrap().clone();
    request.body["max_failure_count"] = max_failure_count;
    append_call(evidence, "POST /api/campaigns", (request.body, response.unwrap().body));
    append_result(evidence, WORKER, (id, PASSING_SEED), create_error());
}
