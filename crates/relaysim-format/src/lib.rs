//! Versioned data formats of relaysim.
//!
//! This crate is linked into every run, so it must not depend on tokio.
#![forbid(unsafe_code)]

mod event;
mod failure;
mod fault;
mod identifier;
mod record;
mod summary;

pub use event::{DropReason, EventKind, Protocol, TraceEvent};
pub use failure::{Failure, FailureKind, TaskDescription};
pub use fault::{Fault, FaultKind, FaultSchedule, ScheduledFault};
pub use identifier::{AddressId, Endpoint, HostId, SiteId, TaskId, TraceHash};
pub use record::TraceRecord;
pub use summary::{Checkpoint, RunCounters, RunResult, RunSummary, TraceExcerpt, TraceNames};
