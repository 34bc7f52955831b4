//! The `Arc` and `Rc` values to which a watched variable points.
//!
//! This needs no type information, so it covers trait objects and the variables of dependencies. Padding can hold a
//! stale address, so a word counts as a pointer only while it is the start of a heap block that begins with two
//! reference counts, and pointers inside that block are not followed.

use super::memory::HeapInspector;
use relaysim_model::HostId;
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

const WORD_SIZE: usize = size_of::<usize>();
/// The strong and the weak count. Cloning an `Arc` changes no state of the application.
const HEADER_SIZE: usize = 2 * WORD_SIZE;
const MAX_REFERENCE_COUNT: usize = 1 << 24;

pub(super) struct Pointee {
    address: usize,
    /// The block after its header, at the last comparison.
    snapshot: Box<[u8]>,
    pub(super) changed_by: BTreeSet<HostId>,
}

pub(super) struct PointeeTracker {
    pub(super) heap: HeapInspector,
    /// Caches `find_block_size`, which scans the heap's chunks.
    block_sizes: FxHashMap<usize, Option<usize>>,
}

fn list_words(bytes: &[u8]) -> impl Iterator<Item = usize> {
    bytes.as_chunks().0.iter().copied().map(usize::from_ne_bytes)
}

impl PointeeTracker {
    pub(super) fn new(heap: HeapInspector) -> Self {
        Self { heap, block_sizes: FxHashMap::default() }
    }

    /// A freed block has none, because its strong count was zero and the allocator stores an address there.
    fn has_reference_counts(&self, address: usize) -> bool {
        let is_header = |header| list_words(header).all(|count| (1..MAX_REFERENCE_COUNT).contains(&count));
        self.heap.read_bytes(address, HEADER_SIZE).is_some_and(is_header)
    }

    /// Makes `pointees` the values that a variable with `variable_bytes` points to.
    pub(super) fn update_pointees(&mut self, pointees: &mut Vec<Pointee>, variable_bytes: &[u8]) {
        pointees.retain(|pointee| list_words(variable_bytes).any(|address| address == pointee.address));
        for address in list_words(variable_bytes) {
            if self.has_reference_counts(address)
                && pointees.iter().all(|pointee| pointee.address != address)
                && let Some(size) =
                    *self.block_sizes.entry(address).or_insert_with(|| (self.heap.find_block_size)(address))
                && let Some(value) = self.heap.read_bytes(address + HEADER_SIZE, size - HEADER_SIZE)
            {
                pointees.push(Pointee { address, snapshot: value.into(), changed_by: BTreeSet::new() });
            }
        }
    }

    /// Attributes each change since the last call to `host`.
    pub(super) fn record_changes(&self, pointees: &mut Vec<Pointee>, host: HostId) {
        pointees.retain(|pointee| self.has_reference_counts(pointee.address));
        for Pointee { address, snapshot, changed_by } in pointees {
            if let Some(value) = self.heap.read_bytes(*address + HEADER_SIZE, snapshot.len())
                && *value != **snapshot
            {
                snapshot.copy_from_slice(value);
                changed_by.insert(host);
            }
        }
    }
}
