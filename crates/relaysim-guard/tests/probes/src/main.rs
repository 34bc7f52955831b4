//! A minimal harness. `guard-probes --relaysim-run` runs the probe that `PROBE` names, with the seed `SEED`.
//!
//! It prints the probe's output and result, or a last line with the failure as JSON. Built without `cfg(relaysim)`, it
//! runs the probe unguarded, as a control.

mod aes;
mod escapes;
mod leaks;
mod processor;
mod sha;
mod shared_state;

use relaysim_guard::{GuardOptions, Hooks};
use relaysim_model::ClockReading;
use std::env;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

static PROBE_NAME: std::sync::OnceLock<String> = std::sync::OnceLock::new();
static HAS_VIRTUAL_CLOCKS: AtomicBool = AtomicBool::new(false);
static HAS_HOST_ENTROPY: AtomicBool = AtomicBool::new(false);
/// The number of further watchdog checks that observe progress.
static REMAINING_PROGRESS: AtomicU64 = AtomicU64::new(0);
/// If this is 1, the next watchdog check stores the distance between its frame and that of a `with_side_heap` call.
static HANDLER_FRAME_DISTANCE: AtomicU64 = AtomicU64::new(0);
static CHECK_COUNT: AtomicU64 = AtomicU64::new(0);

const HOOKS: Hooks = Hooks {
    list_addresses: || vec![[10, 0, 0, 4].into()],
    fill_entropy: |buffer| {
        buffer.fill(7);
        HAS_HOST_ENTROPY.load(Relaxed)
    },
    on_clock_read: || {},
    on_spin_hint: || {},
    read_clocks: || {
        let reading = ClockReading { monotonic_ns: 5_000_000_006, boot_ns: 6_000_000_007, wall_ns: 7_000_000_008 };
        HAS_VIRTUAL_CLOCKS.load(Relaxed).then_some(reading)
    },
    get_process_index: || 0,
    manage_descriptor: |_, _| None,
    manage_inotify: |_| Ok(0),
    is_std_virtualized: || false,
    get_descriptor_limit: || None,
    find_core_count: || None,
    set_descriptor_limit: |_| (),
    get_file_limit: || None,
    wait_for_signal_handler: || (),
    sleep_thread: |_| None,
    raise_signal: |_| false,
    manage_signals: |_, _| None,
    run_exit_handlers: || (),
    can_wait_on_futex: || false,
    wait_on_futex: |_, _, _, _| unreachable!("a probe has one thread"),
    wake_futex: |_, _| 0,
    is_killed: || false,
    abandon_dead_destructor: || {},
    exit_program: |_| false,
    get_file_context: || None,
    request_disk: |_| unreachable!("no disk is impaired"),
    find_call_error: |_| None,
    get_cpu_time_ns: || 0,
    wait_for_disk: |_| unreachable!("no disk is impaired"),
    with_host_name: |callback| callback("edge-3"),
    on_output: |_, bytes| relaysim_guard::write_stdout(&std::hint::black_box(bytes.to_vec())),
    get_progress: || {
        CHECK_COUNT.fetch_add(1, Relaxed);
        if HANDLER_FRAME_DISTANCE.load(Relaxed) == 1 {
            let get_frame_address = || std::ptr::from_mut(std::hint::black_box(&mut 0_u64)).addr() as u64;
            let distance = get_frame_address().abs_diff(relaysim_guard::with_side_heap(get_frame_address));
            HANDLER_FRAME_DISTANCE.store(distance, Relaxed);
        }
        REMAINING_PROGRESS.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).unwrap_or(0)
    },
    is_simulator_busy: || false,
    on_failure: |failure| {
        relaysim_guard::write_stdout(format!("\n{}", serde_json::to_string(&failure).unwrap()).as_bytes());
        relaysim_guard::exit(1)
    },
};

#[cfg(relaysim)]
relaysim_guard::register_entry_point!(run_harness);

fn run_harness(_argument: &str) -> ! {
    let name = PROBE_NAME.get_or_init(|| env::var("PROBE").unwrap());
    let run_probe = || match leaks::observe_leak(name) {
        Some(value) => print!("{value}"),
        None if name.starts_with("shared_state") => print!("{}", shared_state::run_probe(name)),
        None => escapes::attempt_escape(name),
    };
    if !cfg!(relaysim) {
        run_probe();
        std::process::exit(0);
    }
    if name.starts_with("shared_state") {
        relaysim_guard::enable_shared_state_detection();
    }
    let options = GuardOptions {
        seed: env::var("SEED").unwrap().parse().unwrap(),
        memory_limit_bytes: 64 << 20,
        hang_cpu_timeout: Duration::from_millis(if name.starts_with("loop") { 200 } else { 60_000 }),
        environment: vec![("DECLARED".into(), "1".into())],
        files: vec![("config/input.txt".into(), b"declared")],
        static_table: None,
        hooks: HOOKS,
    };
    relaysim_guard::enter(options, run_probe)
}

fn main() {
    run_harness("")
}
