//! tokio-util, compiled from unchanged source.

use futures_util::{SinkExt, StreamExt};
use std::time::Duration;
use tokio_util::codec::{Framed, LinesCodec};

const MILLISECOND: Duration = Duration::from_millis(1);

test_in_shadow_build! {
    async fn framed_carries_a_line_that_exceeds_the_pipe() {
        let (left, right) = tokio::io::duplex(3);
        let (mut left, mut right) = (Framed::new(left, LinesCodec::new()), Framed::new(right, LinesCodec::new()));
        let (send_result, line) = tokio::join!(left.send("0123456789"), right.next());
        send_result.unwrap();
        assert_eq!(line.unwrap().unwrap(), "0123456789");
    }

    async fn udp_framed_carries_a_line_and_its_source() {
        let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let address = socket.local_addr().unwrap();
        let mut framed = tokio_util::udp::UdpFramed::new(socket, LinesCodec::new());
        framed.send(("line", address)).await.unwrap();
        assert_eq!(framed.next().await.unwrap().unwrap(), ("line".to_owned(), address));
    }

    async fn delay_queue_follows_resets_and_removals() {
        let mut queue = tokio_util::time::DelayQueue::new();
        let start = tokio::time::Instant::now();
        let keys = [10, 20, 30, 40].map(|delay_ms| queue.insert_at(delay_ms, start + delay_ms * MILLISECOND));
        queue.reset_at(&keys[0], start + 50 * MILLISECOND);
        queue.remove(&keys[2]);
        assert_eq!(queue.map(|entry| entry.into_inner()).collect::<Vec<_>>().await, [20, 40, 10]);
        assert!(start.elapsed() > 50 * MILLISECOND);
    }

    async fn cancellation_token_ends_tracked_tasks() {
        let (token, tracker) = (tokio_util::sync::CancellationToken::new(), tokio_util::task::TaskTracker::new());
        let tasks = [(); 3].map(|()| tracker.spawn(token.child_token().cancelled_owned()));
        tracker.close();
        assert!(tokio::time::timeout(MILLISECOND, tracker.wait()).await.is_err());
        token.cancel();
        tracker.wait().await;
        assert!(tasks.iter().all(tokio::task::JoinHandle::is_finished));
    }
}
