//! The network state that a plain host lacks.

use super::Network;
use super::bandwidth::Bandwidth;
use super::faults::ActiveFault;
use super::nat::GatewayId;
use crate::executor::IncarnationId;
use relaysim_model::{AddressId, HostId};

#[derive(Default)]
pub(super) struct HostExtensions {
    /// In the order in which they started.
    pub(super) faults: Vec<ActiveFault>,
    /// The number of power losses and suspensions in effect.
    pub(super) down_count: u32,
    pub(super) gateway: Option<GatewayId>,
    pub(super) bandwidth: Option<Bandwidth>,
    /// Each change of the live incarnation, with the number of trace events before it.
    pub(super) incarnation_changes: Vec<(u64, IncarnationId)>,
    /// The service addresses of which the host is a member.
    pub(super) services: Vec<AddressId>,
    /// Whether the source pattern of a filter matches the host.
    pub(super) has_filters: bool,
    /// Whether a fault on the host can select `Traffic::ExistingFlows`.
    pub(super) tracks_flows: bool,
    /// Whether the host has ever released an address. Sockets may still hold routes with that address.
    pub(super) has_changed_address: bool,
}

impl HostExtensions {
    /// Whether the host treats all packets alike that one flow sends at one instant, and routes to it stay valid.
    pub(super) fn is_transparent(&self) -> bool {
        let has_faults = !self.faults.is_empty() || self.down_count > 0;
        !(has_faults || self.bandwidth.is_some() || self.has_filters || self.has_changed_address)
    }

    /// Whether a socket of the host can have an address that the host no longer has.
    pub(super) fn can_lose_address(&self) -> bool {
        self.has_changed_address || !self.services.is_empty()
    }

    fn is_in_use(&self) -> bool {
        !self.is_transparent() || !self.services.is_empty() || self.gateway.is_some() || self.tracks_flows
    }
}

impl Network {
    #[inline]
    pub(super) fn get_extensions(&self, host: HostId) -> &HostExtensions {
        &self.extensions[host.0 as usize]
    }

    /// Changes the extensions of `host`. If none remains in use, its packets take the fast path again.
    pub(super) fn update_extensions<T>(&mut self, host: HostId, update: impl FnOnce(&mut HostExtensions) -> T) -> T {
        let extensions = &mut self.extensions[host.0 as usize];
        let output = update(extensions);
        let interface = &mut self.interfaces[host.0 as usize];
        interface.has_extensions = extensions.is_in_use();
        interface.fails_sends = extensions.faults.iter().any(ActiveFault::fails_sends);
        output
    }
}
