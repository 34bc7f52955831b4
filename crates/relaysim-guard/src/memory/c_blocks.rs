//! The live blocks that constructors and the set-up function have got from `malloc`.

use super::heaps::{find_block_heap, is_run_heap, with_side_heap};
use crate::sys::signal_flag::SignalFlag;
use std::collections::BTreeMap;
use std::sync::Mutex;

static IS_RECORDING: SignalFlag = SignalFlag::new();
/// The size of each block, by its address.
static SIZES: Mutex<BTreeMap<usize, usize>> = Mutex::new(BTreeMap::new());

pub fn start_recording() {
    IS_RECORDING.replace(true);
}

/// Returns the size of each block, by its address.
pub fn finish_recording() -> BTreeMap<usize, usize> {
    IS_RECORDING.replace(false);
    std::mem::take(&mut SIZES.lock().expect("no holder panics"))
}

/// Records that the block at `data` has `size` bytes, which is 0 if it is being freed.
#[cfg_attr(not(relaysim), expect(dead_code))]
#[inline]
pub fn record_size(data: *mut u8, size: usize) {
    if IS_RECORDING.get() && is_run_heap(find_block_heap(data)) {
        store_size(data.addr(), size);
    }
}

#[cold]
#[inline(never)]
fn store_size(address: usize, size: usize) {
    with_side_heap(|| {
        // The report of a hang can interrupt another call.
        let Ok(mut sizes) = SIZES.try_lock() else { return };
        _ = if size == 0 { sizes.remove(&address) } else { sizes.insert(address, size) };
    });
}
