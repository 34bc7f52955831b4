//! Versioned data formats of relaysim.
//!
//! This crate is linked into every run, so it must not depend on tokio.
#![forbid(unsafe_code)]

mod build_id;
#[cfg(feature = "storage")]
mod bundle;
mod event;
mod failure;
mod fault;
mod filter;
mod host_fault;
mod identifier;
mod log_filter;
mod network_fault;
pub mod protocol;
mod record;
mod request;
#[cfg(feature = "storage")]
mod schedule_file;
mod segment;
pub mod shared_libraries;
mod static_table;
mod summary;
mod trigger;
mod verdict;

pub use build_id::BuildId;
#[cfg(feature = "storage")]
pub use bundle::{Bundle, BundleError, MAX_BUNDLE_BYTES};
pub use event::{DropReason, EventKind, Protocol, TraceEvent};
pub use failure::{Failure, FailureKind, TaskDescription};
pub use fault::{Fault, FaultKind, FaultSchedule, FaultType, ScheduledFault};
pub use filter::{EventFilter, EventSelector};
pub use host_fault::{ClockDirection, Signal};
pub use identifier::{AddressId, Endpoint, HostId, SiteId, TaskId, TraceHash};
pub use log_filter::{LogDirective, LogFilter, LogLevel};
pub use record::TraceRecord;
pub use request::{Capture, EventWindow, RunRequest, RunSpec};
#[cfg(feature = "storage")]
pub use schedule_file::{ScheduleError, format_schedule, parse_schedule};
pub use segment::SegmentHeader;
pub use static_table::StaticSymbol;
pub use summary::{Checkpoint, DivergentEvent, RunCounters, RunResult, RunSummary, TraceExcerpt, TraceNames};
pub use trigger::{Trigger, TriggerEvent};
pub use verdict::{FailureCause, Outcome, Verdict};
