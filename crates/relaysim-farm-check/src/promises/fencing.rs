//! Late and repeated requests.

use super::{Promise, Violations};
use crate::Evidence;
use crate::leases::{Report, SeedHistories, SeedHistory};
use itertools::Itertools;

pub(super) fn check_receipts(evidence: &Evidence, histories: &SeedHistories, violations: &mut Violations) {
    let calls = evidence.calls.iter().filter_map(|call| call.match_success("POST", "/api/campaigns"));
    for (key, receipts) in calls.map(|(request, response)| (&request.idempotency_key, &response.body)).into_group_map()
    {
        violations.check_promise(Promise::Idempotency, receipts.iter().all_equal(), || {
            format!("idempotency key {key:?} has the receipts {}", receipts.iter().join(", "))
        });
    }
    for id in histories.keys().map(|(id, _)| id.abs()).unique() {
        let has_receipt = evidence.campaigns.iter().any(|campaign| campaign.id == id);
        violations
            .check_promise(Promise::Idempotency, has_receipt, || format!("campaign {id} has leases but no receipt"));
    }
}

pub(super) fn check_leases(subject: &str, history: &SeedHistory, violations: &mut Violations) {
    for (first, second) in history.grants.iter().tuple_combinations() {
        let is_concurrent = second.request_index < first.response_index;
        let is_ordered = first.token < second.token || (is_concurrent && first.token != second.token);
        violations.check_promise(Promise::Fencing, is_ordered, || {
            let index = second.response_index;
            format!("{subject}: response {index} grants token {} after token {}", second.token, first.token)
        });
    }
    let accepted_reports = history.reports.iter().filter(|report| report.acceptance_index.is_some()).collect_vec();
    violations.check_promise(Promise::Fencing, accepted_reports.iter().map(|report| report.token).all_unique(), || {
        format!("{subject}: two results were accepted with one token")
    });
    for report in accepted_reports {
        let Report { token, worker, request_index, .. } = *report;
        let mut grants = history.grants.iter().filter(|grant| grant.response_index < request_index);
        let is_holder = grants.any(|grant| grant.token == token && grant.worker == worker);
        violations.check_promise(Promise::Fencing, is_holder && !is_superseded(history, report), || {
            format!("{subject}: request {request_index} was accepted although {worker} did not hold token {token}")
        });
    }
}

/// One newer lease can be a straggler's duplicate, which leaves the older one current until either completes.
fn is_superseded(history: &SeedHistory, report: &Report) -> bool {
    let newer_reports = || history.reports.iter().filter(|other| other.token > report.token);
    let is_returned = |token| newer_reports().any(|other| other.token == token && other.get_outcome().is_none());
    let earlier_grants = history.grants.iter().filter(|grant| grant.response_index < report.request_index);
    earlier_grants.filter(|grant| grant.token > report.token && !is_returned(grant.token)).count() > 1
        || newer_reports().any(|other| other.get_outcome().is_some() && other.is_accepted_before(report.request_index))
}
