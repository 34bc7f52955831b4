//! A conservative scan of the heap, which guesses the cache lines that polling a future will touch.
//!
//! Any word that holds a heap address counts as a pointer, so the result is only a hint for prefetching.

mod objects;

use crate::{CACHE_LINE_SIZE, HashTable, ObjectPrefetcher, ScannedHeap, load_word, prefetch_line};
use std::ops::Range;

const MAX_LINE_COUNT: usize = 56;
const MAX_BLOCK_LINE_COUNT: u8 = 20;
/// The middle of a root of more lines is not read, because that would take most of a scan's time.
const MAX_SCANNED_ROOT_LINE_COUNT: usize = 256;
/// The lines at each end of a large root that count although they hold no pointer.
const END_LINE_COUNT: usize = 4;
const MAX_MIDDLE_LINE_COUNT: usize = 24;
const MAX_DEPTH: u8 = 4;
/// A block to which more roots point is shared by many tasks.
const MAX_PRIVATE_ROOT_COUNT: u8 = 4;
const MAX_REFERRING_ELEMENT_COUNT: usize = 4;
/// Shared blocks are added only to a working set that is smaller than this.
const MAX_LINE_COUNT_WITH_SHARED: usize = 20;

/// What is known about one cache line.
#[derive(Clone, Copy, Default)]
struct LineInfo {
    /// The line's position in its small block.
    offset: u8,
    /// The length of that block, or 0 in a large block, whose extent is unknown.
    line_count: u8,
    /// The roots that point to the node that starts here.
    root_count: u8,
    /// The node is a free block or a root, so a pointer to it is stale.
    is_excluded: bool,
}

impl LineInfo {
    /// Whether the line is part of a table or buffer, of which a task uses one element.
    fn is_in_array(self) -> bool {
        !(1..=MAX_BLOCK_LINE_COUNT).contains(&self.line_count)
    }
}

/// A node is a range of line indices: a small block, or the surroundings of an array element.
type Node = Range<usize>;

struct HeapGraph<'a> {
    heap: &'a dyn ScannedHeap,
    start: usize,
    lines: Vec<LineInfo>,
    /// Sorted pairs of a node's first line and the word index of an array element that points to it.
    array_references: Vec<(u32, u32)>,
    /// The first line of each node to which a root points, in the order of the roots.
    root_targets: Vec<u32>,
    /// Per root, the end of its part of `root_targets`.
    root_target_ends: Vec<usize>,
    /// Sorted by address.
    hash_tables: Vec<HashTable>,
    report_progress: fn(),
}

/// Calls `visit` once per root, in order, with the addresses of the cache lines around that root, and with its
/// large object or an empty range.
///
/// Calls `report_progress` regularly, so that a long scan is not reported as a hang.
pub fn find_working_sets(
    heap: &dyn ScannedHeap,
    prefetcher: &mut ObjectPrefetcher,
    roots: &[Range<usize>],
    visit: &mut dyn FnMut(&[usize], Range<usize>),
    report_progress: fn(),
) {
    let graph = HeapGraph::scan_heap(heap, roots, report_progress);
    let mut objects = graph.learn_objects(roots, prefetcher).into_iter();
    graph.visit_working_sets(roots, &mut |lines| visit(lines, objects.next().unwrap_or_default()));
}

/// Returns the first heap address among the first eight words of `block`, or else the start of `block`.
pub fn find_first_pointer(heap: &impl ScannedHeap, block: Range<usize>) -> usize {
    let heap_range = heap.get_used_range();
    if !(block.start.is_multiple_of(8) && heap_range.start <= block.start && block.end <= heap_range.end) {
        return block.start;
    }
    // SAFETY: the words are aligned and lie in the heap's mapped range.
    let mut words = (0..(block.len() / 8).min(8)).map(|index| unsafe { load_word(block.start + 8 * index) });
    words.find(|word| heap_range.contains(word)).unwrap_or(block.start)
}

fn prefetch_root(root: Option<&Range<usize>>) {
    let addresses = root.cloned().unwrap_or_default().step_by(CACHE_LINE_SIZE).take(MAX_BLOCK_LINE_COUNT.into());
    addresses.for_each(|address| prefetch_line(address as *const u8));
}

impl<'a> HeapGraph<'a> {
    fn visit_working_sets(&self, roots: &[Range<usize>], visit: &mut dyn FnMut(&[usize])) {
        let (mut nodes, mut addresses) = (Vec::new(), Vec::new());
        for (index, root) in roots.iter().enumerate() {
            (self.report_progress)();
            prefetch_root(roots.get(index + 4));
            self.prefetch_next_targets(index);
            self.collect_nodes(root, &mut nodes);
            addresses.clear();
            let lines = nodes.drain(..).flat_map(|(node, _)| node).take(MAX_LINE_COUNT);
            addresses.extend(lines.map(|line| self.start + line * CACHE_LINE_SIZE));
            visit(&addresses);
        }
    }

    fn scan_heap(heap: &'a dyn ScannedHeap, roots: &[Range<usize>], report_progress: fn()) -> Self {
        // The compiler would otherwise merge the calls of a loop.
        let report_progress = std::hint::black_box(report_progress);
        let range = heap.get_used_range();
        let mut lines = vec![LineInfo::default(); range.len() / CACHE_LINE_SIZE];
        heap.visit_small_blocks(&mut |address, line_count| {
            let block = &mut lines[(address - range.start) / CACHE_LINE_SIZE..];
            (0..line_count).zip(block).for_each(|(offset, line)| *line = LineInfo { offset, line_count, ..*line });
        });
        let mut graph = Self {
            heap,
            start: range.start,
            lines,
            array_references: Vec::new(),
            root_targets: Vec::new(),
            root_target_ends: Vec::new(),
            hash_tables: heap.list_hash_tables(),
            report_progress,
        };
        let mut exclude_block = |address| {
            if let Some(node) = graph.find_node(address) {
                graph.lines[node.start].is_excluded = true;
            }
        };
        heap.visit_free_blocks(&mut exclude_block);
        roots.iter().map(|root| root.start).for_each(exclude_block);
        graph.find_root_targets(roots);
        graph.find_array_references();
        graph
    }

    fn find_root_targets(&mut self, roots: &[Range<usize>]) {
        let mut targets = Vec::new();
        for (index, root) in roots.iter().enumerate() {
            (self.report_progress)();
            prefetch_root(roots.get(index + 2));
            self.list_root_targets(root).for_each(|target| targets.push(target.start));
            targets.sort_unstable();
            targets.dedup();
            for line in targets.drain(..) {
                self.lines[line].root_count = self.lines[line].root_count.saturating_add(1);
                self.root_targets.push(line as u32);
            }
            self.root_target_ends.push(self.root_targets.len());
        }
    }

    fn find_array_references(&mut self) {
        // One bit per line of a private target. Unlike `lines`, this stays in the cache.
        let mut bitmap = vec![0_u64; self.lines.len() / 64 + 1];
        for first_line in self.root_targets.iter().map(|&line| line as usize) {
            let info = self.lines[first_line];
            if info.root_count <= MAX_PRIVATE_ROOT_COUNT {
                let line_count = if info.is_in_array() { 1 } else { info.line_count.into() };
                (first_line..first_line + line_count).for_each(|line| bitmap[line / 64] |= 1 << (line % 64));
            }
        }
        for line in (0..self.lines.len()).filter(|&line| self.lines[line].is_in_array()) {
            if line.is_multiple_of(1024) {
                (self.report_progress)();
            }
            let info = self.lines[line];
            if info.line_count > 0 && self.lines[line - usize::from(info.offset)].is_excluded {
                continue;
            }
            for word in (0..8).map(|index| line * 8 + index) {
                let target = (self.read_word(word).wrapping_sub(self.start) / CACHE_LINE_SIZE).min(self.lines.len());
                if bitmap[target / 64] >> (target % 64) & 1 != 0
                    && let Some(node) = self.follow_pointer(word)
                    && !self.is_in_vacant_entry(word)
                {
                    self.array_references.push((node.start as u32, word as u32));
                }
            }
        }
        self.array_references.sort_unstable();
    }

    /// Prefetches the nodes to which the root after `root_index` points.
    fn prefetch_next_targets(&self, root_index: usize) {
        let Some(&[start, end]) = self.root_target_ends.get(root_index..root_index + 2) else { return };
        for &line in &self.root_targets[start..end] {
            prefetch_line(std::ptr::from_ref(&self.lines[line as usize]).cast());
            (line as usize..)
                .take(4)
                .for_each(|line| prefetch_line((self.start + line * CACHE_LINE_SIZE) as *const u8));
        }
    }

    #[inline]
    fn find_node(&self, address: usize) -> Option<Node> {
        let line = address.wrapping_sub(self.start) / CACHE_LINE_SIZE;
        let info = *self.lines.get(line)?;
        let start = line - usize::from(info.offset);
        Some(if info.is_in_array() {
            line..self.lines.len().min(line + 2)
        } else {
            start..start + usize::from(info.line_count)
        })
    }

    /// Most of a large future is usually a buffer. Its state is at the ends, and in the lines that hold a pointer.
    fn list_root_nodes(&self, root: &Range<usize>) -> impl Iterator<Item = Node> {
        let [start, end] = [root.start, root.end].map(|address| address.saturating_sub(self.start));
        let lines = start / CACHE_LINE_SIZE..end.div_ceil(CACHE_LINE_SIZE).min(self.lines.len());
        let (whole, head, middle, tail) = if lines.len() <= MAX_BLOCK_LINE_COUNT.into() {
            (Some(lines), 0..0, 0..0, 0..0)
        } else {
            let [head_end, tail_start] = [lines.start + END_LINE_COUNT, lines.end - END_LINE_COUNT];
            let middle = if lines.len() <= MAX_SCANNED_ROOT_LINE_COUNT { head_end..tail_start } else { 0..0 };
            (None, lines.start..head_end, middle, tail_start..lines.end)
        };
        let list_words = |line: usize| (line * 8..line * 8 + 8).map(|word| self.read_word(word));
        let is_pointer = |word: usize| word.wrapping_sub(self.start) / CACHE_LINE_SIZE < self.lines.len();
        let middle = middle.filter(move |&line| list_words(line).any(is_pointer)).take(MAX_MIDDLE_LINE_COUNT);
        let ends = tail.chain(head).filter(move |&line| list_words(line).any(|word| word != 0));
        whole.into_iter().chain(middle.chain(ends).map(|line| line..line + 1))
    }

    #[inline]
    fn read_word(&self, word: usize) -> usize {
        assert!(word / 8 < self.lines.len());
        // SAFETY: the word is aligned and lies in the heap's mapped range, which is never unmapped.
        unsafe { load_word(self.start + word * 8) }
    }

    #[inline]
    fn follow_pointer(&self, word: usize) -> Option<Node> {
        self.find_node(self.read_word(word)).filter(|node| !self.lines[node.start].is_excluded)
    }

    /// Lists the words of `lines` that point into the heap, but not into `lines`.
    #[inline]
    fn list_pointers(&self, lines: Node) -> impl Iterator<Item = usize> {
        let (mut remaining_lines, mut first_word, mut mask) = (lines.clone(), 0, 0_u64);
        std::iter::from_fn(move || {
            while mask == 0 {
                first_word = remaining_lines.clone().next()? * 8;
                // A branch per word would often be mispredicted.
                for (index, line) in remaining_lines.by_ref().take(8).enumerate() {
                    let line_mask = (0..8).rev().fold(0, |line_mask, word| {
                        let target = self.read_word(line * 8 + word).wrapping_sub(self.start) / CACHE_LINE_SIZE;
                        let is_pointer =
                            (target < self.lines.len()) & (target.wrapping_sub(lines.start) >= lines.len());
                        2 * line_mask + u64::from(is_pointer)
                    });
                    mask |= line_mask << (8 * index);
                }
            }
            let word = first_word + mask.trailing_zeros() as usize;
            mask &= mask - 1;
            Some(word)
        })
    }

    fn list_targets(&self, node: Node) -> impl Iterator<Item = Node> {
        self.list_pointers(node).filter_map(|word| self.follow_pointer(word))
    }

    fn list_root_targets(&self, root: &Range<usize>) -> impl Iterator<Item = Node> {
        self.list_root_nodes(root).flat_map(|node| self.list_targets(node))
    }

    /// Appends the nodes around `root` with their distance from it, the most promising first.
    fn collect_nodes(&self, root: &Range<usize>, nodes: &mut Vec<(Node, u8)>) {
        nodes.extend(self.list_root_nodes(root).map(|node| (node, 0)));
        let mut line_count: usize = nodes.iter().map(|(node, _)| node.len()).sum();
        for (max_root_count, max_depth, max_line_count) in
            [(MAX_PRIVATE_ROOT_COUNT, MAX_DEPTH, MAX_LINE_COUNT), (u8::MAX, 2, MAX_LINE_COUNT_WITH_SHARED)]
        {
            let mut next_index = 0;
            while let Some((node, depth)) = nodes.get(next_index).cloned().filter(|_| line_count < max_line_count) {
                next_index += 1;
                for target in self.list_targets(if depth < max_depth { node } else { 0..0 }) {
                    let is_known = || nodes.iter().any(|(node, _)| node.contains(&target.start));
                    if self.lines[target.start].root_count > max_root_count || is_known() {
                        continue;
                    }
                    line_count += target.len();
                    nodes.push((target.clone(), depth + 1));
                    if depth == 0 && max_root_count == MAX_PRIVATE_ROOT_COUNT {
                        nodes.extend(self.list_referring_elements(target.start).map(|element| (element, MAX_DEPTH)));
                    }
                }
            }
        }
    }

    /// Lists the array elements that point to a node: for example, the hash table entry that holds a channel's sender.
    fn list_referring_elements(&self, first_line: usize) -> impl Iterator<Item = Node> {
        let start = self.array_references.partition_point(|&(line, _)| (line as usize) < first_line);
        let references =
            self.array_references[start..].iter().take_while(move |&&(line, _)| line as usize == first_line);
        references.take(MAX_REFERRING_ELEMENT_COUNT).flat_map(|&(_, word)| {
            // An entry's key precedes the pointer.
            let element = word.saturating_sub(5) as usize / 8..word as usize / 8 + 1;
            std::iter::once(element).chain(self.find_control_lines(word as usize))
        })
    }

    /// Returns the heap offset of the control byte of the hash table entry that contains `word`.
    fn find_control_byte(&self, word: usize) -> Option<usize> {
        let address = self.start + word * 8;
        let table_index = self.hash_tables.partition_point(|table| table.start <= address).checked_sub(1)?;
        Some(self.hash_tables[table_index].find_control_byte(address)? - self.start)
    }

    fn is_in_vacant_entry(&self, word: usize) -> bool {
        self.find_control_byte(word).is_some_and(|offset| self.read_word(offset / 8).to_ne_bytes()[offset % 8] >= 0x80)
    }

    /// Returns the control bytes that a lookup of the hash table entry that contains `word` reads first.
    fn find_control_lines(&self, word: usize) -> Option<Node> {
        let offset = self.find_control_byte(word)?;
        // A probe reads 16 bytes, and usually starts at most 2 bytes before the entry's.
        Some((offset - 2) / CACHE_LINE_SIZE..(offset + 15) / CACHE_LINE_SIZE + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scanned_heap::tests::TestHeap;
    use std::collections::BTreeSet;

    fn allocate_block(heap: &mut TestHeap, line_count: usize, words: &[usize]) -> usize {
        heap.allocate_block(line_count * CACHE_LINE_SIZE, words).start
    }

    fn list_working_sets(heap: &TestHeap, addresses: &[usize], line_count: usize) -> Vec<BTreeSet<usize>> {
        let roots = &Vec::from_iter(addresses.iter().map(|&start| start..start + line_count * CACHE_LINE_SIZE));
        let mut working_sets = Vec::new();
        let mut add_working_set = |lines: &[usize]| working_sets.push(lines.iter().copied().collect());
        HeapGraph::scan_heap(heap, roots, || {}).visit_working_sets(roots, &mut add_working_set);
        working_sets
    }

    #[test]
    fn working_set_has_the_blocks_of_its_root_and_the_table_entry_that_points_to_them() {
        let heap = &mut TestHeap::new();
        let messages = allocate_block(heap, 1, &[]);
        let channel = allocate_block(heap, 2, &[messages]);
        let other_channel = allocate_block(heap, 1, &[]);
        let roots = [channel + 72, other_channel].map(|pointer| allocate_block(heap, 1, &[7, pointer]));
        let mut entries = [0; 1000];
        (entries[40 * 8 + 6], entries[90 * 8 + 6]) = (channel, other_channel);
        let table = allocate_block(heap, 128, &entries);
        let expected = [
            BTreeSet::from([roots[0], channel, channel + CACHE_LINE_SIZE, messages, table + 40 * CACHE_LINE_SIZE]),
            BTreeSet::from([roots[1], other_channel, table + 90 * CACHE_LINE_SIZE]),
        ];
        assert_eq!(list_working_sets(heap, &roots, 1), expected);
    }

    #[test]
    fn working_set_of_a_large_root_has_its_ends_and_pointers_and_omits_its_unused_buffer() {
        let heap = &mut TestHeap::new();
        let channel = allocate_block(heap, 1, &[]);
        let mut words = [0; 100 * 8 - 1];
        let timer = allocate_block(heap, 1, &[]);
        (words[0], words[8 * 8], words[50 * 8], words[99 * 8]) = (7, 7, timer, channel);
        let root = allocate_block(heap, 100, &words);
        let lines = list_working_sets(heap, &[root], 100).remove(0);
        assert!(lines.is_superset(&BTreeSet::from([root, root + 99 * CACHE_LINE_SIZE, channel])));
        assert!(lines.is_superset(&BTreeSet::from([root + 50 * CACHE_LINE_SIZE, timer])));
        assert!(lines.is_disjoint(&BTreeSet::from([1, 8].map(|line| root + line * CACHE_LINE_SIZE))));
    }

    #[test]
    fn free_blocks_other_roots_and_addresses_outside_the_heap_are_ignored() {
        let heap = &mut TestHeap::new();
        let [free_block, other_root] = [(); 2].map(|()| allocate_block(heap, 1, &[]));
        let root =
            allocate_block(heap, 1, &[free_block, other_root, heap.get_used_range().end + CACHE_LINE_SIZE, usize::MAX]);
        heap.free_addresses.push(free_block);
        let expected = [BTreeSet::from([root]), BTreeSet::new(), BTreeSet::from([other_root])];
        assert_eq!(list_working_sets(heap, &[root, 0, other_root], 1), expected);
    }
}
