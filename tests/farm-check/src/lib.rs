//! An independent checker of a farm. It knows only the HTTP interface and the CLI's JSON output.
//!
//! One [`Proxy`] forwards to all coordinators, so its history orders every request and response without a clock.
//! [`collect_evidence`] adds the farm's final state, and [`find_violations`] checks each [`Promise`]. [`trace`] checks
//! the events of one run.

#![forbid(unsafe_code)]

mod evidence;
mod history;
mod http;
mod leases;
mod promises;
mod proxy;
mod statistics;
mod timeline;
pub mod trace;
mod upload;

pub use evidence::{Campaign, Evidence, EvidenceSources, collect_evidence};
pub use history::{Call, Request, Response, read_history, read_json_lines};
pub use promises::{Promise, Violation, find_violations};
pub use proxy::Proxy;
pub use statistics::compute_statistics;
