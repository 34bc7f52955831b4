//! Records each panic with its stack, because unwinding has destroyed the stack when the core reports the failure.

use relaysim_core::process;
use relaysim_format::{Failure, FailureKind, TaskId};
use relaysim_guard::{capture_backtrace, with_side_heap};
use std::collections::VecDeque;
#[allow(unused_imports)]
use std::panic::{self as __untracked, PanicHookInfo};
use std::sync::{Mutex, OnceLock};

/// The message of the panic with which std aborts after a destructor has panicked during unwinding.
const CLEANUP_PANIC_MESSAGE: &str = "panic in a destructor during cleanup";

/// Starts the message of the panic with which std aborts when it detects undefined behavior.
const UB_CHECK_MESSAGE_PREFIX: &str = "unsafe precondition(s) violated";

/// The message of the panic with which a build with debug assertions aborts at a null pointer.
const NULL_CHECK_MESSAGE: &str = "null pointer dereference occurred";

const MAX_PANIC_COUNT: usize = 1024;

/// The latest panics, oldest first.
static PANICS: Mutex<VecDeque<RecordedPanic>> = Mutex::new(VecDeque::new());

struct RecordedPanic {
    failure: Failure,
    process_index: usize,
    task: Option<TaskId>,
}

type PanicHook = Box<dyn Fn(&PanicHookInfo<'_>) + Send + Sync>;

/// Call this after the core has installed its panic hook, which this replaces. The facade of std wraps every hook in a
/// call of the recorder.
pub(super) fn install_hook() {
    let aborts_on_panic = cfg!(relaysim_panic_abort);
    process::set_panic_recorder(process::PanicRecorder { record_panic, find_latest_panic, aborts_on_panic });
    std::panic::set_hook(Box::new(|_| {}));
}

/// Moves the current hook behind one of size zero, so that each incarnation can own and drop a copy.
pub(super) fn share_current_hook() {
    // With the facade of std, this shadows the `__untracked` above.
    #[allow(unused_imports)]
    use std::panic::*;
    static SHARED_HOOK: OnceLock<PanicHook> = OnceLock::new();
    SHARED_HOOK.get_or_init(__untracked::take_hook);
    __untracked::set_hook(Box::new(|info| SHARED_HOOK.wait()(info)));
}

fn record_panic(info: &PanicHookInfo<'_>) {
    with_side_heap(|| {
        let mut failure = Failure { backtrace: capture_backtrace(), ..process::record_panic(info) };
        failure.truncate_message();
        let Ok(mut panics) = PANICS.try_lock() else { return };
        if panics.len() == MAX_PANIC_COUNT {
            // The panics that a poisoned lock causes must not displace the one that poisoned it.
            let older_half = panics.range(..MAX_PANIC_COUNT / 2);
            let index = older_half.map(|panic| &panic.failure).position(reports_poisoning).unwrap_or(0);
            panics.remove(index);
        }
        let task = process::get_context().and_then(|context| context.task);
        panics.push_back(RecordedPanic { failure, process_index: process::get_process_index(), task });
    });
}

fn find_latest_panic(task: Option<TaskId>) -> Option<Failure> {
    let panics = PANICS.try_lock().ok()?;
    let find_in_process = || panics.iter().rfind(|panic| panic.process_index == process::get_process_index());
    Some(panics.iter().rfind(|panic| panic.task == task).or_else(find_in_process)?.failure.clone())
}

/// Recognizes `PoisonError`, and the messages of a poisoned lock, `Once` or `LazyLock`.
fn reports_poisoning(failure: &Failure) -> bool {
    ["PoisonError", "Poisoned(..)", "poisoned lock", "previously been poisoned"]
        .iter()
        .any(|word| failure.message.contains(word))
}

/// Gives a panic the location and stack of its origin, which `resume_unwind` omits. If `failure` is the effect of a
/// poisoned lock, reports the panic that preceded it. The kind never changes.
pub(super) fn find_original_panic(mut failure: Failure) -> Failure {
    let Ok(panics) = PANICS.try_lock() else { return failure };
    // A lock that the test shares can have been poisoned by another process.
    let process_index = process::get_process_index();
    let own_panics = panics.iter().filter(|panic| panic.process_index == process_index).map(|panic| &panic.failure);
    let candidates = own_panics.clone().rev().chain(panics.iter().rev().map(|panic| &panic.failure));
    let is_origin = |panic: &&Failure| {
        failure.kind == FailureKind::Panic && failure.backtrace.is_empty() && has_equal_start(panic, &failure)
    };
    if let Some(origin) = candidates.clone().find(is_origin) {
        (failure.location, failure.backtrace) = (origin.location.clone(), origin.backtrace.clone());
    }
    let is_cause = |panic: &&Failure| {
        reports_poisoning(&failure) && !reports_poisoning(panic) && panic.message != CLEANUP_PANIC_MESSAGE
    };
    let Some(cause) = candidates.clone().find(is_cause) else { return failure };
    let format_panic =
        |panic: &Failure| format!("{}: {:.1000}", panic.location.as_deref().unwrap_or("?"), panic.message);
    let earlier_panic = own_panics.clone().find(is_cause).filter(|first| first.location != cause.location);
    failure
        .notes
        .extend(earlier_panic.map(|panic| format!("the process's first panic was at {}", format_panic(panic))));
    if failure.kind == FailureKind::Panic {
        failure.notes.push(format!("the run continued, and failed on a poisoned lock at {}", format_panic(&failure)));
        Failure { message: failure.message, location: failure.location, backtrace: failure.backtrace, .. } =
            cause.clone();
    } else {
        failure.notes.push(format!("the last earlier panic was at {}", format_panic(cause)));
    }
    failure
}

/// A summary truncates a long message.
fn has_equal_start(left: &Failure, right: &Failure) -> bool {
    left.message.bytes().take(1000).eq(right.message.bytes().take(1000))
}

/// Returns the panic that led to `failure`: a failed check for undefined behavior, a panic whose hook or unwinding ends
/// the process, or the panic that was unwinding when a destructor panicked.
///
/// The last is common: the first panic poisons a lock, and a destructor then unwraps that lock.
pub(super) fn find_fatal_panic(failure: &Failure) -> Option<Failure> {
    let [latest, in_destructor, original] =
        [0, 1, 2].map(|index| Some(PANICS.try_lock().ok()?.iter().nth_back(index)?.failure.clone()));
    let latest = latest?;
    if latest.message == NULL_CHECK_MESSAGE
        && let Some(failure) = relaysim_guard::describe_foreign_reference()
    {
        return Some(failure);
    }
    if latest.message.starts_with(UB_CHECK_MESSAGE_PREFIX) {
        return Some(latest);
    }
    let (mut panic, note) = if latest.message == CLEANUP_PANIC_MESSAGE {
        (original?, format!("a destructor then panicked, which aborted the process: {}", in_destructor?.message))
    } else if std::thread::panicking() && matches!(failure.kind, FailureKind::ProcessExit | FailureKind::Crash) {
        (latest, format!("the panic hook or a destructor then ended the process: {}", failure.message))
    } else {
        return None;
    };
    panic.notes.push(note);
    Some(panic)
}
