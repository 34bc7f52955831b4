//! The functions that send and receive. All of them are forms of `sendmsg` and `recvmsg`.

use crate::address::{read_address, write_address};
use crate::control::{read_send_options, write_control_messages, write_drop_count, write_timestamp};
use crate::descriptor::{Direction, Target, with_target};
use crate::errors::deny_call;
use crate::memory::{borrow_input, write_output};
use libc::*;
use relaysim_core::net::{Datagram, QueuedReader, ReceiveMode, Socket, UdpSocket};
use relaysim_core::time::get_monotonic_ns;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::ops::Range;
use std::ptr::null_mut;
use std::time::Duration;

fn check_flags(function_name: &str, flags: c_int, simulated_flags: c_int) -> io::Result<()> {
    let other_flags = flags & !(simulated_flags | MSG_NOSIGNAL | MSG_DONTWAIT);
    if other_flags != 0 {
        return deny_call(function_name, format_args!("the message flag {other_flags:#x}"), "");
    }
    Ok(())
}

pub(crate) fn create_header(buffers: &[iovec], address: *mut sockaddr, address_length: socklen_t) -> msghdr {
    // SAFETY: `msghdr` consists of integers and pointers.
    let empty = unsafe { std::mem::zeroed() };
    let (msg_iov, msg_iovlen) = (buffers.as_ptr().cast_mut(), buffers.len());
    msghdr { msg_name: address.cast(), msg_namelen: address_length, msg_iov, msg_iovlen, ..empty }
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
    let buffers = [iovec { iov_base: payload.cast_mut(), iov_len: length }];
    // SAFETY: the header holds only the caller's pointers.
    unsafe { sendmsg(descriptor, &create_header(&buffers, address.cast_mut(), address_length), flags) }
}

/// Serves `read`, `write`, `readv` or `writev`, whose last two arguments are `address` and `length`.
pub(crate) unsafe fn transfer_bytes(
    target: &Target,
    number: c_long,
    address: usize,
    length: usize,
) -> io::Result<usize> {
    let buffer = [iovec { iov_base: address as _, iov_len: length }];
    // SAFETY: the caller guarantees the buffers.
    unsafe {
        let is_vectored = matches!(number, SYS_readv | SYS_writev);
        let buffers = if is_vectored { borrow_input(address as _, length as u32 as usize) } else { &buffer };
        let mut header = create_header(buffers, null_mut(), 0);
        match number {
            SYS_read | SYS_readv if target.is_socket() && buffers.iter().all(|buffer| buffer.iov_len == 0) => Ok(0),
            SYS_read | SYS_readv => receive_message(target, &mut header, 0),
            _ => send_message(target, &header, 0),
        }
    }
}

/// `sendmsg(2)`.
pub unsafe fn sendmsg(descriptor: c_int, header: *const msghdr, flags: c_int) -> isize {
    // SAFETY: the caller guarantees the header and its pointers.
    with_target(descriptor, |target| unsafe { send_message(target, &*header, flags) }.map(usize::cast_signed))
}

#[inline]
pub(crate) unsafe fn send_message(target: &Target, header: &msghdr, flags: c_int) -> io::Result<usize> {
    let name_length = if header.msg_name.is_null() { 0 } else { header.msg_namelen };
    // SAFETY: the caller guarantees the header's pointers, and `IoSlice` has the layout of `iovec`.
    let (buffers, name, options) = unsafe {
        let buffers = borrow_input(header.msg_iov.cast::<IoSlice<'_>>(), header.msg_iovlen);
        (buffers, borrow_input(header.msg_name.cast::<u8>(), name_length as usize), read_send_options(header)?)
    };
    match target {
        Target::Network(Socket::Udp(socket)) => {
            check_flags("sendmsg", flags, MSG_CONFIRM)?;
            // SAFETY: the pointer and the length are those of `name`.
            let destination = (name_length != 0).then(|| unsafe { read_address(name.as_ptr().cast(), name_length) });
            let destination = destination.transpose()?;
            let payload: &[u8] = match buffers {
                [buffer] => buffer,
                _ => &Vec::from_iter(buffers.iter().flat_map(|buffer| buffer.iter().copied())),
            };
            target.call_blocking(Direction::Write, flags, || socket.try_send_with(payload, destination, options))
        }
        Target::Network(Socket::Tcp(socket)) => {
            check_flags("sendmsg", flags, MSG_MORE | MSG_EOR)?;
            write_buffers(target, buffers, flags, |buffers| match flags & MSG_MORE {
                0 => socket.try_write(buffers),
                _ => socket.try_write_corked(buffers),
            })
        }
        Target::Local(local) => {
            check_flags("sendmsg", flags, MSG_MORE | MSG_EOR)?;
            write_buffers(target, buffers, flags, |buffers| local.file.send_data(buffers, name))
                .inspect_err(|_| _ = (!target.may_wait(flags)).then(|| local.file.schedule_write_event()))
        }
    }
}

/// Calls `write` once or, on a blocking descriptor, until it has taken all of `buffers`.
fn write_buffers(
    target: &Target,
    buffers: &[IoSlice<'_>],
    flags: c_int,
    write: impl Fn(&[IoSlice<'_>]) -> io::Result<usize>,
) -> io::Result<usize> {
    let total_length = if target.may_wait(flags) { buffers.iter().map(|buffer| buffer.len()).sum() } else { 0 };
    target.transfer_parts(Direction::Write, flags, total_length, |written_length| {
        if written_length == 0 {
            return write(buffers);
        }
        let mut remainder = &mut buffers.to_vec()[..];
        IoSlice::advance_slices(&mut remainder, written_length);
        write(remainder)
    })
}

/// `sendmmsg(2)`.
pub unsafe fn sendmmsg(descriptor: c_int, headers: *mut mmsghdr, count: c_uint, flags: c_int) -> c_int {
    // SAFETY: the caller guarantees `count` headers and their pointers.
    unsafe { transfer_messages(headers, count, flags, |header, flags| sendmsg(descriptor, header, flags)) }
}

/// Calls `transfer` for each of `count` headers until it fails. Only the error of the first is reported.
unsafe fn transfer_messages(
    headers: *mut mmsghdr,
    count: c_uint,
    flags: c_int,
    transfer: impl Fn(&mut msghdr, c_int) -> isize,
) -> c_int {
    for index in 0..count as usize {
        // SAFETY: the caller guarantees `count` headers.
        let header = unsafe { &mut *headers.add(index) };
        let extra_flags = if index > 0 && flags & MSG_WAITFORONE != 0 { MSG_DONTWAIT } else { 0 };
        match transfer(&mut header.msg_hdr, flags & !MSG_WAITFORONE | extra_flags).try_into() {
            Ok(length) => header.msg_len = length,
            Err(_) => return if index == 0 { -1 } else { index as c_int },
        }
    }
    count as c_int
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
    let (buffers, mut no_length) = ([iovec { iov_base: output, iov_len: length }], 0);
    // SAFETY: the header holds only the caller's pointers, and `address_length` is null or valid.
    unsafe {
        let address_length = address_length.as_mut().unwrap_or(&mut no_length);
        let mut header = create_header(&buffers, address, *address_length);
        let result = recvmsg(descriptor, &mut header, flags);
        *address_length = header.msg_namelen;
        result
    }
}

/// `recvmsg(2)`.
pub unsafe fn recvmsg(descriptor: c_int, header: *mut msghdr, flags: c_int) -> isize {
    // SAFETY: the caller guarantees the header and its pointers.
    with_target(descriptor, |target| unsafe { receive_message(target, &mut *header, flags) }.map(usize::cast_signed))
}

#[inline]
pub(crate) unsafe fn receive_message(target: &Target, header: &mut msghdr, flags: c_int) -> io::Result<usize> {
    // SAFETY: the caller guarantees the header's pointers.
    let capacity: usize =
        unsafe { borrow_input(header.msg_iov, header.msg_iovlen) }.iter().map(|buffer| buffer.iov_len).sum();
    let fills_buffers = flags & (MSG_WAITALL | MSG_PEEK) == MSG_WAITALL && target.is_stream();
    let result = target.transfer_parts(Direction::Read, flags, if fills_buffers { capacity } else { 0 }, |offset| {
        // SAFETY: as above.
        match unsafe { try_receive_message(target, header, offset..capacity, flags) } {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && target.is_receive_cancelled(flags) => {
                (header.msg_namelen, header.msg_controllen) = (0, 0);
                Ok(0)
            }
            result => result,
        }
    });
    let is_empty_wait = capacity == 0 && matches!(target, Target::Network(Socket::Tcp(_))) && target.may_wait(flags);
    match result {
        // Linux ends that wait without an error.
        Err(error) if error.kind() == io::ErrorKind::WouldBlock && is_empty_wait => Ok(0),
        // SAFETY: as above.
        Err(error) if error.kind() == io::ErrorKind::WouldBlock && target.wait_for_own_packets() => unsafe {
            try_receive_message(target, header, 0..capacity, flags)
        },
        result => result,
    }
}

/// As [`receive_message`] with one buffer and no control messages. The source is `None` after a `shutdown`.
///
/// A resumed thread misses the cache for each line of its frames, and this function needs no `msghdr` or `sockaddr`.
#[inline]
pub(crate) fn receive_datagram(
    target: &Target,
    socket: &UdpSocket,
    buffer: &mut [u8],
    mode: ReceiveMode,
) -> io::Result<(usize, Option<SocketAddr>)> {
    QueuedReader::announce_buffer(buffer.as_ptr());
    let mut receive = || try_receive_datagram(target, socket, buffer, mode);
    match target.call_blocking(Direction::Read, 0, &mut receive) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock && target.wait_for_own_packets() => receive(),
        result => result,
    }
}

#[inline(never)]
fn try_receive_datagram(
    target: &Target,
    socket: &UdpSocket,
    buffer: &mut [u8],
    mode: ReceiveMode,
) -> io::Result<(usize, Option<SocketAddr>)> {
    let result = socket.try_receive_datagram_in_place(mode, |Datagram { payload, source, .. }| {
        let length = payload.len().min(buffer.len());
        buffer[..length].copy_from_slice(&payload[..length]);
        (length, Some(source))
    });
    match result {
        Ok(_) if target.with_settings(|settings| settings.reports_drop_count) => socket.take_drop_count().and(result),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock && target.is_receive_cancelled(0) => Ok((0, None)),
        result => result,
    }
}

/// Receives into the bytes `range` of the header's buffers.
unsafe fn try_receive_message(
    target: &Target,
    header: &mut msghdr,
    range: Range<usize>,
    flags: c_int,
) -> io::Result<usize> {
    // SAFETY: the caller guarantees the header's pointers.
    let buffers = unsafe { borrow_input(header.msg_iov, header.msg_iovlen) };
    let capacity = range.len();
    let mode = if flags & MSG_PEEK == 0 { ReceiveMode::Consume } else { ReceiveMode::Peek };
    let mut length = 0;
    let mut append_bytes = |bytes: &[u8]| {
        // SAFETY: the caller guarantees that the buffers are writable.
        unsafe { scatter_bytes(bytes, buffers, range.start + length) };
        length += bytes.len();
    };
    header.msg_flags = 0;
    match target {
        Target::Network(Socket::Tcp(socket)) => {
            check_flags(
                "recvmsg",
                flags,
                MSG_CMSG_CLOEXEC | if flags & MSG_PEEK == 0 { MSG_WAITALL } else { MSG_PEEK },
            )?;
            (header.msg_namelen, header.msg_controllen) = (0, 0);
            socket.try_read_in_place(mode, capacity, append_bytes)?;
        }
        Target::Network(socket @ Socket::Udp(udp_socket)) => {
            check_flags("recvmsg", flags, MSG_PEEK | MSG_TRUNC | MSG_WAITALL | MSG_CMSG_CLOEXEC)?;
            let datagram = udp_socket.try_receive_datagram_in_place(mode, |datagram| {
                append_bytes(datagram.payload);
                Datagram { payload: &[], ..datagram }
            })?;
            let control_capacity = std::mem::take(&mut header.msg_controllen);
            // SAFETY: the caller guarantees the address buffer and the control buffer.
            unsafe {
                write_address(datagram.source, header.msg_name.cast(), &mut header.msg_namelen);
                let (timestamp_option, reports_drops) =
                    socket.with_settings(|settings| (settings.timestamp_option, settings.reports_drop_count));
                // This is the order of Linux.
                if timestamp_option != 0 {
                    write_timestamp(header, timestamp_option.into(), datagram, control_capacity);
                }
                if reports_drops && let count @ 1.. = udp_socket.take_drop_count()? {
                    write_drop_count(header, count, control_capacity);
                }
                socket.with_settings(|settings| write_control_messages(header, datagram, settings, control_capacity));
            }
        }
        Target::Local(local) => {
            check_flags(
                "recvmsg",
                flags,
                MSG_TRUNC | MSG_CMSG_CLOEXEC | if flags & MSG_PEEK == 0 { MSG_WAITALL } else { MSG_PEEK },
            )?;
            let message = local.file.receive_data(capacity, mode)?;
            append_bytes(&message.payload);
            header.msg_controllen = 0;
            // SAFETY: the caller guarantees the address buffer.
            unsafe { write_output(&message.source[..], header.msg_name.cast(), &mut header.msg_namelen) };
        }
    }
    if length > capacity {
        header.msg_flags |= MSG_TRUNC;
    }
    Ok(if flags & MSG_TRUNC == 0 { length.min(capacity) } else { length })
}

/// `recvmmsg(2)`.
pub unsafe fn recvmmsg(
    descriptor: c_int,
    headers: *mut mmsghdr,
    count: c_uint,
    flags: c_int,
    timeout: *mut timespec,
) -> c_int {
    let has_error = || Target::find(descriptor).is_some_and(|target| target.get_events() & EPOLLERR != 0);
    // SAFETY: the caller guarantees `count` headers and their pointers, and `timeout` unless it is null.
    unsafe {
        // Linux checks the timeout only after each message.
        let timeout = timeout.as_ref().map(|time| Duration::new(time.tv_sec as u64, time.tv_nsec as u32));
        let deadline_ns = timeout.map(|timeout| u128::from(get_monotonic_ns()) + timeout.as_nanos());
        let has_expired = || deadline_ns.is_some_and(|deadline_ns| deadline_ns <= get_monotonic_ns().into());
        transfer_messages(headers, count, flags, |header, flags| {
            // After the first message, an error stays pending for the next system call.
            if !std::ptr::addr_eq(header, headers) && (has_error() || has_expired()) {
                -1
            } else {
                recvmsg(descriptor, header, flags)
            }
        })
    }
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
