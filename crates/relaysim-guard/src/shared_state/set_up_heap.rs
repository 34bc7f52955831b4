//! The blocks that the set-up function and constructors of a sharded run allocate, each on its own pages.
//!
//! A block that could be an `Rc` or `Arc` is placed so that its two counts end the first page, and its value starts the second.
//! Shards can then write the counts of a declared constant at full speed, while a write to its value still traps.

use super::allocation_sites::AllocationSites;
use super::regions::{Origin, Region};
use crate::failure::fail_run;
use crate::memory::address_space::{READ_WRITE, SET_UP_HEAP, map_range};
use crate::memory::heaps::{HeapKind, get_selected_heap, set_slow_path, with_side_heap};
use crate::memory::live_bytes;
use crate::state;
use crate::sys::kernel::__getauxval;
use crate::sys::signal_flag::SignalFlag;
use crate::sys::stdio::abandon_attempt;
use relaysim_format::{Failure, FailureKind};
use std::alloc::Layout;
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::ops::Range;

const WORD_SIZE: usize = size_of::<usize>();
/// The strong and the weak count.
const HEADER_SIZE: usize = 2 * WORD_SIZE;
/// `Bytes` has its count in the last of at most this many words. The others are constant, and one points to the buffer.
const MAX_COUNT_BLOCK_WORDS: usize = 5;
const GROWTH_SIZE: usize = 2 << 20;

struct Block {
    range: Range<usize>,
    /// The size of its pages, which start with the page of `range.start`.
    reserved_size: usize,
    site: usize,
    /// Whether it is aligned for a count.
    has_header: bool,
    /// `None` once the code under test has changed that of some pages.
    protection: Option<c_int>,
    /// Whether its first page, and whether the rest, has the count of a declared constant.
    has_count: [bool; 2],
}

impl Block {
    /// Returns the words that can be counts.
    fn read_first_words(&self) -> [usize; MAX_COUNT_BLOCK_WORDS] {
        let word_count = self.range.len() / WORD_SIZE;
        let word_count = if word_count <= MAX_COUNT_BLOCK_WORDS { word_count } else { HEADER_SIZE / WORD_SIZE };
        let words = self.range.start as *const usize;
        // SAFETY: the block is aligned and readable, and the words are inside it.
        std::array::from_fn(|index| if index < word_count { unsafe { words.add(index).read_volatile() } } else { 0 })
    }
}

#[derive(Default)]
struct SetUpHeap {
    page_size: usize,
    /// The live blocks and mappings, by their first page.
    blocks: BTreeMap<usize, Block>,
    /// The first page of each freed block, by its reserved size.
    free_starts: BTreeMap<usize, Vec<usize>>,
    used_size: usize,
    mapped_size: usize,
    live_bytes: usize,
    sites: AllocationSites,
}

static mut HEAP: Option<SetUpHeap> = None;
static IS_TRACKING: SignalFlag = SignalFlag::new();
/// The regions have been listed, so no page may serve another block.
static IS_FROZEN: SignalFlag = SignalFlag::new();

/// Returns `None` in a run with one shard.
fn with_heap<T>(operation: impl FnOnce(&mut SetUpHeap) -> T) -> Option<T> {
    let pointer = &raw mut HEAP;
    // SAFETY: one thread executes, and the side heap serves `operation`, so this is the only reference.
    unsafe { (*pointer).as_mut() }.map(|heap| with_side_heap(|| operation(heap)))
}

/// Prepares for a run with several shards. Call it before [`enter`](crate::enter).
pub fn enable_tracking() {
    let page_size = __getauxval(libc::AT_PAGESZ) as usize;
    // SAFETY: one thread executes, and it holds no reference to the heap.
    unsafe { HEAP = Some(SetUpHeap { page_size, ..SetUpHeap::default() }) };
}

/// Sets whether this heap serves the code under test, if the run has one. Returns the previous setting.
pub fn set_tracking(is_tracking: bool) -> bool {
    let is_tracking = is_tracking && with_heap(|_| ()).is_some();
    set_slow_path(is_tracking || live_bytes::is_counting());
    IS_TRACKING.replace(is_tracking)
}

/// Whether a new block or mapping belongs to the set-up function or a constructor of a sharded run.
pub fn is_tracked_caller() -> bool {
    IS_TRACKING.get()
        && get_selected_heap() == HeapKind::Run
        && state::get_active_hooks().is_some_and(|hooks| !(hooks.is_simulator_busy)())
}

#[inline]
pub fn contains_address(address: usize) -> bool {
    SET_UP_HEAP.contains(&address)
}

#[inline(never)]
fn identify_site() -> usize {
    let local = 0_u8;
    let local_address = std::hint::black_box(&raw const local).addr();
    with_heap(|heap| heap.sites.identify_caller(local_address)).expect("a tracked caller has a heap")
}

impl SetUpHeap {
    /// Returns the first page, and whether the pages are still zeroed.
    fn reserve_pages(&mut self, size: usize, alignment: usize) -> Option<(usize, bool)> {
        let free_starts = self.free_starts.get_mut(&size);
        if let Some(start) = free_starts.and_then(|starts| starts.pop_if(|start| start.is_multiple_of(alignment))) {
            return Some((start, false));
        }
        let offset = self.used_size.checked_next_multiple_of(alignment)?;
        self.used_size = offset.checked_add(size).filter(|&end| end <= SET_UP_HEAP.len())?;
        if self.used_size > self.mapped_size {
            let mapped_size = self.used_size.next_multiple_of(GROWTH_SIZE);
            map_range(SET_UP_HEAP.start + self.mapped_size..SET_UP_HEAP.start + mapped_size, READ_WRITE)
                .unwrap_or_else(|error| abandon_attempt("map heap memory", &error));
            self.mapped_size = mapped_size;
        }
        Some((SET_UP_HEAP.start + offset, true))
    }

    fn allocate_block(&mut self, layout: Layout, site: usize) -> Option<*mut u8> {
        let has_header = layout.align() >= WORD_SIZE;
        let offset = if has_header { self.page_size.saturating_sub(HEADER_SIZE.max(layout.align())) } else { 0 };
        let reserved_size = (offset + layout.size()).max(self.page_size).checked_next_power_of_two()?;
        let (start, is_zeroed) = self.reserve_pages(reserved_size, layout.align())?;
        let range = start + offset..start + offset + layout.size();
        if !is_zeroed {
            // SAFETY: the range is mapped and unused.
            unsafe { (range.start as *mut u8).write_bytes(0, range.len()) };
        }
        self.live_bytes += layout.size();
        let block =
            Block { range, reserved_size, site, has_header, protection: Some(READ_WRITE), has_count: [false; 2] };
        self.blocks.insert(start, block);
        Some((start + offset) as *mut u8)
    }
}

pub fn get_live_bytes() -> usize {
    with_heap(|heap| heap.live_bytes).unwrap_or(0)
}

/// Returns a zeroed block.
pub fn allocate_block(layout: Layout) -> *mut u8 {
    let site = identify_site();
    with_heap(|heap| heap.allocate_block(layout, site)).flatten().unwrap_or_else(|| {
        fail_run(|| {
            let message = format!(
                "with --shards, each heap block of the set-up function takes one or two pages, and they exceeded {} GiB",
                SET_UP_HEAP.len() >> 30
            );
            Failure::new(FailureKind::SharedState, message).with_help("create large data structures inside the hosts")
        })
    })
}

/// Frees a block of this heap. After the fork its pages stay unused.
pub fn free_block(address: usize) {
    if !IS_FROZEN.get() {
        with_heap(|heap| {
            let start = address / heap.page_size * heap.page_size;
            let block = heap.blocks.remove(&start).expect("a freed block is live");
            heap.live_bytes -= block.range.len();
            heap.free_starts.entry(block.reserved_size).or_default().extend(block.protection.map(|_| start));
        });
    }
}

/// Records a new mapping of the code under test.
pub fn add_mapping(range: Range<usize>, protection: c_int) {
    if is_tracked_caller() {
        let (site, protection) = (identify_site(), Some(protection).filter(|flags| flags & libc::PROT_EXEC == 0));
        with_heap(|heap| {
            let (start, reserved_size) = (range.start, range.len().next_multiple_of(heap.page_size));
            let block = Block { range, reserved_size, site, has_header: false, protection, has_count: [false; 2] };
            heap.blocks.insert(start, block);
        });
    }
}

/// Records that the code under test has unmapped `range`, or has changed its protection.
pub fn record_mapping_change(range: Range<usize>, is_unmapped: bool) {
    if !IS_FROZEN.get() {
        with_heap(|heap| {
            let blocks = heap.blocks.range_mut(..range.end).rev();
            for (_, block) in blocks.take_while(|(start, block)| **start + block.reserved_size > range.start) {
                block.protection = None;
            }
            heap.blocks
                .extract_if(range.clone(), |_, block| is_unmapped && block.range.end <= range.end)
                .for_each(drop);
        });
    }
}

/// Exempts the count of each `Rc`, `Arc` and `Bytes` that `clone_constants` raises and `drop_clones` restores.
pub(super) fn find_reference_counts(clone_constants: &mut dyn FnMut(), drop_clones: &mut dyn FnMut()) {
    let read_blocks = || {
        let read_blocks = |heap: &mut SetUpHeap| {
            let blocks = heap.blocks.iter().filter(|(_, block)| block.has_header && block.protection.is_some());
            BTreeMap::from_iter(blocks.map(|(&start, block)| (start, block.read_first_words())))
        };
        with_heap(read_blocks).unwrap_or_default()
    };
    let initial_words = read_blocks();
    clone_constants();
    let raised_words = read_blocks();
    drop_clones();
    with_heap(|heap| {
        for (start, initial) in &initial_words {
            let Some((block, raised)) = heap.blocks.get(start).zip(raised_words.get(start)) else { continue };
            let restored = block.read_first_words();
            let is_count = |index: usize| raised[index] > initial[index] && restored[index] == initial[index];
            let is_buffer = |address: &usize| heap.blocks.get(address).is_some_and(|block| !block.has_header);
            // A weak count is never 0. With only that raised, the strong one can reach 0, which hosts can observe.
            let is_rc = is_count(0) && initial[1] > 0;
            // Any other value that counts its clones can have fields that change.
            let is_bytes = !is_count(0)
                && (HEADER_SIZE / WORD_SIZE..initial.len())
                    .any(|i| is_count(i) && (i + 1) * WORD_SIZE == block.range.len())
                && initial.iter().any(is_buffer);
            heap.blocks.entry(*start).and_modify(|block| block.has_count = [is_rc, is_bytes]);
        }
    });
}

/// Lists the live blocks and mappings. Later calls of [`free_block`] have no effect.
pub(super) fn list_regions() -> Result<Vec<Region>, String> {
    IS_FROZEN.replace(true);
    let list_regions = |heap: &mut SetUpHeap| {
        let mut regions = Vec::with_capacity(heap.blocks.len());
        for (&start, block) in &heap.blocks {
            let protection = block.protection.ok_or(
                "the set-up function keeps memory that is executable or whose protection it has changed, \
                 which --shards cannot watch; create it inside the hosts",
            )?;
            let is_constant = block.has_count.contains(&true);
            let origin = Origin::Block { size: block.range.len(), site: block.site, is_constant };
            let end = start + block.reserved_size;
            let split_address = if is_constant { start + heap.page_size } else { end };
            for (pages, has_count) in [start..split_address, split_address..end].into_iter().zip(block.has_count) {
                let origin = if has_count { Origin::ReferenceCount } else { origin };
                regions.extend((!pages.is_empty()).then(|| Region::new(pages, protection, origin)));
            }
        }
        Ok(regions)
    };
    with_heap(list_regions).expect("enable_shared_state_detection precedes prepare_shards")
}

pub(super) fn get_backtrace(site: usize) -> Vec<u64> {
    with_heap(|heap| heap.sites.get_backtrace(site)).unwrap_or_default()
}
