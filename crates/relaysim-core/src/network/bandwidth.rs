//! Rate limits with tail-drop queues, for links and hosts.
//!
//! A queue that follows a trace has a constant rate too, on a service clock that counts the bytes which the trace could
//! have sent. The service clock of any other queue is virtual time.

use super::link_trace::Trace;
use std::collections::VecDeque;
use std::num::NonZeroU64;

/// The nanoseconds that one byte takes at one bit per second.
const BYTE_DURATION_NS: u64 = 8_000_000_000;

#[derive(Clone, Copy)]
pub(super) struct Bandwidth {
    /// On the service clock.
    bits_per_second: NonZeroU64,
    pub(super) queue_size: u32,
    pub(super) trace: Option<&'static Trace>,
}

impl Bandwidth {
    pub(super) fn new(bits_per_second: u64, queue_size: u32) -> Self {
        Self { bits_per_second: bits_per_second.try_into().expect("the rate was checked"), queue_size, trace: None }
    }

    pub(super) fn with_trace(self, trace: Option<&'static Trace>) -> Self {
        trace.map_or(self, |_| Self { trace, ..Self::new(BYTE_DURATION_NS, self.queue_size) })
    }

    /// Returns the one with the lower rate. Neither may have a trace.
    pub(super) fn min(self, other: Self) -> Self {
        std::cmp::min_by_key(self, other, |limit| (limit.bits_per_second, limit.queue_size))
    }

    #[inline]
    fn read_service_clock(&self, time_ns: u64) -> u64 {
        self.trace.map_or(time_ns, |trace| trace.count_bytes(time_ns))
    }

    /// Returns what remains if other traffic takes `fraction` of the rate.
    pub(super) fn subtract_fraction(self, fraction: f64) -> Self {
        let used_rate = (self.bits_per_second.get() as f64 * fraction) as u64;
        Self::new(self.bits_per_second.get().saturating_sub(used_rate).max(1), self.queue_size)
    }

    pub(super) fn get_serialization_ns(self, size: u32) -> u64 {
        u64::from(size) * BYTE_DURATION_NS / self.trace.map_or(self.bits_per_second.get(), Trace::get_mean_rate)
    }
}

struct Entry<T> {
    departure_ns: u64,
    size: u32,
    packet: T,
}

pub(super) struct BandwidthQueue<T> {
    limit: Bandwidth,
    /// When the last queued bit has been sent, on the service clock, rounded down.
    idle_ns: u64,
    /// The rest of that time, in units of `1 / bits_per_second` ns, so that no rounding accumulates.
    idle_remainder: u64,
    entries: VecDeque<Entry<T>>,
}

impl<T> BandwidthQueue<T> {
    pub(super) fn new(limit: Bandwidth) -> Self {
        Self { limit, idle_ns: 0, idle_remainder: 0, entries: VecDeque::new() }
    }

    /// Makes an empty queue a new one, but keeps its capacity.
    pub(super) fn reset(&mut self, limit: Bandwidth) {
        (self.limit, self.idle_ns, self.idle_remainder) = (limit, 0, 0);
    }

    /// Whether the queue accepts `size` bytes at `time_ns`. An idle one accepts any size.
    pub(super) fn has_capacity(&self, size: u32, time_ns: u64) -> bool {
        let scaled_backlog = self.get_scaled_backlog(time_ns);
        scaled_backlog == 0 || scaled_backlog + scale_size(size) <= scale_size(self.limit.queue_size)
    }

    pub(super) fn is_congested(&self, time_ns: u64) -> bool {
        self.get_scaled_backlog(time_ns) > scale_size(self.limit.queue_size) / 2
    }

    /// Whether the queue acts as a new one from `time_ns`.
    pub(super) fn is_idle(&self, time_ns: u64) -> bool {
        self.entries.is_empty() && self.idle_ns < self.limit.read_service_clock(time_ns)
    }

    /// `time_ns` is exact, so it can precede the current tick.
    pub(super) fn push_packet(&mut self, packet: T, size: u32, time_ns: u64) {
        let service_ns = self.limit.read_service_clock(time_ns);
        if service_ns > self.idle_ns {
            (self.idle_ns, self.idle_remainder) = (service_ns, 0);
        }
        let departure_ns = self.extend_backlog(scale_size(size) as u64, time_ns);
        self.entries.push_back(Entry { departure_ns, size, packet });
    }

    pub(super) fn get_next_departure_ns(&self) -> Option<u64> {
        self.entries.front().map(|entry| entry.departure_ns)
    }

    /// Removes the first packet if its last bit has been sent by `time_ns`. Returns it with its departure time.
    pub(super) fn pop_packet(&mut self, time_ns: u64) -> Option<(u64, T)> {
        self.entries.pop_front_if(|entry| entry.departure_ns <= time_ns).map(|entry| (entry.departure_ns, entry.packet))
    }

    /// Sends the rest of the backlog at `limit` from `now_ns`, or at once if that is `None`.
    pub(super) fn set_limit(&mut self, limit: Option<Bandwidth>, now_ns: u64) {
        let scaled_backlog = limit.map_or(0, |_| self.get_scaled_backlog(now_ns));
        let mut scaled_sent_size =
            self.entries.iter().map(|entry| scale_size(entry.size)).sum::<u128>().saturating_sub(scaled_backlog);
        self.limit = limit.unwrap_or(self.limit);
        (self.idle_ns, self.idle_remainder) = (self.limit.read_service_clock(now_ns), 0);
        for index in 0..self.entries.len() {
            let scaled_size = scale_size(self.entries[index].size);
            self.entries[index].departure_ns =
                self.extend_backlog(scaled_size.saturating_sub(scaled_sent_size) as u64, now_ns);
            scaled_sent_size = scaled_sent_size.saturating_sub(scaled_size);
        }
    }

    /// Returns when the extended backlog has been sent, rounded up. That is not before `time_ns`.
    fn extend_backlog(&mut self, scaled_size: u64, time_ns: u64) -> u64 {
        let scaled_duration = self.idle_remainder + scaled_size;
        self.idle_ns = (self.idle_ns + scaled_duration / self.limit.bits_per_second).min(1 << 61);
        self.idle_remainder = scaled_duration % self.limit.bits_per_second;
        let service_ns = self.idle_ns + u64::from(self.idle_remainder > 0);
        self.limit.trace.map_or(service_ns, |trace| trace.find_time_ns(service_ns).max(time_ns))
    }

    /// The queued bytes at `time_ns`, times `BYTE_DURATION_NS`.
    fn get_scaled_backlog(&self, time_ns: u64) -> u128 {
        let Some(backlog_ns) = self.idle_ns.checked_sub(self.limit.read_service_clock(time_ns)) else { return 0 };
        u128::from(backlog_ns) * u128::from(self.limit.bits_per_second.get()) + u128::from(self.idle_remainder)
    }
}

fn scale_size(size: u32) -> u128 {
    u128::from(size) * u128::from(BYTE_DURATION_NS)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One byte takes one microsecond.
    const SLOW_RATE: u64 = 8_000_000;

    #[test]
    fn backlog_keeps_its_size_when_the_rate_changes() {
        let mut queue = BandwidthQueue::new(Bandwidth::new(SLOW_RATE, 3000));
        let enqueue = |queue: &mut BandwidthQueue<()>, time_ns| {
            queue.has_capacity(1000, time_ns).then(|| queue.push_packet((), 1000, time_ns)).is_some()
        };
        assert_eq!([0; 4].map(|_| enqueue(&mut queue, 0)), [true, true, true, false]);
        assert_eq!([0; 2].map(|_| queue.pop_packet(1_500_000)), [Some((1_000_000, ())), None]);
        queue.set_limit(Some(Bandwidth::new(10 * SLOW_RATE, 3000)), 1_500_000);
        assert_eq!([0; 2].map(|_| enqueue(&mut queue, 1_500_000)), [true, false]);
        let departures_ns = std::iter::from_fn(|| queue.pop_packet(u64::MAX)).map(|(time_ns, ())| time_ns);
        assert_eq!(Vec::from_iter(departures_ns), [1_550_000, 1_650_000, 1_750_000]);
    }
}
