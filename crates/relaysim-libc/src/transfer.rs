//! The functions that send and receive. All of them are forms of `sendmsg` and `recvmsg`.

use crate::address::{read_address, write_address};
use crate::memory::borrow_input;
use crate::{fail_unsupported, with_socket_and_flags};
use libc::*;
use relaysim_core::net::{ReceiveMode, Socket};
use std::io::IoSlice;
use std::net::IpAddr;
use std::ptr::null_mut;

fn check_flags(flags: c_int, simulated_flags: c_int) {
    let other_flags = flags & !(simulated_flags | MSG_NOSIGNAL | MSG_DONTWAIT);
    if other_flags != 0 {
        fail_unsupported(format_args!("the message flag {other_flags:#x}"));
    }
}

fn create_header(buffer: &mut iovec, address: *mut sockaddr, address_length: socklen_t) -> msghdr {
    // SAFETY: `msghdr` consists of integers and pointers.
    let empty = unsafe { std::mem::zeroed() };
    msghdr { msg_name: address.cast(), msg_namelen: address_length, msg_iov: buffer, msg_iovlen: 1, ..empty }
}

/// `send(2)`.
pub unsafe fn send(descriptor: c_int, payload: *const c_void, length: usize, flags: c_int) -> isize {
    // SAFETY: the caller guarantees the buffer, and the address may be null.
    unsafe { sendto(descriptor, payload, length, flags, null_mut(), 0) }
}

/// `sendto(2)`.
pub unsafe fn sendto(
    descriptor: c_int,
    payload: *const c_void,
    length: usize,
    flags: c_int,
    address: *const sockaddr,
    address_length: socklen_t,
) -> isize {
    let mut buffer = iovec { iov_base: payload.cast_mut(), iov_len: length };
    // SAFETY: the header holds only the caller's pointers.
    unsafe { sendmsg(descriptor, &create_header(&mut buffer, address.cast_mut(), address_length), flags) }
}

/// `sendmsg(2)`.
pub unsafe fn sendmsg(descriptor: c_int, header: *const msghdr, flags: c_int) -> isize {
    check_flags(flags, 0);
    // SAFETY: the caller guarantees the header and its pointers, and `IoSlice` has the layout of `iovec`.
    let (buffers, destination, source_ip) = unsafe {
        let header = &*header;
        let has_destination = !header.msg_name.is_null() && header.msg_namelen != 0;
        let destination = has_destination.then(|| read_address(header.msg_name.cast(), header.msg_namelen));
        (borrow_input(header.msg_iov.cast::<IoSlice<'_>>(), header.msg_iovlen), destination, read_source_ip(header))
    };
    with_socket_and_flags(descriptor, flags, |socket| {
        let socket = match socket {
            Socket::Tcp(socket) => return socket.try_write(buffers).map(usize::cast_signed),
            Socket::Udp(socket) => socket,
        };
        let payload: &[u8] = match buffers {
            [buffer] => buffer,
            _ => &Vec::from_iter(buffers.iter().flat_map(|buffer| buffer.iter().copied())),
        };
        match destination {
            Some(destination) => socket.try_send_from(payload, destination?, source_ip).map(usize::cast_signed),
            None => socket.try_send(payload, None).map(usize::cast_signed),
        }
    })
}

/// Returns the source address that the control messages of `header` select.
unsafe fn read_source_ip(header: &msghdr) -> Option<IpAddr> {
    let mut source_ip = None;
    // SAFETY: the caller guarantees well-formed control messages.
    unsafe {
        let mut message = CMSG_FIRSTHDR(header);
        while !message.is_null() {
            let (cmsghdr { cmsg_level, cmsg_type, .. }, data) = (message.read_unaligned(), CMSG_DATA(message));
            match (cmsg_level, cmsg_type) {
                (IPPROTO_IP, IP_PKTINFO) => {
                    let information = data.cast::<in_pktinfo>().read_unaligned();
                    source_ip = Some(information.ipi_spec_dst.s_addr.to_ne_bytes().into());
                }
                (IPPROTO_IPV6, IPV6_PKTINFO) => {
                    source_ip = Some(data.cast::<in6_pktinfo>().read_unaligned().ipi6_addr.s6_addr.into());
                }
                // The network clears ECN marks, as many real paths do.
                (IPPROTO_IP, IP_TOS) | (IPPROTO_IPV6, IPV6_TCLASS) => {}
                _ => fail_unsupported(format_args!("control message {cmsg_type} of level {cmsg_level}")),
            }
            message = CMSG_NXTHDR(header, message);
        }
    }
    source_ip
}

/// `recv(2)`.
pub unsafe fn recv(descriptor: c_int, output: *mut c_void, length: usize, flags: c_int) -> isize {
    // SAFETY: the caller guarantees the buffer, and the address may be null.
    unsafe { recvfrom(descriptor, output, length, flags, null_mut(), null_mut()) }
}

/// `recvfrom(2)`.
pub unsafe fn recvfrom(
    descriptor: c_int,
    output: *mut c_void,
    length: usize,
    flags: c_int,
    address: *mut sockaddr,
    address_length: *mut socklen_t,
) -> isize {
    let (mut buffer, mut no_length) = (iovec { iov_base: output, iov_len: length }, 0);
    // SAFETY: the header holds only the caller's pointers, and `address_length` is null or valid.
    unsafe {
        let address_length = address_length.as_mut().unwrap_or(&mut no_length);
        let mut header = create_header(&mut buffer, address, *address_length);
        let result = recvmsg(descriptor, &mut header, flags);
        *address_length = header.msg_namelen;
        result
    }
}

/// `recvmsg(2)`.
pub unsafe fn recvmsg(descriptor: c_int, header: *mut msghdr, flags: c_int) -> isize {
    // SAFETY: the caller guarantees the header and its pointers.
    let (header, buffers) = unsafe { (&mut *header, borrow_input((*header).msg_iov, (*header).msg_iovlen)) };
    let capacity = buffers.iter().map(|buffer| buffer.iov_len).sum();
    let mode = if flags & MSG_PEEK == 0 { ReceiveMode::Consume } else { ReceiveMode::Peek };
    let mut length = 0;
    let mut append_bytes = |bytes: &[u8]| {
        // SAFETY: the caller guarantees that the buffers are writable.
        unsafe { scatter_bytes(bytes, buffers, length) };
        length += bytes.len();
    };
    header.msg_flags = 0;
    with_socket_and_flags(descriptor, flags, |socket| match socket {
        Socket::Tcp(socket) => {
            check_flags(flags, MSG_PEEK);
            (header.msg_namelen, header.msg_controllen) = (0, 0);
            socket.try_read(mode, capacity, append_bytes).map(usize::cast_signed)
        }
        Socket::Udp(udp_socket) => {
            check_flags(flags, MSG_PEEK | MSG_TRUNC);
            let (length, source, destination_ip) = udp_socket.try_receive_datagram(mode, |datagram| {
                append_bytes(datagram.payload);
                (datagram.payload.len(), datagram.source, datagram.destination_ip)
            })?;
            // SAFETY: the caller guarantees the address buffer and the control buffer.
            unsafe {
                write_address(source, header.msg_name.cast(), &mut header.msg_namelen);
                write_destination_ip(socket, header, destination_ip);
            }
            if length > capacity {
                header.msg_flags |= MSG_TRUNC;
            }
            Ok(if flags & MSG_TRUNC == 0 { length.min(capacity) } else { length }.cast_signed())
        }
    })
}

/// `recvmmsg(2)`. It receives one message, so that no error has to be kept for the next call.
pub unsafe fn recvmmsg(
    descriptor: c_int,
    headers: *mut mmsghdr,
    count: c_uint,
    flags: c_int,
    _timeout: *mut timespec,
) -> c_int {
    if count == 0 {
        return 0;
    }
    // SAFETY: the caller guarantees `count` headers.
    unsafe {
        let Ok(length) = recvmsg(descriptor, &raw mut (*headers).msg_hdr, flags).try_into() else { return -1 };
        (*headers).msg_len = length;
    }
    1
}

/// Copies `bytes` to the concatenation of `buffers` at `offset`, as far as it fits.
unsafe fn scatter_bytes(mut bytes: &[u8], buffers: &[iovec], mut offset: usize) {
    for buffer in buffers {
        let start = offset.min(buffer.iov_len);
        let (part, remainder) = bytes.split_at(bytes.len().min(buffer.iov_len - start));
        // SAFETY: the caller guarantees the buffer, and `part` ends within it.
        unsafe { buffer.iov_base.cast::<u8>().add(start).copy_from_nonoverlapping(part.as_ptr(), part.len()) };
        (bytes, offset) = (remainder, offset - start);
    }
}

/// Replaces the control messages of `header` with the packet information, if `socket` requested it.
unsafe fn write_destination_ip(socket: &Socket, header: &mut msghdr, ip: IpAddr) {
    let interface_index = if ip.to_canonical().is_loopback() { 1 } else { 2 };
    match ip {
        IpAddr::V4(ip) if socket.with_settings(|settings| settings.reports_ipv4_destination) => {
            let address = in_addr { s_addr: ip.to_bits().to_be() };
            let information = in_pktinfo { ipi_ifindex: interface_index, ipi_spec_dst: address, ipi_addr: address };
            // SAFETY: the caller guarantees the control buffer.
            unsafe { write_control_message(header, IPPROTO_IP, IP_PKTINFO, information) }
        }
        IpAddr::V6(ip) if socket.with_settings(|settings| settings.reports_ipv6_destination) => {
            let information =
                in6_pktinfo { ipi6_addr: in6_addr { s6_addr: ip.octets() }, ipi6_ifindex: interface_index as _ };
            // SAFETY: the caller guarantees the control buffer.
            unsafe { write_control_message(header, IPPROTO_IPV6, IPV6_PKTINFO, information) }
        }
        _ => header.msg_controllen = 0,
    }
}

unsafe fn write_control_message<T>(header: &mut msghdr, cmsg_level: c_int, cmsg_type: c_int, value: T) {
    // SAFETY: the caller guarantees the control buffer, whose length is checked before the writes.
    unsafe {
        let space = CMSG_SPACE(size_of::<T>() as u32) as usize;
        if std::mem::take(&mut header.msg_controllen) < space {
            header.msg_flags |= MSG_CTRUNC;
            return;
        }
        let (message, cmsg_len) = (header.msg_control.cast::<cmsghdr>(), CMSG_LEN(size_of::<T>() as u32) as usize);
        message.write_unaligned(cmsghdr { cmsg_len, cmsg_level, cmsg_type });
        CMSG_DATA(message).cast::<T>().write_unaligned(value);
        header.msg_controllen = space;
    }
}
