//! The effects of network faults. Faults may overlap in any way, and each ends by itself.

use super::link::check_probability;
use super::packet::{Packet, PacketHeader};
use crate::Rng;
use crate::time::to_nanoseconds;
use crate::world::World;
use relaysim_model::{DropReason, FaultKind, HostId};
use std::rc::Rc;
use std::time::Duration;

/// The bytes that all `hold` faults together can queue, so that a long one cannot exhaust the run's memory.
const MAX_HELD_SIZE: usize = 64 << 20;

pub(super) struct ActiveFault {
    index: u32,
    effect: Effect,
}

pub(super) enum Effect {
    Isolate,
    Loss(f64),
    Delay(Duration),
    Partition(PathSet),
    Hold(PathSet, Vec<Packet>),
    NatOutage,
    DnsFailure,
    DnsDelay(Duration),
}

/// The paths between the host of a fault and its peers.
pub(super) struct PathSet {
    /// Ascending.
    peers: Rc<[HostId]>,
    is_one_way: bool,
}

impl PathSet {
    /// `host` is the source or the destination of the packet.
    fn contains(&self, host: HostId, header: &PacketHeader) -> bool {
        let is_outbound = host == header.source_host;
        let peer = if is_outbound { header.destination_host } else { header.source_host };
        (is_outbound || !self.is_one_way) && self.peers.binary_search(&peer).is_ok()
    }
}

/// Totals over all partitions and holds. Such a fault is stored only with its own host, not with the peers.
#[derive(Default)]
pub(super) struct PathFaults {
    active_count: u32,
    held_size: usize,
    /// The latest peer pattern and its hosts, which all hosts of one fault share.
    latest_peers: Option<(String, Rc<[HostId]>)>,
}

impl PathFaults {
    #[inline(always)]
    pub(super) fn is_any_active(&self) -> bool {
        self.active_count > 0
    }
}

fn get_held_size(packet: &Packet) -> usize {
    size_of::<PacketHeader>() + packet.payload().len()
}

impl World {
    /// Returns why a fault of `kind` cannot apply to `hosts`. Kinds that are not network faults are valid.
    pub(crate) fn check_network_fault(&self, kind: &FaultKind, hosts: &[HostId]) -> Result<(), String> {
        match kind {
            FaultKind::Loss { probability } => check_probability("loss", *probability),
            FaultKind::Partition { peer, .. } | FaultKind::Hold { peer, .. } => {
                if self.match_hosts(peer)? == hosts && hosts.len() == 1 {
                    return Err(format!("peer {peer:?} is the host itself, and faults do not affect loopback"));
                }
                Ok(())
            }
            FaultKind::NatRebind => match hosts.iter().find(|&&host| !self.is_behind_nat(host)) {
                Some(&host) => Err(format!("{} is not behind a NAT gateway; call Sim::add_nat", self.host(host).name)),
                None => Ok(()),
            },
            _ => Ok(()),
        }
    }

    /// Starts or ends a valid fault on one of its hosts. Kinds that are not network faults have no effect.
    pub(crate) fn apply_network_fault(&mut self, fault_index: u32, kind: &FaultKind, host: HostId, is_end: bool) {
        if is_end {
            return self.end_network_fault(fault_index, host);
        }
        let effect = match *kind {
            FaultKind::Isolate => Effect::Isolate,
            FaultKind::Loss { probability } => Effect::Loss(probability),
            FaultKind::Delay { delay } => Effect::Delay(delay),
            FaultKind::Partition { ref peer, one_way } => Effect::Partition(self.start_path_fault(peer, one_way)),
            FaultKind::Hold { ref peer, one_way } => Effect::Hold(self.start_path_fault(peer, one_way), Vec::new()),
            FaultKind::NatRebind => {
                self.delete_nat_mappings(host);
                Effect::NatOutage
            }
            FaultKind::DnsFailure => Effect::DnsFailure,
            FaultKind::DnsDelay { delay } => Effect::DnsDelay(delay),
            _ => return,
        };
        self.update_extensions(host, |extensions| extensions.faults.push(ActiveFault { index: fault_index, effect }));
    }

    fn start_path_fault(&mut self, pattern: &str, is_one_way: bool) -> PathSet {
        let latest = self.network.path_faults.latest_peers.take().filter(|(latest, _)| latest == pattern);
        let (pattern, peers) = latest
            .unwrap_or_else(|| (pattern.to_owned(), self.match_hosts(pattern).expect("the fault was checked").into()));
        self.network.path_faults.latest_peers = Some((pattern, peers.clone()));
        self.network.path_faults.active_count += 1;
        PathSet { peers, is_one_way }
    }

    fn end_network_fault(&mut self, fault_index: u32, host: HostId) {
        let fault = self.update_extensions(host, |extensions| {
            extensions.faults.extract_if(.., |fault| fault.index == fault_index).next()
        });
        match fault.map(|fault| fault.effect) {
            Some(Effect::Partition(_)) => self.network.path_faults.active_count -= 1,
            Some(Effect::Hold(_, mut packets)) => {
                self.network.path_faults.active_count -= 1;
                // An overlapping hold that ended earlier has appended older packets.
                packets.sort_by_key(|packet| (packet.scheduled_ns, packet.send_index));
                // They arrive now, not at the next tick, where packets that were never held would precede them.
                for packet in packets {
                    self.network.path_faults.held_size -= get_held_size(&packet);
                    self.receive_on_slow_path(packet);
                }
            }
            _ => {}
        }
    }

    /// Starts or ends one power loss or suspension, during which `host` neither sends nor receives.
    pub(crate) fn set_interface_down(&mut self, host: HostId, is_down: bool) {
        self.update_extensions(host, |extensions| {
            extensions.down_count = if is_down { extensions.down_count + 1 } else { extensions.down_count - 1 };
        });
    }

    pub(super) fn list_effects(&self, host: HostId) -> impl Iterator<Item = &Effect> {
        self.get_extensions(host).map_or(&[][..], |extensions| &extensions.faults).iter().map(|fault| &fault.effect)
    }

    pub(super) fn check_interface(&self, host: HostId) -> Result<(), DropReason> {
        if self.get_extensions(host).is_some_and(|extensions| extensions.down_count > 0) {
            return Err(DropReason::HostDown);
        }
        if self.list_effects(host).any(|effect| matches!(effect, Effect::Isolate)) {
            return Err(DropReason::Isolated);
        }
        Ok(())
    }

    pub(super) fn check_partitions(&self, header: &PacketHeader) -> Result<(), DropReason> {
        for host in [header.source_host, header.destination_host] {
            if self
                .list_effects(host)
                .any(|effect| matches!(effect, Effect::Partition(paths) if paths.contains(host, header)))
            {
                return Err(DropReason::Partitioned);
            }
        }
        Ok(())
    }

    /// Applies the `loss` faults of both hosts, and returns the sum of their `delay` faults in nanoseconds.
    pub(super) fn draw_fault_delay(&self, header: &PacketHeader, rng: &mut Rng) -> Result<u64, DropReason> {
        let mut total_delay = Duration::ZERO;
        for host in [header.source_host, header.destination_host] {
            let mut delivery_probability = 1.0;
            for effect in self.list_effects(host) {
                match effect {
                    Effect::Loss(probability) => delivery_probability *= 1.0 - probability,
                    Effect::Delay(delay) => total_delay = total_delay.saturating_add(*delay),
                    _ => {}
                }
            }
            if delivery_probability < 1.0 && rng.draw_bool(1.0 - delivery_probability) {
                return Err(DropReason::FaultLoss);
            }
        }
        Ok(to_nanoseconds(total_delay))
    }

    /// Queues an arriving packet in the first `hold` fault on its path, or returns it if there is none.
    pub(super) fn hold_packet(&mut self, packet: Packet) -> Result<Option<Packet>, DropReason> {
        for host in [packet.source_host, packet.destination_host] {
            let Some(extensions) = &mut self.hosts[host.0 as usize].interface.extensions else { continue };
            for fault in &mut extensions.faults {
                if let Effect::Hold(paths, packets) = &mut fault.effect
                    && paths.contains(host, &packet)
                {
                    if self.network.path_faults.held_size >= MAX_HELD_SIZE {
                        return Err(DropReason::QueueFull);
                    }
                    self.network.path_faults.held_size += get_held_size(&packet);
                    packets.push(packet);
                    return Ok(None);
                }
            }
        }
        Ok(Some(packet))
    }
}
