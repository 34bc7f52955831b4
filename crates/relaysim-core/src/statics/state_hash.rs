//! Hashes the mutable state that a variable owns, as its [`StateLayout`]s describe it.

use super::memory::{HeapInspector, StaticVariable, get_completed_once_bytes};
use relaysim_model::{StateLayout, StatePart};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const WORD_SIZE: usize = size_of::<usize>();
/// Reading this many bytes takes about as long as visiting a part.
const BYTES_PER_STEP: usize = 32;
/// Set in the control byte of each hash table bucket that is empty or deleted.
const VACANT_BUCKET_BIT: u8 = 0x80;

struct StateHasher<'a> {
    variable: &'a StaticVariable,
    heap: &'a HeapInspector,
    layouts: &'a [StateLayout],
    /// The address and layout index of each value that remains to be hashed.
    pending_values: Vec<(usize, usize)>,
    /// The address, length and layout index of each pointer's target. Shared pointers can form cycles.
    visited_targets: FxHashSet<(usize, usize, usize)>,
    hash: u64,
    step_count: usize,
}

/// Returns the hash of the state of `variable`, and the number of steps that it took.
pub(super) fn hash_state(variable: &StaticVariable, heap: &HeapInspector) -> (u64, usize) {
    let (layouts, pending_values) = (&variable.symbol.layouts[..], vec![(variable.read_bytes().as_ptr().addr(), 0)]);
    let mut hasher = StateHasher {
        variable,
        heap,
        layouts,
        pending_values,
        visited_targets: FxHashSet::default(),
        hash: 0,
        step_count: 0,
    };
    while let Some((address, layout)) = hasher.pending_values.pop() {
        for (offset, part) in &layouts[layout] {
            hasher.visit_part(address.wrapping_add(*offset), part);
        }
    }
    (hasher.hash, hasher.step_count)
}

impl<'a> StateHasher<'a> {
    /// Returns `None` outside the variable and the heap, as for the dangling pointer of an empty collection.
    fn read_bytes(&mut self, address: usize, length: usize) -> Option<&'a [u8]> {
        let own_bytes = self.variable.read_bytes();
        let read_own_bytes = || own_bytes.get(address.checked_sub(own_bytes.as_ptr().addr())?..)?.get(..length);
        self.heap
            .read_bytes(address, length)
            .or_else(read_own_bytes)
            .inspect(|_| self.step_count += 1 + length / BYTES_PER_STEP)
    }

    fn read_integer(&mut self, address: usize, size: usize) -> Option<usize> {
        Some(self.read_bytes(address, size)?.iter().rfold(0, |value, &byte| value << 8 | usize::from(byte)))
    }

    fn read_words<const N: usize>(&mut self, address: usize, offsets: [usize; N]) -> [usize; N] {
        offsets.map(|offset| self.read_integer(address.wrapping_add(offset), WORD_SIZE).unwrap_or(0))
    }

    fn visit_elements(&mut self, address: usize, length: usize, stride: usize, layout: usize) -> Option<()> {
        let bytes = self.read_bytes(address, length.checked_mul(stride)?).filter(|bytes| !bytes.is_empty())?;
        match self.layouts[layout][..] {
            [(_, StatePart::Bytes { size })] if size == stride => self.hash = xxh3_64_with_seed(bytes, self.hash),
            _ => self.pending_values.extend((0..length).map(|index| (address + index * stride, layout))),
        }
        Some(())
    }

    fn visit_part(&mut self, address: usize, part: &StatePart) -> Option<()> {
        match *part {
            StatePart::Bytes { size } => self.hash = xxh3_64_with_seed(self.read_bytes(address, size)?, self.hash),
            StatePart::Variant { tag_offset, tag_size, ref tags, is_default, value_offset, layout } => {
                if tags.contains(&(self.read_integer(address + tag_offset, tag_size)? as u64)) != is_default {
                    self.pending_values.push((address + value_offset, layout));
                }
            }
            StatePart::Once { once_offset, value_offset, layout } => {
                let expected = get_completed_once_bytes();
                if self.read_bytes(address + once_offset, expected.len())? == expected {
                    self.pending_values.push((address + value_offset, layout));
                }
            }
            StatePart::Array { length, stride, layout } => self.visit_elements(address, length, stride, layout)?,
            StatePart::Pointer { value_offset, layout } => {
                let start = self.read_integer(address, WORD_SIZE)? + value_offset;
                self.pending_values.extend(self.visited_targets.insert((start, 1, layout)).then_some((start, layout)));
            }
            StatePart::Slice { word_offsets, value_offset, stride, layout } => {
                let [start, length] = self.read_words(address, word_offsets);
                if self.visited_targets.insert((start + value_offset, length, layout)) {
                    self.visit_elements(start + value_offset, length, stride, layout)?;
                }
            }
            StatePart::Deque { word_offsets, stride, layout } => {
                let [start, length, head, capacity] = self.read_words(address, word_offsets);
                let front_length = length.min(capacity.checked_sub(head)?);
                self.visit_elements(start + head * stride, front_length, stride, layout)?;
                self.visit_elements(start, length - front_length, stride, layout)?;
            }
            StatePart::HashTable { word_offsets, stride, layout } => {
                let [control_address, bucket_mask] = self.read_words(address, word_offsets);
                let buckets = (1..).zip(self.read_bytes(control_address, bucket_mask + 1)?);
                let full_buckets = buckets.filter(|(_, control)| *control & VACANT_BUCKET_BIT == 0);
                self.pending_values.extend(full_buckets.map(|(number, _)| (control_address - number * stride, layout)));
            }
            StatePart::BTree { word_offsets, length_offset, edges_offset, value_offset, stride, layout } => {
                let mut nodes = vec![self.read_words(address, word_offsets)];
                while let Some([node, height]) = nodes.pop() {
                    let length = self.read_integer(node + length_offset, size_of::<u16>())?;
                    self.visit_elements(node + value_offset, length, stride, layout);
                    for index in (0..=length).filter(|_| height > 0) {
                        nodes
                            .push([self.read_integer(node + edges_offset + index * WORD_SIZE, WORD_SIZE)?, height - 1]);
                    }
                }
            }
        }
        Some(())
    }
}
