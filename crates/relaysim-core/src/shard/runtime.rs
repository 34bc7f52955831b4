//! What a sharded run needs from the process that contains it.

use super::merger::ShardMerger;
use relaysim_model::{ShardAssignment, ShardCount, ShardMessage, ShardPhase, ShardProfile};

/// The inputs of a run with several shards.
pub struct ShardOptions {
    /// The number of shards.
    pub count: ShardCount,
    /// Without it, the hosts are assigned round-robin.
    pub assignment: Option<ShardAssignment>,
    /// Whether the run ends early, and calls [`ShardRuntime::propose_assignment`].
    pub is_probe: bool,
    /// Starts the shards.
    pub runtime: &'static dyn ShardRuntime,
}

/// Memory that starts as zeros, and that all shards and nothing else use.
#[derive(Clone, Copy)]
pub struct SharedMemory {
    pub(super) start: *mut u8,
    pub(super) size: usize,
}

impl SharedMemory {
    /// # Safety
    /// The `size` bytes at `start` must be as the type describes until every shard has ended. `start` must be a multiple of
    /// 128, and `size` at least 1 MiB.
    #[expect(unsafe_code)]
    pub unsafe fn new(start: *mut u8, size: usize) -> Self {
        Self { start, size }
    }
}

/// The role of a process after [`ShardRuntime::start_shards`].
pub enum ShardRole {
    /// It runs the hosts of the shard with this index.
    Shard(usize, SharedMemory),
    /// It runs no host, and merges the results.
    Supervisor,
}

/// Starts the shards of a run and connects them. Each method is called on the side heap.
pub trait ShardRuntime {
    /// Returns in the supervisor, and in `count` copies of its state.
    fn start_shards(&self, count: ShardCount) -> ShardRole;

    /// In a shard: whether the run may end with [`relaysim_model::RunResult::MISPREDICTED_END_MESSAGE`]. It is no input of
    /// the run, so it must not reach the run's stack.
    fn predicts_end(&self) -> bool;

    /// In a shard: calls `is_ready` until that returns true, or until the shard should give its core away by sleeping.
    fn spin_until(&self, is_ready: &dyn Fn() -> bool);

    /// In a shard: sleeps while the word of shared memory at `address` is `value`. It can return early.
    fn sleep_on_word(&self, address: *const u32, value: u32);

    /// In a shard: ends the sleep on `address`, whose word the caller has changed.
    fn wake_sleeper(&self, address: *const u32);

    /// In a shard: starts `phase`, for the profile. It is called on the side stack, but with any heap.
    fn set_phase(&self, phase: ShardPhase);

    /// In a shard: sends `message` to the supervisor at once, after all earlier output.
    fn send_message(&self, message: ShardMessage);

    /// In the supervisor: passes every shard's messages and summary to `merger`, and then calls [`ShardMerger::find_end`].
    fn supervise_shards(&self, merger: &mut ShardMerger);

    /// In the supervisor of a probe, after the shards have ended: reports the division that balances their loads.
    fn propose_assignment(&self, assignment: ShardAssignment);

    /// In the supervisor, after the shards have ended: reports `profile`, to which it adds the times of the phases.
    fn report_profile(&self, profile: ShardProfile);
}
