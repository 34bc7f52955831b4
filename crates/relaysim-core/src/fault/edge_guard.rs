//! The runtime of LLVM's `trace-pc-guard` instrumentation, which a simulation build adds to the user's own crates.
//!
//! Each control-flow edge has a 32-bit guard, initially 0. A hit of an enabled guard disables it, by making it a node of
//! the list of hits. A link is a guard's address, which fits 32 bits in a non-PIE executable, and 0 ends the list.
//!
//! Invariant: only a simulation build has guards, and its run has one thread. Other builds export no symbol, because a
//! fuzzer defines the same ones.
#![expect(unsafe_code)]

use std::sync::atomic::{AtomicPtr, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};

const ENABLED: u32 = 1;

static FIRST_GUARD: AtomicPtr<u32> = AtomicPtr::new(std::ptr::dangling_mut());
static GUARD_COUNT: AtomicUsize = AtomicUsize::new(0);
static LATEST_HIT: AtomicU32 = AtomicU32::new(0);

/// In a quick build, an edge skips its call while this is 0.
// SAFETY: LLVM defines a weak 64-bit variable with this name. The linker script keeps this section shared by all hosts.
#[cfg_attr(relaysim, unsafe(export_name = "__sancov_should_track"))]
#[cfg_attr(relaysim, unsafe(link_section = ".bss.relaysim_edge_gate"))]
#[used]
static GATE: AtomicU64 = AtomicU64::new(0);

/// The constructor of each instrumented module passes the bounds of the section of all guards.
// SAFETY: LLVM reserves the symbol for a function with this signature.
#[cfg_attr(relaysim, unsafe(no_mangle))]
unsafe extern "C" fn __sanitizer_cov_trace_pc_guard_init(start: *mut u32, end: *mut u32) {
    FIRST_GUARD.store(start, Relaxed);
    GUARD_COUNT.store((end.addr() - start.addr()) / size_of::<u32>(), Relaxed);
}

/// Link-time optimization inlines this into each edge. It makes no call, so that the edge spills no register.
// SAFETY: LLVM reserves the symbol for a function that takes a pointer to a guard.
#[cfg_attr(relaysim, unsafe(no_mangle))]
extern "C" fn __sanitizer_cov_trace_pc_guard(guard: &AtomicU32) {
    // SAFETY: the guard is valid, and one thread executes. LLVM would hoist a plain load out of a loop, and spill it.
    if unsafe { guard.as_ptr().read_volatile() } == ENABLED {
        std::hint::cold_path();
        guard.store(LATEST_HIT.load(Relaxed), Relaxed);
        LATEST_HIT.store(guard.as_ptr().addr() as u32, Relaxed);
    }
}

fn get_guards() -> &'static [AtomicU32] {
    // SAFETY: the slice is empty, or the section of guards.
    unsafe { std::slice::from_raw_parts(FIRST_GUARD.load(Relaxed).cast(), GUARD_COUNT.load(Relaxed)) }
}

fn find_edge_index(guard_address: usize) -> Option<usize> {
    Some(guard_address.checked_sub(get_guards().as_ptr().addr())? / size_of::<u32>())
}

pub(super) fn count_edges() -> usize {
    get_guards().len()
}

/// Returns whether the build has guards, or an error if a simulation build has omitted them.
///
/// The build looks for this function's name in the profiles of the training runs.
#[inline(never)]
pub(super) fn request_edge_guards() -> Result<bool, String> {
    if cfg!(relaysim) && count_edges() == 0 {
        return Err(
            "this build has no automatic triggers; if it is profile-guided, build it with this test and these \
            parameters, or pass --no-pgo if only a few seeds generate faults; otherwise mention `generate_faults` in a \
            source file below `src` or `tests`"
                .into(),
        );
    }
    Ok(count_edges() > 0)
}

pub(super) fn enable_all_edges() {
    GATE.store(1, Relaxed);
    (0..count_edges()).for_each(enable_edge);
}

/// Records the next hit of an edge that is not in the list of hits.
pub(super) fn enable_edge(edge_index: usize) {
    get_guards()[edge_index].store(ENABLED, Relaxed);
}

#[inline(always)]
pub(crate) fn has_edge_hits() -> bool {
    LATEST_HIT.load(Relaxed) != 0
}

/// Returns the index of an edge that was hit. It stays disabled.
pub(super) fn pop_edge_hit() -> Option<usize> {
    let edge_index = find_edge_index(LATEST_HIT.load(Relaxed) as usize)?;
    LATEST_HIT.store(get_guards()[edge_index].swap(0, Relaxed), Relaxed);
    Some(edge_index)
}
