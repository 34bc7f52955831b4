//! The periods in which a quarantine for mismatches can have kept a machine's executions from counting.

use super::quarantine::QUARANTINE_SEED_COUNT;
use crate::index::{Content, Index, SeedHistory, SeedResult};
use crate::{Campaign, Verdict};
use itertools::Itertools;
use std::ops::Range;

/// The machines that the campaigns of one result set name, each with bounds on the history indexes of its quarantine.
pub(super) struct Distrust<'a>(Vec<(&'a str, Range<usize>)>);

impl<'a> Distrust<'a> {
    pub fn new(index: &'a Index, result_set_id: i64) -> Self {
        let find_start_index = |machine: &str| {
            let results = index.get_result_set(result_set_id).get_all_results().iter().filter(|result| {
                result.get_possible_verdict().is_some_and(|verdict| {
                    verdict.outcome.summary.is_nondeterminism() && verdict.list_machines().any(|other| other == machine)
                })
            });
            // With too few mismatches, `Quarantine` is violated unless the machine is faulty.
            results.map(|result| result.send_index).sorted().nth(QUARANTINE_SEED_COUNT - 1).unwrap_or(0)
        };
        let mut periods = Vec::new();
        for campaign in index.list_campaigns(result_set_id) {
            // A repeated campaign no longer names the quarantines of its earlier requests.
            let unnamed_machines = index.evidence.faulty_workers.iter().filter(|_| index.is_resubmitted(campaign.id));
            for machine in campaign.list_distrusted_machines().chain(unnamed_machines.map(String::as_str)) {
                periods.push((machine, find_start_index(machine)..find_end_index(index, campaign)));
            }
        }
        Self(periods)
    }

    /// Returns whether a quarantine can have begun between the lease of `result` and `end_index`. A machine gets no
    /// lease during one, so an earlier quarantine has ended.
    pub fn can_exclude_result(&self, history: SeedHistory, result: &SeedResult, end_index: usize) -> bool {
        let replayed_machine = match result.content {
            Content::Execution(execution) => execution.replayed_machine.map(|name| name.get_machine()),
            _ => None,
        };
        let machines = result.get_verdict().into_iter().flat_map(Verdict::list_machines);
        let machines = machines.chain([result.sender.get_machine()]).chain(replayed_machine);
        self.0.iter().any(|(machine, period)| {
            machines.clone().any(|other| other == *machine)
                && period.start < end_index
                && history.list_own_grants(result).all(|grant| grant.send_index < period.end)
        })
    }
}

/// Returns the index of the first response that shows the last end of `campaign`.
fn find_end_index(index: &Index, campaign: &Campaign) -> usize {
    let start_index = index.get_submissions(campaign.id).iter().map(|(_, response)| response.index).max();
    let path = format!("/api/campaigns/{}", campaign.id);
    let mut reads = index.evidence.history.calls.iter().filter_map(|call| call.match_success("GET", &path));
    let end = reads.find(|(request, response)| {
        Some(request.index) > start_index
            && response.body["state"] != "active"
            && response.body["quarantined_workers"] == campaign.status["quarantined_workers"]
    });
    end.map_or(usize::MAX, |(_, response)| response.index)
}
