//! How the core learns that hosts of different shards share memory.

use crate::HostId;

/// When and by whom memory is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryAccess {
    /// The shard's virtual tick.
    pub tick: u64,
    /// The running host.
    pub host: HostId,
}

/// Memory that one shard has written and another has used, in either order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateConflict {
    /// The first write of the one shard.
    pub write: MemoryAccess,
    /// The first read or write of the other shard.
    pub other_access: MemoryAccess,
    /// The path of the static, or `None` for a heap block or mapping.
    pub variable: Option<&'static str>,
    /// The bytes of the block.
    pub size: usize,
    /// The code addresses at which the block was allocated, innermost frame first.
    pub backtrace: Vec<u64>,
    /// Whether the block's reference count is exempt, so that its value has been written.
    pub is_constant: bool,
}

/// Watches all memory that hosts can reach when a run forks its shards. A run with one shard has none.
pub trait SharedStateDetection: Sync {
    /// Sets whether blocks that are allocated outside the simulator's operations are watched. Returns the old setting.
    fn set_tracking(&self, is_tracking: bool) -> bool;
    /// Calls both arguments, and exempts the reference counts that the first raises and the second restores.
    fn find_reference_counts(&self, clone_constants: &mut dyn FnMut(), drop_clones: &mut dyn FnMut());
    /// Precedes the fork. The error says why the test's memory cannot be watched.
    fn prepare_shards(&self, shard_count: u32) -> Result<(), String>;
    /// Starts watching in a shard. `get_access` must be async-signal-safe.
    fn enter_shard(&self, shard_index: u32, get_access: fn() -> MemoryAccess);
    /// Returns a tick by which a conflict has occurred. It depends on timing, so it only serves to end a run early.
    fn get_conflict_tick(&self) -> Option<u64>;
    /// Returns the earliest conflict up to `end_tick`, which every shard must have completed or ended in.
    fn find_conflict(&self, end_tick: u64) -> Option<StateConflict>;
}
