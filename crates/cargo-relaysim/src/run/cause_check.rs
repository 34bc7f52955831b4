//! The comparison of a campaign's failures with a bundle's, for `recheck`.

use crate::diagnostic::print_diagnostic;
use crate::exit::ExitStatus;
use relaysim_report::{CampaignReport, CauseKey, format_seed_count};

/// Compares the failures of a campaign with that of a bundle.
#[derive(Clone)]
pub struct CauseCheck {
    pub cause: CauseKey,
    pub skips_other_causes: bool,
}

impl CauseCheck {
    /// Prints how many failures of `reports` have the bundle's cause. Returns the exit code that replaces `status`.
    pub fn compare_causes(&self, reports: &[CampaignReport], status: ExitStatus) -> ExitStatus {
        let groups = reports.iter().flat_map(|report| &report.failure_groups);
        let same_count: u64 =
            groups.filter(|group| group.cause.matches_cause(&self.cause)).map(|group| group.seed_count).sum();
        let failed_count: u64 = reports.iter().map(|report| report.failed_count).sum();
        for (count, cause) in [(same_count, "the same cause as"), (failed_count - same_count, "a different cause from")]
        {
            if count > 0 {
                print_diagnostic!("note: {} failed with {cause} the bundle", format_seed_count(count));
            }
        }
        let is_skipped = self.skips_other_causes && same_count == 0 && status == ExitStatus::SeedFailed;
        if is_skipped { ExitStatus::Untestable } else { status }
    }
}
