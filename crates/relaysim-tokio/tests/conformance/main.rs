//! The facade's behaviour, compared with real tokio on Linux wherever one host and the real clock can show it.

use relaysim_core::{RunOptions, Sim};
use relaysim_model::{Failure, RunResult};
use relaysim_tokio as tokio;

/// The seeds of each simulated test. They vary the order of tasks that are runnable at one instant.
const SEEDS: std::ops::Range<u64> = 0..16;

/// Defines each test twice: on real tokio over loopback, and on the facade. `tokio` names the crate under test.
///
/// A loaded machine delays real timers, so these tests assert only lower bounds on time.
macro_rules! test_on_both {
    ($($tests:tt)*) => {
        mod on_real_tokio {
            use super::*;
            test_on_real_tokio!($($tests)*);
        }

        mod in_simulator {
            use super::*;
            test_in_simulator!($($tests)*);
        }
    };
}

/// Defines tests on real tokio. They need the overlay or a patched dependency, so `cargo-relaysim`'s end-to-end tests
/// run their simulated form, with another definition of this macro.
macro_rules! test_in_shadow_build {
    ($($tests:tt)*) => { test_on_real_tokio!($($tests)*); };
}

macro_rules! test_on_real_tokio {
    ($(async fn $name:ident() $body:block)*) => {$(
        #[test]
        fn $name() {
            use real as tokio;
            tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async $body);
        }
    )*};
}

/// Defines tests that each run as the only client of a simulation.
macro_rules! test_in_simulator {
    ($(async fn $name:ident() $body:block)*) => {$(
        #[test]
        fn $name() {
            use relaysim_tokio as tokio;
            crate::assert_seeds_pass(|sim| crate::add_infallible_client(sim, "client", async $body));
        }
    )*};
}

/// Defines each synchronous `main` twice: on real tokio, and as a process of a simulation.
macro_rules! test_main_on_both {
    ($(fn $name:ident() $body:block)*) => {
        mod main_on_real_tokio {
            use super::*;
            test_main_in_shadow_build!($(fn $name() $body)*);
        }

        mod main_in_simulator {
            use super::*;
            $(#[test]
            fn $name() {
                use relaysim_tokio as tokio;
                crate::assert_seeds_pass(|sim| crate::process::add_awaited_process(sim, || $body));
            })*
        }
    };
}

/// As `test_in_shadow_build`, for synchronous `main` functions.
macro_rules! test_main_in_shadow_build {
    ($(fn $name:ident() $body:block)*) => {$(
        #[test]
        fn $name() {
            #[allow(unused_imports)]
            use real as tokio;
            $body
        }
    )*};
}

mod descriptor;
mod ecosystem;
mod overlay;
mod preemption;
mod process;
mod quinn_udp;
mod races;
mod runtime;
mod runtime_context;
mod signatures;
mod std_async_fd;
mod std_descriptors;
mod std_files;
mod std_net;
mod std_options;
mod std_polling;
mod std_runtimes;
mod std_sockets;
mod std_threads;
mod std_wakes;
mod std_workers;
mod system;
mod task;
mod tcp;
mod tcp_network;
mod thread_switches;
mod threads;
mod time;
mod udp;
mod udp_network;

fn add_infallible_client(sim: &mut Sim, name: &str, future: impl Future<Output = ()> + 'static) {
    sim.add_client(name, async {
        future.await;
        Ok::<(), ()>(())
    });
}

fn assert_seeds_pass(set_up: impl Fn(&mut Sim)) {
    for seed in SEEDS {
        let summary = relaysim_core::run(RunOptions { seed, ..RunOptions::default() }, &set_up);
        assert_eq!(summary.result, RunResult::Passed, "seed {seed}");
    }
}

fn run_until_failure(future: impl Future<Output = ()> + 'static) -> Failure {
    match relaysim_core::run(RunOptions::default(), |sim| add_infallible_client(sim, "client", future)).result {
        RunResult::Failed(failure) => *failure,
        result => panic!("expected a failure, got {result:?}"),
    }
}
