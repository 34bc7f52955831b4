//! The events, faults and results of a run. `relaysim-format` re-exports them, and adds their encodings.
//!
//! The facades depend on this crate, so its dependencies become those of `tokio` and `socket2` in the user's graph:
//!
//! - None may lead to `tokio` on any platform or with any feature, or cargo reports a cycle. `cc` and `getrandom` do.
//! - None may implement `PartialEq` for a primitive type, or type inference fails in other crates. `serde_json` does.
#![forbid(unsafe_code)]

mod branch;
mod clock_reading;
mod distribution;
mod duration;
mod event;
mod expectation;
mod failure;
mod fault;
mod fault_interval;
mod fault_statistics;
mod file_systems;
mod host_fault;
mod host_pattern;
mod identifier;
mod interface;
mod isolation;
mod link;
mod network_fault;
mod packet;
mod process_memory;
mod record;
mod segment;
mod shard_count;
mod shard_message;
mod shard_profile;
mod shared_state;
mod signal;
mod stack_samples;
mod static_table;
mod summary;
mod traffic;
mod trigger;
mod virtual_time;

pub use branch::Branch;
pub use clock_reading::{ClockDirection, ClockReading};
pub use distribution::Distribution;
pub use duration::{MAX_VIRTUAL_TIME, parse_duration};
pub use event::{EventKind, EventName, TraceEvent};
pub use expectation::Expectations;
pub use failure::{CheckSubject, Failure, FailureKind, SourceFingerprint, TaskDescription};
pub use fault::{Fault, FaultKind, FaultSchedule, FaultType, ScheduledFault};
pub use fault_interval::FaultInterval;
pub use fault_statistics::FaultStatistics;
pub use file_systems::{DiskOperation, DiskRequest, DiskResponse, FileContext, FileEvent, FileSystems, InotifyCall};
pub use host_pattern::{match_host_pattern, normalize_name};
pub use identifier::{AddressId, Endpoint, HostId, SiteId, TaskId, TraceHash};
pub use interface::Interface;
pub use isolation::{ClientType, Isolation, ProcessSlot, Sharing, Substitution, ThreadSlot};
pub use link::{Link, LinkTrace, check_bandwidth, check_probability};
pub use packet::{DropReason, Protocol};
pub use process_memory::ProcessMemory;
pub use record::TraceRecord;
pub use segment::SegmentHeader;
pub use shard_count::ShardCount;
pub use shard_message::{ShardDefinition, ShardEndReason, ShardEnding, ShardMessage, ShardObservation, ShardTotals};
pub use shard_profile::{BusyHost, HostLoads, ShardAssignment, ShardPhase, ShardProfile, ShardStatistics};
pub use shared_state::{MemoryAccess, SharedStateDetection, StateConflict};
pub use signal::Signal;
pub use stack_samples::StackSamples;
pub use static_table::{
    ProgramSlice, RelocatableSection, Resolver, ResolverKind, StaticClass, StaticSymbol, StaticTable,
    is_runtime_library, stub_layout,
};
pub use summary::{Checkpoint, DivergentEvent, RunCounters, RunResult, RunSummary, TraceExcerpt, TraceNames};
pub use traffic::Traffic;
pub use trigger::{Trigger, TriggerEvent};
pub use virtual_time::format_virtual_time;
