//! Registrations, batches, repeated connects and the types of descriptors, after `Sim::virtualize_std`.

use mio::unix::SourceFd;
use std::io::{Read, Write};
use std::net::{TcpListener, UdpSocket};
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::time::Duration;

fn register_reader(stream: &UnixStream) -> mio::Poll {
    let poll = mio::Poll::new().unwrap();
    poll.registry().register(&mut SourceFd(&stream.as_raw_fd()), mio::Token(0), mio::Interest::READABLE).unwrap();
    poll
}

fn has_event(poll: &mut mio::Poll) -> bool {
    let mut events = mio::Events::with_capacity(1);
    poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
    !events.is_empty()
}

fn is_ready(descriptor: &impl AsRawFd, events: i16, timeout_ms: i32) -> bool {
    // SAFETY: the pointer is that of one entry.
    unsafe { libc::poll(&mut libc::pollfd { fd: descriptor.as_raw_fd(), events, revents: 0 }, 1, timeout_ms) == 1 }
}

/// Returns the number of writes of `length` bytes that a non-blocking `writer` accepts.
fn count_writes(mut writer: impl Write, length: usize) -> usize {
    std::iter::from_fn(|| writer.write(&vec![0; length]).ok()).count()
}

test_main_in_shadow_build! {
    fn each_write_to_a_unix_socket_has_an_overhead() {
        for socket_type in [socket2::Type::STREAM, socket2::Type::DGRAM] {
            for (buffer_size, length, expected) in [(106_496, 16, 200..300), (106_496, 1000, 80..100), (4096, 16, 8..12)] {
                let (socket, mut peer) = socket2::Socket::pair(socket2::Domain::UNIX, socket_type, None).unwrap();
                socket.set_nonblocking(true).and(socket.set_send_buffer_size(buffer_size)).unwrap();
                assert_eq!(socket.send_buffer_size().unwrap(), 2 * buffer_size);
                for _ in 0..2 {
                    let count = count_writes(&socket, length);
                    assert!(expected.contains(&count), "{count} writes of {length} bytes");
                    peer.read_exact(&mut vec![0; count * length]).unwrap();
                }
            }
        }
    }

    fn blocked_sender_of_unix_datagrams_continues_after_a_read() {
        use std::os::linux::net::SocketAddrExt;
        let address = std::os::unix::net::SocketAddr::from_abstract_name(format!("queue-{}", std::process::id())).unwrap();
        let receiver = UnixDatagram::bind_addr(&address).unwrap();
        (0..100).for_each(|_| _ = receiver.send_to_addr(&[0], &address).unwrap());
        (0..100).for_each(|_| _ = receiver.recv(&mut [0]).unwrap());
        let [sender, connected_sender] = [(); 2].map(|()| UnixDatagram::unbound().unwrap());
        sender.set_nonblocking(true).and(connected_sender.connect_addr(&address)).unwrap();
        let count = std::iter::from_fn(|| sender.send_to_addr(&[0], &address).ok()).count();
        // A real machine can have a higher `max_dgram_qlen`.
        assert!(count == 11 || count > 11 && std::fs::exists("/proc/sys/net/unix").unwrap(), "{count} datagrams");
        let reader = std::thread::spawn(move || {
            std::thread::sleep(Duration::from_millis(10));
            (0..count + 1000).for_each(|_| _ = receiver.recv(&mut [0]).unwrap());
        });
        assert!(is_ready(&connected_sender, libc::POLLOUT, -1));
        (0..1000).for_each(|_| _ = connected_sender.send(&[0]).unwrap());
        reader.join().unwrap();
    }

    fn empty_read_returns_0_after_its_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        stream.set_read_timeout(Some(Duration::from_millis(1))).unwrap();
        assert_eq!(stream.read(&mut []).unwrap(), 0);
    }

    fn pipe_holds_64_kib() {
        let (writer, _reader) = mio::unix::pipe::new().unwrap();
        assert_eq!(count_writes(writer, 1024), 64);
    }

    fn unaccepted_unix_connection_is_reset() {
        use std::os::linux::net::SocketAddrExt;
        let address = std::os::unix::net::SocketAddr::from_abstract_name(format!("unaccepted-{}", std::process::id())).unwrap();
        let listener = std::os::unix::net::UnixListener::bind_addr(&address).unwrap();
        let mut stream = UnixStream::connect_addr(&address).unwrap();
        drop(listener);
        let (mut poll, mut events) = (register_reader(&stream), mio::Events::with_capacity(1));
        poll.poll(&mut events, None).unwrap();
        assert!(events.iter().any(|event| event.is_error()));
        assert_eq!(stream.read(&mut [0]).unwrap_err().raw_os_error(), Some(libc::ECONNRESET));
    }

    fn reset_precedes_the_queued_packets() {
        let (mut socket, mut peer) = socket2::Socket::pair(socket2::Domain::UNIX, libc::SOCK_SEQPACKET.into(), None).unwrap();
        socket.write_all(b"x").and(peer.write_all(b"x")).unwrap();
        drop(peer);
        assert!(is_ready(&socket, 0, 60_000));
        assert_eq!(socket.read(&mut [0]).unwrap_err().raw_os_error(), Some(libc::ECONNRESET));
        assert_eq!(socket.read(&mut [0]).unwrap(), 1);
    }

    fn shutdown_ends_only_a_blocking_datagram_read() {
        let (socket, _peer) = UnixDatagram::pair().unwrap();
        socket.shutdown(std::net::Shutdown::Read).unwrap();
        assert_eq!(socket.recv(&mut [0]).unwrap(), 0);
        socket.set_nonblocking(true).unwrap();
        assert_eq!(socket.recv(&mut [0]).unwrap_err().raw_os_error(), Some(libc::EAGAIN));
    }

    fn read_by_the_peer_is_no_read_event() {
        let (mut stream, mut peer) = UnixStream::pair().unwrap();
        let mut poll = register_reader(&stream);
        stream.write_all(b"x").and(peer.write_all(b"x")).unwrap();
        assert!(has_event(&mut poll));
        peer.read_exact(&mut [0]).unwrap();
        assert!(!has_event(&mut poll));
    }

    fn epoll_descriptor_is_readable_only_with_an_event() {
        let (stream, mut peer) = UnixStream::pair().unwrap();
        let mut poll = register_reader(&stream);
        assert!(!is_ready(&poll, libc::POLLIN, 0));
        std::thread::spawn(move || peer.write_all(b"x"));
        assert!(is_ready(&poll, libc::POLLIN, -1) && has_event(&mut poll));
    }

    fn duplicate_keeps_the_registration_of_a_closed_descriptor() {
        let (stream, mut peer) = UnixStream::pair().unwrap();
        let mut poll = register_reader(&stream.try_clone().unwrap());
        peer.write_all(b"x").unwrap();
        assert!(has_event(&mut poll));
    }

    fn blocking_batch_waits_for_all_datagrams() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let sender = socket.try_clone().unwrap();
        let send_later = move |_| (std::thread::sleep(Duration::from_millis(20)), sender.send_to(b"", sender.local_addr()?)).1.map(drop);
        std::thread::spawn(|| (0..4).try_for_each(send_later));
        // SAFETY: a zeroed header has no buffers.
        let receive_batch = |flags, timeout| unsafe {
            libc::recvmmsg(socket.as_raw_fd(), [std::mem::zeroed(); 2].as_mut_ptr(), 2, flags, timeout)
        };
        assert_eq!(receive_batch(0, std::ptr::null_mut()), 2);
        assert_eq!(receive_batch(0, &mut libc::timespec { tv_sec: 0, tv_nsec: 0 }), 1);
        assert_eq!(receive_batch(libc::MSG_WAITFORONE, std::ptr::null_mut()), 1);
    }

    fn connected_datagram_socket_refuses_other_senders() {
        let path = std::env::temp_dir().join(format!("relaysim-conformance-{}-connected", std::process::id()));
        let socket = UnixDatagram::bind(&path).unwrap();
        socket.connect(&path).and(socket.send(b"x")).unwrap();
        assert_eq!(UnixDatagram::unbound().unwrap().send_to(b"x", &path).unwrap_err().raw_os_error(), Some(libc::EPERM));
        std::fs::remove_file(path).unwrap();
    }

    fn second_connect_returns_the_result_of_the_handshake() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM.nonblocking(), None).unwrap();
        let connect = || socket.connect(&listener.local_addr().unwrap().into()).err().and_then(|error| error.raw_os_error());
        assert_eq!(connect(), Some(libc::EINPROGRESS));
        assert!(is_ready(&socket, libc::POLLOUT, -1));
        assert_eq!([connect(), connect()], [None, Some(libc::EISCONN)]);
    }

    fn pipe_of_tokio_checks_the_type_and_direction_of_a_descriptor() {
        use tokio::net::unix::pipe::{Receiver, pipe};
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let (_guard, (sender, receiver)) = (runtime.enter(), pipe().unwrap());
        Receiver::from_owned_fd(receiver.into_blocking_fd().unwrap()).unwrap();
        Receiver::from_owned_fd(sender.into_blocking_fd().unwrap()).unwrap_err();
        Receiver::from_owned_fd(UnixStream::pair().unwrap().0.into()).unwrap_err();
    }
}
