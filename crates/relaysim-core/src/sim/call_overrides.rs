//! Results that a test gives to calls which would otherwise end the run. Each use reaches a marker, so reports list it.

use super::Sim;
use crate::marker::Markers;
use crate::outcome::reject_usage;
use crate::world::{World, with_idle_world, with_world};
use std::panic::Location;

/// Linux's `MAX_ERRNO`.
const MAX_ERRNO: i32 = 4095;

/// Calls that are not simulated.
///
/// ```
/// # mod libc { pub const ENOSYS: i32 = 38; pub const SOL_SOCKET: i32 = 1; pub const SO_ZEROCOPY: i32 = 60; }
/// # fn set_up(sim: &mut relaysim_core::Sim) {
/// sim.fail_call("signalfd", libc::ENOSYS);
/// sim.ignore_socket_option(libc::SOL_SOCKET, libc::SO_ZEROCOPY);
/// # }
/// ```
impl Sim {
    /// Makes each call of the C function or system call `name` that would end the run fail with `errno` instead.
    ///
    /// A simulated call is unaffected, so `fail_call("socket", EAFNOSUPPORT)` fails only sockets that are not simulated.
    #[track_caller]
    pub fn fail_call(&mut self, name: &str, errno: i32) {
        if !(1..=MAX_ERRNO).contains(&errno) {
            reject_usage(Location::caller(), format!("errno {errno} is not between 1 and {MAX_ERRNO}"));
        }
        let name = name.trim_end_matches("()");
        let marker = format!("{name} failed with errno {errno}");
        self.declare_marker(&marker);
        update_markers(|markers| _ = markers.failed_calls.insert(name.to_owned(), (errno, marker.clone().leak())));
    }

    /// Makes `setsockopt` store an option that is not simulated, without effect. `getsockopt` returns its value.
    #[track_caller]
    pub fn ignore_socket_option(&mut self, level: i32, name: i32) {
        let marker = format!("socket option {name} of level {level} was ignored");
        self.declare_marker(&marker);
        update_markers(|markers| _ = markers.ignored_options.insert((level, name), marker.clone().leak()));
    }
}

fn update_markers(update: impl FnOnce(&mut Markers)) {
    with_world(|world| world.with_side_heap(|World { markers, .. }| update(markers)));
}

/// Returns the `errno` that [`Sim::fail_call`] has set for `name`, and records that use.
pub fn find_call_error(name: &str) -> Option<i32> {
    with_idle_world(|world| {
        let errno = world.with_side_heap(|world| {
            let Some(&(errno, marker)) = world.markers.failed_calls.get(name) else { return 0 };
            world.record_marker(marker);
            errno
        });
        (errno != 0).then_some(errno)
    })?
}

/// Returns whether the test has called [`Sim::ignore_socket_option`] for the option, and records that use.
pub fn is_socket_option_ignored(level: i32, name: i32) -> bool {
    let record_use = |world: &mut World| {
        let marker = world.markers.ignored_options.get(&(level, name)).copied();
        marker.inspect(|marker| world.record_marker(marker)).is_some()
    };
    with_idle_world(|world| world.with_side_heap(record_use)) == Some(true)
}
