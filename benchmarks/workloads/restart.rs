//! `restart`: a relay with 2,000 sessions restarts every 2 s. It has a task, a channel and an upstream socket per
//! session. Clients detect the restart by a timeout and reconnect with backoff.
//!
//! `Counter::Completed` counts the pairs of a session and a relay incarnation that carried an echo.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bench_scenario::counters::*;
use bench_scenario::packet::*;
use bench_scenario::rng::Rng;
use bench_scenario::*;
use bytes::Bytes;
use tokio::sync::mpsc;

use super::counted_socket::CountedSocket;
use crate::backend::{Instant, interval_at, sleep, spawn, timeout};

const RELAY_HOST: u8 = 0;
const SERVER_HOST: u8 = 1;
const FIRST_CLIENT_HOST: u8 = 2;
const CLIENT_HOST_COUNT: u8 = 50;
const SESSION_COUNT: u32 = 2_000;

const PACKET_LENGTH: usize = 200;
const SESSION_QUEUE_CAPACITY: usize = 32;
const ECHO_TIMEOUT: Duration = Duration::from_millis(400);
const INITIAL_BACKOFF: Duration = Duration::from_millis(90);
const MAX_BACKOFF: Duration = Duration::from_millis(150);
const UPTIME: Duration = Duration::from_millis(1_500);
const RESTART_PERIOD: Duration = Duration::from_secs(2);

pub fn build_scenario(run_length: u64) -> Scenario {
    let restart_count = run_length / RESTART_PERIOD.as_secs();
    let outages = (0..restart_count as u32).map(|index| index * RESTART_PERIOD + UPTIME..(index + 1) * RESTART_PERIOD);
    let verify_counters = move || {
        assert_counter_equals(Counter::Started, restart_count + 1);
        assert_counter_equals(Counter::Completed, (restart_count + 1) * u64::from(SESSION_COUNT));
    };
    let host_count = FIRST_CLIENT_HOST + CLIENT_HOST_COUNT;
    Scenario {
        outages: Some(outages.collect()),
        ..Scenario::new(host_count, LinkModel::Lossy, move |host| run_host(host, run_length), verify_counters)
    }
}

async fn run_host(host: u8, run_length: u64) {
    if host == RELAY_HOST {
        return run_relay().await;
    } else if host == SERVER_HOST {
        spawn(run_server());
    } else {
        for session in (u32::from(host - FIRST_CLIENT_HOST)..SESSION_COUNT).step_by(CLIENT_HOST_COUNT.into()) {
            spawn(run_client(session));
        }
    }
    sleep(UPTIME + Duration::from_secs(run_length)).await;
}

async fn run_server() {
    let socket = CountedSocket::bind(PORT).await;
    let mut buffer = [0; MAX_PACKET_LENGTH];
    loop {
        let (packet, source) = socket.recv_from(&mut buffer).await;
        socket.send_to(packet, source).await;
    }
}

async fn run_relay() {
    increment_counter(Counter::Started);
    let incarnation = get_counter(Counter::Started) as u32;
    let socket = Arc::new(CountedSocket::bind(PORT).await);
    let mut sessions: HashMap<u32, mpsc::Sender<Bytes>> = HashMap::new();
    let mut buffer = [0; MAX_PACKET_LENGTH];
    loop {
        let (packet, source) = socket.recv_from(&mut buffer).await;
        let (kind, session, _) = decode_header(packet);
        if kind == KIND_CONNECT {
            sessions.entry(session).or_insert_with(|| {
                let (sender, receiver) = mpsc::channel(SESSION_QUEUE_CAPACITY);
                spawn(relay_session(session, socket.clone(), source, receiver));
                sender
            });
            socket.send_to(&encode_header(KIND_ACK, session, incarnation), source).await;
        } else if let Some(sender) = sessions.get(&session) {
            sender.send(Bytes::copy_from_slice(packet)).await.unwrap();
        }
    }
}

async fn relay_session(
    session: u32,
    downstream: Arc<CountedSocket>,
    client: SocketAddr,
    mut requests: mpsc::Receiver<Bytes>,
) {
    let upstream = CountedSocket::bind(0).await;
    let mut buffer = [0; MAX_PACKET_LENGTH];
    loop {
        tokio::select! {
            Some(packet) = requests.recv() => upstream.send_to(&packet, get_host_address(SERVER_HOST)).await,
            (packet, _) = upstream.recv_from(&mut buffer) => {
                verify_data_packet(packet, session, PACKET_LENGTH);
                downstream.send_to(packet, client).await;
            }
        }
    }
}

async fn run_client(session: u32) {
    sleep(Duration::from_nanos(TRAFFIC_START_NS + Rng(session.into()).draw_below(100 * MILLISECOND))).await;
    let socket = CountedSocket::bind(0).await;
    let mut last_incarnation = 0;
    loop {
        let incarnation = connect_session(&socket, session).await;
        exchange_packets(&socket, session, || {
            if incarnation > last_incarnation {
                last_incarnation = incarnation;
                increment_counter(Counter::Completed);
            }
        })
        .await;
    }
}

/// Returns the incarnation of the relay that accepted the session.
async fn connect_session(socket: &CountedSocket, session: u32) -> u32 {
    let mut backoff = INITIAL_BACKOFF;
    let mut buffer = [0; MAX_PACKET_LENGTH];
    loop {
        socket.send_to(&encode_header(KIND_CONNECT, session, 0), get_host_address(RELAY_HOST)).await;
        if let Ok((packet, _)) = timeout(backoff, socket.recv_from(&mut buffer)).await
            && let (KIND_ACK, _, incarnation) = decode_header(packet)
        {
            return incarnation;
        }
        backoff = MAX_BACKOFF.min(backoff * 5 / 4);
    }
}

/// Sends 10 packets/s, or 50 for 2% of the sessions, until no echo has arrived for `ECHO_TIMEOUT`.
async fn exchange_packets(socket: &CountedSocket, session: u32, mut record_echo: impl FnMut()) {
    let period = Duration::from_millis(if session.is_multiple_of(50) { 20 } else { 100 });
    let mut send_interval = interval_at(Instant::now(), period);
    let mut echo_timer = pin!(sleep(ECHO_TIMEOUT));
    let mut sequence = 0;
    let mut buffer = [0; MAX_PACKET_LENGTH];
    loop {
        tokio::select! {
            _ = send_interval.tick() => {
                let packet = build_data_packet(session, sequence, PACKET_LENGTH);
                socket.send_to(&packet, get_host_address(RELAY_HOST)).await;
                sequence += 1;
            }
            (packet, _) = socket.recv_from(&mut buffer) => {
                if decode_header(packet).0 == KIND_DATA {
                    verify_data_packet(packet, session, PACKET_LENGTH);
                    echo_timer.as_mut().reset(Instant::now() + ECHO_TIMEOUT);
                    record_echo();
                }
            }
            () = &mut echo_timer => return,
        }
    }
}
