//! A lower bound of the memory of each process that has set `RLIMIT_AS` or `RLIMIT_DATA`.
//!
//! It is the sum of the blocks and mappings that the process's own code has requested since it first set a limit.

use super::heaps::with_side_heap;
use super::owners::Owner;
use crate::sys::signal_flag::SignalFlag;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

#[derive(Default)]
struct Usage {
    limit_bytes: usize,
    total_bytes: usize,
    /// Present if the latest request for a block was refused.
    refused_size: Option<usize>,
    /// The size of each block or mapping, by its address.
    sizes: BTreeMap<usize, usize>,
}

/// By owner index.
static USAGES: Mutex<BTreeMap<usize, Usage>> = Mutex::new(BTreeMap::new());
static HAS_LIMIT: SignalFlag = SignalFlag::new();

/// Returns `None` in the report of a hang that has interrupted another call.
fn with_usages<T>(access: impl FnOnce(&mut BTreeMap<usize, Usage>) -> T) -> Option<T> {
    with_side_heap(|| Some(access(&mut *USAGES.try_lock().ok()?)))
}

/// Returns `None` if `owner` has no limit.
fn with_usage<T>(owner: Owner, access: impl FnOnce(&mut Usage) -> T) -> Option<T> {
    HAS_LIMIT.get().then(|| with_usages(|usages| usages.get_mut(&owner.get_index()).map(access)))??
}

pub fn set_limit(owner: Owner, limit_bytes: usize) {
    HAS_LIMIT.replace(true);
    with_usages(|usages| usages.entry(owner.get_index()).or_default().limit_bytes = limit_bytes);
}

pub fn has_limit(owner: Owner) -> bool {
    with_usage(owner, |_| ()).is_some()
}

pub fn exceeds_limit(owner: Owner, added_bytes: usize) -> bool {
    with_usage(owner, |usage| usage.total_bytes.saturating_add(added_bytes) > usage.limit_bytes) == Some(true)
}

/// Returns whether the blocks of `owner` can grow by `added_bytes`.
pub fn request_block(owner: Owner, added_bytes: usize) -> bool {
    let is_refused = exceeds_limit(owner, added_bytes);
    with_usage(owner, |usage| usage.refused_size = is_refused.then_some(added_bytes));
    !is_refused
}

pub fn get_refused_size(owner: Owner) -> Option<usize> {
    with_usage(owner, |usage| usage.refused_size)?
}

pub fn add_range(owner: Owner, range: Range<usize>) {
    with_usage(owner, |usage| {
        usage.total_bytes += range.len();
        usage.total_bytes -= usage.sizes.insert(range.start, range.len()).unwrap_or(0);
    });
}

/// Stops counting all of each block or mapping that overlaps `range`.
pub fn remove_range(owner: Owner, range: Range<usize>) {
    with_usage(owner, |usage| {
        while let Some((&address, &size)) = usage.sizes.range(..range.end).next_back()
            && address + size > range.start
        {
            usage.sizes.remove(&address);
            usage.total_bytes -= size;
        }
    });
}

pub fn remove_owner(owner: Owner) {
    if has_limit(owner) {
        with_usages(|usages| _ = usages.remove(&owner.get_index()));
    }
}
