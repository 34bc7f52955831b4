//! The machines and campaigns of one seed.

use crate::program::Program;
use relaysim_format::SeedRange;
use relaysim_scheduler::{CampaignId, LeasePolicy, ResultSetId};
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

/// The time for which the campaigns keep all cores busy, unless that takes too many seeds.
const WORK_DURATION: Duration = Duration::from_secs(15);
const MAX_SEED_COUNT: u64 = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// Half of its executions have a result that no other one has.
    WrongResults,
    /// It cannot run any build.
    FailedAttempts,
}

#[derive(Clone, Debug)]
pub struct Machine {
    pub name: String,
    pub core_count: NonZeroUsize,
    pub host_id: u32,
    pub defect: Option<Defect>,
}

#[derive(Debug)]
pub struct Submission {
    /// The time since the previous one.
    pub delay: Duration,
    pub id: CampaignId,
    pub result_set_id: ResultSetId,
    pub program: Program,
    pub seeds: SeedRange,
    pub shard_count: u32,
    pub verification_percent: u32,
    pub priority: NonZeroU32,
    pub max_failure_count: Option<NonZeroU32>,
}

#[derive(Debug)]
pub struct TrialList {
    /// The time since the previous submission.
    pub delay: Duration,
    /// Also that of its result set.
    pub id: CampaignId,
    pub program: Program,
    /// The seed of each trial.
    pub seeds: Vec<u64>,
    pub cancellation_delay: Option<Duration>,
}

#[derive(Debug)]
pub struct Scenario {
    pub lease_policy: LeasePolicy,
    pub has_clock_steps: bool,
    pub machines: Vec<Machine>,
    pub submissions: Vec<Submission>,
    /// They follow the campaigns.
    pub trial_lists: Vec<TrialList>,
}

impl Scenario {
    pub fn generate(mut random: fastrand::Rng) -> Self {
        let defect = [None, None, Some(Defect::WrongResults), Some(Defect::FailedAttempts)][random.usize(..4)];
        let is_nondeterministic = defect.is_none() && random.u8(..3) == 0;
        // After a quarantine for mismatches, a campaign needs two other machines.
        let min_machine_count = if is_nondeterministic {
            4
        } else if defect.is_some() {
            3
        } else {
            1
        };
        let machines = Vec::from_iter((0..random.usize(min_machine_count..=6)).map(|index| Machine {
            name: format!("worker-{index}"),
            core_count: NonZeroUsize::MIN.saturating_add(random.usize(..3)),
            host_id: random.u32(..3),
            defect: defect.filter(|_| index == 0),
        }));
        let core_count: usize = machines.iter().map(|machine| machine.core_count.get()).sum();
        let mut submissions = Vec::<Submission>::new();
        for result_set_id in 1..=random.i64(1..=2) {
            let new_program = Program {
                run_ms: 40 << random.u32(..7),
                failure_period: [5, 23, 1000][random.usize(..3)],
                has_endless_seeds: random.u8(..4) == 0,
                has_invalid_seeds: random.u8(..4) == 0,
                is_nondeterministic,
                salt: result_set_id,
            };
            // As after `--fresh`, the second result set can have the spec of the first.
            let (program, shard_count) = match submissions.first().filter(|_| random.u8(..3) == 0) {
                Some(first) => (first.program, first.shard_count),
                None => (new_program, [1, 1, 1, 2, 3][random.usize(..5)]),
            };
            let core_ms = program.run_ms * u64::from(shard_count);
            let seed_count = (WORK_DURATION.as_millis() as u64 * core_count as u64 / core_ms).clamp(12, MAX_SEED_COUNT);
            let verification_percent = [0, 10, 50, 100][random.usize(..4)];
            // The second campaign of a result set overlaps the first.
            for first_seed in [0, seed_count / 3].into_iter().take(random.usize(1..=2)) {
                submissions.push(Submission {
                    delay: Duration::from_millis(random.u64(..4000)),
                    id: CampaignId(submissions.len() as i64 + 1),
                    result_set_id: ResultSetId(result_set_id),
                    program,
                    seeds: format!("{first_seed}..{}", first_seed + seed_count * 2 / 3).parse().expect("it has seeds"),
                    shard_count,
                    verification_percent,
                    priority: NonZeroU32::MIN.saturating_add(random.u32(..3)),
                    max_failure_count: NonZeroU32::new(random.u32(..6)).filter(|_| random.u8(..6) == 0),
                });
            }
        }
        let trial_lists = Vec::from_iter((0..random.i64(-2..=3)).map(|index| TrialList {
            delay: Duration::from_millis(random.u64(..3000)),
            id: CampaignId(submissions.len() as i64 + 3 + index),
            program: submissions[random.usize(..submissions.len())].program,
            seeds: Vec::from_iter((0..random.usize(1..40)).map(|_| random.u64(..100))),
            cancellation_delay: random.bool().then(|| Duration::from_millis(random.u64(..5000))),
        }));
        // The default of five attempts does not outlast hundreds of faults, and the checker accepts no abandoned seed.
        let (lease_duration, retry_delay) = (Duration::from_secs(random.u64(2..=5)), Duration::from_millis(10));
        let lease_policy = LeasePolicy { lease_duration, max_attempt_count: 40, retry_delay };
        Self { lease_policy, has_clock_steps: random.u8(..4) == 0, machines, submissions, trial_lists }
    }
}
