//! `quic`: four relays fan 20 tracks out to 2,000 viewers over quinn and rustls, with quinn's default settings.
//!
//! As in Media over QUIC, each group of frames is one unidirectional stream and starts with a large key frame. Every
//! viewer has its own endpoint and connection. Track popularity is Zipf-distributed, and frame lengths vary by 48x.
//!
//! `Counter::Completed` counts the frames that reached a viewer.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bench_scenario::counters::*;
use bench_scenario::packet::*;
use bench_scenario::rng::Rng;
use bench_scenario::*;
use bytes::Bytes;
use quinn::rustls::RootCertStore;
use quinn::rustls::pki_types::PrivatePkcs8KeyDer;
use quinn::{ClientConfig, Connection, Incoming, ServerConfig};
use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};
use tokio::sync::mpsc;

use crate::backend::{Instant, bind_quic_endpoint, interval_at, sleep, spawn};

// Host indices: 0..4 relays, 4..24 publishers, 24..124 viewers.
const RELAY_COUNT: u8 = 4;
const TRACK_COUNT: u8 = 20;
const FIRST_VIEWER_HOST: u8 = RELAY_COUNT + TRACK_COUNT;
const VIEWER_HOST_COUNT: u8 = 100;
const VIEWERS_PER_HOST: u64 = 20;
const VIEWER_COUNT: u64 = VIEWER_HOST_COUNT as u64 * VIEWERS_PER_HOST;

/// A group lasts one second.
const FRAMES_PER_GROUP: u32 = 25;
const FRAME_PERIOD_NS: u64 = SECOND / FRAMES_PER_GROUP as u64;
/// Tracks take these lengths in rotation.
const FRAME_LENGTHS: [usize; 3] = [800, 2_400, 200];
const KEY_FRAME_FACTOR: usize = 4;

const SERVER_NAME: &str = "relay";
const CONNECT_SPREAD_NS: u64 = 400 * MILLISECOND;
const COUNTER_POLL_PERIOD: Duration = Duration::from_millis(100);

/// A client's first stream holds one of these roles and a track.
const ROLE_PUBLISHER: u8 = 0;
const ROLE_VIEWER: u8 = 1;

type Subscriptions = Arc<Mutex<HashMap<u8, Vec<mpsc::UnboundedSender<Bytes>>>>>;

pub fn build_scenario(run_length: u64) -> Scenario {
    let (server_config, client_config) = create_configs();
    let group_count = run_length as u32;
    Scenario::new(
        FIRST_VIEWER_HOST + VIEWER_HOST_COUNT,
        LinkModel::Lossy,
        move |host| run_host(host, group_count, server_config.clone(), client_config.clone()),
        move || {
            assert_counter_equals(Counter::Subscribed, VIEWER_COUNT);
            assert_counter_equals(Counter::Completed, count_frames(group_count));
        },
    )
}

fn create_configs() -> (ServerConfig, ClientConfig) {
    let key_pair = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).unwrap();
    let certificate = CertificateParams::new([SERVER_NAME.into()]).unwrap().self_signed(&key_pair).unwrap();
    let key = PrivatePkcs8KeyDer::from(key_pair.serialize_der());
    let mut roots = RootCertStore::empty();
    roots.add(certificate.der().clone()).unwrap();
    (
        ServerConfig::with_single_cert(vec![certificate.der().clone()], key.into()).unwrap(),
        ClientConfig::with_root_certificates(Arc::new(roots)).unwrap(),
    )
}

fn count_frames(group_count: u32) -> u64 {
    u64::from(group_count * FRAMES_PER_GROUP) * VIEWER_COUNT
}

fn get_frame_length(track: u8, sequence: u32) -> usize {
    let factor = if sequence.is_multiple_of(FRAMES_PER_GROUP) { KEY_FRAME_FACTOR } else { 1 };
    factor * FRAME_LENGTHS[usize::from(track) % FRAME_LENGTHS.len()]
}

async fn wait_for_counter(counter: Counter, expected_count: u64) {
    while get_counter(counter) < expected_count {
        sleep(COUNTER_POLL_PERIOD).await;
    }
}

async fn run_host(host: u8, group_count: u32, server_config: ServerConfig, client_config: ClientConfig) {
    let mut rng = Rng(host.into());
    if host < RELAY_COUNT {
        spawn(run_relay(server_config, group_count));
    } else if host < FIRST_VIEWER_HOST {
        spawn(publish_track(client_config, host - RELAY_COUNT, rng.draw_below(SECOND), group_count));
    } else {
        for _ in 0..VIEWERS_PER_HOST {
            let (track, delay_ns) = (rng.draw_zipf(0..TRACK_COUNT), rng.draw_below(CONNECT_SPREAD_NS));
            spawn(view_track(client_config.clone(), track, delay_ns, group_count));
        }
    }
    wait_for_counter(Counter::Subscribed, VIEWER_COUNT).await;
    wait_for_counter(Counter::Completed, count_frames(group_count)).await;
}

async fn connect_to_relay(config: ClientConfig, role: u8, track: u8, delay_ns: u64) -> Connection {
    sleep(Duration::from_nanos(TRAFFIC_START_NS + delay_ns)).await;
    let endpoint = bind_quic_endpoint(0, None).await;
    let relay_address = get_host_address(track % RELAY_COUNT);
    let connection = endpoint.connect_with(config, relay_address, SERVER_NAME).unwrap().await.unwrap();
    connection.open_uni().await.unwrap().write_all(&[role, track]).await.unwrap();
    connection
}

async fn publish_track(config: ClientConfig, track: u8, phase_ns: u64, group_count: u32) {
    let connection = connect_to_relay(config, ROLE_PUBLISHER, track, 0).await;
    let (sender, receiver) = mpsc::unbounded_channel();
    spawn(send_frames(connection, receiver));
    wait_for_counter(Counter::Subscribed, VIEWER_COUNT).await;
    let mut interval =
        interval_at(Instant::now() + Duration::from_nanos(phase_ns), Duration::from_nanos(FRAME_PERIOD_NS));
    for sequence in 0..group_count * FRAMES_PER_GROUP {
        interval.tick().await;
        sender.send(build_data_packet(track.into(), sequence, get_frame_length(track, sequence)).into()).unwrap();
    }
    std::future::pending().await
}

async fn view_track(config: ClientConfig, track: u8, delay_ns: u64, group_count: u32) {
    let connection = connect_to_relay(config, ROLE_VIEWER, track, delay_ns).await;
    receive_frames(connection, track, group_count, |_| increment_counter(Counter::Completed)).await
}

async fn run_relay(config: ServerConfig, group_count: u32) {
    let endpoint = bind_quic_endpoint(PORT, Some(config)).await;
    let subscriptions = Subscriptions::default();
    while let Some(incoming) = endpoint.accept().await {
        spawn(serve_client(incoming, subscriptions.clone(), group_count));
    }
}

async fn serve_client(incoming: Incoming, subscriptions: Subscriptions, group_count: u32) {
    let connection = incoming.await.unwrap();
    let request = connection.accept_uni().await.unwrap().read_to_end(2).await.unwrap();
    match request[..] {
        [ROLE_PUBLISHER, track] => {
            let forward_frame = |frame: &[u8]| {
                let frame = Bytes::copy_from_slice(frame);
                for subscriber in &subscriptions.lock().unwrap()[&track] {
                    subscriber.send(frame.clone()).unwrap();
                }
            };
            receive_frames(connection, track, group_count, forward_frame).await
        }
        [ROLE_VIEWER, track] => {
            let (sender, receiver) = mpsc::unbounded_channel();
            subscriptions.lock().unwrap().entry(track).or_default().push(sender);
            increment_counter(Counter::Subscribed);
            send_frames(connection, receiver).await
        }
        _ => panic!("expected a role and a track, got {request:?}"),
    }
}

/// Opens a stream for each group. Dropping a stream finishes it.
async fn send_frames(connection: Connection, mut frames: mpsc::UnboundedReceiver<Bytes>) {
    while let Some(key_frame) = frames.recv().await {
        let mut stream = connection.open_uni().await.unwrap();
        stream.write_chunk(key_frame).await.unwrap();
        for _ in 1..FRAMES_PER_GROUP {
            stream.write_chunk(frames.recv().await.unwrap()).await.unwrap();
        }
    }
}

/// Verifies every frame of `track` in order. It never returns, so no run length includes closing `connection`.
async fn receive_frames(connection: Connection, track: u8, group_count: u32, handle_frame: impl Fn(&[u8])) {
    let mut buffer = vec![0; get_frame_length(track, 0)];
    for group in 0..group_count {
        let mut stream = connection.accept_uni().await.unwrap();
        for sequence in group * FRAMES_PER_GROUP..(group + 1) * FRAMES_PER_GROUP {
            let frame = &mut buffer[..get_frame_length(track, sequence)];
            stream.read_exact(frame).await.unwrap();
            assert_eq!(verify_data_packet(frame, track.into(), frame.len()), sequence);
            handle_frame(frame);
        }
        assert_eq!(stream.read(&mut buffer).await.unwrap(), None, "expected the end of group {group}");
    }
    std::future::pending().await
}
