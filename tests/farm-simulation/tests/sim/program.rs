//! The mock of a build: the result of an execution is a function of its request.

use relaysim_campaign::CampaignSpec;
use relaysim_format::protocol::CANARY_TEST_NAME;
use relaysim_format::{
    BuildId, Checkpoint, Failure, FailureKind, RunRequest, RunResult, RunSpec, RunSummary, TraceHash,
};
use relaysim_runner::Execution;
use serde::{Deserialize, Serialize};
use std::time::Duration;

pub const HANG_TIMEOUT: Duration = Duration::from_millis(200);
pub const NONDETERMINISTIC_TEST: &str = "nondeterministic";
const EVENT_COUNT: u64 = 100;
const ENDLESS_POLL_INDEX: u64 = 40;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Program {
    pub run_ms: u64,
    pub failure_period: u64,
    pub has_endless_seeds: bool,
    pub has_invalid_seeds: bool,
    pub is_nondeterministic: bool,
    /// Distinguishes the builds of one scenario.
    pub salt: i64,
}

/// What makes an execution differ from the reference.
#[derive(Clone, Copy, Default)]
pub struct Disturbance {
    /// Unless 0, it changes the whole trace, and decides whether the seed fails.
    pub divergence: u64,
    /// The poll in which load exceeds the hang timeout.
    pub slow_poll_index: Option<u64>,
}

impl Program {
    pub fn create_spec(self, is_canary: bool) -> CampaignSpec {
        let test = if self.is_nondeterministic { NONDETERMINISTIC_TEST } else { "deterministic" };
        let text = serde_json::to_string(&self).expect("it has no map");
        let spec = CampaignSpec::new(
            BuildId::compute(text.as_bytes()),
            if is_canary { CANARY_TEST_NAME } else { test }.into(),
        );
        CampaignSpec { parameters: [("program".into(), text)].into(), ..spec }
    }

    pub fn from_spec(spec: &RunSpec) -> Self {
        serde_json::from_str(&spec.parameters["program"]).expect("create_spec has written it")
    }

    pub fn execute_seed(
        self,
        request: &RunRequest,
        Disturbance { divergence, slow_poll_index }: Disturbance,
    ) -> Execution {
        let (seed, is_canary) = (request.spec.seed, request.spec.test == CANARY_TEST_NAME);
        let create_checkpoint = |event_count: u64| {
            let digest = blake3::hash(&[seed, event_count, divergence].map(u64::to_le_bytes).concat());
            let hash = TraceHash(u128::from_le_bytes(*digest.as_bytes().first_chunk().expect("it has 32 bytes")));
            Checkpoint { event_count, time_ns: event_count, hash }
        };
        let endless_poll_index = (self.has_endless_seeds && seed % 31 == 4).then_some(ENDLESS_POLL_INDEX);
        let hang_index = slow_poll_index.into_iter().chain(endless_poll_index).min();
        let result = match hang_index {
            _ if self.has_invalid_seeds && seed % 37 == 11 => RunResult::UsageError("the seed has no client".into()),
            Some(_) => Failure::new(FailureKind::Hang, "a poll does not end").into(),
            None if is_canary || seed.wrapping_add(divergence) % self.failure_period == 3 => {
                Failure::new(FailureKind::Panic, "the seed is unlucky").into()
            }
            None => RunResult::Passed,
        };
        let end = create_checkpoint(hang_index.unwrap_or(EVENT_COUNT));
        let mut summary = RunSummary::from_usage_error(String::new());
        (summary.result, summary.trace_hash, summary.end_time_ns) = (result, end.hash, end.time_ns);
        (summary.counters.event_count, summary.trace.final_start_index) = (end.event_count, end.event_count);
        let checkpoint_count = request.capture.checkpoint_event_count.filter(|count| *count <= end.event_count);
        summary.trace.requested_checkpoint = checkpoint_count.map(create_checkpoint);
        let run_time = Duration::from_micros(fastrand::u64(500 * self.run_ms..1500 * self.run_ms));
        let wall_time = run_time + if hang_index.is_some() { request.hang_timeout } else { Duration::ZERO };
        let (log_tail, missing_layers, shard_assignment, shard_profile) = Default::default();
        Execution { summary, log_tail, missing_layers, shard_assignment, shard_profile, wall_time }
    }
}
