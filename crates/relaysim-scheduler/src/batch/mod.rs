//! The unit in which verdicts are sent, committed and stored.

mod columns;
mod passes;

pub use passes::EncodedPasses;

use crate::{DecodeError, SeedSet, get_machine_name};
use itertools::Itertools;
use relaysim_format::{Distribution, Verdict};
use relaysim_report::CampaignSummary;
use serde::{Deserialize, Serialize};

/// Verdicts of different seeds of one result set. Its worker encodes and sums the passes, so that committing them
/// costs the same for any number.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    /// The failed verdicts, in ascending order.
    pub failures: Vec<Verdict>,
    /// The seeds of `passes`.
    pub passed_seeds: SeedSet,
    /// The other verdicts, in ascending order.
    pub passes: EncodedPasses,
    /// The size of `passes` as JSON.
    #[serde(default)]
    pub decoded_pass_bytes: u64,
    /// The totals of `passes`.
    pub pass_totals: CampaignSummary,
    /// The wall times of `passes`.
    pub pass_seconds: Distribution,
    /// The machines that alone have executed one of `passes`.
    pub unverified_machines: Vec<String>,
}

/// Returns the machine of a `verdict` that no other machine has confirmed.
pub(crate) fn find_unverified_machine(verdict: &Verdict) -> Option<&str> {
    let machine_name = get_machine_name(&verdict.outcome.worker);
    verdict.compared_worker.iter().all(|worker| get_machine_name(worker) == machine_name).then_some(machine_name)
}

impl Batch {
    /// Encodes `verdicts`, whose seeds must differ.
    pub fn new(mut verdicts: Vec<Verdict>) -> Self {
        verdicts.sort_by_key(|verdict| verdict.seed);
        let (failures, passes): (_, Vec<_>) =
            verdicts.into_iter().partition(|verdict| verdict.outcome.failure.is_some());
        let mut batch = Self { failures, ..Self::default() };
        for verdict in &passes {
            batch.pass_totals.add_verdict(verdict);
            batch.pass_seconds.add_value(verdict.outcome.wall_seconds);
        }
        if !passes.is_empty() {
            batch.passed_seeds = passes.iter().map(|verdict| verdict.seed).collect();
            let machine_names = passes.iter().filter_map(find_unverified_machine).dedup().unique();
            batch.unverified_machines = machine_names.map_into().collect();
            batch.decoded_pass_bytes = crate::count_json_bytes(&passes);
            batch.passes = EncodedPasses::new(passes);
        }
        batch
    }

    /// Returns the seeds of all its verdicts.
    pub fn list_seeds(&self) -> SeedSet {
        let mut seeds = self.passed_seeds.clone();
        self.failures.iter().for_each(|verdict| seeds.insert(verdict.seed));
        seeds
    }

    /// Returns whether its parts agree, as far as that is known without decoding the passes.
    pub fn is_consistent(&self) -> bool {
        let passed_count = self.passed_seeds.count_seeds();
        [self.pass_totals.count_verdicts(), self.pass_seconds.count] == [passed_count; 2]
            && self.pass_totals.count_failures() == 0
            && self.list_seeds().count_seeds().checked_sub(passed_count) == Some(self.failures.len() as u64)
            && self.failures.iter().all(|verdict| verdict.outcome.failure.is_some())
    }

    /// Returns its passes, and then its failures.
    pub fn decode_verdicts(&self) -> Result<Vec<Verdict>, DecodeError> {
        self.decode_with(EncodedPasses::decode_verdicts)
    }

    /// Like [`Self::decode_verdicts`], with the passes that `decode_passes` returns.
    pub(crate) fn decode_with(
        &self,
        decode_passes: fn(&EncodedPasses) -> Result<Vec<Verdict>, DecodeError>,
    ) -> Result<Vec<Verdict>, DecodeError> {
        let mut verdicts = if self.passed_seeds.is_empty() { Vec::new() } else { decode_passes(&self.passes)? };
        verdicts.extend_from_slice(&self.failures);
        Ok(verdicts)
    }
}
