//! The functions that a process has passed to `atexit`.

use crate::world::with_idle_world;
use relaysim_model::HostId;

fn with_handlers<T>(access: impl FnOnce(&mut Vec<extern "C" fn()>) -> T) -> Option<T> {
    with_idle_world(|world| {
        let host = world.get_live_host().filter(|&host| host != HostId::NONE)?;
        Some(access(&mut world.hosts.get_host_mut(host).process.exit_handlers))
    })?
}

/// Registers `handler` for the exit of the current process.
pub fn add_exit_handler(handler: extern "C" fn()) {
    with_handlers(|handlers| handlers.push(handler));
}

/// Calls and removes the handlers of the current process, latest first.
pub fn run_exit_handlers() {
    while let Some(handler) = with_handlers(Vec::pop).flatten() {
        super::abandon_cancelled_poll();
        handler();
    }
}
