//! The traffic of `plain`, in the styles and at the sizes that cost the simulator most. See `cargo xtask bench-cliffs`.
//!
//! Without the parameter `is_full_size`, a run has a hundredth of the sessions and lasts 2 s.

mod echo;

use echo::{PORT, Session, serve_with_pool, serve_with_readers, serve_with_task};
use relaysim::{Fault, Link, Nat, NatType, Sim};
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tracing::Instrument;

const SERVER_COUNT: usize = 40;
/// Of all sessions together.
const INTERVAL_PER_SESSION: Duration = Duration::from_micros(20);

static FINISHED_SESSION_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy)]
struct Size {
    client_count: usize,
    session_count: usize,
}

const FEW_CLIENTS: Size = Size { client_count: 160, session_count: 5000 };
const CLIENT_PER_SESSION: Size = Size { client_count: 12_000, session_count: 12_000 };

fn is_full_size(sim: &Sim) -> bool {
    sim.get_parameter("is_full_size").unwrap_or(false)
}

fn get_duration(sim: &Sim) -> Duration {
    Duration::from_secs(if is_full_size(sim) { 60 } else { 2 })
}

fn list_server_names() -> impl Iterator<Item = String> {
    (0..SERVER_COUNT).map(|index| format!("server-{index}"))
}

fn add_task_servers(sim: &mut Sim) {
    list_server_names().for_each(|name| sim.add_host(name, serve_with_task));
}

/// Calls `add_client` with the name and the sessions of each client.
fn add_clients(sim: &mut Sim, size: Size, mut add_client: impl FnMut(&mut Sim, String, Vec<Session>)) {
    let (divisor, interval) =
        (if is_full_size(sim) { 1 } else { 100 }, INTERVAL_PER_SESSION * size.session_count as u32);
    let (client_count, session_count) = (size.client_count.div_ceil(divisor), size.session_count / divisor);
    let packet_count = get_duration(sim).div_duration_f64(interval) as u32;
    sim.virtualize_std();
    sim.isolate_statics("cliffs::FINISHED_SESSION_COUNT");
    sim.set_link("*", "*", create_link());
    let servers = Vec::from_iter(list_server_names().map(|name| SocketAddr::new(sim.get_host_address(&name), PORT)));
    let create_session =
        |index| Session { index, server: servers[index * 7 / 3 % SERVER_COUNT], interval, packet_count };
    for index in 0..client_count {
        add_client(
            sim,
            format!("client-{index}"),
            (index..session_count).step_by(client_count).map(create_session).collect(),
        );
    }
    sim.set_timeout(3 * get_duration(sim));
}

fn create_link() -> Link {
    Link::new().latency(Duration::from_millis(5)..=Duration::from_millis(20))
}

async fn run_sessions(sessions: Vec<Session>) -> io::Result<()> {
    let spawn_session =
        |session: Session| tokio::spawn(session.run_task().instrument(tracing::info_span!("session", session.index)));
    for task in Vec::from_iter(sessions.into_iter().map(spawn_session)) {
        task.await??;
        FINISHED_SESSION_COUNT.fetch_add(1, Relaxed);
    }
    Ok(())
}

fn add_task_client(sim: &mut Sim, name: String, sessions: Vec<Session>) {
    sim.add_client(name, run_sessions(sessions));
}

#[relaysim::test]
fn plain(sim: &mut Sim) {
    add_task_servers(sim);
    add_clients(sim, FEW_CLIENTS, add_task_client);
}

#[relaysim::test]
fn host_per_session(sim: &mut Sim) {
    add_task_servers(sim);
    add_clients(sim, CLIENT_PER_SESSION, add_task_client);
}

#[relaysim::test]
fn gateway_and_link_per_session(sim: &mut Sim) {
    add_task_servers(sim);
    add_clients(sim, CLIENT_PER_SESSION, |sim, name, sessions| {
        add_task_client(sim, name.clone(), sessions);
        sim.add_nat(&name, Nat::new(NatType::PortRestricted));
        sim.set_link(&name, "server-*", create_link().bandwidth(10_000_000, 256_000));
    });
}

#[relaysim::test]
fn subscriber_per_session(sim: &mut Sim) {
    add_task_servers(sim);
    add_clients(sim, CLIENT_PER_SESSION, |sim, name, sessions| {
        sim.add_client(name, async {
            tracing_subscriber::fmt().with_env_filter("info,hyper=warn").init();
            run_sessions(sessions).await
        });
    });
}

#[relaysim::test]
fn thread_per_session(sim: &mut Sim) {
    add_task_servers(sim);
    add_clients(sim, FEW_CLIENTS, |sim, name, sessions| {
        sim.add_client(name, async {
            let spawn_session = |session: Session| tokio::task::spawn_blocking(move || session.run_thread());
            for thread in Vec::from_iter(sessions.into_iter().map(spawn_session)) {
                thread.await??;
            }
            io::Result::Ok(())
        });
    });
}

#[relaysim::test]
fn blocked_readers(sim: &mut Sim) {
    list_server_names().for_each(|name| sim.add_process(name, || serve_with_readers(64)));
    add_clients(sim, FEW_CLIENTS, add_task_client);
}

#[relaysim::test]
fn thread_pool(sim: &mut Sim) {
    list_server_names().for_each(|name| sim.add_process(name, || serve_with_pool(16)));
    add_clients(sim, FEW_CLIENTS, add_task_client);
}

fn schedule_restarts(sim: &mut Sim) {
    const RESTART_INTERVAL: Duration = Duration::from_millis(6);
    let names = Vec::from_iter(list_server_names());
    for (index, name) in (0..get_duration(sim).div_duration_f64(RESTART_INTERVAL) as u32).zip(names.iter().cycle()) {
        sim.schedule_fault(RESTART_INTERVAL * index, Fault::restart(name, Duration::from_millis(1)));
    }
}

#[relaysim::test]
fn restarts_with_threads(sim: &mut Sim) {
    list_server_names().for_each(|name| sim.add_process(name, || serve_with_readers(8)));
    add_clients(sim, FEW_CLIENTS, add_task_client);
    schedule_restarts(sim);
}

#[relaysim::test]
fn restarts_with_leaked_memory(sim: &mut Sim) {
    for name in list_server_names() {
        sim.add_host(name, || {
            // A kill cannot free it, as it cannot free what a static owns.
            std::hint::black_box(vec![vec![1_u8; 1024]; 256].leak());
            serve_with_task()
        });
    }
    add_clients(sim, FEW_CLIENTS, add_task_client);
    schedule_restarts(sim);
}

#[relaysim::test]
fn invariant_over_all_hosts(sim: &mut Sim) {
    let mut names = Vec::from_iter(list_server_names());
    add_task_servers(sim);
    add_clients(sim, FEW_CLIENTS, |sim, name, sessions| {
        names.push(name.clone());
        add_task_client(sim, name, sessions);
    });
    sim.add_invariant("finished sessions", move || {
        let count: u64 =
            names.iter().map(|name| relaysim::with_host(name, || FINISHED_SESSION_COUNT.load(Relaxed))).sum();
        if count <= FEW_CLIENTS.session_count as u64 { Ok(()) } else { Err(count) }
    });
}

#[relaysim::test]
fn log_marker(sim: &mut Sim) {
    sim.declare_log_marker("received packet 1 of");
    add_task_servers(sim);
    add_clients(sim, FEW_CLIENTS, add_task_client);
}
