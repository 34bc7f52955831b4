//! Decides which processes get a relocated copy of a section, and which use its linked address.
//!
//! Hosts get a copy, so their switches cost nothing. Test code uses the linked address, where the pager sees its accesses:
//!
//! - The test's process, for the invariants and filters.
//! - A client, for a static of the workspace, until a client of the same type has written to it. That shows that such
//!   clients are meant to have their own value.
//!
//! Those pages are loaded *on demand*: one keeps the value of its resident process while processes with a copy run.

use super::page::{PageState, Restriction};
use super::pager::{Pager, remove_index};
use super::rules::get_class;
use crate::memory::address_space::{SMALL_STATICS, is_zero};
use crate::memory::heaps::{HeapKind, get_selected_heap, is_memory_counted, with_side_heap};
use relaysim_format::{ClientType, ProcessSlot, ThreadSlot};
use std::collections::BTreeMap;
use std::rc::Rc;

/// A larger page is closed for the next process, which may not use it, instead of being exchanged.
const MAX_EXCHANGED_BYTES: usize = 512;

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Process {
    is_live: bool,
    /// An entry of its table is the linked address of a section that is not fixed.
    uses_linked_address: bool,
    /// An index into `Relocation::written_sections`.
    client_type: Option<u16>,
    /// That of its entry of `Relocation::inspection_tables`, or 0.
    inspection_table_address: usize,
    /// What an inspection of this process prefetches.
    later_inspection: InspectionTarget,
}

#[derive(Clone, Copy, Default)]
pub(super) struct InspectionTarget {
    pub thread: ThreadSlot,
    pub process: ProcessSlot,
    pub table_address: usize,
}

#[derive(Default)]
pub(super) struct Relocation {
    processes: Vec<Process>,
    client_types: BTreeMap<ClientType, usize>,
    /// By client type and section: whether such a client has written to the section, or to one that it points to.
    written_sections: Vec<Vec<bool>>,
    /// The sections whose use by a client is checked, and those that point to one.
    is_checked: Vec<bool>,
    /// The on-demand pages that are open.
    pub open_indices: Vec<usize>,
    /// The open pages that hold the relocated copy of the current process, which has got a linked address from another.
    borrowed_indices: Vec<usize>,
    /// The pages that test code has used, and that no process has modified yet. A switch compares the relocated copy.
    compared_indices: Vec<usize>,
    /// The process for which the open pages have the right values and protections.
    pub prepared_process: Option<ProcessSlot>,
    /// An open page can have the first modification of its resident process.
    may_have_new_modification: bool,
    /// The entries that the running log statement has filled, although a later use could give them another address.
    provisional_entries: Vec<(ProcessSlot, usize)>,
    /// The table that `with_host` has for each client. What only that has used stays unresolved in the client's own.
    inspection_tables: Vec<Box<[usize]>>,
    /// The process before the latest switch.
    previous_process: ProcessSlot,
}

impl Relocation {
    /// Whether a switch has more to do than to select a table.
    #[inline(always)]
    pub fn is_active(&self) -> bool {
        !(self.open_indices.is_empty() && self.compared_indices.is_empty())
    }

    #[inline(always)]
    pub fn record_switch(&mut self, outgoing: ProcessSlot) {
        self.previous_process = outgoing;
    }

    #[inline]
    fn get_process(&self, process: ProcessSlot) -> Process {
        self.processes.get(process.0 as usize).copied().unwrap_or_default()
    }

    /// Makes `current` the `later_inspection` of `earlier`. Returns that of `current`.
    #[inline(always)]
    pub fn link_inspections(&mut self, earlier: ProcessSlot, current: InspectionTarget) -> InspectionTarget {
        if let Some(earlier) = self.processes.get_mut(earlier.0 as usize) {
            earlier.later_inspection = current;
        }
        self.get_process(current.process).later_inspection
    }

    #[inline(always)]
    pub fn prefetch_record(&self, process: ProcessSlot) {
        relaysim_prefetch::prefetch_lines(self.processes.as_ptr().wrapping_add(process.0 as usize), 1);
    }

    fn edit_process(&mut self, process: ProcessSlot) -> &mut Process {
        with_side_heap(|| self.processes.resize(self.processes.len().max(process.0 as usize + 1), Process::default()));
        &mut self.processes[process.0 as usize]
    }
}

fn is_in_print_scope() -> bool {
    get_selected_heap() == HeapKind::Side && is_memory_counted()
}

impl Pager {
    /// Ends the set-up. A section stays fixed if `is_page_fixed` for one of its pages, or if hosts may have its address.
    pub fn relocate_sections(&mut self, is_page_fixed: &[bool]) {
        let mut pending_indices = Vec::from_iter((0..self.copies.sections.len()).filter(|&index| {
            let section = &self.copies.sections[index];
            let pages = &self.pages[section.page_indices.clone()];
            // The set-up function uses the variables of std and the like only as a side effect.
            let is_reachable = self.copies.get_entry(ProcessSlot::TEST, index) != 0
                && pages.first().is_none_or(|page| get_class(page).is_declarable())
                && (section.description.is_address_taken || pages.iter().any(|page| page.state != PageState::Initial));
            is_reachable || is_page_fixed[section.page_indices.clone()].contains(&true)
        }));
        while let Some(index) = pending_indices.pop() {
            let section = &mut self.copies.sections[index];
            if !std::mem::replace(&mut section.is_fixed, true) {
                let description = section.description;
                pending_indices.extend(description.pointers.iter().map(|&(_, target)| target));
                self.copies.set_entry(ProcessSlot::TEST, index, description.address);
            }
        }
        self.close_relocated_pages();
        self.copies.create_template(&self.pages);
        self.relocation.is_checked = Vec::from_iter(self.copies.sections.iter().map(|section| {
            let mut pages = self.pages[section.page_indices.clone()].iter();
            !section.is_fixed
                && section.description.pointers.is_empty()
                && pages.any(|page| page.restriction == Restriction::UseByInvariantOrClient)
        }));
        self.copies.mark_sources(&mut self.relocation.is_checked);
        self.relocation.edit_process(ProcessSlot::TEST).uses_linked_address = true;
    }

    /// Makes the pages of the sections that are not fixed inaccessible, with one system call for adjacent ones.
    fn close_relocated_pages(&mut self) {
        let (mut ranges, mut zeros) = (Vec::<std::ops::Range<usize>>::new(), BTreeMap::<_, Rc<[u8]>>::new());
        for section_index in 0..self.copies.sections.len() {
            let section = &self.copies.sections[section_index];
            let (indices, description) = (section.page_indices.clone(), section.description);
            // Reading a page costs a fault. std has modified only its own variables before the run.
            let is_zeroed =
                description.is_zeroed && indices.clone().all(|index| get_class(&self.pages[index]).is_declarable());
            for index in if section.is_fixed { 0..0 } else { indices } {
                if self.pages[index].is_open() {
                    self.close_page(index, PageState::Closed);
                }
                let page = &mut self.pages[index];
                if page.initial.is_empty() {
                    page.initial = match is_zeroed || is_zero(page.read_memory()) {
                        true => zeros.entry(page.range.len()).or_insert_with_key(|&size| vec![0; size].into()).clone(),
                        false => page.read_memory().into(),
                    };
                }
                (page.state, page.section_index) = (PageState::Closed, Some(section_index));
                let end = page.range.end.next_multiple_of(self.table.page_size);
                match ranges.last_mut().filter(|range| range.end == page.range.start) {
                    Some(range) => range.end = end,
                    None => ranges.push(page.range.start..end),
                }
            }
        }
        ranges.iter().for_each(|range| super::page::protect_range(range, libc::PROT_NONE));
    }

    pub fn create_process(&mut self, process: ProcessSlot) {
        self.copies.create_process(process);
        *self.relocation.edit_process(process) = Process { is_live: true, ..Process::default() };
    }

    /// Returns the index of the type of `process`, if it is a client.
    #[inline]
    pub fn get_client_type(&self, process: ProcessSlot) -> Option<usize> {
        self.relocation.get_process(process).client_type.map(usize::from)
    }

    /// Makes the current process, which has just started, a client of `client_type`. Returns the index of that.
    pub fn set_client_type(&mut self, client_type: ClientType) -> usize {
        let (relocation, process) = (&mut self.relocation, self.current);
        let type_index = *relocation.client_types.entry(client_type).or_insert_with(|| {
            relocation.written_sections.push(vec![false; self.copies.sections.len()]);
            relocation.written_sections.len() - 1
        });
        relocation.edit_process(process).client_type =
            Some(u16::try_from(type_index).expect("a test has fewer than 65,536 types of client futures"));
        for position in 0..self.copies.eager_indices.len() {
            let index = self.copies.eager_indices[position];
            let mut pages = self.pages[self.copies.sections[index].page_indices.clone()].iter();
            // An allocator or a constructor can have used its copy already.
            if relocation.is_checked[index]
                && !relocation.written_sections[type_index][index]
                && pages.all(|page| self.copies.list_changes(process, index, page).next().is_none())
            {
                self.copies.set_entry(process, index, 0);
            }
        }
        type_index
    }

    /// Fills the entry of the section `index` in the selected table.
    pub fn resolve_section(&mut self, index: usize) {
        let process = self.current;
        if self.use_guard.is_inspecting && self.relocation.get_process(process).client_type.is_some() {
            // Relocated copies serve the inspection, so that it causes no fault.
            let own_entries = with_side_heap(|| self.copies.get_table(process).to_vec());
            self.resolve_entry(index, true);
            let inspection_table = &mut self.relocation.inspection_tables[process.0 as usize];
            for (index, own_entry) in own_entries.into_iter().enumerate() {
                if let entry @ 1.. = self.copies.get_entry(process, index) {
                    inspection_table[index] = entry;
                    // The pager serves a section whose region has no room.
                    if self.relocation.is_checked[index] && self.copies.find_copy(process, index).is_some() {
                        self.copies.set_entry(process, index, own_entry);
                    }
                }
            }
        } else if self.copies.get_entry(process, index) == 0 {
            self.resolve_entry(index, false);
            // Its entries and the pointers that they lead to can differ from the new ones.
            let inspection_table = self.relocation.inspection_tables.get_mut(process.0 as usize);
            for (index, entry) in inspection_table.into_iter().flatten().enumerate() {
                if self.copies.get_entry(process, index) != 0
                    || !self.copies.sections[index].description.pointers.is_empty()
                {
                    *entry = 0;
                }
            }
        }
        self.prepare_open_pages(process);
    }

    /// Whether `with_host` has modified the current client's relocated copy of the section `index`. Its entry is then filled.
    fn adopt_inspected_copy(&mut self, index: usize) -> bool {
        let (process, section) = (self.current, &self.copies.sections[index]);
        let inspection_table = self.relocation.inspection_tables.get(process.0 as usize);
        let Some(&entry @ 1..) = inspection_table.and_then(|table| table.get(index)) else { return false };
        let mut pages = self.pages[section.page_indices.clone()].iter();
        self.copies.set_entry(process, index, entry);
        let is_modified = pages.any(|page| self.copies.list_changes(process, index, page).next().is_some());
        self.copies.set_entry(process, index, if is_modified { entry } else { 0 });
        is_modified
    }

    /// If `is_group_written`, clients of this type write to another target of the section that points to this one.
    fn resolve_entry(&mut self, index: usize, is_group_written: bool) {
        let (process, description) = (self.current, self.copies.sections[index].description);
        if self.copies.get_entry(process, index) != 0
            || description.pointers.is_empty() && self.adopt_inspected_copy(index)
        {
            return;
        }
        let client_type = self.get_client_type(process).filter(|_| self.relocation.is_checked[index]);
        let is_checked =
            !is_group_written && client_type.is_some_and(|row| !self.relocation.written_sections[row][index]);
        let is_test = process == ProcessSlot::TEST;
        if (is_test || is_checked) && is_in_print_scope() {
            self.relocation.provisional_entries.push((process, index));
        }
        let is_linked = is_test || is_checked && description.pointers.is_empty();
        let is_relocated = !is_linked && self.copies.add_copy(process, index, &self.pages);
        if !is_relocated {
            self.copies.set_entry(process, index, description.address);
            self.relocation.edit_process(process).uses_linked_address = true;
            self.relocation.prepared_process = None;
        }
        for &(_, target) in &description.pointers {
            self.resolve_entry(target, is_group_written || client_type.is_some() && !is_checked);
        }
        if is_relocated {
            self.copies.relocate_pointers(process, index);
        }
    }

    /// Empties the entries that the log statement which ends now has filled.
    pub fn revert_provisional_entries(&mut self) {
        while let Some((process, index)) = self.relocation.provisional_entries.pop() {
            self.copies.set_entry(process, index, 0);
        }
    }

    /// Records that the client `process` has written to the page `index`, and so to its whole variable.
    pub fn record_client_write(&mut self, index: usize, process: ProcessSlot) {
        self.use_guard.record_client_use(index, process, true);
        let (Some(type_index), Some(section_index)) = (self.get_client_type(process), self.pages[index].section_index)
        else {
            return;
        };
        let is_written = &mut self.relocation.written_sections[type_index];
        if is_written[section_index] || get_selected_heap() == HeapKind::Side {
            return;
        }
        // The optimizer can split a variable into several sections.
        let name = &self.pages[index].symbols[0].name;
        let pages = self.pages.iter().filter(|page| page.symbols.first().is_some_and(|symbol| symbol.name == *name));
        pages.filter_map(|page| page.section_index).for_each(|section_index| is_written[section_index] = true);
        self.copies.mark_sources(is_written);
        // This saves each of the other clients a trap.
        if self.copies.eager_indices.binary_search(&section_index).is_ok() {
            for (slot, other) in (0..).map(ProcessSlot).zip(&self.relocation.processes) {
                if other.client_type.map(usize::from) == Some(type_index)
                    && self.copies.get_entry(slot, section_index) == 0
                {
                    self.copies.add_copy(slot, section_index, &[]);
                }
            }
        }
    }

    /// Precedes the handling of a fault in the on-demand page `index` of the section `section_index`.
    pub fn prepare_fault(&mut self, index: usize, section_index: usize) {
        // The address can come from another process.
        self.resolve_section(section_index);
        self.relocation.may_have_new_modification = true;
        // The next use by such code must fault again.
        let is_unchecked = self.use_guard.is_inspecting || self.current == ProcessSlot::TEST;
        self.relocation.prepared_process.take_if(|&mut process| is_unchecked || process != self.current);
        if self.pages[index].is_open() && self.pages[index].resident != self.current {
            self.close_page(index, PageState::Closed);
        }
        let page = &mut self.pages[index];
        if page.state != PageState::Closed {
            return;
        }
        if let Some(copy) = self.copies.locate_page(self.current, section_index, page) {
            // SAFETY: the copy is mapped, and the code that can use it is interrupted.
            with_side_heap(|| page.set_copy(self.current, unsafe { &*copy }.into()));
            with_side_heap(|| self.relocation.borrowed_indices.push(index));
        } else if page.can_be_guarded() && !page.is_compared && get_selected_heap() == HeapKind::Run {
            page.is_compared = true;
            self.merge_live_changes(index);
            with_side_heap(|| {
                self.relocation.compared_indices.extend((!self.pages[index].is_modified_by_host).then_some(index))
            });
        }
    }

    /// Records what the live processes have changed in their relocated copies of the page `index`.
    pub fn merge_live_changes(&mut self, index: usize) {
        for slot in 0..self.relocation.processes.len() {
            if self.relocation.processes[slot].is_live {
                self.merge_changes(index, ProcessSlot(slot as u32));
            }
        }
    }

    fn merge_changes(&mut self, index: usize, process: ProcessSlot) {
        let page = &self.pages[index];
        let Some(section_index) = page.section_index else { return };
        if self.copies.list_changes(process, section_index, page).next().is_some() {
            with_side_heap(|| {
                let changes = Vec::from_iter(self.copies.list_changes(process, section_index, &self.pages[index]));
                self.pages[index].merge_changes(changes);
            });
            self.pages[index].is_modified_by_host = true;
            self.relocation.prepared_process = None;
        }
    }

    /// Records the modifications of the current process, which ends or stops running.
    pub fn save_on_demand_pages(&mut self) {
        while let Some(index) = self.relocation.borrowed_indices.pop() {
            self.return_borrowed_page(index);
        }
        if self.relocation.may_have_new_modification && self.relocation.get_process(self.current).uses_linked_address {
            self.relocation.may_have_new_modification = false;
            for position in 0..self.relocation.open_indices.len() {
                let index = self.relocation.open_indices[position];
                if self.pages[index].can_get_first_modification() && self.pages[index].resident == self.current {
                    self.save_page(index);
                }
                self.relocation.may_have_new_modification |= self.pages[index].can_get_first_modification();
            }
        }
        if !self.relocation.compared_indices.is_empty() && get_selected_heap() == HeapKind::Run {
            for position in (0..self.relocation.compared_indices.len()).rev() {
                let index = self.relocation.compared_indices[position];
                self.merge_changes(index, self.current);
                if self.pages[index].is_modified_by_host {
                    self.relocation.compared_indices.swap_remove(position);
                }
            }
        }
    }

    #[cold]
    fn return_borrowed_page(&mut self, index: usize) {
        let page = &mut self.pages[index];
        let copy = page.section_index.and_then(|section| self.copies.locate_page(self.current, section, page));
        if let Some(copy) = copy.filter(|_| page.is_open()) {
            // SAFETY: the copy is mapped, and no code under test runs.
            let bytes = unsafe { &mut *copy }.iter_mut().zip(page.read_memory()).zip(&**page.get_copy(self.current));
            // The process can have written to both addresses.
            bytes.filter(|&((_, new), old)| new != old).for_each(|((byte, &new), _)| *byte = new);
        }
        page.reset_copy(self.current);
        self.discard_page(index);
    }

    /// Closes the on-demand page `index` without saving it.
    fn discard_page(&mut self, index: usize) {
        self.pages[index].set_state(PageState::Closed);
        remove_index(&mut self.relocation.open_indices, index);
    }

    /// Gives each open page that `process` can address its value, or closes it if the next use must fault.
    #[inline]
    pub fn prepare_open_pages(&mut self, process: ProcessSlot) {
        if self.relocation.get_process(process).uses_linked_address && self.relocation.prepared_process != Some(process)
        {
            self.exchange_on_demand_pages(process);
        }
    }

    #[inline(never)]
    fn exchange_on_demand_pages(&mut self, process: ProcessSlot) {
        let is_inspected = self.use_guard.is_in_invariant && process != ProcessSlot::TEST;
        for position in (0..self.relocation.open_indices.len()).rev() {
            let index = self.relocation.open_indices[position];
            let (resident, section_index) = (self.pages[index].resident, self.pages[index].section_index);
            if !section_index.is_some_and(|section| self.copies.uses_linked_address(process, section)) {
                continue;
            }
            if resident != process {
                self.save_page(index);
            }
            let page = &mut self.pages[index];
            let is_watched = page.state == PageState::Watched;
            let must_trap = !is_inspected && page.is_guarded() && self.use_guard.must_trap(page, index, process);
            let needs_closing = match resident == process {
                true => must_trap && !is_watched,
                false => {
                    must_trap
                        || is_watched
                        || page.range.len() > MAX_EXCHANGED_BYTES && !page.has_equal_copies(resident, process)
                }
            };
            if needs_closing {
                self.close_page(index, PageState::Closed);
            } else if resident != process {
                page.exchange_copy(resident, process);
                (page.resident, self.relocation.may_have_new_modification) = (process, true);
            }
        }
        self.relocation.prepared_process = (!is_inspected).then_some(process);
    }

    /// Follows the switch to a process for `with_host`. An address that the caller has taken then leads to its copy too.
    #[inline(always)]
    pub fn start_inspection(&mut self) {
        self.use_guard.is_inspecting = true;
        if let Process { client_type: Some(_), inspection_table_address: address, .. } =
            self.relocation.get_process(self.current)
        {
            // SAFETY: the table is freed after the process, and a switch selects another.
            unsafe { super::stubs::select_table(if address == 0 { self.create_inspection_table() } else { address }) };
        }
        if !self.relocation.open_indices.is_empty() {
            self.close_caller_pages();
        }
    }

    /// Returns its address.
    #[cold]
    fn create_inspection_table(&mut self) -> usize {
        let (tables, slot) = (&mut self.relocation.inspection_tables, self.current.0 as usize);
        with_side_heap(|| {
            tables.resize(tables.len().max(slot + 1), Box::default());
            tables[slot] = vec![0; self.copies.sections.len()].into();
        });
        self.relocation.processes[slot].inspection_table_address = tables[slot].as_ptr().expose_provenance();
        self.relocation.processes[slot].inspection_table_address
    }

    #[inline(never)]
    fn close_caller_pages(&mut self) {
        let caller = self.relocation.previous_process;
        if !self.relocation.get_process(caller).uses_linked_address {
            return;
        }
        for position in (0..self.relocation.open_indices.len()).rev() {
            let index = self.relocation.open_indices[position];
            let page = &self.pages[index];
            if page.resident == caller && page.is_guarded() {
                self.close_page(index, PageState::Closed);
            }
        }
    }

    /// Records what the current process, which ends, has left in its relocated copies.
    pub fn merge_final_changes(&mut self) {
        for section_index in 0..self.copies.sections.len() {
            if self.copies.find_copy(self.current, section_index).is_some() {
                for index in self.copies.sections[section_index].page_indices.clone() {
                    if self.pages[index].can_be_guarded() && !self.pages[index].is_modified_by_host {
                        self.merge_changes(index, self.current);
                    }
                }
            }
        }
    }

    /// Forgets `process`, which must not be the current one.
    pub fn free_relocated_process(&mut self, process: ProcessSlot) {
        // The next process in this slot must clear every copy that has been in use.
        let inspection_table = self.relocation.inspection_tables.get_mut(process.0 as usize).map(std::mem::take);
        for (index, &entry) in
            inspection_table.iter().flatten().enumerate().filter(|&(_, &entry)| entry >= SMALL_STATICS.start)
        {
            self.copies.set_entry(process, index, entry);
        }
        if std::mem::take(self.relocation.edit_process(process)).uses_linked_address {
            for position in (0..self.relocation.open_indices.len()).rev() {
                let index = self.relocation.open_indices[position];
                if self.pages[index].resident == process {
                    self.discard_page(index);
                }
            }
            self.relocation.prepared_process = None;
        }
    }
}
