//! Raw access to the bytes of a static or thread-local variable, and of the heap.
#![allow(unsafe_code)]

use relaysim_model::StaticSymbol;
use std::ops::Range;
use std::sync::Once;
use xxhash_rust::xxh3::xxh3_64;

/// A variable of this executable.
pub struct StaticVariable {
    pub(super) symbol: StaticSymbol,
    address: *mut u8,
}

impl StaticVariable {
    /// Locates `symbol`. The address of a thread-local is relative to `thread_local_anchor`.
    ///
    /// # Safety
    /// `symbol` must describe writable memory that only the thread of the run uses, and on which the simulator
    /// does not depend. The panic hook and the environment must stay valid when their bytes are copied.
    pub unsafe fn new(symbol: StaticSymbol, thread_local_anchor: usize) -> Self {
        let base = if symbol.is_thread_local { thread_local_anchor } else { 0 };
        Self { address: std::ptr::with_exposed_provenance_mut(base.wrapping_add(symbol.address as usize)), symbol }
    }

    /// Whether the variable differs from its value in the executable.
    pub(super) fn is_modified(&self) -> bool {
        xxh3_64(self.read_bytes()) != self.symbol.initial_hash
    }

    /// The slice must be dropped before code under test runs again.
    #[inline]
    pub(super) fn read_bytes(&self) -> &[u8] {
        // SAFETY: as in `access_bytes`.
        unsafe { std::slice::from_raw_parts(self.address, self.symbol.size as usize) }
    }

    /// The slice must be dropped before code under test runs again.
    #[inline]
    pub(super) fn access_bytes(&mut self) -> &mut [u8] {
        // SAFETY: `new` guarantees the range, the loader initialized it, and no code under test runs while the world,
        // which owns `self`, is borrowed.
        unsafe { std::slice::from_raw_parts_mut(self.address, self.symbol.size as usize) }
    }
}

/// Detects a change of one word of a variable, cheaply enough to do so before each poll.
pub(super) struct ChangeDetector {
    address: *const usize,
    expected_word: usize,
}

impl Default for ChangeDetector {
    fn default() -> Self {
        Self { address: &0, expected_word: 0 }
    }
}

impl ChangeDetector {
    /// Returns a detector that always reports a change.
    pub(super) fn new_changed() -> Self {
        Self { expected_word: 1, ..Self::default() }
    }

    /// `variable` must hold a boxed trait object of size zero, so that its greatest word is the vtable's address.
    pub(super) fn from_vtable(variable: &StaticVariable) -> Self {
        let words = variable.read_bytes().as_chunks().0.iter().map(|&bytes| usize::from_ne_bytes(bytes));
        let (expected_word, index) = words.zip(0..).max().expect("a trait object has two words");
        Self { address: variable.address.cast::<usize>().wrapping_add(index), expected_word }
    }

    #[inline(always)]
    pub(super) fn has_changed(&self) -> bool {
        // SAFETY: the address is that of a constant, or inside a `StaticVariable`.
        unsafe { self.address.read_unaligned() != self.expected_word }
    }
}

/// Returns the bytes of a completed `Once`, which differ between versions of std.
pub(super) fn get_completed_once_bytes() -> [u8; size_of::<Once>()] {
    static COMPLETED: Once = Once::new();
    COMPLETED.call_once(|| {});
    // SAFETY: a `Once` is one integer or pointer, and nothing writes to a completed one.
    unsafe { std::mem::transmute_copy(&COMPLETED) }
}

/// Read access to the heap of the run.
pub struct HeapInspector {
    get_range: fn() -> Range<usize>,
    pub(super) find_block_size: fn(address: usize) -> Option<usize>,
}

impl HeapInspector {
    /// `find_block_size` returns the size, at least 16 bytes, of the block that starts at `address`, if it is known.
    ///
    /// # Safety
    /// `get_range` must return addresses that stay mapped, and that only the thread of the run uses.
    pub unsafe fn new(get_range: fn() -> Range<usize>, find_block_size: fn(address: usize) -> Option<usize>) -> Self {
        Self { get_range, find_block_size }
    }

    /// Returns `None` outside the heap. The slice must be dropped before code under test runs again.
    pub(super) fn read_bytes(&self, address: usize, length: usize) -> Option<&[u8]> {
        let range = (self.get_range)();
        // SAFETY: `new` guarantees the range, and no code under test runs while the world is borrowed.
        (range.contains(&address) && length <= range.end - address)
            .then(|| unsafe { std::slice::from_raw_parts(std::ptr::with_exposed_provenance(address), length) })
    }
}
