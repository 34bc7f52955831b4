//! Callbacks into the process that contains a run.

use relaysim_model::{Branch, Checkpoint, FaultSchedule, RunSummary, TaskDescription, TraceRecord};
use relaysim_prefetch::HeapScanner;
use std::ffi::OsString;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize};

type EventHook = fn(u64, TraceRecord, &[u8], &[u8]);
type CommandLineHook = fn(&[OsString], &[(OsString, OsString)]);
type TaskListHook = fn(Vec<TaskDescription>);
type ScopeHook = fn(&mut dyn FnMut());

/// How the process that contains a run follows its trace.
#[derive(Clone, Copy, Default)]
pub struct Observation {
    /// Receives the index, record and attachment of each event, the last in two parts. It must not call this crate.
    pub on_event: Option<EventHook>,
    /// Receives the hash after every 128 events. It must not call this crate.
    pub on_checkpoint: Option<fn(Checkpoint)>,
    /// The summary gets the hash of this many events.
    pub checkpoint_event_count: Option<u64>,
    /// With several shards, the one whose own events `checkpoint_event_count` counts. It ends after them.
    pub checkpoint_shard: Option<u8>,
    /// The run ends as a `hang` instead of starting a poll after `checkpoint_event_count` events.
    pub ends_after_checkpoint: bool,
    /// [`Hooks::on_pause`] is called at the end of the first instant with this many events in all.
    pub pause_event_count: Option<u64>,
    /// Postpones that pause until this virtual time.
    pub pause_time_ns: u64,
    /// Whether `record_value` also fills the fine buckets. A shard ignores it.
    pub records_fine_buckets: bool,
    /// A virtual time in nanoseconds, and the receiver of the tasks that are alive after it, or at an earlier end of the
    /// run. It is called on the side heap.
    pub task_listing: Option<(u64, TaskListHook)>,
}

/// A stack that the code under test never reads.
#[derive(Clone, Copy)]
pub struct PublicationStack {
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    pub(crate) end_address: usize,
}

impl PublicationStack {
    /// # Safety
    /// The 256 KiB below `end_address` must be writable, and unused whenever the run appends an event.
    #[expect(unsafe_code)]
    pub unsafe fn new(end_address: usize) -> Self {
        Self { end_address }
    }
}

/// The connection to the locks and atomics of the code under test.
#[derive(Clone, Copy)]
pub struct PreemptionPoints {
    /// Receives the address of the countdowns of the running process.
    pub countdowns: &'static AtomicPtr<u16>,
    /// The number of locks that the running thread holds, and the sum of their addresses.
    pub held_locks: &'static AtomicUsize,
    /// While it is set, spin hints, and the locks and synchronizing reads of dependencies, are reported.
    pub has_preempted_thread: &'static AtomicBool,
}

impl PreemptionPoints {
    /// The number of countdowns that a process has for its sites. The last counts loop iterations.
    pub const COUNTDOWN_COUNT: usize = 1025;
    /// The distance between two of them.
    pub const COUNTDOWN_STRIDE: usize = 32;
    /// The position of the number in `held_locks`.
    pub const LOCK_COUNT_SHIFT: u32 = 52;
}

/// How a paused run continues.
pub struct Continuation {
    /// Replaces the observation so far.
    pub observation: Observation,
    /// Replaces the pending branch. It is ignored if its time has passed.
    pub branch: Option<Branch>,
    /// Replaces the schedule. The faults that differ must not have started, or affect the set-up as a trigger does.
    pub schedule: Option<FaultSchedule>,
}

/// Callbacks into the process that contains a run.
#[derive(Clone, Copy, Default)]
pub struct Hooks {
    /// Called on the side heap, so that no copy stays on the run's stack. The result applies until the first pause.
    pub create_observation: Option<fn() -> Observation>,
    /// The stack of the callbacks of an [`Observation`], which must not panic.
    pub publication_stack: Option<PublicationStack>,
    /// Called on the side heap, while the world is idle.
    pub on_pause: Option<fn() -> Continuation>,
    /// Called after set-up, before the first fault and poll.
    pub on_start: Option<fn()>,
    /// Receives the summary before any task is dropped. It need not return.
    pub on_finish: Option<fn(&RunSummary)>,
    /// Calls its argument with allocation redirected, so that the addresses of the code under test are unaffected.
    pub with_side_heap: Option<ScopeHook>,
    /// Calls its argument on the stack of `with_side_heap`, but leaves the heap as it is.
    pub with_side_stack: Option<ScopeHook>,
    /// Calls its argument so that a panic inside it, even an abandoned one, has no effect on other code.
    pub with_hidden_panics: Option<ScopeHook>,
    /// Returns the code addresses of the caller's stack, innermost frame first. Without it, a stall has no `stack_samples`.
    pub capture_backtrace: Option<fn() -> Vec<u64>>,
    /// Whether the caller's stack can be suspended. That of a signal handler or a log statement cannot.
    pub can_suspend_stack: Option<fn() -> bool>,
    /// Gives each incarnation its own statics and thread-locals. Without it, all are shared.
    pub isolation: Option<&'static dyn relaysim_model::Isolation>,
    /// Without it, only the locks of tokio are preemption points. It needs `isolation` and `process_memory`.
    pub preemption_points: Option<PreemptionPoints>,
    /// Sets the arguments of the current process, and adds to its environment.
    pub set_command_line: Option<CommandLineHook>,
    /// Gives each host a file system.
    pub file_systems: Option<&'static dyn relaysim_model::FileSystems>,
    /// Attributes memory to processes.
    pub process_memory: Option<&'static dyn relaysim_model::ProcessMemory>,
    /// Finds memory that hosts of different shards share. A run with one shard has none.
    pub shared_state: Option<&'static dyn relaysim_model::SharedStateDetection>,
    /// Lets the executor prefetch what futures point to. It needs `with_side_heap`.
    pub heap_scanner: Option<HeapScanner>,
}

impl Hooks {
    /// Calls `operation` with allocation redirected, so that the addresses of the code under test are unaffected.
    pub(crate) fn call_on_side_heap<T>(&self, operation: impl FnOnce() -> T) -> T {
        call_through_hook(self.with_side_heap, operation)
    }

    pub(crate) fn call_on_side_stack<T>(&self, operation: impl FnOnce() -> T) -> T {
        call_through_hook(self.with_side_stack, operation)
    }
}

#[inline(always)]
fn call_through_hook<T>(hook: Option<ScopeHook>, operation: impl FnOnce() -> T) -> T {
    let Some(hook) = hook else { return operation() };
    let (mut operation, mut result) = (Some(operation), None);
    hook(&mut || result = operation.take().map(|operation| operation()));
    result.expect("the hook calls its argument once")
}
