//! Calls the test's packet filters, while the world is not borrowed.

use crate::executor::IncarnationId;
use crate::network::{FilterAction, Packet};
use crate::task::call_outlined;
use crate::world::with_world;

/// Filters the queued packets. Returns whether there were any, in which case a filter may have woken a task.
#[inline]
pub(super) fn apply_packet_filters() -> bool {
    let has_packets = with_world(|world| !world.network.filters.queue.is_empty());
    if has_packets {
        let packets = with_world(|world| std::mem::take(&mut world.network.filters.queue));
        let mut filter_packets = || packets.iter().for_each(filter_packet);
        match with_world(|world| world.hooks.isolation) {
            Some(isolation) => isolation.guard_invariant(&mut filter_packets),
            None => filter_packets(),
        }
    }
    has_packets
}

#[cold]
fn filter_packet(packet: &Packet) {
    let (filters, view) = with_world(|world| {
        // A filter belongs to the test, not to a host or a task.
        world.executor.current_task = None;
        world.executor.enter_code_under_test(&mut world.timeline, IncarnationId::NONE);
        world.network.prepare_filters(&world.timeline, packet)
    });
    let mut actions = filters.iter().map(|filter| call_outlined(|| filter.borrow_mut()(&view)));
    let action = actions.find(|&action| action != FilterAction::Pass).unwrap_or(FilterAction::Pass);
    with_world(|world| world.network.apply_filter_action(&mut world.timeline, packet, action));
}
