//! The stacks of coroutines. The frames of dead threads stay at the top of each, because a list of the test can link to them.
#![allow(unsafe_code)]

use corosensei::stack::{DefaultStack, Stack, StackPointer};
use std::mem::ManuallyDrop;

/// Each mapping has this much room for dead frames, so a kill rarely needs a system call.
const SPARE_SIZE: usize = 512 << 10;
/// An upper bound on the frames and saved registers below the address at which a stack is suspended.
const SWITCH_FRAME_SIZE: usize = 1024;
const BASE_ALIGNMENT: usize = 64;

/// The part of a mapping below its dead frames.
pub(crate) struct ThreadStack {
    mapping: ManuallyDrop<DefaultStack>,
    base: StackPointer,
}

impl ThreadStack {
    pub(crate) fn new(size_bytes: usize) -> std::io::Result<Self> {
        let mapping = DefaultStack::new(size_bytes.saturating_add(SPARE_SIZE))?;
        Ok(Self { base: mapping.base(), mapping: ManuallyDrop::new(mapping) })
    }

    /// Keeps the frames of a thread that is suspended at `address`. Returns `None` if too little remains below them.
    ///
    /// That includes an `address` on a stack of the code under test, which leaves the extent of the frames unknown.
    pub(crate) fn keep_frames(mut self, address: usize) -> Option<Self> {
        let base = address.saturating_sub(SWITCH_FRAME_SIZE) / BASE_ALIGNMENT * BASE_ALIGNMENT;
        if !(self.mapping.base().get() - SPARE_SIZE..self.base.get()).contains(&base) {
            std::mem::forget(self);
            return None;
        }
        self.base = StackPointer::new(base)?;
        Some(self)
    }
}

impl Drop for ThreadStack {
    fn drop(&mut self) {
        if self.base == self.mapping.base() {
            // SAFETY: the mapping has no dead frames, and is not used again.
            unsafe { ManuallyDrop::drop(&mut self.mapping) };
        }
    }
}

// SAFETY: the range is aligned, has the guard page of the mapping, and is at least as large as `new` has requested.
unsafe impl Stack for ThreadStack {
    fn base(&self) -> StackPointer {
        self.base
    }

    fn limit(&self) -> StackPointer {
        self.mapping.limit()
    }
}
