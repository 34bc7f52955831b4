//! The executor, virtual clocks and packet network of relaysim.
//!
//! This crate performs no I/O. The state of a run is thread-local, and [`run`] is a pure function of its arguments
//! as long as the code under test is.
//!
//! ```
//! use relaysim_core::{RunOptions, net::UdpSocket, run};
//! use relaysim_model::RunResult;
//!
//! let summary = run(RunOptions::default(), |sim| {
//!     sim.add_client("client", async { UdpSocket::bind(([0, 0, 0, 0], 7000).into()).map(drop) });
//! });
//! assert_eq!(summary.result, RunResult::Passed);
//! ```
#![deny(unsafe_code)]

mod disk_access;
mod duration;
mod executor;
mod fault;
mod hooks;
mod host;
#[cfg(test)]
mod host_independence_tests;
mod marker;
pub mod net;
mod network;
mod outcome;
mod ownership;
pub mod preemption_points;
pub mod process;
mod rng;
mod run;
mod run_local;
mod shard;
pub mod signal;
mod sim;
pub mod task;
mod task_key;
pub mod time;
mod timed_wait;
mod timeline;
mod trace;
mod world;

pub use executor::CpuCosts;
pub use fault::FaultProfile;
pub use hooks::{Continuation, Hooks, Observation, PreemptionPoints, PublicationStack};
pub use host::{DiskLatency, MemoryLimit};
pub use outcome::fail_run;
pub use relaysim_model::{Link, LinkTrace};
pub use rng::Rng;
pub use run::{RunOptions, run};
pub use shard::{ShardMerger, ShardOptions, ShardRole, ShardRuntime, SharedMemory};
pub use sim::{
    HostState, Monitor, Program, ProgramEntry, Sim, ValueSource, consume_cpu, reach_marker, record_value, with_host,
};
