//! The comparison of every execution, accepted or not, with the reference campaign or else with the others of its seed.

use super::{Promise, SeedChecker, Violations};
use crate::index::{Content, Index, ResultSet, SeedHistory, SeedResult};
use crate::{Campaign, Evidence, LineContent, Outcome, Summary, Verdict};
use itertools::Itertools;
use std::collections::HashMap;

/// The lines of the reference for one build and test, by seed.
pub(super) type SeedReference<'a> = HashMap<u64, &'a LineContent>;
/// Has an entry for each campaign with a deterministic test, by build and test.
pub(super) type Reference<'a> = HashMap<[&'a str; 2], SeedReference<'a>>;

fn get_reference_key(campaign: &Campaign) -> [&str; 2] {
    ["build_id", "test"].map(|field| campaign.spec[field].as_str().unwrap_or_default())
}

pub(super) fn index_reference(evidence: &Evidence) -> Reference<'_> {
    let campaigns = evidence.campaigns.iter().filter(|campaign| evidence.is_deterministic(campaign));
    let mut reference = Reference::from_iter(campaigns.map(|campaign| (get_reference_key(campaign), HashMap::new())));
    for line in &evidence.reference {
        reference.entry([&line.build_id, &line.test]).and_modify(|seeds| _ = seeds.insert(line.seed, &line.content));
    }
    reference
}

fn has_reason(content: &LineContent, expected: &str) -> bool {
    matches!(content, LineContent::NotRun(Some(reason), _) if **reason == *expected)
}

/// Returns the result of `seed` in `reference`. If that has none, returns the longest execution of a healthy machine.
fn find_expected_summary<'a>(
    evidence: &Evidence,
    (reference, spec_sets): (&SeedReference<'a>, &[&'a ResultSet]),
    seed: u64,
) -> Option<&'a Summary> {
    match reference.get(&seed) {
        Some(LineContent::Verdict(verdict)) => Some(&verdict.outcome.summary),
        Some(content) if !has_reason(content, "run_timeout") => None,
        _ => (spec_sets.iter().flat_map(|result_set| result_set.get_results(seed..=seed)))
            .filter_map(SeedResult::get_outcome)
            .filter(|outcome| !outcome.summary.is_nondeterminism() && !evidence.is_faulty(outcome.worker.get_machine()))
            .map(|outcome| &outcome.summary)
            .max_by_key(|summary| (!summary.is_hang(), summary.event_count)),
    }
}

/// Returns whether `actual` is the `expected` result. If it `can_be_interrupted`, it can be a hang in any poll of that.
fn matches_reference(actual: &Summary, expected: Option<&Summary>, can_be_interrupted: bool) -> bool {
    let Some(expected) = expected else { return false };
    let is_shorter = (actual.event_count, true) <= (expected.event_count, !expected.is_hang());
    actual == expected || (can_be_interrupted && actual.is_hang() && is_shorter)
}

/// Returns whether `verdict` is a mismatch in which a faulty machine took part.
fn is_detected_fault(evidence: &Evidence, verdict: &Verdict) -> bool {
    verdict.outcome.summary.is_nondeterminism() && verdict.list_machines().any(|machine| evidence.is_faulty(machine))
}

/// Returns whether `verdict` is a faulty machine's pass that ran once. `Verification` checks that it was not sampled.
fn is_undetectable_fault(evidence: &Evidence, verdict: &Verdict) -> bool {
    let is_only_execution = verdict.total_wall_seconds == verdict.outcome.wall_seconds;
    evidence.is_faulty(verdict.outcome.worker.get_machine()) && !verdict.is_failure() && is_only_execution
}

impl<'a> SeedChecker<'a> {
    pub(super) fn find_reference(&self, reference: &'a Reference<'a>) -> Option<&'a SeedReference<'a>> {
        reference.get(&get_reference_key(self.campaigns.first()?))
    }

    pub(super) fn check_determinism(&mut self, result: &SeedResult) {
        let (evidence, Some(reference), Some(outcome)) = (self.index.evidence, self.reference, result.get_outcome())
        else {
            return;
        };
        let expected = find_expected_summary(evidence, (reference, &self.spec_sets), result.seed);
        let is_valid = matches_reference(&outcome.summary, expected, result.get_verdict().is_none())
            || evidence.is_faulty(outcome.worker.get_machine())
            || result.get_verdict().is_some_and(|verdict| is_detected_fault(evidence, verdict));
        self.check_promise(Promise::Determinism, result.seed, is_valid, || {
            format!("{} got {:?}, expected {expected:?}", outcome.worker, outcome.summary)
        });
    }

    /// The exemptions of faulty machines depend on the names in a result, so each name must be supported.
    pub(super) fn check_attribution(&mut self, history: SeedHistory, result: &SeedResult) {
        let is_own = |worker: crate::Name| worker.get_machine() == result.sender.get_machine();
        let mut leased_outcomes = history.list_leased_executions(result).map(|execution| &execution.outcome);
        let is_attributed = match result.content {
            Content::Error(_) => true,
            Content::Execution(execution) => is_own(execution.outcome.worker),
            Content::Verdict(Verdict { outcome, compared_worker, .. }) if outcome.summary.is_nondeterminism() => {
                leased_outcomes.clone().any(|first| {
                    let mut others = leased_outcomes.clone().filter(|second| !second.is_same_execution(first));
                    first.has_same_run(outcome)
                        && compared_worker
                            .is_some_and(|worker| is_own(worker) || others.any(|second| second.worker == worker))
                })
            }
            Content::Verdict(Verdict { outcome, .. }) => {
                is_own(outcome.worker) || leased_outcomes.any(|other| other.is_same_execution(outcome))
            }
        };
        self.check_promise(Promise::Determinism, result.seed, is_attributed, || {
            format!("request {} names an execution of neither {} nor its lease", result.send_index, result.sender)
        });
    }

    /// Checks that a worker sent each execution in a lease, and that one that stands for the verdict can be that.
    pub(super) fn check_leased_executions(&mut self, history: SeedHistory) {
        for grant in history.list_grants() {
            for execution in grant.get_executions(history.seed) {
                let is_source = |result: &SeedResult| {
                    result.send_index < grant.response_index
                        && result.get_outcome().is_some_and(|outcome| outcome.is_same_execution(&execution.outcome))
                };
                let (promise, is_sent) = if execution.is_verdict {
                    let mut verdicts = history.results.iter().filter(|result| result.get_possible_verdict().is_some());
                    (Promise::Uniqueness, verdicts.any(is_source))
                } else {
                    let seeds = history.seed..=history.seed;
                    (
                        Promise::Provenance,
                        self.spec_sets.iter().flat_map(|set| set.get_results(seeds.clone())).any(is_source),
                    )
                };
                self.check_promise(promise, history.seed, is_sent, || {
                    format!("no worker sent the {execution:?} of response {}", grant.response_index)
                });
            }
        }
    }
}

pub(super) fn check_campaign(index: &Index, campaign: &Campaign, reference: &Reference, violations: &mut Violations) {
    let (evidence, id) = (index.evidence, campaign.id);
    if let Some(reference) = reference.get(&get_reference_key(campaign)) {
        let spec_sets = index.list_spec_sets(campaign);
        for verdict in &campaign.verdicts {
            let Outcome { summary, worker, .. } = &verdict.outcome;
            let expected = find_expected_summary(evidence, (reference, &spec_sets), verdict.seed);
            let is_valid = matches_reference(summary, expected, false)
                || is_detected_fault(evidence, verdict)
                || is_undetectable_fault(evidence, verdict);
            violations.check_promise(Promise::Determinism, is_valid, || {
                format!("campaign {id} seed {}: {worker} got {summary:?}, expected {expected:?}", verdict.seed)
            });
        }
        for entry in campaign.list_abandoned_seeds().filter(|entry| entry["reason"] == "usage_error") {
            let expected = entry["seed"].as_u64().and_then(|seed| reference.get(&seed));
            let is_expected = expected.is_none_or(|content| has_reason(content, "usage_error"));
            violations.check_promise(Promise::Determinism, is_expected, || {
                format!("campaign {id}: the reference lacks the usage error of {entry}")
            });
        }
    }
    // A local campaign has no canary.
    let outcomes = index.get_canary(campaign).results.iter().filter_map(SeedResult::get_outcome);
    let summaries = outcomes.map(|outcome| &outcome.summary).dedup().collect_vec();
    let is_expected = match &summaries[..] {
        [] => campaign.status["state"] != "finished",
        [first, others @ ..] => first.failure.is_some() && others.is_empty(),
    };
    violations.check_promise(Promise::Determinism, is_expected, || {
        format!("campaign {id}: expected equal failures of the canary, got {summaries:?}")
    });
}
