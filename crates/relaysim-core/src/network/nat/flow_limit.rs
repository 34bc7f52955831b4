//! The limit on the flows of a gateway.
//!
//! A packet of a live flow does not update the table, which has only a lower bound of each flow's end. A full table
//! raises the earliest bound until it is exact.

use super::mapping::PrivateKey;
use super::{GatewayId, NatTable};
use relaysim_model::{DropReason, Endpoint, HostId};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct FlowKey {
    pub(super) host: HostId,
    pub(super) mapping: PrivateKey,
    pub(super) peer: Endpoint,
}

/// It includes flows that have ended, until their entries are needed.
#[derive(Default)]
pub(super) struct FlowTable {
    /// By the bound, and then by the order of insertion, which unlike an address ID is equal in all shards.
    order: BTreeMap<(u64, u64), FlowKey>,
    positions: FxHashMap<FlowKey, (u64, u64)>,
    insertion_count: u64,
}

impl FlowTable {
    /// Has no effect on a flow that is not in the table.
    pub(super) fn set_bound(&mut self, key: FlowKey, bound_ns: u64) {
        if let Some(position) = self.positions.get_mut(&key) {
            self.order.remove(position);
            position.0 = bound_ns;
            self.order.insert(*position, key);
        }
    }

    fn remove_flow(&mut self, key: FlowKey) {
        self.positions.remove(&key).map(|position| self.order.remove(&position));
    }
}

impl NatTable {
    /// Precedes the first packet of a flow.
    pub(super) fn admit_flow(&mut self, id: GatewayId, key: FlowKey, now_ns: u64) -> Result<(), DropReason> {
        let gateway = &mut self.gateways[id.get_index()];
        let Some(max_flow_count) = gateway.settings.max_flow_count else { return Ok(()) };
        gateway.flows.get_or_insert_default().remove_flow(key);
        while let Some(flows) = gateway.flows.as_mut().filter(|flows| flows.order.len() >= max_flow_count) {
            let (&(bound_ns, _), &first) = flows.order.first_key_value().expect("the limit is not 0");
            let id = self.private_hosts[&first.host].mappings.get(&first.mapping);
            let mapping = id.map(|id| &mut self.mappings[id.0 as usize]);
            match mapping.map(|mapping| (mapping.get_flow_release_ns(first.peer), mapping)) {
                Some((release_ns, _)) if release_ns > bound_ns.max(now_ns) => flows.set_bound(first, release_ns),
                Some((release_ns, mapping)) if release_ns > now_ns => {
                    gateway.settings.evicts_when_full.then_some(()).ok_or(DropReason::NatTableFull)?;
                    flows.remove_flow(first);
                    mapping.expire_flow(first.peer);
                    gateway.reset_port_bound(mapping);
                }
                _ => flows.remove_flow(first),
            }
        }
        let flows = gateway.flows.get_or_insert_default();
        flows.insertion_count += 1;
        flows.order.insert((0, flows.insertion_count), key);
        flows.positions.insert(key, (0, flows.insertion_count));
        Ok(())
    }
}
