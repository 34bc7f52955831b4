//! Checks across hosts, which work for every shard count.

use super::Sim;
use super::invariant::call_check;
use crate::executor::IncarnationId;
use crate::outcome::{fail_run, reject_usage};
use crate::world::{CheckPhase, MonitorEntry, PendingValue, World, try_with_world, with_world};
use relaysim_model::{CheckSubject, EventKind, HostId, format_virtual_time};
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;
use std::any::type_name;
use std::fmt::{Debug, Display};
use std::marker::PhantomData;
use std::panic::Location;
use std::time::Duration;

/// Sends values to the function of [`Sim::add_monitor`]. Every host and thread may have a copy.
pub struct Monitor<T> {
    index: u32,
    value_type: PhantomData<fn(T)>,
}

impl<T> Clone for Monitor<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Monitor<T> {}

impl<T> Debug for Monitor<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Monitor").field(&self.index).finish()
    }
}

/// The sender of a value that a monitor receives.
#[derive(Clone, Copy, Debug)]
#[non_exhaustive]
pub struct ValueSource<'a> {
    /// The name of the host.
    pub host: &'a str,
    /// The virtual time since the start of the run at which it sent the value. Clock faults do not affect it.
    pub time: Duration,
}

impl<T: Serialize> Monitor<T> {
    /// Sends a copy of `value` from the current host. It never waits, and no fault affects it.
    ///
    /// The destructors of a killed process send nothing, because they would not run in production.
    #[track_caller]
    pub fn send_value(self, value: &T) {
        let Some(host) = try_with_world(|world| world.get_live_host()).flatten() else { return };
        let location = Location::caller();
        if host == HostId::NONE {
            reject_usage(location, "Monitor::send_value was called outside a host or client");
        }
        let bytes = postcard::to_extend(value, SmallVec::<[u8; 128]>::new()).unwrap_or_else(|error| {
            reject_usage(location, format!("cannot serialize a {} for a monitor: {error}", type_name::<T>()))
        });
        with_world(|World { monitors, timeline, executor, .. }| {
            let task = executor.current_task.filter(|&task| executor.get_task_owner(task).host == host);
            monitors.send_value(timeline, (host, task.map(|task| executor.get_task_id(task))), self.index, &bytes)
        });
    }
}

/// Monitors.
impl Sim {
    /// Adds a function that receives the values which hosts send through the result. An error or a panic fails the run.
    ///
    /// The values of all monitors arrive in the order of their times, and within an instant in the order in which the test
    /// has added their hosts. Each arrives 20 ms after it was sent, or when the last client returns if that is earlier.
    /// `check` belongs to no host. Unlike state that hosts share, a monitor works with `--shards`.
    ///
    /// ```
    /// # use std::collections::BTreeMap;
    /// # fn set_up(sim: &mut relaysim_core::Sim) {
    /// # async fn run_node(on_elected: impl Fn(u64)) -> std::io::Result<()> { Ok(()) }
    /// let mut leaders = BTreeMap::new();
    /// let elections = sim.add_monitor("one leader per term", move |term: u64, source| {
    ///     match leaders.insert(term, source.host.to_owned()) {
    ///         None => Ok(()),
    ///         Some(leader) => Err(format!("{leader} and {} lead term {term}", source.host)),
    ///     }
    /// });
    /// for index in 0..5 {
    ///     sim.add_host(format!("node-{index}"), move || run_node(move |term| elections.send_value(&term)));
    /// }
    /// # }
    /// ```
    #[track_caller]
    pub fn add_monitor<T: Serialize + DeserializeOwned, E: Display>(
        &mut self,
        name: &str,
        mut check: impl FnMut(T, ValueSource<'_>) -> Result<(), E> + 'static,
    ) -> Monitor<T> {
        let location = Location::caller();
        let check = Box::new(move |bytes: &[u8], host: &str, time| {
            let value = postcard::from_bytes(bytes).unwrap_or_else(|error| {
                let help = "a monitor's type must not need a self-describing format, as `untagged` and `flatten` do";
                reject_usage(location, format!("cannot deserialize a {}: {error}; {help}", type_name::<T>()))
            });
            check(value, ValueSource { host, time }).map_err(|error| format!("{error:#}"))
        });
        let index = with_world(|world| {
            world.monitors.add_monitor(MonitorEntry { name: name.to_owned(), location, check: Some(check) })
        });
        Monitor { index, value_type: PhantomData }
    }
}

/// Passes `value` to its monitor.
pub(crate) fn deliver_value(PendingValue { source, monitor_index, bytes }: PendingValue) {
    let CheckSubject { host, time_ns, .. } = source;
    let (host_name, name, location, mut check) = with_world(|world| {
        let entry = &mut world.monitors.entries[monitor_index as usize];
        let (name, location, check) = (entry.name.clone(), entry.location, entry.check.take());
        let event = EventKind::MonitorReceive { monitor_index, source_host: host };
        world.timeline.record_event(HostId::NONE, event, name.as_bytes());
        world.enter_check(CheckPhase::Monitor, HostId::NONE);
        world.executor.enter_code_under_test(&mut world.timeline, IncarnationId::NONE);
        (world.hosts.get_host(host).name.clone(), name, location, check.expect("no monitor is running"))
    });
    if let Err(mut failure) = call_check(&name, &mut || check(&bytes, &host_name, Duration::from_nanos(time_ns))) {
        failure.notes.push(format!("{host_name} sent the value at {}", format_virtual_time(time_ns)));
        failure.check_subject = Some(source);
        fail_run(failure.with_location(location));
    }
    with_world(|world| world.monitors.entries[monitor_index as usize].check = Some(check));
}
