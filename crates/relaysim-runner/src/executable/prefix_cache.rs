//! Lets the executions of a search share the prefix in which their specs are equal.

use crate::DEFAULT_SNAPSHOT_MEMORY_BYTES;
use crate::execution::Ending;
use crate::log_tail::LogTail;
use crate::resumed_run::ResumedRun;
use crate::{AttemptError, Cancellation, Executable};
use relaysim_format::protocol::{Frame, LogLine};
use relaysim_format::{RunRequest, RunSpec, find_first_difference};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

const MAX_SNAPSHOT_COUNT: usize = 32;
/// A run pauses only at one of its instants, so it is asked to pause this long before the difference.
const PAUSE_MARGIN_NS: u64 = 250_000_000;
/// A further snapshot must lengthen the shared prefix by this fraction of it.
const MIN_GAIN_DIVISOR: u64 = 32;

#[derive(Debug)]
struct Snapshot {
    time_ns: u64,
    log_tail: Vec<LogLine>,
    process: ResumedRun,
}

#[derive(Debug)]
struct Prefix {
    spec: RunSpec,
    pause_time_ns: u64,
    /// The execution that takes the snapshot holds the lock, so the others wait for it.
    snapshot: Mutex<Option<Snapshot>>,
}

impl Prefix {
    /// Returns a fork that can continue as `spec`, and its log so far.
    fn fork_snapshot(&self, snapshot: &mut Option<Snapshot>, spec: &RunSpec) -> Option<(ResumedRun, Vec<LogLine>)> {
        let snapshot =
            snapshot.as_mut().filter(|snapshot| snapshot.time_ns < find_first_difference(&self.spec, spec))?;
        Some((snapshot.process.fork_process().ok()?, snapshot.log_tail.clone()))
    }

    fn measure_memory(&self) -> Option<u64> {
        self.snapshot.try_lock().ok()?.as_ref()?.process.measure_memory().ok()
    }
}

/// Snapshots before each branch, and before each difference from the previous spec with the same seed.
#[derive(Debug, Default)]
pub(crate) struct PrefixCache {
    previous_specs: Mutex<BTreeMap<u64, RunSpec>>,
    /// Oldest first.
    prefixes: Mutex<Vec<Arc<Prefix>>>,
}

impl PrefixCache {
    /// Returns `None` if the caller must execute `request` from the start.
    pub(crate) fn execute_request(
        &self,
        executable: &Executable,
        request: &RunRequest,
        cancellation: &Cancellation,
        on_frame: &mut dyn FnMut(&Frame<'_>),
    ) -> Option<Result<Ending, AttemptError>> {
        let (prefix, shorter_prefix) = self.select_prefixes(&request.spec)?;
        let fork_shorter_prefix = |spec| {
            shorter_prefix.as_ref().and_then(|prefix| prefix.fork_snapshot(&mut lock_mutex(&prefix.snapshot), spec))
        };
        let mut snapshot = lock_mutex(&prefix.snapshot);
        if snapshot.is_none() {
            let mut request = RunRequest { spec: prefix.spec.clone(), ..request.clone() };
            (request.capture.pause_event_count, request.capture.pause_time_ns) = (Some(0), prefix.pause_time_ns);
            let (process, mut log_tail) = fork_shorter_prefix(&prefix.spec)
                .or_else(|| Some((executable.spawn_pausable_run(&prefix.spec).ok()?, Vec::new())))?;
            match continue_run(&process, &mut log_tail, &request, cancellation, on_frame) {
                Ok(Ending::Snapshot(state)) => *snapshot = Some(Snapshot { time_ns: state.time_ns, log_tail, process }),
                _ => return None,
            }
        }
        let fork = prefix.fork_snapshot(&mut snapshot, &request.spec);
        drop(snapshot);
        let (process, mut log_tail) = fork.or_else(|| fork_shorter_prefix(&request.spec))?;
        drop((prefix, shorter_prefix));
        self.evict_prefixes();
        let mut result = continue_run(&process, &mut log_tail, request, cancellation, on_frame);
        if let Ok(Ending::Summary(execution)) = &mut result {
            execution.log_tail = log_tail;
        }
        Some(result)
    }

    /// Returns the longest prefix that `spec` is expected to share, and the next shorter one.
    fn select_prefixes(&self, spec: &RunSpec) -> Option<(Arc<Prefix>, Option<Arc<Prefix>>)> {
        let previous_spec = lock_mutex(&self.previous_specs).insert(spec.seed, spec.clone());
        let difference_ns = match (spec.branch, previous_spec) {
            (Some(branch), _) => branch.time_ns,
            (None, Some(previous_spec)) if previous_spec != *spec => find_first_difference(&previous_spec, spec),
            _ => 0,
        };
        let pause_time_ns = difference_ns.saturating_sub(PAUSE_MARGIN_NS);

        let mut prefixes = lock_mutex(&self.prefixes);
        let mut shared = prefixes.clone();
        shared.retain(|prefix| prefix.pause_time_ns < find_first_difference(&prefix.spec, spec));
        shared.sort_by_key(|prefix| prefix.pause_time_ns);
        if shared.last().map_or(0, |prefix| prefix.pause_time_ns) < pause_time_ns - pause_time_ns / MIN_GAIN_DIVISOR {
            let prefix = Arc::new(Prefix { spec: spec.clone(), pause_time_ns, snapshot: Mutex::new(None) });
            prefixes.push(prefix.clone());
            shared.push(prefix);
        }
        Some((shared.pop()?, shared.pop()))
    }

    /// The newest prefix stays, even if it exceeds the memory limit alone.
    fn evict_prefixes(&self) {
        let mut prefixes = lock_mutex(&self.prefixes);
        while prefixes.len() > MAX_SNAPSHOT_COUNT
            || prefixes.len() > 1
                && prefixes.iter().filter_map(|prefix| prefix.measure_memory()).sum::<u64>()
                    > DEFAULT_SNAPSHOT_MEMORY_BYTES
        {
            prefixes.remove(0);
        }
    }
}

/// Executes `request`, and extends `log_tail`.
fn continue_run(
    process: &ResumedRun,
    log_tail: &mut Vec<LogLine>,
    request: &RunRequest,
    cancellation: &Cancellation,
    on_frame: &mut dyn FnMut(&Frame<'_>),
) -> Result<Ending, AttemptError> {
    let mut lines = LogTail::default();
    log_tail.drain(..).for_each(|line| lines.push(line));
    let result = process.execute_request(request, cancellation, &mut |frame| {
        if let Frame::Log(line) = frame {
            lines.push(line.clone());
        }
        on_frame(frame);
    });
    *log_tail = lines.into_lines();
    result
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
