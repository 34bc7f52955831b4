//! Binding, source address selection and the two address families.

use super::get_errno;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

const MAPPED_LOCALHOST: Ipv6Addr = Ipv4Addr::LOCALHOST.to_ipv6_mapped();

test_on_both! {
    async fn wildcard_conflicts_with_a_specific_address() {
        use tokio::net::UdpSocket;
        let (_specific, address) = bind_loopback!();
        for wildcard in ["0.0.0.0", "::", "::ffff:0.0.0.0"] {
            assert_eq!(get_errno(UdpSocket::bind((wildcard, address.port())).await), Some(libc::EADDRINUSE));
            let socket = UdpSocket::bind((wildcard, 0)).await.unwrap();
            let bound_address = socket.local_addr().unwrap();
            assert_eq!(bound_address.ip().to_string(), wildcard);
            assert_eq!(get_errno(UdpSocket::bind(("127.0.0.1", bound_address.port())).await), Some(libc::EADDRINUSE));
        }
    }

    async fn two_addresses_share_a_port() {
        let first = tokio::net::UdpSocket::bind("127.77.0.1:0").await.unwrap();
        let port = first.local_addr().unwrap().port();
        let second = tokio::net::UdpSocket::bind(("127.77.0.2", port)).await.unwrap();
        first.send_to(b"a", second.local_addr().unwrap()).await.unwrap();
        assert_eq!(second.recv_from(&mut [0; 8]).await.unwrap(), (1, first.local_addr().unwrap()));
    }

    async fn wildcard_replies_from_the_primary_address() {
        let server = tokio::net::UdpSocket::bind("0.0.0.0:0").await.unwrap();
        let (port, (client, _)) = (server.local_addr().unwrap().port(), bind_loopback!());
        client.send_to(b"a", ("127.0.0.9", port)).await.unwrap();
        server.send_to(b"b", server.peek_sender().await.unwrap()).await.unwrap();
        assert_eq!(client.peek_sender().await.unwrap(), (Ipv4Addr::LOCALHOST, port).into());
    }

    async fn connect_narrows_a_wildcard_to_the_source_address() {
        let (socket, (_peer, peer_address)) = (tokio::net::UdpSocket::bind("0.0.0.0:0").await.unwrap(), bind_loopback!());
        socket.connect(peer_address).await.unwrap();
        let address = socket.local_addr().unwrap();
        assert_eq!(address.ip(), Ipv4Addr::LOCALHOST);
        tokio::net::UdpSocket::bind(("127.77.0.3", address.port())).await.unwrap();
    }

    async fn second_connect_replaces_the_peer() {
        let [(socket, address), (first, first_address), (second, second_address)] =
            [bind_loopback!(), bind_loopback!(), bind_loopback!()];
        socket.connect(first_address).await.unwrap();
        socket.connect(second_address).await.unwrap();
        first.send_to(b"a", address).await.unwrap();
        second.send_to(b"bb", address).await.unwrap();
        assert_eq!(socket.recv_from(&mut [0; 8]).await.unwrap(), (2, second_address));
        socket.send_to(b"ccc", first_address).await.unwrap();
        assert_eq!(first.recv_from(&mut [0; 8]).await.unwrap(), (3, address));
    }

    async fn unspecified_destination_is_the_local_host() {
        for (local, destination) in [("127.0.0.9", "0.0.0.0"), ("::1", "::")] {
            let socket = tokio::net::UdpSocket::bind((local, 0)).await.unwrap();
            let address = socket.local_addr().unwrap();
            socket.connect((destination, address.port())).await.unwrap();
            assert_eq!(socket.peer_addr().unwrap(), address);
        }
    }

    async fn ipv6_wildcard_sees_ipv4_peers_in_mapped_form() {
        let server = tokio::net::UdpSocket::bind("[::]:0").await.unwrap();
        let destination = SocketAddr::from((Ipv4Addr::LOCALHOST, server.local_addr().unwrap().port()));
        let (client, source) = bind_loopback!();
        client.send_to(b"a", destination).await.unwrap();
        let mapped_source = server.peek_sender().await.unwrap();
        assert_eq!(mapped_source, (MAPPED_LOCALHOST, source.port()).into());
        for reply_address in [mapped_source, source] {
            server.send_to(b"bc", reply_address).await.unwrap();
            assert_eq!(client.recv_from(&mut [0; 8]).await.unwrap(), (2, destination));
        }
        server.connect(source).await.unwrap();
        assert_eq!(server.peer_addr().unwrap(), mapped_source);
        assert_eq!(server.local_addr().unwrap().ip(), MAPPED_LOCALHOST);
    }

    async fn ipv6_payload_limit_is_65527_bytes() {
        let socket = tokio::net::UdpSocket::bind("[::1]:0").await.unwrap();
        let address = socket.local_addr().unwrap();
        assert_eq!(get_errno(socket.send_to(&vec![7; 65_528], address).await), Some(libc::EMSGSIZE));
        socket.send_to(&vec![7; 65_527], address).await.unwrap();
        assert_eq!(socket.recv_from(&mut vec![0; 70_000]).await.unwrap(), (65_527, address));
    }

    async fn unusable_destination_gives_the_error_of_linux() {
        for (local, destination, expected_errnos) in [
            ("127.0.0.1", "::1", [libc::EAFNOSUPPORT; 2]),
            ("127.0.0.1", "::ffff:127.0.0.1", [libc::EAFNOSUPPORT; 2]),
            ("::1", "127.0.0.1", [libc::ENETUNREACH, libc::EAFNOSUPPORT]),
            ("::1", "::ffff:127.0.0.1", [libc::ENETUNREACH; 2]),
            ("::ffff:127.0.0.1", "::1", [libc::EAFNOSUPPORT; 2]),
        ] {
            let socket = tokio::net::UdpSocket::bind((local, 0)).await.unwrap();
            let peer = tokio::net::UdpSocket::bind((destination, 0)).await.unwrap();
            let address = peer.local_addr().unwrap();
            let errors = [get_errno(socket.send_to(b"a", address).await), get_errno(socket.connect(address).await)];
            assert_eq!(errors, expected_errnos.map(Some), "{local} to {destination}");
            assert_eq!(get_errno(socket.send_to(b"a", (local, 0)).await), Some(libc::EINVAL));
        }
    }

    async fn ipv6_options_need_an_ipv6_socket() {
        let (ipv4_socket, _) = bind_loopback!();
        assert_eq!(get_errno(ipv4_socket.set_tclass_v6(4)), Some(libc::ENOPROTOOPT));
        assert_eq!(get_errno(ipv4_socket.multicast_loop_v6()), Some(libc::EOPNOTSUPP));
        let socket = tokio::net::UdpSocket::bind("[::1]:0").await.unwrap();
        socket.set_tclass_v6(4).unwrap();
        assert_eq!(get_errno(socket.set_tclass_v6(256)), Some(libc::EINVAL));
        assert_eq!((socket.tclass_v6().unwrap(), socket.multicast_loop_v6().unwrap()), (4, true));
    }
}
