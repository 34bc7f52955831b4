//! The final verdicts, compared with the submitted seeds and with what workers sent.

use super::executions::parse_divergent_hashes;
use super::hangs::{get_hang_timeout_seconds, is_hang};
use super::{Promise, Violations};
use crate::Campaign;
use crate::leases::{Report, SeedHistories, SeedHistory, list_shared_histories};
use itertools::Itertools;
use serde_json::Value;

pub(super) fn check_campaign(
    campaigns: &[Campaign],
    campaign: &Campaign,
    histories: &SeedHistories,
    violations: &mut Violations,
) {
    let id = &campaign.id;
    let mut verdicts_by_seed = campaign.verdicts.iter().into_group_map_by(|verdict| verdict["seed"].as_u64());
    for other in campaigns.iter().filter(|other| other.shared_id == campaign.shared_id && other.id < *id) {
        let is_shared =
            |verdict: &Value| verdicts_by_seed.get(&verdict["seed"].as_u64()).is_none_or(|own| *own == [verdict]);
        violations.check_promise(Promise::Uniqueness, other.verdicts.iter().all(is_shared), || {
            format!("campaigns {id} and {} have different verdicts for one seed", other.id)
        });
    }
    for seed in campaign.seeds.clone() {
        let verdicts = verdicts_by_seed.remove(&Some(seed)).unwrap_or_default();
        let histories = list_shared_histories(histories, campaigns, campaign, seed);
        check_seed(&format!("campaign {id} seed {seed}"), &verdicts, &histories, violations);
    }
    violations.check_promise(Promise::Provenance, verdicts_by_seed.is_empty(), || {
        format!("campaign {id} has verdicts outside its range: {:?}", verdicts_by_seed.keys())
    });
}

/// `histories` has one element for each campaign that ran the seed.
fn check_seed(subject: &str, verdicts: &[&Value], histories: &[&SeedHistory], violations: &mut Violations) {
    let reports =
        histories.iter().flat_map(|history| list_verdict_reports(history).map(move |report| (*history, report)));
    let is_accepted = |report: &&Report| report.acceptance_index.is_some();
    let count_accepted = |history| list_verdict_reports(history).filter(is_accepted).count();
    let accepted_count = histories.iter().copied().map(count_accepted).max().unwrap_or(0);
    violations.check_promise(Promise::Uniqueness, verdicts.len() <= 1 && accepted_count <= 1, || {
        format!("{subject} has {} listed and {accepted_count} acknowledged verdicts", verdicts.len())
    });
    for grant in histories.iter().flat_map(|history| &history.grants).filter(|grant| grant.lease["is_audit"] == true) {
        let is_decided = reports.clone().any(|(_, report)| report.request_index < grant.response_index);
        violations
            .check_promise(Promise::Uniqueness, is_decided, || format!("{subject} has an audit before its verdict"));
    }
    let is_final = |report: &Report| verdicts.contains(&&report.result["verdict"]);
    for (history, report) in reports.clone().filter(|(_, report)| report.acceptance_index.is_some()) {
        let mut competitors = reports.clone().filter(|(other_history, _)| !std::ptr::eq(*other_history, history));
        let is_preceded =
            competitors.any(|(_, other)| is_final(other) && !report.is_accepted_before(other.request_index));
        violations.check_promise(Promise::Durability, is_final(report) || is_preceded, || {
            format!("{subject}: the acknowledged verdict of request {} is lost or changed", report.request_index)
        });
    }
    for verdict in verdicts {
        let source = reports.clone().find(|(_, report)| report.result["verdict"] == **verdict);
        violations.check_promise(Promise::Provenance, source.is_some(), || {
            format!("{subject}: no worker sent {verdict} with a current lease")
        });
        let is_verified = source.is_none_or(|(history, report)| has_required_rerun(history, report));
        violations.check_promise(Promise::Verification, is_verified, || {
            format!("{subject}: no earlier execution confirms {verdict}")
        });
    }
}

fn list_verdict_reports<'a>(history: &'a SeedHistory<'a>) -> impl Iterator<Item = &'a Report<'a>> + Clone {
    // The result of an audit is only compared with the verdict.
    let is_audit = |token| history.grants.iter().any(|grant| grant.token == token && grant.lease["is_audit"] == true);
    let reports = history.reports.iter().filter(|report| !report.is_rejected && report.result["verdict"].is_object());
    reports.filter(move |report| !is_audit(report.token))
}

fn has_required_rerun(history: &SeedHistory, report: &Report) -> bool {
    let verdict = &report.result["verdict"];
    let grant = history.grants.iter().find(|grant| grant.token == report.token);
    let earlier = grant.map_or(&Value::Null, |grant| &grant.lease["provisional_outcome"]["outcome"]);
    if *earlier == verdict["outcome"] && !is_hang(earlier) {
        // A completed execution is the verdict if the second one hangs.
        let min_seconds = get_hang_timeout_seconds(history, report.token);
        return verdict["compared_worker"].is_null() && verdict["total_wall_seconds"].as_f64() >= min_seconds;
    }
    let needs_rerun = !verdict["outcome"]["failure"].is_null()
        || (!verdict["compared_worker"].is_null() && !is_hang(earlier))
        || history.grants.iter().any(|grant| grant.lease["is_sampled"] == true);
    let (outcome, divergent_hashes) = (&verdict["outcome"], parse_divergent_hashes(&verdict["outcome"]));
    // A `nondeterminism` verdict reports the first execution, and any other verdict the second.
    let first_worker = if divergent_hashes.is_some() { &outcome["worker"] } else { &verdict["compared_worker"] };
    let is_first_execution = |other: &Report| {
        let is_provisional = other.result["provisional"].is_object() && !other.is_rejected;
        let has_same_hash = other.get_outcome().is_some_and(|first| first["trace_hash"] == outcome["trace_hash"]);
        is_provisional && has_same_hash && other.token < report.token && other.worker == first_worker
    };
    !needs_rerun || history.reports.iter().any(is_first_execution)
}
