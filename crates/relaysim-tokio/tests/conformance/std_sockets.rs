//! Partial transfers, duplicates and the files of Unix sockets, after `Sim::virtualize_std`.

use socket2::SockRef;
use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream, ToSocketAddrs, UdpSocket};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::time::Duration;
use std::{fs, thread};

const DELAY: Duration = Duration::from_millis(20);
/// Exceeds the buffers of a connection.
const LARGE_LENGTH: usize = 48 << 20;

fn create_tcp_pair() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0)
}

/// Whether `descriptor` names a socket at `address`. On Linux, another test can have reused a closed number.
fn is_bound_to(descriptor: i32, address: std::net::SocketAddr) -> bool {
    // SAFETY: the number is only passed to `getsockname`.
    let descriptor = unsafe { std::os::fd::BorrowedFd::borrow_raw(descriptor) };
    SockRef::from(&descriptor).local_addr().is_ok_and(|name| name.as_socket() == Some(address))
}

test_main_in_shadow_build! {
    fn closed_descriptor_of_an_open_socket_is_invalid() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
        let original = runtime.block_on(tokio::net::UdpSocket::bind("127.0.0.1:0")).unwrap();
        let (_guard, address) = (runtime.enter(), original.local_addr().unwrap());
        let [first, second, last] = [(); 3].map(|()| UdpSocket::from(SockRef::from(&original).try_clone().unwrap()));
        let second = tokio::net::UdpSocket::from_std(second).unwrap();
        let sockets: [Box<dyn AsRawFd>; 3] = [Box::new(first), Box::new(original), Box::new(second)];
        for (descriptor, socket) in sockets.map(|socket| (socket.as_raw_fd(), socket)) {
            assert!(is_bound_to(descriptor, address));
            drop(socket);
            assert!(!is_bound_to(descriptor, address));
        }
        last.set_nonblocking(false).and(last.try_clone().unwrap().send_to(b"x", address)).unwrap();
        assert_eq!(last.recv(&mut [0]).unwrap(), 1);
    }

    fn registration_outlasts_its_descriptor_while_the_socket_is_open() {
        let (socket, mut poll) = (UdpSocket::bind("127.0.0.1:0").unwrap(), mio::Poll::new().unwrap());
        let (duplicate, mut events) = (socket.try_clone().unwrap(), mio::Events::with_capacity(1));
        let source = &mut mio::unix::SourceFd(&duplicate.as_raw_fd());
        poll.registry().register(source, mio::Token(7), mio::Interest::READABLE).unwrap();
        drop(duplicate);
        socket.send_to(b"x", socket.local_addr().unwrap()).and(poll.poll(&mut events, None)).unwrap();
        assert_eq!(events.iter().next().unwrap().token(), mio::Token(7));
    }

    fn reset_during_a_blocking_write_stays_pending() {
        let (mut stream, peer) = create_tcp_pair();
        thread::spawn(move || peer.peek(&mut [0]));
        assert!(stream.write(&vec![0; LARGE_LENGTH]).unwrap() < LARGE_LENGTH);
        assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }

    fn reset_during_a_receive_of_a_full_buffer_stays_pending() {
        let (mut stream, mut peer) = create_tcp_pair();
        peer.write_all(b"part").and(stream.peek(&mut [0])).unwrap();
        thread::spawn(move || (thread::sleep(DELAY), SockRef::from(&peer).set_linger(Some(Duration::ZERO))));
        let buffer = &mut [std::mem::MaybeUninit::uninit(); 8];
        assert_eq!(SockRef::from(&stream).recv_with_flags(buffer, libc::MSG_WAITALL).unwrap(), 4);
        assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }

    fn write_timeout_limits_the_whole_call() {
        let (mut stream, peer) = create_tcp_pair();
        thread::spawn(move || {
            while std::io::copy(&mut (&peer).take(2 << 20), &mut std::io::sink()).unwrap() > 0 {
                thread::sleep(5 * DELAY);
            }
        });
        stream.set_write_timeout(Some(15 * DELAY)).unwrap();
        assert!(stream.write(&vec![0; 2 * LARGE_LENGTH]).unwrap() < 2 * LARGE_LENGTH);
    }

    fn write_timeout_of_a_unix_stream_limits_each_wait() {
        let (mut stream, peer) = UnixStream::pair().unwrap();
        thread::spawn(move || {
            while std::io::copy(&mut (&peer).take(1 << 20), &mut std::io::sink()).unwrap() > 0 {
                thread::sleep(10 * DELAY);
            }
        });
        stream.set_write_timeout(Some(400 * DELAY)).unwrap();
        assert_eq!(stream.write(&vec![0; LARGE_LENGTH]).unwrap(), LARGE_LENGTH);
    }

    fn reset_of_a_unix_stream_is_its_pending_error() {
        let (mut stream, peer) = UnixStream::pair().unwrap();
        stream.write_all(b"request").unwrap();
        drop(peer);
        assert_eq!(stream.take_error().unwrap().unwrap().kind(), ErrorKind::ConnectionReset);
        assert_eq!(stream.read(&mut [0]).unwrap(), 0);
    }

    fn empty_read_keeps_a_datagram() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.send_to(b"x", socket.local_addr().unwrap()).and(socket.peek(&mut [0])).unwrap();
        let mut file = fs::File::from(std::os::fd::OwnedFd::from(socket.try_clone().unwrap()));
        assert_eq!(file.read(&mut []).unwrap(), 0);
        socket.set_nonblocking(true).unwrap();
        assert_eq!(socket.recv(&mut [0]).unwrap(), 1);
    }

    fn shutdown_ends_a_blocked_receive_of_a_datagram() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        thread::scope(|scope| {
            scope.spawn(|| (thread::sleep(DELAY), SockRef::from(&socket).shutdown(Shutdown::Read)));
            assert_eq!(socket.recv(&mut [0]).unwrap(), 0);
        });
        socket.set_nonblocking(true).unwrap();
        assert_eq!(socket.recv(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    }

    fn accepted_socket_inherits_the_timeouts() {
        let (listener, timeout) = (TcpListener::bind("127.0.0.1:0").unwrap(), Some(Duration::from_secs(60)));
        SockRef::from(&listener).set_read_timeout(timeout).and(SockRef::from(&listener).set_write_timeout(timeout)).unwrap();
        let _peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (stream, _) = listener.accept().unwrap();
        assert_eq!([stream.read_timeout().unwrap(), stream.write_timeout().unwrap()], [timeout; 2]);
    }

    fn socket_and_its_duplicate_have_separate_registrations() {
        let ((stream, _peer), poll) = (create_tcp_pair(), mio::Poll::new().unwrap());
        let duplicate = stream.try_clone().unwrap();
        for descriptor in [stream.as_raw_fd(), duplicate.as_raw_fd()] {
            poll.registry().register(&mut mio::unix::SourceFd(&descriptor), mio::Token(0), mio::Interest::READABLE).unwrap();
        }
    }

    fn bound_path_is_a_socket_file_that_can_be_renamed() {
        let old_path = std::env::temp_dir().join(format!("relaysim-conformance-{}-socket.old", std::process::id()));
        let (_listener, path) = (UnixListener::bind(&old_path).unwrap(), old_path.with_extension("new"));
        fs::rename(old_path, &path).unwrap();
        assert!(fs::metadata(&path).unwrap().file_type().is_socket());
        assert_eq!(fs::File::open(&path).unwrap_err().raw_os_error(), Some(libc::ENXIO));
        UnixStream::connect(&path).and(fs::remove_file(&path)).unwrap();
    }

    fn close_of_a_unix_stream_with_unread_data_is_a_reset() {
        let (mut stream, mut peer) = UnixStream::pair().unwrap();
        stream.write_all(b"request").and(peer.write_all(b"x")).unwrap();
        drop(peer);
        let results = [(); 3].map(|()| stream.read(&mut [0]).map_err(|error| error.kind()));
        assert_eq!(results, [Ok(1), Err(ErrorKind::ConnectionReset), Ok(0)]);
    }

    fn zone_of_an_address_is_an_interface_name_or_index() {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        for host in ["fe80::1%lo", "fe80::1%1"] {
            let expected = "[fe80::1%1]:80".parse().ok();
            assert_eq!((host, 80).to_socket_addrs().unwrap().next(), expected);
            assert_eq!(runtime.block_on(tokio::net::lookup_host((host, 80))).unwrap().next(), expected);
        }
    }

    fn tokio_refuses_a_blocking_socket() {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let _guard = runtime.enter();
        assert!(std::panic::catch_unwind(|| tokio::net::TcpStream::from_std(create_tcp_pair().0)).is_err());
        assert!(std::panic::catch_unwind(|| tokio::net::UnixStream::from_std(UnixStream::pair().unwrap().0)).is_err());
    }

    fn polling_methods_wake_only_their_latest_caller() {
        struct FlagWaker(std::sync::atomic::AtomicBool);
        #[rustfmt::skip]
        impl std::task::Wake for FlagWaker { fn wake(self: std::sync::Arc<Self>) { self.0.store(true, std::sync::atomic::Ordering::SeqCst) } }
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let flag = std::sync::Arc::new(FlagWaker(false.into()));
            let (waker, socket) = (flag.clone().into(), tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap());
            let (socket, listener) = (std::sync::Arc::new(socket), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
            let context = &mut std::task::Context::from_waker(&waker);
            assert!(socket.poll_peek_sender(context).is_pending() && listener.poll_accept(context).is_pending());
            let (reader, sender, address) = (socket.clone(), socket.clone(), listener.local_addr().unwrap());
            let async_reader = tokio::spawn(async move { reader.readable().await });
            tokio::time::sleep(DELAY).await;
            let connection = tokio::spawn(async move {
                sender.send_to(b"x", sender.local_addr()?).await.and(tokio::net::TcpStream::connect(address).await)
            });
            let accept = std::future::poll_fn(|context| listener.poll_accept(context));
            tokio::try_join!(std::future::poll_fn(|context| socket.poll_recv_ready(context)), accept).unwrap();
            async_reader.await.unwrap().and(connection.await.unwrap()).unwrap();
            assert!(!flag.0.load(std::sync::atomic::Ordering::SeqCst));
        });
    }

    fn each_clone_of_a_socket_keeps_its_own_waker() {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
            socket.set_nonblocking(true).unwrap();
            let readers = [(); 3].map(|()| {
                let clone = tokio::net::UdpSocket::from_std(socket.try_clone().unwrap()).unwrap();
                std::future::poll_fn(move |context| clone.poll_peek_sender(context))
            });
            let readers = tokio::task::JoinSet::from_iter(readers);
            tokio::time::sleep(DELAY).await;
            socket.send_to(b"x", socket.local_addr().unwrap()).unwrap();
            assert!(readers.join_all().await.iter().all(Result::is_ok));
        });
    }

    fn any_runtime_delivers_the_signals_of_all() {
        use tokio::signal::unix::{SignalKind, signal};
        let create_runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let idle_runtime = create_runtime();
        let mut listener = idle_runtime.block_on(async { signal(SignalKind::user_defined2()) }).unwrap();
        let reader = thread::spawn(move || tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(listener.recv()));
        thread::sleep(DELAY);
        // SAFETY: the call takes no pointer.
        assert_eq!(unsafe { libc::raise(libc::SIGUSR2) }, 0);
        create_runtime().block_on(async { tokio::task::spawn_blocking(|| reader.join().unwrap()).await }).unwrap();
    }

    fn blocked_driver_wakes_no_reader() {
        struct ChannelWaker(std::sync::mpsc::Sender<()>);
        #[rustfmt::skip]
        impl std::task::Wake for ChannelWaker { fn wake(self: std::sync::Arc<Self>) { _ = self.0.send(()) } }
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let ((sender, receiver), socket) = (std::sync::mpsc::channel(), tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap());
            let waker = std::sync::Arc::new(ChannelWaker(sender)).into();
            assert!(socket.poll_recv_ready(&mut std::task::Context::from_waker(&waker)).is_pending());
            UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"x", socket.local_addr().unwrap()).unwrap();
            assert!(receiver.recv_timeout(DELAY).is_err());
            tokio::task::spawn_blocking(move || receiver.recv()).await.unwrap().unwrap();
        });
    }

    fn write_and_unix_read_need_a_driver() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let [idle_runtime, runtime] = [(); 2].map(|()| tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap());
        let ((stream, mut peer), (reader, mut writer)) = (create_tcp_pair(), UnixStream::pair().unwrap());
        stream.set_nonblocking(true).and(reader.set_nonblocking(true)).unwrap();
        let convert = async { (tokio::net::TcpStream::from_std(stream).unwrap(), tokio::net::UnixStream::from_std(reader).unwrap()) };
        let ((mut stream, mut reader), payload) = (idle_runtime.block_on(convert), vec![0; LARGE_LENGTH]);
        let (mut write, mut read) = (Box::pin(stream.write_all(&payload)), Box::pin(reader.read_u8()));
        runtime.block_on(async {
            let start_peer = async {
                thread::spawn(move || (thread::sleep(DELAY), writer.write_all(b"x"), std::io::copy(&mut peer, &mut std::io::sink())));
                tokio::time::sleep(50 * DELAY).await;
            };
            tokio::select! { biased; _ = &mut write => panic!("written"), _ = &mut read => panic!("read"), () = start_peer => {} }
        });
        idle_runtime.block_on(async { tokio::try_join!(write, read) }).unwrap();
    }
}
