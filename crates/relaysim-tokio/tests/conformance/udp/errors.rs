//! ICMP errors and buffer overflow.

use super::get_errno;
use futures_util::FutureExt;
use std::future::poll_fn;
use std::io::ErrorKind;

/// Returns a socket that rejects datagrams from every other socket, and its address.
macro_rules! reserve_closed_port {
    () => {{
        let (reservation, address) = bind_loopback!();
        reservation.connect(address).await.unwrap();
        (reservation, address)
    }};
}

test_on_both! {
    async fn pending_error_is_not_read_readiness() {
        let ((socket, _), (_reservation, destination)) = (bind_loopback!(), reserve_closed_port!());
        socket.connect(destination).await.unwrap();
        socket.send(b"a").await.unwrap();
        assert!(socket.ready(tokio::io::Interest::ERROR).await.unwrap().is_error());
        assert!(socket.readable().now_or_never().is_none());
        assert!(poll_fn(|cx| socket.poll_peek_sender(cx)).now_or_never().is_none());
        assert_eq!(socket.try_recv(&mut [0; 8]).unwrap_err().kind(), ErrorKind::WouldBlock);
        assert_eq!(get_errno(socket.send(b"b").await), Some(libc::ECONNREFUSED));
    }

    async fn pending_error_precedes_a_queued_datagram() {
        let ((socket, address), (peer, destination)) = (bind_loopback!(), reserve_closed_port!());
        socket.connect(destination).await.unwrap();
        peer.send_to(b"abc", address).await.unwrap();
        socket.readable().await.unwrap();
        socket.send(b"a").await.unwrap();
        socket.ready(tokio::io::Interest::ERROR).await.unwrap();
        assert_eq!(get_errno(socket.try_recv(&mut [0; 8])), Some(libc::ECONNREFUSED));
        assert_eq!(socket.try_recv(&mut [0; 8]).unwrap(), 3);
    }

    async fn unconnected_socket_gets_no_error() {
        let ((socket, _), (_reservation, destination)) = (bind_loopback!(), reserve_closed_port!());
        socket.send_to(b"a", destination).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        assert!(socket.take_error().unwrap().is_none());
    }

    async fn loopback_errors_have_no_rate_limit() {
        let ((socket, _), (_reservation, destination)) = (bind_loopback!(), reserve_closed_port!());
        socket.connect(destination).await.unwrap();
        for _ in 0..100 {
            socket.send(b"a").await.unwrap();
            assert_eq!(get_errno(socket.recv(&mut [0; 8]).await), Some(libc::ECONNREFUSED));
        }
    }

    async fn unread_socket_keeps_the_oldest_datagrams() {
        let ((sender, _), (receiver, destination)) = (bind_loopback!(), bind_loopback!());
        for index in 0..=u8::MAX {
            sender.send_to(&vec![index; 60_000], destination).await.unwrap();
        }
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        receiver.readable().await.unwrap();
        let mut buffer = [0];
        let indices = Vec::from_iter(std::iter::from_fn(|| receiver.try_recv(&mut buffer).ok().map(|_| buffer[0])));
        assert!(indices.contains(&0) && !indices.contains(&u8::MAX), "{indices:?}");
        sender.send_to(b"", destination).await.unwrap();
        assert_eq!(receiver.recv(&mut buffer).await.unwrap(), 0);
    }
}
