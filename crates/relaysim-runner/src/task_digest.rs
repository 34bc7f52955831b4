//! The identity of a failure that has no source line of its own.

use crate::source_origin::{SourceOrigin, classify_source, read_source_roots};
use relaysim_format::{Failure, FailureKind, SourceTable};
use std::fs::File;
use std::path::Path;

/// Returns the digest of `test` and of the tasks that failed, or `None` if the location identifies `failure`.
pub(crate) fn compute_task_digest(build_path: &Path, test: &str, failure: &Failure) -> Option<u32> {
    let mut clients = failure.unfinished_clients.clone();
    if clients.is_empty() {
        // An older build names only its waiting tasks, those of clients first.
        clients.extend(failure.waiting_tasks.first().map(|task| (task.host.replace(char::is_numeric, ""), 0)));
    }
    let location = if !clients.is_empty() {
        // A stall has a location if a task is blocked on a lock.
        failure.location.as_ref()
    } else if failure.kind == FailureKind::Hang || failure.location.is_none() {
        // The location of a hang is wherever the watchdog's signal arrived.
        failure.task.as_ref().map(|task| &task.spawn_location)
    } else {
        return None;
    };
    let mut text =
        format!("{test}\n{}", location.map(|location| identify_line(build_path, location)).unwrap_or_default());
    text.extend(clients.iter().map(|(name, ordinal)| format!("\n{name} {ordinal}")));
    blake3::hash(text.as_bytes()).as_bytes().first_chunk().copied().map(u32::from_le_bytes)
}

/// The result stays when the line moves within its function, or gets a duplicate elsewhere.
fn identify_line(build_path: &Path, location: &str) -> String {
    let table = File::open(build_path).and_then(|mut file| SourceTable::read_from_build(&mut file)).unwrap_or_default();
    if let Some(line) = table.find_fingerprint(location) {
        return format!("{:x}", line.context_hash);
    }
    match classify_source(read_source_roots(build_path).as_ref(), location.as_ref()) {
        SourceOrigin::Dependency(path) => path.display().to_string(),
        _ => location.to_owned(),
    }
}
