//! Counts that show which situations a history contains. A check of a history without faults proves little.

use crate::leases::index_exchanges;
use crate::promises::fairness::list_choices;
use crate::promises::hangs::is_hang;
use crate::{Campaign, Evidence, Response};
use itertools::Itertools;
use std::collections::{BTreeMap, HashSet};

/// Returns named totals of `evidence`.
pub fn compute_statistics(evidence: &Evidence) -> anyhow::Result<BTreeMap<&'static str, usize>> {
    let histories = index_exchanges(&evidence.calls)?;
    let reports = || histories.values().flat_map(|history| &history.reports);
    let grants = || histories.values().flat_map(|history| &history.grants);
    let verdicts = || evidence.campaigns.iter().flat_map(|campaign| &campaign.verdicts);
    let responses = || evidence.calls.iter().filter_map(|call| call.response.as_ref());
    let lost_leases = histories.values().flat_map(|history| {
        history.grants.iter().filter(|grant| history.reports.iter().all(|report| report.token != grant.token))
    });
    let unanswered_reports = reports().filter(|report| !report.is_rejected && report.acceptance_index.is_none());
    let same_worker_reruns = verdicts().filter(|verdict| verdict["compared_worker"] == verdict["outcome"]["worker"]);
    let acceptance_indexes: HashSet<_> = reports().filter_map(|report| report.acceptance_index).collect();
    let is_acceptance = |response: &&Response| acceptance_indexes.contains(&response.index);
    let acceptance_times_ms = responses().filter(is_acceptance).map(|response| response.time_ms).sorted();
    let max_stall_ms = acceptance_times_ms.tuple_windows().map(|(first, second)| second - first).max();
    Ok(BTreeMap::from([
        ("calls", evidence.calls.len()),
        ("calls_failed", evidence.calls.len() - responses().filter(|response| response.status == 200).count()),
        ("campaigns", evidence.campaigns.len()),
        ("campaigns_removed", evidence.campaigns.iter().filter(|campaign| campaign.is_removed).count()),
        ("campaigns_sharing", evidence.campaigns.iter().filter(|campaign| campaign.shared_id != campaign.id).count()),
        ("campaign_choices_compared", list_choices(evidence, &histories).len()),
        ("conflicts", evidence.campaigns.iter().flat_map(Campaign::list_conflicts).count()),
        ("failures_uploaded", histories.values().map(|history| history.uploads.len()).sum()),
        ("exit_codes", evidence.exit_codes.len()),
        ("seeds_abandoned", evidence.campaigns.iter().flat_map(Campaign::list_abandoned_seeds).count()),
        ("names_taken", responses().filter(|response| response.body["is_name_taken"] == true).count()),
        ("leases_for_comparison", grants().filter(|grant| grant.lease["concurrent_outcome"].is_object()).count()),
        ("quarantines", evidence.campaigns.iter().flat_map(Campaign::list_quarantined_workers).count()),
        ("leases", grants().count()),
        ("leases_lost", lost_leases.count()),
        ("results", reports().count()),
        (
            "results_provisional_hang",
            reports()
                .filter(|report| report.acceptance_index.is_some() && is_hang(&report.result["provisional"]["outcome"]))
                .count(),
        ),
        ("results_rejected", reports().filter(|report| report.is_rejected).count()),
        ("results_unanswered", unanswered_reports.count()),
        ("verdicts", verdicts().count()),
        (
            "verdicts_nondeterminism",
            verdicts().filter(|verdict| verdict["outcome"]["failure"]["kind"] == "nondeterminism").count(),
        ),
        ("verdicts_hang", verdicts().filter(|verdict| is_hang(&verdict["outcome"])).count()),
        ("verdicts_rerun", verdicts().filter(|verdict| verdict["compared_worker"].is_string()).count()),
        ("verdicts_rerun_on_same_worker", same_worker_reruns.count()),
        ("bundles_downloaded", evidence.bundle_digests.values().flatten().count()),
        ("bundles_replayed", evidence.replay_outputs.values().flatten().count()),
        ("max_stall_ms", max_stall_ms.unwrap_or(0) as usize),
    ]))
}
