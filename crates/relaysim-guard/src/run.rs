//! Arms the guard and starts the run's thread.

use crate::failure::{fail_run, stop_run};
use crate::memory::heaps::{self, HeapKind};
use crate::memory::{side_stack, stack};
use crate::options::GuardOptions;
use crate::shared_state::{self, set_up_heap};
use crate::sys::float_mode::FloatMode;
use crate::sys::stdio::abandon_attempt;
use crate::sys::{entry_point, kernel};
use crate::traps::{layers, signals, watchdog};
use crate::{entropy, isolation, state};
use relaysim_format::{Failure, FailureKind};
use std::io::{self, Write};

/// Runs `body` under the guard, on a thread with a fixed stack, and exits with code 0 if it returns.
///
/// # Panics
/// If the executable was built without `cfg(relaysim)`, or on a second call.
pub fn enter(options: GuardOptions, body: impl FnOnce() + Send) -> ! {
    if !cfg!(relaysim) {
        panic!("the guard requires a build with `--cfg relaysim`");
    }
    let options = state::store_options(options);
    if std::env::var("GLIBC_TUNABLES").is_ok_and(|tunables| tunables.contains("glibc.rtld.")) {
        abandon_attempt("fix the addresses of thread-locals", &io::Error::other("GLIBC_TUNABLES sets glibc.rtld"));
    }
    #[cfg(relaysim)]
    crate::symbols::initialize_runtime();
    side_stack::map_side_stack().unwrap_or_else(|error| abandon_attempt("map the side stack", &error));
    replace_environment(&options.environment);
    heaps::set_memory_limit(options.memory_limit_bytes as usize);

    let constructors = entry_point::list_constructors();
    signals::block_watchdog_signal();
    stack::run_on_fixed_stack(move || {
        heaps::with_side_heap(|| arm_traps(options));
        // What arming has left on the side stack depends on the machine, and would reach the run as padding.
        heaps::with_side_heap(stack::clear_stack_below);
        heaps::with_side_heap(reset_thread_state);
        heaps::with_side_heap(|| options.static_table.map(isolation::start_isolation));
        // So do some words of glibc's thread control block, which that call has copied.
        heaps::with_side_heap(stack::clear_stack_below);
        heaps::select_heap(HeapKind::Run);
        entropy::seed_process(options.seed);
        state::set_running(true);
        if entry_point::has_earlier_constructor() {
            fail_run(|| {
                Failure::new(FailureKind::Unsupported, "a function in .preinit_array ran before the guard")
                    .with_help("move it to .init_array, or exclude it with cfg(not(relaysim))")
            });
        }
        set_up_heap::set_tracking(true);
        isolation::run_first_constructors(&constructors);
        set_up_heap::set_tracking(false);
        body();
        finish_run();
        kernel::exit(0)
    })
}

fn arm_traps(options: &GuardOptions) {
    signals::install_handlers().unwrap_or_else(|error| abandon_attempt("install signal handlers", &error));
    watchdog::start_timer(options.hang_cpu_timeout);
    #[cfg(target_arch = "x86_64")]
    crate::memory::prefetch_hint::select_prefetch_hint();
    #[cfg(target_arch = "x86_64")]
    crate::traps::resolvers::restore_resolvers(options.static_table)
        .and_then(|()| crate::traps::instructions::arm_traps(options.static_table))
        .and_then(|()| crate::traps::resolvers::bind_indirect_functions(options.static_table))
        .unwrap_or_else(|error| abandon_attempt("modify its code", &error));
    layers::enable_layers();
}

/// What start-up has left in `errno` and in the floating-point flags depends on the machine.
fn reset_thread_state() {
    FloatMode::DEFAULT.make_current(FloatMode::get_current());
    // SAFETY: glibc returns the address of the current thread's `errno`.
    unsafe { libc::__errno_location().write(0) };
}

/// Flushes the output of the code under test, stops the watchdog and switches to the side heap.
pub fn finish_run() {
    // The write goes to `Hooks::on_output`, which cannot fail.
    let _ = io::stdout().flush();
    stop_run();
}

/// Reverts a call of [`enter_print_scope`](crate::enter_print_scope) that returned true.
pub fn exit_print_scope() {
    isolation::exit_print_scope();
    shared_state::close_printed_regions();
}

fn replace_environment(variables: &[(String, String)]) {
    // SAFETY: no other thread exists.
    unsafe {
        // Unlike `clearenv`, this leaves the empty array that a constructor expects.
        static mut EMPTY_ENVIRONMENT: *const std::ffi::c_char = std::ptr::null();
        crate::sys::entry_point::environ = &raw const EMPTY_ENVIRONMENT;
        for (name, value) in variables {
            std::env::set_var(name, value);
        }
    }
}
