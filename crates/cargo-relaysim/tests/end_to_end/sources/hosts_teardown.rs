//! Destructors of a killed process, which production never runs.

use crate::{DELAY, add_restarts};
use relaysim::Sim;
use std::future::pending;
use std::sync::{Arc, Condvar, Mutex};

struct DropGuard<F: FnMut()>(F);

impl<F: FnMut()> Drop for DropGuard<F> {
    fn drop(&mut self) {
        self.0();
    }
}

/// Adds a server that calls `destructor` twice per future: in a task, a blocking call and a blocked poll.
fn add_server(sim: &mut Sim, name: &str, destructor: impl FnMut() + Clone + Send + 'static) {
    let create_future = move || {
        let guards = [DropGuard(destructor.clone()), DropGuard(destructor.clone())];
        async { (guards, pending::<Result<(), ()>>().await).1 }
    };
    sim.add_host(format!("server-{name}"), move || {
        let block_on = |future| tokio::runtime::Handle::current().block_on(future);
        let (first_future, second_future) = (create_future(), create_future());
        tokio::task::spawn_blocking(move || block_on(first_future));
        tokio::spawn(async move { tokio::task::block_in_place(|| block_on(second_future)) });
        create_future()
    });
}

#[relaysim::test]
fn fatal_destructors(sim: &mut Sim) {
    std::panic::set_hook(Box::new(|_| std::process::exit(1)));
    let drop_count = Arc::new(Mutex::new(0));
    let server_drop_count = drop_count.clone();
    add_server(sim, "panic", move || {
        let mut drop_count = server_drop_count.lock().unwrap();
        *drop_count += 1;
        panic!("destructor of a killed process");
    });
    add_server(sim, "abort", || std::process::abort());
    add_server(sim, "exit", || std::process::exit(0));
    add_server(sim, "clock", || _ = std::time::SystemTime::now());
    add_server(sim, "file", || _ = std::fs::remove_file("relay.pid"));
    add_server(sim, "socket", || _ = std::net::UdpSocket::bind("127.0.0.1:0"));
    add_server(sim, "thread", || _ = std::thread::spawn(|| {}));
    add_server(sim, "wait", || drop(Condvar::new().wait(Mutex::new(()).lock().unwrap())));
    add_restarts(sim, move || {
        assert!(!std::thread::panicking());
        assert_eq!(*drop_count.lock().unwrap(), 12);
    });
}

#[relaysim::test]
fn panic_after_abandoned_destructors(sim: &mut Sim) {
    add_server(sim, "panic", || panic!("destructor of a killed process"));
    add_restarts(sim, || {
        let mutex = Mutex::new(());
        let _ = std::panic::catch_unwind(|| mutex.lock().map(|_guard| panic!("caught")));
        panic!("poisoned: {}, panicking: {}", mutex.is_poisoned(), std::thread::panicking());
    });
}

#[relaysim::test]
fn crash_in_a_dead_destructor(sim: &mut Sim) {
    add_server(sim, "overflow", || _ = crate::recurse_forever(0));
    add_restarts(sim, || {});
}

#[relaysim::test]
fn abort_in_a_live_destructor(sim: &mut Sim) {
    add_server(sim, "abort", || std::process::abort());
    add_restarts(sim, || {});
    sim.add_client("live", async {
        let _guard = DropGuard(|| std::process::abort());
        tokio::time::sleep(2 * DELAY).await;
        Ok::<(), ()>(())
    });
}

#[relaysim::test]
fn escape_in_a_destructor_after_an_exit(sim: &mut Sim) {
    sim.add_client("client", async {
        let guard = DropGuard(|| _ = std::time::SystemTime::now());
        Ok::<(), ()>(drop(tokio::spawn(async { drop((guard, pending::<()>().await)) })))
    });
}
