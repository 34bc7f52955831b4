//! Times the phases of a sample of each shard's rounds. journal/shard-waiting.md says why the supervisor cannot.

use crate::memory::address_space::SHARD_MEMORY;
use crate::traps::watchdog::read_clock_ns;
use relaysim_format::{ShardCount, ShardPhase};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

/// One of this many rounds is timed, because each reading of the clock is a system call. It is a prime, so that no
/// period of the test hides a phase.
const SAMPLE_INTERVAL: usize = 53;
/// Two cache lines, because the processor fetches them in pairs.
const SLOT_SIZE: usize = 128;
/// The end of the shared memory has a slot per shard, with its nanoseconds by phase.
pub(crate) const TABLE_ADDRESS: usize = SHARD_MEMORY.end - ShardCount::MAX.get() * SLOT_SIZE;

pub(crate) static SHARD_INDEX: AtomicUsize = AtomicUsize::new(0);
static ROUND_COUNT: AtomicUsize = AtomicUsize::new(0);
static PHASE_INDEX: AtomicUsize = AtomicUsize::new(0);
/// The start of the phase, or 0 if the round is not timed.
static START_NS: AtomicU64 = AtomicU64::new(0);

fn locate_slot(shard: usize) -> *mut [u64; ShardPhase::COUNT] {
    (TABLE_ADDRESS + shard * SLOT_SIZE) as _
}

/// In a shard: starts `phase`. A round starts with computing. Call it on the side stack.
pub fn set_shard_phase(phase: ShardPhase) {
    let start_ns = START_NS.load(Relaxed);
    let is_timed = match phase {
        ShardPhase::Computing => ROUND_COUNT.fetch_add(1, Relaxed).is_multiple_of(SAMPLE_INTERVAL),
        _ => start_ns != 0,
    };
    if is_timed || start_ns != 0 {
        let now_ns = read_clock_ns(libc::CLOCK_MONOTONIC);
        let previous_index = PHASE_INDEX.swap(phase as usize, Relaxed);
        if start_ns != 0 {
            // SAFETY: `fork_shards` has mapped the table, and only this shard uses its slot until it has ended.
            unsafe { (*locate_slot(SHARD_INDEX.load(Relaxed)))[previous_index] += now_ns - start_ns };
        }
        START_NS.store(if is_timed { now_ns } else { 0 }, Relaxed);
    }
}

/// In the supervisor, after the shards have ended: returns the timed nanoseconds of `shard`, by phase.
pub fn read_shard_phases(shard: u8) -> [u64; ShardPhase::COUNT] {
    assert!(usize::from(shard) < ShardCount::MAX.get(), "shard {shard} has no slot");
    // SAFETY: `fork_shards` has mapped the table.
    unsafe { locate_slot(shard.into()).read_volatile() }
}
