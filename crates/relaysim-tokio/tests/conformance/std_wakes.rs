//! Which callers a socket wakes, after `Sim::virtualize_std`.

use std::future::poll_fn;
use std::io::{ErrorKind, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

const DELAY: Duration = Duration::from_millis(20);

#[derive(Default)]
struct FlagWaker(AtomicBool);

#[rustfmt::skip]
impl Wake for FlagWaker { fn wake(self: Arc<Self>) { self.0.store(true, SeqCst) } }

fn create_tcp_pair() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0)
}

/// Leaves a waker in each direction of a stream, and then waits for both in a task.
macro_rules! assert_wakers_are_replaced {
    ($stream_type:ty, $pair:expr, $tokio:ident) => {{
        use $tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
        let ((stream, mut peer), flag) = ($pair, Arc::<FlagWaker>::default());
        let mut stream = stream.set_nonblocking(true).and_then(|()| <$stream_type>::from_std(stream)).unwrap();
        let waker = Waker::from(flag.clone());
        let context = &mut Context::from_waker(&waker);
        stream.writable().await.unwrap();
        while stream.try_write(&[0; 1 << 16]).is_ok() {}
        assert!(Pin::new(&mut stream).poll_write(context, b"x").is_pending());
        assert!(Pin::new(&mut stream).poll_read(context, &mut ReadBuf::new(&mut [0])).is_pending());
        assert!(stream.poll_read_ready(context).is_pending() && stream.poll_write_ready(context).is_pending());
        let stream = Arc::new(stream);
        let [reader, writer, first_waiter, second_waiter] = [(); 4].map(|()| stream.clone());
        let tasks = [
            $tokio::spawn(poll_fn(move |context| reader.poll_read_ready(context))),
            $tokio::spawn(poll_fn(move |context| writer.poll_write_ready(context))),
            $tokio::spawn(async move { first_waiter.readable().await }),
            $tokio::spawn(async move { second_waiter.writable().await }),
        ];
        $tokio::time::sleep(DELAY).await;
        std::thread::spawn(move || (peer.write_all(b"x"), std::io::copy(&mut peer, &mut std::io::sink())));
        for task in tasks {
            task.await.unwrap().unwrap();
        }
        assert!(!flag.0.load(SeqCst), "a replaced waker was woken");
    }};
}

test_in_shadow_build! {
    async fn tcp_stream_wakes_only_the_latest_poller_of_each_direction() {
        assert_wakers_are_replaced!(tokio::net::TcpStream, create_tcp_pair(), tokio);
    }

    async fn unix_stream_wakes_only_the_latest_poller_of_each_direction() {
        assert_wakers_are_replaced!(tokio::net::UnixStream, UnixStream::pair().unwrap(), tokio);
    }

    async fn async_io_that_peeks_waits_for_more_data() {
        let (stream, mut peer) = create_tcp_pair();
        let stream = stream.set_nonblocking(true).and_then(|()| tokio::net::TcpStream::from_std(stream)).unwrap();
        std::thread::spawn(move || (0..3).for_each(|_| _ = (std::thread::sleep(DELAY), peer.write_all(b"x"))));
        let peek_header = || match socket2::SockRef::from(&stream).peek(&mut [std::mem::MaybeUninit::uninit(); 3])? {
            3 => Ok(()),
            _ => Err(ErrorKind::WouldBlock.into()),
        };
        stream.async_io(tokio::io::Interest::READABLE, peek_header).await.unwrap();
    }

    async fn stalled_receiver_of_unix_datagrams_does_not_stop_the_sends_to_another() {
        let paths = ["stalled", "reading"].map(|name| std::env::temp_dir().join(format!("relaysim-{name}-{}", std::process::id())));
        let [_stalled, receiver] = paths.each_ref().map(|path| tokio::net::UnixDatagram::bind(path).unwrap());
        let sender = tokio::net::UnixDatagram::unbound().unwrap();
        for index in 0..30 {
            match index % 2 {
                0 => _ = sender.try_send_to(&[index], &paths[0]),
                _ => _ = tokio::time::timeout(DELAY / 4, sender.send_to(&[index], &paths[0])).await,
            }
            sender.send_to(&[index], &paths[1]).await.unwrap();
            receiver.recv(&mut [0]).await.unwrap();
        }
        let send_all = async { for _ in 0..500 { sender.send_to(&[0], &paths[1]).await.unwrap(); } };
        let receive_all = async { for _ in 0..500 { receiver.recv(&mut [0]).await.unwrap(); } };
        tokio::join!(send_all, async { (tokio::time::sleep(DELAY).await, receive_all.await) });
        paths.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    }

    async fn clone_keeps_its_descriptor_in_tokio() {
        let original = UdpSocket::bind("127.0.0.1:0").unwrap();
        let clone = original.set_nonblocking(true).and_then(|()| original.try_clone()).unwrap();
        let (descriptor, socket) = (clone.as_raw_fd(), tokio::net::UdpSocket::from_std(clone).unwrap());
        assert_eq!([socket.as_raw_fd(), socket.into_std().unwrap().as_raw_fd()], [descriptor; 2]);

        let clone = socket2::SockRef::from(&tokio::net::TcpSocket::new_v4().unwrap()).try_clone().unwrap();
        let (descriptor, socket) = (clone.as_raw_fd(), tokio::net::TcpSocket::from_std_stream(clone.into()));
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        assert_eq!([socket.as_raw_fd(), socket.listen(1).unwrap().as_raw_fd()], [descriptor; 2]);
    }
}

test_main_in_shadow_build! {
    fn blocked_readers_of_one_socket_share_its_datagrams_and_all_see_its_shutdown() {
        let (socket, (sender, receiver)) = (Arc::new(UdpSocket::bind("127.0.0.1:0").unwrap()), std::sync::mpsc::channel());
        socket.connect(socket.local_addr().unwrap()).unwrap();
        let start_reader = |timeout| {
            let (sender, reader) = (sender.clone(), socket.clone());
            socket.set_read_timeout(timeout).unwrap();
            std::thread::spawn(move || sender.send(reader.recv(&mut [0]).ok()));
            std::thread::sleep(DELAY);
        };
        // The first and the third reader leave the queue by their timeouts.
        [Some(10 * DELAY), None, Some(4 * DELAY), None, None, None, None].into_iter().for_each(start_reader);
        assert_eq!([receiver.recv().unwrap(), receiver.recv().unwrap()], [None, None]);
        for datagram_count in [1, 2] {
            (0..datagram_count).for_each(|_| assert_eq!(socket.send(b"x").unwrap(), 1));
            (0..datagram_count).for_each(|_| assert_eq!(receiver.recv().unwrap(), Some(1)));
        }
        socket2::SockRef::from(&*socket).shutdown(std::net::Shutdown::Read).unwrap();
        assert_eq!([receiver.recv().unwrap(), receiver.recv().unwrap()], [Some(0), Some(0)]);
    }

    fn new_udp_socket_is_ready_only_after_a_turn_of_its_driver() {
        use futures_util::FutureExt;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let socket = runtime.block_on(tokio::net::UdpSocket::bind("127.0.0.1:0")).unwrap();
        let address = socket.local_addr().unwrap();
        assert_eq!(socket.try_send_to(b"x", address).unwrap_err().kind(), ErrorKind::WouldBlock);
        assert!(socket.send_to(b"x", address).now_or_never().is_none());
        runtime.block_on(socket.writable()).and(socket.try_send_to(b"x", address)).unwrap();
    }

    fn timer_does_not_wake_the_only_worker_while_that_blocks() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let task = runtime.spawn(async {
            let (flag, timer) = (Arc::<FlagWaker>::default(), pin!(tokio::time::sleep(DELAY)));
            assert!(timer.poll(&mut Context::from_waker(&flag.clone().into())).is_pending());
            std::thread::sleep(2 * DELAY);
            flag.0.load(SeqCst)
        });
        assert!(!runtime.block_on(task).unwrap());
    }

    fn shutdown_wakes_foreign_wakers() {
        let (runtime, flags) = (tokio::runtime::Runtime::new().unwrap(), <[Arc<FlagWaker>; 2]>::default());
        let socket = runtime.block_on(tokio::net::UdpSocket::bind("127.0.0.1:0")).unwrap();
        let (stream, _peer) = runtime.block_on(async { tokio::net::UnixStream::pair() }).unwrap();
        assert!(socket.poll_recv_ready(&mut Context::from_waker(&flags[0].clone().into())).is_pending());
        assert!(stream.poll_read_ready(&mut Context::from_waker(&flags[1].clone().into())).is_pending());
        drop(runtime);
        std::thread::sleep(DELAY);
        assert_eq!(flags.map(|flag| flag.0.load(SeqCst)), [true; 2]);
    }

    fn read_in_another_runtime_waits_for_a_blocked_driver() {
        let create_runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        create_runtime().block_on(async {
            let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
            socket.writable().await.unwrap();
            let send_data = async { (socket.try_send_to(b"x", socket.local_addr().unwrap()).unwrap(), tokio::time::sleep(DELAY).await) };
            let read = async { tokio::select! { biased; _ = socket.readable() => panic!("it is readable"), _ = send_data => {} } };
            std::thread::scope(|scope| _ = scope.spawn(|| create_runtime().block_on(read)));
        });
    }

    fn ready_needs_a_driver() {
        use tokio::io::Interest;
        let [idle_runtime, runtime] = [(); 2].map(|()| tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap());
        let (stream, mut peer) = create_tcp_pair();
        stream.set_nonblocking(true).unwrap();
        let stream = idle_runtime.block_on(async { tokio::net::TcpStream::from_std(stream) }).unwrap();
        let socket = idle_runtime.block_on(tokio::net::UdpSocket::bind("127.0.0.1:0")).unwrap();
        let (mut tcp_wait, mut udp_wait) = (pin!(stream.ready(Interest::READABLE)), pin!(socket.ready(Interest::READABLE)));
        let send_data = async {
            peer.write_all(b"x").and(UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"x", socket.local_addr().unwrap())).unwrap();
            for _ in 0..3 {
                tokio::time::sleep(DELAY).await;
            }
        };
        runtime.block_on(async {
            tokio::select! { biased; _ = &mut tcp_wait => panic!("TCP is ready"), _ = &mut udp_wait => panic!("UDP is ready"), () = send_data => {} }
        });
        idle_runtime.block_on(async { tokio::try_join!(tcp_wait, udp_wait) }).unwrap();
    }

    fn try_read_needs_a_turn_of_the_driver() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let ((tcp, mut tcp_peer), (unix, mut unix_peer)) = (create_tcp_pair(), UnixStream::pair().unwrap());
        tcp.set_nonblocking(true).and(unix.set_nonblocking(true)).unwrap();
        runtime.block_on(async {
            let udp = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
            let (tcp, unix) = (tokio::net::TcpStream::from_std(tcp).unwrap(), tokio::net::UnixStream::from_std(unix).unwrap());
            let try_reads = || [udp.try_recv(&mut [0]), tcp.try_read(&mut [0]), unix.try_read(&mut [0])].map(|result| result.is_ok());
            tokio::time::sleep(DELAY).await;
            for has_turn in [false, true] {
                assert_eq!(try_reads(), [false; 3]);
                UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"x", udp.local_addr().unwrap()).unwrap();
                tcp_peer.write_all(b"x").and(unix_peer.write_all(b"x")).unwrap();
                if has_turn {
                    tokio::time::sleep(DELAY).await;
                } else {
                    std::thread::sleep(DELAY);
                    assert_eq!(try_reads(), [false; 3]);
                }
                unix.readable().await.and(udp.readable().await).and(tcp.readable().await).unwrap();
                assert_eq!(try_reads(), [true; 3]);
            }
        });
    }

    fn try_read_succeeds_after_a_later_block_on() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let socket = runtime.block_on(tokio::net::UdpSocket::bind("127.0.0.1:0")).unwrap();
        runtime.block_on(socket.writable()).and(socket.try_recv(&mut [0])).unwrap_err();
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"x", socket.local_addr().unwrap()).unwrap();
        while socket.try_recv(&mut [0]).is_err() {
            runtime.block_on(tokio::task::yield_now());
            std::thread::sleep(DELAY);
        }
    }

    fn waiting_task_of_another_runtime_needs_the_driver() {
        let create_runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        create_runtime().block_on(async {
            let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
            let (address, (sender, mut receiver)) = (socket.local_addr().unwrap(), tokio::sync::oneshot::channel());
            std::thread::spawn(move || {
                std::thread::sleep(DELAY);
                sender.send(create_runtime().block_on(socket.recv(&mut [0])))
            });
            tokio::time::sleep(2 * DELAY).await;
            UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"x", address).unwrap();
            std::thread::sleep(DELAY);
            assert!(receiver.try_recv().is_err());
            assert_eq!(receiver.await.unwrap().unwrap(), 1);
        });
    }

    fn new_socket_is_writable_after_the_first_wait_of_another() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
            socket.connect(socket.local_addr().unwrap().to_string()).await.unwrap();
            assert_eq!(socket.try_send(b"x").unwrap_err().kind(), ErrorKind::WouldBlock);
            let (mut stream, mut peer) = tokio::net::UnixStream::pair().unwrap();
            stream.write_all(b"x").await.and(peer.read_u8().await).and(socket.try_send(b"x")).unwrap();
        });
    }
}
