//! The unit in which verdicts are sent, committed and stored.

mod columns;
mod passes;

pub use passes::{EncodedPasses, PassEncoder};

use crate::{DecodeError, SeedSet, get_machine_name};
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

/// A [`Batch`] that is being filled.
#[derive(Default)]
pub(crate) struct BatchBuilder {
    batch: Batch,
    passes: PassEncoder,
}

impl BatchBuilder {
    /// Returns the size of `verdict` as JSON.
    pub fn add_verdict(&mut self, verdict: Verdict) -> u64 {
        let batch = &mut self.batch;
        if verdict.outcome.failure.is_some() {
            return crate::count_json_bytes(batch.failures.push_mut(verdict));
        }
        batch.pass_totals.add_verdict(&verdict);
        batch.pass_seconds.add_value(verdict.outcome.wall_seconds);
        let machine_name = find_unverified_machine(&verdict);
        if let Some(name) = machine_name.filter(|name| batch.unverified_machines.iter().all(|other| other != name)) {
            batch.unverified_machines.push(name.into());
        }
        self.passes.add_verdict(verdict);
        let previous_bytes = std::mem::replace(&mut batch.decoded_pass_bytes, self.passes.count_json_bytes());
        batch.decoded_pass_bytes - previous_bytes
    }

    pub fn into_batch(self) -> Batch {
        let Self { mut batch, mut passes } = self;
        batch.failures.sort_by_key(|verdict| verdict.seed);
        batch.passed_seeds = passes.sort_passes();
        if !batch.passed_seeds.is_empty() {
            batch.passes = passes.encode_passes();
        }
        batch
    }
}

impl Batch {
    /// Encodes `verdicts`, whose seeds must differ.
    pub fn new(verdicts: Vec<Verdict>) -> Self {
        let mut builder = BatchBuilder::default();
        verdicts.into_iter().for_each(|verdict| _ = builder.add_verdict(verdict));
        builder.into_batch()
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
