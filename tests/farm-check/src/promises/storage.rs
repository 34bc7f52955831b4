//! Builds and bundles: saved before they are named, and unchanged afterwards.

use super::executions::parse_divergent_hashes;
use super::{Promise, Violations};
use crate::Evidence;
use crate::leases::SeedHistories;
use itertools::Itertools;
use serde_json::Value;
use std::collections::HashMap;

/// The response index and the body's digest of each acknowledged upload, by path.
type Uploads<'a> = HashMap<&'a str, Vec<(usize, &'a Value)>>;

pub(super) fn check_objects(evidence: &Evidence, histories: &SeedHistories, violations: &mut Violations) {
    let calls = evidence.calls.iter().filter_map(|call| call.match_success("PUT", &call.request.target));
    let uploads = calls.map(|(request, response)| (&*request.target, (response.index, &request.body))).into_group_map();
    check_save_order(evidence, histories, &uploads, violations);
    for campaign in evidence.campaigns.iter().filter(|campaign| !campaign.is_removed) {
        let build_id = campaign.spec["build_id"].as_str().unwrap_or_default();
        let digest = evidence.build_digests.get(build_id);
        violations.check_promise(Promise::Replay, digest == Some(&Ok(build_id.to_owned())), || {
            format!("the download of build {build_id} gave {digest:?}")
        });
        let mut canary_reports = histories.get(&(-campaign.id, 0)).into_iter().flat_map(|history| &history.reports);
        let canary_outcome = canary_reports.clone().filter_map(|report| report.get_outcome()).next();
        let canary = canary_outcome.map(|outcome| (&campaign.status["canary_bundle_key"], outcome));
        // A campaign that ends early can do so between the two executions of its canary.
        let is_decided =
            canary_reports.any(|report| report.result["verdict"].is_object() && report.acceptance_index.is_some());
        let canary = canary.filter(|(key, _)| is_decided || key.is_string() || campaign.status["state"] == "finished");
        let verdicts = campaign.verdicts.iter().map(|verdict| (&verdict["bundle_key"], &verdict["outcome"]));
        for (key, outcome) in verdicts.filter(|(_, outcome)| !outcome["failure"].is_null()).chain(canary) {
            let is_deterministic = *key == campaign.status["canary_bundle_key"]
                || campaign.spec["test"].as_str() != evidence.nondeterministic_test.as_deref();
            let expected = list_expected_replay_texts(outcome, is_deterministic);
            check_replay(evidence, &uploads, key.as_str().unwrap_or_default(), &expected, violations);
        }
    }
}

pub(super) fn check_removals(evidence: &Evidence, violations: &mut Violations) {
    let requests = evidence.calls.iter().map(|call| &call.request).filter(|request| request.target == "/api/prune");
    for campaign in evidence.campaigns.iter().filter(|campaign| campaign.is_removed) {
        let has_failure = campaign.verdicts.iter().any(|verdict| !verdict["outcome"]["failure"].is_null())
            || campaign.list_conflicts().next().is_some()
            || campaign.list_abandoned_seeds().any(|entry| entry["unconfirmed_failure"].is_object());
        let is_requested = requests.clone().any(|request| !has_failure || request.body["keeps_failures"] == false);
        violations.check_promise(Promise::Retention, is_requested, || {
            format!("campaign {} is missing, and no request pruned it", campaign.id)
        });
    }
}

fn check_save_order(evidence: &Evidence, histories: &SeedHistories, uploads: &Uploads, violations: &mut Violations) {
    let mut check_upload = |prefix: &str, name: &Value, request_index: usize| {
        let path = format!("{prefix}{}", name.as_str().unwrap_or_default());
        let is_saved = uploads.get(&*path).into_iter().flatten().any(|(index, _)| *index < request_index);
        violations.check_promise(Promise::SaveOrder, is_saved, || {
            format!("request {request_index} precedes every acknowledged upload of {path}")
        });
    };
    for (request, _) in evidence.calls.iter().filter_map(|call| call.match_success("POST", "/api/campaigns")) {
        check_upload("/api/builds/", &request.body["spec"]["build_id"], request.index);
    }
    for report in histories.values().flat_map(|history| &history.reports) {
        let failure = report.result.get("verdict").filter(|verdict| !verdict["outcome"]["failure"].is_null());
        if let Some(result) = failure.or(report.result.get("provisional")) {
            check_upload("/bundles/", &result["bundle_key"], report.request_index);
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
    let uploaded_digests = uploads.filter_map(|(_, digest)| digest.as_str()).dedup().collect_vec();
    let digest = download.and_then(|result| result.as_deref().ok()).filter(|digest| uploaded_digests == [*digest]);
    violations.check_promise(Promise::Replay, digest.is_some(), || {
        format!("the download of {key:?} gave {download:?}, expected {uploaded_digests:?}")
    });
    if let Some(digest) = digest {
        let output = evidence.replay_outputs.get(digest);
        let is_match = matches!(output, Some(Ok(text)) if expected.iter().any(|parts| parts.iter().all(|part| text.contains(part))));
        violations.check_promise(Promise::Replay, is_match, || {
            format!("the replay of {key} gave {output:?}, expected one of {expected:?}")
        });
    }
}

/// Returns the parts of each acceptable output.
fn list_expected_replay_texts(outcome: &Value, is_deterministic: bool) -> Vec<Vec<String>> {
    let hash = outcome["trace_hash"].as_str().unwrap_or("null");
    let matching = vec!["exit status: 0".into(), format!("matched the record: trace hash {hash}")];
    match parse_divergent_hashes(outcome) {
        Some((first, second)) => {
            vec![["exit status: 3", "records two executions", first, second].map(String::from).into()]
        }
        // Two executions can agree by chance, and the replay still differ.
        None if !is_deterministic => vec![matching, vec!["exit status: 3".into(), format!("hash {hash}")]],
        None => vec![matching],
    }
}
