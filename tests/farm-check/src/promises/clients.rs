//! What clients printed and their exit codes, compared with the final state of their campaigns.

use super::executions::{summarize_line, summarize_outcome};
use super::{Promise, Violations};
use crate::{Campaign, Evidence};
use itertools::Itertools;
use serde_json::Value;

pub(super) fn check_clients(evidence: &Evidence, violations: &mut Violations) {
    let commands = list_commands(evidence);
    let count_unaware_clients = |campaign: &Campaign| {
        let commands = commands.iter().filter(|campaigns| campaigns.iter().any(|other| other.id == campaign.id));
        let outputs =
            evidence.exit_codes.iter().filter(|(_, code)| **code < 3).map(|(path, _)| &evidence.client_outputs[path]);
        outputs.filter(|lines| commands.clone().any(|campaigns| is_output_of_campaigns(lines, campaigns))).count()
    };
    for (path, lines) in &evidence.client_outputs {
        // A line does not name its campaign, so every command whose campaigns have these lines is a candidate.
        let candidates = commands.iter().filter(|campaigns| is_output_of_campaigns(lines, campaigns));
        // The failure of an expired lease can arrive after a client's last read.
        let list_codes = |campaigns: &Vec<&Campaign>| {
            [false, true].map(|is_final| {
                let has_conflict = |campaign: &Campaign| {
                    campaign.list_conflicts().next().is_some()
                        && (is_final
                            || count_reads_without_conflict(evidence, campaign) < count_unaware_clients(campaign))
                };
                campaigns.iter().map(|campaign| compute_exit_code(campaign, has_conflict(campaign))).max()
            })
        };
        let expected_codes = candidates.flat_map(list_codes).unique().collect_vec();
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

fn count_reads_without_conflict(evidence: &Evidence, campaign: &Campaign) -> usize {
    let path = format!("/api/campaigns/{}", campaign.id);
    let statuses = evidence.calls.iter().filter_map(|call| Some(&call.match_success("GET", &path)?.1.body));
    statuses.filter(|status| status["state"] != "active" && status["verdict_conflicts"][0].is_null()).count()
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
