//! Which causes get a diagnosis, and what becomes of its findings.

use super::{Promise, Violations};
use crate::evidence::list_items;
use crate::index::Index;
use crate::{Call, Campaign};
use itertools::Itertools;
use serde_json::Value;

const MAX_DIAGNOSIS_COUNT: usize = 20;
const MAX_RECHECK_TRIAL_COUNT: usize = 4000;

pub(super) fn check_diagnoses(index: &Index, violations: &mut Violations) {
    let diagnoses = index.evidence.diagnoses.values().flatten().collect_vec();
    for diagnosis in &diagnoses {
        check_findings(index, diagnosis, violations);
        violations.check_promise(Promise::Diagnosis, has_valid_state(index, diagnosis), || {
            format!("diagnosis {} has the state {} without a cause", diagnosis["id"], diagnosis["state"])
        });
    }
    for (earlier, later) in diagnoses.iter().tuple_combinations() {
        violations.check_promise(Promise::Diagnosis, !is_redundant(index, earlier, later), || {
            format!("diagnosis {} has the cause of diagnosis {}", later["id"], earlier["id"])
        });
    }
    for campaign in &index.evidence.campaigns {
        check_causes(index, campaign, &diagnoses, violations);
        let trial_count =
            list_rechecks(index, campaign.id).filter_map(|recheck| recheck["trial_count"].as_u64()).sum::<u64>();
        let max_count = campaign.seeds.clone().take(MAX_RECHECK_TRIAL_COUNT).count() as u64;
        violations.check_promise(Promise::DiagnosisShare, trial_count <= max_count, || {
            format!("the rechecks of campaign {} have {trial_count} trials, expected at most {max_count}", campaign.id)
        });
    }
    let earlier_rechecks = diagnoses.iter().flat_map(|diagnosis| list_items(&diagnosis["earlier_builds"]));
    for recheck in index.evidence.rechecks.iter().chain(earlier_rechecks) {
        let has_list = index.evidence.trial_lists.iter().any(|list| is_result_of_list(recheck, list));
        let is_valid = recheck["is_complete"] == true && (has_list || !index.get_calls("/api/prune").is_empty());
        violations.check_promise(Promise::Diagnosis, is_valid, || {
            format!("no list has the results of the recheck {recheck}")
        });
    }
}

fn list_rechecks<'a>(index: &'a Index, campaign_id: i64) -> impl Iterator<Item = &'a Value> {
    index.evidence.rechecks.iter().filter(move |recheck| recheck["campaign"]["campaign_id"] == campaign_id)
}

fn is_result_of_list(recheck: &Value, list: &Campaign) -> bool {
    let get_count = |field: &str| recheck[field].as_u64().unwrap_or(0) as usize;
    let failure_count = list.verdicts.iter().filter(|verdict| verdict.is_failure()).count();
    list.spec["build_id"] == recheck["campaign"]["build_id"]
        && [list.seeds.clone().count(), list.verdicts.len()] == ["trial_count", "run_count"].map(get_count)
        && failure_count == get_count("failure_count") + get_count("other_failure_count")
        && get_count("pass_count") <= list.verdicts.len() - failure_count
}

fn get_campaign_id(diagnosis: &Value) -> Option<i64> {
    diagnosis["subject"]["campaign"]["campaign_id"].as_i64()
}

fn list_jobs<'a>(index: &'a Index, diagnosis: &Value) -> impl Iterator<Item = &'a Campaign> {
    index.evidence.trial_lists.iter().filter(|list| list.get_diagnosis_id() == diagnosis["id"].as_i64())
}

/// Checks that `campaign` has diagnoses only if it asked for them, and then for each kind and location of its failures.
fn check_causes(index: &Index, campaign: &Campaign, diagnoses: &[&Value], violations: &mut Violations) {
    let (id, requests) = (campaign.id, index.get_calls(&format!("/api/campaigns/{}/diagnose", campaign.id)));
    let own_count = diagnoses.iter().filter(|diagnosis| get_campaign_id(diagnosis) == Some(id)).count();
    let max_count = if requests.is_empty() { 0 } else { MAX_DIAGNOSIS_COUNT };
    violations.check_promise(Promise::Diagnosis, own_count <= max_count, || {
        format!("campaign {id} has {own_count} diagnoses, expected at most {max_count}")
    });
    if campaign.is_removed || own_count >= MAX_DIAGNOSIS_COUNT || requests.iter().all(|call| call.response.is_none()) {
        return;
    }
    let failures = campaign.verdicts.iter().filter_map(|verdict| verdict.outcome.summary.failure.as_deref());
    for failure in failures.unique_by(|failure| (failure.kind, &failure.location)) {
        let is_diagnosed = diagnoses.iter().map(|diagnosis| &diagnosis["subject"]).any(|subject| {
            let cause = &subject["cause"];
            // A line can move between builds.
            let is_same_build = subject["build_id"] == campaign.spec["build_id"];
            subject["test"] == campaign.spec["test"]
                && cause["kind"] == *failure.kind
                && (cause["location"] == failure.location || !is_same_build || *failure.kind != *"panic")
        });
        violations.check_promise(Promise::Diagnosis, is_diagnosed, || {
            format!("campaign {id} has no diagnosis of {failure:?}")
        });
    }
}

/// Returns whether `later` has the cause of `earlier`, and its campaign too or one that began while `earlier` was open.
fn is_redundant(index: &Index, earlier: &Value, later: &Value) -> bool {
    let has_same_cause =
        ["test", "target", "cause"].iter().all(|field| earlier["subject"][field] == later["subject"][field]);
    let (true, Some(earlier_id), Some(later_id)) = (has_same_cause, get_campaign_id(earlier), get_campaign_id(later))
    else {
        return false;
    };
    let was_open = |job: &Campaign| {
        let (grant, submission) =
            (index.get_result_set(job.result_set_id).grants.first(), index.get_submissions(later_id).first());
        grant.zip(submission).is_some_and(|(grant, (request, _))| grant.response_index < request.index)
    };
    let has_missed_cause = list_rechecks(index, later_id).any(|recheck| {
        recheck["diagnosis_id"] == earlier["id"] && recheck["is_complete"] == true && recheck["pass_count"] != 0
    });
    let is_open = earlier["is_open"] == true && earlier["state"] == "complete" && !has_missed_cause;
    earlier_id == later_id || (is_open && list_jobs(index, earlier).exactly_one().is_ok_and(was_open))
}

/// `Completeness` checks the end of each job.
fn has_valid_state(index: &Index, diagnosis: &Value) -> bool {
    match diagnosis["state"].as_str() {
        Some("complete") => true,
        // A prune deletes a job, and one without a lease is unknown.
        Some("failed") => list_jobs(index, diagnosis).last().map_or_else(
            || {
                !index.get_calls("/api/prune").is_empty()
                    || diagnosis["id"].as_i64().is_some_and(|id| !index.get_cancellations(id).is_empty())
            },
            |job| job.verdicts.is_empty(),
        ),
        _ => false,
    }
}

/// Checks the final findings, and those in each response, as the reads of a register that a complete update locks.
fn check_findings(index: &Index, diagnosis: &Value, violations: &mut Violations) {
    let (id, subject) = (&diagnosis["id"], &diagnosis["subject"]);
    let updates = index.get_calls(&format!("/api/diagnoses/{id}/findings"));
    let own_reads = index.get_calls(&format!("/api/diagnoses/{id}")).iter();
    let own_reads = own_reads.filter_map(|call| Some((call.request.index, call.response.as_ref()?)));
    let own_reads = own_reads.map(|(start_index, response)| (start_index, response.index, &response.body));
    let histories =
        index.evidence.campaigns.iter().flat_map(|campaign| index.get_calls(&format!("/api/history/{}", campaign.id)));
    let history_reads = histories.filter_map(|Call { request, response }| {
        let response = response.as_ref()?;
        Some((request.index, response.index, list_items(&response.body["diagnoses"]).find(|other| other["id"] == *id)?))
    });
    let is_complete = |update: &Call| update.request.body["is_complete"] == true;
    let get_commit_index = |update: &Call| update.response.as_ref().map_or(usize::MAX, |response| response.index);
    for (start_index, end_index, actual) in own_reads.chain(history_reads).chain([(usize::MAX, usize::MAX, diagnosis)])
    {
        let earlier_updates = updates.iter().filter(|update| get_commit_index(update) < start_index);
        let is_source = |update: &&Call| {
            let is_replaced_by = |other: &&Call| match (is_complete(update), is_complete(other)) {
                (true, true) => get_commit_index(other) < update.request.index,
                (true, false) => false,
                (false, true) => true,
                (false, false) => get_commit_index(update) < other.request.index,
            };
            update.request.index < end_index
                && update.request.body["findings"] == actual["findings"]
                && is_complete(update) == (actual["state"] == "complete")
                && !earlier_updates.clone().any(is_replaced_by)
        };
        let is_valid = match actual["findings"].is_null() {
            true => earlier_updates.clone().next().is_none() && actual["state"] != "complete",
            false => updates.iter().any(is_source),
        };
        let is_final = actual["state"] != "complete" || actual["findings"] == diagnosis["findings"];
        violations.check_promise(Promise::Diagnosis, is_valid && is_final, || {
            format!("diagnosis {id}: no current update has the findings in response {end_index}: {actual}")
        });
    }
    let fault_count = list_items(&diagnosis["findings"]["schedule"]["faults"]).len() as u64;
    violations.check_promise(Promise::Diagnosis, Some(fault_count) <= subject["fault_count"].as_u64(), || {
        format!("diagnosis {id} has {fault_count} faults, expected at most {}", subject["fault_count"])
    });
}
