//! The usage error for memory that hosts of different shards share.

use super::{World, inspect_interrupted_world};
use relaysim_model::{Failure, FailureKind, HostId, MemoryAccess, StateConflict, format_virtual_time};

/// Returns the tick and the host of the code that a page fault has interrupted.
fn get_memory_access() -> MemoryAccess {
    let read_access = |world: Option<&World>| {
        let world = world.expect("a shard has a world");
        MemoryAccess { tick: world.timeline.clock.get_current_tick(), host: world.executor.get_current_host() }
    };
    // SAFETY: it only reads the clock and the table of incarnations, whose updates use no memory of the set-up function.
    #[expect(unsafe_code)]
    unsafe {
        inspect_interrupted_world(read_access)
    }
}

impl World {
    /// Makes the first uses of the set-up function's memory trap. Call it in each shard, after the fork.
    pub(crate) fn watch_shared_state(&self, shard_index: u32) {
        self.hooks.shared_state.inspect(|detector| detector.enter_shard(shard_index, get_memory_access));
    }

    /// Describes the earliest conflict up to `end_tick`, which overrides any other result.
    pub(crate) fn describe_conflict(&self, end_tick: u64) -> Option<Failure> {
        let StateConflict { write, other_access, variable, size, backtrace, is_constant } =
            self.hooks.shared_state?.find_conflict(end_tick)?;
        let [write, other_access] = [write, other_access].map(|MemoryAccess { tick, host }| {
            let name = if host == HostId::NONE { "the test" } else { &self.hosts.get_host(host).name };
            (name, format_virtual_time(tick * self.timeline.clock.resolution_ns))
        });
        let subject = variable.map_or(format!("a block of {size} bytes that the set-up function allocated"), |name| {
            format!("the static {name}")
        });
        let message = format!(
            "hosts of different shards share {subject}: {} wrote it at {}, and {} used it at {}",
            write.0, write.1, other_access.0, other_access.1
        );
        let remedy = match variable {
            Some(_) => "initialize a constant in the set-up function, or call sim.isolate_statics; otherwise",
            None if is_constant => "sim.share_constant exempts only its reference count, but its value changed;",
            None => "for a constant behind an Arc, Rc or Bytes, call sim.share_constant(&value); otherwise",
        };
        let help = format!("{remedy} give each host its own value, or run without --shards");
        Some(Failure { backtrace, ..Failure::new(FailureKind::SharedState, message) }.with_help(help))
    }
}
