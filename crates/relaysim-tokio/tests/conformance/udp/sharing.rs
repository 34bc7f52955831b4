//! Options that are set before `bind`, which tokio leaves to `socket2`: port sharing, `IPV6_V6ONLY`, buffer sizes.

use super::get_errno;
use relaysim_core::net::SocketOption::{OnlyV6, ReceiveBufferSize, ReuseAddress, ReusePort, SendBufferSize};
use relaysim_core::net::{ReceiveMode, SocketOption};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

/// A non-blocking socket of the kernel, or of the simulator if a simulation is running.
enum RawSocket {
    Kernel(socket2::Socket),
    Simulated(relaysim_core::net::UdpSocket),
}

impl RawSocket {
    /// Sets each of `options` to 1, and binds.
    fn bind(ip: &str, port: u16, options: &[SocketOption]) -> io::Result<Self> {
        let address = SocketAddr::new(ip.parse().unwrap(), port);
        if relaysim_core::process::get_context().is_some() {
            let socket = relaysim_core::net::UdpSocket::new(address.is_ipv6())?;
            options.iter().try_for_each(|&option| socket.set_option(option, 1))?;
            return socket.bind_to(address).map(|()| Self::Simulated(socket));
        }
        let socket = socket2::Socket::new(socket2::Domain::for_address(address), socket2::Type::DGRAM, None)?;
        socket.set_nonblocking(true)?;
        options.iter().try_for_each(|option| match option {
            ReuseAddress => socket.set_reuse_address(true),
            ReusePort => socket.set_reuse_port(true),
            OnlyV6 => socket.set_only_v6(true),
            ReceiveBufferSize => socket.set_recv_buffer_size(1),
            SendBufferSize => socket.set_send_buffer_size(1),
            _ => unreachable!("no test sets {option:?}"),
        })?;
        socket.bind(&address.into()).map(|()| Self::Kernel(socket))
    }

    fn get_port(&self) -> u16 {
        match self {
            Self::Kernel(socket) => socket.local_addr().unwrap().as_socket().unwrap().port(),
            Self::Simulated(socket) => socket.local_addr().unwrap().port(),
        }
    }

    fn get_buffer_sizes(&self) -> [usize; 2] {
        match self {
            Self::Kernel(socket) => [socket.recv_buffer_size().unwrap(), socket.send_buffer_size().unwrap()],
            Self::Simulated(socket) => {
                [ReceiveBufferSize, SendBufferSize].map(|size| socket.get_option(size).unwrap() as usize)
            }
        }
    }

    fn connect_to(&self, peer: SocketAddr) {
        match self {
            Self::Kernel(socket) => socket.connect(&peer.into()).unwrap(),
            Self::Simulated(socket) => socket.connect(peer).unwrap(),
        }
    }

    fn discard_datagram(&self) -> io::Result<()> {
        match self {
            Self::Kernel(socket) => socket.recv(&mut []).map(drop),
            Self::Simulated(socket) => socket.try_receive(ReceiveMode::Consume, |_, _| ()),
        }
    }
}

/// Waits until `$sockets` have received `$total` datagrams, and returns the count of each.
macro_rules! count_datagrams {
    ($sockets:expr, $total:expr) => {{
        let mut counts = $sockets.map(|_| 0);
        while counts.iter().sum::<usize>() < $total {
            tokio::time::sleep(Duration::from_millis(1)).await;
            for (count, socket) in counts.iter_mut().zip($sockets) {
                *count += std::iter::from_fn(|| socket.discard_datagram().ok()).count();
            }
        }
        counts
    }};
}

// Each test has its own loopback address, because Linux can give one ephemeral port to two sockets that allow reuse.
test_on_both! {
    async fn sharing_needs_the_same_option_on_both_sockets() {
        let choices: [&[SocketOption]; 3] = [&[], &[ReuseAddress], &[ReusePort]];
        for (first, second) in choices.iter().flat_map(|first| choices.map(|second| (*first, second))) {
            let socket = RawSocket::bind("127.78.0.1", 0, first).unwrap();
            assert!(tokio::net::UdpSocket::bind(("127.78.0.1", socket.get_port())).await.is_err());
            let expected_errno = (first != second || first.is_empty()).then_some(libc::EADDRINUSE);
            assert_eq!(get_errno(RawSocket::bind("127.78.0.1", socket.get_port(), second)), expected_errno);
        }
    }

    async fn connected_socket_precedes_the_newest() {
        let connected = RawSocket::bind("127.78.0.2", 0, &[ReuseAddress]).unwrap();
        let destination = ("127.78.0.2", connected.get_port());
        let [older, newest] = [(); 2].map(|()| RawSocket::bind(destination.0, destination.1, &[ReuseAddress]).unwrap());
        let ((peer, peer_address), (other, _)) = (bind_loopback!(), bind_loopback!());
        connected.connect_to(peer_address);
        for sender in [&peer, &other, &other] {
            sender.send_to(b"a", destination).await.unwrap();
        }
        assert_eq!(count_datagrams!([&connected, &older, &newest], 3), [1, 0, 2]);
        drop(newest);
        other.send_to(b"a", destination).await.unwrap();
        assert_eq!(count_datagrams!([&connected, &older], 1), [0, 1]);
    }

    async fn specific_address_precedes_a_newer_wildcard() {
        let reservation = RawSocket::bind("0.0.0.0", 0, &[ReuseAddress]).unwrap();
        let port = reservation.get_port();
        let [specific, wildcard] = ["127.78.0.3", "0.0.0.0"].map(|ip| RawSocket::bind(ip, port, &[ReuseAddress]).unwrap());
        for ip in ["127.78.0.3", "127.78.0.4", "127.78.0.4"] {
            bind_loopback!().0.send_to(b"a", (ip, port)).await.unwrap();
        }
        assert_eq!(count_datagrams!([&specific, &wildcard], 3), [1, 2]);
    }

    async fn reuse_port_assigns_each_flow_to_one_socket() {
        let first = RawSocket::bind("127.78.0.5", 0, &[ReusePort]).unwrap();
        let second = RawSocket::bind("127.78.0.5", first.get_port(), &[ReusePort]).unwrap();
        let mut distributions = std::collections::BTreeSet::new();
        for _ in 0..40 {
            let (sender, _) = bind_loopback!();
            for _ in 0..3 {
                sender.send_to(b"a", ("127.78.0.5", first.get_port())).await.unwrap();
            }
            distributions.insert(count_datagrams!([&first, &second], 3));
        }
        assert_eq!(distributions, [[0, 3], [3, 0]].into());
    }

    async fn only_v6_excludes_ipv4() {
        assert_eq!(get_errno(RawSocket::bind("::ffff:127.0.0.1", 0, &[OnlyV6])), Some(libc::EINVAL));
        let dual_stack = RawSocket::bind("::", 0, &[ReuseAddress]).unwrap();
        let port = dual_stack.get_port();
        let only_v6 = RawSocket::bind("::", port, &[ReuseAddress, OnlyV6]).unwrap();
        bind_loopback!().0.send_to(b"a", (Ipv4Addr::LOCALHOST, port)).await.unwrap();
        assert_eq!(count_datagrams!([&dual_stack, &only_v6], 1), [1, 0]);
        tokio::net::UdpSocket::bind("[::1]:0").await.unwrap().send_to(b"a", ("::1", port)).await.unwrap();
        assert_eq!(count_datagrams!([&dual_stack, &only_v6], 1), [0, 1]);
        assert_eq!(get_errno(RawSocket::bind("127.78.0.6", port, &[])), Some(libc::EADDRINUSE));
        drop(dual_stack);
        RawSocket::bind("127.78.0.6", port, &[]).unwrap();
    }

    async fn smallest_buffer_accepts_one_datagram_of_any_size() {
        let socket = RawSocket::bind("127.0.0.1", 0, &[ReceiveBufferSize, SendBufferSize]).unwrap();
        assert_eq!(socket.get_buffer_sizes(), [2304, 4608]);
        bind_loopback!().0.send_to(&[0; 9000], ("127.0.0.1", socket.get_port())).await.unwrap();
        assert_eq!(count_datagrams!([&socket], 1), [1]);
    }
}
