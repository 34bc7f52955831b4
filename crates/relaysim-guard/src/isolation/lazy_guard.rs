//! Detects that a client reads its own empty copy of a lazy static, such as a metric, that other processes have filled.
//!
//! The first read of such a static writes to it, and its value is often on the heap, so `use_guard` sees nothing. Here the
//! *value* of a lazy static is its bytes, and the blocks that its initializer has allocated and that it points to. A process
//! has *filled* it if a word that the initializer left 0 is not 0. A reference count and a reloaded number are thus not.
//!
//! The rule applies once all clients of a type have returned: they have initialized the static, none has modified it,
//! and another process has filled it. Clients that modify any lazy static of the workspace outside an initializer have their
//! own state, and may have initialized the others without reading them. See journal/lazy-static-reads.md.
#![cfg_attr(not(target_arch = "x86_64"), expect(dead_code, reason = "only x86-64 builds redirect the initializers"))]

use super::page::Restriction;
use super::pager::{Pager, Violation};
use super::{State, with_state};
use crate::memory::heaps::{HeapKind, get_selected_heap, with_side_heap};
use crate::state::AllocatorHook;
use relaysim_format::{ProcessSlot, StaticSymbol};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hasher};
use std::sync::Mutex;

/// The statics of dependencies that the rule covers. Any other can be one that a correct client only reads.
const REGISTRY_PREFIX: &str = "prometheus::registry::";
/// The blocks of a value, nearest first. A compiled regular expression has thousands.
const MAX_BLOCK_COUNT: usize = 256;
/// A larger value is compared only when the client returns.
const MAX_POLLED_BYTES: usize = 4096;

/// The size of each live block that has been allocated while an initializer ran, by its address.
static NEW_BLOCKS: Mutex<BTreeMap<usize, usize>> = Mutex::new(BTreeMap::new());

type Word = [u8; 4];

struct Block {
    /// The index of the block that points to this one, and the offset of the pointer. Block 0 is the static itself.
    parent: (usize, usize),
    pointer: usize,
    addresses: std::ops::Range<usize>,
}

/// One process's value of a lazy static, at the end of its initialization.
struct Snapshot {
    symbol: &'static StaticSymbol,
    blocks: Vec<Block>,
    /// A bit for each word of the blocks in order, which is set if it was 0.
    zero_bits: Vec<u64>,
    hash: u64,
    /// The hash at the end of the process's latest initialization of any static.
    latest_hash: u64,
}

#[derive(Default)]
struct ClientGroup {
    live_count: usize,
    has_own_state: bool,
    /// By the address of each static that a client has initialized, whether one has modified it.
    is_modified: BTreeMap<usize, (&'static StaticSymbol, bool)>,
    /// The client whose values are compared after each poll, to see a modification that it later reverts.
    polled_process: Option<ProcessSlot>,
}

#[derive(Default)]
pub(super) struct LazyGuard {
    /// By process slot.
    snapshots: BTreeMap<u32, Vec<Snapshot>>,
    /// By the index of the client type.
    groups: Vec<ClientGroup>,
    /// By process slot, whether it is the `polled_process` of a group.
    is_polled: Vec<bool>,
    filled_addresses: BTreeSet<usize>,
    /// The process of each running initializer.
    initializing_processes: Vec<ProcessSlot>,
}

impl Snapshot {
    /// Calls `visit` with the bytes of each block, or with `None` if the pointer to it has changed and it may be free.
    fn visit_blocks(&self, pager: &Pager, process: ProcessSlot, mut visit: impl FnMut(&Block, Option<&[u8]>)) {
        let variable = pager.read_variable(process, self.symbol);
        let mut contents = vec![Some(&*variable)];
        for Block { parent: (index, offset), pointer, addresses } in &self.blocks[1..] {
            let is_live = contents[*index].is_some_and(|bytes| bytes[*offset..].starts_with(&pointer.to_ne_bytes()));
            // SAFETY: the heap is never unmapped, and no code under test runs.
            contents.push(is_live.then(|| unsafe { read_block(addresses) }));
        }
        self.blocks.iter().zip(contents).for_each(|(block, bytes)| visit(block, bytes));
    }

    fn compute_hash(&self, pager: &Pager, process: ProcessSlot) -> u64 {
        let mut hasher = foldhash_v2::quality::FixedState::default().build_hasher();
        self.visit_blocks(pager, process, |_, bytes| hasher.write(bytes.unwrap_or_default()));
        hasher.finish()
    }

    fn is_filled(&self, pager: &Pager, process: ProcessSlot) -> bool {
        let (mut first_index, mut is_filled) = (0, false);
        self.visit_blocks(pager, process, |block, bytes| {
            let mut words = bytes.unwrap_or_default().as_chunks().0.iter().zip(first_index..);
            is_filled |= words.any(|(&word, index): (&Word, usize)| {
                word != [0; 4] && self.zero_bits[index / 64] >> (index % 64) & 1 == 1
            });
            first_index += block.addresses.len() / size_of::<Word>();
        });
        is_filled
    }

    fn is_registry(&self) -> bool {
        self.symbol.name.starts_with(REGISTRY_PREFIX)
    }

    /// `new_blocks` are the blocks that the initializer of `symbol` can have allocated.
    fn new(pager: &Pager, symbol: &'static StaticSymbol, new_blocks: &BTreeMap<usize, usize>) -> Self {
        let variable = pager.read_variable(pager.current, symbol);
        let mut blocks = vec![Block { parent: (0, 0), pointer: 0, addresses: 0..symbol.size }];
        let (mut visited_addresses, mut zero_bits, mut word_count) = (BTreeSet::new(), Vec::new(), 0);
        for index in 0.. {
            let Some(Block { addresses, .. }) = blocks.get(index) else { break };
            // SAFETY: the block is live.
            let bytes = if index == 0 { &*variable } else { unsafe { read_block(addresses) } };
            for &word in bytes.as_chunks::<{ size_of::<Word>() }>().0 {
                zero_bits.resize(word_count / 64 + 1, 0);
                zero_bits[word_count / 64] |= u64::from(word == [0; 4]) << (word_count % 64);
                word_count += 1;
            }
            let pointers = super::rules::list_words(bytes).zip((0..).step_by(size_of::<usize>()));
            for (pointer, offset) in pointers.take_while(|_| !new_blocks.is_empty()) {
                if let Some((&start, &size)) = new_blocks.range(..=pointer).next_back()
                    && pointer < start + size
                    && blocks.len() < MAX_BLOCK_COUNT
                    && visited_addresses.insert(start)
                {
                    blocks.push(Block { parent: (index, offset), pointer, addresses: start..start + size });
                }
            }
        }
        let mut snapshot = Self { symbol, blocks, zero_bits, hash: 0, latest_hash: 0 };
        snapshot.hash = snapshot.compute_hash(pager, pager.current);
        Self { latest_hash: snapshot.hash, ..snapshot }
    }
}

/// # Safety
/// `addresses` must be mapped, and must not change while the result is in use.
unsafe fn read_block<'a>(addresses: &std::ops::Range<usize>) -> &'a [u8] {
    // SAFETY: the caller guarantees the range.
    unsafe { std::slice::from_raw_parts(addresses.start as *const u8, addresses.len()) }
}

/// Records that `new_block`, which has `size` bytes, replaces `old_block`, if an initializer is running. Either can be null.
#[inline(always)]
pub(crate) fn record_block(old_block: *mut u8, new_block: *mut u8, size: usize) {
    if AllocatorHook::LazyInitializer.is_enabled() {
        replace_new_block(old_block, new_block, size);
    }
}

#[cold]
fn replace_new_block(old_block: *mut u8, new_block: *mut u8, size: usize) {
    if let (HeapKind::Run, Ok(mut new_blocks)) = (get_selected_heap(), NEW_BLOCKS.try_lock()) {
        with_side_heap(|| {
            new_blocks.remove(&old_block.addr());
            new_blocks.extend((!new_block.is_null()).then_some((new_block.addr(), size)));
        });
    }
}

/// Calls `initialize`, which runs the initializer of the `Once` or the cell at `address`, or waits for it.
pub(super) fn observe_initializer<T>(address: usize, initialize: impl FnOnce() -> T) -> T {
    struct Initialization(&'static StaticSymbol);
    impl Drop for Initialization {
        fn drop(&mut self) {
            with_side_heap(|| with_state(|state| state.finish_initializer(self.0)));
        }
    }
    // The guard's own statics can be initialized while its state is borrowed.
    let table = crate::state::get_options().and_then(|options| options.static_table);
    let is_isolated = address >= crate::memory::address_space::SMALL_STATICS.start
        || table.is_some_and(|table| table.paged_ranges.iter().any(|range| range.contains(&address)));
    // Only a replay evaluates the arguments of a log statement.
    let is_observed = is_isolated && get_selected_heap() == HeapKind::Run;
    let start_initializer = || with_side_heap(|| with_state(|state| state.start_initializer(address))).flatten();
    let _initialization = is_observed.then(start_initializer).flatten().map(Initialization);
    initialize()
}

impl ClientGroup {
    /// Lists the statics that must not be filled by another process.
    fn list_unmodified_symbols(&self) -> impl Iterator<Item = &'static StaticSymbol> {
        let symbols = self.is_modified.values().filter(|(_, is_modified)| !is_modified).map(|&(symbol, _)| symbol);
        symbols.filter(|symbol| !self.has_own_state || symbol.name.starts_with(REGISTRY_PREFIX))
    }
}

impl LazyGuard {
    fn is_filled(&self, pager: &Pager, symbol: &StaticSymbol) -> bool {
        let is_filled_by_process = |(&slot, snapshots): (&u32, &Vec<Snapshot>)| {
            let snapshot = snapshots.iter().find(|snapshot| snapshot.symbol.address == symbol.address);
            snapshot.is_some_and(|snapshot| snapshot.is_filled(pager, ProcessSlot(slot)))
        };
        self.filled_addresses.contains(&symbol.address) || self.snapshots.iter().any(is_filled_by_process)
    }

    #[inline(always)]
    pub fn is_polled(&self, process: ProcessSlot) -> bool {
        self.is_polled.get(process.0 as usize) == Some(&true)
    }

    pub fn add_client(&mut self, type_index: usize) {
        self.groups.resize_with(self.groups.len().max(type_index + 1), ClientGroup::default);
        self.groups[type_index].live_count += 1;
    }

    fn stop_initializing(&mut self) {
        if self.initializing_processes.is_empty() {
            AllocatorHook::LazyInitializer.set_enabled(false);
            NEW_BLOCKS.try_lock().iter_mut().for_each(|new_blocks| new_blocks.clear());
        }
    }
}

impl State {
    /// Returns the static that contains `address`, unless the rule cannot depend on the current process's value of it.
    fn start_initializer(&mut self, address: usize) -> Option<&'static StaticSymbol> {
        let Self { pager, lazy_guard, .. } = self;
        let address = pager.copies.find_linked_address(address).unwrap_or(address);
        let page = Some(&pager.pages[pager.find_page(address)?]).filter(|_| pager.current != ProcessSlot::TEST)?;
        // The client itself has not read what `with_host` initializes.
        if pager.use_guard.is_inspecting && pager.get_client_type(pager.current).is_some() {
            return None;
        }
        let symbol = page.symbols.first().filter(|symbol| match page.restriction {
            Restriction::UseByInvariant => symbol.name.starts_with(REGISTRY_PREFIX),
            restriction => restriction == Restriction::UseByInvariantOrClient,
        })?;
        let is_decided = match pager.get_client_type(pager.current) {
            Some(index) => lazy_guard.groups[index].has_own_state && !symbol.name.starts_with(REGISTRY_PREFIX),
            None => lazy_guard.filled_addresses.contains(&symbol.address),
        };
        if is_decided {
            return None;
        }
        if !lazy_guard.initializing_processes.contains(&pager.current) {
            // The new initializer can modify any value of a client, and replaces the snapshot of its own static.
            let is_client = pager.get_client_type(pager.current).is_some();
            self.compare_values(|snapshot| is_client || snapshot.symbol.address == symbol.address);
        }
        self.lazy_guard.initializing_processes.push(self.pager.current);
        AllocatorHook::LazyInitializer.set_enabled(true);
        Some(symbol)
    }

    fn finish_initializer(&mut self, symbol: &'static StaticSymbol) {
        let (process, Self { lazy_guard, pager, .. }) = (self.pager.current, self);
        // The stack of a dead process can be unwound by another.
        let Some(position) = lazy_guard.initializing_processes.iter().position(|&other| other == process) else {
            return;
        };
        lazy_guard.initializing_processes.swap_remove(position);
        let snapshots = lazy_guard.snapshots.entry(process.0).or_default();
        snapshots.retain(|snapshot| snapshot.symbol.address != symbol.address);
        if let Some(group) = pager.get_client_type(process).map(|index| &mut lazy_guard.groups[index]) {
            snapshots.iter_mut().for_each(|snapshot| snapshot.latest_hash = snapshot.compute_hash(pager, process));
            group.is_modified.entry(symbol.address).or_insert((symbol, false));
            if *group.polled_process.get_or_insert(process) == process {
                lazy_guard.is_polled.resize(lazy_guard.is_polled.len().max(process.0 as usize + 1), false);
                lazy_guard.is_polled[process.0 as usize] = true;
            }
        }
        snapshots.extend(NEW_BLOCKS.try_lock().map(|new_blocks| Snapshot::new(pager, symbol, &new_blocks)));
        lazy_guard.stop_initializing();
    }

    /// Records how the current process has changed the values for which `is_selected` is true.
    fn compare_values(&mut self, is_selected: impl Fn(&Snapshot) -> bool) {
        let (process, Self { lazy_guard, pager, .. }) = (self.pager.current, self);
        let mut group = pager.get_client_type(process).map(|index| &mut lazy_guard.groups[index]);
        for snapshot in
            lazy_guard.snapshots.get(&process.0).into_iter().flatten().filter(|snapshot| is_selected(snapshot))
        {
            if let Some(group) = &mut group {
                let hash = snapshot.compute_hash(pager, process);
                group.is_modified.entry(snapshot.symbol.address).and_modify(|entry| entry.1 |= hash != snapshot.hash);
                group.has_own_state |= hash != snapshot.latest_hash && !snapshot.is_registry();
            }
            if !lazy_guard.filled_addresses.contains(&snapshot.symbol.address) && snapshot.is_filled(pager, process) {
                lazy_guard.filled_addresses.insert(snapshot.symbol.address);
            }
        }
    }

    /// Compares the small values of the current process, a client that stops running.
    #[inline(never)]
    pub(super) fn poll_lazy_statics(&mut self) {
        let process = self.pager.current;
        if get_selected_heap() == HeapKind::Run && !self.lazy_guard.initializing_processes.contains(&process) {
            let count_bytes =
                |snapshot: &Snapshot| snapshot.blocks.iter().map(|block| block.addresses.len()).sum::<usize>();
            with_side_heap(|| self.compare_values(|snapshot| count_bytes(snapshot) <= MAX_POLLED_BYTES));
            let group = self.pager.get_client_type(process).map(|index| &self.lazy_guard.groups[index]);
            self.lazy_guard.is_polled[process.0 as usize] = group.is_some_and(|group| !group.has_own_state);
        }
    }

    /// Applies the rule if the current process, which ends, is the last client of its type. Call it on the side heap.
    pub(super) fn check_lazy_statics(&mut self) {
        self.compare_values(|_| true);
        let (process, Self { lazy_guard, pager, .. }) = (self.pager.current, self);
        lazy_guard.snapshots.remove(&process.0);
        lazy_guard.is_polled.get_mut(process.0 as usize).map(std::mem::take);
        lazy_guard.initializing_processes.retain(|&other| other != process);
        lazy_guard.stop_initializing();
        let Some(group) = pager.get_client_type(process).map(|index| &mut lazy_guard.groups[index]) else { return };
        group.polled_process.take_if(|&mut polled_process| polled_process == process);
        group.live_count -= 1;
        let symbols = Vec::from_iter(group.list_unmodified_symbols().take_while(|_| group.live_count == 0));
        if let Some(symbol) = symbols.into_iter().find(|symbol| lazy_guard.is_filled(pager, symbol)) {
            pager.violation.get_or_insert(Violation { restriction: Restriction::UseByInvariantOrClient, symbol });
        }
    }

    /// Lists the addresses of the statics that clients have only read, and of those that a process has filled.
    pub(super) fn list_lazy_uses(&self) -> [BTreeSet<usize>; 2] {
        let LazyGuard { groups, snapshots, filled_addresses, .. } = &self.lazy_guard;
        let live_symbols = BTreeMap::from_iter(
            snapshots.values().flatten().map(|snapshot| (snapshot.symbol.address, snapshot.symbol)),
        );
        let filled_symbols = live_symbols.into_values().filter(|symbol| self.lazy_guard.is_filled(&self.pager, symbol));
        [
            groups.iter().flat_map(ClientGroup::list_unmodified_symbols).map(|symbol| symbol.address).collect(),
            filled_symbols.map(|symbol| symbol.address).chain(filled_addresses.iter().copied()).collect(),
        ]
    }
}
