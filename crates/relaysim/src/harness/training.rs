//! The training run of an instrumented build: ends at an event limit, and writes LLVM's counters as frames.
#![expect(unsafe_code)]

use relaysim_format::protocol::{Frame, MAX_FRAME_BYTES};
use relaysim_format::{Checkpoint, RunSummary};
use std::ffi::{c_int, c_void};
use std::slice;

/// A limit in events, unlike a timeout, does not depend on the machine. See journal/profile-guided-builds.md.
const MAX_EVENT_COUNT: u64 = 30_000_000;

/// Defining this symbol excludes the profiler runtime's constructor, whose file operations would be escapes.
// SAFETY: LLVM reserves the symbol for this purpose, and does not use its value.
#[unsafe(no_mangle)]
#[used]
static __llvm_profile_runtime: c_int = 0;

/// compiler-rt's `ProfDataWriter`.
#[repr(C)]
struct ProfileWriter {
    write: unsafe extern "C" fn(&mut Self, *const ProfilePart, u32) -> u32,
    profile: *mut c_void,
}

/// compiler-rt's `ProfDataIOVec`. A part without `data` is padding.
#[repr(C)]
struct ProfilePart {
    data: *const u8,
    element_size: usize,
    element_count: usize,
    _is_zero_padding: c_int,
}

// The public `__llvm_profile_write_buffer` omits the targets of indirect calls, so this calls what it is built on.
// SAFETY: the signatures are those in compiler-rt's InstrProfilingInternal.h.
unsafe extern "C" {
    safe fn lprofGetVPDataReader() -> *mut c_void;
    fn lprofWriteData(writer: &mut ProfileWriter, value_reader: *mut c_void, skips_names: c_int) -> c_int;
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
    let mut profile = Vec::<u8>::new();
    let mut writer = ProfileWriter { write: append_parts, profile: (&raw mut profile).cast() };
    // SAFETY: `profile` outlives the call.
    if unsafe { lprofWriteData(&mut writer, lprofGetVPDataReader(), 0) } != 0 {
        return;
    }
    let mut frames = Vec::new();
    for chunk in profile.chunks(MAX_FRAME_BYTES) {
        Frame::Profile(chunk).write_to(&mut frames).expect("a chunk does not exceed the frame limit");
    }
    relaysim_guard::write_stdout(&frames);
}

unsafe extern "C" fn append_parts(writer: &mut ProfileWriter, parts: *const ProfilePart, part_count: u32) -> u32 {
    // SAFETY: `write_profile` created `writer`, and the runtime passes readable parts.
    unsafe {
        let profile = &mut *writer.profile.cast::<Vec<u8>>();
        for part in slice::from_raw_parts(parts, part_count as usize) {
            let size = part.element_size * part.element_count;
            if part.data.is_null() {
                profile.resize(profile.len() + size, 0);
            } else {
                profile.extend_from_slice(slice::from_raw_parts(part.data, size));
            }
        }
    }
    0
}
