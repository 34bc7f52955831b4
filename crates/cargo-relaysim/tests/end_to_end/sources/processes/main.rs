//! A test passes, unless its name ends with `_fails` or `_fails_by_seed`. Those fail with the message `planted bug`.
//! After `_ends_as_`, a name has the kind of its failure.

mod costs;
mod files;
mod known_bugs;
mod limits;
mod loopback;
mod panics;
mod preemption;
mod races;
mod signals;
mod threads;
mod timers;

use relaysim::{HostState, Sim};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

struct DropGuard<F: FnMut()>(F);

impl<F: FnMut()> Drop for DropGuard<F> {
    fn drop(&mut self) {
        (self.0)()
    }
}

/// Adds a client that calls `check` after 5 seconds.
fn add_checking_client(sim: &mut Sim, check: impl FnOnce() + 'static) {
    sim.virtualize_std();
    sim.add_client("client", async {
        tokio::time::sleep(5 * SECOND).await;
        std::io::Result::Ok(check())
    });
}

/// Adds the host `server`, whose first incarnation calls `main`.
fn add_server(sim: &mut Sim, main: impl Fn() + 'static) {
    let has_started = HostState::<bool>::new_persistent();
    sim.add_process("server", move || {
        if !has_started.update_value(|has_started| std::mem::replace(has_started, true)) {
            main();
        }
        std::io::Result::Ok(())
    });
}

/// Adds the host `server`, and a client that waits until its `main` has returned.
fn add_awaited_server(sim: &mut Sim, main: impl Fn() + 'static) {
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    sim.virtualize_std();
    add_server(sim, move || sender.send(main()).unwrap());
    sim.add_client("client", async move { receiver.recv().await.ok_or(()) });
}
