//! `sockets`: 20,000 paired UDP sockets on 200 hosts. Each has a task that `select!`s over the socket, a send
//! interval and three timers that are reset on every received packet.

use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use bench_scenario::counters::*;
use bench_scenario::flow::{Flow, count_packets};
use bench_scenario::packet::*;
use bench_scenario::*;

use super::counted_socket::CountedSocket;
use crate::backend::{Instant, interval_at, sleep, spawn};

const HOST_COUNT: u8 = 200;
const SOCKETS_PER_HOST: u16 = 100;
const SOCKET_COUNT: u32 = HOST_COUNT as u32 * SOCKETS_PER_HOST as u32;
const PACKET_LENGTH: usize = 200;

/// Expires after one lost packet of a slow flow. A fast flow would have to lose 13 in a row.
const LOSS_TIMEOUT: Duration = Duration::from_millis(300);
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const DRAIN_NS: u64 = 400 * MILLISECOND;

pub fn build_scenario(run_length: u64) -> Scenario {
    let run_host = move |host| async move {
        for index in 0..SOCKETS_PER_HOST {
            spawn(run_endpoint(host, index, run_length));
        }
        sleep(Duration::from_nanos(WINDOW_START_NS + run_length * SECOND + DRAIN_NS)).await;
    };
    Scenario::new(HOST_COUNT, LinkModel::Lossy, run_host, move || verify_counters(run_length))
}

fn verify_counters(run_length: u64) {
    assert_counter_equals(Counter::Sent, count_packets(SOCKET_COUNT, run_length));
    assert_loss_rate();
    // The loss timer expires after a flow's final packet, and when a slow flow receives one packet and loses the next.
    let (mut mean, mut variance) = (0.0, 0.0);
    for flow in (0..SOCKET_COUNT).map(|id| Flow::new(id, run_length)).filter(|flow| flow.packet_count > 0) {
        if 2 * flow.period > LOSS_TIMEOUT {
            mean += DELIVERY_PROBABILITY * (1.0 + f64::from(flow.packet_count - 1) * LOSS_PROBABILITY);
            variance += f64::from(flow.packet_count) * LOSS_PROBABILITY;
        } else {
            mean += 1.0;
        }
    }
    assert_counter_near(Counter::TimedOut, mean, variance);
}

fn get_socket_id(host: u8, index: u16) -> u32 {
    u32::from(host) * u32::from(SOCKETS_PER_HOST) + u32::from(index)
}

async fn run_endpoint(host: u8, index: u16, run_length: u64) {
    // The pairing is symmetric: the two host indices sum to an odd number that depends on `index`.
    let peer_host = ((2 * index + 1 + u16::from(HOST_COUNT - host)) % u16::from(HOST_COUNT)) as u8;
    let peer_address = SocketAddr::new(get_host_address(peer_host).ip(), PORT + index);
    let (id, peer_id) = (get_socket_id(host, index), get_socket_id(peer_host, index));
    let flow = Flow::new(id, run_length);

    let socket = CountedSocket::bind(PORT + index).await;
    let mut send_interval = interval_at(Instant::now() + flow.start_offset, flow.period);
    let mut loss_timer = pin!(sleep(LOSS_TIMEOUT));
    let mut stall_timer = pin!(sleep(STALL_TIMEOUT));
    let mut idle_timer = pin!(sleep(IDLE_TIMEOUT));
    let mut is_receiving = false;
    let mut sequence = 0;
    let mut buffer = [0; MAX_PACKET_LENGTH];
    loop {
        tokio::select! {
            (packet, _) = socket.recv_from(&mut buffer) => {
                verify_data_packet(packet, peer_id, PACKET_LENGTH);
                let now = Instant::now();
                loss_timer.as_mut().reset(now + LOSS_TIMEOUT);
                stall_timer.as_mut().reset(now + STALL_TIMEOUT);
                idle_timer.as_mut().reset(now + IDLE_TIMEOUT);
                is_receiving = true;
            }
            _ = send_interval.tick(), if sequence < flow.packet_count => {
                socket.send_to(&build_data_packet(id, sequence, PACKET_LENGTH), peer_address).await;
                sequence += 1;
            }
            () = &mut loss_timer, if is_receiving => {
                increment_counter(Counter::TimedOut);
                is_receiving = false;
            }
            () = &mut stall_timer => panic!("socket {id} received nothing for {STALL_TIMEOUT:?}"),
            () = &mut idle_timer => panic!("socket {id} received nothing for {IDLE_TIMEOUT:?}"),
        }
    }
}
