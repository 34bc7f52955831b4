//! The search for a free ephemeral port.
//!
//! Its result is the first free port from a random one. A host with few free ports remembers which ones each kind of
//! request has found in use, so that a search reads a bitmap instead of the port tables.

use super::binding::LocalAddress;
use super::host::HostTable;
use crate::executor::{Executor, IncarnationId};
use relaysim_model::{AddressId, Endpoint};
use std::ops::Range;

/// Linux's default `ip_local_port_range`.
const EPHEMERAL_PORTS: Range<u16> = 32768..61000;
const PORT_COUNT: usize = (EPHEMERAL_PORTS.end - EPHEMERAL_PORTS.start) as usize;
const WORD_COUNT: usize = PORT_COUNT.div_ceil(64);
/// A search that finds this many ports in use continues with a bitmap.
const MAX_PROBE_COUNT: usize = 16;
const MAX_BITMAP_COUNT: usize = 64;

/// The same ports are free for all equal requests of a host.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PortRequest {
    UdpBind(LocalAddress),
    TcpBind(LocalAddress),
    TcpConnect { source: AddressId, destination: Endpoint, is_local: bool },
}

/// A clear bit is a port that is known to be in use.
type CandidateBitmap = Box<[u64; WORD_COUNT]>;

/// The bitmaps of one host, the least recently used first.
#[derive(Default)]
pub(super) struct PortSearch(Vec<(PortRequest, CandidateBitmap)>);

fn get_port(index: usize) -> u16 {
    EPHEMERAL_PORTS.start + index as u16
}

impl PortSearch {
    /// Follows every change that can make `port` free for some request.
    #[inline]
    pub(super) fn release_port(&mut self, port: u16) {
        if EPHEMERAL_PORTS.contains(&port) {
            let index = usize::from(port - EPHEMERAL_PORTS.start);
            self.0.iter_mut().for_each(|(_, bitmap)| bitmap[index / 64] |= 1 << (index % 64));
        }
    }

    fn find_free_port(
        &mut self,
        request: PortRequest,
        first_index: usize,
        is_free: impl Fn(u16) -> bool,
    ) -> Option<u16> {
        let mut probed_ports = (0..MAX_PROBE_COUNT).map(|offset| get_port((first_index + offset) % PORT_COUNT));
        if let Some(port) = probed_ports.find(|&port| is_free(port)) {
            return Some(port);
        }
        let bitmap = self.get_bitmap(request);
        for step in 0..=WORD_COUNT {
            let word_index = (first_index / 64 + step) % WORD_COUNT;
            let mask = if step == 0 { u64::MAX << (first_index % 64) } else { u64::MAX };
            while let bits @ 1.. = bitmap[word_index] & mask {
                let index = word_index * 64 + bits.trailing_zeros() as usize;
                if index < PORT_COUNT && is_free(get_port(index)) {
                    return Some(get_port(index));
                }
                bitmap[word_index] &= !(1 << (index % 64));
            }
        }
        None
    }

    fn get_bitmap(&mut self, request: PortRequest) -> &mut CandidateBitmap {
        let entry = match self.0.iter().position(|(other, _)| *other == request) {
            Some(index) => self.0.remove(index),
            None => (request, Box::new([u64::MAX; WORD_COUNT])),
        };
        if self.0.len() == MAX_BITMAP_COUNT {
            self.0.remove(0);
        }
        &mut self.0.push_mut(entry).1
    }
}

impl HostTable {
    /// Returns `requested_port` if it is free. For port 0, returns a free ephemeral port, drawn for `owner`.
    pub(super) fn choose_port(
        &mut self,
        executor: &mut Executor,
        owner: IncarnationId,
        request: PortRequest,
        requested_port: u16,
        is_free: impl Fn(&HostTable, u16) -> bool,
    ) -> Option<u16> {
        if requested_port != 0 {
            return is_free(self, requested_port).then_some(requested_port);
        }
        let incarnation = &mut executor.incarnations[owner.index()];
        let first_index = incarnation.entropy.draw_below(PORT_COUNT as u64) as usize;
        let mut search = std::mem::take(&mut self.get_host_mut(incarnation.host).port_search);
        let port = search.find_free_port(request, first_index, |port| is_free(self, port));
        self.get_host_mut(incarnation.host).port_search = search;
        port
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[test]
    fn search_matches_a_linear_scan_with_few_probes() {
        let (mut search, mut rng) = (PortSearch::default(), crate::Rng::from_name(0, "ports"));
        let (request, probe_count) = (PortRequest::UdpBind(LocalAddress::wildcard(false, false)), Cell::new(0));
        let mut free_ports = std::collections::BTreeSet::from_iter(EPHEMERAL_PORTS);
        for _ in 0..4 * PORT_COUNT {
            let first_index = rng.draw_below(PORT_COUNT as u64) as usize;
            let expected = free_ports.range(get_port(first_index)..).next().or(free_ports.first()).copied();
            let port = search.find_free_port(request, first_index, |port| {
                probe_count.set(probe_count.get() + 1);
                free_ports.contains(&port)
            });
            assert_eq!(port, expected);
            port.map(|port| free_ports.remove(&port));
            if rng.draw_bool(0.5) {
                let port = get_port(rng.draw_below(PORT_COUNT as u64) as usize);
                free_ports.insert(port);
                search.release_port(port);
            }
        }
        assert!(free_ports.len() < 10 && probe_count.get() < 4 * PORT_COUNT * (MAX_PROBE_COUNT + 3));
    }
}
