//! The final verdicts, compared with the submitted seeds and with what workers sent.

use super::{Promise, Violations};
use crate::Campaign;
use crate::leases::{Report, SeedHistories, SeedHistory};
use itertools::Itertools;
use serde_json::Value;

pub(super) fn check_campaign(campaign: &Campaign, histories: &SeedHistories, violations: &mut Violations) {
    let Campaign { id, status, .. } = campaign;
    let is_finished = status["state"] == "finished" && status["canary_bundle_key"].is_string();
    violations.check_promise(Promise::Completeness, is_finished, || format!("campaign {id} has the status {status}"));
    let mut verdicts_by_seed = campaign.verdicts.iter().into_group_map_by(|verdict| verdict["seed"].as_u64());
    let empty_history = SeedHistory::default();
    for seed in campaign.seeds.clone() {
        let verdicts = verdicts_by_seed.remove(&Some(seed)).unwrap_or_default();
        let history = histories.get(&(*id, seed)).unwrap_or(&empty_history);
        check_seed(&format!("campaign {id} seed {seed}"), &verdicts, history, violations);
    }
    violations.check_promise(Promise::Provenance, verdicts_by_seed.is_empty(), || {
        format!("campaign {id} has verdicts outside its range: {:?}", verdicts_by_seed.keys())
    });
}

fn check_seed(subject: &str, verdicts: &[&Value], history: &SeedHistory, violations: &mut Violations) {
    let reports = history.reports.iter().filter(|report| !report.is_rejected && report.result["verdict"].is_object());
    let accepted_reports = reports.clone().filter(|report| report.acceptance_index.is_some()).collect_vec();
    violations.check_promise(Promise::Completeness, !verdicts.is_empty(), || format!("{subject} has no verdict"));
    violations.check_promise(Promise::Uniqueness, verdicts.len() <= 1 && accepted_reports.len() <= 1, || {
        format!("{subject} has {} listed and {} acknowledged verdicts", verdicts.len(), accepted_reports.len())
    });
    for report in accepted_reports {
        violations.check_promise(Promise::Durability, verdicts.contains(&&report.result["verdict"]), || {
            format!("{subject}: the acknowledged verdict of request {} is lost or changed", report.request_index)
        });
    }
    for verdict in verdicts {
        let source = reports.clone().find(|report| report.result["verdict"] == **verdict);
        violations.check_promise(Promise::Provenance, source.is_some(), || {
            format!("{subject}: no worker sent {verdict} with a current lease")
        });
        let is_verified = source.is_none_or(|report| has_required_rerun(history, report));
        violations.check_promise(Promise::Verification, is_verified, || {
            format!("{subject}: no earlier execution confirms {verdict}")
        });
    }
}

fn has_required_rerun(history: &SeedHistory, report: &Report) -> bool {
    let verdict = &report.result["verdict"];
    let needs_rerun = !verdict["outcome"]["failure"].is_null()
        || !verdict["compared_worker"].is_null()
        || history.grants.iter().any(|grant| grant.lease["is_sampled"] == true);
    let is_first_execution = |other: &Report| {
        let is_provisional = other.result["provisional"].is_object() && !other.is_rejected;
        is_provisional && other.token < report.token && *other.worker == verdict["compared_worker"]
    };
    !needs_rerun || history.reports.iter().any(is_first_execution)
}
