//! What clients printed and their exit codes, compared with the final state of their campaigns.

use super::executions::{summarize_line, summarize_outcome};
use super::mismatches::list_contradictions;
use super::{Promise, Violations};
use crate::leases::SeedHistories;
use crate::{Campaign, Evidence};
use itertools::Itertools;
use serde_json::Value;

pub(super) fn check_clients(evidence: &Evidence, histories: &SeedHistories, violations: &mut Violations) {
    let commands = list_commands(evidence);
    for (path, lines) in &evidence.client_outputs {
        // A line does not name its campaign, so every command whose campaigns have these lines is a candidate.
        let candidates = commands.iter().filter(|campaigns| is_output_of_campaigns(lines, campaigns));
        let client = path.file_name().unwrap_or_default().to_string_lossy();
        let compute_code = |campaign: &&Campaign| {
            compute_exit_code(campaign, has_conflict_at_last_read(evidence, histories, campaign, &client))
        };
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
    let receipts = evidence.calls.iter().filter_map(|call| call.match_success("POST", "/api/campaigns"));
    let pairs = receipts.map(|(request, response)| (&request.body["command_id"], &response.body["submission"]["id"]));
    let find_campaign = |id: &Value| evidence.campaigns.iter().find(|campaign| *id == campaign.id);
    let groups = pairs.unique().filter_map(|(command_id, id)| Some((command_id, find_campaign(id)?))).into_group_map();
    groups.into_values().chain(evidence.campaigns.iter().map(|campaign| vec![campaign])).collect()
}

fn is_output_of_campaigns(lines: &[Value], campaigns: &[&Campaign]) -> bool {
    let mut lines = lines.iter();
    campaigns.iter().all(|campaign| {
        let mut abandoned_seeds = campaign.list_abandoned_seeds().filter(|_| campaign.status["state"] != "rejected");
        campaign.verdicts.iter().all(|verdict| lines.next().is_some_and(|line| is_line_of_verdict(line, verdict))) && {
            let actual =
                lines.take_while_ref(|line| line["type"] == "not_run" && line["test"] == campaign.spec["test"]);
            let actual = actual.sorted_by_key(|line| line["seed"].as_u64()).map(summarize_abandoned_seed);
            actual.eq(abandoned_seeds.by_ref().map(summarize_abandoned_seed))
        }
    }) && lines.next().is_none()
}

fn summarize_abandoned_seed(entry: &Value) -> [&Value; 3] {
    [&entry["seed"], &entry["reason"], &entry["unconfirmed_failure"]["trace_hash"]]
}

fn is_line_of_verdict(line: &Value, verdict: &Value) -> bool {
    let bundle_key = line["bundle"].as_str().and_then(|url| Some(url.split_once("/bundles/")?.1));
    ["seed", "compared_worker"].iter().all(|field| line[field] == verdict[field])
        && ["worker", "wall_seconds"].iter().all(|field| line[field] == verdict["outcome"][field])
        && summarize_line(line) == summarize_outcome(&verdict["outcome"])
        && bundle_key == verdict["bundle_key"].as_str()
}

/// The final state decides, unless `client` last read the ended campaign before any contradiction was acknowledged.
fn has_conflict_at_last_read(
    evidence: &Evidence,
    histories: &SeedHistories,
    campaign: &Campaign,
    client: &str,
) -> bool {
    let path = format!("/api/campaigns/{}", campaign.id);
    let mut reads = evidence.calls.iter().filter_map(|call| call.match_success("GET", &path));
    let last_read = reads.rfind(|(request, _)| request.client.as_deref() == Some(client));
    campaign.list_conflicts().next().is_some()
        && last_read.is_none_or(|(request, response)| {
            let mut contradictions = campaign
                .verdicts
                .iter()
                .flat_map(|verdict| list_contradictions(evidence, campaign, histories, verdict));
            response.body["state"] == "active"
                || has_followed_other_campaign(evidence, client, response.index)
                || !response.body["verdict_conflicts"][0].is_null()
                || contradictions.any(|report| report.response_index.is_some_and(|index| index < request.index))
        })
}

/// Returns whether `client` still read an active campaign after `index`. It must then read the earlier ones again.
fn has_followed_other_campaign(evidence: &Evidence, client: &str, index: usize) -> bool {
    let calls = evidence.calls.iter().filter(|call| call.request.client.as_deref() == Some(client));
    let mut responses = calls.filter(|call| call.request.index > index).filter_map(|call| call.response.as_ref());
    responses.any(|response| !response.body["verdicts"][0].is_null() && response.body["progress"]["state"] == "active")
}

fn compute_exit_code(campaign: &Campaign, has_conflict: bool) -> i32 {
    let mut kinds = campaign.verdicts.iter().filter_map(|verdict| verdict["outcome"]["failure"]["kind"].as_str());
    let state = campaign.status["state"].as_str().unwrap_or_default();
    match state {
        "rejected" => 2,
        _ if !["finished", "stopped"].contains(&state)
            || campaign.list_abandoned_seeds().any(|entry| entry["reason"] != "failure_limit") =>
        {
            4
        }
        _ if kinds.clone().contains(&"nondeterminism") || has_conflict => 3,
        _ if kinds.next().is_some() => 1,
        _ if is_vacuous(campaign) => 2,
        _ => 0,
    }
}

/// Returns whether none of at least 100 seeds met some expectation of the test.
fn is_vacuous(campaign: &Campaign) -> bool {
    let expectations = campaign.verdicts.iter().filter_map(|verdict| verdict["outcome"]["expectations"].as_object());
    let mut results = expectations.flatten().into_group_map().into_values();
    campaign.verdicts.len() >= 100 && results.any(|results| results.iter().all(|is_met| **is_met == false))
}
