//! The identity of the code at which a task waits, loops or times out, and of the memory that exceeded a limit.

use super::source_frame::SourceFrame;
use crate::task_digest::identify_line;
use relaysim_format::{Failure, FailureKind, SourceRoots, SourceTable};
use std::collections::HashSet;

/// Returns `None` if `failure` is of another kind, or from a build that reports no site.
///
/// `stacks` has the user's frames for each of `failure.stack_samples`, outermost first.
pub(crate) fn compute_site_digest(
    roots: Option<&SourceRoots>,
    table: &SourceTable,
    test: &str,
    stacks: &[Vec<SourceFrame>],
    failure: &Failure,
) -> Option<u32> {
    let mut parts = vec![test.to_owned()];
    if let Some(owner) = &failure.memory_owner {
        parts.push(owner.replace(char::is_numeric, ""));
    } else if let Some(location) = &failure.timeout_location {
        parts.push(identify_line(roots, table, location));
    } else if failure.stack_samples.is_none() {
        return None;
    }
    for stack in stacks {
        // A stalled task without frames differs from an active one, which has no entry.
        parts.push(String::new());
        // The depth of a recursion differs between seeds.
        let mut seen_frames = HashSet::new();
        let frames = stack.iter().take_while(|frame| seen_frames.insert((&frame.function, &frame.location)));
        if failure.kind == FailureKind::Hang {
            parts.extend(frames.last().map(|frame| frame.function.clone()));
        } else {
            parts.extend(frames.map(|frame| match table.find_fingerprint(&frame.location) {
                Some(fingerprint) => format!("{:x}", fingerprint.context_hash),
                None => frame.function.clone(),
            }));
        }
    }
    blake3::hash(parts.join("\n").as_bytes()).as_bytes().first_chunk().copied().map(u32::from_le_bytes)
}

/// Returns the frames that all `stacks` have, which start with the outermost. The line of the last one can differ.
pub(crate) fn find_common_frames(stacks: impl Iterator<Item = Vec<SourceFrame>>) -> Vec<SourceFrame> {
    let stacks = Vec::from_iter(stacks.filter(|stack| !stack.is_empty()));
    let mut common_frames = Vec::new();
    for (depth, frame) in stacks.first().into_iter().flatten().enumerate() {
        if !stacks.iter().all(|stack| stack.get(depth).is_some_and(|other| other.function == frame.function)) {
            break;
        }
        common_frames.push(frame.clone());
        if stacks.iter().any(|stack| stack[depth].location != frame.location) {
            break;
        }
    }
    common_frames
}
