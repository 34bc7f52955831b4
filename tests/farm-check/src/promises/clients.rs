//! What clients printed and their exit codes, compared with the final state of their campaigns.

use super::mismatches::list_contradictions;
use super::{Promise, Violations};
use crate::index::Index;
use crate::{Campaign, Evidence, History, Line, LineContent, Verdict};
use itertools::Itertools;
use serde_json::Value;
use std::collections::BTreeMap;

pub(super) fn check_clients(index: &Index, violations: &mut Violations) {
    let (evidence, commands) = (index.evidence, list_commands(index.evidence));
    for (path, lines) in &evidence.client_outputs {
        // A line does not name its campaign, so every command whose campaigns have these lines is a candidate.
        let candidates = commands.iter().filter(|campaigns| is_output_of_campaigns(lines, campaigns));
        let client = path.file_name().unwrap_or_default().to_string_lossy();
        let compute_code =
            |campaign: &&Campaign| compute_exit_code(campaign, has_conflict_at_last_read(index, campaign, &client));
        let expected_codes = candidates.map(|campaigns| campaigns.iter().map(compute_code).max()).collect_vec();
        violations.check_promise(Promise::ClientOutput, !expected_codes.is_empty(), || {
            format!("no command has exactly the {} lines of {} as its final result", lines.len(), path.display())
        });
        if let Some(&code) = evidence.exit_codes.get(path).filter(|_| !expected_codes.is_empty()) {
            violations.check_promise(Promise::ExitCode, expected_codes.contains(&Some(code)), || {
                format!("the client of {} exited with {code}, expected {expected_codes:?}", path.display())
            });
        }
    }
}

/// Returns the campaigns of each `run` command in order. `farm attach` can report any single campaign.
fn list_commands(evidence: &Evidence) -> Vec<Vec<&Campaign>> {
    let submissions = evidence.history.list_submissions();
    let pairs =
        submissions.map(|(request, response)| (&request.body["command_id"], &response.body["submission"]["id"]));
    let find_campaign = |id: &Value| evidence.campaigns.iter().find(|campaign| *id == campaign.id);
    let groups = pairs.unique().filter_map(|(command_id, id)| Some((command_id, find_campaign(id)?))).into_group_map();
    let groups = groups.into_values().filter(|campaigns| campaigns.len() > 1);
    groups.chain(evidence.campaigns.iter().map(|campaign| vec![campaign])).collect()
}

fn is_output_of_campaigns(lines: &[Line], campaigns: &[&Campaign]) -> bool {
    let mut lines = lines.iter();
    campaigns.iter().all(|campaign| {
        let abandoned_seeds = campaign.list_abandoned_seeds().filter(|_| campaign.status["state"] != "rejected");
        campaign.verdicts.iter().all(|verdict| lines.next().is_some_and(|line| is_line_of_verdict(line, verdict))) && {
            let get_reason = |line: &Line| match line.content {
                LineContent::NotRun(reason, hash) if campaign.spec["test"] == *line.test => {
                    Some((Some(line.seed), (reason, hash)))
                }
                _ => None,
            };
            let actual = lines.take_while_ref(|line| get_reason(line).is_some()).filter_map(get_reason);
            actual.sorted().eq(abandoned_seeds.map(|entry| (entry["seed"].as_u64(), LineContent::parse_reason(entry))))
        }
    }) && lines.next().is_none()
}

fn is_line_of_verdict(line: &Line, verdict: &Verdict) -> bool {
    let LineContent::Verdict(Verdict { seed, outcome, compared_worker, bundle_key, .. }) = &line.content else {
        return false;
    };
    (*seed, *compared_worker, *bundle_key) == (verdict.seed, verdict.compared_worker, verdict.bundle_key)
        && outcome.is_same_execution(&verdict.outcome)
}

/// The final state decides, unless `client` last read the ended campaign before any contradiction was acknowledged.
fn has_conflict_at_last_read(index: &Index, campaign: &Campaign, client: &str) -> bool {
    let (path, history) = (format!("/api/campaigns/{}", campaign.id), &index.evidence.history);
    let mut reads = history.calls.iter().filter_map(|call| call.match_success("GET", &path));
    campaign.list_conflicts().next().is_some()
        && reads.rfind(|(request, _)| request.client.as_deref() == Some(client)).is_none_or(|(request, response)| {
            let mut contradictions = list_contradictions(index, campaign).flat_map(|(_, results)| results);
            response.body["state"] == "active"
                || has_followed_other_campaign(history, client, response.index)
                || !response.body["verdict_conflicts"][0].is_null()
                || contradictions.any(|result| result.is_committed_before(request.index))
        })
}

/// Returns whether `client` still read an active campaign after `index`. It must then read the earlier ones again.
fn has_followed_other_campaign(history: &History, client: &str, index: usize) -> bool {
    let calls = history.pages.iter().filter(|call| call.request.client.as_deref() == Some(client));
    let mut responses = calls.filter(|call| call.request.index > index).flat_map(|call| &call.response);
    responses.any(|response| !response.body.verdicts.is_empty() && response.body.progress["state"] == "active")
}

fn compute_exit_code(campaign: &Campaign, has_conflict: bool) -> i32 {
    let state = campaign.status["state"].as_str().unwrap_or_default();
    match state {
        "rejected" => 2,
        _ if !["finished", "stopped"].contains(&state)
            || campaign.list_abandoned_seeds().any(|entry| entry["reason"] != "failure_limit") =>
        {
            4
        }
        _ if has_conflict || campaign.verdicts.iter().any(|verdict| verdict.outcome.summary.is_nondeterminism()) => 3,
        _ if campaign.verdicts.iter().any(Verdict::is_failure) => 1,
        _ if is_vacuous(campaign) => 2,
        _ => 0,
    }
}

/// Returns whether none of at least 100 seeds met some expectation of the test.
fn is_vacuous(campaign: &Campaign) -> bool {
    let texts = campaign.verdicts.iter().map(|verdict| verdict.outcome.expectations).dedup().unique();
    let expectations = texts.filter_map(|text| serde_json::from_str::<BTreeMap<String, bool>>(&text).ok());
    campaign.verdicts.len() >= 100
        && expectations.flatten().into_grouping_map().max().into_values().any(|is_met| !is_met)
}
