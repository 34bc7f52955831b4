//! Each corruption of evidence with a complete diagnosis must give the violation beside it.

use super::edits::*;
use relaysim_farm_check::Promise::{self, *};
use relaysim_farm_check::{Campaign, Evidence, HeldLease, LeaseId, find_violations};
use serde_json::{Value, json};

/// The promise, a part of the violation's message, and the corruption.
type Corruption = (Promise, &'static str, fn(&mut Evidence));

const CORRUPTIONS: &[Corruption] = &[
    (Diagnosis, "has no diagnosis of", |evidence| evidence.diagnoses.clear()),
    (Diagnosis, "has no diagnosis of", |evidence| {
        get_diagnosis(evidence)["subject"]["cause"]["location"] = "a:1".into()
    }),
    (Diagnosis, "diagnoses, expected at most 0", |evidence| {
        evidence.history.calls.retain(|call| !call.request.target.ends_with("/diagnose"));
    }),
    (Diagnosis, "without a cause", |evidence| get_diagnosis(evidence)["state"] = "active".into()),
    (Diagnosis, "without a cause", |evidence| get_diagnosis(evidence)["state"] = "failed".into()),
    (Diagnosis, "has the cause of", |evidence| _ = copy_diagnosis(evidence)),
    (Diagnosis, "has the cause of", |evidence| {
        let id = append_campaign(evidence, 1).id;
        copy_diagnosis(evidence)["subject"]["campaign"]["campaign_id"] = id.into();
    }),
    (Diagnosis, "no current update", |evidence| get_diagnosis(evidence)["findings"]["notes"] = json!(["edited"])),
    (Diagnosis, "no current update", |evidence| append_active_read(evidence, Value::Null)),
    (Diagnosis, "no current update", |evidence| {
        let path = format!("/api/diagnoses/{}/findings", get_diagnosis(evidence)["id"]);
        let update = evidence.history.calls.iter().find(|call| call.request.target == path).unwrap();
        append_active_read(evidence, update.request.body["findings"].clone());
    }),
    (Diagnosis, "no current update", |evidence| {
        // A second complete update must not replace the first.
        let diagnosis = get_diagnosis(evidence);
        diagnosis["findings"]["notes"] = json!(["edited"]);
        let update = json!({ "findings": diagnosis["findings"], "is_complete": true });
        let request_line = format!("PUT /api/diagnoses/{}/findings", diagnosis["id"]);
        append_call(evidence, &request_line, (update, Value::Null));
    }),
    (Diagnosis, "faults, expected at most", |evidence| {
        get_diagnosis(evidence)["findings"]["schedule"]["faults"] = json!([{}])
    }),
    (Retention, "diagnosis", |evidence| evidence.diagnoses.values_mut().for_each(|diagnosis| *diagnosis = None)),
    (Retention, "diagnosis", |evidence| {
        append_prune(evidence);
        evidence.history.calls.retain(|call| call.request.body["is_complete"] != true);
        list_leases(evidence).for_each(|lease| lease.options.shard_count = 1);
    }),
    (Diagnosis, "no list has the results", |evidence| append_recheck(evidence)["is_complete"] = false.into()),
    (Diagnosis, "no list has the results", |evidence| append_recheck(evidence)["pass_count"] = 100_000.into()),
    (Diagnosis, "no list has the results", |evidence| append_recheck(evidence)["other_failure_count"] = 100_000.into()),
    (DiagnosisShare, "the rechecks of", |evidence| append_recheck(evidence)["trial_count"] = 201.into()),
    (SaveOrder, ".bundle", |evidence| {
        let prefix = format!("/bundles/failures/{}/", get_diagnosis(evidence)["id"]);
        delay_uploads(evidence, &prefix);
    }),
    (SaveOrder, ".pcapng", |evidence| delay_uploads(evidence, "/api/diagnoses/")),
    (Replay, "the download of build", |evidence| get_diagnosis(evidence)["subject"]["build_id"] = "0".into()),
    (Replay, "the download of", |evidence| corrupt_download(evidence, "/findings/bundle_key")),
    (Replay, "differs from its upload", |evidence| corrupt_download(evidence, "/findings/capture/key")),
    (Replay, "no uploaded bundle of its seed", |evidence| corrupt_download(evidence, "/original_key")),
    (Replay, "the replay of", |evidence| get_diagnosis(evidence)["subject"]["cause"]["location"] = "a:1".into()),
    (Provenance, "no worker sent", |evidence| {
        let mut lists = evidence.trial_lists.iter().filter(|list| list.is_background());
        let verdict = lists.find_map(|list| list.verdicts.first()).unwrap().clone();
        *evidence.campaigns[0].verdicts.iter_mut().find(|own| own.seed == verdict.seed).unwrap() = verdict.clone();
    }),
    (Completeness, "abandoned_seeds", |evidence| {
        let id = get_list(evidence, true).id;
        // A job is abandoned only after five leases.
        let responses = evidence.history.exchanges.iter_mut().flat_map(|call| &mut call.response);
        responses.for_each(|response| response.body.leases.retain(|lease| lease.campaign_id != id));
        (0..4).for_each(|_| _ = append_list_lease(evidence, true));
        let job = get_list(evidence, true);
        (job.verdicts, job.status["abandoned_seeds"]) = (Vec::new(), json!([{ "seed": 0 }]));
    }),
    (Idempotency, "no request of its own", |evidence| evidence.diagnoses.clear()),
    (Idempotency, "no request of its own", |evidence| {
        evidence.history.calls.retain(|call| call.request.target != "/api/trials")
    }),
    (Idempotency, "no request of its own", |evidence| get_list(evidence, false).status["command_id"] = 1.into()),
    (DiagnosisShare, "beside an active campaign", |evidence| append_concurrent_trials(evidence, 2)),
    (DiagnosisShare, "a second diagnosis", append_concurrent_jobs),
];

/// The controls of some corruptions. None may give its violation.
const VALID_EDITS: &[Corruption] = &[
    (Retention, "", append_prune),
    (Diagnosis, "", |evidence| _ = append_recheck(evidence)),
    (DiagnosisShare, "", |evidence| append_recheck(evidence)["trial_count"] = 200.into()),
    (DiagnosisShare, "", |evidence| append_concurrent_trials(evidence, 1)),
];

pub fn assert_corruptions_are_detected(original: &Evidence) {
    let has_violation = |(promise, text, edit_evidence): &Corruption| {
        let mut evidence = original.clone();
        edit_evidence(&mut evidence);
        let violations = find_violations(&evidence).unwrap();
        violations.iter().any(|violation| violation.promise == *promise && violation.message.contains(text))
    };
    let indexes = [(CORRUPTIONS, true), (VALID_EDITS, false)].map(|(edits, expects_violation)| {
        Vec::from_iter((0..edits.len()).filter(|index| has_violation(&edits[*index]) != expects_violation))
    });
    assert!(indexes.iter().all(Vec::is_empty), "undetected corruptions, and rejected valid edits: {indexes:?}");
}

fn get_diagnosis(evidence: &mut Evidence) -> &mut Value {
    evidence.diagnoses.values_mut().flatten().next().unwrap()
}

fn copy_diagnosis(evidence: &mut Evidence) -> &mut Value {
    let diagnosis = get_diagnosis(evidence).clone();
    evidence.diagnoses.entry(i64::MAX).or_default().insert(diagnosis)
}

/// Returns the first job of a diagnosis, or its first list of trials.
fn get_list(evidence: &mut Evidence, is_job: bool) -> &mut Campaign {
    let mut lists = evidence.trial_lists.iter_mut().filter(|list| list.is_background());
    lists.find(|list| list.get_diagnosis_id().is_some() == is_job).unwrap()
}

fn append_active_read(evidence: &mut Evidence, findings: Value) {
    let request_line = format!("GET /api/diagnoses/{}", get_diagnosis(evidence)["id"]);
    append_call(evidence, &request_line, (Value::Null, json!({ "state": "active", "findings": findings })));
}

fn corrupt_download(evidence: &mut Evidence, key_pointer: &str) {
    let key = get_diagnosis(evidence).pointer(key_pointer).unwrap().as_str().unwrap().to_owned();
    evidence.bundle_digests.insert(key, Ok("0".into()));
}

/// Leases the first index of [`get_list`].
fn append_list_lease(evidence: &mut Evidence, is_job: bool) -> LeaseId {
    let Campaign { id, result_set_id, .. } = *get_list(evidence, is_job);
    let lease = append_lease(evidence, WORKER, 0);
    (lease.campaign_id, lease.id.result_set_id) = (id, result_set_id);
    (lease.options.shard_count, lease.options.verification_rate) = (u32::from(!is_job), None);
    lease.id
}

/// Gives a diagnosis `core_count` cores of fewer than 16, while a campaign is active.
fn append_concurrent_trials(evidence: &mut Evidence, core_count: usize) {
    append_campaign(evidence, 1);
    let ids = Vec::from_iter((0..core_count).map(|_| append_list_lease(evidence, false)));
    ids.into_iter().for_each(|id| _ = append_result(evidence, WORKER, (id, 0), create_error()));
    append_lease_of_last_campaign(evidence, 0);
}

fn append_concurrent_jobs(evidence: &mut Evidence) {
    let [id, _] = [(); 2].map(|()| append_list_lease(evidence, true));
    evidence.history.exchanges.last_mut().unwrap().request.body.held_leases.push(HeldLease { id });
    append_result(evidence, WORKER, (id, 0), create_error());
}

/// Appends a prune of failures, which deletes every diagnosis.
fn append_prune(evidence: &mut Evidence) {
    append_call(evidence, "POST /api/prune", (json!({ "keeps_failures": false }), Value::Null));
    evidence.diagnoses.values_mut().for_each(|diagnosis| *diagnosis = None);
}

/// Gives the first campaign a recheck with the results of [`get_list`].
fn append_recheck(evidence: &mut Evidence) -> &mut Value {
    let Campaign { spec, seeds, verdicts, .. } = get_list(evidence, false).clone();
    let failure_count = verdicts.iter().filter(|verdict| verdict.outcome.summary.failure.is_some()).count();
    evidence.rechecks.push_mut(json!({
        "campaign": { "campaign_id": evidence.campaigns[0].id, "build_id": spec["build_id"] },
        "is_complete": true, "trial_count": seeds.count(), "run_count": verdicts.len(),
        "failure_count": failure_count, "pass_count": verdicts.len() - failure_count,
    }))
}
