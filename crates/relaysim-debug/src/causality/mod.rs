//! Finds when a failure became likely, from branches of its run. journal/branches.md has the design.

mod bisection;
mod entries;

pub use entries::collect_window_entries;

use crate::cutoff::get_cutoff;
use crate::{DebugError, LocalTrialExecutor, TrialExecutor, TrialList, TrialResult, TrialTarget};
use itertools::Itertools;
use relaysim_format::{Branch, Bundle, FaultSchedule, Outcome, RunSummary};
use relaysim_report::{BranchPoint, Causality, CauseKey, DecisiveWindow};
use relaysim_runner::{AttemptError, Cancellation, Executable, Trial, find_trial_hang_timeout, format_virtual_time};
use std::collections::{BTreeMap, BTreeSet};
use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

/// If this share of the branches from time 0 fails, too little rise is left to locate, and later faults are omitted instead.
const MAX_INITIAL_PROBABILITY: f64 = 0.75;
/// The window is at most the run's duration divided by this.
const MIN_WINDOW_COUNT: u64 = 16;
/// A time first gets as many branches as have this many events in all, but at least [`MIN_BRANCH_COUNT`].
const POINT_EVENT_COUNT: u64 = 160_000_000;
const MIN_BRANCH_COUNT: u64 = 4;

/// The settings of [`measure_causality`].
pub struct CausalityOptions {
    /// The wall time after which the search ends with [`DebugError::BranchTimeout`].
    pub timeout: Option<Duration>,
    /// The largest number of branches from one time.
    pub branch_count: NonZeroU32,
    /// The longest decisive window.
    pub max_window_ns: u64,
    /// Whether to execute a branch without the failure to its end, and to return it.
    pub needs_counterexample: bool,
}

/// Measures the probability of the failure of `bundle` over time, and passes each point to `on_progress`.
/// The counterexample is a branch from the start of the decisive window, if possible one that passes.
///
/// The windows have no entries until [`collect_window_entries`], so a caller can explain the failure meanwhile.
///
/// `executor` runs the branches, and its job count changes no result. The replays of `bundle` use `executable`.
pub fn measure_causality(
    executable: &Executable,
    executor: &dyn TrialExecutor,
    bundle: &Bundle,
    options: &CausalityOptions,
    on_progress: impl Fn(&BranchPoint) + Sync,
) -> Result<(Causality, Option<Bundle>), DebugError> {
    if bundle.divergent_summary.is_some() {
        return Err(DebugError::NotBranchable("nondeterminism"));
    }
    if bundle.spec.branch.is_some() {
        return Err(DebugError::NotBranchable("a branch"));
    }
    let failure = bundle.summary.get_failure().ok_or(DebugError::NotBranchable("a run that did not fail"))?;
    let hang_timeout = find_trial_hang_timeout(executable, bundle, &Cancellation::new())?
        .ok_or(DebugError::NotBranchable(DebugError::SHORT_HANG_DESCRIPTION))?;
    let end_ns = (bundle.summary.end_time_ns + 1).next_multiple_of(1_000_000);
    // One significant digit keeps the times readable.
    let unit_ns = 10_u64.pow((end_ns / MIN_WINDOW_COUNT).ilog10());
    let width_ns = options.max_window_ns.clamp(1, end_ns / MIN_WINDOW_COUNT / unit_ns * unit_ns);
    let (cause, outcomes) = (CauseKey::from_failure(failure), BTreeMap::new());
    let mut runner = BranchRunner {
        executor,
        bundle,
        cancellation: Cancellation::new()
            .with_deadline(options.timeout.and_then(|timeout| Instant::now().checked_add(timeout))),
        on_progress: &on_progress,
        cause,
        target: TrialTarget::from_bundle(bundle, hang_timeout),
        outcomes,
        redraws: true,
        used_counts: BTreeMap::new(),
        end_ns,
        width_ns,
        max_branch_count: options.branch_count.get(),
    };
    let max_branch_count = runner.max_branch_count;
    let affordable_count = (POINT_EVENT_COUNT / bundle.summary.counters.event_count.max(1)).max(MIN_BRANCH_COUNT);
    let mut branch_counts = max_branch_count.min(affordable_count as u32)..=max_branch_count;

    let mut origins = vec![Origin { time_ns: 0, omits_later_faults: false }];
    origins.extend(
        (!bundle.summary.schedule.faults.is_empty()).then_some(Origin { time_ns: 0, omits_later_faults: true }),
    );
    let first_points = match runner.measure_points(&origins, *branch_counts.start()) {
        // Such a build can only omit faults, so all its branches from one time are equal.
        Err(DebugError::Attempt(AttemptError::UnsupportedBranch)) => {
            (runner.redraws, runner.max_branch_count, branch_counts) = (false, 1, 1..=1);
            runner.used_counts.clear();
            origins = vec![Origin { time_ns: 0, omits_later_faults: true }];
            runner.measure_points(&origins, 1)?
        }
        result => result?,
    };
    let index =
        first_points.iter().position(|point| point.compute_probability() < MAX_INITIAL_PROBABILITY).unwrap_or(0);
    let create_origin = |&time_ns: &u64| Origin { time_ns, ..origins[index] };

    let mut points = vec![
        first_points[index],
        BranchPoint { time_ns: end_ns, branch_count: 1, failure_count: 1, other_failure_count: 0 },
    ];
    let mut measure_points =
        |times_ns: &[u64], count| runner.measure_points(&Vec::from_iter(times_ns.iter().map(create_origin)), count);
    let window = bisection::find_largest_rise(&mut points, width_ns, branch_counts.clone(), &mut measure_points)?;
    let last_window = match window {
        Some([_, end_ns]) => {
            bisection::find_last_rise(&mut points, end_ns, width_ns, *branch_counts.end(), measure_points)?
        }
        None => None,
    };

    let create_window =
        |[start_ns, end_ns]: [u64; 2]| DecisiveWindow { start_ns, end_ns, entries: Vec::new(), omitted_entry_count: 0 };
    let (decisive_window, last_window) = (window.map(create_window), last_window.map(create_window));
    let counterexample = match window {
        Some([start_ns, _]) if options.needs_counterexample => {
            runner.find_counterexample(executable, create_origin(&start_ns))?
        }
        _ => None,
    };
    Ok((
        Causality {
            points,
            redraws: runner.redraws,
            omits_later_faults: origins[index].omits_later_faults,
            decisive_window,
            last_window,
        },
        counterexample,
    ))
}

/// What the branches of one point share.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Origin {
    time_ns: u64,
    omits_later_faults: bool,
}

/// How a branch ended by the cutoff. A better counterexample compares less.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum BranchOutcome {
    NoFailure,
    OtherCause,
    SameCause,
}

struct BranchRunner<'a> {
    executor: &'a dyn TrialExecutor,
    bundle: &'a Bundle,
    cancellation: Cancellation,
    on_progress: &'a (dyn Fn(&BranchPoint) + Sync),
    cause: CauseKey,
    target: TrialTarget,
    /// False if the build is older than [`Branch`].
    redraws: bool,
    /// The index of an outcome is the seed of its branch.
    outcomes: BTreeMap<Origin, Vec<BranchOutcome>>,
    /// How many of `outcomes` the search has asked for. It never sees the others, so the job count changes no result.
    used_counts: BTreeMap<Origin, u32>,
    end_ns: u64,
    width_ns: u64,
    max_branch_count: u32,
}

impl BranchRunner<'_> {
    /// Returns the points of `origins`, each with at least `branch_count` branches.
    fn measure_points(&mut self, origins: &[Origin], branch_count: u32) -> Result<Vec<BranchPoint>, DebugError> {
        for &origin in origins {
            self.used_counts
                .entry(origin)
                .and_modify(|count| *count = branch_count.max(*count))
                .or_insert(branch_count);
        }
        let mut branches = Vec::from_iter(self.list_missing_branches(origins, branch_count));
        if !branches.is_empty() {
            let job_count = self.executor.count_jobs().get();
            let later_origins = [origins, &self.list_later_origins(origins, job_count)].concat();
            let counts = [branch_count, self.max_branch_count];
            let all_branches = counts.into_iter().flat_map(|count| self.list_missing_branches(&later_origins, count));
            branches = all_branches.unique().take(job_count.max(branches.len())).collect();
            self.run_branches(branches)?;
        }
        let points = origins.iter().map(|origin| {
            let outcomes = self.get_used_outcomes(*origin);
            let count_outcomes = |expected| outcomes.iter().filter(|&&outcome| outcome == expected).count() as u32;
            BranchPoint {
                time_ns: origin.time_ns,
                branch_count: outcomes.len() as u32,
                failure_count: count_outcomes(BranchOutcome::SameCause),
                other_failure_count: count_outcomes(BranchOutcome::OtherCause),
            }
        });
        Ok(points.inspect(self.on_progress).collect())
    }

    fn get_used_outcomes(&self, origin: Origin) -> &[BranchOutcome] {
        &self.outcomes[&origin][..self.used_counts[&origin] as usize]
    }

    /// Returns the origins and seeds that must run until each of `origins` has `branch_count` outcomes.
    fn list_missing_branches(&self, origins: &[Origin], branch_count: u32) -> impl Iterator<Item = (Origin, u64)> {
        origins.iter().flat_map(move |&origin| {
            let start_seed = self.outcomes.get(&origin).map_or(0, Vec::len) as u64;
            (start_seed..branch_count.into()).map(move |seed| (origin, seed))
        })
    }

    /// Returns up to `count` origins that the search can ask for after `origins`. Idle jobs run those in advance.
    fn list_later_origins(&self, origins: &[Origin], count: usize) -> Vec<Origin> {
        // At the start, both kinds of branches are measured. Omitting faults is the likelier kind only for a schedule.
        let (first, last) = (origins[0], origins[origins.len() - 1]);
        let model = if self.bundle.spec.schedule.is_some() { last } else { first };
        let used_times_ns = self.used_counts.keys().map(|origin| origin.time_ns);
        let start_ns = used_times_ns.clone().rfind(|&time_ns| time_ns < first.time_ns);
        let end_ns = used_times_ns.clone().find(|&time_ns| time_ns > last.time_ns).unwrap_or(self.end_ns);
        let times_ns = start_ns.into_iter().chain(origins.iter().map(|origin| origin.time_ns)).chain([end_ns]);
        let later_times_ns = bisection::list_later_times(&times_ns.dedup().collect_vec(), self.width_ns);
        later_times_ns.take(count).map(|time_ns| Origin { time_ns, ..model }).collect()
    }

    /// The seeds of each origin must continue those of its outcomes.
    fn run_branches(&mut self, branches: Vec<(Origin, u64)>) -> Result<(), DebugError> {
        let cutoff = get_cutoff(Duration::from_nanos(self.bundle.summary.end_time_ns));
        let trials = Vec::from_iter(branches.iter().map(|&(origin, seed)| self.create_trial(origin, seed, cutoff)));
        let (mut outcomes, mut verified_origins) = (vec![None; trials.len()], BTreeSet::new());
        let list = TrialList { target: &self.target, trials: &trials, cancellation: &self.cancellation };
        self.executor.run_trials(list, &mut |TrialResult { index, outcome, load_bundle }| {
            outcomes[index] = Some(self.classify_branch(outcome));
            // Omitting a fault renumbers the later ones in the schedule, and the hash covers those numbers.
            if let Some(load_bundle) = load_bundle.filter(|_| trials[index].schedule == self.bundle.spec.schedule)
                && verified_origins.insert(branches[index].0)
            {
                verify_prefix(&self.bundle.summary, &load_bundle()?.summary, branches[index].0.time_ns)?;
            }
            Ok(ControlFlow::Continue(()))
        })?;
        for ((origin, _), outcome) in branches.into_iter().zip(outcomes) {
            self.outcomes.entry(origin).or_default().push(outcome.ok_or(DebugError::BranchTimeout)?);
        }
        Ok(())
    }

    fn classify_branch(&self, outcome: Option<Outcome>) -> BranchOutcome {
        match outcome.and_then(|outcome| outcome.failure) {
            None => BranchOutcome::NoFailure,
            Some(failure) if self.cause.is_cause_of(&failure) => BranchOutcome::SameCause,
            Some(_) => BranchOutcome::OtherCause,
        }
    }

    /// Returns a branch from `origin` that lacks the recorded cause even after the cutoff.
    fn find_counterexample(&self, executable: &Executable, origin: Origin) -> Result<Option<Bundle>, DebugError> {
        let branches = self.get_used_outcomes(origin).iter().zip(0..).sorted();
        let seeds = branches.filter(|&(&outcome, _)| outcome != BranchOutcome::SameCause).map(|(_, seed)| seed);
        let trials = Vec::from_iter(seeds.map(|seed| self.create_trial(origin, seed, Duration::MAX)));
        // A farm keeps no bundle of a branch that passes.
        let executor = LocalTrialExecutor { executable, job_count: NonZeroUsize::MIN };
        let mut loader = None;
        executor.run_trials(
            TrialList { target: &self.target, trials: &trials, cancellation: &Cancellation::new() },
            &mut |result| {
                loader =
                    result.load_bundle.filter(|_| self.classify_branch(result.outcome) != BranchOutcome::SameCause);
                Ok(if loader.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            },
        )?;
        loader.map(|load_bundle| load_bundle()).transpose()
    }

    fn create_trial(&self, Origin { time_ns, omits_later_faults }: Origin, seed: u64, cutoff: Duration) -> Trial {
        // The spec of a replay can have a fixed schedule. The recorded one keeps the fault generator, and without a
        // capture its automatic triggers repeat.
        let Bundle { spec, summary, .. } = self.bundle;
        Trial {
            seed: spec.seed,
            schedule: if omits_later_faults {
                Some(list_faults_before(summary, time_ns))
            } else {
                spec.schedule.clone()
            },
            branch: self.redraws.then_some(Branch { time_ns, seed }),
            shard_assignment: spec.shard_assignment.clone(),
            cutoff,
            saves_pass: false,
            records_fine_buckets: false,
            is_repetition: false,
        }
    }
}

/// Returns the faults of `summary` that started before `time_ns`.
fn list_faults_before(summary: &RunSummary, time_ns: u64) -> FaultSchedule {
    let intervals = summary.list_fault_intervals().into_iter().filter(|interval| interval.start_ns < time_ns);
    let indices = BTreeSet::from_iter(intervals.map(|interval| interval.fault_index));
    FaultSchedule { faults: indices.into_iter().map(|index| summary.schedule.faults[index].clone()).collect() }
}

/// Compares the checkpoints before `time_ns` that both summaries retain.
fn verify_prefix(expected: &RunSummary, actual: &RunSummary, time_ns: u64) -> Result<(), DebugError> {
    let hashes = BTreeMap::from_iter(
        actual.trace.checkpoints.iter().map(|checkpoint| (checkpoint.event_count, checkpoint.hash)),
    );
    let mut checkpoints = expected.trace.checkpoints.iter().take_while(|checkpoint| checkpoint.time_ns < time_ns);
    match checkpoints
        .find(|checkpoint| hashes.get(&checkpoint.event_count).is_some_and(|&hash| hash != checkpoint.hash))
    {
        Some(checkpoint) => {
            let [branch_time, time] = [time_ns, checkpoint.time_ns].map(format_virtual_time);
            Err(DebugError::Mismatch(format!("a branch from {branch_time} already has another hash at {time}")))
        }
        None => Ok(()),
    }
}
