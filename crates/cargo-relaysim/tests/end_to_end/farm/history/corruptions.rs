//! Each corruption of real evidence must violate the promise beside it.

use relaysim_farm_check::Promise::{self, *};
use relaysim_farm_check::{Call, Campaign, Evidence, find_violations};
use serde_json::{Value, json};

type Corruption = (Promise, fn(&mut Evidence));

const FAILING_SEED: u64 = 50;
const PASSING_SEED: u64 = 51;

const CORRUPTIONS: &[Corruption] = &[
    (Determinism, |evidence| get_failure(evidence)["outcome"]["failure"] = Value::Null),
    (Determinism, |evidence| evidence.reference[7]["trace_hash"] = "0".into()),
    (Determinism, |evidence| get_sent_failure(evidence)[1]["verdict"]["outcome"]["trace_hash"] = "0".into()),
    (Determinism, |evidence| {
        evidence.faulty_workers.push("faulty".into());
        let outcome = &mut get_sent_failure(evidence)[1]["verdict"]["outcome"];
        (outcome["worker"], outcome["trace_hash"]) = ("faulty".into(), "0".into());
    }),
    (Determinism, |evidence| append_rerun(evidence, |verdict| verdict["outcome"]["trace_hash"] = "1".into())),
    (Determinism, |evidence| append_rerun(evidence, |verdict| set_mismatch(verdict, "faulty"))),
    (Determinism, |evidence| {
        append_rerun(evidence, |verdict| {
            set_mismatch(verdict, "appended");
            verdict["outcome"]["trace_hash"] = "1".into();
        });
    }),
    (Completeness, |evidence| _ = evidence.campaigns[0].verdicts.pop()),
    (Completeness, |evidence| evidence.campaigns[0].status["canary_bundle_key"] = Value::Null),
    (Uniqueness, |evidence| evidence.campaigns[0].verdicts.extend_from_within(..1)),
    (Uniqueness, accept_failure_twice),
    (Uniqueness, |evidence| evidence.campaigns[1].verdicts[0]["total_wall_seconds"] = 0.into()),
    (Durability, |evidence| {
        accept_failure_twice(evidence);
        get_failure(evidence)["outcome"]["worker"] = "other".into();
    }),
    (Provenance, |evidence| get_failure(evidence)["outcome"]["wall_seconds"] = 0.into()),
    (Provenance, |evidence| get_failure(evidence)["seed"] = 1_000_000.into()),
    (Verification, |evidence| {
        let results = list_results(evidence).filter(|pair| pair[1]["provisional"].is_object());
        results.for_each(|pair| pair[1] = "released".into());
    }),
    (Verification, |evidence| {
        let results = list_results(evidence).filter(|pair| pair[1]["provisional"].is_object());
        results.for_each(|pair| pair[1]["provisional"]["outcome"]["trace_hash"] = "0".into());
    }),
    (Fencing, accept_failure_twice),
    (Fencing, |evidence| append_leases(evidence, &[2, 1], &[])),
    (Fencing, |evidence| append_leases(evidence, &[1], &[2])),
    (Fencing, |evidence| append_leases(evidence, &[1, 2, 3], &[1])),
    (Idempotency, |evidence| {
        let request = find_success(evidence, "POST", "/api/campaigns").request.body.clone();
        append_call(evidence, "POST /api/campaigns", request, json!({ "submission": { "id": 0 } }));
    }),
    (Idempotency, |evidence| _ = evidence.campaigns.pop()),
    (Immutability, |evidence| evidence.campaigns[0].verdicts.swap(0, 1)),
    (Immutability, |evidence| get_status(evidence)["failed_count"] = 0.into()),
    (Freshness, |evidence| get_status(evidence)["passed_count"] = 1000.into()),
    (Freshness, |evidence| *get_status(evidence) = json!({ "state": "active", "passed_count": 0, "failed_count": 0 })),
    (Freshness, |evidence| {
        let request_line = format!("GET /api/campaigns/{}/verdicts", evidence.campaigns[0].id);
        append_call(evidence, &request_line, Value::Null, json!({ "verdicts": [] }));
    }),
    (ClientOutput, |evidence| _ = get_lines(evidence).pop()),
    (ClientOutput, |evidence| get_lines(evidence).extend_from_within(..1)),
    (ClientOutput, |evidence| get_lines(evidence).iter_mut().for_each(|line| line["status"] = "passed".into())),
    (SaveOrder, |evidence| delay_uploads(evidence, "/api/builds/")),
    (SaveOrder, |evidence| delay_uploads(evidence, "/bundles/failures/")),
    (SaveOrder, |evidence| delay_uploads(evidence, "/bundles/provisional/")),
    (Replay, |evidence| *evidence.build_digests.values_mut().next().unwrap() = Ok("0".into())),
    (Replay, |evidence| *evidence.bundle_digests.values_mut().next().unwrap() = Err("404".into())),
    (Replay, |evidence| *evidence.bundle_digests.values_mut().next_back().unwrap() = Ok("0".into())),
    (Replay, |evidence| *evidence.replay_outputs.values_mut().next().unwrap() = Err("exit status: 3".into())),
    (Replay, |evidence| get_failure(evidence)["outcome"]["trace_hash"] = "f".repeat(32).into()),
    (Replay, |evidence| {
        let message =
            format!("with hash {0}, with hash {0}", get_failure(evidence)["outcome"]["trace_hash"].as_str().unwrap());
        get_failure(evidence)["outcome"]["failure"] = json!({ "kind": "nondeterminism", "message": message });
    }),
    (Retention, |evidence| evidence.campaigns[0].is_removed = true),
    (Hang, |evidence| {
        let outcome = &mut get_sent_failure(evidence)[1]["verdict"]["outcome"];
        (outcome["failure"]["kind"], outcome["wall_seconds"]) = ("hang".into(), 1000.into());
        let outcome = outcome.clone();
        get_failure(evidence)["outcome"] = outcome;
    }),
    (Hang, |evidence| {
        let pair = list_results(evidence).find(|pair| pair[1]["provisional"].is_object()).unwrap();
        pair[1]["provisional"]["outcome"] = json!({ "failure": { "kind": "hang" }, "wall_seconds": 4.9 });
    }),
    (Quarantine, |evidence| evidence.campaigns[0].status["quarantined_workers"] = json!([{ "worker": "healthy" }])),
    (Quarantine, |evidence| append_attempts(evidence, 10, json!({ "failed": "disk error" }))),
    (Fairness, |evidence| append_starved_campaign(evidence, 2)),
    (Fairness, |evidence| {
        // The canary of the other command can have a lease.
        append_starved_campaign(evidence, 3);
        evidence.campaigns.last_mut().unwrap().status["command_id"] = 0.into();
    }),
    (Fairness, |evidence| {
        append_starved_campaign(evidence, 2);
        let id = i64::MAX - 1;
        evidence.campaigns.push(Campaign { id, ..evidence.campaigns.last().unwrap().clone() });
        append_call(evidence, "POST /api/campaigns", Value::Null, json!({ "submission": { "id": id } }));
        evidence.calls.last_mut().unwrap().request.idempotency_key = Some("overlapping".into());
    }),
    (Fencing, |evidence| {
        append_leases(evidence, &[1, 2], &[2, 1]);
        let pairs = list_results(evidence).filter(|pair| pair[0]["seed"] == u64::MAX);
        pairs.zip(["provisional", "verdict"]).for_each(|(pair, name)| pair[1] = json!({ name: { "outcome": {} } }));
    }),
    (Freshness, |evidence| {
        // A limit that the campaign never reaches does not make an early end valid.
        let requests = evidence.calls.iter_mut().filter(|call| call.request.target == "/api/campaigns");
        requests.for_each(|call| call.request.body["max_failure_count"] = 1000.into());
        let path = format!("/api/campaigns/{}/verdicts", evidence.campaigns[0].id);
        find_success(evidence, "GET", &path).response.as_mut().unwrap().body["is_last"] = true.into();
    }),
    (Completeness, |evidence| {
        let Campaign { status, seeds, .. } = &mut evidence.campaigns[0];
        let entries = seeds.clone().take(10).map(|seed| json!({ "seed": seed, "reason": "usage_error" }));
        (status["state"], status["abandoned_seeds"]) = ("rejected".into(), entries.collect());
    }),
    (Fencing, |evidence| list_results(evidence).for_each(|pair| pair[0]["nonce"] = 0.into())),
    (Completeness, |evidence| evidence.campaigns[0].status["state"] = "stopped".into()),
    (Completeness, |evidence| evidence.campaigns[0].status["state"] = "rejected".into()),
    (Completeness, |evidence| evidence.campaigns[0].status["state"] = "aborted".into()),
    (Completeness, |evidence| abandon_failing_seed(evidence, "run_timeout")),
    (Determinism, |evidence| abandon_failing_seed(evidence, "usage_error")),
    (ClientOutput, |evidence| evidence.campaigns[0].status["abandoned_seeds"] = json!([{ "seed": 1000 }])),
    (ExitCode, |evidence| *evidence.exit_codes.values_mut().next().unwrap() = 0),
    (RunTimeout, |evidence| append_attempts(evidence, 1, json!({ "run_timeout": { "run_timeout_ms": 600_000 } }))),
    (RunTimeout, |evidence| (0..2).for_each(|_| append_attempts(evidence, 1, json!({ "usage_error": "no client" })))),
    (UnconfirmedFailure, |evidence| {
        append_attempts(evidence, 1, json!({ "provisional": { "outcome": { "failure": { "kind": "panic" } } } }));
        evidence.campaigns[0].status["abandoned_seeds"] = json!([{ "seed": 1000 }]);
    }),
    (Options, |evidence| {
        let requests = evidence.calls.iter_mut().filter(|call| call.request.target == "/api/campaigns");
        requests.for_each(|call| call.request.body["hang_timeout"]["secs"] = 1.into());
    }),
    (Options, |evidence| {
        append_leases(evidence, &[1], &[]);
        let Call { mut request, response } = find_success(evidence, "POST", "/api/campaigns").clone();
        request.body["max_failure_count"] = 1.into();
        append_call(evidence, "POST /api/campaigns", request.body, response.unwrap().body);
        append_leases(evidence, &[], &[1]);
    }),
    (Mismatch, |evidence| evidence.campaigns[0].status["verdict_conflicts"] = json!([{ "seed": FAILING_SEED }])),
    (Mismatch, append_late_pass),
    (Mismatch, |evidence| {
        append_late_pass(evidence);
        evidence.campaigns.last_mut().unwrap().status["quarantined_workers"] = create_quarantine("appended");
    }),
    (Mismatch, |evidence| {
        append_conflict(evidence);
        evidence.campaigns[0].status["verdict_conflicts"][0]["bundle_key"] = Value::Null;
    }),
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
        evidence.calls.iter_mut().for_each(|call| call.request.client = Some("other".into()));
    }),
    (ExitCode, |evidence| {
        append_conflict(evidence);
        let Campaign { id, verdicts, .. } = evidence.campaigns.last().unwrap().clone();
        let page = json!({ "verdicts": verdicts, "progress": { "state": "active" } });
        append_call(evidence, &format!("GET /api/campaigns/{id}/verdicts"), Value::Null, page);
        evidence.calls.last_mut().unwrap().request.client = Some("client-0".into());
    }),
    (Uniqueness, |evidence| {
        let id = evidence.campaigns[0].id;
        let responses = evidence.calls.iter_mut().filter_map(|call| call.response.as_mut());
        let mut leases = responses.filter_map(|response| response.body.get_mut("leases")?.as_array_mut()).flatten();
        leases.find(|lease| lease["id"]["submission_id"] == id).unwrap()["is_audit"] = true.into();
    }),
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
        for seed in 1000..1010 {
            append_lease(evidence, "running", seed);
            append_attempt(evidence, "appended", seed, json!({ "failed": "disk error" }));
        }
    }),
    (Quarantine, |evidence| append_faulty_worker(evidence, true)),
    (Mismatch, append_uploaded_failure),
    (Replay, |evidence| {
        for Campaign { status, .. } in &mut evidence.campaigns {
            (status["state"], status["canary_bundle_key"]) = ("stopped".into(), Value::Null);
        }
    }),
    (Fairness, |evidence| {
        // Seed 999 waits for 100 s, while higher seeds run. An unanswered exchange is too old to explain that.
        let id = evidence.campaigns[0].id;
        let start_ms = evidence.calls.iter().filter_map(|call| Some(call.response.as_ref()?.time_ms)).max().unwrap();
        append_exchange(evidence, json!([]), json!([]));
        evidence.calls.last_mut().unwrap().response = None;
        for (index, seed) in (0..).zip((1000..1020).chain([999])) {
            for leases in [json!([]), json!([{ "id": { "submission_id": id, "seed": seed, "fencing_token": index } }])]
            {
                append_exchange(evidence, json!([]), leases);
                evidence.calls.last_mut().unwrap().response.as_mut().unwrap().time_ms =
                    start_ms + 61_000 + 5000 * index;
            }
        }
    }),
    (WorkerName, |evidence| {
        (0..3).for_each(|_| append_exchange(evidence, json!([]), json!([])));
        evidence.calls.last_mut().unwrap().request.body["instance_id"] = 1.into();
    }),
];

/// The controls of some corruptions. Each must keep the promise beside it.
const VALID_EDITS: &[Corruption] = &[
    (Mismatch, append_conflict),
    (ExitCode, append_conflict),
    (Mismatch, |evidence| {
        append_late_pass(evidence);
        for campaign in &mut evidence.campaigns {
            campaign.status["quarantined_workers"] = create_quarantine("appended");
        }
    }),
    (Quarantine, |evidence| {
        append_rerun(evidence, |_| {});
        append_retries(evidence, "appended");
    }),
    (Quarantine, |evidence| append_contradicted_worker(evidence, 0, true)),
    (Quarantine, |evidence| append_faulty_worker(evidence, false)),
    (Mismatch, |evidence| {
        append_uploaded_failure(evidence);
        show_conflict(evidence, PASSING_SEED);
    }),
];

pub fn assert_corruptions_are_detected(original: &Evidence) {
    let undetected =
        Vec::from_iter(CORRUPTIONS.iter().enumerate().filter_map(|(index, (expected, corrupt_evidence))| {
            let mut evidence = original.clone();
            corrupt_evidence(&mut evidence);
            let violations = find_violations(&evidence).unwrap();
            let is_detected = violations.iter().any(|violation| violation.promise == *expected);
            (!is_detected).then_some((index, expected, violations))
        }));
    assert!(undetected.is_empty(), "the corruptions with these indexes must violate their promises: {undetected:#?}");
    // The first lease of a straggler stays current beside its duplicate, and 9 failed attempts need no quarantine.
    let mut evidence = original.clone();
    append_leases(&mut evidence, &[1, 2], &[1]);
    append_attempts(&mut evidence, 9, json!({ "failed": "disk error" }));
    let violations = find_violations(&evidence).unwrap();
    assert!(violations.is_empty(), "{violations:#?}");
    for (index, (promise, edit_evidence)) in VALID_EDITS.iter().enumerate() {
        let mut evidence = original.clone();
        edit_evidence(&mut evidence);
        let violations = find_violations(&evidence).unwrap();
        assert!(violations.iter().all(|violation| violation.promise != *promise), "edit {index}: {violations:#?}");
    }
    // A worker may send the outcome in its lease, unchanged or as the first execution of a mismatch.
    for edit_verdict in [|_| {}, |verdict| set_mismatch(verdict, "appended")] as [fn(&mut Value); 2] {
        let mut evidence = original.clone();
        append_rerun(&mut evidence, edit_verdict);
        let violations = find_violations(&evidence).unwrap();
        assert!(violations.iter().all(|violation| violation.promise != Determinism), "{violations:#?}");
    }
}

fn get_failure(evidence: &mut Evidence) -> &mut Value {
    evidence.campaigns[0].verdicts.iter_mut().find(|verdict| verdict["seed"] == FAILING_SEED).unwrap()
}

fn abandon_failing_seed(evidence: &mut Evidence, reason: &str) {
    evidence.campaigns[0].verdicts.retain(|verdict| verdict["seed"] != FAILING_SEED);
    evidence.campaigns[0].status["abandoned_seeds"] = json!([{ "seed": FAILING_SEED, "reason": reason }]);
}

fn get_lines(evidence: &mut Evidence) -> &mut Vec<Value> {
    evidence.client_outputs.values_mut().next().unwrap()
}

/// Returns the pairs of lease ID and result that workers sent.
fn list_results(evidence: &mut Evidence) -> impl Iterator<Item = &mut Value> {
    evidence.calls.iter_mut().filter_map(|call| call.request.body.get_mut("results")?.as_array_mut()).flatten()
}

fn get_sent_failure(evidence: &mut Evidence) -> &mut Value {
    let verdict = get_failure(evidence).clone();
    list_results(evidence).find(|pair| pair[1]["verdict"] == verdict).unwrap()
}

fn find_success<'a>(evidence: &'a mut Evidence, method: &str, path: &str) -> &'a mut Call {
    evidence.calls.iter_mut().find(|call| call.match_success(method, path).is_some()).unwrap()
}

fn get_status(evidence: &mut Evidence) -> &mut Value {
    let path = format!("/api/campaigns/{}", evidence.campaigns[0].id);
    &mut find_success(evidence, "GET", &path).response.as_mut().unwrap().body
}

/// Appends a copy of the first successful call with `request_line`, with other bodies.
fn append_call(evidence: &mut Evidence, request_line: &str, request_body: Value, response_body: Value) {
    let (method, path) = request_line.split_once(' ').unwrap();
    let mut call = find_success(evidence, method, path).clone();
    let (index, response) = (2 * evidence.calls.len(), call.response.as_mut().unwrap());
    (call.request.index, call.request.body) = (index, request_body);
    (response.index, response.body) = (index + 1, response_body);
    evidence.calls.push(call);
}

fn append_exchange(evidence: &mut Evidence, results: Value, leases: Value) {
    let request = json!({ "worker": "appended", "results": results, "requested_lease_count": 1, "prefetch_count": 0 });
    let response = json!({ "leases": leases, "stale_leases": [], "lease_duration": { "secs": 30, "nanos": 0 } });
    append_call(evidence, "POST /api/exchange", request, response);
}

/// Appends a pass of the failing seed, on a lease that has ended.
fn append_late_pass(evidence: &mut Evidence) {
    let mut pair = get_sent_failure(evidence).clone();
    pair[1]["verdict"]["outcome"]["failure"] = Value::Null;
    append_exchange(evidence, json!([pair]), json!([]));
    evidence.calls.last_mut().unwrap().response.as_mut().unwrap().body["stale_leases"] = json!([pair[0]]);
}

/// Appends a late pass after all clients have exited, and shows its mismatch.
fn append_conflict(evidence: &mut Evidence) {
    append_late_pass(evidence);
    show_conflict(evidence, FAILING_SEED);
}

/// Appends the acknowledged upload of a failure of a seed that has passed, without a result.
fn append_uploaded_failure(evidence: &mut Evidence) {
    let lease_id = get_sent_failure(evidence)[0].clone();
    let is_upload = |call: &&Call| call.request.uploaded_failure["lease_id"]["seed"] == FAILING_SEED;
    let target =
        evidence.calls.iter().filter(is_upload).find(|call| call.match_success("PUT", &call.request.target).is_some());
    let request_line = format!("PUT {}", target.unwrap().request.target);
    append_call(evidence, &request_line, Value::Null, Value::Null);
    let failure = &mut evidence.calls.last_mut().unwrap().request.uploaded_failure;
    failure["lease_id"] = lease_id;
    failure["lease_id"]["seed"] = PASSING_SEED.into();
}

fn show_conflict(evidence: &mut Evidence, seed: u64) {
    let conflicts = json!([{ "seed": seed, "bundle_key": get_failure(evidence)["bundle_key"] }]);
    let shared_id = evidence.campaigns[0].shared_id;
    for campaign in evidence.campaigns.iter_mut().filter(|campaign| campaign.shared_id == shared_id) {
        campaign.status["verdict_conflicts"] = conflicts.clone();
    }
}

fn append_client_read(evidence: &mut Evidence, status: Value) {
    append_call(evidence, &format!("GET /api/campaigns/{}", evidence.campaigns[0].id), Value::Null, status);
    evidence.calls.last_mut().unwrap().request.client = Some("client-0".into());
}

fn create_quarantine(worker: &str) -> Value {
    json!([{ "worker": worker, "last_error": "two executions of the seed differ: ..." }])
}

fn append_worker_exchange(evidence: &mut Evidence, worker: &str, results: Value, leases: Value) {
    append_exchange(evidence, results, leases);
    evidence.calls.last_mut().unwrap().request.body["worker"] = worker.into();
}

/// Leases `seed` of the first campaign to `worker`, and returns the lease's ID.
fn append_lease(evidence: &mut Evidence, worker: &str, seed: u64) -> Value {
    let id = json!({ "submission_id": evidence.campaigns[0].id, "seed": seed, "fencing_token": evidence.calls.len() });
    append_worker_exchange(evidence, worker, json!([]), json!([{ "id": id }]));
    id
}

/// Leases `seed` of the first campaign to `worker`, and ends that lease with `result`.
fn append_attempt(evidence: &mut Evidence, worker: &str, seed: u64, result: Value) {
    let id = append_lease(evidence, worker, seed);
    append_worker_exchange(evidence, worker, json!([[id, result]]), json!([]));
}

/// Lets `worker` fail on ten seeds, each of which has failed on another worker first.
fn append_retries(evidence: &mut Evidence, worker: &str) {
    for seed in 1000..1010 {
        for worker in [&format!("first-{seed}"), worker] {
            append_attempt(evidence, worker, seed, json!({ "failed": "disk error" }));
        }
    }
}

/// Quarantines a worker after eleven comparisons, of which only that with `confirmation_index` is no mismatch.
/// The two other workers have one base name. They either alternate, if they `are_concurrent`, or one follows the other.
fn append_contradicted_worker(evidence: &mut Evidence, confirmation_index: u64, are_concurrent: bool) {
    for index in 0..11 {
        let other_worker = format!("other-{:08}", if are_concurrent { index % 2 } else { index / 6 });
        append_lease(evidence, &other_worker, 2000 + index);
        let mut verdict = json!({ "outcome": { "worker": other_worker }, "compared_worker": "appended" });
        if index != confirmation_index {
            set_mismatch(&mut verdict, "appended");
        }
        append_attempt(evidence, "appended", 1000 + index, json!({ "verdict": verdict }));
    }
    evidence.nondeterministic_test = evidence.campaigns[0].spec["test"].as_str().map(String::from);
    evidence.campaigns[0].status["quarantined_workers"] = create_quarantine("appended");
}

/// Like [`append_contradicted_worker`], for a faulty worker that ten consecutive mismatches do not quarantine.
fn append_faulty_worker(evidence: &mut Evidence, are_concurrent: bool) {
    let quarantined_workers = evidence.campaigns[0].status["quarantined_workers"].clone();
    append_contradicted_worker(evidence, 0, are_concurrent);
    evidence.campaigns[0].status["quarantined_workers"] = quarantined_workers;
    evidence.faulty_workers.push("appended".into());
}

fn accept_failure_twice(evidence: &mut Evidence) {
    let pair = get_sent_failure(evidence).clone();
    append_exchange(evidence, json!([pair, pair]), json!([]));
}

fn append_leases(evidence: &mut Evidence, granted_tokens: &[i64], accepted_tokens: &[i64]) {
    let id = evidence.campaigns[0].id;
    let create_id = |token| json!({ "submission_id": id, "seed": u64::MAX, "fencing_token": token });
    for token in granted_tokens {
        append_exchange(evidence, json!([]), json!([{ "id": create_id(token), "concurrent_tokens": [token - 1] }]));
    }
    for token in accepted_tokens {
        append_exchange(evidence, json!([[create_id(token), "released"]]), json!([]));
    }
}

/// Appends a faulty worker's provisional outcome, and another worker's verdict with that outcome after `edit_verdict`.
fn append_rerun(evidence: &mut Evidence, edit_verdict: fn(&mut Value)) {
    evidence.faulty_workers.push("faulty".into());
    let id = evidence.campaigns[0].id;
    let create_id = |token| json!({ "submission_id": id, "seed": u64::MAX, "fencing_token": token });
    let mut result = json!({ "outcome": { "worker": "faulty", "trace_hash": "0", "failure": null } });
    append_exchange(evidence, json!([[create_id(1), { "provisional": result }]]), json!([]));
    evidence.calls.last_mut().unwrap().request.body["worker"] = "faulty".into();
    append_exchange(evidence, json!([]), json!([{ "id": create_id(2), "provisional_outcome": result }]));
    edit_verdict(&mut result);
    append_exchange(evidence, json!([[create_id(2), { "verdict": result }]]), json!([]));
}

fn set_mismatch(verdict: &mut Value, compared_worker: &str) {
    verdict["outcome"]["failure"] = json!({ "kind": "nondeterminism" });
    verdict["compared_worker"] = compared_worker.into();
}

/// Leases `seed_count` further seeds of the first campaign one at a time, and then ends each with `result`.
fn append_attempts(evidence: &mut Evidence, seed_count: u64, result: Value) {
    let id = evidence.campaigns[0].id;
    let ids = (0..seed_count).map(|offset| json!({ "submission_id": id, "seed": 1000 + offset, "fencing_token": 1 }));
    ids.clone().for_each(|id| append_exchange(evidence, json!([]), json!([{ "id": id }])));
    ids.for_each(|id| append_exchange(evidence, json!([[id, result]]), json!([])));
}

/// Appends a campaign that gets its first lease only after another campaign got `lease_count`.
fn append_starved_campaign(evidence: &mut Evidence, lease_count: u64) {
    let id = i64::MAX;
    evidence.campaigns.push(Campaign { id, shared_id: id, ..evidence.campaigns[0].clone() });
    append_call(evidence, "POST /api/campaigns", Value::Null, json!({ "submission": { "id": id } }));
    append_attempts(evidence, lease_count, "released".into());
    append_exchange(evidence, json!([]), json!([{ "id": { "submission_id": id, "seed": 0, "fencing_token": 1 } }]));
}

fn delay_uploads(evidence: &mut Evidence, path_prefix: &str) {
    let calls = evidence.calls.iter_mut().filter(|call| call.request.target.starts_with(path_prefix));
    calls.filter_map(|call| call.response.as_mut()).for_each(|response| response.index = usize::MAX);
}
