//! What senders must know about another host's own state: its NAT ports, and whether it serves a service address.
//!
//! They learn it after a delay that is equal in every shard, as routers learn of a change from a message.

use super::Network;
use super::moment::Moment;
use relaysim_model::{Endpoint, HostId};
use std::collections::BTreeMap;

#[derive(Clone, Copy)]
pub(super) enum Announcement {
    /// A gateway with several hosts has given the endpoint `public` to `host`.
    Port { host: HostId, is_tcp: bool, public: Endpoint },
    /// A process of a member of services has started or ended at `moment`.
    Membership { host: HostId, is_running: bool, moment: Moment },
}

/// By the tick at which they take effect. Those about one port or member come from one shard, so they keep their order.
pub(super) type PendingAnnouncements = BTreeMap<u64, Vec<Announcement>>;

impl Network {
    /// Applies `announcement` in every shard at the start of the tick after `tick_count` more, or now if that is 0.
    pub(super) fn announce_change(&mut self, tick_count: u64, announcement: Announcement) {
        let current_tick = self.arrivals.moment.get_tick();
        self.exchange.broadcast_announcement(current_tick + tick_count, announcement);
        self.announcements.entry(current_tick + tick_count).or_default().push(announcement);
        self.apply_due_announcements(current_tick);
    }

    #[inline]
    pub(super) fn apply_due_announcements(&mut self, tick: u64) {
        while let Some(entry) = self.announcements.first_entry().filter(|entry| *entry.key() <= tick) {
            for announcement in entry.remove() {
                match announcement {
                    Announcement::Port { host, is_tcp, public } => self.nat.route_port(is_tcp, public, host),
                    Announcement::Membership { host, is_running, moment } => {
                        self.services.route_services(&self.hosts, host, is_running, moment)
                    }
                }
            }
        }
    }
}
