//! What the fault generator needs to know about the traffic.

use relaysim_model::HostId;
use std::time::Duration;

/// Two hosts that exchange packets.
pub(crate) type Path = [HostId; 2];

/// The time of a burst's next fault, and a sequence number.
pub(crate) type BurstKey = (Duration, u64);

/// Starts a burst's next fault while a selected packet of its path is in flight.
#[derive(Clone, Copy)]
pub(crate) struct PacketWatch {
    pub(crate) path: Path,
    /// The start or the end of a fault.
    pub(crate) start_time: Duration,
    pub(crate) remaining_count: u64,
}

#[derive(Clone)]
struct HostTraffic {
    /// The other end of the latest packet sent by the host or to it.
    latest_peer: HostId,
    /// The watches of the paths whose lower end is the host.
    watches: Vec<(BurstKey, PacketWatch)>,
    /// With several shards: which faults the host would notice, as its shard has reported. The generator defines the bits.
    observable_types: u8,
}

/// What a shard has seen of its own hosts, and not yet told the others.
struct ShardTraffic {
    /// By host: the destination of its latest packet, and whether it is in `active_hosts`.
    senders: Vec<(HostId, bool)>,
    /// By host: the arguments of the latest `replace_reported_state`.
    reported_states: Vec<(HostId, u8)>,
    active_hosts: Vec<HostId>,
    /// The lower end and the sequence number of a watch, for each of its packets.
    watched_packets: Vec<(HostId, u64)>,
}

#[derive(Default)]
pub(crate) struct PacketObserver {
    /// Indexed by host. Empty in a run without a profile.
    hosts: Vec<HostTraffic>,
    pub(crate) has_completed_watch: bool,
    /// The time of the latest start or end of a fault.
    pub(crate) transition_time: Duration,
    /// `None` in a run with one shard. With several, `hosts` changes only in the same way in all.
    shard: Option<ShardTraffic>,
}

impl PacketObserver {
    pub(crate) fn new(host_count: usize) -> Self {
        let host = HostTraffic { latest_peer: HostId::NONE, watches: Vec::new(), observable_types: 0 };
        Self { hosts: vec![host; host_count], ..Self::default() }
    }

    #[inline(always)]
    pub(super) fn record_path(&mut self, source: HostId, destination: HostId) {
        if (destination.0 as usize) < self.hosts.len() && source != destination {
            self.count_packet(source, destination);
        }
    }

    #[inline(never)]
    fn count_packet(&mut self, source: HostId, destination: HostId) {
        let (lower_host, upper_host) = (source.min(destination), source.max(destination));
        let is_watched =
            |watch: &PacketWatch| watch.path.contains(&upper_host) && watch.start_time <= self.transition_time;
        if let Some(shard) = &mut self.shard {
            for ((_, sequence_number), _) in
                self.hosts[lower_host.0 as usize].watches.iter().filter(|(_, watch)| is_watched(watch))
            {
                shard.watched_packets.push((lower_host, *sequence_number));
                self.has_completed_watch = true;
            }
            shard.senders[source.0 as usize].0 = destination;
            return self.mark_active_host(source);
        }
        self.hosts[upper_host.0 as usize].latest_peer = lower_host;
        let traffic = &mut self.hosts[lower_host.0 as usize];
        traffic.latest_peer = upper_host;
        for (_, watch) in &mut traffic.watches {
            if is_watched(watch) {
                watch.remaining_count = watch.remaining_count.saturating_sub(1);
                self.has_completed_watch |= watch.remaining_count == 0;
            }
        }
    }

    pub(crate) fn get_latest_peer(&self, host: HostId) -> Option<HostId> {
        self.hosts.get(host.0 as usize).map(|traffic| traffic.latest_peer).filter(|&peer| peer != HostId::NONE)
    }

    pub(crate) fn add_watch(&mut self, key: BurstKey, watch: PacketWatch, now: Duration) {
        let watches = &mut self.hosts[watch.path[0].min(watch.path[1]).0 as usize].watches;
        watches.retain(|&((time, _), _)| now < time);
        watches.push((key, watch));
    }

    /// Removes the watches whose packet was sent, and those of bursts that did not wait for it. Lists the former.
    pub(crate) fn take_completed_watches(&mut self, now: Duration) -> Vec<BurstKey> {
        self.has_completed_watch = false;
        let is_finished =
            |&mut ((time, _), watch): &mut (BurstKey, PacketWatch)| watch.remaining_count == 0 || time <= now;
        let watches = self.hosts.iter_mut().flat_map(|traffic| traffic.watches.extract_if(.., is_finished));
        watches.filter(|(_, watch)| watch.remaining_count == 0).map(|(key, _)| key).collect()
    }
}

/// With several shards.
impl PacketObserver {
    /// Call it on the side heap, in which the vectors then also grow.
    pub(crate) fn enter_shard(&mut self) {
        let host_count = self.hosts.len();
        self.shard = (host_count > 0).then(|| ShardTraffic {
            senders: vec![(HostId::NONE, false); host_count],
            reported_states: vec![(HostId::NONE, 0); host_count],
            active_hosts: Vec::with_capacity(host_count),
            watched_packets: Vec::with_capacity(64),
        });
    }

    /// Makes [`Self::pop_active_host`] return `host`, which must be local.
    #[inline]
    pub(crate) fn mark_active_host(&mut self, host: HostId) {
        if let Some(shard) = &mut self.shard
            && !std::mem::replace(&mut shard.senders[host.0 as usize].1, true)
        {
            shard.active_hosts.push(host);
        }
    }

    /// Returns a host that has sent a packet, started or ended, and the destination of its latest packet.
    pub(crate) fn pop_active_host(&mut self) -> Option<(HostId, HostId)> {
        let shard = self.shard.as_mut()?;
        let host = shard.active_hosts.pop()?;
        let (latest_peer, is_active) = &mut shard.senders[host.0 as usize];
        *is_active = false;
        Some((host, *latest_peer))
    }

    /// Returns the destination of the latest packet of `host`, if [`Self::pop_active_host`] has yet to return it.
    pub(crate) fn find_unreported_peer(&self, host: HostId) -> Option<HostId> {
        let &(latest_peer, is_active) = self.shard.as_ref()?.senders.get(host.0 as usize)?;
        is_active.then_some(latest_peer)
    }

    /// Returns whether the state differs from that of the previous call for `host`.
    pub(crate) fn replace_reported_state(&mut self, host: HostId, latest_peer: HostId, observable_types: u8) -> bool {
        let (shard, state) = (self.shard.as_mut().expect("the host was active"), (latest_peer, observable_types));
        std::mem::replace(&mut shard.reported_states[host.0 as usize], state) != state
    }

    pub(crate) fn take_watched_packets(&mut self) -> impl Iterator<Item = (HostId, u64)> {
        self.has_completed_watch = false;
        self.shard.iter_mut().flat_map(|shard| shard.watched_packets.drain(..))
    }

    /// Counts a packet that any shard has sent. Returns whether that completes its watch.
    pub(crate) fn count_watched_packet(&mut self, lower_host: HostId, sequence_number: u64) -> bool {
        let watches = &mut self.hosts[lower_host.0 as usize].watches;
        watches.iter_mut().find(|(key, _)| key.1 == sequence_number).is_some_and(|(_, watch)| {
            watch.remaining_count = watch.remaining_count.saturating_sub(1);
            watch.remaining_count == 0
        })
    }

    /// Stores what the shard of `host` has reported.
    pub(crate) fn set_host_state(&mut self, host: HostId, latest_peer: HostId, observable_types: u8) {
        self.hosts[host.0 as usize].observable_types = observable_types;
        if latest_peer != HostId::NONE {
            self.hosts[host.0 as usize].latest_peer = latest_peer;
            self.hosts[latest_peer.0 as usize].latest_peer = host;
        }
    }

    /// Returns `None` in a run with one shard.
    pub(crate) fn get_observable_types(&self, host: HostId) -> Option<u8> {
        self.shard.as_ref().map(|_| self.hosts[host.0 as usize].observable_types)
    }
}
