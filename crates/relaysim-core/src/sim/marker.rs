//! Coverage markers, and the log messages that reach markers and triggers.

use super::Sim;
use crate::fault::EventKey;
use crate::world::{World, try_with_world, with_world};
use std::panic::Location;

/// Coverage markers.
///
/// ```
/// # use relaysim_core::Sim;
/// # fn set_up(sim: &mut Sim) {
/// sim.declare_marker("leader elected");
/// sim.declare_log_marker("reconnect started");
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

/// Whether a marker or a trigger needs [`observe_log_message`]. The value is constant once set-up has finished.
pub fn has_log_watchers() -> bool {
    try_with_world(|world| !world.markers.log_matcher.is_empty()).unwrap_or(false)
}

/// Passes the message of a `tracing` event to markers and triggers. It does not allocate on the run's heap.
pub fn observe_log_message(message: &str) {
    try_with_world(|world| {
        let Some(host) = world.get_live_host() else { return };
        for text in world.with_side_heap(|world| world.markers.log_matcher.find_texts(message)) {
            if world.markers.log_markers.contains(text) {
                world.record_marker(text);
            }
            world.count_trigger_event(host, EventKey::Log(text));
        }
    });
}

#[track_caller]
fn reject_error(result: Result<(), String>) {
    if let Err(message) = result {
        crate::outcome::reject_usage(Location::caller(), message);
    }
}
