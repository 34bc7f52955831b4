//! Behaviour of the core through its public API, in-process and without the guard.

mod branches;
mod clocks;
mod executor;
mod incarnations;
mod invariants;
mod links;
mod network;
mod prefetching;
mod profiles;
mod reentrancy;
mod restarts;
mod scenario;
mod shards;
mod task_panics;
mod tcp_bursts;
mod triggers;
mod usage;
