//! Calls the test's packet filters, while the world is not borrowed.

use crate::network::{FilterAction, Packet};
use crate::sim::{describe_wrong_copy, list_repetitions, start_repetition};
use crate::task::{call_as_destructor, call_outlined};
use crate::world::{InstantStep, with_world};
use relaysim_model::{Failure, Isolation, Substitution, ThreadSlot};
use std::cell::Cell;
use std::rc::Rc;

/// Filters the queued packets. Returns whether there were any, in which case a filter may have woken a task.
#[inline]
pub(super) fn apply_packet_filters() -> bool {
    let has_packets = with_world(|world| !world.network.filters.queue.is_empty());
    if has_packets {
        let mut packets = with_world(|world| std::mem::take(&mut world.network.filters.queue));
        with_world(|world| packets.sort_by_cached_key(|packet| world.rank_sender(packet.get_source_host())));
        with_world(|world| world.count_step(InstantStep::PacketFilter));
        let mut filter_packets = || packets.iter().for_each(filter_packet);
        match with_world(|world| world.hooks.isolation) {
            Some(isolation) => isolation.guard_invariant(&mut filter_packets),
            None => filter_packets(),
        }
        with_world(|world| world.position.filtered_host = None);
    }
    has_packets
}

#[cold]
fn filter_packet(packet: &Packet) {
    with_world(|world| {
        world.timeline.trace.select_chain(packet.get_source_host());
        world.enter_filter(packet.get_source_host());
    });
    let (filters, view) = with_world(|world| world.network.prepare_filters(&world.timeline, packet));
    let mut actions = filters.iter().map(|filter| call_outlined(|| filter.borrow_mut()(&view)));
    let action = actions.find(|&action| action != FilterAction::Pass).unwrap_or(FilterAction::Pass);
    with_world(|world| world.network.apply_filter_action(&mut world.timeline, packet, action));
}

/// Returns a failure if the result of a filter for its first packet depends on whether it has a host's thread-locals.
///
/// A read of a thread-local cannot be trapped. The calls can change the filter's state, so the run must have ended.
#[cold]
pub(super) fn find_thread_local_use() -> Option<Failure> {
    let isolation = with_world(|world| world.hooks.isolation)?;
    let _repetition = start_repetition();
    let first_packets = with_world(|world| world.network.filters.list_first_packets());
    let threads = if first_packets.is_empty() { Vec::new() } else { isolation.list_stateful_threads() };
    first_packets.iter().find_map(|(filter, packet)| {
        with_world(|world| world.enter_filter(packet.get_source_host()));
        let call_filter = || {
            let (filter, packet, action) = (filter.clone(), packet.clone(), Rc::new(Cell::new(None)));
            let output = action.clone();
            // The test does not expect this call, so a wait or a panic in it must not fail the run.
            call_as_destructor(move || {
                let (_, view) = with_world(|world| world.network.prepare_filters(&world.timeline, &packet));
                output.set(Some(filter.borrow_mut()(&view)));
            });
            action.get()
        };
        let name = threads.iter().find_map(|&thread| find_deciding_variable(isolation, thread, call_filter))?;
        Some(describe_wrong_copy(format!(
            "a packet filter has another result with a host's thread-locals, such as {name}, than with the test's own"
        )))
    })
}

/// Names a thread-local of `thread`, if `call_filter` always has one result with those, and always another without them.
fn find_deciding_variable(
    isolation: &dyn Isolation,
    thread: ThreadSlot,
    call_filter: impl Fn() -> Option<FilterAction>,
) -> Option<&'static str> {
    let call_with_thread = || {
        let mut action = None;
        let name = isolation.substitute_thread_locals(thread, Substitution::Filter, &mut || action = call_filter())?;
        Some((name, action))
    };
    let ((name, host_action), own_action) = (call_with_thread()?, call_filter());
    let has_same_result = |is_substituted| match is_substituted {
        false => call_filter() == own_action,
        true => call_with_thread() == Some((name, host_action)),
    };
    (host_action != own_action && list_repetitions().all(has_same_result)).then_some(name)
}
