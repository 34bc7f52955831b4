//! The random stream and the thread on which the test's process checks one host: its packet filters and its invariants.
//!
//! Each host has its own, because a shard runs only the checks of its hosts. One for all would make the values of `rand` and
//! the order of a new `HashMap` depend on the shard count.

use super::{CheckPhase, World};
use crate::executor::IncarnationId;
use crate::rng::Rng;
use relaysim_model::{HostId, ProcessSlot, ThreadSlot};
use std::collections::BTreeMap;

struct HostCheckState {
    entropy: Rng,
    /// `None` until a filter runs for a packet of the host.
    filter_thread: Option<ThreadSlot>,
}

pub(super) struct CheckStates {
    /// The root of the streams in `hosts`.
    entropy: Rng,
    hosts: BTreeMap<HostId, HostCheckState>,
}

impl CheckStates {
    pub(super) fn new(seed: u64) -> Self {
        Self { entropy: Rng::from_name(seed, "checks"), hosts: BTreeMap::new() }
    }

    fn get_state(&mut self, host: HostId) -> &mut HostCheckState {
        let create_state =
            || HostCheckState { entropy: self.entropy.derive_stream(host.0.into()), filter_thread: None };
        self.hosts.entry(host).or_insert_with(create_state)
    }

    pub(super) fn apply_branch_key(&mut self, branch_key: u64) {
        self.entropy.apply_branch_key(branch_key);
        self.hosts.values_mut().for_each(|state| state.entropy.apply_branch_key(branch_key));
    }
}

impl World {
    /// Returns the stream that serves the entropy requests of the running code.
    pub(crate) fn get_entropy_stream(&mut self) -> &mut Rng {
        let incarnation = self.executor.get_current_incarnation();
        let checked_host = match self.position.check_phase {
            Some(CheckPhase::HostInvariant(host)) => self.position.filtered_host.or(Some(host)),
            _ => self.position.filtered_host,
        };
        match checked_host.filter(|_| incarnation == IncarnationId::NONE) {
            Some(host) => &mut self.check_states.get_state(host).entropy,
            None => &mut self.executor.incarnations[incarnation.index()].entropy,
        }
    }

    /// Starts the filters of a packet of `sender`. They belong to the test, and not to a host or a task.
    pub(crate) fn enter_filter(&mut self, sender: HostId) {
        (self.executor.current_task, self.position.filtered_host) = (None, Some(sender));
        self.executor.enter_code_under_test(&mut self.timeline, IncarnationId::NONE);
        if let Some(isolation) = self.hooks.isolation {
            let HostCheckState { entropy, filter_thread } = self.check_states.get_state(sender);
            let start_thread = || isolation.start_thread(ProcessSlot::TEST, entropy.next_u64());
            self.executor.select_thread(*filter_thread.get_or_insert_with(start_thread));
        }
    }
}
