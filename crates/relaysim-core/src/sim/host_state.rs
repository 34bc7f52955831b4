//! Test state with one value per host.

use super::allocate_unshared;
use super::inspection::require_inspected_host;
use crate::executor::IncarnationId;
use crate::outcome::reject_usage;
use crate::task_key::TaskKey;
use crate::world::{CheckPhase, with_world};
use relaysim_model::HostId;
use std::collections::BTreeMap;
use std::panic::Location;
use std::sync::{Arc, Mutex, PoisonError, RwLock, TryLockError};

/// One value of `T` per host, starting as `T::default()`. Clones refer to the same values.
///
/// ```
/// # use relaysim_core::{HostState, RunOptions, run};
/// # run(RunOptions::default(), |sim| {
/// let session_count = HostState::<u32>::new_volatile();
/// sim.add_invariant("session limit", move || session_count.read_value("relay", |&count| match count {
///     0..=100 => Ok(()),
///     _ => Err(count),
/// }));
///
/// let boot_count = HostState::<u32>::new_persistent();
/// sim.add_host("relay", move || {
///     boot_count.update_value(|count| *count += 1);
///     std::future::pending::<std::io::Result<()>>()
/// });
/// # });
/// ```
pub struct HostState<T> {
    is_persistent: bool,
    values: Arc<Mutex<BTreeMap<HostId, HostValue<T>>>>,
}

struct HostValue<T> {
    /// Each access holds a clone.
    cell: Arc<RwLock<T>>,
    /// The number of the incarnation that the value belongs to.
    incarnation_number: u32,
    /// The address of the `World`, and the task, that started the latest access.
    accessor: (usize, Option<TaskKey>),
}

// SAFETY: `get_cell` gives clones of `cell` to one run at a time, so `T` is never shared between threads.
#[expect(unsafe_code)]
unsafe impl<T: Send> Send for HostValue<T> {}

impl<T> Clone for HostState<T> {
    fn clone(&self) -> Self {
        Self { is_persistent: self.is_persistent, values: self.values.clone() }
    }
}

impl<T: Default> HostState<T> {
    /// Creates state that is reset when the host's process ends, like its memory.
    pub fn new_volatile() -> Self {
        Self { is_persistent: false, values: allocate_unshared(Arc::default) }
    }

    /// Creates state that survives restarts and power losses, like a synchronously written disk.
    pub fn new_persistent() -> Self {
        Self { is_persistent: true, values: allocate_unshared(Arc::default) }
    }

    /// Calls `update` with the current host's value. `update` must not access that value through this `HostState`.
    ///
    /// Destructors of a killed process get a temporary default value, because they would not run in production.
    #[track_caller]
    pub fn update_value<R>(&self, update: impl FnOnce(&mut T) -> R) -> R {
        let incarnation = with_world(|world| world.executor.get_current_incarnation());
        if incarnation == IncarnationId::NONE {
            reject_usage(Location::caller(), "HostState::update_value was called outside a host or client");
        }
        match with_world(|world| {
            Some(world.executor.get_incarnation(incarnation)).filter(|owner| owner.is_alive).map(|owner| owner.host)
        }) {
            Some(host) => update(&mut self.get_cell(host, true).write().unwrap_or_else(PoisonError::into_inner)),
            None => update(&mut T::default()),
        }
    }

    /// Calls `read` with the value of the host `host_name`, for example in an invariant. Calls can be nested.
    ///
    /// The check at the end of the run still gets the volatile values of the clients that returned at that instant.
    /// So does the invariant of a client.
    #[track_caller]
    pub fn read_value<R>(&self, host_name: &str, read: impl FnOnce(&T) -> R) -> R {
        let host = require_inspected_host(host_name);
        let (is_current, has_value) = with_world(|world| {
            let host = world.hosts.get_host(host);
            let is_last_check = match world.position.check_phase {
                Some(phase) => matches!(phase, CheckPhase::HostInvariant(_)),
                None => world.hosts.running_client_count == 0,
            };
            let has_returned = host.is_client && host.exit_ns == Some(world.timeline.clock.now_ns());
            let has_ended_run = has_returned && is_last_check && world.executor.current_task.is_none();
            let has_value = self.is_persistent || host.incarnation != IncarnationId::NONE || has_ended_run;
            (world.executor.get_current_incarnation() == host.incarnation, has_value)
        });
        if !has_value {
            return read(&T::default());
        }
        let cell = self.get_cell(host, false);
        let value = cell.read().unwrap_or_else(PoisonError::into_inner);
        if !is_current {
            super::static_reference::reject_static_reference(&*value);
        }
        read(&value)
    }

    /// Whoever creates a volatile value, its memory stops counting towards the limit when the process of `host` ends.
    fn create_cell(&self, host: HostId) -> Arc<RwLock<T>> {
        let (memory, owner, caller) = with_world(|world| {
            (
                world.hooks.process_memory,
                world.hosts.get_host(host).incarnation,
                world.executor.get_current_incarnation(),
            )
        });
        let _guard = memory.filter(|_| !self.is_persistent).map(|memory| {
            memory.select_process(owner.0);
            scopeguard::guard((), move |()| memory.select_process(caller.0))
        });
        Arc::default()
    }

    /// Returns the value of the latest incarnation of `host`. Rejects an access that would wait for the current task.
    #[track_caller]
    fn get_cell(&self, host: HostId, is_update: bool) -> Arc<RwLock<T>> {
        let (incarnation_number, accessor) = with_world(|world| {
            (
                world.hosts.get_host(host).incarnation_count,
                (std::ptr::from_ref(world).addr(), world.executor.current_task),
            )
        });
        let mut values = self.values.lock().unwrap_or_else(PoisonError::into_inner);
        let value = values.entry(host).or_insert_with(|| HostValue {
            cell: self.create_cell(host),
            incarnation_number,
            accessor,
        });
        if std::mem::replace(&mut value.incarnation_number, incarnation_number) != incarnation_number
            && !self.is_persistent
        {
            // A destructor of the old value would act as the current incarnation.
            std::mem::forget(std::mem::replace(&mut value.cell, self.create_cell(host)));
        }
        let previous_accessor = std::mem::replace(&mut value.accessor, accessor);
        if Arc::get_mut(&mut value.cell).is_none() {
            assert_eq!(previous_accessor.0, accessor.0, "two runs use one HostState at the same time");
            if previous_accessor == accessor
                && (is_update || matches!(value.cell.try_read(), Err(TryLockError::WouldBlock)))
            {
                drop(values);
                reject_usage(
                    Location::caller(),
                    "the value of this HostState is already borrowed by an enclosing call",
                );
            }
        }
        value.cell.clone()
    }
}
