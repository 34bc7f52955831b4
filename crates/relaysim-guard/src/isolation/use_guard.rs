//! Detects that an invariant, a packet filter or a client uses its own copy of a static that a host has modified.
//!
//! Only a closed page shows a use. Closing one that hosts use all the time takes microseconds, so a long run does that
//! at only some of the switches to a client, and in only some checks for a sampled page. That never depends on time
//! or on logging.

use super::page::{Page, Restriction};
use crate::memory::heaps::with_side_heap;
use libc::mcontext_t;
use relaysim_format::ProcessSlot;
use std::collections::BTreeMap;

/// The open pages that can be closed for invariants, and again for clients, before [`SWITCHES_PER_CLOSING`] applies.
const INITIAL_CLOSING_COUNT: u64 = 1 << 14;
const SWITCHES_PER_CLOSING: u64 = 1024;
/// The closings for one client that are not counted, so that one which mostly sleeps is always guarded.
const FREE_CLIENT_CLOSING_COUNT: u64 = 64;

#[derive(Default)]
struct Client {
    closing_count: u64,
    /// Whether it has written to each page that it is known to have used.
    used_pages: BTreeMap<usize, bool>,
    /// The addresses of the locks that it has acquired in the other pages.
    #[cfg(target_arch = "x86_64")]
    lock_addresses: std::collections::BTreeSet<usize>,
}

#[derive(Default)]
pub(super) struct UseGuard {
    /// By process.
    clients: Vec<Option<Client>>,
    /// During an invariant, whether sampled pages are closed for it too.
    closes_sampled_pages: Option<bool>,
    invariant_closing_count: u64,
    client_closing_count: u64,
    /// The current process was selected by `with_host`.
    pub is_inspecting: bool,
}

fn get_max_closing_count(switch_count: u64) -> u64 {
    INITIAL_CLOSING_COUNT + switch_count / SWITCHES_PER_CLOSING
}

impl UseGuard {
    pub fn start_invariant(&mut self, switch_count: u64) {
        self.closes_sampled_pages = Some(self.invariant_closing_count < get_max_closing_count(switch_count));
    }

    pub fn finish_invariant(&mut self) {
        self.closes_sampled_pages = None;
    }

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

    /// Returns whether the open and guarded `page` at `index` must be closed before `process` runs.
    pub fn request_closing(&mut self, page: &Page, index: usize, process: ProcessSlot, switch_count: u64) -> bool {
        if let Some(closes_sampled_pages) = self.closes_sampled_pages {
            let is_closed = process == ProcessSlot::TEST && (closes_sampled_pages || !page.is_sampled);
            self.invariant_closing_count += u64::from(is_closed && page.is_sampled);
            return is_closed;
        }
        if self.is_reader(index, process) {
            return true;
        }
        if page.restriction == Restriction::UseByInvariantOrClient
            && let Some(Some(client)) = self.clients.get_mut(process.0 as usize)
            && let is_counted = client.closing_count >= FREE_CLIENT_CLOSING_COUNT
            && (!is_counted || self.client_closing_count < get_max_closing_count(switch_count))
            && !client.used_pages.contains_key(&index)
        {
            client.closing_count += 1;
            self.client_closing_count += u64::from(is_counted);
            return true;
        }
        false
    }

    /// Records that `process` uses `page`, which is at `index`. Returns whether that is an invariant's use of the wrong copy.
    pub fn record_use(&mut self, page: &mut Page, index: usize, process: ProcessSlot) -> bool {
        if !page.is_guarded() {
            return false;
        }
        if self.closes_sampled_pages.is_some() {
            page.is_sampled = true;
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
