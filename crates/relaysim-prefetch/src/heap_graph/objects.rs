//! Finds the large `Arc` or `Rc` of each task, and learns which words of the objects of one size are pointers.

use super::{HeapGraph, Node};
use crate::CACHE_LINE_SIZE;
use crate::object_prefetcher::{ObjectLayout, ObjectPrefetcher, PointerField};
use std::ops::Range;

/// A smaller object fits in a working set, together with its targets.
const MIN_OBJECT_LINE_COUNT: u8 = 12;
const MAX_OBJECT_SIZE: usize = u8::MAX as usize * CACHE_LINE_SIZE;
/// The strong and weak counts of an object that few tasks share.
const REFERENCE_COUNTS: Range<usize> = 1..64;
/// Fewer objects of one size mostly stay in the cache.
const MIN_OBJECT_COUNT: usize = 256;
/// A longer target is a table or a buffer, of which a poll uses a small part.
const MAX_TARGET_LINE_COUNT: u8 = 9;
/// The first lines of a large block, which is usually a buffer that is filled from its start.
const BUFFER_LINE_COUNT: u8 = 8;
/// Prefetching a field that fewer of the `MIN_OBJECT_COUNT` samples use costs more than it saves.
const MIN_TARGET_COUNT: usize = 180;
/// The step between the roots that decide whether all are searched. It is prime, because tasks are spawned in groups.
const ROOT_SAMPLING_STEP: usize = 17;

impl HeapGraph<'_> {
    /// Returns each root's object, or an empty range if its size has no layout. Returns no element if objects are rare.
    pub(super) fn learn_objects(&self, roots: &[Range<usize>], prefetcher: &mut ObjectPrefetcher) -> Vec<Range<usize>> {
        let samples = roots.iter().step_by(ROOT_SAMPLING_STEP).filter(|root| !self.find_object(root).is_empty());
        if samples.count() * ROOT_SAMPLING_STEP < MIN_OBJECT_COUNT / 2 {
            return Vec::new();
        }
        let objects = Vec::from_iter(roots.iter().map(|root| self.find_object(root)));
        self.learn_layouts(&objects, prefetcher);
        objects.into_iter().map(|object| if prefetcher.has_layout(object.len()) { object } else { 0..0 }).collect()
    }

    /// Returns 0 outside the heap.
    fn read_address(&self, address: usize) -> usize {
        let word = address.wrapping_sub(self.start) / 8;
        if word / 8 < self.lines.len() { self.read_word(word) } else { 0 }
    }

    /// Returns the object that starts at `address`, with its size rounded up to whole lines.
    #[inline]
    fn recognize_object(&self, address: usize) -> Option<Range<usize>> {
        let info = *self.lines.get(address.wrapping_sub(self.start) / CACHE_LINE_SIZE)?;
        if (1..MIN_OBJECT_LINE_COUNT).contains(&info.line_count)
            || info.offset > 0
            || info.is_excluded
            || [0, 8].iter().any(|offset| !REFERENCE_COUNTS.contains(&self.read_address(address + offset)))
        {
            return None;
        }
        let size = match info.line_count {
            0 => self
                .heap
                .find_large_block_size(address)
                .filter(|&size| size < MAX_OBJECT_SIZE)?
                .next_multiple_of(CACHE_LINE_SIZE),
            line_count => usize::from(line_count) * CACHE_LINE_SIZE,
        };
        Some(address..address + size)
    }

    /// Returns the largest object that `root` points to, or an empty range.
    fn find_object(&self, root: &Range<usize>) -> Range<usize> {
        (self.report_progress)();
        let find_largest = |block: Range<usize>| {
            let objects = block.step_by(8).filter_map(|field| self.recognize_object(self.read_address(field)));
            objects.max_by_key(Range::len)
        };
        let get_addresses =
            |node: Node| self.start + node.start * CACHE_LINE_SIZE..self.start + node.end * CACHE_LINE_SIZE;
        let object = if root.len() > CACHE_LINE_SIZE {
            self.list_root_nodes(root).map(get_addresses).filter_map(find_largest).max_by_key(Range::len)
        } else {
            // A small future often wraps a boxed one. The end of that block's line may belong to another task.
            let pointers = root.clone().step_by(8).map(|field| self.read_address(field));
            let boxes = pointers.filter_map(|start| Some(start..get_addresses(self.find_node(start)?).end));
            let mut fields = boxes.flat_map(|block| block.step_by(8));
            find_largest(root.clone())
                .or_else(|| fields.find_map(|field| self.recognize_object(self.read_address(field))))
        };
        object.unwrap_or_default()
    }

    /// Gives `prefetcher` the layout of each size of which there are many `objects`.
    fn learn_layouts(&self, objects: &[Range<usize>], prefetcher: &mut ObjectPrefetcher) {
        let mut objects = Vec::from_iter(objects.iter().filter(|object| !object.is_empty()));
        objects.sort_unstable_by_key(|object| (object.len(), object.start));
        objects.dedup();
        for group in objects.chunk_by(|left, right| left.len() == right.len()) {
            let Some(surplus_count) = group.len().checked_sub(MIN_OBJECT_COUNT) else { continue };
            (self.report_progress)();
            // Adjacent objects were created together, so their stale pointers are often equal.
            let samples =
                Vec::from_iter(group[surplus_count / 2..][..MIN_OBJECT_COUNT].iter().map(|object| object.start));
            let heap = self.start..self.start + self.lines.len() * CACHE_LINE_SIZE;
            // SAFETY: these lines are in the heap's mapped range, which is never unmapped.
            unsafe { prefetcher.insert_layout(self.learn_layout(group[0].len(), &samples), heap) };
        }
    }

    fn learn_layout(&self, size: usize, samples: &[usize]) -> ObjectLayout {
        let mut layout = ObjectLayout { size, fields: Vec::new(), nested_fields: Vec::new() };
        for (field, targets) in (0..size).step_by(8).filter_map(|offset| self.learn_field(samples, offset)) {
            // A block of one line is often only an indirection, such as a `Box<Box<dyn Trait>>`.
            if field.lines.len() == 1 {
                let nested_fields = [0, 8].into_iter().filter_map(|offset| self.learn_field(&targets, offset));
                layout.nested_fields.extend(nested_fields.map(|(nested_field, _)| (field.offset, nested_field)));
            }
            layout.fields.push(field);
        }
        layout
    }

    /// Returns the field at `offset` and its targets, if many of `parents` have their own block of one size there.
    fn learn_field(&self, parents: &[usize], offset: usize) -> Option<(PointerField, Vec<usize>)> {
        let mut targets = Vec::from_iter(parents.iter().filter_map(|parent| {
            let target = self.read_address(parent + offset);
            let info = self.lines.get(target.wrapping_sub(self.start) / CACHE_LINE_SIZE)?;
            Some(((info.line_count, info.offset), target))
        }));
        let pointer_count = targets.len();
        // Two small blocks can share a line, of which only one is excluded.
        targets.retain(|&(_, target)| {
            self.find_node(target).is_some_and(|node| node.len() == 1 || !self.lines[node.start].is_excluded)
        });
        targets.sort_unstable();
        targets.dedup();
        // Otherwise the field is stale, or its targets are shared and therefore in the cache.
        let is_owner = targets.len() * 100 >= pointer_count * 99;
        let targets = targets.chunk_by(|left, right| left.0 == right.0).max_by_key(|group| group.len())?;
        let (line_count, line_offset) = targets[0].0;
        if !is_owner || targets.len() < MIN_TARGET_COUNT || line_count > MAX_TARGET_LINE_COUNT {
            return None;
        }
        let line_count = if line_count == 0 { BUFFER_LINE_COUNT } else { line_count };
        let lines = -line_offset.cast_signed()..(line_count - line_offset).cast_signed();
        Some((PointerField { offset: offset as u16, lines }, targets.iter().map(|&(_, target)| target).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scanned_heap::tests::TestHeap;

    /// Returns the roots, and each one's object, a box in that object, and the target of the box.
    fn allocate_tasks(heap: &mut TestHeap, count: usize, size: usize) -> (Vec<Range<usize>>, Vec<[Range<usize>; 3]>) {
        let shared_block = heap.allocate_block(128, &[]);
        let allocate_task = |_| {
            let key = heap.allocate_block(256, &[]);
            let key_box = heap.allocate_block(16, &[key.start]);
            let object = heap.allocate_block(size, &[2, 1, shared_block.start, key_box.start, usize::MAX]);
            let boxed_future = heap.allocate_block(32, &[object.start]);
            (heap.allocate_block(16, &[boxed_future.start]), [object, key_box, key])
        };
        (0..count).map(allocate_task).unzip()
    }

    fn list_due_lines(prefetcher: &mut ObjectPrefetcher, object: &Range<usize>, poll_distance: usize) -> Vec<usize> {
        let objects = std::array::from_fn(|index| if index == poll_distance { object.clone() } else { 0..0 });
        let mut lines = Vec::new();
        prefetcher.visit_due_lines(&objects, |line| lines.push(line));
        lines
    }

    #[test]
    fn each_poll_prefetches_the_next_level_of_private_blocks() {
        // One size for a small block, and one for `talc`.
        for size in [1024, 6400] {
            let heap = &mut TestHeap::new();
            let (roots, tasks) = allocate_tasks(heap, MIN_OBJECT_COUNT, size);
            let mut prefetcher = ObjectPrefetcher::default();
            let objects = HeapGraph::scan_heap(heap, &roots, || {}).learn_objects(&roots, &mut prefetcher);
            assert!(objects.iter().eq(tasks.iter().map(|blocks| &blocks[0])));
            for (block, poll_distance) in tasks[7].iter().zip([2, 1, 0]) {
                let expected = Vec::from_iter(block.clone().step_by(CACHE_LINE_SIZE));
                assert_eq!(list_due_lines(&mut prefetcher, &objects[7], poll_distance), expected);
            }
            assert_eq!(list_due_lines(&mut prefetcher, &objects[7], 0), [0; 0]);

            // At this address, the field holds `usize::MAX`, which must not be followed.
            let reused_block = objects[8].start + 8..objects[8].end + 8;
            assert!(list_due_lines(&mut prefetcher, &reused_block, 0).iter().all(|line| reused_block.contains(line)));
        }
    }

    #[test]
    fn few_objects_are_not_prefetched() {
        let heap = &mut TestHeap::new();
        let (roots, _) = allocate_tasks(heap, MIN_OBJECT_COUNT - 1, 1024);
        let objects = HeapGraph::scan_heap(heap, &roots, || {}).learn_objects(&roots, &mut ObjectPrefetcher::default());
        assert_eq!(objects, vec![0..0; roots.len()]);
    }
}
