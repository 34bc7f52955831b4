//! Raw access to the bytes of a static or thread-local variable.
#![allow(unsafe_code)]

use relaysim_model::StaticSymbol;

/// A variable of this executable.
pub struct StaticVariable {
    pub(super) symbol: StaticSymbol,
    address: *mut u8,
}

impl StaticVariable {
    /// Locates `symbol`. The address of a thread-local is relative to `thread_local_anchor`.
    ///
    /// # Safety
    /// `symbol` must describe writable memory that only the thread of the run uses, and that belongs neither to std
    /// nor to the simulator.
    pub unsafe fn new(symbol: StaticSymbol, thread_local_anchor: usize) -> Self {
        let base = if symbol.is_thread_local { thread_local_anchor } else { 0 };
        Self { address: std::ptr::with_exposed_provenance_mut(base.wrapping_add(symbol.address as usize)), symbol }
    }

    /// The slice must be dropped before code under test runs again.
    #[inline]
    pub(super) fn access_bytes(&mut self) -> &mut [u8] {
        // SAFETY: `new` guarantees the range, the loader initialized it, and no code under test runs while the world,
        // which owns `self`, is borrowed.
        unsafe { std::slice::from_raw_parts_mut(self.address, self.symbol.size as usize) }
    }
}
