//! One page of one variable, and each process's copy of it.

use crate::memory::heaps::with_side_heap;
use crate::sys::kernel::call_kernel;
use crate::sys::stdio::abandon_attempt;
use relaysim_format::{ProcessSlot, StaticSymbol};
use std::ffi::c_int;
use std::ops::Range;
use std::rc::Rc;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PageState {
    /// Read-only. Every process has the initial value.
    Initial,
    /// Inaccessible. The next access loads the copy of the current process.
    Closed,
    /// Read-only, and equal to the copy of the current process.
    Readable,
    /// Holds the value of the current process, which may be newer than its copy.
    Writable,
    /// As `Writable`, but read-only, because the current process is a client whose first write must be recorded.
    Watched,
    /// Writable, with one value for all processes.
    Shared,
}

/// A use of the page that ends the run as `shared_static`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Restriction {
    None,
    Modification,
    ModificationByHost,
    UseByHost,
    /// Applies once a host has modified the page.
    UseByInvariant,
    /// As `UseByInvariant`, and also for a client that never writes to its copy.
    UseByInvariantOrClient,
}

pub(super) struct Page {
    /// The bytes that variables occupy.
    pub range: Range<usize>,
    pub state: PageState,
    pub restriction: Restriction,
    /// False for a variable outside the paged sections, which is always `Writable` or `Shared`.
    pub is_protectable: bool,
    /// The switch count at which the page is, or was, closed.
    pub lease_end: u64,
    /// Grows while the page is used soon after each lease.
    pub lease_factor: u64,
    /// By process. The others have `initial`. Equal copies are usually one allocation, so that no switch copies them.
    copies: Vec<Rc<[u8]>>,
    /// Empty while the state has always been `Initial`.
    pub initial: Rc<[u8]>,
    /// For `UseByInvariantOrClient`, `initial` with the first modification of each process applied.
    merged_changes: Vec<u8>,
    /// The process that last got a copy of its own.
    latest_writer: ProcessSlot,
    pub is_modified_by_host: bool,
    /// The page is loaded on demand, because hosts have relocated copies of this section.
    pub section_index: Option<usize>,
    /// The process whose value an open on-demand page holds.
    pub resident: ProcessSlot,
    /// The relocated copies have been compared with `initial`, and are at each switch until one differs.
    pub is_compared: bool,
    /// It has been opened.
    pub is_used: bool,
    /// A client has opened it outside `with_host`.
    pub is_used_by_client: bool,
    /// A filter or a monitor has caused a fault in it.
    pub is_used_by_check: bool,
    /// The variables that overlap `range`.
    pub symbols: &'static [StaticSymbol],
}

pub(super) fn protect_range(range: &Range<usize>, protection: c_int) {
    // SAFETY: the range holds only isolated variables, and the handler of `SIGSEGV` resumes any access to them.
    let result = unsafe { call_kernel(libc::SYS_mprotect, [range.start, range.len(), protection as usize]) };
    result.unwrap_or_else(|error| abandon_attempt("protect a static", &error));
    #[cfg(target_arch = "x86_64")]
    crate::memory::code_pages::clear_verification(range);
}

impl Page {
    pub fn new(range: Range<usize>, symbols: &'static [StaticSymbol], is_protectable: bool) -> Self {
        Self {
            range,
            state: PageState::Initial,
            restriction: Restriction::None,
            is_protectable,
            lease_end: 0,
            lease_factor: 0,
            copies: Vec::new(),
            initial: Rc::default(),
            merged_changes: Vec::new(),
            latest_writer: ProcessSlot::TEST,
            is_modified_by_host: false,
            section_index: None,
            resident: ProcessSlot::TEST,
            is_compared: false,
            is_used: false,
            is_used_by_client: false,
            is_used_by_check: false,
            symbols,
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, PageState::Readable | PageState::Writable | PageState::Watched)
    }

    #[inline]
    fn can_change(&self) -> bool {
        matches!(self.state, PageState::Writable | PageState::Watched)
    }

    /// Whether a process has left the bytes at `addresses` changed, either at its first modification or now.
    #[cfg(target_arch = "x86_64")]
    pub fn has_changed_bytes(&self, addresses: &Range<usize>) -> bool {
        let offsets = addresses.start.wrapping_sub(self.range.start)..addresses.end - self.range.start;
        let mut copies = self.copies.iter().map(|copy| &**copy).chain([&*self.merged_changes]);
        copies.any(|copy| copy.get(offsets.clone()).is_none_or(|bytes| *bytes != self.initial[offsets.clone()]))
    }

    /// Whether an invariant must not use the test's copy.
    #[inline]
    pub fn is_guarded(&self) -> bool {
        self.is_modified_by_host && self.can_be_guarded()
    }

    /// Whether a process has ever had a copy of its own.
    pub fn has_copy(&self) -> bool {
        !self.copies.is_empty()
    }

    #[inline]
    pub fn can_be_guarded(&self) -> bool {
        matches!(self.restriction, Restriction::UseByInvariant | Restriction::UseByInvariantOrClient)
    }

    /// The page must not be `Closed`.
    #[inline]
    pub fn read_memory(&self) -> &[u8] {
        // SAFETY: the range is mapped, and no code under test runs while the pages are borrowed.
        unsafe { std::slice::from_raw_parts(self.range.start as *const u8, self.range.len()) }
    }

    pub fn set_state(&mut self, state: PageState) {
        if self.initial.is_empty() {
            self.initial = with_side_heap(|| self.read_memory().into());
        }
        self.state = state;
        self.apply_protection();
    }

    #[inline]
    pub fn apply_protection(&self) {
        let protection = match self.state {
            PageState::Closed => libc::PROT_NONE,
            PageState::Initial | PageState::Readable | PageState::Watched => libc::PROT_READ,
            PageState::Writable | PageState::Shared => libc::PROT_READ | libc::PROT_WRITE,
        };
        if self.is_protectable {
            protect_range(&self.range, protection);
        }
    }

    #[inline]
    pub fn get_copy(&self, process: ProcessSlot) -> &Rc<[u8]> {
        self.copies.get(process.0 as usize).unwrap_or(&self.initial)
    }

    pub fn set_copy(&mut self, process: ProcessSlot, copy: Rc<[u8]>) {
        let index = process.0 as usize;
        with_side_heap(|| self.copies.resize(self.copies.len().max(index + 1), self.initial.clone()));
        self.copies[index] = copy;
    }

    pub fn reset_copy(&mut self, process: ProcessSlot) {
        if let Some(copy) = self.copies.get_mut(process.0 as usize) {
            *copy = self.initial.clone();
        }
    }

    /// Whether the memory has changed since the copy of `current` was saved.
    pub fn has_unsaved_change(&self, current: ProcessSlot) -> bool {
        self.can_change() && *self.read_memory() != **self.get_copy(current)
    }

    /// Returns the variable of an open page that a host has modified, if the current process has its initial value.
    pub fn find_unmodified_copy(&self) -> Option<&'static StaticSymbol> {
        let is_unmodified = self.is_open() && self.is_modified_by_host && *self.read_memory() == *self.initial;
        self.symbols.first().filter(|symbol| is_unmodified && symbol.class.is_declarable())
    }

    /// Makes the memory the value of every process. The page must be `Writable`.
    pub fn adopt_initial_value(&mut self) {
        self.initial = with_side_heap(|| self.read_memory().into());
        self.copies.clear();
    }

    /// Stores the memory as the copy of `process`. Returns whether that replaced a copy which others have too.
    #[inline]
    pub fn save_copy(&mut self, process: ProcessSlot) -> bool {
        if !self.can_change() {
            return false;
        }
        if let Some(copy) = self.copies.get_mut(process.0 as usize).and_then(Rc::get_mut) {
            // SAFETY: the page is accessible, and each copy has its length.
            unsafe { copy.as_mut_ptr().copy_from_nonoverlapping(self.range.start as *const u8, copy.len()) };
            return false;
        }
        let has_changed = self.has_unsaved_change(process);
        if has_changed {
            self.replace_copy(process);
        }
        has_changed
    }

    #[cold]
    fn replace_copy(&mut self, process: ProcessSlot) {
        let (memory, latest_copy) = (self.read_memory(), self.get_copy(self.latest_writer));
        let copy = if *memory == **latest_copy { latest_copy.clone() } else { with_side_heap(|| memory.into()) };
        self.latest_writer = process;
        if self.restriction == Restriction::UseByInvariantOrClient {
            let initial = self.initial.clone();
            self.merge_changes(copy.iter().copied().enumerate().filter(|&(offset, byte)| byte != initial[offset]));
        }
        self.set_copy(process, copy);
    }

    /// `changes` are the offsets and values of bytes that a process has modified.
    pub fn merge_changes(&mut self, changes: impl IntoIterator<Item = (usize, u8)>) {
        if self.merged_changes.is_empty() {
            self.merged_changes = with_side_heap(|| self.initial.to_vec());
        }
        changes.into_iter().for_each(|(offset, byte)| self.merged_changes[offset] = byte);
    }

    /// Whether the resident process of an on-demand page can modify it, and has not been seen to.
    #[inline]
    pub fn can_get_first_modification(&self) -> bool {
        self.can_change() && Rc::ptr_eq(self.get_copy(self.resident), &self.initial)
    }

    #[inline]
    pub fn has_equal_copies(&self, first: ProcessSlot, second: ProcessSlot) -> bool {
        Rc::ptr_eq(self.get_copy(first), self.get_copy(second))
    }

    /// The page must be `Writable`.
    #[inline]
    pub fn load_copy(&mut self, process: ProcessSlot) {
        let copy = self.get_copy(process);
        // SAFETY: the page is writable, each copy has its length, and its previous value has been saved.
        unsafe { copy.as_ptr().copy_to_nonoverlapping(self.range.start as *mut u8, copy.len()) };
    }

    /// Replaces the saved value of `outgoing` in an open page by that of `incoming`.
    #[inline]
    pub fn exchange_copy(&mut self, outgoing: ProcessSlot, incoming: ProcessSlot) {
        if !self.has_equal_copies(outgoing, incoming) {
            if self.state == PageState::Readable {
                self.set_state(PageState::Writable);
            }
            self.load_copy(incoming);
        }
    }

    /// Whether another process has the same copy as `process`.
    pub fn has_common_copy(&self, process: ProcessSlot) -> bool {
        Rc::strong_count(self.get_copy(process)) > 1 && !Rc::ptr_eq(self.get_copy(process), &self.initial)
    }
}
