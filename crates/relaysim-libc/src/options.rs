//! Socket options. Each is simulated, stored without effect, or refused as by an old kernel; any other ends the run.

use crate::descriptor::{Target, with_target};
use crate::errors::{create_error, deny_call, get_errno};
use crate::memory::{borrow_input, write_output};
use crate::option_names::format_option;
use crate::statistics::{encode_tcp_info, get_path_mtu};
use libc::*;
use relaysim_core::net::{
    BpfInstruction, DescriptorSettings, MulticastInterface, Socket, SocketOption, TcpInfo, TcpOption, UdpSocket,
};
use relaysim_core::process::is_socket_option_ignored;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

/// The level and the name of an option.
type OptionKey = (c_int, c_int);

/// Options that the network of one protocol or both interprets.
const SIMULATED_OPTIONS: &[(OptionKey, Option<SocketOption>, Option<TcpOption>)] = &[
    ((SOL_SOCKET, SO_REUSEADDR), Some(SocketOption::ReuseAddress), Some(TcpOption::ReuseAddress)),
    ((SOL_SOCKET, SO_REUSEPORT), Some(SocketOption::ReusePort), Some(TcpOption::ReusePort)),
    ((SOL_SOCKET, SO_RCVBUF), Some(SocketOption::ReceiveBufferSize), Some(TcpOption::ReceiveBufferSize)),
    ((SOL_SOCKET, SO_SNDBUF), Some(SocketOption::SendBufferSize), Some(TcpOption::SendBufferSize)),
    ((SOL_SOCKET, SO_BROADCAST), Some(SocketOption::Broadcast), None),
    ((SOL_SOCKET, SO_KEEPALIVE), None, Some(TcpOption::KeepAlive)),
    ((IPPROTO_IP, IP_TTL), Some(SocketOption::Ttl), Some(TcpOption::Ttl)),
    ((IPPROTO_IP, IP_TOS), Some(SocketOption::Tos), Some(TcpOption::Tos)),
    ((IPPROTO_IP, IP_MULTICAST_TTL), Some(SocketOption::MulticastTtl), None),
    ((IPPROTO_IP, IP_MULTICAST_LOOP), Some(SocketOption::MulticastLoopV4), None),
    ((IPPROTO_IPV6, IPV6_V6ONLY), Some(SocketOption::OnlyV6), Some(TcpOption::OnlyV6)),
    ((IPPROTO_IPV6, IPV6_TCLASS), Some(SocketOption::TrafficClass), Some(TcpOption::TrafficClass)),
    ((IPPROTO_IPV6, IPV6_DONTFRAG), Some(SocketOption::DontFragmentV6), None),
    ((IPPROTO_IPV6, IPV6_UNICAST_HOPS), Some(SocketOption::UnicastHops), Some(TcpOption::UnicastHops)),
    ((IPPROTO_IPV6, IPV6_MULTICAST_HOPS), Some(SocketOption::MulticastHops), None),
    ((IPPROTO_IPV6, IPV6_MULTICAST_LOOP), Some(SocketOption::MulticastLoopV6), None),
    ((IPPROTO_IP, IP_FREEBIND), Some(SocketOption::FreeBind), Some(TcpOption::FreeBind)),
    ((IPPROTO_IPV6, IPV6_FREEBIND), Some(SocketOption::FreeBind), Some(TcpOption::FreeBind)),
    ((IPPROTO_UDP, UDP_SEGMENT), Some(SocketOption::SegmentSize), None),
    ((IPPROTO_UDP, UDP_GRO), Some(SocketOption::ReceiveOffload), None),
    ((IPPROTO_TCP, TCP_NODELAY), None, Some(TcpOption::NoDelay)),
    ((IPPROTO_TCP, TCP_CORK), None, Some(TcpOption::Cork)),
    ((IPPROTO_TCP, TCP_MAXSEG), None, Some(TcpOption::MaxSegmentSize)),
    ((IPPROTO_TCP, TCP_NOTSENT_LOWAT), None, Some(TcpOption::UnsentLimit)),
    ((IPPROTO_TCP, TCP_SYNCNT), None, Some(TcpOption::SynRetryCount)),
    ((IPPROTO_TCP, TCP_DEFER_ACCEPT), None, Some(TcpOption::DeferAcceptSeconds)),
    ((IPPROTO_TCP, TCP_QUICKACK), None, Some(TcpOption::QuickAck)),
    ((IPPROTO_TCP, TCP_KEEPIDLE), None, Some(TcpOption::KeepAliveIdleSeconds)),
    ((IPPROTO_TCP, TCP_KEEPINTVL), None, Some(TcpOption::KeepAliveIntervalSeconds)),
    ((IPPROTO_TCP, TCP_KEEPCNT), None, Some(TcpOption::KeepAliveProbeCount)),
    ((IPPROTO_TCP, TCP_USER_TIMEOUT), None, Some(TcpOption::UserTimeoutMilliseconds)),
];

/// Options that the network does not interpret. They can be read back, and some select control messages.
const STORED_OPTIONS: &[(c_int, &[c_int])] = &[
    (SOL_SOCKET, &[SO_PRIORITY, SO_MARK, SO_BUSY_POLL, SO_INCOMING_CPU, SO_RCVTIMEO, SO_SNDTIMEO, SO_OOBINLINE]),
    (IPPROTO_IP, &[IP_PKTINFO, IP_RECVTOS, IP_MTU_DISCOVER, IP_MULTICAST_IF, IP_BIND_ADDRESS_NO_PORT]),
    (IPPROTO_IPV6, &[IPV6_RECVPKTINFO, IPV6_RECVTCLASS, IPV6_MTU_DISCOVER, IPV6_MULTICAST_IF]),
    (IPPROTO_TCP, &[TCP_FASTOPEN, TCP_FASTOPEN_CONNECT, TCP_THIN_LINEAR_TIMEOUTS]),
];

/// Optional kernel features, which callers detect and do without.
const UNAVAILABLE_OPTIONS: &[(c_int, &[c_int])] = &[
    (SOL_SOCKET, &[SO_TIMESTAMP, SO_TIMESTAMPNS, SO_TIMESTAMPING, SO_RCVBUFFORCE, SO_SNDBUFFORCE]),
    (IPPROTO_IP, &[IP_RECVERR]),
    (IPPROTO_IPV6, &[IPV6_RECVERR]),
];

/// The values of `TCP_CONGESTION`, by the value of [`TcpOption::Reno`].
const ALGORITHM_NAMES: [&[u8]; 2] = [b"cubic", b"reno"];
/// `TCP_CA_NAME_MAX`.
const ALGORITHM_NAME_LENGTH: usize = 16;

fn find_simulated_option(key: OptionKey) -> (Option<SocketOption>, Option<TcpOption>) {
    SIMULATED_OPTIONS.iter().find(|row| row.0 == key).map_or((None, None), |row| (row.1, row.2))
}

/// Succeeds for a stored option, a simulated option of the other protocol, and one that the test ignores.
fn check_storable(function_name: &str, key @ (level, name): OptionKey) -> io::Result<()> {
    let is_in = |table: &[(c_int, &[c_int])]| table.iter().any(|row| row.0 == level && row.1.contains(&name));
    if is_in(STORED_OPTIONS)
        || !matches!(find_simulated_option(key), (None, None))
        || is_socket_option_ignored(level, name)
    {
        Ok(())
    } else if is_in(UNAVAILABLE_OPTIONS) {
        create_error(ENOPROTOOPT)
    } else {
        let remedy = format!("to accept it without effect, call sim.ignore_socket_option({level}, {name}); ");
        deny_call(function_name, format_args!("socket option {}", format_option(level, name)), &remedy)
    }
}

fn read_field<const LENGTH: usize>(value: &[u8], offset: usize) -> io::Result<[u8; LENGTH]> {
    value.get(offset..).and_then(<[u8]>::first_chunk).map_or(create_error(EINVAL), |field| Ok(*field))
}

/// `setsockopt(2)`.
pub unsafe fn setsockopt(descriptor: c_int, level: c_int, name: c_int, value: *const c_void, length: u32) -> c_int {
    // SAFETY: the caller guarantees the buffer.
    let value = unsafe { borrow_input(value.cast(), length as usize) };
    with_target(descriptor, |target| match (target, level, find_simulated_option((level, name))) {
        // Of the crates that call this function, only those that probe for offload use this level.
        (Target::Network(Socket::Udp(socket)), IPPROTO_UDP, (Some(option), _)) if !socket.probe_offload(option) => {
            create_error(ENOPROTOOPT)
        }
        _ => set_option(target, (level, name), value),
    })
}

pub(crate) fn set_option(target: &Target, key: OptionKey, value: &[u8]) -> io::Result<c_int> {
    match target {
        Target::Network(socket) => return set_network_option(socket, key, value),
        Target::Local(local) if key == (SOL_NETLINK, NETLINK_ADD_MEMBERSHIP) => {
            local.file.join_group(u32::from_ne_bytes(read_field(value, 0)?))?;
        }
        Target::Local(local) if key == (SOL_SOCKET, SO_SNDBUF) && target.is_socket() => {
            let size = SocketOption::convert_send_buffer_size(u32::from_ne_bytes(read_field(value, 0)?));
            local.file.set_send_buffer_size(size as usize);
            target.with_settings(|settings| settings.options.insert(key, size.to_ne_bytes().into()));
            return Ok(0);
        }
        Target::Local(local) => local.file.get_kind().and_then(|_| check_local_option("setsockopt", key))?,
    }
    target.with_settings(|settings| store_option(settings, key, value));
    Ok(0)
}

/// Stores an option that the network does not interpret, and updates its copy in another field of `settings`.
fn store_option(settings: &mut DescriptorSettings, key: OptionKey, value: &[u8]) {
    let is_enabled = value.iter().any(|&byte| byte != 0);
    match key {
        (IPPROTO_IP, IP_PKTINFO) => settings.reports_ipv4_destination = is_enabled,
        (IPPROTO_IPV6, IPV6_RECVPKTINFO) => settings.reports_ipv6_destination = is_enabled,
        (IPPROTO_IP, IP_RECVTOS) => settings.reports_traffic_class[0] = is_enabled,
        (IPPROTO_IPV6, IPV6_RECVTCLASS) => settings.reports_traffic_class[1] = is_enabled,
        (SOL_SOCKET, SO_RCVTIMEO | SO_SNDTIMEO) => {
            let [seconds, microseconds] =
                value.as_chunks().0.first_chunk().map_or([0; 2], |words| words.map(u64::from_ne_bytes));
            settings.timeouts_us[usize::from(key.1 == SO_SNDTIMEO)] =
                seconds.saturating_mul(1_000_000).saturating_add(microseconds);
        }
        _ => {}
    }
    settings.options.insert(key, value.to_vec());
}

/// Succeeds for an option that a Unix or netlink socket stores.
fn check_local_option(function_name: &str, key: OptionKey) -> io::Result<()> {
    match key {
        (SOL_NETLINK, NETLINK_EXT_ACK | NETLINK_CAP_ACK | NETLINK_NO_ENOBUFS | NETLINK_GET_STRICT_CHK) => Ok(()),
        (SOL_SOCKET | SOL_NETLINK, _) => check_storable(function_name, key),
        _ => create_error(EOPNOTSUPP),
    }
}

fn set_network_option(socket: &Socket, key: OptionKey, value: &[u8]) -> io::Result<c_int> {
    let integer = if let [byte] = *value { Ok(byte.into()) } else { read_field(value, 0).map(u32::from_ne_bytes) };
    match (socket, key, find_simulated_option(key)) {
        (Socket::Udp(socket), _, (Some(option), _)) => socket.set_option(option, integer?)?,
        (Socket::Tcp(socket), _, (_, Some(option))) => socket.set_option(option, integer?)?,
        (Socket::Udp(_), (IPPROTO_TCP, _), _) | (Socket::Tcp(_), (IPPROTO_UDP, _), _) => {
            return create_error(ENOPROTOOPT);
        }
        // The simulated user is not root.
        (_, (SOL_SOCKET, SO_RCVBUFFORCE | SO_SNDBUFFORCE) | (IPPROTO_IP, IP_TRANSPARENT), _) => {
            return create_error(EPERM);
        }
        (_, (SOL_SOCKET, SO_BINDTODEVICE), _) => socket.bind_device(value)?,
        (Socket::Tcp(socket), (IPPROTO_TCP, TCP_CONGESTION), _) => {
            let name = value.split(|&byte| byte == 0).next();
            // A kernel without the module of an algorithm returns the same error.
            let Some(index) = ALGORITHM_NAMES.iter().position(|&known| Some(known) == name) else {
                return create_error(ENOENT);
            };
            socket.set_option(TcpOption::Reno, index as u32)?;
        }
        (Socket::Tcp(socket), (SOL_SOCKET, SO_LINGER), _) => {
            let duration = Duration::from_secs(u32::from_ne_bytes(read_field(value, 4)?).into());
            socket.set_linger((integer? != 0).then_some(duration))?;
        }
        (Socket::Udp(socket), (IPPROTO_IP, IP_ADD_MEMBERSHIP | IP_DROP_MEMBERSHIP), _) => {
            // `struct ip_mreqn` extends `struct ip_mreq` with an index, which takes precedence.
            let interface = match read_field(value, 8).map_or(0, u32::from_ne_bytes) {
                0 => MulticastInterface::Address(read_field::<4>(value, 4)?.into()),
                index => MulticastInterface::Index(index),
            };
            set_membership(socket, read_field::<4>(value, 0)?.into(), interface, key.1 == IP_ADD_MEMBERSHIP)?;
        }
        (Socket::Udp(socket), (IPPROTO_IPV6, IPV6_ADD_MEMBERSHIP | IPV6_DROP_MEMBERSHIP), _) => {
            let interface = MulticastInterface::Index(u32::from_ne_bytes(read_field(value, 16)?));
            set_membership(socket, read_field::<16>(value, 0)?.into(), interface, key.1 == IPV6_ADD_MEMBERSHIP)?;
        }
        (Socket::Udp(socket), (SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF), _)
            if let Some(program) = read_program(value)? =>
        {
            socket.attach_reuse_program(&program)?
        }
        (Socket::Udp(udp_socket), (SOL_SOCKET, SO_RXQ_OVFL), _) => {
            let is_enabled = integer? != 0;
            udp_socket.count_drops()?;
            socket.with_settings(|settings| settings.reports_drop_count = is_enabled);
        }
        (Socket::Udp(_), (SOL_SOCKET, SO_TIMESTAMP | SO_TIMESTAMPNS), _) => {
            let option = if integer? == 0 { 0 } else { key.1 as u8 };
            socket.with_settings(|settings| settings.timestamp_option = option);
        }
        // Only the queueing disciplines fq and etf apply these two to datagrams, and neither is Linux's default.
        (Socket::Udp(_), (SOL_SOCKET, SO_MAX_PACING_RATE), _) => {
            let rate = read_field(value, 0).map(u64::from_ne_bytes).or(integer.map(u64::from))?;
            socket.with_settings(|settings| settings.options.insert(key, rate.to_ne_bytes().into()));
        }
        (Socket::Udp(_), (SOL_SOCKET, SO_TXTIME), _) => {
            let fields = <[u8; 8]>::try_from(value).or(create_error(EINVAL))?;
            match [0, 4].map(|offset| u32::from_ne_bytes(*fields[offset..].first_chunk().expect("it has 8 bytes"))) {
                [clock, _] if clock != CLOCK_MONOTONIC as u32 => return create_error(EPERM),
                [_, flags] if flags & !(SOF_TXTIME_DEADLINE_MODE | SOF_TXTIME_REPORT_ERRORS) != 0 => {
                    return create_error(EINVAL);
                }
                _ => _ = socket.with_settings(|settings| settings.options.insert(key, fields.into())),
            }
        }
        _ => {
            check_storable("setsockopt", key)?;
            if let Socket::Udp(socket) = socket
                && matches!(key, (IPPROTO_IP, IP_MTU_DISCOVER) | (IPPROTO_IPV6, IPV6_MTU_DISCOVER))
            {
                let mode = integer?.cast_signed();
                socket.set_option(SocketOption::IgnorePathMtu, (mode == IP_PMTUDISC_PROBE).into())?;
                let forbids_fragments = matches!(mode, IP_PMTUDISC_DO | IP_PMTUDISC_PROBE);
                let option =
                    if key.0 == IPPROTO_IP { SocketOption::DontFragmentV4 } else { SocketOption::DontFragmentV6 };
                socket.set_option(option, forbids_fragments.into())?;
            }
            socket.with_settings(|settings| store_option(settings, key, value));
        }
    }
    Ok(0)
}

/// Reads the program of a `sock_fprog`. Returns `None` if it loads a header or ancillary data, which are not simulated.
fn read_program(value: &[u8]) -> io::Result<Option<Vec<BpfInstruction>>> {
    let length = u16::from_ne_bytes(read_field(value, 0)?);
    let address = usize::from_ne_bytes(read_field(value, std::mem::offset_of!(sock_fprog, filter))?);
    // SAFETY: the caller of `setsockopt` guarantees the array.
    let filters = unsafe { borrow_input(address as *const sock_filter, length.into()) };
    let program =
        filters.iter().map(|&sock_filter { code, jt, jf, k }| BpfInstruction { code, jumps: [jf, jt], operand: k });
    Ok(program.clone().all(BpfInstruction::is_simulated).then(|| program.collect()))
}

fn set_membership(socket: &UdpSocket, group: IpAddr, interface: MulticastInterface, is_member: bool) -> io::Result<()> {
    if is_member { socket.join_multicast(group, interface) } else { socket.leave_multicast(group, interface) }
}

/// `getsockopt(2)`.
pub unsafe fn getsockopt(descriptor: c_int, level: c_int, name: c_int, output: *mut c_void, length: *mut u32) -> c_int {
    // SAFETY: the caller guarantees both pointers.
    with_target(descriptor, |target| unsafe { copy_option(target, (level, name), output.cast(), length) })
}

pub(crate) unsafe fn copy_option(
    target: &Target,
    key: OptionKey,
    output: *mut u8,
    length: *mut u32,
) -> io::Result<c_int> {
    // SAFETY: the caller guarantees both pointers.
    unsafe {
        let capacity = length.read() as usize;
        let value = get_option(target, key)?.unwrap_or_else(|| vec![0; capacity]);
        write_output(&value[..value.len().min(capacity)], output, length);
    }
    Ok(0)
}

/// Returns `None` for a stored option that has not been set.
fn get_option(target: &Target, key: OptionKey) -> io::Result<Option<Vec<u8>>> {
    let (domain, socket_type) = match target {
        Target::Network(socket) => return get_network_option(socket, key),
        Target::Local(local) => local.file.get_kind()?,
    };
    let stored_value = target.with_settings(|settings| settings.options.get(&key).cloned());
    let integers = match key {
        (SOL_SOCKET, SO_ERROR) if let Target::Local(local) = target => vec![local.file.take_error()],
        (SOL_SOCKET, SO_PROTOCOL) => vec![0],
        (SOL_SOCKET, SO_DOMAIN) => vec![domain],
        (SOL_SOCKET, SO_TYPE) => vec![socket_type],
        (SOL_SOCKET, SO_RCVBUF | SO_SNDBUF) if stored_value.is_none() => vec![crate::local::BUFFER_SIZE as c_int],
        // SAFETY: the calls have no precondition. A host has one process, which is therefore the peer.
        (SOL_SOCKET, SO_PEERCRED) => unsafe { vec![getpid(), getuid().cast_signed(), getgid().cast_signed()] },
        _ => return check_local_option("getsockopt", key).map(|()| stored_value),
    };
    Ok(Some(integers.into_iter().flat_map(c_int::to_ne_bytes).collect()))
}

fn get_network_option(socket: &Socket, key: OptionKey) -> io::Result<Option<Vec<u8>>> {
    let get_domain = |address: std::net::SocketAddr| if address.is_ipv6() { AF_INET6 } else { AF_INET };
    let integer = match (socket, key, find_simulated_option(key)) {
        (Socket::Udp(socket), _, (Some(option), _)) => socket.get_option(option)?.cast_signed(),
        (Socket::Tcp(socket), _, (_, Some(option))) => socket.get_option(option)?.cast_signed(),
        (Socket::Udp(socket), (SOL_SOCKET, SO_ERROR), _) => socket.take_error()?.map_or(0, get_errno),
        (Socket::Tcp(socket), (SOL_SOCKET, SO_ERROR), _) => socket.take_error()?.map_or(0, get_errno),
        (Socket::Udp(socket), (SOL_SOCKET, SO_DOMAIN), _) => get_domain(socket.local_addr()?),
        (Socket::Tcp(socket), (SOL_SOCKET, SO_DOMAIN), _) => get_domain(socket.local_addr()?),
        (Socket::Udp(_), (SOL_SOCKET, SO_TYPE), _) => SOCK_DGRAM,
        (Socket::Tcp(_), (SOL_SOCKET, SO_TYPE), _) => SOCK_STREAM,
        (Socket::Udp(_), (SOL_SOCKET, SO_PROTOCOL), _) => IPPROTO_UDP,
        (Socket::Tcp(_), (SOL_SOCKET, SO_PROTOCOL), _) => IPPROTO_TCP,
        (Socket::Udp(_), (SOL_SOCKET, SO_ACCEPTCONN), _) => 0,
        (Socket::Tcp(socket), (SOL_SOCKET, SO_ACCEPTCONN), _) => {
            (socket.get_info()?.state == TcpInfo::LISTEN_STATE).into()
        }
        (Socket::Udp(_), (IPPROTO_TCP, _), _) | (Socket::Tcp(_), (IPPROTO_UDP, _), _) => {
            return create_error(EOPNOTSUPP);
        }
        // No connection is redirected.
        (_, (IPPROTO_IP, SO_ORIGINAL_DST) | (IPPROTO_IPV6, IP6T_SO_ORIGINAL_DST), _) => return create_error(ENOENT),
        (_, (SOL_SOCKET, SO_BINDTODEVICE), _) => {
            let device = socket.with_settings(|settings| settings.device.clone());
            return Ok(Some(device.map_or(Vec::new(), |name| [name, vec![0]].concat())));
        }
        (Socket::Udp(socket), (IPPROTO_IP, IP_MTU) | (IPPROTO_IPV6, IPV6_MTU), _) => socket.get_path_mtu()?.into(),
        (Socket::Tcp(socket), (IPPROTO_IP, IP_MTU) | (IPPROTO_IPV6, IPV6_MTU), _) => {
            get_path_mtu(&socket.get_info()?, socket.peer_addr()?.ip().to_canonical().is_ipv6()).cast_signed()
        }
        (Socket::Tcp(socket), (IPPROTO_TCP, TCP_INFO), _) => {
            return Ok(Some(encode_tcp_info(&socket.get_info()?, socket.local_addr()?.ip().to_canonical().is_ipv6())));
        }
        (Socket::Tcp(socket), (IPPROTO_TCP, TCP_CONGESTION), _) => {
            let mut name = ALGORITHM_NAMES[socket.get_option(TcpOption::Reno)? as usize].to_vec();
            name.resize(ALGORITHM_NAME_LENGTH, 0);
            return Ok(Some(name));
        }
        (Socket::Tcp(socket), (SOL_SOCKET, SO_LINGER), _) => {
            let fields = socket.linger()?.map_or([0, 0], |duration| [1, duration.as_secs() as c_int]);
            return Ok(Some(fields.map(c_int::to_ne_bytes).concat()));
        }
        (Socket::Udp(_), (SOL_SOCKET, SO_RXQ_OVFL), _) => {
            socket.with_settings(|settings| settings.reports_drop_count).into()
        }
        (Socket::Udp(_), (SOL_SOCKET, SO_TIMESTAMP | SO_TIMESTAMPNS), _) => {
            socket.with_settings(|settings| c_int::from(settings.timestamp_option) == key.1).into()
        }
        (Socket::Udp(_), (SOL_SOCKET, SO_MAX_PACING_RATE | SO_TXTIME), _) => {
            let default_value = || vec![if key.1 == SO_TXTIME { 0 } else { u8::MAX }; 8];
            return Ok(Some(
                socket.with_settings(|settings| settings.options.get(&key).cloned()).unwrap_or_else(default_value),
            ));
        }
        _ => {
            check_storable("getsockopt", key)?;
            return Ok(socket.with_settings(|settings| settings.options.get(&key).cloned()));
        }
    };
    Ok(Some(integer.to_ne_bytes().into()))
}
