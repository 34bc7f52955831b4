//! The watched regions of one process, and their protections.

use crate::sys::kernel::call_kernel;
use crate::sys::stdio::abandon_attempt;
use std::ffi::c_int;
use std::ops::{Index, Range};

/// Each change of protection between adjacent pages takes one of the 65,530 mappings that Linux allows by default. At this
/// count all regions are closed, which costs their next accesses a fault but records nothing twice.
const MAX_BOUNDARY_COUNT: usize = 24_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Access {
    None,
    Read,
    Write,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    /// A heap block or a mapping. A constant is the value behind a `ReferenceCount`.
    Block {
        size: usize,
        site: usize,
        is_constant: bool,
    },
    Static(&'static str),
    /// The count of a declared constant, which every shard may write.
    ReferenceCount,
}

pub(super) struct Region {
    pages: Range<usize>,
    pub origin: Origin,
    /// What the present protection allows.
    pub access: Access,
    /// What the code under test has requested.
    protection: c_int,
    /// The code under test has taken over the protection.
    is_released: bool,
}

impl Region {
    pub fn new(pages: Range<usize>, protection: c_int, origin: Origin) -> Self {
        Self { pages, origin, access: Access::Write, protection, is_released: false }
    }

    /// Returns the access that a fault stands for, or `None` if the requested protection has caused it.
    pub fn get_next_access(&self) -> Option<Access> {
        match self.access {
            _ if self.is_released => None,
            Access::None => Some(Access::Read),
            Access::Read => (self.protection & libc::PROT_WRITE != 0).then_some(Access::Write),
            Access::Write => None,
        }
    }
}

fn protect_pages(pages: Range<usize>, protection: c_int) {
    // SAFETY: the pages belong to regions, and the handler of `SIGSEGV` resumes any access to them.
    unsafe { call_kernel(libc::SYS_mprotect, [pages.start, pages.len(), protection as usize]) }
        .unwrap_or_else(|error| abandon_attempt("protect the state of the set-up function", &error));
}

pub(super) struct RegionSet {
    /// Disjoint, in ascending order.
    regions: Vec<Region>,
    /// The boundaries that open regions have added since all were closed.
    boundary_count: usize,
}

impl Index<usize> for RegionSet {
    type Output = Region;

    fn index(&self, index: usize) -> &Region {
        &self.regions[index]
    }
}

impl RegionSet {
    /// Of the variables that have the same pages, the first names the region.
    pub fn new(mut regions: Vec<Region>) -> Self {
        regions.sort_by_key(|region| region.pages.start);
        regions.dedup_by(|next, region| {
            let overlaps = next.pages.start < region.pages.end;
            if overlaps {
                region.pages.end = region.pages.end.max(next.pages.end);
            }
            overlaps
        });
        Self { regions, boundary_count: 0 }
    }

    pub fn len(&self) -> usize {
        self.regions.len()
    }

    pub fn find_overlapping(&self, range: Range<usize>) -> Range<usize> {
        let start = self.regions.partition_point(|region| region.pages.end <= range.start);
        start..self.regions.partition_point(|region| region.pages.start < range.end)
    }

    pub fn release_region(&mut self, index: usize) {
        self.regions[index].is_released = true;
    }

    /// Makes every region inaccessible, with one call for adjacent ones and for the unused pages between blocks.
    pub fn close_all(&mut self) {
        let are_joined = |first: &Region, second: &Region| {
            let is_in_heap = |region: &Region| super::set_up_heap::contains_address(region.pages.start);
            first.is_released == second.is_released
                && (first.pages.end == second.pages.start || is_in_heap(first) && is_in_heap(second))
        };
        for regions in self.regions.chunk_by_mut(are_joined).filter(|regions| !regions[0].is_released) {
            protect_pages(regions[0].pages.start..regions[regions.len() - 1].pages.end, libc::PROT_NONE);
            regions.iter_mut().for_each(|region| region.access = Access::None);
        }
        self.boundary_count = 0;
    }

    pub fn set_access(&mut self, index: usize, access: Access) {
        if self.regions[index].is_released {
            return;
        }
        if self.boundary_count >= MAX_BOUNDARY_COUNT {
            self.close_all();
        }
        let earlier_count = self.count_boundaries(index);
        let region = &mut self.regions[index];
        region.access = access;
        let mask = [libc::PROT_NONE, libc::PROT_READ, libc::PROT_READ | libc::PROT_WRITE][access as usize];
        protect_pages(region.pages.clone(), region.protection & mask);
        self.boundary_count = (self.boundary_count + self.count_boundaries(index)).saturating_sub(earlier_count);
    }

    /// Returns how many ends of a region have another protection than the adjacent page.
    fn count_boundaries(&self, index: usize) -> usize {
        let Region { pages, access, .. } = &self.regions[index];
        let previous = self.regions.get(index.wrapping_sub(1)).filter(|region| region.pages.end == pages.start);
        let next = self.regions.get(index + 1).filter(|region| region.pages.start == pages.end);
        [previous, next].iter().filter(|region| region.map_or(Access::None, |region| region.access) != *access).count()
    }
}
