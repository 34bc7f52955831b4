//! The distinct backtraces of the set-up function's allocations.
//!
//! Unwinding takes microseconds. A stack has a known backtrace if it has the same depth, and the same return addresses in the
//! same slots: each return address determines the size of its frame, and so the next slot.

use crate::memory::address_space::STACK;
use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};

const MAX_FRAME_COUNT: usize = 64;

unsafe extern "C" {
    fn _Unwind_Backtrace(callback: extern "C" fn(*mut c_void, *mut c_void) -> c_int, data: *mut c_void) -> c_int;
    fn _Unwind_GetIP(context: *mut c_void) -> usize;
    fn _Unwind_GetCFA(context: *mut c_void) -> usize;
}

struct Frame {
    return_address: usize,
    /// Where x86-64 stores `return_address`. Elsewhere the word differs, and each allocation unwinds.
    slot_address: usize,
}

impl Frame {
    fn is_on_stack(&self) -> bool {
        // SAFETY: the run's stack is mapped.
        unsafe { (self.slot_address as *const usize).read_volatile() == self.return_address }
    }
}

#[derive(Default)]
pub(super) struct AllocationSites {
    backtraces: Vec<Vec<Frame>>,
    /// The indices in `backtraces`, by the depth of the stack.
    indices: BTreeMap<usize, Vec<usize>>,
}

impl AllocationSites {
    /// Returns the index of the backtrace of the run's stack, whose innermost frame has a local at `local_address`. Call it
    /// on the side stack.
    pub fn identify_caller(&mut self, local_address: usize) -> usize {
        let indices = self.indices.entry(local_address).or_default();
        if let Some(&index) = indices.iter().find(|&&index| self.backtraces[index].iter().all(Frame::is_on_stack)) {
            return index;
        }
        let frames = unwind_run_stack();
        if !frames.is_empty() && frames.iter().all(Frame::is_on_stack) {
            indices.push(self.backtraces.len());
        }
        self.backtraces.push(frames);
        self.backtraces.len() - 1
    }

    /// Returns an address inside the call instruction of each frame, innermost first.
    pub fn get_backtrace(&self, index: usize) -> Vec<u64> {
        self.backtraces[index].iter().map(|frame| frame.return_address as u64 - 1).collect()
    }
}

fn unwind_run_stack() -> Vec<Frame> {
    extern "C" fn record_frame(context: *mut c_void, frames: *mut c_void) -> c_int {
        const CONTINUE: c_int = 0;
        const END_OF_STACK: c_int = 5;
        // SAFETY: the unwinder passes a valid `context`, and the pointer below.
        let (return_address, frame_address, frames) =
            unsafe { (_Unwind_GetIP(context), _Unwind_GetCFA(context), &mut *frames.cast::<Vec<Frame>>()) };
        let slot_address = frame_address.wrapping_sub(size_of::<usize>());
        if return_address != 0 && STACK.contains(&slot_address) {
            frames.push(Frame { return_address, slot_address });
        }
        if return_address == 0 || frames.len() == MAX_FRAME_COUNT { END_OF_STACK } else { CONTINUE }
    }
    let mut frames = Vec::new();
    // SAFETY: `record_frame` gets a pointer to `frames`.
    unsafe { _Unwind_Backtrace(record_frame, (&raw mut frames).cast()) };
    frames
}
