//! Receive offload (`UDP_GRO`), and which hosts offer offload to the crates that probe for it.

use super::options::SocketOption;
use super::send::MAX_IPV4_PAYLOAD_LENGTH;
use super::{SocketId, UdpTable};
use crate::network::host::HostTable;
use crate::network::packet::{PacketHeader, PacketQueue};
use crate::rng::Rng;
use relaysim_model::HostId;

/// `UDP_GRO_CNT_MAX`.
const MAX_COALESCED_COUNT: usize = 64;
/// With receive offload, each quinn endpoint allocates 3 MB of buffers (journal/udp-offload.md).
const MAX_DRAWN_SOCKET_COUNT: u32 = 32;

#[derive(Default)]
pub(super) struct OffloadPolicy {
    /// What the test has decided.
    is_available: Option<bool>,
    /// How many more sockets get receive offload otherwise.
    remaining_socket_count: u32,
    /// Whether the last bound socket that probed for receive offload got it.
    has_last_socket_offload: bool,
}

/// Returns how many datagrams at the front of `queue` one read combines: one flow, and one length but for the last.
pub(super) fn count_coalesced_datagrams(queue: &PacketQueue) -> usize {
    let Some(first) = queue.front().filter(|first| first.length > 0) else { return 1 };
    let get_flow = |header: &PacketHeader| (header.source(), header.destination(), header.traffic_class);
    let mut previous_length = first.length;
    let datagrams = queue.iter().take(MAX_COALESCED_COUNT.min(MAX_IPV4_PAYLOAD_LENGTH / usize::from(first.length)));
    let coalesced = datagrams.take_while(|(header, _)| {
        std::mem::replace(&mut previous_length, header.length) == first.length
            && (1..=first.length).contains(&header.length)
            && get_flow(header) == get_flow(first)
    });
    coalesced.count().max(1)
}

impl HostTable {
    fn draw_offload(&self, host: HostId, name: &str) -> bool {
        Rng::from_name(self.get_interface(host).link_key, name).draw_bool(0.5)
    }

    /// Divides `MAX_DRAWN_SOCKET_COUNT` among the first hosts for which the seed draws receive offload.
    pub(in crate::network) fn distribute_receive_offload(&mut self) {
        let is_drawn = |&host: &HostId| {
            self.get_host(host).udp.offload.is_available.is_none() && self.draw_offload(host, "udp/gro")
        };
        let hosts = Vec::from_iter(self.list_hosts().filter(is_drawn).take(MAX_DRAWN_SOCKET_COUNT as usize));
        for &host in &hosts {
            self.get_host_mut(host).udp.offload.remaining_socket_count = MAX_DRAWN_SOCKET_COUNT / hosts.len() as u32;
        }
    }

    pub(crate) fn set_udp_offload(&mut self, pattern: &str, is_available: bool) -> Result<(), String> {
        for host in self.match_hosts(pattern)? {
            self.get_host_mut(host).udp.offload.is_available = Some(is_available);
        }
        Ok(())
    }
}

impl UdpTable {
    pub(crate) fn probe_offload(&self, hosts: &mut HostTable, socket: SocketId, option: SocketOption) -> bool {
        let (host, is_bound) = (self.socket(socket).host, self.socket(socket).local_port != 0);
        let policy = &mut hosts.get_host_mut(host).udp.offload;
        match policy.is_available {
            Some(is_available) => is_available,
            None if option == SocketOption::ReceiveOffload => {
                // quinn-udp 0.5 enables the option on its socket, and then sizes its buffer by a probe of an unbound
                // socket. If only that probe failed, every combined datagram would be truncated.
                if is_bound {
                    policy.has_last_socket_offload = policy.remaining_socket_count > 0;
                    policy.remaining_socket_count = policy.remaining_socket_count.saturating_sub(1);
                }
                policy.has_last_socket_offload
            }
            None => hosts.draw_offload(host, "udp/gso"),
        }
    }
}
