//! The name server of `/etc/resolv.conf`. It answers DNS queries (RFC 1035) from the simulated resolver.

use crate::network::packet::{Packet, PacketHeader};
use crate::network::{Network, NetworkEvent};
use crate::timeline::Timeline;
use relaysim_model::Protocol;
use std::net::{IpAddr, Ipv4Addr};

const SERVER_ENDPOINT: (IpAddr, u16) = (IpAddr::V4(Ipv4Addr::new(127, 0, 0, 53)), 53);
const HEADER_LENGTH: usize = 12;
const A_TYPE: u16 = 1;
const AAAA_TYPE: u16 = 28;
const INTERNET_CLASS: u16 = 1;
/// QR, RD and RA.
const RESPONSE_FLAGS: u16 = 0x8180;
const SERVER_FAILURE_CODE: u16 = 2;
const NAME_ERROR_CODE: u16 = 3;
const QUESTION_NAME_POINTER: u16 = 0xc000 | HEADER_LENGTH as u16;

struct Query<'a> {
    identifier: u16,
    question: &'a [u8],
    name: String,
    record_type: u16,
}

impl<'a> Query<'a> {
    fn parse(message: &'a [u8]) -> Option<Self> {
        let (header, body) = message.split_first_chunk::<HEADER_LENGTH>()?;
        let (mut labels, mut offset) = (Vec::new(), 0);
        while let length @ 1.. = usize::from(*body.get(offset)?) {
            labels.push(str::from_utf8(body.get(offset + 1..=offset + length)?).ok()?);
            offset += 1 + length;
        }
        let question = body.get(..offset + 5)?;
        let [identifier, record_type] =
            [header, &question[offset + 1..]].map(|bytes| u16::from_be_bytes([bytes[0], bytes[1]]));
        Some(Self { identifier, question, name: labels.join(".").to_ascii_lowercase(), record_type })
    }

    /// Each record has a time to live of 0, because the simulated resolver caches nothing.
    fn encode_response(&self, answer: Option<&[IpAddr]>) -> Vec<u8> {
        let encode_record = |address: &IpAddr| {
            let data = match (address, self.record_type) {
                (IpAddr::V4(address), A_TYPE) => address.octets().to_vec(),
                (IpAddr::V6(address), AAAA_TYPE) => address.octets().to_vec(),
                _ => return None,
            };
            let fields = [QUESTION_NAME_POINTER, self.record_type, INTERNET_CLASS, 0, 0, data.len() as u16];
            Some([fields.map(u16::to_be_bytes).as_flattened(), &data].concat())
        };
        let records = Vec::from_iter(answer.into_iter().flatten().filter_map(encode_record));
        let code =
            answer.map_or(SERVER_FAILURE_CODE, |addresses| if addresses.is_empty() { NAME_ERROR_CODE } else { 0 });
        let header = [self.identifier, RESPONSE_FLAGS | code, 1, records.len() as u16, 0, 0].map(u16::to_be_bytes);
        [header.as_flattened(), self.question, &records.concat()].concat()
    }
}

impl Network {
    /// Returns whether `packet`, which no socket receives, is a query to the name server.
    pub(super) fn answer_name_query(&mut self, timeline: &mut Timeline, packet: &Packet) -> bool {
        let destination = (self.addresses.get_ip(packet.destination_address), packet.destination_port);
        let is_query = timeline.is_std_virtualized && destination == SERVER_ENDPOINT;
        let Some(query) = is_query.then(|| Query::parse(packet.payload())).flatten() else { return false };
        let (delay_ns, answer) = self.start_lookup(timeline, packet.source_host, &query.name);
        let event = NetworkEvent::NameResponse(**packet, query.encode_response(answer.as_deref()).into());
        self.schedule_network_event(timeline, timeline.clock.now_ns() + delay_ns.max(1), event);
        true
    }

    pub(in crate::network) fn send_name_response(
        &mut self,
        timeline: &mut Timeline,
        query: &PacketHeader,
        response: &[u8],
    ) {
        self.send_reply(timeline, Protocol::Udp, query, response);
    }
}
