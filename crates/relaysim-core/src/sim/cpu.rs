//! The cores of hosts, and what takes their time.

use super::Sim;
use crate::duration::to_nanoseconds;
use crate::executor::{CpuCosts, CpuSettings};
use crate::outcome::reject_usage;
use crate::world::{try_with_world, with_idle_world, with_world};
use std::panic::Location;
use std::time::Duration;

/// The size of glibc's `cpu_set_t`.
const MAX_CORE_COUNT: usize = 1024;

/// Cores and CPU time. By default a host has one core, and code takes no time.
///
/// A poll runs at one instant. Its thread and its task are then busy for the sum of its costs.
///
/// ```
/// # use {relaysim_core::{CpuCosts, Sim}, std::time::Duration};
/// # fn set_up(sim: &mut Sim) {
/// sim.set_core_count("edge-*", 8);
/// sim.set_background_load("edge-*", 0.75);
/// sim.set_cpu_costs("edge-*", CpuCosts::default());
/// sim.set_poll_cost("edge-*", Duration::from_micros(1));
/// sim.set_packet_cost("edge-*", Duration::from_micros(10));
/// sim.set_log_cost("handshake complete", Duration::from_millis(2));
/// sim.set_span_cost("authorize", Duration::from_micros(300));
/// sim.set_iteration_cost("edge-*", Duration::from_nanos(1));
/// sim.set_marker_cost("keyframe transcoded", Duration::from_millis(30));
/// # }
/// ```
impl Sim {
    /// Gives the hosts that match `hosts` `core_count` cores, from 1 to 1,024.
    ///
    /// That is the result of `available_parallelism`, and the default number of workers of a runtime.
    #[track_caller]
    pub fn set_core_count(&mut self, hosts: impl Into<String>, core_count: usize) {
        if !(1..=MAX_CORE_COUNT).contains(&core_count) {
            reject_usage(Location::caller(), format!("core_count is {core_count}, expected 1 to {MAX_CORE_COUNT}"));
        }
        self.update_cpus(hosts.into(), move |cpu| cpu.core_count = Some(core_count));
    }

    /// Lets other processes use the `fraction` of the cores and of the [bandwidth](Self::set_host_bandwidth) of the hosts that
    /// match `hosts`. It must be below 1.
    #[track_caller]
    pub fn set_background_load(&mut self, hosts: impl Into<String>, fraction: f64) {
        if !(0.0..1.0).contains(&fraction) {
            reject_usage(
                Location::caller(),
                format!("the background load is {fraction}, expected at least 0 and below 1"),
            );
        }
        self.update_cpus(hosts.into(), move |cpu| cpu.background_load = fraction);
    }

    /// Replaces the costs of polls, socket calls and cryptography on the hosts that match `hosts`.
    ///
    /// They are off by default, because they slow a run and depend on the machine (journal/cpu-time.md). Set them to test
    /// overload, such as a reconnect storm.
    #[track_caller]
    pub fn set_cpu_costs(&mut self, hosts: impl Into<String>, costs: CpuCosts) {
        relaysim_crypto::observe_operations(|operation| {
            _ = with_idle_world(|world| world.executor.charge_crypto_cost(operation))
        });
        self.update_cpus(hosts.into(), move |cpu| cpu.costs = Some(costs));
    }

    /// Charges `cost` for each iteration of a loop, and each call of a closure, in the source of the workspace's members.
    ///
    /// The build counts them only if that source names this method. It has no effect on a client.
    #[track_caller]
    pub fn set_iteration_cost(&mut self, hosts: impl Into<String>, cost: Duration) {
        if Location::caller().file().starts_with('/') {
            reject_usage(
                Location::caller(),
                "set_iteration_cost was called outside the workspace; call it in the test",
            );
        }
        self.update_cpus(hosts.into(), move |cpu| cpu.iteration_cost_ns = to_nanoseconds(cost));
    }

    /// Charges `cost` for each poll of a tokio task and each resumption of a thread, on the hosts that match `hosts`.
    #[track_caller]
    pub fn set_poll_cost(&mut self, hosts: impl Into<String>, cost: Duration) {
        self.update_cpus(hosts.into(), move |cpu| cpu.get_costs_mut().poll = cost);
    }

    /// Charges `cost` for each successful send, receive and accept of the hosts that match `hosts`.
    ///
    /// The default is zero, because the right value depends on the code and the machine (journal/deployments.md). Set it
    /// to test overload, such as a reconnect storm.
    #[track_caller]
    pub fn set_packet_cost(&mut self, hosts: impl Into<String>, cost: Duration) {
        self.update_cpus(hosts.into(), move |cpu| cpu.get_costs_mut().socket_call = cost);
    }

    /// Declares the marker `name`, and charges `cost` whenever a task or thread reaches it.
    #[track_caller]
    pub fn set_marker_cost(&mut self, name: &str, cost: Duration) {
        self.declare_marker(name);
        with_world(|world| {
            world.with_side_heap(|world| world.markers.costs_ns.insert(name.into(), to_nanoseconds(cost)))
        });
    }

    /// As [`Self::set_marker_cost`], for [`Self::declare_log_marker`]. That gives unchanged code a cost.
    #[track_caller]
    pub fn set_log_cost(&mut self, text: &str, cost: Duration) {
        self.declare_log_marker(text);
        self.set_marker_cost(text, cost);
    }

    /// As [`Self::set_marker_cost`], for a marker that the creation of each `tracing` span named `name` reaches.
    #[track_caller]
    pub fn set_span_cost(&mut self, name: &str, cost: Duration) {
        self.set_marker_cost(name, cost);
        with_world(|world| world.with_side_heap(|world| world.markers.span_markers.insert(name.into())));
    }

    #[track_caller]
    fn update_cpus(&mut self, hosts: String, update: impl Fn(&mut CpuSettings) + 'static) {
        self.defer_step(move |world| {
            world
                .network
                .hosts
                .match_hosts(&hosts)?
                .iter()
                .for_each(|&host| update(&mut world.hosts.get_host_mut(host).cpu));
            Ok(())
        });
    }
}

/// Adds `cost` of CPU time to the current poll, and returns at once. Outside a task or thread it does nothing.
///
/// ```
/// # use relaysim_core as relaysim;
/// relaysim::consume_cpu(std::time::Duration::from_millis(5));
/// ```
pub fn consume_cpu(cost: Duration) {
    try_with_world(|world| world.executor.charge_cpu(|_| to_nanoseconds(cost)));
}
