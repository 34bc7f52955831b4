//! Late and repeated requests.

use super::{Promise, SeedChecker, Violations};
use crate::index::{Acceptance, Grant, Index, SeedHistory, SeedResult};
use itertools::Itertools;

const MAX_LEASES_PER_SEED: usize = 3;

pub(super) fn check_receipts(index: &Index, violations: &mut Violations) {
    let submissions = index.evidence.history.list_submissions().chain(index.evidence.history.list_trial_submissions());
    for (key, receipts) in
        submissions.map(|(request, response)| (&request.idempotency_key, &response.body)).into_group_map()
    {
        violations.check_promise(Promise::Idempotency, receipts.iter().all_equal(), || {
            format!("idempotency key {key:?} has the receipts {}", receipts.iter().join(", "))
        });
    }
    let leases = index.result_sets.values().flat_map(|result_set| &result_set.grants).map(|grant| grant.lease);
    // `trials` checks the others, of which the farm starts some itself.
    let leases = leases.filter(|lease| !lease.options.has_trials());
    for (id, result_set_id) in leases.map(|lease| (lease.campaign_id, lease.id.result_set_id)).unique() {
        let has_receipt = index.evidence.campaigns.iter().any(|campaign| {
            [(campaign.id, campaign.result_set_id), (-campaign.id, -campaign.id)].contains(&(id, result_set_id))
        });
        violations.check_promise(Promise::Idempotency, has_receipt, || {
            format!("campaign {id} has leases in result set {result_set_id}, but no such receipt")
        });
    }
}

/// Checks that no two leases have one token, and that no lease has a higher token than one that was requested after it.
pub(super) fn check_tokens(index: &Index, violations: &mut Violations) {
    let grants = index.result_sets.values().flat_map(|result_set| &result_set.grants);
    let mut last_request: Option<&Grant> = None;
    for grant in grants.sorted_by_key(|grant| grant.get_token()) {
        if let Some(lower) = last_request {
            let is_ordered = lower.get_token() < grant.get_token() && lower.send_index < grant.response_index;
            violations.check_promise(Promise::Fencing, is_ordered, || {
                let (index, token) = (lower.response_index, grant.get_token());
                format!("response {index} grants token {} after token {token}", lower.get_token())
            });
        }
        last_request = last_request.filter(|lower| lower.send_index > grant.send_index).or(Some(grant));
    }
    let tokens = index.result_sets.values().flat_map(|result_set| &result_set.grants).map(Grant::get_token);
    for token in tokens.duplicates() {
        violations.check_promise(Promise::Fencing, false, || format!("two leases have the token {token}"));
    }
}

impl SeedChecker<'_> {
    pub(super) fn check_holder_count(&mut self, history: SeedHistory) {
        for grant in history.list_grants().skip(MAX_LEASES_PER_SEED) {
            let holders = history.results.iter().filter(|result| {
                result.acceptance == Acceptance::Accepted
                    && result.send_index > grant.response_index
                    && history.list_own_grants(result).any(|other| other.response_index < grant.send_index)
            });
            let count = holders.map(|result| result.lease_id.fencing_token).unique().count();
            self.check_promise(Promise::Fencing, history.seed, count < MAX_LEASES_PER_SEED, || {
                format!("response {} leases it beside {count} current leases", grant.response_index)
            });
        }
    }

    pub(super) fn check_fence(&mut self, history: SeedHistory, result: &SeedResult) {
        let SeedResult { seed, lease_id, sender, send_index, .. } = *result;
        if result.acceptance != Acceptance::Accepted {
            return;
        }
        let is_holder = history.list_own_grants(result).any(|grant| grant.request.worker.name == sender);
        self.check_promise(Promise::Fencing, seed, is_holder && !self.is_superseded(history, result), || {
            format!("request {send_index} was accepted although {sender} did not hold token {}", lease_id.fencing_token)
        });
        // An error can follow the executions of its attempt.
        let is_repeated = history.results.iter().any(|other| {
            !std::ptr::eq(other, result)
                && (other.lease_id, other.acceptance) == (lease_id, Acceptance::Accepted)
                && (other.send_index != send_index || other.get_verdict().is_some())
        });
        self.check_promise(Promise::Fencing, seed, !is_repeated, || {
            format!("two results were accepted with token {}", lease_id.fencing_token)
        });
        if result.get_verdict().is_some() && !self.index.get_result_set(self.result_set_id).has_trials() {
            self.check_known_executions(history, result);
        }
    }

    /// A lease loses a seed when a response says so, when a newer lease is no duplicate, and with the seed's verdict.
    fn is_superseded(&self, history: SeedHistory, result: &SeedResult) -> bool {
        let (token, send_index) = (result.lease_id.fencing_token, result.send_index);
        let mut revocations = self.index.revocations.get(&token).into_iter().flatten();
        let mut newer_grants = history.list_grants().filter(|grant| grant.get_token() > token);
        let is_comparison = || history.list_leased_executions(result).any(|execution| execution.is_verdict);
        revocations.any(|(index, seeds)| *index < send_index && seeds.contains(result.seed))
            || newer_grants.any(|grant| grant.response_index < send_index && !grant.lease.is_duplicate)
            || history
                .results
                .iter()
                .any(|other| other.get_verdict().is_some() && other.is_accepted_before(send_index) && !is_comparison())
    }

    /// Checks that the worker of an accepted verdict knew each execution that the ledger had recorded.
    fn check_known_executions(&mut self, history: SeedHistory, result: &SeedResult) {
        for other in history.results.iter().filter(|other| other.is_committed_before(result.send_index)) {
            let Some(outcome) = other.get_outcome() else { continue };
            // A rejected `nondeterminism` only repeats the executions of its lease.
            let is_known = self.distrust.can_exclude_result(history, other, result.send_index)
                || history.list_leased_executions(result).any(|execution| execution.outcome.has_same_run(outcome));
            self.check_promise(Promise::Fencing, history.seed, is_known, || {
                format!(
                    "the verdict of request {} ignores the execution of request {}",
                    result.send_index, other.send_index
                )
            });
        }
    }
}
