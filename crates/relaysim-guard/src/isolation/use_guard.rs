//! Detects that an invariant, a packet filter or a client uses its own copy of a static that a host has modified.
//!
//! Only a closed page shows a use, so each page that such code may use wrongly is closed before it runs.

use super::page::{Page, Restriction};
use crate::memory::heaps::with_side_heap;
use libc::mcontext_t;
use relaysim_format::ProcessSlot;
use std::collections::BTreeMap;

#[derive(Default)]
struct Client {
    /// Whether it has written to each page that it is known to have used.
    used_pages: BTreeMap<usize, bool>,
    /// The addresses of the locks that it has acquired in the other pages.
    lock_addresses: std::collections::BTreeSet<usize>,
}

#[derive(Default)]
pub(super) struct UseGuard {
    /// By process.
    clients: Vec<Option<Client>>,
    /// An invariant or a packet filter is running.
    pub is_in_invariant: bool,
    /// The current process was selected by `with_host`.
    pub is_inspecting: bool,
}

impl UseGuard {
    pub fn add_client(&mut self, process: ProcessSlot) {
        let index = process.0 as usize;
        with_side_heap(|| self.clients.resize_with(self.clients.len().max(index + 1), || None));
        self.clients[index] = Some(Client::default());
    }

    /// If `process` is a client, returns the index of a guarded page whose variable it has used and never modified.
    pub fn end_process(&mut self, process: ProcessSlot, pages: &[Page]) -> Option<usize> {
        let Client { used_pages, .. } = self.clients.get_mut(process.0 as usize)?.take()?;
        let get_name = |index: usize| &pages[index].symbols[0].name;
        used_pages.keys().copied().find(|&index| {
            !used_pages
                .iter()
                .any(|(&other_index, &is_modified)| is_modified && get_name(other_index) == get_name(index))
        })
    }

    /// Whether the open and guarded `page` at `index`, which hosts use too, must be closed before `process` runs.
    pub fn must_close(&self, page: &Page, index: usize, process: ProcessSlot) -> bool {
        (process == ProcessSlot::TEST) == self.is_in_invariant && self.must_trap(page, index, process)
    }

    /// Whether a use of the guarded `page` at `index` by `process` can be a wrong one.
    pub fn must_trap(&self, page: &Page, index: usize, process: ProcessSlot) -> bool {
        let client = self.clients.get(process.0 as usize).and_then(Option::as_ref);
        process == ProcessSlot::TEST
            || page.restriction == Restriction::UseByInvariantOrClient
                && client.is_some_and(|client| client.used_pages.get(&index) != Some(&true))
    }

    /// Records that `process` uses `page`, which is at `index`. Returns whether that is an invariant's use of the wrong copy.
    pub fn record_use(&mut self, page: &Page, index: usize, process: ProcessSlot) -> bool {
        if !page.is_guarded() {
            return false;
        }
        if self.is_in_invariant {
            return process == ProcessSlot::TEST;
        }
        if page.restriction == Restriction::UseByInvariantOrClient && !self.is_inspecting {
            self.record_client_use(index, process, false);
        }
        false
    }

    /// Whether `process` is a running client that has used the page at `index` without writing to it.
    pub fn is_reader(&self, index: usize, process: ProcessSlot) -> bool {
        let client = self.clients.get(process.0 as usize).and_then(Option::as_ref);
        !self.is_inspecting && client.is_some_and(|client| client.used_pages.get(&index) == Some(&false))
    }

    /// Whether the client `process` has acquired a lock at `address`.
    pub fn is_lock(&self, process: ProcessSlot, address: usize) -> bool {
        let client = self.clients.get(process.0 as usize).and_then(Option::as_ref);
        client.is_some_and(|client| client.lock_addresses.contains(&address))
    }

    /// Permits the write of the client `process` to the watched `page`, if it acquires or releases a lock, as a read must.
    ///
    /// The locks of a page are the first words that the client writes, unless other processes keep data in them.
    #[cfg(target_arch = "x86_64")]
    pub fn permit_lock_operation(
        &mut self,
        page: &mut Page,
        process: ProcessSlot,
        address: usize,
        registers: &mut mcontext_t,
    ) -> bool {
        use super::page::PageState;
        /// A lock of tokio has two.
        const MAX_LOCK_WORD_COUNT: usize = 8;
        let Some(Some(client)) = self.clients.get_mut(process.0 as usize) else { return false };
        let store = crate::sys::store::Store::decode_instruction(registers);
        let is_lock = client.lock_addresses.contains(&address)
            || client.lock_addresses.range(page.range.clone()).count() < MAX_LOCK_WORD_COUNT
                && store.as_ref().is_some_and(|store| !page.has_changed_bytes(&store.range));
        if is_lock {
            with_side_heap(|| client.lock_addresses.insert(address));
            page.set_state(PageState::Writable);
            if let Some(store) = store.filter(|store| store.range.start == address && store.range.end <= page.range.end)
            {
                // SAFETY: the store is inside the page, which is writable.
                unsafe { store.execute_instruction() };
                page.set_state(PageState::Watched);
            }
        }
        is_lock
    }

    /// Acquiring a lock counts as a write.
    #[cfg(not(target_arch = "x86_64"))]
    pub fn permit_lock_operation(&mut self, _: &mut Page, _: ProcessSlot, _: usize, _: &mut mcontext_t) -> bool {
        false
    }

    pub fn record_client_use(&mut self, index: usize, process: ProcessSlot, is_modification: bool) {
        if let Some(Some(client)) = self.clients.get_mut(process.0 as usize) {
            with_side_heap(|| *client.used_pages.entry(index).or_default() |= is_modification);
        }
    }
}
