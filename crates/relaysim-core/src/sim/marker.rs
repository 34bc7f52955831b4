//! Coverage markers, and the log messages that reach markers and triggers.

use super::Sim;
use crate::fault::EventKey;
use crate::world::{World, try_with_world, with_world};
use std::panic::Location;

/// In ascending order of verbosity.
const LEVEL_NAMES: [&str; 5] = ["error", "warn", "info", "debug", "trace"];

/// Coverage markers.
///
/// ```
/// # use relaysim_core::Sim;
/// # fn set_up(sim: &mut Sim) {
/// sim.declare_marker("leader elected");
/// sim.declare_log_marker("reconnect started");
/// sim.set_log_watch_level("info");
/// # }
/// ```
impl Sim {
    /// Declares a marker, so that the campaign's report lists it even if no seed reaches it.
    #[track_caller]
    pub fn declare_marker(&mut self, name: &str) {
        reject_error(with_world(|world| world.markers.register_marker(&world.hooks, name)));
    }

    /// Declares a marker named `text`, which each `tracing` or `log` event whose message contains `text` reaches.
    #[track_caller]
    pub fn declare_log_marker(&mut self, text: &str) {
        self.declare_marker(text);
        with_world(|world| {
            world.with_side_heap(|World { markers, .. }| {
                if markers.log_markers.insert(text.to_owned()) {
                    markers.log_matcher.add_text(text);
                }
            });
        });
    }

    /// Hides the events that are more verbose than `level` from log markers and log triggers, so that disabled ones are not
    /// formatted. `level` is `error`, `warn`, `info`, `debug` or the default, `trace`.
    #[track_caller]
    pub fn set_log_watch_level(&mut self, level: &str) {
        let index = LEVEL_NAMES.iter().position(|name| name.eq_ignore_ascii_case(level));
        reject_error(
            index.map(drop).ok_or_else(|| format!("the log level is {level:?}, expected one of {LEVEL_NAMES:?}")),
        );
        with_world(|world| world.markers.watched_verbosity = index.map(|index| index as u8 + 1));
    }
}

/// Records that the run reached the marker `name`. Outside a simulation it does nothing.
///
/// A campaign reports how many seeds reached each marker, and a marker can trigger a fault.
///
/// ```
/// # use relaysim_core as relaysim;
/// relaysim::reach_marker("session resumed");
/// ```
#[track_caller]
pub fn reach_marker(name: &str) {
    if try_with_world(|world| world.markers.is_repeating_check) == Some(true) {
        return;
    }
    let result =
        try_with_world(|world| world.markers.register_marker(&world.hooks, name).map(|()| world.record_marker(name)));
    reject_error(result.unwrap_or(Ok(())));
}

/// Returns the highest verbosity, from 1 for errors to 5, for which a marker or a trigger needs [`observe_log_message`], or 0.
/// The value is constant once set-up has finished.
pub fn get_watched_verbosity() -> u8 {
    let get_verbosity = |World { markers, .. }: &mut World| {
        (!markers.log_matcher.is_empty()).then_some(markers.watched_verbosity.unwrap_or(LEVEL_NAMES.len() as u8))
    };
    try_with_world(get_verbosity).flatten().unwrap_or(0)
}

/// Passes the message of a `tracing` event to markers and triggers. It does not allocate on the run's heap.
pub fn observe_log_message(message: &str) {
    try_with_world(|world| {
        let Some(host) = world.get_live_host().filter(|_| world.markers.log_matcher.can_match(message)) else { return };
        for text in world.with_side_heap(|world| world.markers.log_matcher.find_texts(message)) {
            if world.markers.log_markers.contains(text) {
                world.record_marker(text);
            }
            world.count_trigger_event(host, EventKey::Log(text));
        }
    });
}

/// Whether the test has a marker for a span.
pub fn has_span_markers() -> bool {
    with_world(|world| !world.markers.span_markers.is_empty())
}

/// Reaches the marker for spans named `name`, if there is one.
pub fn observe_span(name: &str) {
    try_with_world(|world| world.markers.span_markers.contains(name).then(|| world.record_marker(name)));
}

#[track_caller]
fn reject_error(result: Result<(), String>) {
    if let Err(message) = result {
        crate::outcome::reject_usage(Location::caller(), message);
    }
}
