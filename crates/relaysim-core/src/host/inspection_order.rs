//! Predicts the next host that `with_host` selects, because an invariant visits its hosts in the same order each time.
//!
//! It affects only speed.

use super::Hosts;
use crate::executor::Executor;
use relaysim_model::HostId;
use relaysim_prefetch::prefetch_lines;

/// The state of fewer hosts stays in the cache.
const MIN_PREFETCHED_HOST_COUNT: usize = 128;

#[derive(Default)]
pub(super) struct InspectionOrder {
    /// By host: the other one that was inspected next, or `HostId::NONE`.
    successors: Vec<HostId>,
    latest_index: usize,
}

impl InspectionOrder {
    pub(super) fn add_host(&mut self) {
        self.successors.push(HostId::NONE);
    }

    #[inline(always)]
    fn find_successor(&self, index: usize) -> Option<usize> {
        self.successors.get(index).filter(|&&host| host != HostId::NONE).map(|host| host.0 as usize)
    }
}

impl Hosts {
    /// Returns the host `name`, if it has followed the latest inspected one before.
    #[inline]
    pub(crate) fn predict_inspected_host(&self, name: &str) -> Option<HostId> {
        let index = self.inspection_order.find_successor(self.inspection_order.latest_index)?;
        (self.hosts[index].name == name).then_some(HostId(index as u32))
    }

    /// Records that `host` is inspected now, and prefetches its successors.
    #[inline]
    pub(crate) fn record_inspection(&mut self, executor: &Executor, host: HostId) {
        let (order, index) = (&mut self.inspection_order, host.0 as usize);
        let previous_index = std::mem::replace(&mut order.latest_index, index);
        if previous_index != index {
            order.successors[previous_index] = host;
            self.prefetch_successors(executor, index);
        }
    }

    /// Each stage reads what the previous call has prefetched for that host.
    #[inline]
    fn prefetch_successors(&self, executor: &Executor, index: usize) -> Option<()> {
        let find_successor = |index| self.inspection_order.find_successor(index);
        let next_index = find_successor(index).filter(|_| self.hosts.len() >= MIN_PREFETCHED_HOST_COUNT)?;
        let index = find_successor(find_successor(find_successor(next_index)?)?)?;
        executor.announce_inspection(self.hosts[index].incarnation);
        let index = find_successor(index)?;
        prefetch_lines(self.hosts[index].name.as_ptr(), 1);
        prefetch_lines(executor.incarnations.as_ptr().wrapping_add(self.hosts[index].incarnation.index()), 1);
        prefetch_lines(&self.hosts[find_successor(find_successor(index)?)?], 1);
        Some(())
    }
}
