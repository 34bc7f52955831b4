//! A client's check that what it reports is exactly the final state of its own campaign.

use crate::{CampaignError, CampaignProgress, CampaignSpec, SeedRange};
use relaysim_format::Verdict;
use relaysim_report::CampaignSummary;
use relaysim_scheduler::SeedSet;

/// Compares the verdicts and totals that a ledger returns with each other, and with what was submitted.
pub struct VerdictAudit {
    spec_digest: String,
    seeds: SeedRange,
    decided_seeds: SeedSet,
    /// That of the last totals, for a reader of only the failures.
    summed_pass_count: u64,
    failed_count: u64,
}

impl VerdictAudit {
    /// Creates the audit of the campaign of `seeds` with `spec`.
    pub fn new(spec: &CampaignSpec, seeds: SeedRange) -> Self {
        Self {
            spec_digest: spec.compute_digest(),
            seeds,
            decided_seeds: SeedSet::default(),
            summed_pass_count: 0,
            failed_count: 0,
        }
    }

    /// Fails if `progress` belongs to another spec or seed range.
    pub fn check_identity(&self, progress: &CampaignProgress) -> Result<(), CampaignError> {
        if (&progress.spec_digest, progress.campaign.seeds) == (&self.spec_digest, self.seeds) {
            return Ok(());
        }
        let id = progress.campaign.id.0;
        Err(CampaignError::InconsistentLedger(format!("the ID {id} now belongs to another campaign")))
    }

    /// Fails if a seed is outside the range or already has a verdict.
    pub fn add_verdicts(&mut self, verdicts: &[Verdict]) -> Result<(), CampaignError> {
        for Verdict { seed, outcome, .. } in verdicts {
            if !(self.seeds.first()..=self.seeds.last()).contains(seed) || self.decided_seeds.contains(*seed) {
                let message = format!("seed {seed} has a second verdict, or is outside {}", self.seeds);
                return Err(CampaignError::InconsistentLedger(message));
            }
            self.decided_seeds.insert(*seed);
            self.failed_count += u64::from(outcome.failure.is_some());
        }
        Ok(())
    }

    /// Replaces the totals that stand for the passes. Returns whether their number has changed.
    pub fn set_pass_totals(&mut self, totals: &CampaignSummary) -> bool {
        std::mem::replace(&mut self.summed_pass_count, totals.count_verdicts()) != totals.count_verdicts()
    }

    /// Fails unless the added verdicts have the totals of the final `progress`.
    pub fn check_totals(&self, progress: &CampaignProgress) -> Result<(), CampaignError> {
        self.check_identity(progress)?;
        let (passed_count, failed_count) =
            (self.decided_seeds.count_seeds() - self.failed_count + self.summed_pass_count, self.failed_count);
        if failed_count == progress.failed_count
            && (passed_count == progress.passed_count || progress.has_pruned_passes)
        {
            return Ok(());
        }
        Err(CampaignError::InconsistentLedger(format!(
            "it returned {passed_count} passed and {failed_count} failed verdicts, but its totals are {} and {}",
            progress.passed_count, progress.failed_count
        )))
    }
}
