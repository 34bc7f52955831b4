//! Prefetches a large object, and the blocks that its fields point to (journal/quic-speed.md).
//!
//! Fields are read when the object is prefetched, so a layout stays valid while the blocks are replaced.

use crate::{CACHE_LINE_SIZE, load_word, prefetch_line};
use std::ops::Range;

/// The object, the targets of its fields, and the targets of theirs. Each stage reads what the previous one loaded.
const STAGE_COUNT: usize = 3;
/// About this many objects stay in the L2 cache.
const RECENT_OBJECT_COUNT: usize = 64;

/// A word that points to a block of the same size in many objects.
#[derive(Clone, Debug, PartialEq)]
pub struct PointerField {
    /// In bytes, from the start of the object.
    pub offset: u16,
    /// The lines to prefetch, relative to the one that the field points to.
    pub lines: Range<i8>,
}

/// What the objects of one size have in common.
#[derive(Debug, PartialEq)]
pub struct ObjectLayout {
    pub size: usize,
    pub fields: Vec<PointerField>,
    /// The offset of a field, and a field of its target.
    pub nested_fields: Vec<(u16, PointerField)>,
}

/// Holds the layouts that [`find_working_sets`](crate::find_working_sets) has learned.
pub struct ObjectPrefetcher {
    layouts: Vec<ObjectLayout>,
    /// Whole cache lines that stay mapped.
    heap: Range<usize>,
    /// A direct-mapped table of addresses, each with its number of completed stages.
    recent_objects: [(usize, usize); RECENT_OBJECT_COUNT],
}

impl Default for ObjectPrefetcher {
    fn default() -> Self {
        Self { layouts: Vec::new(), heap: 0..0, recent_objects: [(0, 0); _] }
    }
}

impl ObjectPrefetcher {
    /// Prefetches for the next polls, whose objects are `objects`. An empty range is a poll without an object.
    #[inline]
    pub fn prefetch_objects(&mut self, objects: &[Range<usize>; STAGE_COUNT]) {
        self.visit_due_lines(objects, |line| prefetch_line(line as *const u8));
    }

    /// Adds `layout`, or replaces the one of the same size.
    ///
    /// # Safety
    /// `heap` must consist of whole cache lines, and stay mapped while `self` is used.
    pub(crate) unsafe fn insert_layout(&mut self, layout: ObjectLayout, heap: Range<usize>) {
        self.layouts.retain(|other| other.size != layout.size);
        self.layouts.push(layout);
        self.heap = heap;
    }

    pub(crate) fn has_layout(&self, size: usize) -> bool {
        self.layouts.iter().any(|layout| layout.size == size)
    }

    /// Completes all stages of the first object, and one stage fewer of each following one.
    #[inline(always)]
    pub(crate) fn visit_due_lines(&mut self, objects: &[Range<usize>; STAGE_COUNT], mut visit: impl FnMut(usize)) {
        for (poll_distance, object) in objects.iter().enumerate() {
            let Some(layout) = self.layouts.iter().find(|layout| layout.size == object.len()) else { continue };
            let index = object.start.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (usize::BITS - RECENT_OBJECT_COUNT.ilog2());
            let (address, stage_count) = self.recent_objects[index];
            for stage in if address == object.start { stage_count } else { 0 }..STAGE_COUNT - poll_distance {
                self.visit_stage(layout, object, stage, &mut visit);
                self.recent_objects[index] = (object.start, stage + 1);
            }
        }
    }

    #[inline(always)]
    fn visit_stage(&self, layout: &ObjectLayout, object: &Range<usize>, stage: usize, visit: &mut impl FnMut(usize)) {
        let mut visit_target = |parent, field: &PointerField| {
            let target = self.follow_field(parent, field.offset);
            for line in field.lines.clone() {
                visit(target.wrapping_add_signed(isize::from(line) * CACHE_LINE_SIZE as isize));
            }
        };
        match stage {
            0 => object.clone().step_by(CACHE_LINE_SIZE).for_each(visit),
            1 => {
                self.load_lines(object);
                layout.fields.iter().for_each(|field| visit_target(object.start, field));
            }
            _ => {
                for (offset, field) in &layout.nested_fields {
                    visit_target(self.follow_field(object.start, *offset), field);
                }
            }
        }
    }

    /// The processor drops a part of a long burst of prefetches, but no load.
    #[inline(always)]
    fn load_lines(&self, object: &Range<usize>) {
        for address in (object.start.max(self.heap.start)..object.end.min(self.heap.end)).step_by(CACHE_LINE_SIZE) {
            // SAFETY: the word is aligned and lies in `heap`, which the caller of `insert_layout` guaranteed.
            std::hint::black_box(unsafe { load_word(address & !7) });
        }
    }

    /// Returns `parent`, which is in the cache, if the field holds no heap address. A branch would be mispredicted.
    #[inline(always)]
    fn follow_field(&self, parent: usize, offset: u16) -> usize {
        let address = (parent + usize::from(offset)) & !7;
        if !self.heap.contains(&address) {
            return parent;
        }
        // SAFETY: the word is aligned and lies in `heap`, which the caller of `insert_layout` guaranteed.
        let target = unsafe { load_word(address) };
        std::hint::select_unpredictable(target.wrapping_sub(self.heap.start) < self.heap.len(), target, parent)
    }
}
