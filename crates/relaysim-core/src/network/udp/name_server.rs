//! The name server of `/etc/resolv.conf`. It answers DNS queries (RFC 1035) from the simulated resolver.

use crate::network::packet::{Packet, PacketHeader};
use crate::network::{Network, NetworkEvent};
use crate::timeline::Timeline;
use relaysim_model::Protocol;
use std::net::{IpAddr, Ipv4Addr};

const SERVER_ENDPOINT: (IpAddr, u16) = (IpAddr::V4(Ipv4Addr::new(127, 0, 0, 53)), 53);
const HEADER_LENGTH: usize = 12;
const A_TYPE: u16 = 1;
const SOA_TYPE: u16 = 6;
const AAAA_TYPE: u16 = 28;
const INTERNET_CLASS: u16 = 1;
/// QR, RD and RA.
const RESPONSE_FLAGS: u16 = 0x8180;
const SERVER_FAILURE_CODE: u16 = 2;
const NAME_ERROR_CODE: u16 = 3;
const ROOT_NAME: &[u8] = &[0];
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

    /// A response without a record has a SOA record of the root zone if there is a `negative_ttl` (RFC 2308).
    fn encode_response(&self, answer: Option<&[IpAddr]>, [ttl, negative_ttl]: [Option<u32>; 2]) -> Vec<u8> {
        let encode_address = |address: &IpAddr| {
            let data = match (address, self.record_type) {
                (IpAddr::V4(address), A_TYPE) => address.octets().to_vec(),
                (IpAddr::V6(address), AAAA_TYPE) => address.octets().to_vec(),
                _ => return None,
            };
            Some(encode_record(&QUESTION_NAME_POINTER.to_be_bytes(), self.record_type, ttl.unwrap_or(0), &data))
        };
        let records = Vec::from_iter(answer.into_iter().flatten().filter_map(encode_address));
        let authority = negative_ttl.filter(|_| answer.is_some() && records.is_empty()).map(|ttl| {
            // The server and the mailbox; then the serial number, and the refresh, retry, expiry and minimum times.
            let numbers = [1, 3600, 600, 86_400, ttl].map(u32::to_be_bytes);
            encode_record(ROOT_NAME, SOA_TYPE, ttl, &[ROOT_NAME, ROOT_NAME, numbers.as_flattened()].concat())
        });
        let code =
            answer.map_or(SERVER_FAILURE_CODE, |addresses| if addresses.is_empty() { NAME_ERROR_CODE } else { 0 });
        let header = [self.identifier, RESPONSE_FLAGS | code, 1, records.len() as u16, authority.is_some().into(), 0]
            .map(u16::to_be_bytes);
        [header.as_flattened(), self.question, &records.concat(), &authority.unwrap_or_default()].concat()
    }
}

fn encode_record(name: &[u8], record_type: u16, ttl: u32, data: &[u8]) -> Vec<u8> {
    let fields = [record_type, INTERNET_CLASS, (ttl >> 16) as u16, ttl as u16, data.len() as u16];
    [name, fields.map(u16::to_be_bytes).as_flattened(), data].concat()
}

impl Network {
    /// Returns whether `packet`, which no socket receives, is a query to the name server.
    pub(super) fn answer_name_query(&mut self, timeline: &mut Timeline, packet: &Packet) -> bool {
        let destination = (self.addresses.get_ip(packet.destination_address), packet.destination_port);
        let is_query = timeline.is_std_virtualized && destination == SERVER_ENDPOINT;
        let Some(query) = is_query.then(|| Query::parse(packet.payload())).flatten() else { return false };
        let (delay_ns, answer) = self.start_lookup(timeline, packet.source_host, &query.name);
        let ttls = self.resolver.list_ttls(&self.hosts, timeline.clock.now_ns(), packet.source_host, &query.name);
        let event = NetworkEvent::NameResponse(**packet, query.encode_response(answer.as_deref(), ttls).into());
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
