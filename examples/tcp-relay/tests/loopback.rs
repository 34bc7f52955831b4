//! The same code on real tokio, over loopback.

use tcp_relay::{origin::run_origin, relay::run_relay, viewer::Viewer};
use tokio::net::TcpListener;

async fn bind_listener() -> (TcpListener, Vec<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = vec![listener.local_addr().unwrap().to_string()];
    (listener, addresses)
}

#[tokio::test]
async fn viewer_receives_a_stream_through_a_relay() {
    let ((origin, origin_addresses), (relay, servers)) = (bind_listener().await, bind_listener().await);
    tokio::spawn(run_origin(origin, |stream_id, sequence| vec![stream_id as u8; 3 - sequence as usize]));
    tokio::spawn(run_relay(relay, origin_addresses.into()));
    let mut frames = Vec::new();
    Viewer { servers, stream_id: 7, retries_timed_out_read: false }.receive_stream(|frame| frames.push(frame)).await;
    assert_eq!(frames, [vec![7; 3], vec![7; 2], vec![7]]);
}
