//! The functions that create, name and connect sockets.

use crate::address::{read_address, write_address};
use crate::descriptor::{Direction, Restart, Target, with_target};
use crate::errors::{convert_result, create_error, deny_call};
use crate::local::{self, NetlinkSocket, UnixSocket};
use crate::memory::{borrow_input, write_output};
use libc::*;
use relaysim_core::net::{Socket, TcpSocket, UdpSocket};
use relaysim_core::process::{is_std_virtualized, wait_for_next_tick};
use relaysim_core::task::with_unconstrained_budget;
use std::io;
use std::net::Shutdown;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// `socket(2)`. Only a UDP or TCP socket can be created without `Sim::virtualize_std`.
pub unsafe fn socket(domain: c_int, socket_type: c_int, protocol: c_int) -> c_int {
    let socket = match (domain, socket_type & !(SOCK_NONBLOCK | SOCK_CLOEXEC), protocol) {
        (AF_INET | AF_INET6, SOCK_DGRAM, 0 | IPPROTO_UDP) => UdpSocket::new(domain == AF_INET6).map(Socket::Udp),
        (AF_INET | AF_INET6, SOCK_STREAM, 0 | IPPROTO_TCP) => TcpSocket::new(domain == AF_INET6).map(Socket::Tcp),
        // SAFETY: the call takes no pointer.
        _ if !is_std_virtualized() => return unsafe { libc::socket(domain, socket_type, protocol) },
        (AF_UNIX, kind @ (SOCK_STREAM | SOCK_DGRAM | SOCK_SEQPACKET), 0) => {
            return local::open_file(UnixSocket::new(kind), socket_type);
        }
        (AF_NETLINK, SOCK_RAW | SOCK_DGRAM, NETLINK_ROUTE) => {
            return local::open_file(NetlinkSocket::new(), socket_type);
        }
        (_, kind, _) => {
            deny_call("socket", format_args!("a socket of domain {domain}, type {kind} and protocol {protocol}"), "")
        }
    };
    convert_result(socket.map(|socket| open_descriptor(socket, socket_type)))
}

fn open_descriptor(socket: Socket, flags: c_int) -> c_int {
    socket.with_settings(|settings| settings.is_blocking = flags & SOCK_NONBLOCK == 0);
    socket.into_descriptor()
}

/// `socketpair(2)`.
pub unsafe fn socketpair(domain: c_int, socket_type: c_int, protocol: c_int, output: *mut c_int) -> c_int {
    // SAFETY: the caller guarantees `output`.
    unsafe {
        match (domain, socket_type & !(SOCK_NONBLOCK | SOCK_CLOEXEC)) {
            _ if !is_std_virtualized() => libc::socketpair(domain, socket_type, protocol, output),
            (AF_UNIX, kind @ (SOCK_STREAM | SOCK_DGRAM | SOCK_SEQPACKET)) => {
                open_pair(UnixSocket::create_pair(kind), socket_type, output)
            }
            _ => convert_result(create_error(EOPNOTSUPP)),
        }
    }
}

/// `pipe(2)`.
pub unsafe fn pipe(output: *mut c_int) -> c_int {
    // SAFETY: both functions have the same contract.
    unsafe { pipe2(output, 0) }
}

/// `pipe2(2)`.
pub unsafe fn pipe2(output: *mut c_int, flags: c_int) -> c_int {
    // SAFETY: the caller guarantees `output`.
    unsafe { open_pair(local::PipeEnd::create_pair(), flags, output) }
}

unsafe fn open_pair(files: [Rc<impl local::LocalFile>; 2], flags: c_int, output: *mut c_int) -> c_int {
    // SAFETY: the caller guarantees two descriptors at `output`.
    unsafe { output.cast::<[c_int; 2]>().write(files.map(|file| local::open_file(file, flags))) };
    0
}

/// `bind(2)`.
pub unsafe fn bind(descriptor: c_int, address: *const sockaddr, length: socklen_t) -> c_int {
    // SAFETY: the caller guarantees the address.
    let (bytes, address) = unsafe { (borrow_input(address.cast(), length as usize), read_address(address, length)) };
    with_target(descriptor, |target| match target {
        Target::Network(Socket::Udp(socket)) => socket.bind_to(address?).map(|()| 0),
        Target::Network(Socket::Tcp(socket)) => socket.bind(address?).map(|()| 0),
        Target::Local(local) => local.file.bind_to(bytes).map(|()| 0),
    })
}

/// `connect(2)`.
pub unsafe fn connect(descriptor: c_int, address: *const sockaddr, length: socklen_t) -> c_int {
    // SAFETY: the caller guarantees the address.
    let address = unsafe { borrow_input(address.cast(), length as usize) };
    with_target(descriptor, |target| {
        connect_target(target, address, target.get_timeout(Direction::Write), Restart::OnRequest).map(|()| 0)
    })
}

/// `bytes` are a `sockaddr`. A handshake that does not end within `timeout` continues, as with `SO_SNDTIMEO`.
pub(crate) fn connect_target(
    target: &Target,
    bytes: &[u8],
    timeout: Option<Duration>,
    restart: Restart,
) -> io::Result<()> {
    // SAFETY: the pointer and the length are those of a slice.
    let address = unsafe { read_address(bytes.as_ptr().cast(), bytes.len() as socklen_t) };
    let is_disconnect = bytes.starts_with(&(AF_UNSPEC as sa_family_t).to_ne_bytes());
    match target {
        Target::Local(local) => target.call_blocking(Direction::Write, 0, || local.file.connect_to(bytes)),
        Target::Network(Socket::Udp(socket)) if is_disconnect => socket.disconnect(),
        Target::Network(Socket::Udp(socket)) => socket.connect(address?),
        _ if is_disconnect => deny_call("connect", format_args!("connect() of a TCP socket to AF_UNSPEC"), ""),
        Target::Network(Socket::Tcp(socket)) => {
            let set_unfinished =
                |value| target.with_settings(|settings| std::mem::replace(&mut settings.is_connect_unfinished, value));
            match socket.start_connect(address?) {
                Err(error) if error.raw_os_error() == Some(EISCONN) && set_unfinished(false) => return Ok(()),
                Err(error) if error.raw_os_error() == Some(EALREADY) && target.is_blocking() => {}
                result => result?,
            }
            let finish_handshake = || match socket.get_readiness()?.is_writable {
                true => socket.take_error()?.map_or(Ok(()), Err),
                false => create_error(EAGAIN),
            };
            let wait = || target.retry_operation(Direction::Write, timeout, restart, finish_handshake);
            let result = target.is_blocking().then(wait).flatten().unwrap_or_else(|| create_error(EINPROGRESS));
            set_unfinished(result.is_err());
            // On Linux, a listener of the same host has the connection by now. Here the last segment is in flight.
            if result.is_ok() && is_local_connection(socket) {
                wait_for_next_tick();
            }
            result
        }
    }
}

fn is_local_connection(socket: &TcpSocket) -> bool {
    let addresses = socket.local_addr().ok().zip(socket.peer_addr().ok());
    addresses.is_some_and(|(local, peer)| local.ip() == peer.ip() || peer.ip().to_canonical().is_loopback())
}

/// `listen(2)`.
pub unsafe fn listen(descriptor: c_int, backlog: c_int) -> c_int {
    with_target(descriptor, |target| match target {
        Target::Network(Socket::Udp(_)) => create_error(EOPNOTSUPP),
        Target::Network(Socket::Tcp(socket)) => socket.listen(backlog.cast_unsigned()).map(|()| 0),
        Target::Local(local) => local.file.start_listening(backlog.cast_unsigned()).map(|()| 0),
    })
}

/// `accept(2)`.
pub unsafe fn accept(descriptor: c_int, address: *mut sockaddr, length: *mut socklen_t) -> c_int {
    // SAFETY: both functions have the same contract.
    unsafe { accept4(descriptor, address, length, 0) }
}

/// `accept4(2)`.
pub unsafe fn accept4(descriptor: c_int, address: *mut sockaddr, length: *mut socklen_t, flags: c_int) -> c_int {
    let accept_connection = |target: &Target| match target {
        Target::Network(Socket::Udp(_)) => create_error(EOPNOTSUPP),
        Target::Network(Socket::Tcp(listener)) => {
            let poll = with_unconstrained_budget(|| listener.poll_accept(&mut Context::from_waker(Waker::noop())));
            let Poll::Ready((socket, peer)) = poll? else { return create_error(EAGAIN) };
            // SAFETY: the caller guarantees both pointers.
            unsafe { write_address(peer, address, length) };
            let socket = Socket::Tcp(socket);
            let (mut options, timeouts_us) =
                target.with_settings(|settings| (settings.options.clone(), settings.timeouts_us));
            options.retain(|option, _| matches!(*option, (SOL_SOCKET, SO_RCVTIMEO | SO_SNDTIMEO)));
            socket.with_settings(|settings| (settings.options, settings.timeouts_us) = (options, timeouts_us));
            Ok(open_descriptor(socket, flags))
        }
        Target::Local(listener) => {
            let file = listener.file.accept_connection()?;
            // SAFETY: the caller guarantees both pointers.
            unsafe { write_output(&file.get_peer_name()?[..], address.cast(), length) };
            Ok(local::open_file(file, flags))
        }
    };
    with_target(descriptor, |target| target.call_blocking(Direction::Read, 0, || accept_connection(target)))
}

/// `shutdown(2)`.
pub unsafe fn shutdown(descriptor: c_int, direction: c_int) -> c_int {
    with_target(descriptor, |target| shut_down_socket(target, direction))
}

pub(crate) fn shut_down_socket(target: &Target, direction: c_int) -> io::Result<c_int> {
    let direction = match direction {
        SHUT_RD => Shutdown::Read,
        SHUT_WR => Shutdown::Write,
        SHUT_RDWR => Shutdown::Both,
        _ => return create_error(EINVAL),
    };
    if !target.is_stream() {
        target
            .with_settings(|settings| settings.is_read_shut_down |= direction != Shutdown::Write && target.is_socket());
    }
    match target {
        Target::Network(socket @ Socket::Udp(udp_socket)) => {
            socket.wake_readers();
            udp_socket.shutdown(direction).map(|()| 0)
        }
        Target::Network(Socket::Tcp(socket)) => socket.shutdown(direction).map(|()| 0),
        Target::Local(local) => local.file.shut_down(direction).map(|()| 0),
    }
}

/// `getsockname(2)`.
pub unsafe fn getsockname(descriptor: c_int, output: *mut sockaddr, length: *mut socklen_t) -> c_int {
    // SAFETY: the caller guarantees both pointers.
    with_target(descriptor, |target| unsafe { write_local_address(target, output, length) })
}

/// `getpeername(2)`.
pub unsafe fn getpeername(descriptor: c_int, output: *mut sockaddr, length: *mut socklen_t) -> c_int {
    // SAFETY: the caller guarantees both pointers.
    with_target(descriptor, |target| unsafe { write_peer_address(target, output, length) })
}

macro_rules! define_address_query {
    ($name:ident, $network_method:ident, $local_method:ident) => {
        pub(crate) unsafe fn $name(target: &Target, output: *mut sockaddr, length: *mut u32) -> io::Result<c_int> {
            // SAFETY: the caller guarantees both pointers.
            unsafe {
                match target {
                    Target::Network(Socket::Udp(socket)) => write_address(socket.$network_method()?, output, length),
                    Target::Network(Socket::Tcp(socket)) => write_address(socket.$network_method()?, output, length),
                    Target::Local(local) => write_output(&local.file.$local_method()?[..], output.cast(), length),
                }
            }
            Ok(0)
        }
    };
}

define_address_query!(write_local_address, local_addr, get_name);
define_address_query!(write_peer_address, peer_addr, get_peer_name);
