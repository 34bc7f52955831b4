//! Finds the log statement whose arguments change a run.

use crate::{AttemptError, Cancellation, Executable, describe_divergence};
use relaysim_format::protocol::Frame;
use relaysim_format::{RunRequest, RunSummary};
use std::collections::BTreeSet;

/// Bisects the statements that `request` enables, in the order of their first use.
///
/// `expected` is the outcome without logging. Returns the `file:line` of a statement that changes it, if there is one.
/// The limit on statements applies to each shard, so a sharded run can give one candidate per shard.
pub fn find_perturbing_statement(
    executable: &Executable,
    mut request: RunRequest,
    expected: &RunSummary,
) -> Result<Option<String>, AttemptError> {
    // Returns whether the outcome differs, and the statements that each shard has enabled.
    let mut execute_with_limit = |max_statement_count| -> Result<(bool, Vec<String>), AttemptError> {
        request.capture.log_filter.max_statement_count = max_statement_count;
        let mut locations = Vec::new();
        let execution = executable.execute_streaming(&request, &Cancellation::new(), |frame| {
            if let Frame::LogStatement(location) = frame {
                locations.push(location.clone());
            }
        })?;
        Ok((describe_divergence(expected, &execution.summary).is_some(), locations))
    };
    let (true, mut locations) = execute_with_limit(None)? else { return Ok(None) };
    let (mut matching_count, mut differing_count, mut matching_locations) = (0, locations.len(), Vec::new());
    while matching_count + 1 < differing_count {
        let statement_count = matching_count.midpoint(differing_count);
        match execute_with_limit(Some(statement_count))? {
            (true, enabled_locations) => (differing_count, locations) = (statement_count, enabled_locations),
            (false, enabled_locations) => (matching_count, matching_locations) = (statement_count, enabled_locations),
        }
    }
    let count_uses = |locations: &[String], location: &str| locations.iter().filter(|other| *other == location).count();
    let is_new = |location: &&str| count_uses(&locations, location) > count_uses(&matching_locations, location);
    let candidates = Vec::from_iter(BTreeSet::from_iter(locations.iter().map(String::as_str).filter(is_new)));
    // The difference can keep another shard from reaching the same statement, whose count is then unchanged.
    Ok(if candidates.is_empty() { locations.pop() } else { Some(candidates.join(" or ")) })
}
