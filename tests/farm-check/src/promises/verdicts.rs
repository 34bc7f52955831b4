//! The final verdicts, compared with the submitted seeds and with what workers sent.

use super::hangs::get_hang_timeout_seconds;
use super::{Promise, SeedChecker, Violations};
use crate::index::{Acceptance, Grant, Index, SeedHistory, SeedResult};
use crate::{Campaign, Outcome, Verdict};
use itertools::{EitherOrBoth, Itertools};

impl SeedChecker<'_> {
    pub(super) fn check_verdict_count(&mut self, history: SeedHistory) {
        let results = history.results.iter().filter(|result| result.acceptance == Acceptance::Accepted);
        let count = results.filter_map(SeedResult::get_verdict).count();
        self.check_promise(Promise::Uniqueness, history.seed, count <= 1, || {
            format!("{count} verdicts were acknowledged")
        });
    }
}

fn sort_verdicts(campaign: &Campaign) -> impl Iterator<Item = &Verdict> + Clone {
    campaign.verdicts.iter().sorted_by_key(|verdict| verdict.seed)
}

pub(super) fn check_campaign(index: &Index, campaign: &Campaign, violations: &mut Violations) {
    let (id, verdicts, result_set) =
        (campaign.id, sort_verdicts(campaign), index.get_result_set(campaign.result_set_id));
    for seed in verdicts.clone().map(|verdict| verdict.seed).dedup_with_count().filter(|(count, _)| *count > 1) {
        violations.check_promise(Promise::Uniqueness, false, || format!("campaign {id} lists seed {} twice", seed.1));
    }
    for other in index.list_campaigns(campaign.result_set_id).filter(|other| other.id < id) {
        let pairs = verdicts.clone().merge_join_by(sort_verdicts(other), |own, other| own.seed.cmp(&other.seed));
        let is_shared = pairs.filter_map(EitherOrBoth::both).all(|(own, other)| own == other);
        violations.check_promise(Promise::Uniqueness, is_shared, || {
            format!("campaigns {id} and {} have different verdicts for one seed", other.id)
        });
    }
    let results = result_set.get_results(campaign.seeds.clone()).iter();
    let accepted_verdicts = results.filter(|result| result.acceptance == Acceptance::Accepted);
    let accepted_verdicts = accepted_verdicts.filter_map(|result| Some((result, result.get_verdict()?)));
    for pair in accepted_verdicts.merge_join_by(verdicts.clone(), |(result, _), verdict| result.seed.cmp(&verdict.seed))
    {
        let (Some((result, accepted)), verdict) = pair.left_and_right() else { continue };
        violations.check_promise(Promise::Durability, Some(accepted) == verdict, || {
            let SeedResult { seed, send_index, .. } = result;
            format!("campaign {id} seed {seed}: the acknowledged verdict of request {send_index} is lost or changed")
        });
    }
    for verdict in verdicts {
        let history = result_set.get_seed(verdict.seed);
        let mut sources =
            history.results.iter().filter(|result| result.get_possible_verdict() == Some(verdict)).peekable();
        let has_source = sources.peek().is_some();
        violations.check_promise(Promise::Provenance, has_source && campaign.seeds.contains(&verdict.seed), || {
            format!("campaign {id}: no worker sent {verdict:?} with a current lease of one of its seeds")
        });
        let is_verified = !has_source
            || result_set.has_trials()
            || sources.any(|result| has_required_rerun(history, result, verdict));
        violations.check_promise(Promise::Verification, is_verified, || {
            format!("campaign {id}: no second execution confirms {verdict:?}")
        });
    }
}

fn has_required_rerun(history: SeedHistory, result: &SeedResult, verdict: &Verdict) -> bool {
    let (outcome, mut earlier_outcomes) =
        (&verdict.outcome, history.list_leased_executions(result).map(|execution| &execution.outcome));
    let is_leased = earlier_outcomes.clone().any(|earlier| earlier.has_same_run(outcome));
    let Some(compared_worker) = verdict.compared_worker else {
        let is_sampled = history.list_own_grants(result).any(|grant| grant.lease.options.is_sampled(verdict.seed));
        // A pass stands if its second execution hangs.
        let mut has_hung = || {
            earlier_outcomes.any(|earlier| earlier.summary.is_hang())
                || Some(verdict.total_wall_seconds) >= get_hang_timeout_seconds(history, result)
        };
        return !verdict.is_failure() && (!is_sampled || (is_leased && has_hung()));
    };
    if outcome.summary.is_nondeterminism() {
        return is_leased && has_second_execution(history, result, verdict);
    }
    let mut confirmations = earlier_outcomes.filter(|earlier| earlier.summary.trace_hash == outcome.summary.trace_hash);
    let equal_count = confirmations.clone().count();
    if confirmations
        .any(|earlier| earlier.worker == compared_worker && (!earlier.has_same_run(outcome) || equal_count > 1))
    {
        return true;
    }
    // The verdict has the later of two executions. That is the leased one only if its worker knew executions that a
    // quarantine has since excluded.
    let is_later = |grant: &Grant| {
        let executions = grant.get_executions(verdict.seed);
        executions.iter().any(|earlier| earlier.outcome.has_same_run(outcome) && earlier.generation >= executions.len())
    };
    // Two executions of one worker can also have equal times.
    let can_be_own = is_leased && outcome.worker == result.sender;
    (can_be_own || history.list_own_grants(result).any(is_later)) && has_own_execution(history, result, verdict)
}

/// Returns whether the execution of the compared worker is known, for a `verdict` that is `nondeterminism`.
fn has_second_execution(history: SeedHistory, result: &SeedResult, verdict: &Verdict) -> bool {
    let (outcome, executions) = (&verdict.outcome, history.list_leased_executions(result));
    let hashes = outcome.summary.parse_divergent_hashes();
    let is_second = |second: &Outcome| {
        Some(second.worker) == verdict.compared_worker
            && !second.has_same_run(outcome)
            && hashes.is_none_or(|(_, hash)| hash == format!("{:032x}", second.summary.trace_hash))
    };
    // A worker reports a new mismatch as an execution, so the lease has both. Only if the store has lost their bundles
    // does it run the seed again. A rejected `nondeterminism` stands for both of its executions.
    executions.clone().any(|second| is_second(&second.outcome) || second.outcome.summary.is_nondeterminism())
        || (executions.map(|execution| &execution.outcome.summary).dedup().nth(1).is_some()
            && has_own_execution(history, result, verdict))
}

/// Returns whether the sender is the compared worker, and the total time exceeds that of all leased executions.
fn has_own_execution(history: SeedHistory, result: &SeedResult, verdict: &Verdict) -> bool {
    let sum_seconds = |grant: &Grant| {
        grant.get_executions(verdict.seed).iter().map(|earlier| earlier.outcome.wall_seconds).sum::<f64>()
    };
    verdict.compared_worker == Some(result.sender)
        && history.list_own_grants(result).any(|grant| verdict.total_wall_seconds > sum_seconds(grant) + 1e-6)
}
