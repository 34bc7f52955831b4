//! The bundles of sampled passes that are not saved, because nearly all of them are confirmed within seconds.

use relaysim_format::Bundle;
use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

/// About three leases' sampled seeds. A bundle has at most 256 KiB of events.
const BUNDLES_PER_JOB: usize = 128;

/// The most recent bundles.
pub(super) struct BundleCache {
    capacity: usize,
    entries: Mutex<VecDeque<Box<Bundle>>>,
}

impl BundleCache {
    pub fn new(job_count: usize) -> Self {
        Self { capacity: BUNDLES_PER_JOB * job_count, entries: Mutex::default() }
    }

    fn lock_entries(&self) -> MutexGuard<'_, VecDeque<Box<Bundle>>> {
        self.entries.lock().expect("no holder of the lock panics")
    }

    pub fn insert_bundle(&self, bundle: Bundle) {
        let mut entries = self.lock_entries();
        entries.push_back(bundle.into());
        if entries.len() > self.capacity {
            entries.pop_front();
        }
    }

    /// Returns the most recent bundle that satisfies `predicate`.
    pub fn find_bundle(&self, predicate: impl Fn(&Bundle) -> bool) -> Option<Bundle> {
        self.lock_entries().iter().rfind(|bundle| predicate(bundle)).map(|bundle| (**bundle).clone())
    }
}
