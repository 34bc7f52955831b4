//! The link between each pair of hosts, and its random stream.
//!
//! No state is stored per host pair. A pair's settings come from the classes of its hosts, and its draws are a
//! function of the two host names, the time and the packet's position within the tick.

use super::{Interface, Link};
use crate::Rng;
use crate::world::World;
use rustc_hash::FxHashMap;

const SEQUENCE_COUNTER_COUNT: usize = 256;
const RECENT_RULE_COUNT: usize = 64;

/// Identifies the set of patterns that a host matches. Class 0 matches none.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct LinkClass(u32);

struct LinkRule {
    /// The patterns of the source and the destination.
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
    /// A direct-mapped cache of `rule_cache`.
    recent_rules: [(u64, u32); RECENT_RULE_COUNT],
    latency_rng: Rng,
}

pub(super) struct PacketStreams {
    packet_rng: Rng,
    /// By a hash of the link, the time of its last packet plus the packets since then. Links that collide only skip
    /// sequence numbers.
    sequence_counters: [u64; SEQUENCE_COUNTER_COUNT],
}

impl LinkTable {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            rules: vec![LinkRule { pattern_indices: [u32::MAX; 2], link: Link::new() }],
            pattern_indices: FxHashMap::default(),
            class_patterns: vec![Vec::new()],
            rule_cache: FxHashMap::default(),
            recent_rules: [(u64::MAX, 0); RECENT_RULE_COUNT],
            latency_rng: Rng::from_name(seed, "latency"),
        }
    }

    /// Returns the settings and the latency of the path between two hosts.
    #[inline(always)]
    pub(super) fn get_link(&mut self, source: &Interface, destination: &Interface) -> (&Link, u64) {
        let classes = [source.link_class, destination.link_class];
        let key = u64::from(classes[0].0) << 32 | u64::from(classes[1].0);
        let position = (classes[0].0 as usize * 8 + classes[1].0 as usize) % RECENT_RULE_COUNT;
        if self.recent_rules[position].0 != key {
            self.recent_rules[position] = (key, self.find_rule(key, classes));
        }
        let link = &self.rules[self.recent_rules[position].1 as usize].link;
        if link.min_latency_ns == link.max_latency_ns {
            return (link, link.min_latency_ns);
        }
        (link, self.create_pair_rng(source, destination).draw_between(link.min_latency_ns, link.max_latency_ns))
    }

    /// Returns the stream that both directions between two hosts share.
    #[inline]
    pub(super) fn create_pair_rng(&self, first: &Interface, second: &Interface) -> Rng {
        self.latency_rng.derive_stream(first.link_key.wrapping_add(second.link_key))
    }

    #[cold]
    #[inline(never)]
    fn find_rule(&mut self, key: u64, classes: [LinkClass; 2]) -> u32 {
        let [source, destination] = classes.map(|class| &self.class_patterns[class.0 as usize]);
        let matches = |LinkRule { pattern_indices: [first, second], .. }: &LinkRule| {
            source.binary_search(first).is_ok() && destination.binary_search(second).is_ok()
        };
        *self.rule_cache.entry(key).or_insert_with(|| self.rules.iter().rposition(matches).unwrap_or(0) as u32)
    }
}

impl PacketStreams {
    pub(super) fn new(seed: u64) -> Self {
        Self { packet_rng: Rng::from_name(seed, "packets"), sequence_counters: [0; _] }
    }

    /// Returns the random stream of the next packet from `source` to `destination`.
    #[inline(always)]
    pub(super) fn create_packet_rng(&mut self, source: &Interface, destination: &Interface, now_ns: u64) -> Rng {
        let link_key = source.link_key ^ destination.link_key.rotate_left(31);
        let counter = &mut self.sequence_counters[link_key as usize % SEQUENCE_COUNTER_COUNT];
        *counter = now_ns.max(*counter + 1);
        self.packet_rng.derive_stream(link_key.wrapping_add(*counter))
    }
}

impl World {
    /// Adds a rule, after all hosts, and refines the resolution to a power of ten that can represent its latency.
    pub(super) fn add_link_rule(&mut self, sources: &str, destinations: &str, link: &Link) -> Result<(), String> {
        link.validate()?;
        let pattern_indices = [self.intern_link_pattern(sources)?, self.intern_link_pattern(destinations)?];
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
