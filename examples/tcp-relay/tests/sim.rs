//! Viewers, two tiers of relays and two origins, under every kind of fault.

use relaysim::{FaultProfile, Link, Nat, NatType, Sim};
use std::time::Duration;
use tcp_relay::origin::{FRAME_INTERVAL, run_origin};
use tcp_relay::{relay::run_relay, viewer::Viewer};
use tokio::net::TcpListener;

const LISTEN_ADDRESS: &str = "0.0.0.0:7000";
const HOSTS_PER_TIER: u32 = 2;
/// 30 s of media.
const FRAME_COUNT: u32 = 300;

/// Every 25th frame is a key frame of many segments. Stream 0 has the highest rate.
fn create_frame(stream_id: u32, sequence: u32) -> Vec<u8> {
    let length = match sequence {
        FRAME_COUNT.. => return Vec::new(),
        _ if sequence.is_multiple_of(25) => 20_000,
        _ => 100 + sequence * 37 % 1200,
    };
    [stream_id.to_be_bytes(), sequence.to_be_bytes()].concat().repeat(length.div_ceil(8 * (stream_id + 1)) as usize)
}

fn list_servers(tier: &str) -> Vec<String> {
    (0..HOSTS_PER_TIER).map(|index| format!("{tier}-{index}:7000")).collect()
}

async fn verify_stream(viewer: Viewer) -> Result<(), String> {
    let mut sequence = 0;
    let verify_frame = |frame| {
        assert!(frame == create_frame(viewer.stream_id, sequence), "frame {sequence} has the wrong contents");
        sequence += 1;
    };
    viewer.receive_stream(verify_frame).await;
    if sequence == FRAME_COUNT { Ok(()) } else { Err(format!("the stream ended after {sequence} frames")) }
}

#[relaysim::test]
fn viewers_receive_every_frame_once(sim: &mut Sim) {
    let ms = Duration::from_millis;
    let retries_timed_out_read = sim.get_parameter("bug").unwrap_or(false);
    for index in 0..HOSTS_PER_TIER {
        sim.add_host(format!("origin-{index}"), async || {
            run_origin(TcpListener::bind(LISTEN_ADDRESS).await?, create_frame).await
        });
        for (tier, upstream_tier) in [("regional", "origin"), ("edge", "regional")] {
            sim.add_host(format!("{tier}-{index}"), move || async move {
                run_relay(TcpListener::bind(LISTEN_ADDRESS).await?, list_servers(upstream_tier).into()).await
            });
        }
    }
    for stream_id in 0..sim.get_parameter("viewer_count").unwrap_or(3) {
        let viewer = Viewer { servers: list_servers("edge"), stream_id, retries_timed_out_read };
        sim.add_client(format!("viewer-{stream_id}"), verify_stream(viewer));
    }
    let access_link = Link::new().latency(ms(10)..=ms(40)).loss(0.01).reorder(0.02, ms(60)).duplicate(0.001);
    sim.set_link("*", "*", Link::new().latency(ms(2)..=ms(20)));
    sim.set_link("viewer-*", "edge-*", access_link.bandwidth(2_000_000, 30_000).corrupt(0.001));
    sim.add_nat("viewer-*", Nat::new(NatType::PortRestricted));
    // Every viewer is still receiving when the last fault ends. It then has time for the whole stream and to reconnect.
    let stream_duration = FRAME_COUNT * FRAME_INTERVAL;
    sim.generate_faults(FaultProfile::new("*").window(Duration::ZERO..=stream_duration));
    sim.set_timeout(3 * stream_duration);
}
