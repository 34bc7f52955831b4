//! The link between each pair of hosts.
//!
//! No state is stored per host pair. A pair's settings come from the classes of its hosts, and its draws are a
//! function of the two host names and the time.

use super::interface::Interface;
use super::link::LinkModel;
use super::link_trace::Trace;
use super::path_rules::{HostClass, PathRules};
use crate::duration::to_nanoseconds;
use crate::rng::Rng;
use relaysim_model::{HostId, Link};
use rustc_hash::FxHashMap;

const RECENT_LINK_COUNT: usize = 64;
/// About 6 MiB.
const MAX_RESOLVED_LINK_COUNT: usize = 400_000;

/// An index in `LinkTable::models`. Equal links have one, so that a rule per host leaves the models in the cache.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LinkId(u32);

/// The links of a host to and from the hosts of one class.
#[derive(Clone, Copy)]
pub(super) struct RecentPeer {
    class: HostClass,
    outbound: LinkId,
    inbound: LinkId,
}

impl RecentPeer {
    pub(super) const NONE: Self = Self { class: HostClass(u32::MAX), outbound: LinkId(0), inbound: LinkId(0) };
}

pub(super) struct LinkTable {
    /// The link of each call of the test, after the default at index 0.
    definitions: Vec<LinkId>,
    /// The index in `definitions` of the latest call for each pair of patterns.
    pub(super) paths: PathRules<u32>,
    models: Vec<LinkModel>,
    /// The source of each entry of `models`.
    settings: Vec<Link>,
    /// By the text form of the settings, which have floating-point fields.
    link_ids: FxHashMap<String, LinkId>,
    /// By the classes of both hosts: a direct-mapped cache, and all pairs that have been used.
    recent_links: [(u64, LinkId); RECENT_LINK_COUNT],
    resolved_links: FxHashMap<[HostClass; 2], [LinkId; 2]>,
    latency_rng: Rng,
    pub(super) traces: Vec<Trace>,
}

impl LinkTable {
    pub(super) fn new(seed: u64) -> Self {
        let (definitions, paths, models, settings, link_ids, resolved_links, traces) = Default::default();
        let (recent_links, latency_rng) = ([(u64::MAX, LinkId(0)); _], Rng::from_name(seed, "latency"));
        let mut table =
            Self { definitions, paths, models, settings, link_ids, recent_links, resolved_links, latency_rng, traces };
        table.define_link(Link::new());
        table
    }

    pub(super) fn check_link(&self, link: &Link) -> Result<(), String> {
        match link.trace_index {
            Some(index) if index as usize >= self.traces.len() => {
                Err(format!("trace_index is {index}, but the test adds {} link traces", self.traces.len()))
            }
            _ => link.validate(),
        }
    }

    /// Adds a valid link of the set-up function, and returns its index in `definitions`.
    pub(super) fn define_link(&mut self, link: Link) -> u32 {
        let id = self.intern_link(link);
        self.definitions.push(id);
        self.definitions.len() as u32 - 1
    }

    /// `link` must be valid.
    pub(super) fn intern_link(&mut self, link: Link) -> LinkId {
        *self.link_ids.entry(format!("{link:?}")).or_insert_with(|| {
            self.settings.push(link);
            let offset_ns = link.trace_offset.map_or(0, to_nanoseconds);
            let trace =
                link.trace_index.map(|index| &*Box::leak(Box::new(self.traces[index as usize].with_offset(offset_ns))));
            self.models.push(LinkModel::new(&link).with_trace(trace));
            LinkId(self.models.len() as u32 - 1)
        })
    }

    #[inline(always)]
    pub(super) fn get_model(&self, id: LinkId) -> &LinkModel {
        &self.models[id.0 as usize]
    }

    /// Returns the link that the test has set from the first of `hosts` to the second. `interfaces` are theirs.
    #[inline(always)]
    pub(super) fn get_link_id(&mut self, hosts: [HostId; 2], interfaces: [&Interface; 2]) -> LinkId {
        let classes = interfaces.map(|interface| interface.link_class.0);
        let key = u64::from(classes[0]) << 32 | u64::from(classes[1]);
        let position = (classes[0] as usize * 8 + classes[1] as usize) % RECENT_LINK_COUNT;
        if self.recent_links[position].0 != key {
            let id = self.resolve_link(hosts[0], hosts[1], interfaces[0], interfaces[1]);
            self.recent_links[position] = (key, id);
        }
        self.recent_links[position].1
    }

    /// A host with a rule of its own is a class of its own, but its peers usually share one.
    #[cold]
    #[inline(never)]
    fn resolve_link(
        &mut self,
        source_host: HostId,
        destination_host: HostId,
        source: &Interface,
        destination: &Interface,
    ) -> LinkId {
        if source.recent_peer.get().class == destination.link_class {
            return source.recent_peer.get().outbound;
        }
        if destination.recent_peer.get().class == source.link_class {
            return destination.recent_peer.get().inbound;
        }
        let classes = [source.link_class, destination.link_class];
        let [outbound, inbound] = self.resolved_links.get(&classes).copied().unwrap_or_else(|| {
            if self.resolved_links.len() == MAX_RESOLVED_LINK_COUNT {
                self.resolved_links.clear();
            }
            let links = [self.find_link(source_host, destination_host), self.find_link(destination_host, source_host)];
            self.resolved_links.insert(classes, links);
            links
        });
        source.recent_peer.set(RecentPeer { class: destination.link_class, outbound, inbound });
        destination.recent_peer.set(RecentPeer { class: source.link_class, outbound: inbound, inbound: outbound });
        outbound
    }

    /// As [`Self::get_link_id`], without the caches.
    pub(super) fn find_link(&self, source: HostId, destination: HostId) -> LinkId {
        let mut latest_index = 0;
        self.paths.visit_rules(source, destination, |&index| latest_index = latest_index.max(index));
        self.definitions[latest_index as usize]
    }

    pub(super) fn get_settings(&self, id: LinkId) -> Link {
        self.settings[id.0 as usize]
    }

    /// Lists the links of the set-up function, and the default unless a rule from `*` to `*` replaces it.
    pub(super) fn list_defined_models(&self) -> impl Iterator<Item = &LinkModel> {
        let is_replaced = self.paths.find_pattern("*").is_some_and(|all| self.paths.get_rules(all).contains_key(&all));
        self.definitions[usize::from(is_replaced)..].iter().map(|&id| self.get_model(id))
    }

    /// Returns a lower bound for the latency from `source` to the hosts outside `excluded_hosts`, which is ascending.
    pub(super) fn get_min_latency_ns(&self, source: HostId, excluded_hosts: &[HostId], host_count: usize) -> u64 {
        let list_rules = || self.paths.list_source_rules(source);
        // A rule to all hosts replaces the earlier ones.
        let first_index = list_rules().filter(|(hosts, _)| hosts.len() == host_count).map(|(_, &index)| index).max();
        let first_index = first_index.unwrap_or(0);
        let has_other_host = |hosts: &[HostId]| {
            hosts.len() > excluded_hosts.len() || hosts.iter().any(|host| excluded_hosts.binary_search(host).is_err())
        };
        let get_latency_ns = |index: u32| self.get_model(self.definitions[index as usize]).min_latency_ns;
        list_rules().fold(get_latency_ns(first_index), |min_ns, (hosts, &index)| {
            let is_lower = index > first_index && get_latency_ns(index) < min_ns && has_other_host(hosts);
            if is_lower { get_latency_ns(index) } else { min_ns }
        })
    }

    /// Returns a lower bound for the latency from `hosts`, which is ascending, to all others.
    pub(super) fn get_min_outbound_latency_ns(&self, hosts: &[HostId], host_count: usize) -> u64 {
        let classes = FxHashMap::from_iter(hosts.iter().map(|&host| (self.paths.get_class(host), host)));
        classes.into_values().map(|source| self.get_min_latency_ns(source, hosts, host_count)).min().unwrap_or_default()
    }

    /// Returns the stream that both directions between two hosts share.
    #[inline]
    pub(super) fn create_pair_rng(&self, first: &Interface, second: &Interface) -> Rng {
        self.latency_rng.derive_stream(first.link_key.wrapping_add(second.link_key))
    }
}
