//! Detects that a client, a filter or a monitor has used its own copy of a static that another shard has modified.
//!
//! Each shard publishes what its processes have done when it stops. That round depends only on the run, but the order of the
//! read and the modification is lost, so the result is a usage error and no verdict.

use super::State;
use super::page::Restriction;
use crate::memory::address_space::{STATIC_USE_TABLE, map_shared_range};
use crate::sys::stdio::abandon_attempt;
use relaysim_format::{Failure, FailureKind, ProcessSlot};
use std::collections::BTreeSet;

/// The bits of a shard's byte for a page. A lazy static has those of `lazy_guard` in the byte of its first page.
const READ_BIT: u8 = 1;
const MODIFIED_BIT: u8 = 2;
const LAZY_READ_BIT: u8 = 4;
const LAZY_FILLED_BIT: u8 = 8;
const CHECK_USE_BIT: u8 = 16;
/// A host or a check has modified a page that a check must not use then.
const GUARDED_BIT: u8 = 32;

impl State {
    /// Maps the table that the shards inherit. Only a relocated static shows a client's read.
    pub(super) fn map_use_table(&mut self, shard_count: usize) {
        if !self.table.relocatable_sections.is_empty() {
            let size = (self.pager.pages.len() * shard_count).min(STATIC_USE_TABLE.len());
            map_shared_range(STATIC_USE_TABLE.start..STATIC_USE_TABLE.start + size)
                .unwrap_or_else(|error| abandon_attempt("map the uses of statics", &error));
            self.shard_count = shard_count;
        }
    }

    fn locate_entry(&self, page_index: usize, shard_index: usize) -> *mut u8 {
        let address = STATIC_USE_TABLE.start + page_index * self.shard_count + shard_index;
        assert!(shard_index < self.shard_count && STATIC_USE_TABLE.contains(&address));
        address as *mut u8
    }

    /// Call it on the side heap.
    pub(super) fn publish_uses(&mut self, shard_index: usize) {
        if self.shard_count == 0 {
            return;
        }
        self.pager.save_on_demand_pages();
        for index in 0..self.pager.pages.len() {
            if self.pager.pages[index].can_be_guarded() && !self.pager.pages[index].is_modified_by_host {
                self.pager.merge_live_changes(index);
            }
        }
        let guardable_pages = self.pager.pages.iter().enumerate().filter(|(_, page)| page.can_be_guarded());
        let check_entries = guardable_pages.clone().map(|(index, page)| {
            let is_modified_by_check = page.is_used_by_check && self.pager.is_modified(index, ProcessSlot::TEST);
            let is_guarded = page.is_modified_by_host || is_modified_by_check;
            (index, u8::from(page.is_used_by_check) * CHECK_USE_BIT + u8::from(is_guarded) * GUARDED_BIT)
        });
        let pages = guardable_pages.filter(|(_, page)| page.restriction == Restriction::UseByInvariantOrClient);
        let modified_pages = pages.clone().filter(|(_, page)| page.is_modified_by_host);
        // The shard's own rule covers a variable that it has modified.
        let modified_names = BTreeSet::from_iter(modified_pages.clone().map(|(_, page)| &page.symbols[0].name));
        let read_pages =
            pages.filter(|(_, page)| page.is_used_by_client && !modified_names.contains(&page.symbols[0].name));
        let [read_addresses, filled_addresses] = self.list_lazy_uses();
        let find_page = |address| self.pager.find_page(address).expect("a lazy static is in a paged section");
        let entries = (read_pages.map(|(index, _)| (index, READ_BIT)))
            .chain(modified_pages.map(|(index, _)| (index, MODIFIED_BIT)))
            .chain(read_addresses.into_iter().map(|address| (find_page(address), LAZY_READ_BIT)))
            .chain(filled_addresses.into_iter().map(|address| (find_page(address), LAZY_FILLED_BIT)))
            .chain(check_entries.filter(|&(_, bits)| bits != 0));
        for (index, bit) in entries {
            // SAFETY: the entry is mapped, and only this shard writes it.
            unsafe { *self.locate_entry(index, shard_index) |= bit };
        }
    }

    /// Names a variable for which one shard has set `use_bit`, and another has set `modification_bit`.
    fn find_conflict(&self, use_bit: u8, modification_bit: u8) -> Option<&str> {
        let is_conflict = |&index: &usize| {
            // SAFETY: the entry is mapped, and its writer has exited.
            let has_bit = move |shard, bit| unsafe { self.locate_entry(index, shard).read_volatile() } & bit != 0;
            let list_shards = |bit| (0..self.shard_count).filter(move |&shard| has_bit(shard, bit));
            list_shards(use_bit).any(|user| list_shards(modification_bit).any(|writer| writer != user))
        };
        Some(&self.pager.pages[(0..self.pager.pages.len()).find(is_conflict)?].symbols[0].name)
    }

    /// Call it once every shard has published its uses.
    pub(super) fn find_read_across_shards(&self) -> Option<Failure> {
        let (message, help) = if let Some(name) = self.find_conflict(CHECK_USE_BIT, GUARDED_BIT) {
            (
                format!(
                    "a packet filter or a monitor used the test's copy of {name}, which another shard has modified"
                ),
                format!(
                    "keep the state of a filter in its closure, with one filter per sender; for a constant, call \
                     sim.share_statics({name:?}) and use it once in the set-up function; or run without --shards"
                ),
            )
        } else {
            let name = self.find_conflict(READ_BIT, MODIFIED_BIT);
            let name = name.or_else(|| self.find_conflict(LAZY_READ_BIT, LAZY_FILLED_BIT))?;
            (
                format!("a client read its own copy of {name}, which a process of another shard has modified"),
                format!(
                    "call sim.isolate_statics({name:?}) if the client is meant to read its own copy, \
                     or run without --shards"
                ),
            )
        };
        Some(Failure::new(FailureKind::SharedState, message).with_help(help))
    }
}
