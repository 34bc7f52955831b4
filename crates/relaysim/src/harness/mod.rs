//! The run's end of the protocol: reads a request, connects the guard to the core, and writes the summary.

mod capture;
#[cfg(any(relaysim_instrumented, relaysim_coverage))]
mod llvm_profile;
mod log;
mod log_observer;
mod output;
mod panic_hook;
pub(crate) mod registry;
mod shards;
mod snapshot;
mod statics;
mod task_list;
#[cfg(relaysim_instrumented)]
mod training;

use relaysim_core::{Hooks, RunOptions, ShardOptions, Sim, process};
use relaysim_format::protocol::{
    self, FORK_SERVER_ARGUMENT, Frame, LIST_ARGUMENT, PAUSABLE_RUN_ARGUMENT, RUN_ARGUMENT,
};
use relaysim_format::{Failure, FailureKind, RunRequest, RunResult, RunSpec, RunSummary, decode_json, encode_json};
use relaysim_guard::{self as guard, GuardOptions};
use std::mem::ManuallyDrop;
// Only the facade has this module, so an ineffective patch is a compile error.
#[allow(unused_imports)]
use tokio::__relaysim as _;
// Lets clippy check this module outside a shadow build.
#[cfg(relaysim_facade_sources)]
use relaysim_tokio as tokio;

const USAGE_EXIT_CODE: i32 = 2;

guard::register_entry_point!(dispatch_command);

fn dispatch_command(argument: &str) -> ! {
    match argument {
        // The shadow build recognizes the harness by this string, so it must not be folded into instructions.
        _ if argument == std::hint::black_box(LIST_ARGUMENT) => {
            // The first newline ends any partial line that a constructor printed.
            let names = relaysim_format::encode_json(&registry::list_test_names()).expect("names are strings");
            guard::write_stdout(&[b"\n", &names[..], b"\n"].concat());
            guard::exit(0)
        }
        RUN_ARGUMENT | PAUSABLE_RUN_ARGUMENT => {
            let request = read_request();
            guard::write_stdout(protocol::PREAMBLE.as_bytes());
            execute_request(request)
        }
        FORK_SERVER_ARGUMENT => {
            guard::write_stdout(protocol::PREAMBLE.as_bytes());
            guard::fork_repeatedly();
            execute_request(read_request())
        }
        _ => reject_usage(&format!("unknown argument {argument}; expected {LIST_ARGUMENT} or {RUN_ARGUMENT}")),
    }
}

fn read_request() -> RunRequest {
    let request = protocol::read_request(&mut guard::open_stdin());
    request.unwrap_or_else(|error| reject_usage(&format!("invalid request: {error}")))
}

fn reject_usage(message: &str) -> ! {
    eprintln!("{message}");
    guard::exit(USAGE_EXIT_CODE)
}

// Two copies could allocate differently on the side heap.
#[inline(never)]
fn execute_request(RunRequest { spec, hang_timeout, capture }: RunRequest) -> ! {
    let Some(test) = registry::find_test(&spec.test) else { report_unknown_test(&spec.test) };
    if !spec.shard_count.is_one() && (capture.pause_event_count.is_some() || capture.breakpoint.is_some()) {
        exit_with_summary(&RunSummary::from_usage_error("a run with several shards cannot pause".into()));
    }
    log_observer::install_observer(capture.log_filter.clone());
    capture::store_selection(capture);
    // Addresses on the side heap and padding bytes reach the stack of the code under test. Only the encoded `spec`
    // crosses over to the run's thread, so nothing else in the request or the environment can affect them.
    let encoded_spec = ManuallyDrop::new(encode_json(&spec).expect("the spec was decoded from JSON"));
    guard::restart_side_heap();
    let encoded_spec = encoded_spec.to_vec();
    let guard_options = GuardOptions {
        seed: spec.seed,
        memory_limit_bytes: test.memory_limit_mib << 20,
        hang_cpu_timeout: hang_timeout,
        environment: test.list_variables(),
        files: test.list_files(),
        static_table: Some(statics::read_table()),
        hooks: guard::Hooks {
            list_addresses: process::list_host_addresses,
            fill_entropy: process::fill_entropy,
            is_std_virtualized: process::is_std_virtualized,
            get_file_context: process::get_file_context,
            request_disk: process::request_disk,
            find_call_error: process::find_call_error,
            get_cpu_time_ns: process::get_cpu_time_ns,
            wait_for_disk: process::wait_for_disk,
            get_descriptor_limit: process::get_descriptor_limit,
            find_core_count: process::find_core_count,
            set_descriptor_limit: process::set_descriptor_limit,
            get_file_limit: process::get_file_limit,
            wait_for_signal_handler: relaysim_libc::wait_for_signal_handler,
            read_clocks: process::read_std_clocks,
            on_clock_read: relaysim_core::preemption_points::handle_clock_read,
            on_spin_hint: std::hint::spin_loop,
            manage_descriptor: relaysim_libc::manage_descriptor,
            manage_inotify: relaysim_libc::manage_inotify,
            with_host_name: |callback| _ = process::with_host_name(callback),
            sleep_thread: process::sleep_thread,
            raise_signal: relaysim_libc::raise_signal,
            manage_signals: relaysim_libc::manage_signals,
            run_exit_handlers: process::run_exit_handlers,
            can_wait_on_futex: process::can_suspend,
            wait_on_futex: process::wait_on_futex,
            wake_futex: process::wake_futex,
            is_killed: process::is_killed,
            abandon_dead_destructor: process::abandon_dead_destructor,
            exit_program: process::exit_program,
            get_process_index: process::get_process_index,
            on_output: log::append_output,
            get_progress: process::get_progress,
            is_simulator_busy: process::is_world_borrowed,
            on_failure: report_interrupted_run,
        },
    };
    let set_up = move |sim: &mut Sim| {
        panic_hook::install_hook();
        (test.set_up)(sim);
        panic_hook::share_current_hook();
    };
    relaysim_libc::install_std_backend(guard::register_allocator);
    process::detect_vector_extensions();
    if !spec.shard_count.is_one() {
        guard::enable_shared_state_detection();
    }
    // SAFETY: the flag is a static.
    #[expect(unsafe_code)]
    unsafe {
        guard::set_idle_flag(process::locate_idle_flag())
    };
    guard::enter(guard_options, move || {
        let run_options = guard::with_side_heap(|| create_run_options(&encoded_spec));
        finish_run(&relaysim_core::run(RunOptions { programs: test.programs, ..run_options }, set_up))
    })
}

fn create_run_options(encoded_spec: &[u8]) -> RunOptions {
    let RunSpec { seed, parameters, schedule, branch, shard_count, shard_assignment, is_probe, .. } =
        decode_json(encoded_spec).expect("the harness encoded the spec");
    let hooks = Hooks {
        #[allow(clippy::let_and_return, reason = "only a training run changes it")]
        create_observation: Some(|| {
            let observation = capture::create_observation();
            #[cfg(relaysim_instrumented)]
            let observation =
                relaysim_core::Observation { on_checkpoint: Some(training::handle_checkpoint), ..observation };
            observation
        }),
        publication_stack: Some(capture::get_publication_stack()),
        on_pause: Some(snapshot::serve_snapshot),
        on_start: Some(log_observer::enable_watched_events),
        on_finish: Some(|summary| finish_run(summary)),
        isolation: Some(&guard::ProcessIsolation),
        preemption_points: Some(relaysim_libc::install_preemption_points()),
        set_command_line: Some(guard::set_command_line),
        file_systems: Some(&guard::HostFileSystems),
        process_memory: Some(&guard::MemoryReclaimer),
        shared_state: (!shard_count.is_one()).then_some(&guard::SharedStateDetector),
        with_side_heap: Some(|body| guard::with_side_heap(body)),
        with_side_stack: Some(|body| guard::with_side_stack(body)),
        with_hidden_panics: Some(guard::with_hidden_panics),
        capture_backtrace: Some(guard::capture_whole_backtrace),
        can_suspend_stack: Some(guard::can_suspend_stack),
        heap_scanner: Some(relaysim_core::task::HeapScanner {
            get_heap_range: guard::get_heap_range,
            logs_blocks: guard::logs_blocks,
            count_moved_entries: guard::count_moved_entries,
            refresh_table_entries: guard::refresh_table_entries,
            find_first_pointer: guard::find_first_pointer,
            find_working_sets: guard::find_working_sets,
            prefetch_objects: guard::prefetch_objects,
            access_logger: guard::find_access_logger(report_access_sites),
        }),
    };
    let shards = (!shard_count.is_one()).then_some(ShardOptions {
        count: shard_count,
        assignment: shard_assignment,
        is_probe,
        runtime: &shards::ForkingRuntime,
    });
    RunOptions { seed, parameters, schedule, branch, shards, programs: &[], hooks }
}

/// Ends a run of the build that selects the instructions whose accesses are logged.
fn report_access_sites(site_indices: &[u32]) {
    guard::finish_run();
    output::write_frame(&Frame::Profile(&Vec::from_iter(site_indices.iter().flat_map(|index| index.to_le_bytes()))));
    exit_with_summary(&RunSummary::from_usage_error("this build only selects the instructions that log".into()))
}

fn finish_run(summary: &RunSummary) -> ! {
    guard::finish_run();
    if let RunResult::Failed(failure) = &summary.result {
        let mut failure = panic_hook::find_original_panic(*failure.clone());
        // A facade ends the run on the stack of its caller.
        if failure.kind == FailureKind::Unsupported && failure.backtrace.is_empty() {
            failure.backtrace = guard::capture_backtrace();
        }
        exit_with_summary(&RunSummary { result: failure.into(), ..summary.clone() })
    }
    exit_with_summary(summary)
}

#[expect(unsafe_code)]
fn report_interrupted_run(failure: Failure) -> ! {
    let failure = panic_hook::find_fatal_panic(&failure).map_or(failure, panic_hook::find_original_panic);
    // SAFETY: the process exits below, so the interrupted code never resumes. The watchdog waits until the world is
    // not borrowed, and an allocation fails before its container changes.
    exit_with_summary(&unsafe { process::summarize_interrupted_run(failure) })
}

/// The runner requests an unknown test to learn the missing layers, or the layout of coverage counters, without running a seed.
fn report_unknown_test(name: &str) -> ! {
    guard::enable_layers();
    #[cfg(relaysim_coverage)]
    llvm_profile::write_profile();
    let names = registry::list_test_names();
    let message = match names.iter().filter(|other| **other == name).count() {
        0 => format!("the build has no test `{name}`; its tests are: {}", names.join(", ")),
        count => format!("the build has {count} tests named `{name}`; give each its own name or module"),
    };
    exit_with_summary(&RunSummary::from_usage_error(message))
}

fn exit_with_summary(summary: &RunSummary) -> ! {
    log::flush_partial_lines();
    let missing_layers = guard::get_missing_layers();
    if !missing_layers.is_empty() {
        output::write_frame(&Frame::MissingLayers(missing_layers));
    }
    #[cfg(relaysim_instrumented)]
    llvm_profile::write_profile();
    #[cfg(relaysim_coverage)]
    let summary = &match summary.coverage_counts.is_empty() {
        true => RunSummary { coverage_counts: llvm_profile::read_counters(), ..summary.clone() },
        // The supervisor has added up the counters of the shards.
        false => summary.clone(),
    };
    output::write_summary(summary);
    guard::exit(0)
}
