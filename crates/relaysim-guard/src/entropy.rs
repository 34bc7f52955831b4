//! Seeded entropy.

use crate::memory::heaps::{HeapKind, get_selected_heap};
use crate::state;
use std::hint::black_box;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// The state of the stream that serves requests outside any host.
static PROCESS_STREAM: AtomicU64 = AtomicU64::new(0);

/// Serves the arguments of log statements, so that a random identifier in a span does not change the run.
static SIDE_STREAM: AtomicU64 = AtomicU64::new(0);
static SIDE_SEED: AtomicU64 = AtomicU64::new(0);

/// A new thread is drawing from `PROCESS_STREAM`.
static IS_SEEDING: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// The state of the stream of [`serve_getrandom`] for probes.
    static PROBE_STREAM: AtomicU64 = const { AtomicU64::new(0) };
}

/// aws-lc and BoringSSL test the call once, with one byte and `GRND_NONBLOCK`, and all hosts share their result. Such a
/// request must not advance the stream of a process, because the shard count decides which process makes it.
pub(crate) fn serve_getrandom(buffer: &mut [u8], flags: u32) {
    if buffer.len() == 1 && flags == libc::GRND_NONBLOCK && get_selected_heap() != HeapKind::Side {
        PROBE_STREAM.with(|stream| draw_bytes(stream, buffer));
    } else {
        fill_entropy(buffer);
    }
}

pub fn fill_entropy(buffer: &mut [u8]) {
    if get_selected_heap() == HeapKind::Side {
        draw_bytes(&SIDE_STREAM, buffer);
    } else if IS_SEEDING.load(Relaxed) || !state::get_active_hooks().is_some_and(|hooks| (hooks.fill_entropy)(buffer)) {
        draw_bytes(&PROCESS_STREAM, buffer);
    }
}

/// Starts the stream that the run's seed and `key` determine, for the arguments of one log statement.
pub fn select_side_stream(key: u64) {
    SIDE_STREAM.store(SIDE_SEED.load(Relaxed) ^ key, Relaxed);
}

fn draw_bytes(state: &AtomicU64, buffer: &mut [u8]) {
    let mut stream = fastrand::Rng::with_seed(state.load(Relaxed));
    stream.fill(buffer);
    state.store(stream.get_seed(), Relaxed);
}

/// Seeds the generators of the set-up function. Call it on the run's thread, before the hooks are active.
///
/// fastrand and foldhash seed themselves from the clock at their first use, which would otherwise end the run.
pub fn seed_process(seed: u64) {
    seed_thread(seed);
    SIDE_SEED.store(fastrand::u64(..), Relaxed);
    // foldhash has no entropy source besides addresses and the clock, but each hasher advances its state.
    for _ in 0..fastrand::u32(1..=1024) {
        black_box((foldhash_v1::fast::RandomState::default(), foldhash_v2::fast::RandomState::default()));
    }
}

/// Serves the seeds that all processes share, which depend only on the run's seed. The build makes ahash call it.
#[cfg(relaysim)]
#[unsafe(no_mangle)]
extern "C" fn relaysim_fill_run_entropy(bytes: &mut [u8; 64]) {
    fastrand::Rng::with_seed(!SIDE_SEED.load(Relaxed)).fill(bytes);
}

/// Seeds the thread-local generators of a new thread.
#[inline(never)]
pub fn seed_thread(seed: u64) {
    let mut stream = fastrand::Rng::with_seed(seed);
    PROCESS_STREAM.store(stream.u64(..), Relaxed);
    fastrand::seed(stream.u64(..));
    PROBE_STREAM.with(|state| state.store(stream.u64(..), Relaxed));
    // std draws its keys once. Drawing them here keeps them independent of which code creates the first map.
    IS_SEEDING.store(true, Relaxed);
    black_box(std::hash::RandomState::new());
    IS_SEEDING.store(false, Relaxed);
}

/// Returns a value that changes whenever the test's process draws entropy.
pub fn get_stream_positions() -> [u64; 2] {
    [PROCESS_STREAM.load(Relaxed), fastrand::get_seed()]
}
