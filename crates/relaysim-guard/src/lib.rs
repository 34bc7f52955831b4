//! The guarded process of a relaysim run.
//!
//! The guard makes ordinary Rust reproducible, and ends the run when the code under test reaches the real machine.
//!
//! Each layer imports only those before it:
//!
//! 1. `sys`: the real kernel, processor, glibc and std.
//! 2. `state`: the run's options and phase. `memory`: heaps, stacks and mappings at fixed addresses.
//!    `filesystem`: the files of a simulated host.
//! 3. `failure` ends the run, and `entropy` seeds it.
//! 4. `isolation`: the statics of each simulated process, and the thread-locals of each simulated thread.
//!    `shared_state` then finds memory that hosts of different shards share.
//! 5. `policy`: which allocations and system calls are served or denied.
//! 6. `symbols` replaces libc's functions, and `traps` catches code that bypasses them. Both call `policy`.
//! 7. `run` arms the guard, and `snapshot` and `shards` fork the guarded process. `fork_server` forks earlier.
//!
//! The symbols and the global allocator exist only under `cfg(relaysim)`, and [`enter`] requires that configuration.
//!
//! # Invariant
//!
//! One thread executes at a time: the main thread until [`enter`], and the run's thread afterwards. No other thread can
//! start. All mutable statics of this crate rely on that.
#![cfg(all(target_os = "linux", target_env = "gnu", any(target_arch = "x86_64", target_arch = "aarch64")))]
#![cfg_attr(not(relaysim), allow(dead_code))]

mod entropy;
mod failure;
mod filesystem;
mod fork_server;
mod isolation;
mod memory;
mod options;
mod policy;
mod run;
mod shard_phases;
mod shard_prefault;
mod shard_wait;
mod shards;
mod shared_state;
mod snapshot;
mod state;
#[cfg(relaysim)]
mod symbols;
mod sys;
mod traps;

pub use entropy::select_side_stream;
pub use failure::{capture_backtrace, capture_whole_backtrace};
pub use fork_server::fork_repeatedly;
pub use isolation::{ProcessIsolation, add_library_statics, describe_foreign_reference};
pub use memory::access_log::find_access_logger;
pub use memory::address_space::SIGNAL_STACK_MIDPOINT;
pub use memory::heaps::{can_suspend_stack, enter_print_scope, restart_side_heap, with_side_heap};
pub use memory::owners::set_idle_flag;
pub use memory::prefetching::{
    count_moved_entries, find_first_pointer, find_working_sets, get_heap_range, logs_blocks, prefetch_objects,
    refresh_table_entries,
};
pub use memory::side_stack::with_side_stack;
pub use options::{GuardOptions, Hooks, HostNameCallback, OutputStream};
pub use policy::files::HostFileSystems;
pub use policy::program_allocator::register_allocator;
pub use policy::reclamation::MemoryReclaimer;
pub use run::{enter, exit_print_scope, finish_run};
pub use shard_phases::{read_shard_phases, set_shard_phase};
pub use shard_prefault::prefault_heap;
pub use shard_wait::{disable_spinning, sleep_on_word, spin_until, wake_sleeper};
pub use shards::{ForkedProcess, ShardProcesses, fork_shards};
pub use shared_state::{SharedStateDetector, enable_shared_state_detection};
pub use snapshot::{allow_debugger, get_process_id, restore_huge_pages, serve_forks, wait_for_debugger};
pub use sys::entry_point::set_command_line;
#[doc(hidden)]
pub use sys::entry_point::{Constructor, dispatch_entry_point};
pub use sys::kernel::exit;
pub use sys::panic_state::with_hidden_panics;
pub use sys::stdio::{open_stdin, write_stdout};
pub use traps::layers::{enable_layers, get_missing_layers};
pub use traps::watchdog::{restart_timer as restart_watchdog, start_timer as start_watchdog};
