//! Encodes a simulated packet with the IP, UDP, TCP or ICMP headers that it would have on a real network.

use etherparse::{
    Icmpv4Type, Icmpv6Type, IpHeaders, PacketBuilder, PacketBuilderStep, TcpHeader, TcpOptionElement, icmpv4, icmpv6,
};
use relaysim_format::{Protocol, SegmentHeader};
use std::io;
use std::net::{IpAddr, SocketAddr};

const HOP_LIMIT: u8 = 64;
/// Fits the simulator's 24-bit window into 16 bits.
const WINDOW_SCALE: u8 = 8;

pub(super) fn encode_packet(
    protocol: Protocol,
    [source, destination]: [SocketAddr; 2],
    payload: &[u8],
) -> io::Result<Vec<u8>> {
    let builder = start_ip_packet(source.ip(), destination.ip());
    let mut bytes = Vec::with_capacity(payload.len() + 48);
    let result = match protocol {
        Protocol::Udp => builder.udp(source.port(), destination.port()).write(&mut bytes, payload),
        Protocol::Tcp => {
            let (segment, data) =
                SegmentHeader::decode(payload).ok_or_else(|| io::Error::other("a TCP segment has no header"))?;
            builder.tcp_header(convert_segment(&segment, source.port(), destination.port())).write(&mut bytes, data)
        }
        Protocol::Icmp => {
            // An error quotes the headers of the datagram that caused it.
            let quotation = encode_packet(Protocol::Udp, [destination, source], &[])?;
            if source.is_ipv4() {
                let code = icmpv4::DestUnreachableHeader::Port;
                builder.icmpv4(Icmpv4Type::DestinationUnreachable(code)).write(&mut bytes, &quotation)
            } else {
                let code = icmpv6::DestUnreachableCode::Port;
                builder.icmpv6(Icmpv6Type::DestinationUnreachable(code)).write(&mut bytes, &quotation)
            }
        }
    };
    result.map(|()| bytes).map_err(io::Error::other)
}

fn start_ip_packet(source: IpAddr, destination: IpAddr) -> PacketBuilderStep<IpHeaders> {
    let to_ipv6_octets = |address| match address {
        IpAddr::V4(address) => address.to_ipv6_mapped().octets(),
        IpAddr::V6(address) => address.octets(),
    };
    match (source, destination) {
        (IpAddr::V4(source), IpAddr::V4(destination)) => {
            PacketBuilder::ipv4(source.octets(), destination.octets(), HOP_LIMIT)
        }
        _ => PacketBuilder::ipv6(to_ipv6_octets(source), to_ipv6_octets(destination), HOP_LIMIT),
    }
}

fn convert_segment(segment: &SegmentHeader, source_port: u16, destination_port: u16) -> TcpHeader {
    let (syn, acknowledgment_number) = (segment.has_flag(SegmentHeader::SYN), segment.acknowledgment as u32);
    // The window of a SYN is never scaled. Rounding up keeps a small window distinct from a zero window.
    let window = if syn { segment.window } else { segment.window.div_ceil(1 << WINDOW_SCALE) };
    let mut header = TcpHeader {
        acknowledgment_number,
        syn,
        ack: segment.has_flag(SegmentHeader::ACK),
        fin: segment.has_flag(SegmentHeader::FIN),
        rst: segment.has_flag(SegmentHeader::RST),
        ..TcpHeader::new(source_port, destination_port, segment.sequence as u32, window.try_into().unwrap_or(u16::MAX))
    };
    let [sack_start, sack_end] = segment.sack_offsets.map(|offset| acknowledgment_number.wrapping_add(offset));
    let mut options = Vec::new();
    if syn {
        options
            .extend([TcpOptionElement::WindowScale(WINDOW_SCALE), TcpOptionElement::SelectiveAcknowledgementPermitted]);
    } else if sack_start != sack_end {
        options.push(TcpOptionElement::SelectiveAcknowledgement((sack_start, sack_end), [None; 3]));
    }
    header.set_options(&options).expect("the options are shorter than 40 bytes");
    header
}
