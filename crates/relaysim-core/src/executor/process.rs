//! The state that a live process owns.
//!
//! Its tasks and timers are in tables of the executor, where the next host reuses their memory while it is in the cache.

use super::Executor;
use super::cpu::{Cpu, CpuSettings};
use super::group::ProcessGroups;
use super::incarnation::IncarnationId;
use super::preemption::ProcessPreemption;
use super::preemption_points::PreemptionSites;
use super::statics::ProcessStatics;
use super::threads::Threads;
use rustc_hash::FxHashMap;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Process {
    pub(crate) threads: Threads,
    pub(super) cpu_settings: CpuSettings,
    pub(super) cpu: Option<Box<Cpu>>,
    pub(super) preemption_sites: PreemptionSites,
    pub(crate) preemption: ProcessPreemption,
    pub(crate) groups: ProcessGroups,
    /// The number of identifiers of runtimes and local sets.
    pub(crate) generated_id_count: u32,
    /// The timeout whose error its main future has returned.
    pub(super) fatal_expiry: Option<&'static std::panic::Location<'static>>,
    pub(super) statics: ProcessStatics,
    /// The names of the live threads, by the index of each one's `ThreadSlot`.
    pub(crate) thread_names: FxHashMap<u32, Arc<str>>,
}

impl Executor {
    /// Returns `None` once `owner` has been torn down.
    #[inline]
    pub(crate) fn find_process(&self, owner: IncarnationId) -> Option<&Process> {
        self.processes[owner.index()].as_deref()
    }

    /// A value that outlives `owner` can call this after the teardown, and then gets an empty process.
    #[inline]
    pub(crate) fn get_process(&mut self, owner: IncarnationId) -> &mut Process {
        // An inlined `Process::default` would add its size to the frame of each waiting thread.
        #[cold]
        #[inline(never)]
        fn create_process() -> Box<Process> {
            Box::default()
        }
        self.processes[owner.index()].get_or_insert_with(create_process)
    }

    #[inline]
    pub(crate) fn get_current_process(&mut self) -> &mut Process {
        self.get_process(self.current_incarnation)
    }

    /// Removes the current process, whose tasks have been dropped. Its statics stay selected.
    ///
    /// The caller drops the result once the world is not borrowed.
    pub(crate) fn remove_current_process(&mut self) -> Option<Box<Process>> {
        self.load_statics();
        self.release_countdowns();
        self.incarnations[self.current_incarnation.index()].idle_worker = None;
        self.processes[self.current_incarnation.index()].take()
    }
}
