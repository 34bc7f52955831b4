//! Finds the log statement whose arguments change a run.

use crate::{AttemptError, Cancellation, Executable, describe_divergence};
use relaysim_format::protocol::Frame;
use relaysim_format::{RunRequest, RunSummary};

/// Bisects the statements that `request` enables, in the order of their first use.
///
/// `expected` is the outcome without logging. Returns the `file:line` of a statement that changes it, if there is one.
pub fn find_perturbing_statement(
    executable: &Executable,
    mut request: RunRequest,
    expected: &RunSummary,
) -> Result<Option<String>, AttemptError> {
    // Returns the enabled statements if the outcome differs.
    let mut execute_with_limit = |max_statement_count| -> Result<Option<Vec<String>>, AttemptError> {
        request.capture.log_filter.max_statement_count = max_statement_count;
        let mut locations = Vec::new();
        let execution = executable.execute_streaming(&request, &Cancellation::new(), |frame| {
            if let Frame::LogStatement(location) = frame {
                locations.push(location.clone());
            }
        })?;
        Ok(describe_divergence(expected, &execution.summary).map(|_| locations))
    };
    let Some(mut locations) = execute_with_limit(None)? else { return Ok(None) };
    let mut matching_count = 0;
    while matching_count + 1 < locations.len() {
        let statement_count = matching_count.midpoint(locations.len());
        match execute_with_limit(Some(statement_count))? {
            Some(fewer_locations) => locations = fewer_locations,
            None => matching_count = statement_count,
        }
    }
    Ok(locations.pop())
}
