//! Builds and bundles: saved before they are named, and unchanged afterwards.

use super::trials::MAX_ATTEMPT_COUNT;
use super::{Promise, Violations};
use crate::index::{Acceptance, Index};
use crate::{Call, Evidence, Name, Summary};
use itertools::Itertools;
use serde_json::Value;
use std::collections::HashMap;

/// The response index and the body's digest of each acknowledged upload, by path.
type Uploads<'a> = HashMap<&'a str, Vec<(usize, Name)>>;

pub(super) fn check_objects(index: &Index, violations: &mut Violations) {
    let evidence = index.evidence;
    // If the response to the upload of a failure is lost, the first lease that names its bundle acknowledges it.
    // The response to a repeated request can name executions that the first one lacked.
    let responses = evidence.history.exchanges.iter().flat_map(|call| &call.response);
    let leased_keys = responses.flat_map(|response| {
        let executions = response.body.leases.iter().flat_map(|lease| lease.executions.values().flatten());
        executions.filter_map(|execution| Some((execution.bundle_key?, response.index)))
    });
    let grant_indexes = leased_keys.into_grouping_map().min();
    let uploads = evidence.history.uploads.iter().filter_map(|Call { request, response }| {
        let grant_index = request.body.1.as_ref().and_then(|failure| grant_indexes.get(&failure.execution.bundle_key?));
        let response_index = response.as_ref().map(|response| &response.index);
        let indexes = response_index.into_iter().chain(grant_index.filter(|index| **index > request.index));
        Some((&*request.target, (*indexes.min()?, request.body.0)))
    });
    let uploads = uploads.into_group_map();
    check_save_order(index, &uploads, violations);
    check_downloads(evidence, violations);
    for diagnosis in evidence.diagnoses.values().flatten() {
        check_diagnosis_objects(index, &uploads, diagnosis, violations);
    }
    for campaign in evidence.campaigns.iter().filter(|campaign| !campaign.is_removed) {
        check_build(evidence, &campaign.spec, violations);
        let (canary_key, canary_results) =
            (campaign.status["canary_bundle_key"].as_str(), index.get_canary(campaign).results);
        // A campaign that ends early can do so between the two executions of its canary.
        let has_canary = canary_key.is_some()
            || campaign.status["state"] == "finished"
            || canary_results
                .iter()
                .any(|result| result.get_verdict().is_some() && result.acceptance == Acceptance::Accepted);
        if let Some(outcome) = canary_results.iter().find_map(|result| result.get_outcome()).filter(|_| has_canary) {
            let expected = list_expected_replay_texts(&outcome.summary, true);
            check_replay(evidence, &uploads, canary_key.unwrap_or_default(), &expected, violations);
        }
        for verdict in campaign.verdicts.iter().filter(|verdict| verdict.is_failure()) {
            let expected = list_expected_replay_texts(&verdict.outcome.summary, evidence.is_deterministic(campaign));
            check_replay(evidence, &uploads, &verdict.bundle_key.unwrap_or_default(), &expected, violations);
        }
    }
}

/// Checks the build, the bundles and the capture of a diagnosis, and that all findings named only saved objects.
fn check_diagnosis_objects(index: &Index, uploads: &Uploads, diagnosis: &Value, violations: &mut Violations) {
    let (evidence, id, subject) = (index.evidence, &diagnosis["id"], &diagnosis["subject"]);
    check_build(evidence, subject, violations);
    let capture_path = format!("/api/diagnoses/{id}/capture");
    let captures = evidence.history.uploads.iter().filter_map(|call| call.match_success("PUT", &capture_path));
    let find_capture = |key: &Value| {
        captures.clone().filter(|(_, response)| response.body == *key).min_by_key(|(_, response)| response.index)
    };
    for Call { request, .. } in index.get_calls(&format!("/api/diagnoses/{id}/findings")) {
        let findings = &request.body["findings"];
        let path = format!("/bundles/{}", findings["bundle_key"].as_str().unwrap_or_default());
        check_upload(uploads, &path, request.index, violations);
        let key = &findings["capture"]["key"];
        let is_saved = key.is_null() || find_capture(key).is_some_and(|(_, response)| response.index < request.index);
        violations.check_promise(Promise::SaveOrder, is_saved, || {
            format!("request {} precedes every acknowledged upload of {key}", request.index)
        });
    }
    if let Some(key) = diagnosis["findings"]["bundle_key"].as_str() {
        let cause = &subject["cause"];
        let expected = match cause["kind"].as_str() {
            Some("nondeterminism") => vec!["exit status: 3"],
            _ => ["exit status: 0", "matched the record"].into_iter().chain(cause["location"].as_str()).collect(),
        };
        check_replay(evidence, uploads, key, &[expected.into_iter().map(String::from).collect()], violations);
    }
    let get_digest = |key: &Value| evidence.bundle_digests.get(key.as_str()?)?.as_deref().ok();
    let key = &diagnosis["findings"]["capture"]["key"];
    let is_intact =
        key.is_null() || find_capture(key).is_some_and(|(request, _)| get_digest(key) == Some(&*request.body.0));
    violations.check_promise(Promise::Replay, is_intact, || format!("the download of {key} differs from its upload"));

    // The coordinator copies the bundle of a verdict, or that of `farm upload`.
    let failures = evidence.history.uploads.iter().map(|call| (&call.request.target, &*call.request.body.0));
    let seed_infix = format!("-{}-", subject["seed"]);
    let failures = failures.filter(|(target, _)| target.contains(&seed_infix)).map(|(_, digest)| digest);
    let uploaded_failures = index.get_calls("/api/diagnoses").iter().filter_map(|call| call.request.body.as_str());
    let key = &diagnosis["original_key"];
    let is_intact = get_digest(key).is_some_and(|digest| failures.chain(uploaded_failures).contains(&digest));
    violations.check_promise(Promise::Replay, is_intact, || {
        format!("the download of {key} is no uploaded bundle of its seed")
    });
}

/// Checks the bundles that clients and workers got during the faults.
fn check_downloads(evidence: &Evidence, violations: &mut Violations) {
    let uploads = evidence.history.uploads.iter().map(|call| (&call.request.target, call.request.body.0));
    let digests = uploads.filter(|(path, _)| path.starts_with("/bundles/")).into_group_map();
    for Call { request, response } in &evidence.history.calls {
        let Some((response, digests)) = response.as_ref().zip(digests.get(&request.target)) else { continue };
        violations.check_promise(Promise::Replay, digests.iter().any(|digest| response.body == **digest), || {
            format!("response {} differs from every upload of {}", response.index, request.target)
        });
    }
}

fn check_build(evidence: &Evidence, spec: &Value, violations: &mut Violations) {
    let build_id = spec["build_id"].as_str().unwrap_or_default();
    let digest = evidence.build_digests.get(build_id);
    violations.check_promise(Promise::Replay, digest == Some(&Ok(build_id.to_owned())), || {
        format!("the download of build {build_id} gave {digest:?}")
    });
}

pub(super) fn check_removals(index: &Index, violations: &mut Violations) {
    let evidence = index.evidence;
    let requests = evidence.history.calls.iter().map(|call| &call.request);
    let requests = requests.filter(|request| request.target == "/api/prune").collect_vec();
    for campaign in evidence.campaigns.iter().filter(|campaign| campaign.is_removed) {
        let has_failure = campaign.verdicts.iter().any(|verdict| verdict.is_failure())
            || campaign.list_conflicts().next().is_some()
            || campaign.list_abandoned_seeds().any(|entry| entry["unconfirmed_failure"].is_object());
        let is_requested = requests.iter().any(|request| !has_failure || request.body["keeps_failures"] == false);
        violations.check_promise(Promise::Retention, is_requested, || {
            format!("campaign {} is missing, and no request pruned it", campaign.id)
        });
    }
    let includes_failures = requests.iter().any(|request| request.body["keeps_failures"] == false);
    for (&id, _) in evidence.diagnoses.iter().filter(|(_, diagnosis)| diagnosis.is_none()) {
        let mut updates = index.get_calls(&format!("/api/diagnoses/{id}/findings")).iter();
        // The prune has also deleted its job, so that can be any with five leases.
        let can_have_ended = updates.any(|call| call.request.body["is_complete"] == true)
            || !index.get_cancellations(id).is_empty()
            || index.result_sets.values().any(|set| {
                set.grants.iter().filter(|grant| grant.lease.options.shard_count == 0).count() >= MAX_ATTEMPT_COUNT
            });
        violations.check_promise(Promise::Retention, includes_failures && can_have_ended, || {
            format!("diagnosis {id} is missing, although it was active or no request pruned failures")
        });
    }
}

fn check_upload(uploads: &Uploads, path: &str, request_index: usize, violations: &mut Violations) {
    let is_saved = uploads.get(path).into_iter().flatten().any(|(index, _)| *index < request_index);
    violations.check_promise(Promise::SaveOrder, is_saved, || {
        format!("request {request_index} precedes every acknowledged upload of {path}")
    });
}

fn check_save_order(index: &Index, uploads: &Uploads, violations: &mut Violations) {
    for (request, _) in index.evidence.history.list_submissions() {
        let path = format!("/api/builds/{}", request.body["spec"]["build_id"].as_str().unwrap_or_default());
        check_upload(uploads, &path, request.index, violations);
    }
    let results = index.result_sets.values().flat_map(|result_set| result_set.get_all_results());
    for result in results.filter(|result| result.acceptance != Acceptance::Upload) {
        if result.get_bundle_key().is_some() || result.get_verdict().is_some_and(|verdict| verdict.is_failure()) {
            let path = format!("/bundles/{}", result.get_bundle_key().unwrap_or_default());
            check_upload(uploads, &path, result.send_index, violations);
        }
    }
}

fn check_replay(
    evidence: &Evidence,
    uploads: &Uploads,
    key: &str,
    expected: &[Vec<String>],
    violations: &mut Violations,
) {
    let download = evidence.bundle_digests.get(key);
    let uploads = uploads.get(&*format!("/bundles/{key}")).into_iter().flatten();
    let uploaded_digests = uploads.map(|(_, digest)| &**digest).dedup().collect_vec();
    let digest = download.and_then(|result| result.as_deref().ok()).filter(|digest| uploaded_digests == [*digest]);
    violations.check_promise(Promise::Replay, digest.is_some(), || {
        format!("the download of {key:?} gave {download:?}, expected {uploaded_digests:?}")
    });
    if let Some(digest) = digest.filter(|digest| !evidence.unreplayed_digests.contains(*digest)) {
        let output = evidence.replay_outputs.get(digest);
        let is_match = matches!(output, Some(Ok(text)) if expected.iter().any(|parts| parts.iter().all(|part| text.contains(part))));
        violations.check_promise(Promise::Replay, is_match, || {
            format!("the replay of {key} gave {output:?}, expected one of {expected:?}")
        });
    }
}

/// Returns the parts of each acceptable output.
fn list_expected_replay_texts(summary: &Summary, is_deterministic: bool) -> Vec<Vec<String>> {
    let hash = format!("{:032x}", summary.trace_hash);
    let matching = vec!["exit status: 0".into(), format!("matched the record: trace hash {hash}")];
    match summary.parse_divergent_hashes() {
        Some((first, second)) => {
            vec![["exit status: 3", "records two executions", first, second].map(String::from).into()]
        }
        // Two executions can agree by chance, and the replay still differ.
        None if !is_deterministic => vec![matching, vec!["exit status: 3".into(), format!("hash {hash}")]],
        None => vec![matching],
    }
}
