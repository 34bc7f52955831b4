//! Decides which pages a switch between processes exchanges, and which are protected until their next use.
//!
//! An access opens a page for a number of switches, its lease. That choice affects only speed: a page whose use
//! [`UseGuard`] must see is always closed. See journal/statics.md. An on-demand page has no lease; see `relocation`.

use super::copies::Copies;
use super::page::{Page, PageState, Restriction, protect_range};
use super::relocation::Relocation;
use super::use_guard::UseGuard;
use crate::memory::heaps::{HeapKind, get_selected_heap, with_side_heap};
use crate::state::IS_IN_PROGRAM_ALLOCATOR;
use relaysim_format::{ProcessSlot, StaticSymbol, StaticTable};
use std::borrow::Cow;
use std::ops::Range;

/// A fault and its two `mprotect` calls take as long as exchanging this many bytes.
const FAULT_COST_BYTES: usize = 1 << 15;
/// The fixed cost of exchanging a page, in the same unit.
const EXCHANGE_COST_BYTES: usize = 64;
/// A page that is used again soon gets a longer lease, up to this multiple of the switches that cost as much as a fault.
const MAX_LEASE_FACTOR: u64 = 256;
/// Below this multiple a page is closed at the next switch, because a few uses in succession can be chance.
const HOT_LEASE_FACTOR: u64 = 16;
/// A smaller page is compared faster than its protection could be changed.
const MIN_READ_ONLY_BYTES: usize = 512;
/// Added to the lease of a read-only page, for which a switch compares only two pointers.
const READ_ONLY_LEASE_LENGTH: u64 = 4096;

/// A use that a [`Restriction`] forbids.
pub(super) struct Violation {
    pub restriction: Restriction,
    pub symbol: &'static StaticSymbol,
}

pub(super) struct Pager {
    pub table: &'static StaticTable,
    /// Those of `table.paged_ranges` in order, then one for each variable outside them.
    pub pages: Vec<Page>,
    pub current: ProcessSlot,
    /// The pages that have ever been opened.
    used_indices: Vec<usize>,
    /// The open pages that are not loaded on demand.
    open_indices: Vec<usize>,
    pub copies: Copies,
    pub relocation: Relocation,
    /// The pages that were open when the running invariant started.
    hidden_indices: Vec<usize>,
    /// The pages that a log statement's arguments have opened, with their previous states. Only a replay evaluates those.
    printed_pages: Vec<(usize, PageState)>,
    pub use_guard: UseGuard,
    switch_count: u64,
    /// The switch count and page index of the latest use of a closed page.
    latest_load: Option<(u64, usize)>,
    pub violation: Option<Violation>,
}

fn find_symbols(table: &'static StaticTable, range: &Range<usize>) -> &'static [StaticSymbol] {
    let symbols = &table.statics[..table.statics.partition_point(|symbol| symbol.address < range.end)];
    &symbols[symbols.partition_point(|symbol| symbol.address + symbol.size <= range.start)..]
}

fn find_page(table: &StaticTable, address: usize) -> Option<usize> {
    let mut preceding_size = 0;
    for range in &table.paged_ranges {
        if range.contains(&address) {
            return Some((preceding_size + address - range.start) / table.page_size);
        }
        preceding_size += range.len();
    }
    None
}

/// Takes constant time for the last element.
pub(super) fn remove_index(indices: &mut Vec<usize>, index: usize) {
    indices.iter().rposition(|&other| other == index).map(|position| indices.swap_remove(position));
}

impl Pager {
    /// Protects the variables of `table`. Call it on the side heap.
    pub fn new(table: &'static StaticTable) -> Self {
        let starts = table.paged_ranges.iter().flat_map(|range| range.clone().step_by(table.page_size));
        let pages = starts.map(|start| {
            let page_end = start + table.page_size;
            let symbols = find_symbols(table, &(start..page_end));
            // A relocatable section of C can have bytes without a symbol.
            let sections = &table.relocatable_sections;
            let section = sections[..sections.partition_point(|section| section.address <= start)].last();
            let section_end = section.map(|section| section.address + section.size).filter(|&end| end > start);
            let end = section_end.or(symbols.last().map(|symbol| symbol.address + symbol.size));
            let end = end.map_or(page_end, |end| end.min(page_end));
            Page::new(start..end, symbols, true)
        });
        let mut pager = Self {
            table,
            pages: pages.collect(),
            current: ProcessSlot::TEST,
            used_indices: Vec::new(),
            open_indices: Vec::new(),
            copies: Copies::new(&table.relocatable_sections, |address| find_page(table, address)),
            relocation: Relocation::default(),
            hidden_indices: Vec::new(),
            printed_pages: Vec::new(),
            use_guard: UseGuard::default(),
            switch_count: 0,
            latest_load: None,
            violation: None,
        };
        for symbol in &table.statics {
            if pager.find_page(symbol.address).is_none() {
                let range = symbol.address..symbol.address + symbol.size;
                pager.pages.push(Page::new(range, std::slice::from_ref(symbol), false));
                pager.open_page(pager.pages.len() - 1);
            }
        }
        table.paged_ranges.iter().for_each(|range| protect_range(range, libc::PROT_READ));
        pager
    }

    /// Returns the index of the protectable page that contains `address`.
    pub fn find_page(&self, address: usize) -> Option<usize> {
        find_page(self.table, address)
    }

    /// Returns the relocated copy that `process` has of the page `index`.
    pub fn locate_copy(&self, index: usize, process: ProcessSlot) -> Option<*mut [u8]> {
        self.copies.locate_page(process, self.pages[index].section_index?, &self.pages[index])
    }

    /// Returns the value that `process` has of `symbol`, a Rust static in the paged sections.
    pub fn read_variable(&self, process: ProcessSlot, symbol: &StaticSymbol) -> Cow<'_, [u8]> {
        let first_index = self.find_page(symbol.address).expect("the static is in a paged section");
        if let Some(copy) = self.locate_copy(first_index, process) {
            // SAFETY: the pages of a copy are adjacent, and no code under test runs while `self` is borrowed.
            return unsafe { std::slice::from_raw_parts(copy.cast(), symbol.size) }.into();
        }
        let pages = self.pages[first_index..].iter().take(symbol.size.div_ceil(self.table.page_size));
        let parts = pages.map(|page| {
            let resident = if page.section_index.is_some() { page.resident } else { self.current };
            let is_in_memory = page.state == PageState::Initial || page.is_open() && resident == process;
            if is_in_memory { page.read_memory() } else { page.get_copy(process) }
        });
        Vec::from_iter(parts).concat().into()
    }

    /// Whether the value that `process` has at the linked address of the page `index` differs from the initial one.
    pub fn is_modified(&self, index: usize, process: ProcessSlot) -> bool {
        let page = &self.pages[index];
        let resident = if page.section_index.is_some() { page.resident } else { self.current };
        resident == process && page.has_unsaved_change(process) || **page.get_copy(process) != *page.initial
    }

    pub fn list_used_pages(&self) -> impl Iterator<Item = &Page> {
        self.used_indices.iter().map(|&index| &self.pages[index])
    }

    /// Returns the page that the current process has loaded last, if it did so after the latest switch.
    pub fn get_latest_loaded_page(&self) -> Option<usize> {
        self.latest_load.filter(|&(switch_count, _)| switch_count == self.switch_count).map(|(_, index)| index)
    }

    /// Permits the access that faulted at `address`. Returns false if no protection of this module caused the fault.
    pub fn handle_fault(&mut self, address: usize, registers: &mut libc::mcontext_t) -> bool {
        let Some(index) = self.find_page(address) else { return false };
        // An allocator's counts belong to each process, also if the test defines them.
        if IS_IN_PROGRAM_ALLOCATOR.get() && self.pages[index].restriction == Restriction::Modification {
            self.pages[index].restriction = Restriction::UseByInvariant;
        }
        if matches!(self.pages[index].state, PageState::Writable | PageState::Shared) {
            return false;
        }
        self.pages[index].is_used_by_check |=
            self.current == ProcessSlot::TEST && self.use_guard.is_in_invariant && get_selected_heap() == HeapKind::Run;
        if let Some(section_index) = self.pages[index].section_index {
            self.prepare_fault(index, section_index);
        }
        match self.pages[index].state {
            PageState::Writable | PageState::Shared => {}
            _ if get_selected_heap() == HeapKind::Side && self.pages[index].can_be_guarded() => {
                self.open_printed_page(index)
            }
            PageState::Readable => {
                let page = &mut self.pages[index];
                page.set_state(PageState::Writable);
                page.lease_end = self.switch_count;
            }
            PageState::Watched => {
                if !self.use_guard.is_lock(self.current, address) {
                    self.merge_live_changes(index);
                }
                if !self.use_guard.permit_lock_operation(&mut self.pages[index], self.current, address, registers) {
                    self.record_client_write(index, self.current);
                    self.pages[index].set_state(PageState::Writable);
                }
            }
            PageState::Initial => self.open_page(index),
            PageState::Closed => {
                // A panic uses variables of std before its cause is examined.
                if self.pages[index].symbols.iter().any(|symbol| symbol.class.is_declarable()) {
                    self.latest_load = Some((self.switch_count, index));
                }
                self.check_use(index);
                self.open_page(index);
                let is_test_code = self.current == ProcessSlot::TEST || self.get_client_type(self.current).is_some();
                let page = &mut self.pages[index];
                if self.use_guard.is_reader(index, self.current) {
                    page.set_state(PageState::Watched);
                    page.lease_end = self.switch_count;
                } else if page.range.len() >= MIN_READ_ONLY_BYTES && page.has_common_copy(self.current)
                    || page.section_index.is_some() && page.can_get_first_modification() && is_test_code
                {
                    page.set_state(PageState::Readable);
                    page.lease_end += READ_ONLY_LEASE_LENGTH;
                }
            }
        }
        true
    }

    /// Makes a page writable until the end of the running log statement, without changing its lease.
    fn open_printed_page(&mut self, index: usize) {
        let page = &mut self.pages[index];
        with_side_heap(|| self.printed_pages.push((index, page.state)));
        if page.is_open() { page.set_state(PageState::Writable) } else { self.load_page(index) }
    }

    fn check_use(&mut self, index: usize) {
        self.pages[index].is_used_by_client |=
            self.get_client_type(self.current).is_some() && !self.use_guard.is_inspecting;
        let page = &self.pages[index];
        if self.use_guard.record_use(page, index, self.current) {
            self.record_violation(index, Restriction::UseByInvariant);
        } else if self.current != ProcessSlot::TEST && page.restriction == Restriction::UseByHost {
            self.record_violation(index, Restriction::UseByHost);
        }
    }

    fn record_violation(&mut self, index: usize, restriction: Restriction) {
        self.violation.get_or_insert(Violation { restriction, symbol: &self.pages[index].symbols[0] });
    }

    /// Makes a page writable with the value of the current process, and starts its lease.
    pub fn open_page(&mut self, index: usize) {
        if !self.pages[index].is_open() {
            self.start_lease(index);
            self.load_page(index);
        }
    }

    fn start_lease(&mut self, index: usize) {
        let page = &mut self.pages[index];
        let break_even_count = (FAULT_COST_BYTES / (EXCHANGE_COST_BYTES + page.range.len())) as u64;
        // No host may find a page of `UseByHost` open.
        let is_used_again = self.switch_count < page.lease_end.saturating_add(break_even_count)
            && page.restriction != Restriction::UseByHost;
        page.lease_factor =
            if is_used_again { (2 * page.lease_factor).clamp(1, MAX_LEASE_FACTOR) } else { page.lease_factor / 4 };
        let length = if page.lease_factor < HOT_LEASE_FACTOR { 0 } else { page.lease_factor * break_even_count };
        page.lease_end = if page.is_protectable { self.switch_count + length } else { u64::MAX };
    }

    fn load_page(&mut self, index: usize) {
        let page = &mut self.pages[index];
        with_side_heap(|| {
            self.used_indices.extend((!std::mem::replace(&mut page.is_used, true)).then_some(index));
            if page.section_index.is_some() { &mut self.relocation.open_indices } else { &mut self.open_indices }
                .push(index);
        });
        page.resident = self.current;
        page.set_state(PageState::Writable);
        page.load_copy(self.current);
    }

    /// Ends the lease of an open page, and gives it `state`, which is `Closed` or `Shared`.
    pub fn close_page(&mut self, index: usize, state: PageState) {
        if state == PageState::Closed {
            self.save_page(index);
        }
        self.pages[index].set_state(state);
        let is_on_demand = self.pages[index].section_index.is_some();
        let open_indices = if is_on_demand { &mut self.relocation.open_indices } else { &mut self.open_indices };
        remove_index(open_indices, index);
    }

    #[inline]
    pub fn save_page(&mut self, index: usize) {
        let page = &mut self.pages[index];
        let process = if page.section_index.is_some() { page.resident } else { self.current };
        if page.save_copy(process) {
            self.record_modification(index, process);
        }
    }

    #[cold]
    fn record_modification(&mut self, index: usize, process: ProcessSlot) {
        let page = &mut self.pages[index];
        page.is_modified_by_host |= process != ProcessSlot::TEST;
        self.relocation.prepared_process = None;
        match page.restriction {
            Restriction::Modification => self.record_violation(index, Restriction::Modification),
            Restriction::ModificationByHost if page.is_modified_by_host => {
                self.record_violation(index, Restriction::ModificationByHost)
            }
            Restriction::UseByInvariantOrClient => self.record_client_write(index, process),
            _ => {}
        }
    }

    #[inline]
    pub fn switch_process(&mut self, incoming: ProcessSlot) {
        let is_printing = get_selected_heap() == HeapKind::Side;
        self.switch_count += u64::from(!is_printing);
        self.use_guard.is_inspecting = false;
        if is_printing {
            self.exchange_printed_pages(incoming);
        } else if !self.open_indices.is_empty() {
            self.exchange_open_pages(incoming);
        }
        if self.relocation.is_active() {
            self.switch_on_demand_pages(incoming);
        }
        self.copies.select_process(incoming);
        self.relocation.record_switch(std::mem::replace(&mut self.current, incoming));
    }

    /// Follows a switch within the current process, whose task can have inspected it.
    #[inline(always)]
    pub fn end_inspection(&mut self) {
        if std::mem::take(&mut self.use_guard.is_inspecting) {
            self.copies.select_process(self.current);
            self.prepare_open_pages(self.current);
        }
    }

    #[inline(never)]
    fn switch_on_demand_pages(&mut self, incoming: ProcessSlot) {
        self.save_on_demand_pages();
        self.prepare_open_pages(incoming);
    }

    #[inline(never)]
    fn exchange_open_pages(&mut self, incoming: ProcessSlot) {
        let mut position = 0;
        while let Some(&index) = self.open_indices.get(position) {
            self.save_page(index);
            let page = &mut self.pages[index];
            if self.switch_count < page.lease_end
                && !(page.is_guarded() && self.use_guard.must_close(page, index, incoming))
            {
                page.exchange_copy(self.current, incoming);
                position += 1;
            } else {
                page.set_state(PageState::Closed);
                self.open_indices.swap_remove(position);
            }
        }
    }

    /// Records the modifications of the current process now, instead of at the next switch.
    fn save_open_pages(&mut self) {
        (0..self.open_indices.len()).for_each(|position| self.save_page(self.open_indices[position]));
    }

    /// As `save_open_pages`, for the pages that the current process must not modify.
    pub fn save_restricted_pages(&mut self) {
        for position in 0..self.open_indices.len() {
            let index = self.open_indices[position];
            if matches!(self.pages[index].restriction, Restriction::Modification | Restriction::ModificationByHost) {
                self.save_page(index);
            }
        }
    }

    /// Gives `process`, which must not be the current one, the initial values.
    pub fn reset_process(&mut self, process: ProcessSlot) {
        self.free_relocated_process(process);
        self.used_indices.iter().for_each(|&index| self.pages[index].reset_copy(process));
    }

    /// Saves the pages of the current process, and checks the uses of a client.
    pub fn end_process(&mut self) {
        self.save_open_pages();
        self.save_on_demand_pages();
        self.merge_final_changes();
        if let Some(index) = self.use_guard.end_process(self.current, &self.pages) {
            self.record_violation(index, Restriction::UseByInvariantOrClient);
        }
    }

    /// Closes the guarded pages whose use by the current process must fault.
    fn hide_guarded_pages(&mut self) {
        for position in (0..self.open_indices.len()).rev() {
            let index = self.open_indices[position];
            let page = &self.pages[index];
            if page.is_guarded() && self.use_guard.must_close(page, index, self.current) {
                self.close_page(index, PageState::Closed);
                with_side_heap(|| self.hidden_indices.push(index));
            }
        }
    }

    /// Gives each page the state that it had before the log statement.
    pub fn close_printed_pages(&mut self) {
        self.revert_provisional_entries();
        while let Some((index, state)) = self.printed_pages.pop() {
            let state = if self.pages[index].section_index.is_some() { PageState::Closed } else { state };
            match state {
                PageState::Initial | PageState::Closed => self.close_page(index, PageState::Closed),
                _ => self.save_page(index),
            }
            if state != PageState::Closed && !(state == PageState::Initial && self.pages[index].has_copy()) {
                self.pages[index].set_state(state);
            }
        }
    }

    /// Serves `with_host` in a log statement.
    #[cold]
    fn exchange_printed_pages(&mut self, incoming: ProcessSlot) {
        for position in 0..self.open_indices.len() {
            let index = self.open_indices[position];
            if self.pages[index].state != PageState::Writable {
                self.open_printed_page(index);
            }
            self.save_page(index);
            self.pages[index].exchange_copy(self.current, incoming);
        }
    }

    pub fn guard_client(&mut self) {
        self.use_guard.add_client(self.current);
        self.hide_guarded_pages();
        self.hidden_indices.clear();
    }

    pub fn start_invariant(&mut self) {
        self.use_guard.is_in_invariant = true;
        self.prepare_open_pages(self.current);
        self.hide_guarded_pages();
    }

    pub fn finish_invariant(&mut self) {
        self.use_guard.is_in_invariant = false;
        while let Some(index) = self.hidden_indices.pop() {
            if !self.pages[index].is_open() {
                self.load_page(index);
            }
        }
    }
}
