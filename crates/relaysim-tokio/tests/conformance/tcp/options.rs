//! Socket options.

use super::*;

test_on_both! {
    async fn options_have_the_defaults_of_linux() {
        let socket = create_socket!();
        let flags = [socket.keepalive(), socket.reuseaddr(), socket.reuseport(), socket.nodelay()];
        assert_eq!(flags.map(Result::unwrap), [false; 4]);
        assert_eq!((socket.linger().unwrap(), socket.tos_v4().unwrap(), socket.device().unwrap()), (None, 0, None));
        assert!(socket.take_error().unwrap().is_none());
    }

    async fn flags_read_back() {
        let socket = create_socket!(set_keepalive(true), set_reuseaddr(true), set_reuseport(true), set_nodelay(true));
        let flags = [socket.keepalive(), socket.reuseaddr(), socket.reuseport(), socket.nodelay()];
        assert_eq!(flags.map(Result::unwrap), [true; 4]);
    }

    async fn buffer_sizes_are_doubled_and_have_minimums() {
        for (requested, expected) in [(10_000, (20_000, 20_000)), (1, (4608, 2304))] {
            let socket = create_socket!(set_send_buffer_size(requested), set_recv_buffer_size(requested));
            assert_eq!((socket.send_buffer_size().unwrap(), socket.recv_buffer_size().unwrap()), expected);
        }
    }

    async fn linger_has_whole_seconds() {
        #[allow(deprecated)]
        let socket = create_socket!(set_linger(Some(Duration::from_millis(2500))));
        assert_eq!(socket.linger().unwrap(), Some(Duration::from_secs(2)));
    }

    async fn ttl_is_between_1_and_255() {
        let (client, _server) = connect_pair!();
        assert_errno(client.set_ttl(0), libc::EINVAL);
        assert_errno(client.set_ttl(256), libc::EINVAL);
        client.set_ttl(255).unwrap();
        assert_eq!(client.ttl().unwrap(), 255);
    }

    async fn traffic_class_excludes_the_ecn_bits() {
        assert_eq!(create_socket!(set_tos_v4(0x2b)).tos_v4().unwrap(), 0x28);
        assert_errno(create_socket!().set_tclass_v6(0x28), libc::ENOPROTOOPT);
        let socket = tokio::net::TcpSocket::new_v6().unwrap();
        socket.set_tclass_v6(0x2b).unwrap();
        assert_eq!(socket.tclass_v6().unwrap(), 0x28);
    }

    async fn quickack_is_on_until_it_is_cleared() {
        let (client, _server) = connect_pair!();
        assert!(client.quickack().unwrap());
        client.set_quickack(false).unwrap();
        assert!(!client.quickack().unwrap());
    }

    async fn accepted_stream_inherits_the_options_of_the_listener() {
        let listener = create_socket!(set_nodelay(true), bind(ANY_LOOPBACK_PORT)).listen(1).unwrap();
        listener.set_ttl(9).unwrap();
        let client = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (server, _) = listener.accept().await.unwrap();
        assert_eq!((server.nodelay().unwrap(), server.ttl().unwrap(), client.nodelay().unwrap()), (true, 9, false));
    }
}
