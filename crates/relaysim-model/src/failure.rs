//! Why a run failed.

use crate::{EventKind, HostId, StackSamples, TaskId, TraceEvent};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The host whose value or state has failed a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckSubject {
    /// The host.
    pub host: HostId,
    /// The task that has sent the value.
    pub task: Option<TaskId>,
    /// The virtual time of the value or state.
    pub time_ns: u64,
}

impl CheckSubject {
    /// Whether `event` is a poll that can have produced the value or state.
    pub fn includes_poll(self, event: &TraceEvent) -> bool {
        matches!(event.kind, EventKind::Poll { task, .. } if self.task.is_none_or(|expected| expected == task))
            && event.host == self.host
            && event.time_ns <= self.time_ns
    }
}

/// The class of a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[derive(strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum FailureKind {
    /// A task or the set-up function panicked.
    Panic,
    /// A host or client returned an error.
    Error,
    /// An invariant did not hold.
    Invariant,
    /// A client was still running at the virtual time limit.
    Timeout,
    /// Every task waits and no event is pending.
    Deadlock,
    /// Tasks stayed runnable, so virtual time could not advance.
    Livelock,
    /// One poll did not return.
    Hang,
    /// The process received a fatal signal.
    Crash,
    /// The heap exceeded its limit.
    MemoryLimit,
    /// The code under test ended the process.
    ProcessExit,
    /// The code under test used a kernel socket.
    RealSocket,
    /// The code under test read the machine's clock.
    RealClock,
    /// The code under test used the machine's resolver.
    RealNameLookup,
    /// The code under test started a thread.
    UnmanagedThread,
    /// The code under test used an undeclared file.
    RealFile,
    /// The code under test started a process.
    RealProcess,
    /// The code under test made another system call.
    RealSyscall,
    /// A socket or timer of a dead incarnation was used.
    StaleHandle,
    /// A dead incarnation changed a static that the next one can read.
    SharedStatic,
    /// Hosts of different shards share memory. It is no verdict: the runner locates it, and makes it a usage error.
    SharedState,
    /// The code under test called an API that cannot be simulated.
    Unsupported,
    /// Two executions of one seed gave different hashes.
    Nondeterminism,
}

impl FailureKind {
    /// Whether the run ended at a call that is not simulated.
    pub fn is_denied_call(self) -> bool {
        use FailureKind::*;
        matches!(
            self,
            RealSocket
                | RealClock
                | RealNameLookup
                | UnmanagedThread
                | RealFile
                | RealProcess
                | RealSyscall
                | Unsupported
        )
    }
}

/// A task, as a failure report names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskDescription {
    /// The task's identifier in the trace.
    pub id: TaskId,
    /// The name of its host.
    pub host: String,
    /// The incarnation that owns it.
    pub incarnation: u32,
    /// Where it was spawned, as `file:line`.
    pub spawn_location: String,
    /// In a list of tasks: the sockets, timers, tasks and signals that would wake it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub waits: Vec<String>,
}

/// Identifies the code on a source line, wherever it moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SourceFingerprint {
    /// The hash of the expression's string literals, or of all its tokens if it has none.
    pub text_hash: u32,
    /// Distinguishes the lines with one `text_hash`, by their function, tokens and order.
    pub context_hash: u32,
    /// Whether no other line of the build has this `text_hash`.
    pub is_unique: bool,
}

/// The first failure of a run. It occurred at the end of the trace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// The class of the failure.
    pub kind: FailureKind,
    /// What happened. It can contain text from the code under test.
    pub message: String,
    /// The source location, as `file:line`.
    pub location: Option<String>,
    /// For a failure inside a dependency: the line there. `location` is then the call in the user's code.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dependency_location: Option<String>,
    /// Identifies the code at `location`, if that is the user's and the build has a source table.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<SourceFingerprint>,
    /// Identifies the cause instead of `location`, if the failure has no line of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub task_digest: Option<u32>,
    /// Identifies where the task waits or loops, or whose memory exceeded a limit. A build of 0.1.1 reports neither.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site_digest: Option<u32>,
    /// What to do about it.
    pub help: Option<String>,
    /// Circumstances of the run that may have contributed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
    /// The task that was running.
    pub task: Option<TaskDescription>,
    /// For a deadlock or timeout: a bounded sample of the waiting tasks, unfinished clients first.
    pub waiting_tasks: Vec<TaskDescription>,
    /// For a deadlock or timeout: the name of each unfinished client, without its digits, and the ordinal of the line that
    /// added it among those that added such a name.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unfinished_clients: BTreeSet<(String, usize)>,
    /// For a hang: the frames that do not return. For a deadlock or timeout: those of each client task that has stalled.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stack_samples: Option<Vec<StackSamples>>,
    /// For a deadlock or timeout: the host of each of `stack_samples`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sampled_hosts: Vec<HostId>,
    /// If the last note names a task that waits for a lock: whether that is a thread, and its host. The least is named.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lock_waiter: Option<(bool, HostId)>,
    /// For a monitor or the invariant of a host: what it has checked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub check_subject: Option<CheckSubject>,
    /// For `memory_limit`: the owner of the most memory, without any size.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory_owner: Option<String>,
    /// For an `error` that comes from tokio's `timeout`: that call, as `file:line`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_location: Option<String>,
    /// Code addresses in the build, innermost frame first.
    pub backtrace: Vec<u64>,
    /// The kernel layer of the guard that detected the failure. Without that layer, the failure does not recur.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub required_layer: Option<String>,
}

impl Failure {
    /// The message of a `hang` that a replay requested, and that no timeout caused.
    pub const REQUESTED_END_MESSAGE: &str = "the run has completed the poll in which its record ends";

    /// Limits the message to 16 KiB and a marker. A second call changes nothing.
    pub fn truncate_message(&mut self) {
        const MAX_BYTE_COUNT: usize = 16 * 1024;
        const MARKER: &str = " [truncated]";
        if self.message.strip_suffix(MARKER).unwrap_or(&self.message).len() > MAX_BYTE_COUNT {
            self.message = self.message[..self.message.floor_char_boundary(MAX_BYTE_COUNT)].to_owned() + MARKER;
        }
    }

    /// Creates a failure without a location or task.
    pub fn new(kind: FailureKind, message: impl Into<String>) -> Self {
        let message = message.into();
        Self {
            kind,
            message,
            location: None,
            dependency_location: None,
            fingerprint: None,
            task_digest: None,
            site_digest: None,
            help: None,
            notes: Vec::new(),
            task: None,
            waiting_tasks: Vec::new(),
            unfinished_clients: BTreeSet::new(),
            stack_samples: None,
            sampled_hosts: Vec::new(),
            lock_waiter: None,
            check_subject: None,
            memory_owner: None,
            timeout_location: None,
            backtrace: Vec::new(),
            required_layer: None,
        }
    }

    /// Sets the remedy.
    pub fn with_help(self, help: impl Into<String>) -> Self {
        Self { help: Some(help.into()), ..self }
    }

    /// Sets the source location.
    pub fn with_location(self, location: &std::panic::Location<'_>) -> Self {
        Self { location: Some(format!("{}:{}", location.file(), location.line())), ..self }
    }
}
