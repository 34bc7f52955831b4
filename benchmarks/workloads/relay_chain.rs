//! `nightly`, `media` and `idle`: 5,000 sessions through chains of two to four relays on 200 hosts.
//!
//! `Counter::Completed` counts the distinct data packets that reached a server.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, Waker};
use std::time::Duration;

use bench_scenario::counters::*;
use bench_scenario::packet::*;
use bench_scenario::topology::*;
use bench_scenario::*;

use crate::backend::{Instant, SOCKET_CALL_DELAY_NS, UdpSocket, interval_at, sleep, sleep_until, spawn};

const RETRANSMIT_TIMEOUT_NS: u64 = 120 * MILLISECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Workload {
    Nightly,
    Media,
    Idle,
}

struct Plan {
    workload: Workload,
    payload_length: usize,
    period_ns: u64,
    run_end_ns: u64,
    topology: Topology,
    /// Indexed by chain node. A host accesses only the entries of its own nodes.
    node_states: Vec<NodeState>,
}

/// 5 packets/s of 200 bytes per session, with an ACK, a retransmit timer and a 1 s keepalive on each hop.
pub fn build_nightly_scenario(run_length: u64) -> Scenario {
    build_scenario(Workload::Nightly, run_length)
}

/// 50 packets/s of 160 bytes per session, forwarded without acknowledgement.
pub fn build_media_scenario(run_length: u64) -> Scenario {
    build_scenario(Workload::Media, run_length)
}

/// One keepalive per host and second.
pub fn build_idle_scenario(run_length: u64) -> Scenario {
    build_scenario(Workload::Idle, run_length)
}

fn build_scenario(workload: Workload, run_length: u64) -> Scenario {
    let (payload_length, period_ns, drain_ns) = match workload {
        Workload::Nightly => (200, 200 * MILLISECOND, SECOND),
        Workload::Media | Workload::Idle => (160, 20 * MILLISECOND, 300 * MILLISECOND),
    };
    let traffic_end_ns = WINDOW_START_NS + run_length * SECOND;
    let topology = Topology::new(period_ns, traffic_end_ns);
    let node_states = topology.nodes.iter().map(|_| NodeState::default()).collect();
    let run_end_ns = traffic_end_ns + drain_ns;
    let plan: &Plan =
        Box::leak(Box::new(Plan { workload, payload_length, period_ns, run_end_ns, topology, node_states }));
    Scenario::new(HOST_COUNT, LinkModel::Lossy, |host| run_host(plan, host), || verify_counters(plan))
}

fn verify_counters(Plan { workload, topology, .. }: &Plan) {
    match workload {
        Workload::Nightly => {
            assert_counter_equals(Counter::Completed, topology.sum_packets(|_| 1.0) as u64);
            let retransmits_per_hop = DELIVERY_PROBABILITY.powi(-2) - 1.0;
            let mean = topology.sum_packets(|session| session.hop_count as f64) * retransmits_per_hop;
            assert_counter_near(Counter::TimedOut, mean, mean);
        }
        Workload::Media => {
            let mean = topology.sum_packets(|session| DELIVERY_PROBABILITY.powi(session.hop_count as i32));
            // A chain has four hops on average.
            assert_counter_near(Counter::Completed, mean, mean * 4.0 * LOSS_PROBABILITY);
        }
        Workload::Idle => {
            let expected = (0..HOST_COUNT).map(|host| topology.get_keepalive_count(host.into())).sum();
            assert_counter_equals(Counter::Sent, expected);
        }
    }
    assert_loss_rate();
}

/// Stop-and-wait state of one chain node, shared by its receiver and sender tasks.
#[derive(Default)]
struct NodeState {
    send_queue: RefCell<VecDeque<Vec<u8>>>,
    sender_waker: Cell<Option<Waker>>,
    received_count: Cell<u32>,
    acknowledged_count: Cell<u32>,
}

impl NodeState {
    fn wake_sender(&self) {
        if let Some(waker) = self.sender_waker.take() {
            waker.wake();
        }
    }

    fn wait_until<T>(&self, get_value: impl Fn(&Self) -> Option<T>) -> impl Future<Output = T> {
        poll_fn(move |context| match get_value(self) {
            Some(value) => Poll::Ready(value),
            None => {
                self.sender_waker.set(Some(context.waker().clone()));
                Poll::Pending
            }
        })
    }
}

// A macro keeps the size of the calling future independent of a wrapper future.
macro_rules! send_packet {
    ($socket:expr, $packet:expr, $address:expr) => {{
        increment_counter(Counter::Sent);
        $socket.send_to($packet, $address).await.unwrap();
    }};
}

async fn run_host(plan: &'static Plan, host: u8) {
    let start = Instant::now();
    let get_instant = move |offset_ns| start + Duration::from_nanos(offset_ns);
    let socket: &'static UdpSocket = Box::leak(Box::new(UdpSocket::bind(get_wildcard_address(PORT)).await.unwrap()));
    let states = &plan.node_states[..];
    let local_nodes: Vec<usize> =
        (0..plan.topology.nodes.len()).filter(|&node| plan.topology.nodes[node].host == host).collect();

    if plan.workload == Workload::Idle {
        spawn(receive_reliable(plan, socket, states));
        let first_tick = get_instant(plan.topology.keepalive_start_ns[host as usize]);
        spawn(send_keepalives(plan, socket, host as usize, (host + 1) % HOST_COUNT, first_tick));
    } else {
        // If socket calls consume virtual time, one task cannot sustain a relay's packet rate.
        // The task count is 1.5 times the mean number of concurrent socket calls, plus one.
        let calls_per_packet = if plan.workload == Workload::Nightly { 3 } else { 2 };
        let busy_ns = local_nodes.len() as u64 * calls_per_packet * SOCKET_CALL_DELAY_NS;
        for _ in 0..=(busy_ns * 3 / 2).div_ceil(plan.period_ns) {
            if plan.workload == Workload::Nightly {
                spawn(receive_reliable(plan, socket, states));
            } else {
                spawn(forward_media(plan, socket));
            }
        }
        for session in plan
            .topology
            .sessions
            .iter()
            .filter(|session| plan.topology.nodes[session.first_node as usize].host == host)
        {
            let state = &states[session.first_node as usize];
            spawn(generate_packets(plan, socket, session, state, get_instant(session.start_ns)));
        }
        for node in local_nodes {
            let next_host = plan.topology.nodes[node].next_host;
            if plan.workload == Workload::Nightly && next_host != NO_HOST {
                spawn(send_reliable(socket, &states[node], next_host));
                spawn(send_keepalives(
                    plan,
                    socket,
                    node,
                    next_host,
                    get_instant(plan.topology.keepalive_start_ns[node]),
                ));
            }
        }
    }
    sleep_until(get_instant(plan.run_end_ns)).await;
}

async fn generate_packets(plan: &Plan, socket: &UdpSocket, session: &Session, state: &NodeState, first_tick: Instant) {
    let mut interval = interval_at(first_tick, Duration::from_nanos(plan.period_ns));
    let node = session.first_node;
    let next_host = plan.topology.nodes[node as usize].next_host;
    let mut packet = vec![node as u8; plan.payload_length];
    for sequence in 0..session.packet_count {
        interval.tick().await;
        packet[..HEADER_LENGTH].copy_from_slice(&encode_header(KIND_DATA, node + 1, sequence));
        if plan.workload == Workload::Nightly {
            state.send_queue.borrow_mut().push_back(packet.clone());
            state.wake_sender();
        } else {
            send_packet!(socket, &packet, get_host_address(next_host));
        }
    }
}

async fn forward_media(plan: &Plan, socket: &UdpSocket) {
    let mut buffer = [0; MAX_PACKET_LENGTH];
    loop {
        let (length, _) = socket.recv_from(&mut buffer).await.unwrap();
        increment_counter(Counter::Received);
        let (_, node, sequence) = decode_header(&buffer);
        let next_host = plan.topology.nodes[node as usize].next_host;
        if next_host == NO_HOST {
            assert_eq!(length, plan.payload_length);
            increment_counter(Counter::Completed);
        } else {
            buffer[..HEADER_LENGTH].copy_from_slice(&encode_header(KIND_DATA, node + 1, sequence));
            send_packet!(socket, &buffer[..length], get_host_address(next_host));
        }
    }
}

async fn receive_reliable(plan: &Plan, socket: &UdpSocket, states: &[NodeState]) {
    let mut buffer = [0; MAX_PACKET_LENGTH];
    loop {
        let (length, source) = socket.recv_from(&mut buffer).await.unwrap();
        increment_counter(Counter::Received);
        let (kind, node, sequence) = decode_header(&buffer);
        let state = &states[node as usize];
        if kind == KIND_DATA {
            if sequence == state.received_count.get() {
                state.received_count.set(sequence + 1);
                if plan.topology.nodes[node as usize].next_host == NO_HOST {
                    assert_eq!(length, plan.payload_length);
                    increment_counter(Counter::Completed);
                } else {
                    buffer[..HEADER_LENGTH].copy_from_slice(&encode_header(KIND_DATA, node + 1, sequence));
                    state.send_queue.borrow_mut().push_back(buffer[..length].to_vec());
                    state.wake_sender();
                }
            }
            send_packet!(socket, &encode_header(KIND_ACK, node - 1, sequence), source);
        } else if kind == KIND_ACK && sequence == state.acknowledged_count.get() {
            state.acknowledged_count.set(sequence + 1);
            state.wake_sender();
        }
    }
}

/// Arms one `Sleep` per packet: an ACK drops it, a timeout resets it.
async fn send_reliable(socket: &UdpSocket, state: &NodeState, next_host: u8) {
    for sequence in 0u32.. {
        let packet = state.wait_until(|state| state.send_queue.borrow_mut().pop_front()).await;
        let mut timer = pin!(sleep(Duration::from_nanos(RETRANSMIT_TIMEOUT_NS)));
        loop {
            send_packet!(socket, &packet, get_host_address(next_host));
            tokio::select! {
                biased;
                _ = state.wait_until(move |state| (state.acknowledged_count.get() > sequence).then_some(())) => break,
                _ = &mut timer => increment_counter(Counter::TimedOut),
            }
            timer.as_mut().reset(Instant::now() + Duration::from_nanos(RETRANSMIT_TIMEOUT_NS));
        }
    }
}

async fn send_keepalives(plan: &Plan, socket: &UdpSocket, node: usize, next_host: u8, first_tick: Instant) {
    let mut interval = interval_at(first_tick, Duration::from_secs(1));
    for _ in 0..plan.topology.get_keepalive_count(node) {
        interval.tick().await;
        send_packet!(socket, &encode_header(KIND_KEEPALIVE, node as u32 + 1, 0), get_host_address(next_host));
    }
}
