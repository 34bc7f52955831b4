//! What the macros of `tracing` and `log` call in a simulation build.
//!
//! The build adds calls of this crate to the user's own versions of both crates. An [`Observer`] therefore sees every
//! statement without being a subscriber or a logger, and each host's own subscriber and logger work as in production.
//!
//! The observer has two consumers:
//!
//! - *Watching* passes messages to triggers and markers. It is equal in every execution of a run, so the statement
//!   executes like any other code under test.
//! - *Printing* differs between executions. Code that runs only to be printed runs in the observer's print scope.
#![forbid(unsafe_code)]

mod event;
mod interest;
mod macros;
mod message;
mod observer;
mod span;
mod statement;

pub use event::{describe_site, wrap_message};
pub use interest::InterestCache;
pub use message::{CachedValue, Message};
pub use observer::{
    Observer, PrintScope, Site, are_spans_watched, install_observer, is_in_print_scope, is_observed, is_printed,
    start_watching, start_watching_spans, watch_span,
};
pub use span::{PrintedSpan, hide_existing_spans};
pub use statement::Statement;

use tracing_core::Level;

/// The levels, at the index of their verbosity minus one.
const LEVELS: [Level; 5] = [Level::ERROR, Level::WARN, Level::INFO, Level::DEBUG, Level::TRACE];

/// Returns the number that `log` gives to `level`: 1 for errors, up to 5.
#[inline(always)]
pub const fn get_verbosity(level: Level) -> u8 {
    match level {
        Level::ERROR => 1,
        Level::WARN => 2,
        Level::INFO => 3,
        Level::DEBUG => 4,
        _ => 5,
    }
}
