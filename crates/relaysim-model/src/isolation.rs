//! The interface through which the executor selects the statics and thread-locals that code under test sees.

use crate::Failure;

/// One copy of every static. The value is reused after the process has ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProcessSlot(pub u32);

/// One copy of every thread-local, in one process. The value is reused after the thread has ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ThreadSlot(pub u32);

impl ProcessSlot {
    /// The process of the set-up function, invariants and packet filters.
    pub const TEST: Self = Self(0);
}

impl ThreadSlot {
    /// The first thread of [`ProcessSlot::TEST`].
    pub const TEST: Self = Self(0);
}

/// Equal for the clients that one call site adds with one type of future.
pub type ClientType = (std::any::TypeId, &'static std::panic::Location<'static>);

/// What a test has declared for a variable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    /// One value for the whole run.
    Shared,
    /// One value per process, or per thread.
    Isolated,
}

/// The caller for which [`Isolation::substitute_thread_locals`] selects variables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Substitution {
    /// An invariant. It gets no variable with a destructor, because it could modify the memory that one owns.
    Check,
    /// An invariant after which no host runs. It gets all variables.
    FinalCheck,
    /// A packet filter after which no host runs. It gets the workspace's variables that have no destructor.
    Filter,
}

/// Separate statics per simulated process, and separate thread-locals per simulated thread.
///
/// The compiler assumes that a function stays on one thread. Code that can use thread-locals must therefore not be
/// inlined into a function that calls [`Self::switch_thread`], unless the thread is the same before and after.
pub trait Isolation: Sync {
    /// Ends the set-up. `find_declaration` receives the name of each variable.
    fn apply_declarations(&self, find_declaration: &mut dyn FnMut(&str) -> Option<Sharing>)
    -> Result<(), Box<Failure>>;
    /// Whether a declaration has given all threads one copy of a thread-local.
    fn has_shared_thread_local(&self) -> bool;
    /// Creates a process whose statics have their initial values. `seed` seeds its generators.
    fn create_process(&self, seed: u64) -> ProcessSlot;
    /// Runs the constructors that a new process needs. They are code under test.
    ///
    /// `entry_address` is the entry point of its binary, if it runs one.
    fn run_constructors(&self, entry_address: Option<usize>);
    /// Runs the constructors of the binary whose entry point is at `entry_address`. They are code under test.
    fn run_program_constructors(&self, entry_address: usize);
    /// Gives the static at `path` its initial value in the current process, which must be dead.
    fn reset_static(&self, path: &str);
    /// Ends the run if `address`, which is leaving its process, is inside an isolated static.
    fn reject_static_reference(&self, address: usize);
    /// Names the static that the current process has just loaded, if only other processes have modified it. A hint only.
    fn find_unmodified_copy(&self) -> Option<&'static str>;
    /// Frees the current process and its threads at the next switch to another process.
    fn end_process(&self);
    /// Creates a thread whose thread-locals have their initial values, and switches to it. `seed` seeds its generators.
    fn start_thread(&self, process: ProcessSlot, seed: u64) -> ThreadSlot;
    /// Selects the thread-locals of `thread` and the statics of its process.
    fn switch_thread(&self, thread: ThreadSlot);
    /// Announces the thread that the switch after the next one will probably select. It affects only speed.
    fn prefetch_thread(&self, thread: Option<ThreadSlot>);
    /// Runs the destructors of the current thread's thread-locals. They are code under test.
    fn run_thread_destructors(&self);
    /// Frees `thread`, which must not be the current one. The next call of [`Self::start_thread`] returns it.
    fn free_thread(&self, thread: ThreadSlot);
    /// Calls `check`, an invariant or packet filters. The run ends if it uses the test's copy of a static that a host has
    /// modified.
    fn guard_invariant(&self, check: &mut dyn FnMut());
    /// Makes the current process a client. The run ends with it if it has only read a static that another has modified.
    fn guard_client(&self);
    /// Follows [`Self::guard_client`]. A client is not checked for a static that another of `client_type` has written to.
    fn set_client_type(&self, client_type: ClientType);
    /// Ends the run if the current process has made a modification that needs a declaration. A switch does that too.
    fn check_modifications(&self);
    /// Precedes the fork of a run's shards.
    fn prepare_shards(&self, shard_count: usize);
    /// Tells the supervisor which statics the processes of this shard, which stops, have read and modified.
    fn publish_uses(&self, shard_index: usize);
    /// Describes a read that [`Self::guard_client`] would have named in one shard. All shards must have published their uses.
    fn find_read_across_shards(&self) -> Option<Failure>;
    /// Switches to the process of `thread` for the test, which exempts it from [`Self::guard_client`] until the next switch.
    ///
    /// Selects and returns a thread in which code under test has modified a thread-local: `thread`, or else the oldest. The
    /// workspace's variables have priority over those of dependencies. The floating-point mode stays that of the caller.
    fn start_inspection(&self, thread: ThreadSlot) -> ThreadSlot;
    /// Returns to `caller_thread`. If that inspection `is_nested` in another, its process is exempt again.
    fn end_inspection(&self, caller_thread: ThreadSlot, is_nested: bool);
    /// Returns a number above that of every [`ThreadSlot`].
    fn count_thread_slots(&self) -> u32;
    /// Lists a thread of the hosts for each distinct set of modified thread-locals.
    fn list_stateful_threads(&self) -> Vec<ThreadSlot>;
    /// Calls `check` with the values of the thread-locals that a host has modified in `thread`, and names one of them.
    /// If there is none, `check` is not called. If it modifies one, the run ends or, for a filter, the result is `None`.
    fn substitute_thread_locals(
        &self,
        thread: ThreadSlot,
        substitution: Substitution,
        check: &mut dyn FnMut(),
    ) -> Option<&'static str>;
}
