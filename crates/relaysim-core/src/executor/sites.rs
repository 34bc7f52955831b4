//! The locations at which tasks are spawned or preempted.

use crate::timeline::Timeline;
use relaysim_model::{EventKind, HostId, SiteId};
use rustc_hash::FxHashMap;
use std::panic::Location;

/// A slot stores its site in 16 bits.
const MAX_SITE_COUNT: usize = 1 << 16;
const CACHE_LENGTH: usize = 64;

pub(super) struct Site {
    name: String,
    line: u32,
    /// Each site has its own, so that the slots of short-lived tasks occupy few pages.
    pub(super) free_slots: Vec<u32>,
}

pub(crate) struct SiteTable {
    sites: Vec<Site>,
    /// Keys compare by value, because the number of copies of a constant depends on the kind of build.
    ids: FxHashMap<&'static Location<'static>, SiteId>,
    /// The latest entries of `ids` by the address of their key, because a lookup there hashes a file name.
    cache: [(usize, SiteId); CACHE_LENGTH],
}

impl SiteTable {
    pub(super) fn new() -> Self {
        Self { sites: Vec::new(), ids: FxHashMap::default(), cache: [(0, SiteId(0)); _] }
    }

    #[inline]
    pub(super) fn get_site(&mut self, site: SiteId) -> &mut Site {
        &mut self.sites[site.0 as usize]
    }

    #[inline(always)]
    pub(super) fn get_line(&self, site: SiteId) -> u32 {
        self.sites[site.0 as usize].line
    }

    pub(super) fn get_name(&self, site: SiteId) -> &str {
        &self.sites[site.0 as usize].name
    }

    pub(crate) fn count_sites(&self) -> usize {
        self.sites.len()
    }

    /// Returns `file:line` for each site.
    pub(crate) fn list_names(&self) -> Vec<String> {
        self.sites.iter().map(|site| site.name.clone()).collect()
    }

    #[inline]
    pub(super) fn intern_location(&mut self, timeline: &mut Timeline, location: &'static Location<'static>) -> SiteId {
        let address = std::ptr::from_ref(location).addr();
        let cache_index = address / align_of::<Location<'_>>() % CACHE_LENGTH;
        if self.cache[cache_index].0 != address {
            self.cache[cache_index] = (address, self.intern_by_value(timeline, location));
        }
        self.cache[cache_index].1
    }

    #[cold]
    fn intern_by_value(&mut self, timeline: &mut Timeline, location: &'static Location<'static>) -> SiteId {
        *self.ids.entry(location).or_insert_with(|| {
            assert!(self.sites.len() < MAX_SITE_COUNT, "tasks were spawned at more than {MAX_SITE_COUNT} locations");
            let (site, file, line) = (SiteId(self.sites.len() as u32), location.file(), location.line());
            self.sites.push(Site { name: format!("{file}:{line}"), line, free_slots: Vec::new() });
            timeline.record_event(HostId::NONE, EventKind::SiteDefined { site, line }, file.as_bytes());
            site
        })
    }
}
