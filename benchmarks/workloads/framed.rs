//! `framed`: 20,000 TCP connections to ten Zipf-distributed servers exchange length-delimited frames through
//! tokio-util's `Framed`, with a `timeout` per frame on both sides.
//!
//! `Counter::Completed` counts round trips.

use std::time::Duration;

use bench_scenario::counters::*;
use bench_scenario::flow::{Flow, count_packets};
use bench_scenario::packet::*;
use bench_scenario::rng::Rng;
use bench_scenario::*;
use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::backend::{Instant, TcpListener, TcpStream, interval_at, sleep, spawn, timeout};

// Host indices: 0..10 servers, 10..110 clients.
const SERVER_COUNT: u8 = 10;
const CLIENT_HOST_COUNT: u8 = 100;
const CONNECTION_COUNT: u32 = 20_000;

const FRAME_LENGTH: usize = 200;
const CONNECT_SPREAD_NS: u64 = 200 * MILLISECOND;
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const DRAIN_NS: u64 = 50 * MILLISECOND;

pub fn build_scenario(run_length: u64) -> Scenario {
    Scenario::new(
        SERVER_COUNT + CLIENT_HOST_COUNT,
        LinkModel::Lossless,
        move |host| run_host(host, run_length),
        move || assert_counter_equals(Counter::Completed, count_packets(CONNECTION_COUNT, run_length)),
    )
}

async fn run_host(host: u8, run_length: u64) {
    if host < SERVER_COUNT {
        spawn(run_server());
    } else {
        for id in (u32::from(host - SERVER_COUNT)..CONNECTION_COUNT).step_by(CLIENT_HOST_COUNT.into()) {
            spawn(send_requests(id, Flow::new(id, run_length)));
        }
    }
    sleep(Duration::from_nanos(WINDOW_START_NS + run_length * SECOND + DRAIN_NS)).await;
}

fn frame_stream(stream: TcpStream) -> Framed<TcpStream, LengthDelimitedCodec> {
    stream.set_nodelay(true).unwrap();
    Framed::new(stream, LengthDelimitedCodec::new())
}

async fn run_server() {
    let listener = TcpListener::bind(get_wildcard_address(PORT)).await.unwrap();
    loop {
        let (stream, _) = listener.accept().await.unwrap();
        spawn(echo_requests(stream));
    }
}

async fn echo_requests(stream: TcpStream) {
    let mut connection = frame_stream(stream);
    while let Some(request) = timeout(IDLE_TIMEOUT, connection.next()).await.expect("IDLE_TIMEOUT elapsed") {
        connection.send(request.unwrap().freeze()).await.unwrap();
    }
}

async fn send_requests(id: u32, flow: Flow) {
    let mut interval = interval_at(Instant::now() + flow.start_offset, flow.period);
    let mut rng = Rng((CONNECTION_COUNT + id).into());
    sleep(Duration::from_nanos(TRAFFIC_START_NS + rng.draw_below(CONNECT_SPREAD_NS))).await;
    let server_address = get_host_address(rng.draw_zipf(0..SERVER_COUNT));
    let mut connection = frame_stream(TcpStream::connect(server_address).await.unwrap());
    for sequence in 0..flow.packet_count {
        interval.tick().await;
        connection.send(Bytes::from(build_data_packet(id, sequence, FRAME_LENGTH))).await.unwrap();
        let response = timeout(RESPONSE_TIMEOUT, connection.next()).await.expect("RESPONSE_TIMEOUT elapsed");
        let response = response.expect("the server closed the connection").unwrap();
        assert_eq!(verify_data_packet(&response, id, FRAME_LENGTH), sequence);
        increment_counter(Counter::Completed);
    }
    // Every run length keeps all connections open to the end, so the fixed cost of a run is constant.
    std::future::pending().await
}
