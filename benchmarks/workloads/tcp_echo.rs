//! `tcp` and `tcp_bulk`: host 0 echoes; host 1 keeps one message in flight on each of 16 connections.
//!
//! `Counter::Completed` counts round trips.

use std::time::Duration;

use bench_scenario::counters::*;
use bench_scenario::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::backend::{TcpListener, TcpStream, sleep, spawn};

const CONNECTION_COUNT: u64 = 16;
/// The rate that `LOSSLESS_LATENCY` allows. A backend that adds delay takes more virtual time for the same load.
const ROUND_TRIPS_PER_SECOND: u64 = 500;

pub fn build_small_scenario(run_length: u64) -> Scenario {
    build_scenario(run_length, 64)
}

pub fn build_bulk_scenario(run_length: u64) -> Scenario {
    build_scenario(run_length, 16_384)
}

fn build_scenario(run_length: u64, payload_length: usize) -> Scenario {
    let round_trip_count = run_length * ROUND_TRIPS_PER_SECOND;
    let expected_count = round_trip_count * CONNECTION_COUNT;
    let run_host = move |host| async move {
        if host == 0 {
            let listener = TcpListener::bind(get_wildcard_address(PORT)).await.unwrap();
            for _ in 0..CONNECTION_COUNT {
                let (stream, _) = listener.accept().await.unwrap();
                spawn(echo_requests(stream, round_trip_count, payload_length));
            }
        } else {
            sleep(Duration::from_nanos(TRAFFIC_START_NS)).await;
            for _ in 0..CONNECTION_COUNT {
                let stream = TcpStream::connect(get_host_address(0)).await.unwrap();
                spawn(send_requests(stream, round_trip_count, payload_length));
            }
        }
        while get_counter(Counter::Completed) < expected_count {
            sleep(Duration::from_secs(1)).await;
        }
    };
    Scenario::new(2, LinkModel::Lossless, run_host, move || assert_counter_equals(Counter::Completed, expected_count))
}

async fn echo_requests(mut stream: TcpStream, round_trip_count: u64, payload_length: usize) {
    let mut buffer = vec![0; payload_length];
    for _ in 0..round_trip_count {
        stream.read_exact(&mut buffer).await.unwrap();
        stream.write_all(&buffer).await.unwrap();
        stream.flush().await.unwrap();
    }
    // Closing the connection is not part of the load.
    std::mem::forget(stream);
}

async fn send_requests(mut stream: TcpStream, round_trip_count: u64, payload_length: usize) {
    let mut request = vec![1; payload_length];
    let mut response = vec![0; payload_length];
    for sequence in 0..round_trip_count {
        request[..8].copy_from_slice(&sequence.to_le_bytes());
        stream.write_all(&request).await.unwrap();
        stream.flush().await.unwrap();
        stream.read_exact(&mut response).await.unwrap();
        assert_eq!(request[..8], response[..8]);
        increment_counter(Counter::Completed);
    }
    std::mem::forget(stream);
}
