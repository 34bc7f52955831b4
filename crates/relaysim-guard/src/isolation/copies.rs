//! The relocated copies of statics: each process has its own addresses, so a switch only selects its table.
//!
//! An entry of the table is the address of the process's copy of a section, the linked address if the pager serves the
//! process, or 0 until the first use. Invariant: no address depends on when a section is first used, because a log
//! statement can do that. See journal/relocated-statics.md.

use super::page::Page;
use super::stubs::select_table;
use crate::failure::fail_run;
use crate::memory::address_space::{
    LARGE_STATICS, READ_WRITE, SMALL_STATICS, is_zero, map_range, request_huge_pages, unmap_range,
};
use crate::memory::heaps::with_side_heap;
use crate::sys::stdio::abandon_attempt;
use relaysim_format::{Failure, FailureKind, ProcessSlot, RelocatableSection};
use std::cell::Cell;
use std::ops::Range;

const WORD_SIZE: usize = size_of::<usize>();
const PAGE_SIZE: usize = 4096;
/// A larger section is copied at its first use, and its pages take no memory until they are written.
const MAX_SMALL_SIZE: usize = 1024;
/// The copies of one large section. The pager serves the processes that do not fit, within the side heap's limit.
const REGION_SIZE: usize = 1 << 30;
const MAPPING_UNIT: usize = 1 << 20;

#[derive(Clone, Copy)]
enum Placement {
    /// At this offset in the block of each process, after its table.
    Block(usize),
    /// In an array that starts at this address.
    Region(usize),
}

pub(super) struct Section {
    pub description: &'static RelocatableSection,
    placement: Placement,
    /// Every process uses the linked address.
    pub is_fixed: bool,
    /// The pages of its linked address. A constant has none.
    pub page_indices: Range<usize>,
    /// The slots whose copies in the region are mapped.
    mapped_slot_count: usize,
}

impl Section {
    fn find_block_offset(&self) -> Option<usize> {
        if let Placement::Block(offset) = self.placement { Some(offset) } else { None }
    }

    fn get_stride(&self) -> usize {
        self.description.size.next_multiple_of(PAGE_SIZE)
    }
}

pub(super) struct Copies {
    pub sections: Vec<Section>,
    /// A new process's block, without the addresses of its own copies.
    template: Vec<u8>,
    /// The sections that a new process can use without a trap.
    pub eager_indices: Vec<usize>,
    /// The offset in a block of each entry and pointer that leads to the copy of such a section, and the offset of its target.
    eager_pointers: Vec<[usize; 2]>,
    /// The sections with a `Placement::Region`.
    large_indices: Vec<usize>,
    mapped_end: usize,
    /// The entries that the latest sampled poll has used; see `hot_lines`. Each is 0, or equals that of its process.
    sample_table: Box<[Cell<usize>]>,
    /// It is never written.
    reserved_bytes: Vec<u8>,
}

fn map_copies(range: Range<usize>) {
    map_range(range, READ_WRITE).unwrap_or_else(|error| abandon_attempt("map the copies of statics", &error));
}

impl Copies {
    /// Selects an empty table for the test. `find_page` returns the index of the page at an address.
    pub fn new(descriptions: &'static [RelocatableSection], find_page: impl Fn(usize) -> Option<usize>) -> Self {
        let (mut block_size, mut regions) = (descriptions.len() * WORD_SIZE, LARGE_STATICS.step_by(REGION_SIZE));
        let mut block_alignment = relaysim_prefetch::CACHE_LINE_SIZE;
        let sections = descriptions.iter().map(|description| {
            let RelocatableSection { address, size, alignment, ref pointers, .. } = *description;
            let region = (size > MAX_SMALL_SIZE && pointers.is_empty()).then(|| regions.next()).flatten();
            let placement = region.map(Placement::Region).unwrap_or_else(|| {
                (block_size, block_alignment) =
                    (block_size.next_multiple_of(alignment) + size, block_alignment.max(alignment));
                Placement::Block(block_size - size)
            });
            let page_indices = find_page(address).map_or(0..0, |first| first..first + size.div_ceil(PAGE_SIZE));
            Section { description, placement, is_fixed: false, page_indices, mapped_slot_count: 0 }
        });
        let sections = Vec::from_iter(sections);
        let large_indices =
            (0..sections.len()).filter(|&index| sections[index].find_block_offset().is_none()).collect();
        // An odd multiple spreads the copies of one static over the sets of the caches.
        let template = vec![0; block_size.next_multiple_of(block_alignment) | block_alignment];
        let mut copies = Self {
            sections,
            template,
            eager_indices: Vec::new(),
            eager_pointers: Vec::new(),
            large_indices,
            mapped_end: SMALL_STATICS.start,
            sample_table: vec![Cell::new(0); descriptions.len()].into(),
            reserved_bytes: Vec::new(),
        };
        copies.map_block(ProcessSlot::TEST);
        copies.select_process(ProcessSlot::TEST);
        copies
    }

    #[inline(always)]
    pub fn locate_block(&self, process: ProcessSlot) -> usize {
        SMALL_STATICS.start + process.0 as usize * self.template.len()
    }

    fn map_block(&mut self, process: ProcessSlot) {
        let end = self.locate_block(ProcessSlot(process.0 + 1));
        if end > SMALL_STATICS.end {
            fail_run(|| {
                let message = format!("the small statics of all processes exceeded {} GiB", SMALL_STATICS.len() >> 30);
                Failure::new(FailureKind::Unsupported, message).with_help("add fewer hosts")
            });
        }
        if end > self.mapped_end {
            // The first unit ends at a huge page's boundary, so that a small run never clears such a page.
            let new_end = end.next_multiple_of(2 * MAPPING_UNIT);
            map_copies(self.mapped_end..new_end);
            request_huge_pages(self.mapped_end..new_end);
            self.mapped_end = new_end;
        }
    }

    #[inline(always)]
    pub fn select_process(&self, process: ProcessSlot) {
        // SAFETY: the block of each slot that the pager has seen is mapped, and starts with its table.
        unsafe { select_table(self.locate_block(process)) };
    }

    /// Replaces the table of the current process by an empty one, until the next switch.
    #[cold]
    pub fn select_sample_table(&mut self) {
        self.sample_table.fill(Cell::new(0));
        // SAFETY: the table is never freed, and gets only the entries of the current process.
        unsafe { select_table(self.sample_table.as_ptr().expose_provenance()) };
    }

    pub fn get_sample_table(&self) -> &[Cell<usize>] {
        &self.sample_table
    }

    /// Returns whether the sample table is selected, and has got the entry that `process` has for the section `index`.
    #[cfg(target_arch = "x86_64")]
    pub fn add_sampled_entry(&self, process: ProcessSlot, index: usize) -> bool {
        let entry = self.get_entry(process, index);
        let is_added = super::stubs::get_table_address() == self.sample_table.as_ptr().addr() && entry != 0;
        is_added.then(|| self.sample_table[index].set(entry)).is_some()
    }

    /// Lists the offsets in a block of the entry of the section `index`, and of a small section's copy.
    pub fn list_block_offsets(&self, index: usize) -> impl Iterator<Item = usize> {
        std::iter::once(index * WORD_SIZE).chain(self.sections[index].find_block_offset())
    }

    pub fn get_table(&self, process: ProcessSlot) -> &[usize] {
        // SAFETY: as in `select_process`. Only `set_entry` changes a table.
        unsafe { std::slice::from_raw_parts(self.locate_block(process) as *const usize, self.sections.len()) }
    }

    #[inline]
    pub fn get_entry(&self, process: ProcessSlot, index: usize) -> usize {
        self.get_table(process)[index]
    }

    pub fn set_entry(&mut self, process: ProcessSlot, index: usize, address: usize) {
        // This checks `index` too.
        self.sample_table[index].set(0);
        // SAFETY: as in `select_process`.
        unsafe { (self.locate_block(process) as *mut usize).add(index).write_volatile(address) }
    }

    #[inline]
    pub fn uses_linked_address(&self, process: ProcessSlot, index: usize) -> bool {
        self.get_entry(process, index) == self.sections[index].description.address
    }

    /// Returns the address of the copy that `process` has of the section `index`, if it is relocated and in use.
    pub fn find_copy(&self, process: ProcessSlot, index: usize) -> Option<usize> {
        Some(self.get_entry(process, index)).filter(|&address| address >= SMALL_STATICS.start)
    }

    /// Takes the initial values from `pages`, once the set-up has decided which sections are fixed.
    pub fn create_template(&mut self, pages: &[Page]) {
        let mut is_lazy = Vec::from_iter(
            self.sections.iter().map(|section| !section.is_fixed && matches!(section.placement, Placement::Region(_))),
        );
        self.mark_sources(&mut is_lazy);
        for (index, section) in self.sections.iter().enumerate() {
            let RelocatableSection { address, size, .. } = *section.description;
            if section.is_fixed {
                self.template[index * WORD_SIZE..][..WORD_SIZE].copy_from_slice(&address.to_ne_bytes());
            } else if let Placement::Block(offset) = section.placement {
                let mut copy = &mut self.template[offset..][..size];
                if section.page_indices.is_empty() {
                    // SAFETY: a constant is readable.
                    copy.copy_from_slice(unsafe { std::slice::from_raw_parts(address as *const u8, size) });
                }
                for page in &pages[section.page_indices.clone()] {
                    copy.split_off_mut(..page.initial.len())
                        .expect("the pages cover the section")
                        .copy_from_slice(&page.initial);
                }
                self.eager_indices.extend((!is_lazy[index]).then_some(index));
            }
        }
        self.eager_pointers = self.eager_indices.iter().flat_map(|&index| self.list_eager_pointers(index)).collect();
    }

    /// Lists the `eager_pointers` of the section `index`, whose targets are eager or fixed.
    fn list_eager_pointers(&self, index: usize) -> impl Iterator<Item = [usize; 2]> {
        let get_offset = |index: usize| self.sections[index].find_block_offset().expect("the section is eager");
        let pointers =
            self.sections[index].description.pointers.iter().filter(|&&(_, target)| !self.sections[target].is_fixed);
        let pointers = pointers.map(move |&(pointer_offset, target)| {
            let (offset, linked_address) =
                (get_offset(index) + pointer_offset, self.sections[target].description.address);
            [offset, get_offset(target).wrapping_add(self.read_template_word(offset).wrapping_sub(linked_address))]
        });
        pointers.chain([[index * WORD_SIZE, get_offset(index)]])
    }

    fn read_template_word(&self, offset: usize) -> usize {
        usize::from_ne_bytes(*self.template[offset..].first_chunk().expect("the pointer is in its section"))
    }

    /// Marks each section from which pointers lead to a marked one.
    pub fn mark_sources(&self, is_marked: &mut [bool]) {
        let points_to_marked = |index: usize, is_marked: &[bool]| {
            !is_marked[index] && self.sections[index].description.pointers.iter().any(|&(_, target)| is_marked[target])
        };
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for index in 0..is_marked.len() {
                if points_to_marked(index, is_marked) {
                    (is_marked[index], has_changed) = (true, true);
                }
            }
        }
    }

    /// Gives `process` the initial values. Until then, the copies of an earlier process in that slot stay readable.
    pub fn create_process(&mut self, process: ProcessSlot) {
        self.map_block(process);
        for (index, section) in self.large_indices.iter().map(|&index| (index, &self.sections[index])) {
            if let Some(address) = self.find_copy(process, index) {
                // SAFETY: the process that used the copy has ended, and the range is mapped again at once.
                unsafe { unmap_range(address..address + section.get_stride()) };
                map_copies(address..address + section.get_stride());
            }
        }
        let block = self.locate_block(process);
        // SAFETY: the block is mapped, and has the template's size.
        unsafe { self.template.as_ptr().copy_to_nonoverlapping(block as *mut u8, self.template.len()) };
        for &[offset, target_offset] in &self.eager_pointers {
            // SAFETY: the word is inside the block.
            unsafe { ((block + offset) as *mut usize).write_unaligned(block.wrapping_add(target_offset)) };
        }
    }

    /// Enters the copy of the section `index` in the table of `process`. Returns false if its region has no room.
    pub fn add_copy(&mut self, process: ProcessSlot, index: usize, pages: &[Page]) -> bool {
        let (block, section, slot) = (self.locate_block(process), &mut self.sections[index], process.0 as usize);
        let (start, stride) = match section.placement {
            Placement::Block(offset) => return (self.set_entry(process, index, block + offset), true).1,
            Placement::Region(start) => (start, section.get_stride()),
        };
        let max_slot_count = REGION_SIZE / stride;
        if slot >= max_slot_count {
            // The first full region counts towards the side heap's limit, as the pager's copies do.
            with_side_heap(|| self.reserved_bytes.reserve_exact(REGION_SIZE));
            return false;
        }
        if slot >= section.mapped_slot_count {
            let slot_count = (slot + 1).next_power_of_two().min(max_slot_count);
            map_copies(start + section.mapped_slot_count * stride..start + slot_count * stride);
            section.mapped_slot_count = slot_count;
        }
        let address = start + slot * stride;
        let pages = pages[section.page_indices.clone()].iter().filter(|_| !section.description.is_zeroed);
        for (page, destination) in pages.zip((address..).step_by(PAGE_SIZE)).filter(|(page, _)| !is_zero(&page.initial))
        {
            // SAFETY: the copy is mapped, and has as many pages.
            unsafe { page.initial.as_ptr().copy_to_nonoverlapping(destination as *mut u8, page.initial.len()) };
        }
        self.set_entry(process, index, address);
        true
    }

    /// Makes the pointers in the copy of the section `index` lead to the addresses in the table of `process`.
    pub fn relocate_pointers(&self, process: ProcessSlot, index: usize) {
        let Placement::Block(offset) = self.sections[index].placement else { return };
        for &(pointer_offset, target) in &self.sections[index].description.pointers {
            let distance = self.get_entry(process, target).wrapping_sub(self.sections[target].description.address);
            let pointer = (self.locate_block(process) + offset + pointer_offset) as *mut usize;
            // SAFETY: the pointer is inside the mapped block.
            unsafe { pointer.write_unaligned(self.read_template_word(offset + pointer_offset).wrapping_add(distance)) };
        }
    }

    /// Returns the address of the part that `page` covers of the copy that `process` has of the section `index`.
    pub fn locate_page(&self, process: ProcessSlot, index: usize, page: &Page) -> Option<*mut [u8]> {
        let address = self.find_copy(process, index)? + page.range.start - self.sections[index].description.address;
        Some(std::ptr::slice_from_raw_parts_mut(address as *mut u8, page.range.len()))
    }

    /// Lists the offset in `page` and the value of each byte that `process` has changed in its copy of the section `index`.
    pub fn list_changes<'a>(
        &'a self,
        process: ProcessSlot,
        index: usize,
        page: &'a Page,
    ) -> impl Iterator<Item = (usize, u8)> + 'a {
        // SAFETY: the copy is mapped, and no code under test runs while `self` is borrowed.
        let copy = self.locate_page(process, index, page).map(|copy| unsafe { &*copy });
        let RelocatableSection { address, pointers, .. } = self.sections[index].description;
        let is_pointer = move |offset: usize| {
            pointers.iter().any(|&(start, _)| (page.range.start + offset).wrapping_sub(address + start) < WORD_SIZE)
        };
        let bytes = copy.filter(|copy| **copy != *page.initial).unwrap_or_default().iter().copied().enumerate();
        bytes.filter(move |&(offset, byte)| byte != page.initial[offset] && !is_pointer(offset))
    }

    /// Returns the linked address that corresponds to `address`, if that is in a relocated copy.
    pub fn find_linked_address(&self, address: usize) -> Option<usize> {
        self.sections.iter().take_while(|_| address >= SMALL_STATICS.start).find_map(|section| {
            let (start, stride, end) = match section.placement {
                Placement::Block(offset) => (SMALL_STATICS.start + offset, self.template.len(), self.mapped_end),
                Placement::Region(start) => (start, section.get_stride(), start + REGION_SIZE),
            };
            let offset = (start..end).contains(&address).then(|| (address - start) % stride)?;
            (offset < section.description.size).then_some(section.description.address + offset)
        })
    }
}
