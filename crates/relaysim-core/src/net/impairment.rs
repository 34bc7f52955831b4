//! The link settings that a plain link lacks: MTU, bandwidth, burst loss, jitter and corruption.

use super::Link;
use super::burst_loss::BurstLoss;
use super::link::check_probability;
use super::packet::{PacketHeader, PacketMode};
use super::route::Route;
use crate::Rng;
use crate::time::to_nanoseconds;
use crate::world::World;
use relaysim_model::{DropReason, EventKind, HostId, Protocol};
use rustc_hash::FxHashMap;
use std::borrow::Cow;
use std::time::Duration;

const NANOSECONDS_PER_SECOND: u128 = 1_000_000_000;
/// The packet size that every IPv4 host must accept.
const MIN_MTU: u16 = 576;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Impairments {
    max_jitter_ns: u64,
    burst_loss: Option<BurstLoss>,
    bandwidth: Option<Bandwidth>,
    mtu: Option<u16>,
    drops_fragments: bool,
    corruption_probability: f64,
}

#[derive(Clone, Copy, Debug)]
struct Bandwidth {
    bits_per_second: u64,
    queue_size: u32,
}

/// The state of one direction of a link.
#[derive(Default)]
pub(super) struct LinkQueue {
    /// When the last queued bit has been sent, in nanoseconds times bits per second, so that no rounding accumulates.
    scaled_idle_time: u128,
    /// When the last packet had passed the queue and its jitter.
    last_departure_ns: u64,
}

/// By source and destination. Only a pair that has sent over a link with bandwidth or jitter has an entry.
pub(super) type LinkQueues = FxHashMap<(HostId, HostId), LinkQueue>;

impl Link {
    fn with_impairment(mut self, update: impl FnOnce(&mut Impairments)) -> Self {
        update(self.impairments.get_or_insert_default());
        self
    }

    /// Delays each packet by a uniform draw of up to `max_delay`. Unlike [`Link::reorder`], it keeps their order.
    #[must_use]
    pub fn jitter(self, max_delay: Duration) -> Self {
        self.with_impairment(|impairments| impairments.max_jitter_ns = to_nanoseconds(max_delay))
    }

    /// Drops packets with `probability` during bursts (the Gilbert-Elliott model), in addition to [`Link::loss`].
    ///
    /// Bursts and the gaps between them have exponentially distributed durations, whatever the traffic. Each host
    /// pair has its own bursts, which both directions share.
    #[must_use]
    pub fn burst_loss(self, probability: f64, mean_burst: Duration, mean_gap: Duration) -> Self {
        let [mean_burst_ns, mean_gap_ns] = [mean_burst, mean_gap].map(to_nanoseconds);
        let burst_loss = BurstLoss { probability, mean_burst_ns, mean_gap_ns };
        self.with_impairment(|impairments| impairments.burst_loss = Some(burst_loss))
    }

    /// Limits each direction of each host pair to `bits_per_second`, with a tail-drop queue of `queue_size` bytes.
    ///
    /// Both count the IP and transport headers.
    #[must_use]
    pub fn bandwidth(self, bits_per_second: u64, queue_size: u32) -> Self {
        self.with_impairment(|impairments| impairments.bandwidth = Some(Bandwidth { bits_per_second, queue_size }))
    }

    /// Sets the size in bytes of the largest IP packet. By default there is no limit.
    ///
    /// A larger datagram is fragmented, and is lost if any fragment is. It is dropped if its socket forbids that.
    #[must_use]
    pub fn mtu(self, size: u16) -> Self {
        self.with_impairment(|impairments| impairments.mtu = Some(size))
    }

    /// Drops every datagram that exceeds [`Link::mtu`], as a firewall that discards fragments does.
    #[must_use]
    pub fn drop_fragments(self) -> Self {
        self.with_impairment(|impairments| impairments.drops_fragments = true)
    }

    /// Corrupts each packet with `probability`. A datagram arrives with one bit inverted; a TCP segment is dropped.
    #[must_use]
    pub fn corrupt(self, probability: f64) -> Self {
        self.with_impairment(|impairments| impairments.corruption_probability = probability)
    }
}

impl Impairments {
    pub(super) fn validate(&self) -> Result<(), String> {
        if let Some(burst_loss) = self.burst_loss {
            check_probability("burst loss", burst_loss.probability)?;
            if burst_loss.mean_burst_ns == 0 || burst_loss.mean_gap_ns == 0 {
                return Err("burst_loss needs a nonzero mean_burst and mean_gap".to_owned());
            }
        }
        if self.bandwidth.is_some_and(|bandwidth| bandwidth.bits_per_second == 0) {
            return Err("bandwidth is 0 bits per second; to drop every packet, use loss(1.0)".to_owned());
        }
        match self.mtu {
            Some(mtu) if mtu < MIN_MTU => Err(format!("MTU {mtu} is below the minimum of {MIN_MTU}")),
            None if self.drops_fragments => {
                Err("drop_fragments has no effect without an MTU; call Link::mtu".to_owned())
            }
            _ => check_probability("corruption", self.corruption_probability),
        }
    }

    /// Returns the number of IP packets that carry the payload, and their total size.
    fn fragment_packet(&self, header: &PacketHeader, is_ipv6: bool) -> Result<(u32, u32), DropReason> {
        // The payload of a TCP packet includes its header.
        let transport_size = u32::from(header.length) + if header.protocol == Protocol::Tcp { 0 } else { 8 };
        let (ip_header_size, fragment_header_size) = if is_ipv6 { (40, 48) } else { (20, 20) };
        let Some(mtu) = self.mtu.map(u32::from).filter(|&mtu| ip_header_size + transport_size > mtu) else {
            return Ok((1, ip_header_size + transport_size));
        };
        if self.drops_fragments || header.mode == PacketMode::DontFragment {
            return Err(DropReason::MtuExceeded);
        }
        let fragment_count = transport_size.div_ceil((mtu - fragment_header_size) / 8 * 8);
        Ok((fragment_count, transport_size + fragment_count * fragment_header_size))
    }
}

impl LinkQueue {
    /// Returns the nanoseconds until the last of `size` bytes has been sent. An idle link accepts any size.
    fn enqueue_bytes(&mut self, size: u32, bandwidth: Bandwidth, now_ns: u64) -> Result<u64, DropReason> {
        let scale_size = |size: u32| u128::from(size) * 8 * NANOSECONDS_PER_SECOND;
        let scaled_now = u128::from(now_ns) * u128::from(bandwidth.bits_per_second);
        let backlog = self.scaled_idle_time.saturating_sub(scaled_now);
        let new_backlog = backlog + scale_size(size);
        if backlog > 0 && new_backlog > scale_size(bandwidth.queue_size) {
            return Err(DropReason::QueueFull);
        }
        self.scaled_idle_time = scaled_now + new_backlog;
        let delay_ns = u64::try_from(new_backlog.div_ceil(bandwidth.bits_per_second.into())).unwrap_or(u64::MAX);
        Ok(to_nanoseconds(Duration::from_nanos(delay_ns)))
    }
}

impl World {
    /// The MTU of the link that `route` uses, if it has one.
    pub(super) fn get_path_mtu(&mut self, route: Route) -> Option<u16> {
        let destination = self.hosts.get(route.destination_host.0 as usize)?;
        let source = &self.hosts[route.source_host.0 as usize];
        let (link, _) = self.network.links.get_link(&source.interface, &destination.interface);
        link.impairments?.mtu.filter(|_| route.source_host != route.destination_host)
    }

    /// Returns the nanoseconds that the impairments of `link` add to its latency. They may change `payload`.
    pub(super) fn apply_impairments(
        &mut self,
        link: &Link,
        header: &PacketHeader,
        payload: &mut Cow<'_, [u8]>,
        rng: &mut Rng,
    ) -> Result<u64, DropReason> {
        let Some(impairments) = &link.impairments else { return Ok(0) };
        let is_ipv6 = self.network.addresses.get_ip(header.source_address).is_ipv6();
        let (fragment_count, size) = impairments.fragment_packet(header, is_ipv6)?;
        let delay_ns = self.draw_queue_delay(impairments, header, size, rng)?;
        // `Link::draw_transit` draws for the first fragment.
        if (1..fragment_count).any(|_| rng.draw_bool(link.loss_probability)) {
            return Err(DropReason::LinkLoss);
        }
        if let Some(burst_loss) = impairments.burst_loss {
            let [source, destination] =
                [header.source_host, header.destination_host].map(|host| &self.host(host).interface);
            let link_rng = self.network.links.create_pair_rng(source, destination).derive_stream(1);
            if burst_loss.is_in_burst(&link_rng, self.clock.now_ns())
                && (0..fragment_count).any(|_| rng.draw_bool(burst_loss.probability))
            {
                return Err(DropReason::BurstLoss);
            }
        }
        if rng.draw_bool(impairments.corruption_probability) {
            self.corrupt_payload(header, payload.to_mut(), rng)?;
        }
        Ok(delay_ns)
    }

    fn draw_queue_delay(
        &mut self,
        impairments: &Impairments,
        header: &PacketHeader,
        size: u32,
        rng: &mut Rng,
    ) -> Result<u64, DropReason> {
        if impairments.bandwidth.is_none() && impairments.max_jitter_ns == 0 {
            return Ok(0);
        }
        let now_ns = self.clock.now_ns();
        let queue = self.network.link_queues.entry((header.source_host, header.destination_host)).or_default();
        let queue_delay_ns =
            impairments.bandwidth.map_or(Ok(0), |bandwidth| queue.enqueue_bytes(size, bandwidth, now_ns))?;
        let departure_ns = now_ns + queue_delay_ns + rng.draw_between(0, impairments.max_jitter_ns);
        queue.last_departure_ns = queue.last_departure_ns.max(departure_ns);
        Ok(queue.last_departure_ns - now_ns)
    }

    fn corrupt_payload(&mut self, header: &PacketHeader, payload: &mut [u8], rng: &mut Rng) -> Result<(), DropReason> {
        if header.protocol != Protocol::Udp || payload.is_empty() {
            return Err(DropReason::BadChecksum);
        }
        let bit_index = rng.draw_below(payload.len() as u64 * 8) as u32;
        payload[bit_index as usize / 8] ^= 1 << (bit_index % 8);
        self.record_event(
            header.destination_host,
            EventKind::Corruption { send_index: header.send_index, bit_index },
            &[],
        );
        Ok(())
    }
}
