//! How often the seeded order produces the faulty order of a race, alone and beside busy tasks.

use futures_util::{StreamExt, stream::FuturesUnordered};
use relaysim_core::{FaultProfile, RunOptions, Sim, reach_marker, task::offer_preemption};
use relaysim_model::{Fault, RunResult, Trigger};
use relaysim_tokio as tokio;
use std::future::pending;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const MILLISECOND: Duration = Duration::from_millis(1);
const TRIAL_COUNT: u32 = 400;

#[derive(Clone, Copy, Debug)]
enum Race {
    /// Three timers fire in the order A, B, C.
    ThreeTimers,
    /// A message from one timer passes this many tasks before the task of another timer runs.
    Chain(i32),
    /// Both of two tasks read before either writes, with a lock around each step.
    CheckThenAct,
}

/// Each race, and the lowest acceptable probability of its faulty order.
const RACES: [(Race, f64); 4] =
    [(Race::ThreeTimers, 0.11), (Race::Chain(1), 0.18), (Race::Chain(3), 0.03), (Race::CheckThenAct, 0.03)];

/// Stands for an uncontended lock of tokio, which has the hook only in the shadow build.
async fn take_locks(count: usize) {
    for _ in 0..count {
        std::future::poll_fn(|_| offer_preemption()).await;
    }
}

/// Returns whether the faulty order occurred.
async fn run_trial(race: Race) -> bool {
    let (order, deadline) = (Arc::new(Mutex::new(String::new())), Instant::now());
    let create_step = |name| {
        let order = order.clone();
        move || order.lock().unwrap().push(name)
    };
    let spawn_timer = |name| {
        let step = create_step(name);
        tokio::spawn(async move { (sleep_until(deadline).await, step()) });
    };
    let faulty_order = match race {
        Race::ThreeTimers => {
            "CAB".chars().for_each(spawn_timer);
            "ABC"
        }
        Race::Chain(hop_count) => {
            let forward = |task: tokio::task::JoinHandle<()>, _| tokio::spawn(async { task.await.unwrap() });
            let (task, step) = ((1..hop_count).fold(tokio::spawn(sleep_until(deadline)), forward), create_step('A'));
            tokio::spawn(async move { task.await.map(|()| step()) });
            spawn_timer('B');
            "AB"
        }
        Race::CheckThenAct => {
            for steps in [['R', 'W']; 2].map(|names| names.map(create_step)) {
                tokio::spawn(async move {
                    sleep_until(deadline).await;
                    for step in steps {
                        step();
                        take_locks(1).await;
                    }
                });
            }
            "RRWW"
        }
    };
    sleep(MILLISECOND).await;
    *order.lock().unwrap() == faulty_order
}

fn spawn_busy_tasks(task_count: usize) {
    for _ in 0..task_count {
        tokio::spawn(async {
            loop {
                sleep(Duration::ZERO).await;
            }
        });
    }
}

/// Runs one trial of each race per seed, and returns the fraction of seeds with each faulty order.
fn measure_race_rates(own_task_count: usize, other_task_count: usize) -> [f64; 4] {
    let mut rates = [0.0; 4];
    for seed in 0..TRIAL_COUNT.into() {
        let summary = relaysim_core::run(RunOptions { seed, ..RunOptions::default() }, |sim| {
            sim.add_host("other", move || (spawn_busy_tasks(other_task_count), pending::<Result<(), ()>>()).1);
            crate::add_infallible_client(sim, "client", async move {
                spawn_busy_tasks(own_task_count);
                for (race, _) in RACES {
                    run_trial(race).await.then(|| reach_marker(&format!("{race:?}")));
                }
            });
        });
        assert_eq!(summary.result, RunResult::Passed);
        for (rate, (race, _)) in rates.iter_mut().zip(RACES) {
            *rate += f64::from(summary.markers.contains_key(&format!("{race:?}"))) / f64::from(TRIAL_COUNT);
        }
    }
    rates
}

#[test]
fn busy_tasks_make_no_race_rarer() {
    let quiet_rates = measure_race_rates(0, 0);
    assert_eq!(measure_race_rates(0, 100), quiet_rates);
    for rates in [quiet_rates, measure_race_rates(500, 0)] {
        assert!(rates.iter().zip(RACES).all(|(rate, (_, minimum))| *rate >= minimum), "{rates:?}");
    }
}

#[test]
fn process_never_ends_during_a_preempted_poll() {
    let spawn_preemptible_tasks = |sender: tokio::sync::mpsc::Sender<()>| {
        for sender in vec![sender; 20] {
            tokio::spawn(async move {
                take_locks(20).await;
                reach_marker("locked");
                (pending::<()>().await, sender)
            });
        }
    };
    for has_restart in [false, true] {
        crate::assert_seeds_pass(|sim| {
            let (sender, mut receiver) = tokio::sync::mpsc::channel(1);
            let mut sender = Some(sender);
            sim.add_host("server", move || {
                sender.take().map(spawn_preemptible_tasks);
                async move {
                    if has_restart {
                        pending().await
                    } else {
                        tokio::task::yield_now().await
                    }
                    take_locks(20).await;
                    Ok::<(), ()>(())
                }
            });
            if has_restart {
                sim.schedule_fault_after(
                    Trigger::marker("locked"),
                    Duration::ZERO,
                    Fault::restart("server", MILLISECOND),
                );
            }
            // A future whose poll was never finished would leak its sender.
            crate::add_infallible_client(sim, "client", async move { assert_eq!(receiver.recv().await, None) });
        });
    }
}

#[test]
fn trigger_without_a_fault_does_not_change_the_task_order() {
    let set_up = |sim: &mut Sim| {
        sim.add_host("server", || async {
            for _ in 0..200 {
                sleep(9 * MILLISECOND).await;
                for _ in 0..8 {
                    tokio::spawn(async { (take_locks(1).await, reach_marker("accepted"), take_locks(1).await) });
                }
            }
            Ok::<(), ()>(())
        });
        crate::add_infallible_client(sim, "client", async { sleep(2000 * MILLISECOND).await });
        let profile = FaultProfile::new("server").window(Duration::ZERO..=2000 * MILLISECOND);
        sim.generate_faults(profile.trigger(Trigger::marker("accepted").occurrence(3)));
    };
    for seed in 0..200 {
        let original = relaysim_core::run(RunOptions { seed, ..RunOptions::default() }, set_up);
        let options = RunOptions { seed, schedule: Some(original.schedule), ..RunOptions::default() };
        assert_eq!(original.result, RunResult::Passed);
        assert_eq!(relaysim_core::run(options, set_up).trace_hash, original.trace_hash, "seed {seed}");
    }
}

#[test]
fn preempted_poll_does_not_resume_before_a_fault_without_delay() {
    let faults = [Fault::restart, Fault::power_loss, Fault::stop, Fault::pause];
    for (seed, create_fault) in (0..100).flat_map(|seed| faults.map(|fault| (seed, fault))) {
        let summary = relaysim_core::run(RunOptions { seed, ..RunOptions::default() }, |sim| {
            let (sender, mut receiver) = tokio::sync::mpsc::channel::<()>(1);
            let mut senders = vec![sender; 8];
            sim.add_host("server", move || {
                let crash_point = Arc::new(std::sync::OnceLock::new());
                for (sender, crash_point) in senders.drain(..).zip(std::iter::repeat(crash_point)) {
                    tokio::spawn(async move {
                        take_locks(1).await;
                        reach_marker(if crash_point.set(()).is_ok() { "crash point" } else { "late poll" });
                        take_locks(2).await;
                        reach_marker("end of poll");
                        (pending::<()>().await, sender)
                    });
                }
                pending::<Result<(), ()>>()
            });
            sim.schedule_fault_after(
                Trigger::marker("crash point"),
                Duration::ZERO,
                create_fault("server", 10 * MILLISECOND),
            );
            sim.schedule_fault(5 * MILLISECOND, Fault::restart("server", MILLISECOND));
            crate::add_infallible_client(sim, "client", async move { assert_eq!(receiver.recv().await, None) });
        });
        assert_eq!((summary.result, summary.markers["end of poll"]), (RunResult::Passed, 1), "seed {seed}");
        assert!(!summary.markers.contains_key("late poll"), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "KNOWN BUG branch-of-a-cancelled-poll:")]
fn other_branch_of_a_preempted_poll_does_not_run_before_a_kill_without_delay() {
    let has_late_branch = |seed| {
        let summary = relaysim_core::run(RunOptions { seed, ..RunOptions::default() }, |sim| {
            let crash_point = Arc::new(std::sync::OnceLock::new());
            sim.add_host("server", move || {
                for crash_point in vec![crash_point.clone(); if crash_point.get().is_none() { 8 } else { 0 }] {
                    tokio::spawn(futures_util::future::join(take_locks(1), async move {
                        reach_marker(if crash_point.set(()).is_ok() { "crash point" } else { "late branch" });
                    }));
                }
                pending::<Result<(), ()>>()
            });
            let fault = Fault::restart("server", MILLISECOND);
            sim.schedule_fault_after(Trigger::marker("crash point"), Duration::ZERO, fault);
            crate::add_infallible_client(sim, "client", async { sleep(5 * MILLISECOND).await });
        });
        assert_eq!(summary.result, RunResult::Passed);
        summary.markers.contains_key("late branch")
    };
    assert!(!(0..100).any(has_late_branch), "KNOWN BUG branch-of-a-cancelled-poll: it ran after the crash point");
}

#[test]
fn host_restarts_while_its_closure_blocks() {
    crate::assert_seeds_pass(|sim| {
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let mut start_count = 0;
        sim.add_host("server", move || {
            start_count += 1;
            relaysim_core::task::block_on(sleep(100 * MILLISECOND));
            sender.send(start_count).unwrap();
            pending::<Result<(), ()>>()
        });
        sim.schedule_fault(50 * MILLISECOND, Fault::restart("server", MILLISECOND));
        crate::add_infallible_client(sim, "client", async move { assert_eq!(receiver.recv().await, Some(2)) });
    });
}

fn add_timer_client(sim: &mut Sim, delays_ms: [u32; 4], expected_order: [usize; 4]) {
    crate::add_infallible_client(sim, "client", async move {
        let create_timer = |index| async move { (sleep(MILLISECOND * delays_ms[index]).await, index).1 };
        assert_eq!(FuturesUnordered::from_iter((0..4).map(create_timer)).collect::<Vec<_>>().await, expected_order);
    });
}

#[test]
fn timers_of_one_task_fire_by_deadline_and_then_in_order_of_creation() {
    for delay_ms in [2, 100, 10_000] {
        crate::assert_seeds_pass(|sim| add_timer_client(sim, [delay_ms; 4], [0, 1, 2, 3]));
    }
    crate::assert_seeds_pass(|sim| {
        add_timer_client(sim, [30, 10, 40, 20], [1, 3, 0, 2]);
        sim.schedule_fault(5 * MILLISECOND, Fault::pause("client", 100 * MILLISECOND));
    });
}
