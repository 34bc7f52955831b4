//! The training run of an instrumented build: ends at an event limit, and writes LLVM's counters as frames.
#![expect(unsafe_code)]

use relaysim_format::protocol::{Frame, MAX_FRAME_BYTES};
use relaysim_format::{Checkpoint, RunSummary};
use std::ffi::c_int;

/// A limit in events, unlike a timeout, does not depend on the machine. See journal/profile-guided-builds.md.
const MAX_EVENT_COUNT: u64 = 30_000_000;

/// Defining this symbol excludes the profiler runtime's constructor, whose file operations would be escapes.
// SAFETY: LLVM reserves the symbol for this purpose, and does not use its value.
#[unsafe(no_mangle)]
#[used]
static __llvm_profile_runtime: c_int = 0;

// SAFETY: the signatures are those in compiler-rt's InstrProfiling.h.
unsafe extern "C" {
    safe fn __llvm_profile_get_size_for_buffer() -> u64;
    fn __llvm_profile_write_buffer(buffer: *mut u8) -> c_int;
}

pub(super) fn handle_checkpoint(checkpoint: Checkpoint) {
    // The profile would count the watchdog's checks, so it and the build ID would depend on the machine's speed.
    relaysim_guard::restart_watchdog();
    if checkpoint.event_count >= MAX_EVENT_COUNT {
        relaysim_guard::finish_run();
        let message = format!("a run of an instrumented build ends after {MAX_EVENT_COUNT} events");
        super::exit_with_summary(&RunSummary::from_usage_error(message))
    }
}

/// Bypasses the output buffer, whose lock an interrupted run can hold.
pub(super) fn write_profile() {
    let mut profile = vec![0; __llvm_profile_get_size_for_buffer() as usize];
    // SAFETY: `profile` has the size that the runtime requires.
    if unsafe { __llvm_profile_write_buffer(profile.as_mut_ptr()) } != 0 {
        return;
    }
    let mut frames = Vec::new();
    for chunk in profile.chunks(MAX_FRAME_BYTES) {
        Frame::Profile(chunk).write_to(&mut frames).expect("a chunk does not exceed the frame limit");
    }
    relaysim_guard::write_stdout(&frames);
}
