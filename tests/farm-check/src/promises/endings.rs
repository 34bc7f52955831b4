//! Campaigns and seeds that end without all of their verdicts.

use super::{Promise, SeedChecker, Violations};
use crate::index::{Index, SeedHistory, SeedResult};
use crate::{AttemptError, Campaign};
use itertools::Itertools;
use std::collections::HashMap;

const REJECTION_SEED_COUNT: usize = 10;
const MIN_TIMED_OUT_SEED_COUNT: usize = 10;
const MIN_DEFAULT_RUN_TIMEOUT_MS: u64 = 600_000;

pub(super) fn check_ending(index: &Index, campaign: &Campaign, violations: &mut Violations) {
    let (Campaign { id, status, .. }, result_set) = (campaign, index.get_result_set(campaign.result_set_id));
    // Only a run timeout and a usage error are also results. Failed attempts must not cost a verdict.
    let mut reasons = HashMap::new();
    for entry in campaign.list_abandoned_seeds() {
        let seed = entry["seed"].as_u64().unwrap_or_default();
        let results = result_set.get_results(seed..=seed);
        let mut sent_reasons =
            results.iter().filter(|result| result.can_be_accepted()).filter_map(SeedResult::get_abandonment_reason);
        reasons.extend(sent_reasons.find(|reason| entry["reason"] == *reason).map(|reason| (seed, reason)));
        // A later execution replaces a hang.
        let has_saved_failure = results.iter().any(|result| {
            let is_failure = result
                .get_outcome()
                .is_some_and(|outcome| outcome.summary.failure.is_some() && !outcome.summary.is_hang());
            let is_counted = !campaign.list_distrusted_machines().contains(&result.sender.get_machine());
            is_failure && is_counted && result.commit_index.is_some() && result.get_bundle_key().is_some()
        });
        let key = entry["unconfirmed_failure"]["bundle"].as_str();
        let is_shown = key.is_some_and(|key| index.evidence.has_bundle(campaign, key));
        violations.check_promise(
            Promise::UnconfirmedFailure,
            is_shown || (key.is_none() && !has_saved_failure),
            || format!("campaign {id} lacks the saved failure or its bundle in {entry}"),
        );
    }
    violations.check_promise(Promise::Completeness, has_valid_state(index, campaign, &reasons), || {
        format!("campaign {id} has the status {status}")
    });
    if status["state"] == "finished" {
        let ended_seeds = campaign.verdicts.iter().map(|verdict| verdict.seed).chain(reasons.into_keys());
        let pairs = campaign.seeds.clone().merge_join_by(ended_seeds.sorted(), u64::cmp);
        for seed in pairs.filter_map(|pair| pair.just_left()) {
            violations.check_promise(Promise::Completeness, false, || {
                format!("campaign {id} seed {seed} has no verdict, run timeout or usage error")
            });
        }
    }
}

/// An abandoned seed justifies the state only if it is in `reasons`, which requires a worker's result.
fn has_valid_state(index: &Index, campaign: &Campaign, reasons: &HashMap<u64, &str>) -> bool {
    match campaign.status["state"].as_str() {
        Some("finished") => campaign.status["canary_bundle_key"].is_string(),
        Some("stopped") => index.has_reached_failure_limit(campaign),
        Some("rejected") => {
            campaign.seeds.clone().take(REJECTION_SEED_COUNT).all(|seed| reasons.get(&seed) == Some(&"usage_error"))
        }
        Some("aborted") => {
            let count = reasons.values().filter(|reason| **reason == "run_timeout").count();
            count >= MIN_TIMED_OUT_SEED_COUNT.max(9 * campaign.verdicts.len())
        }
        _ => false,
    }
}

impl SeedChecker<'_> {
    /// Checks the time of a run timeout, and that only another submission retries a seed after that or a usage error.
    pub(super) fn check_abandonment(&mut self, history: SeedHistory, result: &SeedResult) {
        let (index, Some(_), Some(end_index)) =
            (self.index, result.get_abandonment_reason(), result.get_acceptance_index())
        else {
            return;
        };
        if let (Some(&AttemptError::RunTimeout { run_timeout_ms }), Some(grant)) =
            (result.get_error(), history.list_own_grants(result).next())
        {
            let is_valid = match grant.lease.options.run_timeout {
                Some(timeout) => u128::from(run_timeout_ms) == timeout.as_millis(),
                None => run_timeout_ms >= MIN_DEFAULT_RUN_TIMEOUT_MS,
            };
            let [start_ms, end_ms] = [grant.response_index, end_index].map(|entry| index.timeline.get_time_ms(entry));
            // The shards of a run use CPU time together.
            let max_cpu_ms = end_ms.saturating_sub(start_ms) * u64::from(grant.lease.options.shard_count.max(1));
            self.check_promise(Promise::RunTimeout, result.seed, is_valid && max_cpu_ms >= run_timeout_ms, || {
                format!("a timeout of {run_timeout_ms} ms was reported at most {max_cpu_ms} ms after {:?}", grant.lease)
            });
        }
        let campaigns = self.campaigns.iter().filter(|campaign| campaign.seeds.contains(&result.seed));
        let mut submissions = campaigns.flat_map(|campaign| index.get_submissions(campaign.id));
        let first_key = submissions.next().map(|(request, _)| &request.idempotency_key);
        let is_resubmitted = submissions.any(|(request, _)| Some(&request.idempotency_key) != first_key);
        let is_retried = history.list_grants().any(|grant| grant.send_index > end_index);
        self.check_promise(Promise::RunTimeout, result.seed, is_resubmitted || !is_retried, || {
            "it was leased after its run timeout or usage error".into()
        });
    }
}
