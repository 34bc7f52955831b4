//! The packets in flight.
//!
//! Those that arrive soon are in a calendar queue with one bucket per tick. At a fine resolution, later ones wait in a
//! second one, with a bucket per window of about 1 ms, so that sending writes to few cache lines. The others have an
//! entry in the event queue.
//!
//! The packets of a tick arrive in the order of the moments at which they were scheduled, then of a seeded rank of the hosts
//! that scheduled them, and then of scheduling. So neither the order of hosts' turns nor the time of an import matters.
//!
//! Invariant: of two packets for one tick, the one that was scheduled first is never in a nearer queue.

pub(super) use super::arrival_order::Arrival;
use super::arrival_order::{ArrivalSorter, RANK_COUNT};
use super::calendar::{CalendarQueue, HORIZON};
use super::moment::{Moment, Phase};
use super::packet::Packet;
use crate::rng::Rng;
use crate::timeline::Timeline;
use relaysim_model::HostId;
use slab::Slab;

const MAX_WINDOW_DURATION_NS: u64 = 1_500_000;
/// A tick with fewer packets does not evict the entries of the next from the cache.
const MIN_BUSY_PACKET_COUNT: usize = 8;

pub(crate) struct ArrivalQueue {
    pub(super) now_ns: u64,
    pub(super) moment: Moment,
    rank_rng: Rng,
    /// Select the permutation of the hosts in this tick. The factor is odd.
    rank_mask: u32,
    rank_factor: u32,
    pub(super) near_packets: CalendarQueue<Arrival>,
    /// `near_packets` has the ticks before this one. With windows, it is the end of the window after the current one.
    near_end_tick: u64,
    /// Each packet with its tick, by window.
    window_packets: CalendarQueue<(u64, Arrival)>,
    /// The first tick of each bucket of `window_packets`. It is empty if there are no windows.
    window_first_ticks: Vec<u64>,
    /// The base-2 logarithm of the ticks per window, or 0 if there are no windows.
    window_shift: u32,
    overflow_packets: Slab<Arrival>,
    /// The packets that arrive at the current tick.
    pub(super) due_packets: Vec<Arrival>,
    sorter: ArrivalSorter,
    /// Set while a queue forwards the packets that have left it since the previous tick. They can arrive in this one.
    pub(super) accepts_due_packets: bool,
    /// The last tick whose packets have been prefetched.
    pub(super) prefetched_tick: u64,
}

impl ArrivalQueue {
    pub(super) fn new(seed: u64) -> Self {
        let mut queue = Self {
            now_ns: 0,
            moment: Moment::new(0, Phase::Faults),
            rank_rng: Rng::from_name(seed, "arrivals"),
            rank_mask: 0,
            rank_factor: 1,
            near_packets: CalendarQueue::new(),
            near_end_tick: HORIZON,
            window_packets: CalendarQueue::new(),
            window_first_ticks: Vec::new(),
            window_shift: 0,
            overflow_packets: Slab::new(),
            due_packets: Vec::new(),
            sorter: ArrivalSorter::default(),
            accepts_due_packets: false,
            prefetched_tick: 0,
        };
        queue.draw_ranks(0);
        queue
    }

    #[inline(always)]
    fn draw_ranks(&mut self, tick: u64) {
        let bits = self.rank_rng.derive_stream(tick).next_u64();
        (self.rank_mask, self.rank_factor) = (bits as u32, (bits >> 32) as u32 | 1);
    }

    pub(super) fn apply_branch_key(&mut self, branch_key: u64) {
        self.rank_rng.apply_branch_key(branch_key);
    }

    #[inline(always)]
    pub(super) fn start_phase(&mut self, phase: Phase) {
        self.moment = Moment::new(self.moment.get_tick(), phase);
    }

    /// Returns the arrival of a packet that `host` schedules now.
    #[inline(always)]
    pub(super) fn create_arrival(&self, packet: Packet, host: HostId) -> Arrival {
        let rank = (host.0 ^ self.rank_mask).wrapping_mul(self.rank_factor) % RANK_COUNT;
        Arrival { order_key: self.moment.0.wrapping_mul(RANK_COUNT.into()) | u64::from(rank), packet }
    }

    /// Adds a packet that has left a queue in this tick, and also arrives in it.
    pub(super) fn add_due_packet(&mut self, packet: Packet) {
        let source = packet.source_host;
        self.due_packets.push(self.create_arrival(packet, source));
    }

    #[inline]
    pub(super) fn sort_due_packets(&mut self) {
        self.sorter.sort_arrivals(&mut self.due_packets, (self.moment.0 + 1).wrapping_mul(RANK_COUNT.into()));
    }

    /// Selects the length of a window. It must precede the first packet.
    pub(crate) fn set_resolution(&mut self, resolution_ns: u64) {
        self.window_shift = (MAX_WINDOW_DURATION_NS / resolution_ns).clamp(1, HORIZON / 2).ilog2();
        if self.window_shift > 0 {
            self.window_first_ticks = vec![u64::MAX; HORIZON as usize];
            self.open_windows(0);
        }
    }

    #[inline(always)]
    pub(super) fn schedule_arrival(&mut self, timeline: &mut Timeline, tick: u64, arrival: Arrival) {
        if tick < self.near_end_tick {
            self.near_packets.push(tick, arrival);
        } else {
            self.schedule_distant_arrival(timeline, tick, arrival);
        }
    }

    #[inline(never)]
    fn schedule_distant_arrival(&mut self, timeline: &mut Timeline, tick: u64, arrival: Arrival) {
        let [window, current_window] = [tick, timeline.clock.get_current_tick()].map(|tick| tick >> self.window_shift);
        if window - current_window < HORIZON
            && let Some(first_tick) = self.window_first_ticks.get_mut((window % HORIZON) as usize)
        {
            *first_tick = tick.min(*first_tick);
            self.window_packets.push(window, (tick, arrival));
        } else {
            timeline.events.schedule_overflow_packet(tick, self.overflow_packets.insert(arrival));
        }
    }

    /// Whether a packet is in flight that the event queue does not know.
    pub(crate) fn has_near_packet(&self) -> bool {
        !(self.near_packets.is_empty() && self.window_packets.is_empty())
    }

    /// Returns the first tick at which such a packet arrives.
    #[inline]
    pub(crate) fn find_next_tick(&self, current_tick: u64) -> Option<u64> {
        self.near_packets.find_next_tick(current_tick).or_else(|| {
            let window = self.find_next_window()?;
            Some(self.window_first_ticks[(window % HORIZON) as usize])
        })
    }

    #[inline]
    fn find_next_window(&self) -> Option<u64> {
        self.window_packets.find_next_tick(self.near_end_tick >> self.window_shift)
    }

    /// Sets `near_end_tick` for `current_tick`, and moves the packets before it to `near_packets`.
    #[inline]
    fn extend_near_queue(&mut self, current_tick: u64) {
        if self.window_shift == 0 {
            self.near_end_tick = current_tick.saturating_add(HORIZON);
        } else if self.near_end_tick.saturating_sub(current_tick) <= 1 << self.window_shift {
            self.open_windows(current_tick);
        }
    }

    #[inline(never)]
    fn open_windows(&mut self, current_tick: u64) {
        let end_window = (current_tick >> self.window_shift) + 2;
        while let Some(window) = self.find_next_window().filter(|&window| window < end_window) {
            self.window_first_ticks[(window % HORIZON) as usize] = u64::MAX;
            self.window_packets
                .remove_entries(window)
                .for_each(|(tick, arrival)| self.near_packets.push(tick, arrival));
        }
        self.near_end_tick = end_window.saturating_mul(1 << self.window_shift);
    }

    /// Fills `due_packets` for the tick to which `timeline` has just advanced.
    #[inline]
    pub(super) fn start_tick(&mut self, timeline: &mut Timeline) {
        assert!(self.due_packets.is_empty(), "time advanced past a due packet");
        if !self.overflow_packets.is_empty() {
            let indices = timeline.events.take_due_overflow_packets();
            self.due_packets.extend(indices.map(|index| self.overflow_packets.remove(index)));
        }
        let tick = timeline.clock.get_current_tick();
        (self.now_ns, self.moment) = (timeline.clock.now_ns(), Moment::new(tick, Phase::Arrivals));
        self.draw_ranks(tick);
        self.extend_near_queue(tick);
        self.near_packets.drain_expired(tick, &mut self.due_packets);
        if self.due_packets.len() >= MIN_BUSY_PACKET_COUNT {
            timeline.events.prefetch_next_ticks();
            self.near_packets.prefetch_next_tick(tick);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::executor::tests::{add_incarnation, create_executor};
    use crate::network::{Network, ReceiveMode, SendOptions};
    use proptest::prelude::*;
    use relaysim_model::Link;
    use std::collections::BTreeMap;
    use std::net::SocketAddr;
    use std::time::Duration;

    proptest! {
           #![proptest_config(proptest::test_runner::Config {
               rng_seed: proptest::test_runner::RngSeed::Fixed(1),
               ..Default::default()
           })]
           #[test]
           fn packets_arrive_at_their_tick_in_the_order_of_scheduling(
               resolution_ns in prop::sample::select(vec![1, 10_000, 100_000, 700_000, 1_000_000]),
               operations in prop::collection::vec(prop::option::of((1..8_u64, 0..17_u32)), 0..400),
           ) {
               let (mut queue, mut timeline) = (ArrivalQueue::new(0), Timeline::new(Default::default()));
               queue.set_resolution(resolution_ns);
               let mut model = BTreeMap::<u64, Vec<Vec<u8>>>::new();
               for (index, operation) in operations.into_iter().chain([None; 400]).enumerate() {
                   let tick = timeline.clock.get_current_tick();
                   if let Some((step_count, shift)) = operation {
                       // Round ticks make packets from different queues meet.
                       let (arrival_tick, payload) = (((tick >> shift) + step_count) << shift, index.to_le_bytes());
                       let arrival = queue.create_arrival(Packet::create_datagram(&payload).0, HostId(0));
    queue.schedule_arrival(&mut timeline, arrival_tick, arrival);
                       model.entry(arrival_tick).or_default().push(payload.into());
                   } else if let Some(expected) = model.pop_first() {
                       let tick = timeline.events.advance_tick(queue.find_next_tick(tick).unwrap_or(u64::MAX));
                       timeline.clock.advance_to_tick(tick);
                       queue.start_tick(&mut timeline);
    queue.sort_due_packets();
                       let payloads = queue.due_packets.drain(..).map(|arrival| arrival.packet.payload().to_vec());
                       prop_assert_eq!((tick, payloads.collect()), expected);
                   }
               }
               prop_assert!(!queue.has_near_packet());
           }
       }

    #[test]
    fn datagram_arrives_after_the_latency_on_either_side_of_the_horizon() {
        for latency_ms in [1, HORIZON - 1, HORIZON, 10 * HORIZON] {
            let ((timeline, executor), mut network) = (&mut create_executor(), Network::new(0, Default::default()));
            let [receiver, sender] = ["receiver", "sender"].map(|name| {
                let owner = add_incarnation(executor, network.add_interface(timeline, name).unwrap());
                network.attach_process(timeline, executor, owner);
                executor.enter_code_under_test(timeline, owner);
                let socket = network.udp.create_socket(&mut network.hosts, executor, false).unwrap();
                network.bind_udp_address(timeline, executor, socket, ([0, 0, 0, 0], 7000).into()).unwrap();
                socket
            });
            let latency = Duration::from_millis(latency_ms);
            let link_index = network.define_link(Link::new().latency(latency..=latency)).unwrap();
            network.assign_link(&["*".into(), "*".into()], link_index, false).unwrap();
            network.apply_path_rules(timeline);
            let [destination, source] = [1, 2].map(|last_octet| SocketAddr::from(([10, 0, 0, last_octet], 7000)));
            network
                .send_datagram(timeline, executor, sender, b"ping", Some(destination), SendOptions::default())
                .unwrap();

            let tick = timeline.events.advance_tick(network.arrivals.find_next_tick(0).unwrap_or(100 * HORIZON));
            assert_eq!(tick, latency_ms);
            timeline.clock.advance_to_tick(tick);
            network.start_tick(timeline);
            network.receive_due_packets(timeline, executor);
            let datagram = network.read_udp_payload(executor, receiver, ReceiveMode::Consume, |payload, source| {
                (payload.to_vec(), source)
            });
            assert_eq!(datagram.unwrap(), (b"ping".to_vec(), source));
            assert!(!network.arrivals.has_near_packet() && !timeline.events.has_non_deadline_event());
        }
    }
}
