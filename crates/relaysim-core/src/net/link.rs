//! Link settings, and the random stream of each link.
//!
//! No state is stored per host pair. A pair's settings come from the classes of its hosts, and its draws are a
//! function of the two host names, the time and the packet's position within the tick.

use super::Interface;
use crate::Rng;
use crate::time::to_nanoseconds;
use crate::world::World;
use rustc_hash::FxHashMap;
use std::ops::RangeInclusive;
use std::time::Duration;

const SEQUENCE_COUNTER_COUNT: usize = 1024;

/// The behaviour of the path between two hosts.
///
/// ```
/// # use {relaysim_core::Link, std::time::Duration};
/// let ms = Duration::from_millis;
/// let link = Link::new().latency(ms(10)..=ms(40)).loss(0.01).reorder(0.02, ms(60)).duplicate(0.001);
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Link {
    min_latency_ns: u64,
    max_latency_ns: u64,
    pub(super) loss_probability: f64,
    pub(super) reorder_probability: f64,
    pub(super) max_reorder_delay_ns: u64,
    pub(super) duplicate_probability: f64,
}

impl Default for Link {
    fn default() -> Self {
        Self::new()
    }
}

impl Link {
    /// A link with 1 ms of latency that delivers every packet once, in order.
    pub fn new() -> Self {
        Self {
            min_latency_ns: 1_000_000,
            max_latency_ns: 1_000_000,
            loss_probability: 0.0,
            reorder_probability: 0.0,
            max_reorder_delay_ns: 0,
            duplicate_probability: 0.0,
        }
    }

    /// Sets the one-way latency. It is drawn from `range` once per host pair.
    #[must_use]
    pub fn latency(self, range: RangeInclusive<Duration>) -> Self {
        Self { min_latency_ns: to_nanoseconds(*range.start()), max_latency_ns: to_nanoseconds(*range.end()), ..self }
    }

    /// Drops each packet with `probability`.
    #[must_use]
    pub fn loss(self, probability: f64) -> Self {
        Self { loss_probability: probability, ..self }
    }

    /// Delays each packet, with `probability`, by up to `max_delay`, so that later packets overtake it.
    #[must_use]
    pub fn reorder(self, probability: f64, max_delay: Duration) -> Self {
        Self { reorder_probability: probability, max_reorder_delay_ns: to_nanoseconds(max_delay), ..self }
    }

    /// Delivers a second copy of each packet with `probability`, up to one latency after the first.
    #[must_use]
    pub fn duplicate(self, probability: f64) -> Self {
        Self { duplicate_probability: probability, ..self }
    }

    fn validate(&self) -> Result<(), String> {
        if self.min_latency_ns > self.max_latency_ns {
            let [minimum, maximum] = [self.min_latency_ns, self.max_latency_ns].map(Duration::from_nanos);
            return Err(format!("latency range {minimum:?}..={maximum:?} is empty"));
        }
        check_probability("loss", self.loss_probability)?;
        check_probability("reorder", self.reorder_probability)?;
        check_probability("duplicate", self.duplicate_probability)
    }
}

pub(crate) fn check_probability(name: &str, probability: f64) -> Result<(), String> {
    if (0.0..=1.0).contains(&probability) {
        return Ok(());
    }
    Err(format!("{name} probability {probability} is not between 0 and 1"))
}

/// Identifies the set of patterns that a host matches. Class 0 matches none.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct LinkClass(u32);

struct LinkRule {
    pattern_indices: [u32; 2],
    link: Link,
}

pub(super) struct LinkTable {
    /// Rule 0 is the default.
    rules: Vec<LinkRule>,
    pattern_indices: FxHashMap<String, u32>,
    /// Per class, the ascending indices of its patterns.
    class_patterns: Vec<Vec<u32>>,
    /// The rule of each pair of classes that has exchanged a packet.
    rule_cache: FxHashMap<u64, u32>,
    latency_rng: Rng,
    packet_rng: Rng,
    /// Packets sent at `sequence_time_ns`, by a hash of the link. Links that collide only skip sequence numbers.
    sequence_counters: Box<[u32; SEQUENCE_COUNTER_COUNT]>,
    used_counters: Vec<u16>,
    sequence_time_ns: u64,
}

impl LinkTable {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            rules: vec![LinkRule { pattern_indices: [u32::MAX; 2], link: Link::new() }],
            pattern_indices: FxHashMap::default(),
            class_patterns: vec![Vec::new()],
            rule_cache: FxHashMap::default(),
            latency_rng: Rng::from_name(seed, "latency"),
            packet_rng: Rng::from_name(seed, "packets"),
            sequence_counters: Box::new([0; SEQUENCE_COUNTER_COUNT]),
            used_counters: Vec::new(),
            sequence_time_ns: 0,
        }
    }

    /// Returns the settings and the latency of the path between two hosts.
    #[inline]
    pub(super) fn get_link(&mut self, source: &Interface, destination: &Interface) -> (&Link, u64) {
        let classes = [source.link_class, destination.link_class];
        let key = u64::from(classes[0].0) << 32 | u64::from(classes[1].0);
        let rule_index = self.rule_cache.get(&key).copied().unwrap_or_else(|| self.find_rule(key, classes));
        let link = &self.rules[rule_index as usize].link;
        let mut pair_rng = self.latency_rng.derive_stream(source.link_key.wrapping_add(destination.link_key));
        (link, pair_rng.draw_between(link.min_latency_ns, link.max_latency_ns))
    }

    #[cold]
    fn find_rule(&mut self, key: u64, classes: [LinkClass; 2]) -> u32 {
        let [source, destination] = classes.map(|class| &self.class_patterns[class.0 as usize]);
        let joins = |first, second| source.binary_search(&first).is_ok() && destination.binary_search(&second).is_ok();
        let matches = |&LinkRule { pattern_indices: [first, second], .. }: &LinkRule| {
            joins(first, second) || joins(second, first)
        };
        let rule_index = self.rules.iter().rposition(matches).unwrap_or(0) as u32;
        self.rule_cache.insert(key, rule_index);
        rule_index
    }

    /// Returns the random stream of the next packet from `source` to `destination`.
    #[inline]
    pub(super) fn create_packet_rng(&mut self, source: &Interface, destination: &Interface, now_ns: u64) -> Rng {
        if self.sequence_time_ns != now_ns {
            self.sequence_time_ns = now_ns;
            self.used_counters.drain(..).for_each(|index| self.sequence_counters[usize::from(index)] = 0);
        }
        let link_key = source.link_key ^ destination.link_key.rotate_left(31);
        let counter_index = link_key as usize % SEQUENCE_COUNTER_COUNT;
        let counter = &mut self.sequence_counters[counter_index];
        if *counter == 0 {
            self.used_counters.push(counter_index as u16);
        }
        *counter = counter.wrapping_add(1);
        self.packet_rng.derive_stream(link_key ^ now_ns).derive_stream((*counter).into())
    }
}

impl World {
    /// Adds a rule, after all hosts, and refines the resolution to a power of ten that can represent its latency.
    pub(crate) fn add_link_rule(&mut self, [first, second]: &[String; 2], link: &Link) -> Result<(), String> {
        link.validate()?;
        let pattern_indices = [self.intern_link_pattern(first)?, self.intern_link_pattern(second)?];
        self.network.links.rules.push(LinkRule { pattern_indices, link: *link });
        let finest_latency_ns = if link.min_latency_ns > 0 { link.min_latency_ns } else { link.max_latency_ns };
        if let Some(exponent) = finest_latency_ns.checked_ilog10() {
            self.clock.resolution_ns = self.clock.resolution_ns.min(10u64.pow(exponent));
        }
        Ok(())
    }

    /// A new pattern splits each class into the hosts that match it and the rest.
    fn intern_link_pattern(&mut self, pattern: &str) -> Result<u32, String> {
        if let Some(&pattern_index) = self.network.links.pattern_indices.get(pattern) {
            return Ok(pattern_index);
        }
        let hosts = self.match_hosts(pattern)?;
        let links = &mut self.network.links;
        let pattern_index = links.pattern_indices.len() as u32;
        links.pattern_indices.insert(pattern.to_owned(), pattern_index);
        let mut new_classes = FxHashMap::default();
        for host in hosts {
            let class = &mut self.hosts[host.0 as usize].interface.link_class;
            *class = *new_classes.entry(*class).or_insert_with(|| {
                links.class_patterns.push([&links.class_patterns[class.0 as usize][..], &[pattern_index]].concat());
                LinkClass(links.class_patterns.len() as u32 - 1)
            });
        }
        Ok(pattern_index)
    }
}
