//! The main task of a process, and its teardown.

use crate::host::ProcessChange;
use crate::outcome::{end_run, fail_run};
use crate::task::unwinding::find_waiting_hook;
use crate::task::{abandon_cancelled_poll, drop_dead_futures, release_std_locks, run_main};
use crate::world::{World, with_world};
use relaysim_model::{Failure, FailureKind, HostId};

/// Starts the next incarnation of `host`, unless another shard runs it.
pub(super) fn start_process(host: HostId) {
    if with_world(|world| world.timeline.trace.is_remote_host(host)) {
        return;
    }
    with_world(|world| world.network.packet_observer.mark_active_host(host));
    let (create_main, location) =
        with_world(|world| (world.hosts.get_host(host).create_main.clone(), world.hosts.get_host(host).location));
    let main = async move {
        let start_main = move || {
            if let Some(isolation) = with_world(|world| world.hooks.isolation) {
                if with_world(|world| world.hosts.get_host(host).is_client) {
                    isolation.guard_client();
                }
                if !with_world(|world| world.hosts.get_host(host).runs_program) {
                    isolation.run_constructors(None);
                }
            }
            create_main()
        };
        crate::sim::enforce_memory_limit(host);
        let result = run_main(start_main).await;
        abandon_cancelled_poll();
        match result {
            Ok(()) => exit_process(host),
            Err(message) => {
                let failure = Failure::new(FailureKind::Error, message).with_location(location);
                fail_run(with_world(|world| world.executor.annotate_expiry(failure)))
            }
        }
    };
    with_world(|World { timeline, executor, network, hosts, .. }| {
        hosts.start_incarnation(timeline, executor, network, host, Box::pin(main))
    });
}

pub(super) fn apply_process_changes() {
    while let Some(change) = with_world(|world| world.hosts.pending_changes.pop_front()) {
        match change {
            ProcessChange::Exit(host) | ProcessChange::Terminate(host) | ProcessChange::Kill(host, _)
                if postpone_kill(host, change) =>
            {
                return;
            }
            ProcessChange::Exit(host) => exit_process(host),
            ProcessChange::Kill(host, delay_ns) => {
                with_world(|world| world.hosts.schedule_start(&mut world.timeline, host, delay_ns));
                kill_process(host);
            }
            ProcessChange::Terminate(host) => {
                kill_process(host);
                if with_world(|world| world.hosts.is_idle(host)) {
                    start_process(host);
                }
            }
            ProcessChange::Restart(host) if with_world(|world| world.hosts.is_restart_due(&world.timeline, host)) => {
                start_process(host)
            }
            ProcessChange::Restart(_) => {}
        }
    }
}

/// If `host` has preempted polls, cancels them, requests `change` for the time after their return, and returns true.
pub(super) fn postpone_kill(host: HostId, change: ProcessChange) -> bool {
    with_world(|World { executor, hosts, .. }| {
        let has_polls = executor.cancel_preempted_polls(hosts.get_host(host).incarnation);
        has_polls.then(|| hosts.request_change(executor, change)).is_some()
    })
}

fn exit_process(host: HostId) {
    with_world(|world| world.hosts.schedule_restart(&mut world.timeline, host));
    with_world(|world| world.executor.blocking.is_exiting = true);
    kill_process(host);
    with_world(|world| world.executor.blocking.is_exiting = false);
}

/// Ends the process of `host`, if it has one.
///
/// A killed process runs no code, but its futures must be dropped to free their memory. They are dropped as the dead
/// incarnation, which can neither send nor spawn.
pub(super) fn kill_process(host: HostId) {
    if !with_world(|world| world.hosts.get_host(host).process.has_exited_in_panic_hook)
        && let Some(failure) = find_waiting_hook(Some(with_world(|world| world.hosts.get_host(host).incarnation)))
    {
        end_run(failure.into());
    }
    if with_world(|world| world.executor.has_waiting_inspector(world.hosts.get_host(host).incarnation)) {
        let failure = Failure::new(FailureKind::Unsupported, "a process ended while with_host waited inside it");
        end_run(failure.with_help("use `try_lock` inside with_host, and wait outside it").into());
    }
    if let Some(failure) = with_world(|world| crate::sim::find_final_memory_excess(world, host)) {
        end_run(failure.into());
    }
    let futures = with_world(|World { timeline, executor, network, hosts, .. }| {
        hosts.end_incarnation(timeline, executor, network, host)
    });
    let Some(futures) = futures else { return };
    with_world(|world| world.network.packet_observer.mark_active_host(host));
    // What a destructor stores in a mapped file must not reach that file.
    with_world(|world| world.hooks.file_systems).inspect(|file_systems| file_systems.end_process(host));
    with_world(|world| world.hooks.isolation).into_iter().for_each(release_std_locks);
    drop_dead_futures(futures);
    drop_dead_futures(with_world(|world| world.executor.take_group_states()));
    drop(with_world(|world| world.executor.remove_current_process()));
    with_world(|world| world.hooks.isolation).inspect(|isolation| isolation.end_process());
}
