//! State behind a pointer in a static, and in a dependency.

use crate::{DELAY, add_restarts};
use relaysim::Sim;
use std::collections::HashMap;
use std::hint::black_box;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex, RwLock};

static SESSIONS: LazyLock<Arc<Mutex<HashMap<u32, u32>>>> = LazyLock::new(Arc::default);
static COUNTER: RwLock<Option<Arc<AtomicU64>>> = RwLock::new(None);

/// Adds a host that calls `action` after `DELAY / divisor`, and keeps the result.
pub fn add_host<T>(sim: &mut Sim, name: &str, divisor: u32, action: impl Fn() -> T + Clone + 'static) {
    sim.add_host(name, move || {
        let action = action.clone();
        async move {
            tokio::time::sleep(DELAY / divisor).await;
            std::mem::forget(action());
            std::future::pending::<Result<(), ()>>().await
        }
    });
}

fn change_pointees() {
    SESSIONS.lock().unwrap().insert(1, 1);
    COUNTER.read().unwrap().as_ref().unwrap().fetch_add(1, Relaxed);
}

/// No server changes the bytes of either static.
fn initialize_statics(sim: &mut Sim, counter: Arc<AtomicU64>) {
    LazyLock::force(&SESSIONS);
    add_host(sim, "initializer", 8, move || *COUNTER.write().unwrap() = Some(counter.clone()));
    add_restarts(sim, || {});
}

#[relaysim::test]
fn changed_by_a_dead_incarnation(sim: &mut Sim) {
    add_host(sim, "server-0", 2, change_pointees);
    initialize_statics(sim, Arc::default());
}

#[relaysim::test]
fn only_read_by_a_dead_incarnation(sim: &mut Sim) {
    // The server changes the blocks that are adjacent to the watched one.
    let mut counters = Vec::from_iter((0..1000).map(|_| Arc::new(AtomicU64::new(0))));
    initialize_statics(sim, counters.remove(990));
    add_host(sim, "stable", 4, change_pointees);
    add_host(sim, "server-0", 2, move || {
        counters.iter().for_each(|counter| _ = counter.fetch_add(1, Relaxed));
        assert_eq!(SESSIONS.lock().unwrap().len(), 1);
        (SESSIONS.clone(), COUNTER.read().unwrap().clone())
    });
}

fn add_dependency_user(sim: &mut Sim, check_at_end: fn()) {
    add_host(sim, "server-0", 2, || colorchoice::ColorChoice::Never.write_global());
    add_restarts(sim, check_at_end);
    black_box(colorchoice::ColorChoice::global());
}

#[relaysim::test]
fn watched_dependency(sim: &mut Sim) {
    sim.watch_statics("colorchoice::*");
    add_dependency_user(sim, || {});
}

#[relaysim::test]
fn unwatched_dependency(sim: &mut Sim) {
    add_dependency_user(sim, || panic!("an application failure"));
}
