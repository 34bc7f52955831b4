//! The identity of a failure that has no source line of its own.

use crate::source_origin::{SourceOrigin, classify_source, read_source_roots};
use relaysim_format::{Failure, FailureKind, SourceTable};
use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;

/// Returns the digest of `test` and of the tasks that failed, or `None` if the location identifies `failure`.
pub(crate) fn compute_task_digest(build_path: &Path, test: &str, failure: &Failure) -> Option<u32> {
    let tasks = list_failed_tasks(failure);
    if tasks.is_empty() {
        return None;
    }
    let table = File::open(build_path).and_then(|mut file| SourceTable::read_from_build(&mut file)).ok()?;
    let roots = read_source_roots(build_path);
    let identify_line = |location: &str| match table.find_fingerprint(location) {
        Some(line) if line.is_unique => format!("{:x}", line.text_hash),
        Some(line) => format!("{:x} {:x}", line.text_hash, line.context_hash),
        None => match classify_source(roots.as_ref(), location.as_ref()) {
            SourceOrigin::Dependency(path) => path.display().to_string(),
            _ => location.to_owned(),
        },
    };
    let lines =
        BTreeSet::from_iter(tasks.iter().map(|(name, location)| format!("\n{name} {}", identify_line(location))));
    let digest = blake3::hash((test.to_owned() + &String::from_iter(lines)).as_bytes());
    digest.as_bytes().first_chunk().copied().map(u32::from_le_bytes)
}

/// Returns the client's name, or an empty one, and the spawn location of each task.
fn list_failed_tasks(failure: &Failure) -> Vec<(&str, &str)> {
    if !failure.unfinished_clients.is_empty() {
        return failure.unfinished_clients.iter().map(|(name, location)| (&**name, &**location)).collect();
    }
    // The location of a hang is wherever the watchdog's signal arrived.
    let running_task =
        failure.task.as_ref().filter(|_| failure.kind == FailureKind::Hang || failure.location.is_none());
    // An older build names only its waiting tasks, those of clients first.
    Vec::from_iter(failure.waiting_tasks.first().or(running_task).map(|task| ("", &*task.spawn_location)))
}
