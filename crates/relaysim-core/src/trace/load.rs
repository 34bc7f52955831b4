//! Counts the events of each host in a shard, from the blocks of its trace.

use super::BLOCK_LENGTH;
use relaysim_model::{EventKind, HostLoads, TraceRecord};

pub(crate) struct LoadCounter {
    /// By host.
    event_counts: Vec<u64>,
    /// The source and the destination of each delivery. `None` selects a sample of one event per block.
    deliveries: Option<Vec<(u32, u32)>>,
    value_count: u64,
    block_count: usize,
}

impl LoadCounter {
    /// Unless it `is_exact`, the counter allocates nothing later.
    pub(crate) fn new(host_count: usize, is_exact: bool) -> Self {
        Self { event_counts: vec![0; host_count], deliveries: is_exact.then(Vec::new), value_count: 0, block_count: 0 }
    }

    pub(super) fn count_block(&mut self, block: &[[u64; 4]]) {
        self.block_count += 1;
        // The position rotates, so that no periodic sequence of events hides a host.
        let (records, weight) = match self.deliveries {
            Some(_) => (block, 1),
            None => (&block[self.block_count % block.len()..][..1], BLOCK_LENGTH),
        };
        for event in records.iter().filter_map(|&record| TraceRecord(record).decode()) {
            self.value_count += weight * u64::from(matches!(event.kind, EventKind::MonitorReceive { .. }));
            let Some(count) = self.event_counts.get_mut(event.host.0 as usize) else { continue };
            *count += weight;
            if let (EventKind::Delivery { source_host, .. }, Some(deliveries)) = (event.kind, &mut self.deliveries) {
                deliveries.push((source_host.0, event.host.0));
            }
        }
    }

    pub(crate) fn summarize_loads(&self) -> HostLoads {
        let mut deliveries = self.deliveries.clone().unwrap_or_default();
        deliveries.retain(|&(source, _)| (source as usize) < self.event_counts.len());
        deliveries.sort_unstable();
        let flows = deliveries.chunk_by(|a, b| a == b).map(|flow| (flow[0].0, flow[0].1, flow.len() as u64));
        HostLoads { event_counts: self.event_counts.clone(), value_count: self.value_count, flows: flows.collect() }
    }
}
