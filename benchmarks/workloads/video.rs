//! `video`: four relays fan 20 streams of 1,200-byte packets out to 2,000 viewers, through `HashMap`s and one
//! channel and task per subscriber. Stream popularity is Zipf-distributed.
//!
//! `Counter::Completed` counts the packets that reached a viewer.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bench_scenario::counters::*;
use bench_scenario::packet::*;
use bench_scenario::rng::Rng;
use bench_scenario::*;
use bytes::Bytes;
use tokio::sync::mpsc;

use super::counted_socket::CountedSocket;
use crate::backend::{Instant, interval_at, sleep, spawn};

// Host indices: 0..4 relays, 4..24 publishers, 24..124 viewers.
const RELAY_COUNT: u8 = 4;
const STREAM_COUNT: u8 = 20;
const FIRST_VIEWER_HOST: u8 = RELAY_COUNT + STREAM_COUNT;
const VIEWER_HOST_COUNT: u8 = 100;
const VIEWERS_PER_HOST: usize = 20;

const PACKET_LENGTH: usize = 1_200;
const FRAMES_PER_SECOND: u64 = 25;
const FRAME_PERIOD_NS: u64 = SECOND / FRAMES_PER_SECOND;
const PACKETS_PER_FRAME: u32 = 10;
const SUBSCRIBER_QUEUE_CAPACITY: usize = 64;
/// All copies of a subscription are lost with probability 1e-12.
const SUBSCRIBE_REPEAT_COUNT: u32 = 6;
const DRAIN_NS: u64 = 200 * MILLISECOND;

pub fn build_scenario(run_length: u64) -> Scenario {
    Scenario::new(
        FIRST_VIEWER_HOST + VIEWER_HOST_COUNT,
        LinkModel::Lossy,
        move |host| run_host(host, run_length),
        move || verify_counters(run_length),
    )
}

/// Returns the stream of each viewer on `host`.
fn draw_streams(host: u8) -> impl Iterator<Item = u8> {
    let mut rng = Rng(host.into());
    (0..VIEWERS_PER_HOST).map(move |_| rng.draw_zipf(0..STREAM_COUNT))
}

fn get_relay_address(stream: u8) -> SocketAddr {
    get_host_address(stream % RELAY_COUNT)
}

fn verify_counters(run_length: u64) {
    let mut viewer_counts = [0.0; STREAM_COUNT as usize];
    for stream in (FIRST_VIEWER_HOST..FIRST_VIEWER_HOST + VIEWER_HOST_COUNT).flat_map(draw_streams) {
        viewer_counts[usize::from(stream)] += 1.0;
    }
    let packet_count = (run_length * FRAMES_PER_SECOND * u64::from(PACKETS_PER_FRAME)) as f64;
    let mean = packet_count * viewer_counts.iter().sum::<f64>() * DELIVERY_PROBABILITY.powi(2);
    // A loss before the relay affects all viewers of the stream; a loss after it affects one.
    let variance =
        packet_count * viewer_counts.iter().map(|count| count * count + count).sum::<f64>() * LOSS_PROBABILITY;
    assert_counter_near(Counter::Completed, mean, variance);
    assert_loss_rate();
}

async fn run_host(host: u8, run_length: u64) {
    if host < RELAY_COUNT {
        spawn(run_relay());
    } else if host < FIRST_VIEWER_HOST {
        spawn(publish_stream(host - RELAY_COUNT, (run_length * FRAMES_PER_SECOND) as u32));
    } else {
        for stream in draw_streams(host) {
            spawn(receive_stream(stream));
        }
    }
    sleep(Duration::from_nanos(WINDOW_START_NS + run_length * SECOND + DRAIN_NS)).await;
}

async fn publish_stream(stream: u8, frame_count: u32) {
    let start_ns = WINDOW_START_NS + Rng(stream.into()).draw_below(FRAME_PERIOD_NS);
    let mut interval =
        interval_at(Instant::now() + Duration::from_nanos(start_ns), Duration::from_nanos(FRAME_PERIOD_NS));
    let socket = CountedSocket::bind(0).await;
    for frame in 0..frame_count {
        interval.tick().await;
        for sequence in frame * PACKETS_PER_FRAME..(frame + 1) * PACKETS_PER_FRAME {
            socket.send_to(&build_data_packet(stream.into(), sequence, PACKET_LENGTH), get_relay_address(stream)).await;
        }
    }
}

async fn run_relay() {
    let socket = Arc::new(CountedSocket::bind(PORT).await);
    let mut streams: HashMap<u32, HashMap<SocketAddr, mpsc::Sender<Bytes>>> = HashMap::new();
    let mut buffer = [0; MAX_PACKET_LENGTH];
    loop {
        let (packet, source) = socket.recv_from(&mut buffer).await;
        let (kind, stream, _) = decode_header(packet);
        let subscribers = streams.entry(stream).or_default();
        if kind == KIND_CONNECT {
            subscribers.entry(source).or_insert_with(|| {
                let (sender, receiver) = mpsc::channel(SUBSCRIBER_QUEUE_CAPACITY);
                spawn(serve_subscriber(socket.clone(), source, receiver));
                sender
            });
        } else {
            let packet = Bytes::copy_from_slice(packet);
            for subscriber in subscribers.values() {
                subscriber.send(packet.clone()).await.unwrap();
            }
        }
    }
}

async fn serve_subscriber(socket: Arc<CountedSocket>, subscriber: SocketAddr, mut packets: mpsc::Receiver<Bytes>) {
    while let Some(packet) = packets.recv().await {
        socket.send_to(&packet, subscriber).await;
    }
}

async fn receive_stream(stream: u8) {
    let socket = CountedSocket::bind(0).await;
    for _ in 0..SUBSCRIBE_REPEAT_COUNT {
        sleep(Duration::from_nanos(TRAFFIC_START_NS)).await;
        socket.send_to(&encode_header(KIND_CONNECT, stream.into(), 0), get_relay_address(stream)).await;
    }
    let mut buffer = [0; MAX_PACKET_LENGTH];
    loop {
        let (packet, _) = socket.recv_from(&mut buffer).await;
        verify_data_packet(packet, stream.into(), PACKET_LENGTH);
        increment_counter(Counter::Completed);
    }
}
