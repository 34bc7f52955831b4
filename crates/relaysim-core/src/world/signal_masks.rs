//! The signal masks of the current process.

use super::World;
use crate::host::{SignalMasks, ThreadKey};
use relaysim_model::HostId;

impl World {
    /// Returns the masks and the caller's thread, or `None` outside a live process.
    pub(crate) fn find_signal_masks(&mut self) -> Option<(&mut SignalMasks, ThreadKey)> {
        let host = self.get_live_host().filter(|&host| host != HostId::NONE)?;
        let (host, group) = (self.hosts.get_host_mut(host), self.executor.get_current_group());
        let thread = host.get_thread_key(&self.executor, self.executor.current_task, group);
        Some((&mut host.process.signal_masks, thread))
    }

    /// Gives `new_thread` the mask of the caller.
    pub(crate) fn inherit_signal_mask(&mut self, new_thread: ThreadKey) {
        let group = self.executor.get_current_group();
        if let Some((masks, thread)) = self.find_signal_masks() {
            masks.add_thread(new_thread, masks.get_mask(thread, group));
        }
    }
}
