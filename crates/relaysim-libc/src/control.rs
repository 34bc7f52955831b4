//! The control messages of `sendmsg` and `recvmsg`.

use crate::errors::deny_call;
use libc::*;
use relaysim_core::net::{Datagram, DescriptorSettings, SendOptions};
use relaysim_core::time::get_wall_clock_ns;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

/// The control messages of `header` must be well-formed.
pub unsafe fn read_send_options(header: &msghdr) -> io::Result<SendOptions> {
    let mut options = SendOptions::default();
    // SAFETY: the caller guarantees the messages.
    unsafe {
        let mut message = CMSG_FIRSTHDR(header);
        while !message.is_null() {
            let (cmsghdr { cmsg_level, cmsg_type, .. }, data) = (message.read_unaligned(), CMSG_DATA(message));
            match (cmsg_level, cmsg_type) {
                (IPPROTO_IP, IP_PKTINFO) => {
                    let information = data.cast::<in_pktinfo>().read_unaligned();
                    options.source_ip = Some(information.ipi_spec_dst.s_addr.to_ne_bytes().into());
                }
                (IPPROTO_IPV6, IPV6_PKTINFO) => {
                    options.source_ip = Some(data.cast::<in6_pktinfo>().read_unaligned().ipi6_addr.s6_addr.into());
                }
                // The value is a byte or a little-endian integer.
                (IPPROTO_IP, IP_TOS) => options.traffic_classes[0] = Some(data.read()),
                (IPPROTO_IPV6, IPV6_TCLASS) => options.traffic_classes[1] = Some(data.read()),
                (IPPROTO_UDP, UDP_SEGMENT) => options.segment_size = Some(data.cast::<u16>().read_unaligned()),
                (IPPROTO_IP, IP_TTL) | (IPPROTO_IPV6, IPV6_HOPLIMIT) => {}
                // As with Linux's default queueing disciplines, the datagram leaves at once.
                (SOL_SOCKET, SO_TXTIME) => {}
                _ => deny_call("sendmsg", format_args!("control message {cmsg_type} of level {cmsg_level}"), "")?,
            }
            message = CMSG_NXTHDR(header, message);
        }
    }
    Ok(options)
}

/// Appends the message of `SO_RXQ_OVFL` to `header`, whose control buffer must be writable for `capacity` bytes.
pub unsafe fn write_drop_count(header: &mut msghdr, count: u32, capacity: usize) {
    ControlWriter { capacity, header }.append_message(SOL_SOCKET, SO_RXQ_OVFL, count);
}

/// As [`write_drop_count`], for the message of `option`, which is `SO_TIMESTAMP` or `SO_TIMESTAMPNS`.
pub unsafe fn write_timestamp(header: &mut msghdr, option: c_int, datagram: Datagram<'_>, capacity: usize) {
    let time = Duration::from_nanos(get_wall_clock_ns().saturating_sub(datagram.queued_ns));
    let fraction = if option == SO_TIMESTAMP { time.subsec_micros() } else { time.subsec_nanos() };
    // `timeval` and `timespec` both have this layout.
    ControlWriter { capacity, header }.append_message(SOL_SOCKET, option, [time.as_secs(), fraction.into()]);
}

/// As [`write_drop_count`], for the other messages that `settings` request.
pub unsafe fn write_control_messages(
    header: &mut msghdr,
    datagram: Datagram<'_>,
    settings: &DescriptorSettings,
    capacity: usize,
) {
    let mut writer = ControlWriter { capacity, header };
    if let Some(size) = datagram.segment_size {
        writer.append_message(IPPROTO_UDP, UDP_GRO, c_int::from(size));
    }
    let canonical_ip = datagram.destination_ip.to_canonical();
    let interface_index = if canonical_ip.is_loopback() { 1 } else { 2 };
    match datagram.destination_ip {
        IpAddr::V4(ip) if settings.reports_ipv4_destination => {
            let address = in_addr { s_addr: ip.to_bits().to_be() };
            let information = in_pktinfo { ipi_ifindex: interface_index, ipi_spec_dst: address, ipi_addr: address };
            writer.append_message(IPPROTO_IP, IP_PKTINFO, information);
        }
        IpAddr::V6(ip) if settings.reports_ipv6_destination => {
            let information =
                in6_pktinfo { ipi6_addr: in6_addr { s6_addr: ip.octets() }, ipi6_ifindex: interface_index as _ };
            writer.append_message(IPPROTO_IPV6, IPV6_PKTINFO, information);
        }
        _ => {}
    }
    match (canonical_ip, settings.reports_traffic_class) {
        (IpAddr::V4(_), [true, _]) => writer.append_message(IPPROTO_IP, IP_TOS, datagram.traffic_class),
        (IpAddr::V6(_), [_, true]) => {
            writer.append_message(IPPROTO_IPV6, IPV6_TCLASS, c_int::from(datagram.traffic_class))
        }
        _ => {}
    }
}

/// Invariant: `header.msg_control` is writable for `capacity` bytes, of which `header.msg_controllen` are used.
struct ControlWriter<'a> {
    header: &'a mut msghdr,
    capacity: usize,
}

impl ControlWriter<'_> {
    fn append_message<T>(&mut self, cmsg_level: c_int, cmsg_type: c_int, value: T) {
        // SAFETY: the length is checked before the writes.
        unsafe {
            let cmsg_len = CMSG_LEN(size_of::<T>() as u32) as usize;
            if self.header.msg_controllen + cmsg_len > self.capacity {
                self.header.msg_flags |= MSG_CTRUNC;
                return;
            }
            let message = self.header.msg_control.byte_add(self.header.msg_controllen).cast::<cmsghdr>();
            message.write_unaligned(cmsghdr { cmsg_len, cmsg_level, cmsg_type });
            CMSG_DATA(message).cast::<T>().write_unaligned(value);
            let end = self.header.msg_controllen + CMSG_SPACE(size_of::<T>() as u32) as usize;
            self.header.msg_controllen = end.min(self.capacity);
        }
    }
}
