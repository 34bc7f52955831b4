//! The options with which a UDP relay steers, paces, times and counts datagrams, after `Sim::virtualize_std`.

use libc::*;
use socket2::{Domain, SockRef, Socket, Type};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

/// Returns the `errno`, or 0.
fn set_option<T>(socket: &UdpSocket, name: c_int, value: T) -> i32 {
    // SAFETY: the pointer and the length are those of `value`.
    let result =
        unsafe { setsockopt(socket.as_raw_fd(), SOL_SOCKET, name, (&raw const value).cast(), size_of::<T>() as _) };
    if result == 0 { 0 } else { std::io::Error::last_os_error().raw_os_error().unwrap() }
}

fn get_option<T: Default>(socket: &UdpSocket, name: c_int) -> T {
    let (mut value, mut length) = (T::default(), size_of::<T>() as socklen_t);
    // SAFETY: the pointer and the length are those of `value`, which consists of integers.
    assert_eq!(unsafe { getsockopt(socket.as_raw_fd(), SOL_SOCKET, name, (&raw mut value).cast(), &mut length) }, 0);
    value
}

fn attach_program(socket: &UdpSocket, program: &[(u32, u8, u8, u32)]) -> i32 {
    let mut filters =
        Vec::from_iter(program.iter().map(|&(code, jt, jf, k)| sock_filter { code: code as u16, jt, jf, k }));
    set_option(socket, SO_ATTACH_REUSEPORT_CBPF, sock_fprog { len: filters.len() as u16, filter: filters.as_mut_ptr() })
}

fn bind_shared_socket(port: u16) -> UdpSocket {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
    socket.set_reuse_port(true).and(socket.set_nonblocking(true)).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], port)).into()).unwrap();
    socket.into()
}

/// Returns the index of the socket that receives `payload`.
fn find_receiver(sockets: &[UdpSocket], payload: &[u8]) -> usize {
    UdpSocket::bind("127.0.0.1:0").unwrap().send_to(payload, sockets[0].local_addr().unwrap()).unwrap();
    let poll_sockets = |_| {
        std::thread::sleep(Duration::from_millis(2));
        sockets.iter().position(|socket| socket.recv(&mut [0; 16]).is_ok())
    };
    (0..5000).find_map(poll_sockets).unwrap()
}

/// Returns the type and the value of the next datagram's first control message, or `None` if there is no datagram.
fn receive_message<T: Default>(socket: &UdpSocket) -> Option<(c_int, T)> {
    let mut control = [0_u64; 8];
    // SAFETY: the header points only to `control`, which has room for the message. `T` consists of integers.
    unsafe {
        let mut header = msghdr { msg_control: control.as_mut_ptr().cast(), msg_controllen: 64, ..std::mem::zeroed() };
        (recvmsg(socket.as_raw_fd(), &mut header, MSG_DONTWAIT) >= 0).then(|| {
            CMSG_FIRSTHDR(&header).as_ref().map_or_else(Default::default, |message| {
                assert_eq!((message.cmsg_level, message.cmsg_len), (SOL_SOCKET, CMSG_LEN(size_of::<T>() as _) as _));
                (message.cmsg_type, CMSG_DATA(message).cast::<T>().read())
            })
        })
    }
}

/// Returns the `SO_RXQ_OVFL` of the next datagram, or `None` if there is none.
fn receive_drop_count(socket: &UdpSocket) -> Option<u32> {
    let (message_type, count) = receive_message(socket)?;
    assert_eq!(message_type, if count == 0 { 0 } else { SO_RXQ_OVFL });
    Some(count)
}

test_main_in_shadow_build! {
    fn program_selects_the_socket_of_a_shared_port() {
        let mut sockets = vec![bind_shared_socket(0)];
        let port = sockets[0].local_addr().unwrap().port();
        sockets.push(bind_shared_socket(port));
        // The index is the second byte or, if the first has its high bit, the sum of the next two and the length.
        let program = [
            (BPF_LD | BPF_B | BPF_ABS, 0, 0, 0),
            (BPF_JMP | BPF_JSET | BPF_K, 2, 0, 0x80),
            (BPF_LD | BPF_B | BPF_ABS, 0, 0, 1),
            (BPF_JMP | BPF_JA, 0, 0, 5),
            (BPF_LD | BPF_W | BPF_LEN, 0, 0, 0),
            (BPF_ST, 0, 0, 3),
            (BPF_LDX | BPF_MEM, 0, 0, 3),
            (BPF_LD | BPF_H | BPF_ABS, 0, 0, 1),
            (BPF_ALU | BPF_ADD | BPF_X, 0, 0, 0),
            (BPF_ALU | BPF_MOD | BPF_K, 0, 0, 3),
            (BPF_RET | BPF_A, 0, 0, 0),
        ];
        assert_eq!(attach_program(&sockets[0], &program), 0);
        sockets.push(bind_shared_socket(port));
        let payloads: [&[u8]; _] = [&[0, 0], &[0, 4], &[0, 2], &[0x80, 1, 0], &[0x80, 1, 0, 9], &[0x80, 1]];
        assert_eq!(payloads.map(|payload| find_receiver(&sockets, payload)), [0, 1, 2, 1, 2, 0]);
        sockets.swap_remove(0);
        assert_eq!([0, 1].map(|index| find_receiver(&sockets, &[0, index])), [0, 1]);

        let end = (BPF_RET | BPF_K, 0, 0, 0);
        for program in [&program[..10], &[(BPF_JMP | BPF_JA, 0, 0, 1), end], &[(BPF_ALU | BPF_DIV, 0, 0, 0), end], &[(0xff, 0, 0, 0), end]] {
            assert_eq!(attach_program(&sockets[0], program), EINVAL);
        }
        assert_eq!(attach_program(&UdpSocket::bind("127.0.0.1:0").unwrap(), &[end]), EINVAL);
    }

    fn datagram_reports_the_drops_before_its_arrival() {
        let [receiver, sender] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        SockRef::from(&receiver).set_recv_buffer_size(4000).unwrap();
        assert_eq!([set_option(&receiver, SO_RXQ_OVFL, 1), get_option(&receiver, SO_RXQ_OVFL)], [0, 1]);
        let send_datagram = || {
            sender.send_to(&[0; 1000], receiver.local_addr().unwrap()).unwrap();
            std::thread::sleep(Duration::from_millis(2));
        };
        (0..20).for_each(|_| send_datagram());
        let mut counts = Vec::from_iter([(); 2].map(|()| receive_drop_count(&receiver).unwrap()));
        send_datagram();
        counts.extend(std::iter::from_fn(|| receive_drop_count(&receiver)));
        assert_eq!(counts, [vec![0; counts.len() - 1], vec![21 - counts.len() as u32]].concat());
    }

    fn timestamp_is_the_time_of_arrival() {
        let [receiver, sender] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let read_clock = || SystemTime::UNIX_EPOCH.elapsed().unwrap();
        let get_options = || [SO_TIMESTAMP, SO_TIMESTAMPNS].map(|option| get_option::<c_int>(&receiver, option));
        assert_eq!(get_options(), [0, 0]);
        for (option, unit_ns, expected_values) in [(SO_TIMESTAMPNS, 1, [0, 1]), (SO_TIMESTAMP, 1000, [1, 0])] {
            assert_eq!((set_option(&receiver, option, 7), get_options()), (0, expected_values));
            // Linux starts to record arrivals shortly after the first socket has set the option.
            let has_early_timestamp = (0..500).any(|_| {
                let send_time = read_clock() - Duration::from_nanos(unit_ns - 1);
                sender.send_to(b"x", receiver.local_addr().unwrap()).unwrap();
                receiver.peek(&mut [0]).unwrap();
                let peek_time = read_clock();
                std::thread::sleep(Duration::from_millis(20));
                let (message_type, [seconds, fraction]) = receive_message::<[u64; 2]>(&receiver).unwrap();
                let time = Duration::new(seconds, (fraction * unit_ns) as u32);
                assert!(message_type == option && time >= send_time, "{message_type}, {time:?}, {send_time:?}");
                time <= peek_time
            });
            assert!(has_early_timestamp);
        }
        assert_eq!((set_option(&receiver, SO_TIMESTAMPNS, 0), get_options()), (0, [0, 0]));
        sender.send_to(b"x", receiver.local_addr().unwrap()).and(receiver.peek(&mut [0])).unwrap();
        assert_eq!(receive_message::<u8>(&receiver), Some((0, 0)));
    }

    fn pacing_rate_and_transmit_time_are_stored() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        assert_eq!(get_option::<u64>(&socket, SO_MAX_PACING_RATE), u64::MAX);
        assert_eq!(set_option(&socket, SO_MAX_PACING_RATE, 1_000_000), 0);
        assert_eq!(get_option::<u64>(&socket, SO_MAX_PACING_RATE), 1_000_000);
        let errors = [[CLOCK_MONOTONIC, 4], [CLOCK_MONOTONIC, 2]].map(|value| set_option(&socket, SO_TXTIME, value));
        assert_eq!((errors, set_option(&socket, SO_TXTIME, CLOCK_MONOTONIC)), ([EINVAL, 0], EINVAL));
        assert_eq!(get_option::<[i32; 2]>(&socket, SO_TXTIME), [CLOCK_MONOTONIC, 2]);
    }
}
