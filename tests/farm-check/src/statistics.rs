//! Counts that show which situations a history contains. A check of a history without faults proves little.

use crate::index::{Acceptance, Content, Index, SeedResult};
use crate::promises::diagnosis_share::list_limited_grants;
use crate::promises::fairness::{count_choices, find_lease_ends};
use crate::{Campaign, Evidence};
use itertools::Itertools;
use std::collections::BTreeMap;

/// Returns named totals of `evidence`.
pub fn compute_statistics(evidence: &Evidence) -> anyhow::Result<BTreeMap<&'static str, usize>> {
    let (index, history) = (Index::new(evidence)?, &evidence.history);
    let results = || index.result_sets.values().flat_map(|result_set| result_set.get_all_results());
    let count_results = |acceptance| results().filter(|result| result.acceptance == acceptance).count();
    let leases = || index.result_sets.values().flat_map(|result_set| &result_set.grants).map(|grant| grant.lease);
    let verdicts = || evidence.campaigns.iter().flat_map(|campaign| &campaign.verdicts);
    let end_indexes = find_lease_ends(&index);
    let is_first_hang = |result: &&SeedResult| matches!(result.content, Content::Execution(execution) if execution.outcome.summary.is_hang());
    let acceptance_indexes = results().filter_map(SeedResult::get_acceptance_index).dedup().sorted();
    let acceptance_times_ms = acceptance_indexes.map(|entry| index.timeline.get_time_ms(entry));
    let max_stall_ms = acceptance_times_ms.tuple_windows().map(|(first, second)| second.saturating_sub(first)).max();
    let count_diagnoses =
        |state: &str| evidence.diagnoses.values().flatten().filter(|diagnosis| diagnosis["state"] == state).count();
    let responses = history.exchanges.iter().flat_map(|call| &call.response);
    Ok(BTreeMap::from([
        ("calls", history.list_response_times().count()),
        ("calls_failed", history.list_response_times().filter(Option::is_none).count()),
        ("campaigns", evidence.campaigns.len()),
        ("campaigns_removed", evidence.campaigns.iter().filter(|campaign| campaign.is_removed).count()),
        ("campaigns_sharing", evidence.campaigns.iter().duplicates_by(|campaign| campaign.result_set_id).count()),
        ("campaign_choices_compared", count_choices(&index)),
        ("conflicts", evidence.campaigns.iter().flat_map(Campaign::list_conflicts).count()),
        ("diagnoses_complete", count_diagnoses("complete")),
        ("diagnoses_failed", count_diagnoses("failed")),
        ("diagnoses_removed", evidence.diagnoses.values().filter(|diagnosis| diagnosis.is_none()).count()),
        ("diagnosis_job_leases", leases().filter(|lease| lease.options.shard_count == 0).count()),
        ("diagnosis_leases_beside_campaign", list_limited_grants(&index).len()),
        ("failures_uploaded", count_results(Acceptance::Upload)),
        ("exit_codes", evidence.exit_codes.len()),
        ("seeds_abandoned", evidence.campaigns.iter().flat_map(Campaign::list_abandoned_seeds).count()),
        ("names_taken", responses.filter(|response| response.body.is_name_taken).count()),
        ("quarantines", evidence.campaigns.iter().flat_map(Campaign::list_quarantined_names).count()),
        ("leases", leases().count()),
        ("leases_duplicate", leases().filter(|lease| lease.is_duplicate).count()),
        (
            "leases_for_comparison",
            leases().filter(|lease| lease.executions.values().any(|list| list.len() > 1)).count(),
        ),
        ("leases_lost", leases().filter(|lease| !end_indexes.contains_key(&lease.id.fencing_token)).count()),
        ("rechecks", evidence.rechecks.len()),
        ("results", results().count()),
        ("results_provisional_hang", results().filter(is_first_hang).count()),
        ("results_rejected", count_results(Acceptance::Rejected)),
        ("results_unanswered", count_results(Acceptance::Unknown)),
        ("trial_lists", evidence.trial_lists.len()),
        ("trial_results", evidence.trial_lists.iter().map(|list| list.verdicts.len()).sum()),
        ("verdicts", verdicts().count()),
        ("verdicts_nondeterminism", verdicts().filter(|verdict| verdict.outcome.summary.is_nondeterminism()).count()),
        ("verdicts_hang", verdicts().filter(|verdict| verdict.outcome.summary.is_hang()).count()),
        ("verdicts_rerun", verdicts().filter(|verdict| verdict.compared_worker.is_some()).count()),
        (
            "verdicts_rerun_on_same_worker",
            verdicts().filter(|verdict| verdict.compared_worker == Some(verdict.outcome.worker)).count(),
        ),
        ("bundles_downloaded", evidence.bundle_digests.values().flatten().count()),
        ("bundles_replayed", evidence.replay_outputs.values().flatten().count()),
        ("max_stall_ms", max_stall_ms.unwrap_or(0) as usize),
    ]))
}
