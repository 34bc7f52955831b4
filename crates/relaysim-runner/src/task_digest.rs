//! The identity of a failure that has no source line of its own.

use crate::source_origin::{SourceOrigin, classify_source};
use relaysim_format::{Failure, FailureKind, SourceRoots, SourceTable};

/// Returns the digest of `test` and of the tasks that failed, or `None` if the location identifies `failure`.
///
/// `entry_function` is the outermost function of the user's code in its backtrace.
pub(crate) fn compute_task_digest(
    roots: Option<&SourceRoots>,
    table: &SourceTable,
    test: &str,
    entry_function: Option<&str>,
    failure: &Failure,
) -> Option<u32> {
    let (location, entry_function) = if !failure.unfinished_clients.is_empty() {
        // A stall has a location if a task is blocked on a lock.
        (failure.location.as_ref(), None)
    } else if failure.kind == FailureKind::Hang || failure.location.is_none() {
        // The inner frames of a hang are wherever the watchdog's signal arrived. One line can spawn different futures.
        (failure.task.as_ref().map(|task| &task.spawn_location), entry_function)
    } else {
        return None;
    };
    let line = location.map(|location| identify_line(roots, table, location)).unwrap_or_default();
    let mut text = format!("{test}\n{line}{}", entry_function.unwrap_or_default());
    text.extend(failure.unfinished_clients.iter().map(|(name, ordinal)| format!("\n{name} {ordinal}")));
    blake3::hash(text.as_bytes()).as_bytes().first_chunk().copied().map(u32::from_le_bytes)
}

/// The result stays when the line moves within its function, or gets a duplicate elsewhere.
pub(crate) fn identify_line(roots: Option<&SourceRoots>, table: &SourceTable, location: &str) -> String {
    if let Some(line) = table.find_fingerprint(location) {
        return format!("{:x}", line.context_hash);
    }
    match classify_source(roots, location.as_ref()) {
        SourceOrigin::Dependency(path) => path.display().to_string(),
        _ => location.to_owned(),
    }
}
