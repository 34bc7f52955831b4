//! Link settings. The field names are the keys of a `link` fault in a schedule.

use humantime::format_duration;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

const DEFAULT_LATENCY: Duration = Duration::from_millis(1);
/// The packet size that every IPv4 host must accept.
const MIN_MTU: u16 = 576;
/// The largest integer of TOML.
pub(crate) const MAX_BITS_PER_SECOND: u64 = i64::MAX as u64;

/// A recorded trace that `Sim::add_link_trace` has loaded, for [`Link::trace`].
///
/// [Example](../relaysim/struct.Sim.html#method.add_link_trace).
#[derive(Clone, Copy, Debug)]
pub struct LinkTrace {
    index: u32,
    mean_bits_per_second: u64,
    offset: Option<Duration>,
}

impl LinkTrace {
    #[doc(hidden)]
    pub fn new(index: u32, mean_bits_per_second: u64) -> Self {
        Self { index, mean_bits_per_second, offset: None }
    }

    /// Makes virtual time 0 the time `offset` of the trace, instead of its start.
    #[must_use]
    pub fn start_at(self, offset: Duration) -> Self {
        Self { offset: Some(offset), ..self }
    }
}

/// The behaviour of the path between two hosts. A field is `None` unless its method was called.
///
/// ```
/// # use {relaysim_model::Link, std::time::Duration};
/// let ms = Duration::from_millis;
/// let link = Link::new().latency(ms(10)..=ms(40)).loss(0.01).reorder(0.02, ms(60)).duplicate(0.001);
/// let wireless = link.jitter(ms(15)).burst_loss(0.5, ms(200), ms(10_000)).corrupt(0.0001);
/// let tunnel = link.bandwidth(1_000_000, 64_000).mtu(1400).drop_fragments();
/// let (cellular, broken_tunnel) = (link.slots(ms(8)), link.mtu(1400).mtu_black_hole());
/// assert_eq!((tunnel.validate(), tunnel.get_latency_range()), (Ok(()), ms(10)..=ms(40)));
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
#[non_exhaustive]
pub struct Link {
    /// The start of the range of [`Link::latency`].
    #[serde(with = "crate::duration::option")]
    pub min_latency: Option<Duration>,
    /// The end of the range of [`Link::latency`].
    #[serde(with = "crate::duration::option")]
    pub max_latency: Option<Duration>,
    /// See [`Link::jitter`].
    #[serde(with = "crate::duration::option")]
    pub max_jitter: Option<Duration>,
    /// See [`Link::loss`].
    pub loss_probability: Option<f64>,
    /// See [`Link::burst_loss`].
    pub burst_loss_probability: Option<f64>,
    /// See [`Link::burst_loss`].
    #[serde(with = "crate::duration::option")]
    pub mean_burst: Option<Duration>,
    /// See [`Link::burst_loss`].
    #[serde(with = "crate::duration::option")]
    pub mean_gap: Option<Duration>,
    /// See [`Link::reorder`].
    pub reorder_probability: Option<f64>,
    /// See [`Link::reorder`].
    #[serde(with = "crate::duration::option")]
    pub max_reorder_delay: Option<Duration>,
    /// See [`Link::duplicate`].
    pub duplicate_probability: Option<f64>,
    /// See [`Link::corrupt`].
    pub corruption_probability: Option<f64>,
    /// See [`Link::bandwidth`].
    pub bits_per_second: Option<u64>,
    /// See [`Link::bandwidth`].
    pub queue_size: Option<u32>,
    /// See [`Link::mtu()`].
    pub mtu: Option<u16>,
    /// See [`Link::drop_fragments()`].
    pub drop_fragments: Option<bool>,
    /// See [`Link::mtu_black_hole()`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mtu_black_hole: Option<bool>,
    /// See [`Link::slots`].
    #[serde(with = "crate::duration::option", skip_serializing_if = "Option::is_none")]
    pub slot_interval: Option<Duration>,
    /// The number of traces that the test added before that of [`Link::trace`]. `bits_per_second` is then its mean rate.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trace_index: Option<u32>,
    /// See [`LinkTrace::start_at`].
    #[serde(with = "crate::duration::option", skip_serializing_if = "Option::is_none")]
    pub trace_offset: Option<Duration>,
}

impl Link {
    /// A link with 1 ms of latency that delivers every packet once, in order.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets the one-way latency. It is drawn from `range` once per host pair.
    #[must_use]
    pub fn latency(self, range: RangeInclusive<Duration>) -> Self {
        Self { min_latency: Some(*range.start()), max_latency: Some(*range.end()), ..self }
    }

    /// Adds a delay that is uniform up to `max_delay`, and varies continuously with time, whatever the traffic.
    ///
    /// Unlike [`Link::reorder`], it keeps the order of packets. Delays are independent after twice `max_delay`.
    #[must_use]
    pub fn jitter(self, max_delay: Duration) -> Self {
        Self { max_jitter: Some(max_delay), ..self }
    }

    /// Drops each packet with `probability`.
    #[must_use]
    pub fn loss(self, probability: f64) -> Self {
        Self { loss_probability: Some(probability), ..self }
    }

    /// Drops packets with `probability` during bursts (the Gilbert-Elliott model), in addition to [`Link::loss`].
    ///
    /// Bursts and the gaps between them have exponentially distributed durations, whatever the traffic. Each host
    /// pair has its own bursts, which both directions share.
    #[must_use]
    pub fn burst_loss(self, probability: f64, mean_burst: Duration, mean_gap: Duration) -> Self {
        let (mean_burst, mean_gap) = (Some(mean_burst), Some(mean_gap));
        Self { burst_loss_probability: Some(probability), mean_burst, mean_gap, ..self }
    }

    /// Delays each packet, with `probability`, by up to `max_delay`, so that later packets overtake it.
    #[must_use]
    pub fn reorder(self, probability: f64, max_delay: Duration) -> Self {
        Self { reorder_probability: Some(probability), max_reorder_delay: Some(max_delay), ..self }
    }

    /// Delivers a second copy of each packet with `probability`, up to one latency after the first.
    #[must_use]
    pub fn duplicate(self, probability: f64) -> Self {
        Self { duplicate_probability: Some(probability), ..self }
    }

    /// Corrupts each packet with `probability`. A datagram arrives with one bit inverted; a TCP segment is dropped.
    #[must_use]
    pub fn corrupt(self, probability: f64) -> Self {
        Self { corruption_probability: Some(probability), ..self }
    }

    /// Limits each direction of each host pair to `bits_per_second`, with a tail-drop queue of `queue_size` bytes.
    ///
    /// Both count the IP and transport headers.
    #[must_use]
    pub fn bandwidth(self, bits_per_second: u64, queue_size: u32) -> Self {
        let (bits_per_second, queue_size) = (Some(bits_per_second.min(MAX_BITS_PER_SECOND)), Some(queue_size));
        Self { bits_per_second, queue_size, trace_index: None, trace_offset: None, ..self }
    }

    /// As [`Link::bandwidth`], at the varying rate of `trace`, which repeats. Its delay and loss add to those of the link.
    #[must_use]
    pub fn trace(self, trace: LinkTrace, queue_size: u32) -> Self {
        let link = self.bandwidth(trace.mean_bits_per_second, queue_size);
        Self { trace_index: Some(trace.index), trace_offset: trace.offset, ..link }
    }

    /// Holds each packet until the next slot, as a cellular or Wi-Fi link that aggregates packets does.
    ///
    /// Each direction of each host pair has a slot every `interval`, with a seeded phase.
    #[must_use]
    pub fn slots(self, interval: Duration) -> Self {
        Self { slot_interval: Some(interval), ..self }
    }

    /// Sets the size in bytes of the largest IP packet. By default there is no limit.
    ///
    /// A larger datagram is fragmented, and is lost if any fragment is. It is dropped if its socket forbids that.
    #[must_use]
    pub fn mtu(self, size: u16) -> Self {
        Self { mtu: Some(size), ..self }
    }

    /// Drops every packet that exceeds [`Link::mtu()`], as a firewall that discards fragments does.
    #[must_use]
    pub fn drop_fragments(self) -> Self {
        Self { drop_fragments: Some(true), ..self }
    }

    /// As [`Link::drop_fragments()`], and new TCP connections do not know the MTU either, so they lose full segments.
    #[must_use]
    pub fn mtu_black_hole(self) -> Self {
        Self { mtu_black_hole: Some(true), ..self }
    }

    /// Returns the range from which the latency is drawn.
    pub fn get_latency_range(&self) -> RangeInclusive<Duration> {
        self.min_latency.unwrap_or(DEFAULT_LATENCY)..=self.max_latency.unwrap_or(DEFAULT_LATENCY)
    }

    /// Returns why the settings are invalid.
    pub fn validate(&self) -> Result<(), String> {
        let (has_burst_loss, has_burst_mean) = (self.burst_loss_probability.is_some(), self.mean_burst.is_some());
        for (keys, is_consistent) in [
            ("min_latency and max_latency", self.min_latency.is_some() == self.max_latency.is_some()),
            ("bits_per_second and queue_size", self.bits_per_second.is_some() == self.queue_size.is_some()),
            (
                "reorder_probability and max_reorder_delay",
                self.reorder_probability.is_some() == self.max_reorder_delay.is_some(),
            ),
            (
                "burst_loss_probability, mean_burst and mean_gap",
                has_burst_loss == has_burst_mean && has_burst_loss == self.mean_gap.is_some(),
            ),
        ] {
            if !is_consistent {
                return Err(format!("{keys} must be set together"));
            }
        }
        if self.get_latency_range().is_empty() {
            return Err(format!("latency range {:?} is empty", self.get_latency_range()));
        }
        self.list_probabilities().try_for_each(|(name, probability)| check_probability(name, probability))?;
        if [self.mean_burst, self.mean_gap].contains(&Some(Duration::ZERO)) {
            return Err("burst_loss needs a nonzero mean_burst and mean_gap".to_owned());
        }
        self.bits_per_second.map_or(Ok(()), check_bandwidth)?;
        if self.slot_interval == Some(Duration::ZERO) {
            return Err("slots need a nonzero slot_interval".to_owned());
        }
        if self.trace_index.map_or(self.trace_offset.is_some(), |_| self.bits_per_second.is_none()) {
            return Err("trace_offset needs trace_index, which needs bits_per_second and queue_size".to_owned());
        }
        match self.mtu {
            Some(mtu) if mtu < MIN_MTU => Err(format!("MTU {mtu} is below the minimum of {MIN_MTU}")),
            None if self.drop_fragments == Some(true) => {
                Err("drop_fragments has no effect without an MTU; call Link::mtu".to_owned())
            }
            None if self.mtu_black_hole == Some(true) => {
                Err("mtu_black_hole has no effect without an MTU; call Link::mtu".to_owned())
            }
            _ => Ok(()),
        }
    }

    fn list_probabilities(&self) -> impl Iterator<Item = (&'static str, f64)> {
        let probabilities = [
            ("loss", self.loss_probability),
            ("burst loss", self.burst_loss_probability),
            ("reorder", self.reorder_probability),
            ("duplicate", self.duplicate_probability),
            ("corruption", self.corruption_probability),
        ];
        probabilities.into_iter().filter_map(|(name, probability)| Some((name, probability?)))
    }
}

/// The main parameter of each setting.
impl fmt::Display for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (min_latency, max_latency) = self.get_latency_range().into_inner();
        write!(formatter, "latency {}", format_duration(min_latency))?;
        if max_latency != min_latency {
            write!(formatter, " to {}", format_duration(max_latency))?;
        }
        let settings = [
            self.max_jitter.map(|max_jitter| format!("jitter {}", format_duration(max_jitter))),
            self.bits_per_second.map(format_bandwidth),
            self.trace_index.map(|index| format!("trace {index}")),
            self.slot_interval.map(|interval| format!("slots of {}", format_duration(interval))),
            self.mtu.map(|mtu| format!("MTU {mtu}")),
            (self.drop_fragments == Some(true)).then(|| "no fragments".to_owned()),
            (self.mtu_black_hole == Some(true)).then(|| "MTU black hole".to_owned()),
        ];
        let probabilities =
            self.list_probabilities().map(|(name, probability)| format!("{name} {}%", (probability * 100.0) as f32));
        settings.into_iter().flatten().chain(probabilities).try_for_each(|setting| write!(formatter, ", {setting}"))
    }
}

pub(crate) fn format_bandwidth(bits_per_second: u64) -> String {
    format!("{} Mbit/s", bits_per_second as f64 / 1e6)
}

/// Returns an error message unless `probability`, which belongs to the setting `name`, is from 0 to 1.
pub fn check_probability(name: &str, probability: f64) -> Result<(), String> {
    if (0.0..=1.0).contains(&probability) {
        return Ok(());
    }
    Err(format!("{name} probability {probability} is not between 0 and 1"))
}

/// Returns an error message if `bits_per_second` is 0.
pub fn check_bandwidth(bits_per_second: u64) -> Result<(), String> {
    if bits_per_second == 0 {
        return Err("bandwidth is 0 bits per second; to drop every packet, use a loss probability of 1".to_owned());
    }
    Ok(())
}
