//! Records the stack of each panic, because unwinding has destroyed it when the core reports the failure.

use relaysim_guard::{capture_backtrace, with_side_heap};
use std::panic;
use std::sync::Mutex;

static LATEST_BACKTRACE: Mutex<Vec<u64>> = Mutex::new(Vec::new());

/// Call this after the core has installed its panic hook, which does not call earlier hooks.
pub(super) fn install_hook() {
    let core_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        if let Ok(mut backtrace) = LATEST_BACKTRACE.try_lock() {
            with_side_heap(|| *backtrace = capture_backtrace());
        }
        core_hook(info);
    }));
}

pub(super) fn take_latest_backtrace() -> Vec<u64> {
    LATEST_BACKTRACE.try_lock().map(|mut backtrace| std::mem::take(&mut *backtrace)).unwrap_or_default()
}
