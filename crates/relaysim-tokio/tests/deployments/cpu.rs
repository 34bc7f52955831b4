//! Cores, and the threads that costs keep busy.

use super::*;
use relaysim_core::{CpuCosts, consume_cpu, reach_marker};
use relaysim_model::EventKind;
use tokio::runtime::Builder;
use tokio::task::{JoinSet, spawn_blocking, yield_now};

/// Spawns `task_count` tasks, each of which has `poll_count` polls that cost `cost`. Returns the time until all have ended.
async fn time_tasks(task_count: usize, poll_count: usize, cost: Duration) -> Duration {
    let (mut tasks, start_time) = (JoinSet::new(), Instant::now());
    for _ in 0..task_count {
        tasks.spawn(async move {
            for _ in 0..poll_count {
                consume_cpu(cost);
                yield_now().await;
            }
        });
    }
    tasks.join_all().await;
    start_time.elapsed()
}

#[track_caller]
fn assert_near(duration: Duration, expected: Duration) {
    assert!(duration.abs_diff(expected) <= expected / 50, "{duration:?}, expected {expected:?}");
}

/// Returns the longest time that a `sleep` of 1 ms takes during `duration`.
async fn measure_latency(duration: Duration) -> Duration {
    let (end_time, mut latency) = (Instant::now() + duration, ms(0));
    while let start_time = Instant::now()
        && start_time < end_time
    {
        sleep(ms(1)).await;
        latency = latency.max(start_time.elapsed());
    }
    latency
}

#[test]
fn tasks_use_all_cores_and_one_task_uses_one() {
    for (core_count, task_count, expected_ms) in [(1, 8, 1600), (4, 8, 400), (8, 8, 200), (8, 1, 200), (8, 2, 200)] {
        for (poll_count, cost) in [(2000, Duration::from_micros(100)), (10, ms(20))] {
            let summary = run_seed(0, |sim| {
                sim.set_core_count("client", core_count);
                sim.add_client("client", async move {
                    assert_eq!(tokio::runtime::Handle::current().metrics().num_workers(), core_count);
                    assert_near(time_tasks(task_count, poll_count, cost).await, ms(expected_ms));
                    OK
                });
            });
            assert_eq!(summary.result, RunResult::Passed, "{task_count} tasks on {core_count} cores at {cost:?}");
        }
    }
}

#[test]
fn runtime_uses_only_its_own_threads() {
    let create_builders = || {
        let mut builders = [Builder::new_current_thread(), Builder::new_multi_thread(), Builder::new_multi_thread()];
        builders[1].worker_threads(2);
        builders
    };
    assert_seeds_pass(|sim| {
        sim.set_core_count("client", 4);
        sim.add_client("client", async move {
            let time_runtimes = move || {
                for (mut builder, expected_ms) in create_builders().into_iter().zip([1600, 800, 400]) {
                    let runtime = builder.enable_all().build().unwrap();
                    assert_near(runtime.block_on(time_tasks(8, 100, ms(2))), ms(expected_ms));
                }
            };
            spawn_blocking(time_runtimes).await.map_err(io::Error::from)
        });
    });
}

#[test]
fn work_on_a_worker_delays_its_runtime_and_work_on_a_blocking_thread_does_not() {
    for (core_count, is_blocking_call, is_delayed) in [(1, false, true), (2, false, false), (1, true, false)] {
        assert_seeds_pass(|sim| {
            sim.set_core_count("client", core_count);
            sim.add_client("client", async move {
                let latency = tokio::spawn(measure_latency(ms(300)));
                sleep(ms(10)).await;
                match is_blocking_call {
                    true => spawn_blocking(|| consume_cpu(ms(100))).await?,
                    false => tokio::spawn(async { consume_cpu(ms(100)) }).await?,
                }
                let latency = latency.await?;
                assert!(if is_delayed { latency >= ms(100) } else { latency <= ms(2) }, "{latency:?}");
                OK
            });
        });
    }
}

#[test]
fn result_of_a_task_or_a_blocking_call_follows_its_cost() {
    assert_seeds_pass(|sim| {
        sim.set_core_count("client", 4);
        sim.add_client("client", async {
            let start_time = Instant::now();
            spawn_blocking(|| consume_cpu(ms(100))).await?;
            tokio::spawn(async { consume_cpu(ms(50)) }).await?;
            assert_eq!(start_time.elapsed(), ms(150));
            OK
        });
    });
}

#[test]
fn busy_threads_share_what_the_background_load_leaves() {
    for (load, expected_ms) in [(0.0, 200), (0.5, 400), (0.9, 2000)] {
        assert_seeds_pass(|sim| {
            sim.set_core_count("client", 2);
            sim.set_background_load("client", load);
            sim.add_client("client", async move {
                let start_time = Instant::now();
                for call in [(); 4].map(|()| spawn_blocking(|| consume_cpu(ms(100)))) {
                    call.await?;
                }
                assert_near(start_time.elapsed(), ms(expected_ms));
                OK
            });
        });
    }
}

#[test]
fn no_task_of_an_overloaded_runtime_starves() {
    assert_seeds_pass(|sim| {
        sim.set_poll_cost("client", Duration::from_micros(100));
        sim.add_client("client", async {
            (0..100).for_each(|_| _ = tokio::spawn(time_tasks(1, usize::MAX, ms(0))));
            let latency = tokio::spawn(async { (sleep(ms(50)).await, measure_latency(ms(200)).await).1 }).await?;
            assert!((ms(10)..=ms(13)).contains(&latency), "{latency:?}");
            OK
        });
    });
}

#[test]
fn markers_and_log_messages_have_their_costs() {
    assert_seeds_pass(|sim| {
        sim.set_marker_cost("frame encoded", ms(30));
        sim.set_log_cost("handshake", ms(5));
        sim.add_client("client", async {
            let start_time = Instant::now();
            ["frame encoded", "other"].into_iter().for_each(reach_marker);
            ["a handshake", "other", "handshake done"]
                .into_iter()
                .for_each(relaysim_core::process::observe_log_message);
            yield_now().await;
            assert_eq!(start_time.elapsed(), ms(40));
            OK
        });
    });
}

#[test]
fn pause_of_a_busy_process_loses_no_task() {
    assert_seeds_pass(|sim| {
        sim.schedule_fault(ms(50), Fault::pause("client", ms(300)));
        sim.add_client("client", async {
            assert_near(time_tasks(20, 10, ms(1)).await, ms(500));
            OK
        });
    });
}

/// Returns the time that `count` datagrams of 1,024 bytes take from the client to its own address.
async fn time_datagrams(count: usize) -> io::Result<Duration> {
    let (socket, start_time) = (UdpSocket::bind("0.0.0.0:0").await?, Instant::now());
    for _ in 0..count {
        socket.send_to(&[0; 1024], "client:7000").await?;
        yield_now().await;
    }
    Ok(start_time.elapsed())
}

#[test]
fn socket_calls_cost_their_bytes() {
    assert_seeds_pass(|sim| {
        sim.set_cpu_costs("client", CpuCosts { socket_call: ms(1), socket_kib: ms(4), ..CpuCosts::ZERO });
        sim.add_client("client", async { time_datagrams(100).await.map(|duration| assert_near(duration, ms(500))) });
    });
}

#[test]
fn greatest_slowdown_applies_until_its_end() {
    assert_seeds_pass(|sim| {
        sim.schedule_fault(ms(0), Fault::slow_cpu("client", 2, secs(4)));
        sim.schedule_fault(secs(2), Fault::slow_cpu("client", 5, secs(2)));
        sim.add_client("client", async {
            for expected_ms in [200, 500, 100] {
                let end_time = Instant::now() + ms(2001);
                assert_near(time_tasks(1, 100, ms(1)).await, ms(expected_ms));
                tokio::time::sleep_until(end_time).await;
            }
            OK
        });
    });
}

#[test]
fn work_in_progress_speeds_up_at_the_end_of_a_slowdown() {
    assert_seeds_pass(|sim| {
        sim.schedule_fault(ms(50), Fault::slow_cpu("client", 1000, secs(10)));
        sim.add_client("client", async {
            assert_eq!(time_tasks(1, 1, ms(200)).await, ms(50) + secs(10) + ms(140));
            OK
        });
    });
}

#[test]
fn slow_host_without_costs_has_the_default_ones() {
    assert_seeds_pass(|sim| {
        sim.schedule_fault(ms(0), Fault::slow_cpu("client", 1000, secs(1)));
        sim.add_client("client", async {
            let CpuCosts { poll, socket_call, socket_kib, .. } = CpuCosts::default();
            assert_near(time_datagrams(100).await?, (poll + socket_call + socket_kib) * 100_000);
            sleep(secs(1)).await;
            time_datagrams(100).await.map(|duration| assert_eq!(duration, ms(0)))
        });
    });
}

#[test]
fn background_load_takes_bandwidth() {
    assert_seeds_pass(|sim| {
        sim.set_background_load("server", 0.75);
        sim.set_host_bandwidth("server", 4_000_000, 1 << 20);
        sim.add_host("server", || async {
            let socket = UdpSocket::bind("0.0.0.0:0").await?;
            sleep(ms(1)).await;
            for _ in 0..125 {
                // With its headers, it has 8,000 bits.
                socket.send_to(&[0; 972], "client:7000").await?;
            }
            pending::<io::Result<()>>().await
        });
        sim.add_client("client", async {
            let (socket, start_time) = (UdpSocket::bind("0.0.0.0:7000").await?, Instant::now());
            for _ in 0..125 {
                socket.recv(&mut [0; 972]).await?;
            }
            assert_near(start_time.elapsed(), secs(1));
            OK
        });
    });
}

#[test]
fn trace_names_the_task_that_has_delayed_another() {
    let summary = run_seed(0, |sim| {
        sim.add_client("client", async {
            let sleeper = tokio::spawn(sleep(ms(9)));
            tokio::spawn(async { (sleep(ms(4)).await, consume_cpu(ms(50))) });
            sleeper.await.map(|()| panic!("the end"))
        });
    });
    let events = summary.trace.final_records.iter().filter_map(|record| match record.decode()?.kind {
        EventKind::CpuWait { wait_us, task, busy_task } => Some(format!("{task} {wait_us} {busy_task}")),
        _ => None,
    });
    let events = Vec::from_iter(events);
    assert!(events.contains(&"0.1 45000 0.2".into()), "{events:?}");
}

#[test]
fn invalid_settings_are_usage_errors() {
    let cases: [(fn(&mut Sim), _); 5] = [
        (|sim| sim.schedule_fault(ms(0), Fault::slow_cpu("client", 0, ms(1))), "factor is 0"),
        (|sim| sim.set_core_count("client", 0), "core_count is 0"),
        (|sim| sim.set_background_load("client", 1.0), "the background load is 1"),
        (|sim| sim.set_background_load("client", f64::NAN), "the background load is NaN"),
        (|sim| sim.set_poll_cost("clinet", ms(1)), "clinet"),
    ];
    for (set_up, expected) in cases {
        let result = run_seed(0, |sim| (sim.add_client("client", async { OK }), set_up(sim)).1).result;
        assert!(matches!(&result, RunResult::UsageError(message) if message.contains(expected)), "{result:?}");
    }
}
