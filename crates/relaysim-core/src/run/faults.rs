//! Applies the starts and ends of faults to the network and the hosts.

use super::filters::apply_packet_filters;
use super::processes::{apply_process_changes, kill_process, postpone_kill, start_process};
use crate::fault::Transition;
use crate::host::ProcessChange;
use crate::outcome::end_run;
use crate::world::{InstantStep, World, with_world};
use relaysim_model::{EventKind, FaultKind, HostId, RunResult};

/// Applies the faults of `tick`. They follow the tick's arrivals and precede its polls.
pub(super) fn apply_due_faults(tick: u64) {
    let pop_transition = |world: &mut World| {
        // The other transitions follow a kill that waits for its cancelled polls.
        // A poll that suspends restarts the event loop, and so calls this during an interruption.
        let executor = &mut world.executor;
        if executor.preemption.delays_interruption() || executor.is_interrupted && executor.finish_switched_threads() {
            return None;
        }
        let (injector, mut context) = world.borrow_injector();
        injector.pop_transition(&mut context, tick)
    };
    while let Some(transition) = with_world(pop_transition) {
        use FaultKind::{Bandwidth, Delay, Link, Loss};
        // Other kinds can send or release packets, which must not overtake a backlog.
        if !matches!(transition.fault.fault.kind, Link { .. } | Bandwidth { .. } | Loss { .. } | Delay { .. }) {
            update_outdated_queues();
        }
        transition.fault.hosts.iter().for_each(|&host| apply_transition(&transition, host));
    }
    update_outdated_queues();
    // Only the shard of a preempted poll waits for it, so the remaining faults must still precede the phase of the polls.
    with_world(|world| (!world.executor.preemption.delays_interruption()).then(|| world.network.start_poll_phase()));
}

#[inline]
fn update_outdated_queues() {
    with_world(|World { network, timeline, executor, .. }| {
        network.has_outdated_queues().then(|| network.update_outdated_queues(timeline, executor))
    });
}

#[cold]
fn apply_transition(&Transition { is_end, ref fault }: &Transition, host: HostId) {
    if !fault.is_confined {
        with_world(|World { position, network, timeline, executor, .. }| {
            if std::mem::take(&mut position.is_triggered_fault_due) {
                network.send_deferred_acknowledgments(timeline, executor);
            }
        });
        // A packet that waits for its filters was sent before the transition. But a filter must find the test's locks free.
        if !with_world(|world| world.executor.has_preempted_in_instant()) {
            apply_packet_filters();
        }
        with_world(|world| world.count_step(InstantStep::Fault));
    }
    let (fault_index, kind) = (fault.index, &fault.fault.kind);
    let is_killed = with_world(|World { timeline, executor, network, hosts, .. }| {
        let event = if is_end { EventKind::FaultEnd { fault_index } } else { EventKind::FaultStart { fault_index } };
        executor.record_lifecycle_event(timeline, host, event, fault.description.as_bytes());
        if is_end {
            network.end_network_fault(timeline, executor, fault_index, host);
        } else {
            network.start_network_fault(timeline, executor, fault_index, &fault.fault, host);
        }
        hosts.apply_fault(timeline, executor, network, kind, host, is_end)
    });
    let update_outage = |world: &mut World| {
        let is_start_due = world.hosts.update_outage(kind, host, is_end, is_killed);
        // Whether a process survives a signal is known only in its own shard.
        if matches!(kind, FaultKind::Restart | FaultKind::PowerLoss) || is_end && kind.ends_process() {
            world.network.apply_outage(host, is_start_due);
        }
        is_start_due
    };
    if is_killed {
        if let Some(message) = with_world(|world| world.hosts.get_host(host).describe_killed_client()) {
            end_run(RunResult::UsageError(message));
        }
        if postpone_kill(host, ProcessChange::Terminate(host)) {
            with_world(update_outage);
            return;
        }
        kill_process(host);
    }
    if with_world(update_outage) {
        start_process(host);
    }
}

/// Applies the triggered faults, exits and restarts that interrupted the executor. Returns whether there was one.
#[inline]
pub(super) fn apply_triggered_faults(tick: u64) -> bool {
    let is_interrupted = with_world(|world| std::mem::take(&mut world.executor.is_interrupted));
    if is_interrupted {
        with_world(|world| world.executor.current_task = None);
        if with_world(|world| world.executor.finish_switched_threads()) {
            with_world(|world| world.executor.is_interrupted = true);
            return true;
        }
        apply_process_changes();
        apply_due_faults(tick);
    }
    is_interrupted
}
