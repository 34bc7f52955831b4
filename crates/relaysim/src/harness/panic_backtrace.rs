//! Records each panic with its stack, because unwinding has destroyed the stack when the core reports the failure.

use relaysim_format::{Failure, FailureKind};
use relaysim_guard::{capture_backtrace, with_side_heap};
use std::panic::{self, PanicHookInfo};
use std::sync::Mutex;

/// The message of the panic with which std aborts after a destructor has panicked during unwinding.
const CLEANUP_PANIC_MESSAGE: &str = "panic in a destructor during cleanup";

/// Starts the message of the panic with which std aborts when it detects undefined behavior.
const UB_CHECK_MESSAGE_PREFIX: &str = "unsafe precondition(s) violated";

/// The latest panics, newest first.
static RECENT_PANICS: Mutex<[Option<Failure>; 3]> = Mutex::new([const { None }; 3]);

/// Call this after the core has installed its panic hook, which does not call earlier hooks.
pub(super) fn install_hook() {
    let core_hook = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        if let Ok(mut panics) = RECENT_PANICS.try_lock() {
            panics.rotate_right(1);
            with_side_heap(|| panics[0] = Some(describe_panic(info)));
        }
        core_hook(info);
    }));
}

fn describe_panic(info: &PanicHookInfo<'_>) -> Failure {
    let message = info.payload_as_str().unwrap_or("the panic payload is not a string");
    let location = info.location().map(|location| format!("{}:{}", location.file(), location.line()));
    Failure { location, backtrace: capture_backtrace(), ..Failure::new(FailureKind::Panic, message) }
}

pub(super) fn take_latest_backtrace() -> Vec<u64> {
    RECENT_PANICS.try_lock().ok().and_then(|mut panics| Some(panics[0].take()?.backtrace)).unwrap_or_default()
}

/// Returns the panic that is aborting the process: a failed check for undefined behavior, or the panic that was
/// unwinding when a destructor panicked.
///
/// The latter is common: the first panic poisons a lock, and a destructor then unwraps that lock.
pub(super) fn take_aborted_panic() -> Option<Failure> {
    let [abort, in_destructor, original] = std::mem::take(&mut *RECENT_PANICS.try_lock().ok()?);
    if abort.as_ref()?.message.starts_with(UB_CHECK_MESSAGE_PREFIX) {
        return abort;
    }
    abort.filter(|abort| abort.message == CLEANUP_PANIC_MESSAGE)?;
    let mut original = original?;
    original.notes.push(format!("a destructor then panicked, which aborted the process: {}", in_destructor?.message));
    Some(original)
}
