//! Paused runs, whose forks skip the prefix of an execution. journal/snapshots.md has the design.

mod heap_store;
mod server;
mod set;

pub use server::SnapshotServer;
pub use set::SnapshotSet;
