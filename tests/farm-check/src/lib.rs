//! An independent checker of a farm. It knows only the HTTP interface and the CLI's JSON output.
//!
//! One [`Proxy`] forwards to all coordinators, so its history orders every request and response without a clock.
//! [`collect_evidence`] adds the farm's final state, and [`find_violations`] checks each [`Promise`]. [`trace`] checks
//! the events of one run.

#![forbid(unsafe_code)]

mod batch;
#[cfg(feature = "http")]
mod collection;
mod evidence;
mod exchange;
mod history;
#[cfg(feature = "http")]
mod http;
mod index;
mod promises;
#[cfg(feature = "http")]
mod proxy;
mod statistics;
mod timeline;
mod timings;
pub mod trace;
#[cfg(feature = "http")]
mod upload;
mod verdict;

pub use batch::Batch;
#[cfg(feature = "http")]
pub use collection::{EvidenceSources, collect_evidence};
pub use evidence::{Campaign, Evidence};
pub use exchange::*;
pub use history::{Call, Entry, Exchange, History, Page, Request, Response, Upload, UploadedFailure, read_json_lines};
pub use promises::{Promise, Violation, find_violations};
#[cfg(feature = "http")]
pub use proxy::Proxy;
pub use statistics::compute_statistics;
pub use timings::format_timings;
pub use verdict::{Failure, Line, LineContent, Name, Outcome, Summary, Verdict};
