use crate::scenario::*;
use relaysim_core::process::read_std_clocks;
use relaysim_core::task::{Cancelled, spawn};
use relaysim_core::time::get_monotonic_ns;
use relaysim_model::{DropReason, EventKind, Fault, RunResult, RunSummary};
use std::future::pending;
use std::time::Duration;

const HOUR_MS: i64 = 3_600_000;

/// Sleeps for 10 s under `faults`, which start at 1 s. Returns the elapsed virtual, monotonic and wall milliseconds.
fn measure_sleep(faults: &[Fault]) -> [i64; 3] {
    let (sender, receiver) = std::sync::mpsc::channel();
    let summary = run_seed(0, |sim| {
        sim.virtualize_std_clocks();
        sim.add_host("other", pending::<std::io::Result<()>>);
        sim.add_client("client", async move {
            let start = read_std_clocks().unwrap();
            sleep(ms(10_000)).await;
            sender.send((start, read_std_clocks().unwrap()))
        });
        faults.iter().for_each(|fault| sim.schedule_fault(ms(1_000), fault.clone()));
    });
    assert_passed(&summary);
    let (start, end) = receiver.recv().unwrap();
    [summary.end_time_ns, end.monotonic_ns - start.monotonic_ns, end.wall_ns.wrapping_sub(start.wall_ns)]
        .map(|elapsed_ns| elapsed_ns as i64 / 1_000_000)
}

#[test]
fn clock_set_changes_only_the_wall_clock() {
    let hour = ms(HOUR_MS as u64);
    assert_eq!(measure_sleep(&[Fault::clock_forward("client", hour, hour)]), [10_001, 10_001, 10_001 + HOUR_MS]);
    assert_eq!(measure_sleep(&[Fault::clock_backward("client", hour, hour)]), [10_001, 10_001, 10_001 - HOUR_MS]);
    assert_eq!(measure_sleep(&[Fault::clock_backward("client", hour, ms(1))]), [10_001; 3]);
}

#[test]
fn clock_can_be_set_back_to_1971() {
    let offset_ms = 56 * 365 * 24 * HOUR_MS;
    let fault = Fault::clock_backward("client", ms(offset_ms as u64), ms(20_000));
    assert_eq!(measure_sleep(&[fault]), [10_001, 10_001, 10_001 - offset_ms]);
}

#[test]
fn clock_set_wakes_no_task_and_records_no_resume() {
    let summary = run_seed(0, |sim| {
        sim.add_client("client", async {
            sleep(ms(100)).await;
            OK
        });
        sim.schedule_fault(ms(10), Fault::clock_forward("client", ms(HOUR_MS as u64), ms(10)));
    });
    assert_eq!(summary.counters.poll_count, 2);
    let events = summary.trace.final_records.iter().map(|record| record.decode().unwrap().kind);
    let clock_events = events.filter(|event| {
        matches!(event, EventKind::ClockSet { .. } | EventKind::HostResume {} | EventKind::ProcessResume {})
    });
    let expected = [HOUR_MS, -HOUR_MS].map(|step_ms| EventKind::ClockSet { step_ns: step_ms * 1_000_000 });
    assert_eq!(Vec::from_iter(clock_events), expected);
}

#[test]
fn pause_advances_both_clocks_and_fires_timers_on_resume() {
    assert_eq!(measure_sleep(&[Fault::pause("client", ms(30_000))]), [31_000; 3]);
}

#[test]
fn suspend_stops_the_monotonic_clock_and_its_timers() {
    assert_eq!(measure_sleep(&[Fault::suspend("client", ms(30_000))]), [40_001, 10_001, 40_001]);
    assert_eq!(measure_sleep(&[Fault::suspend("client", ms(2_000))]), [12_001, 10_001, 12_001]);
}

#[test]
fn drift_moves_pending_timers() {
    assert_eq!(measure_sleep(&[Fault::clock_drift("client", 500_000, ms(60_000))]), [7_001, 10_001, 10_001]);
    assert_eq!(measure_sleep(&[Fault::clock_drift("client", -500_000, ms(60_000))]), [19_001, 10_000, 10_000]);
    assert_eq!(measure_sleep(&[Fault::clock_drift("client", -500_000, ms(12_000))]), [16_001, 10_001, 10_001]);
}

#[test]
fn overlapping_faults_end_independently() {
    let faults = [2_000, 5_000].map(|duration_ms| Fault::suspend("client", ms(duration_ms)));
    assert_eq!(measure_sleep(&faults), [15_001, 10_001, 15_001]);
    assert_eq!(measure_sleep(&[faults[1].clone(), Fault::pause("client", ms(30_000))]), [31_000, 26_000, 31_000]);
}

#[test]
fn clock_faults_affect_one_host() {
    let faults = [
        Fault::suspend("other", ms(2_000)),
        Fault::clock_drift("other", 1_000, ms(60_000)),
        Fault::clock_forward("other", ms(5_000), ms(60_000)),
    ];
    assert_eq!(measure_sleep(&faults), [10_001; 3]);
}

#[test]
fn paused_host_queues_datagrams_and_suspended_host_loses_them() {
    for (fault, expected_payload, expected_drop_count) in
        [(Fault::pause("receiver", ms(500)), b"a", 0), (Fault::suspend("receiver", ms(500)), b"b", 1)]
    {
        let summary = run_seed(0, |sim| {
            sim.add_client("receiver", async move {
                assert_eq!(receive_datagram(&bind_socket()).await?, expected_payload);
                OK
            });
            sim.add_host("sender", || async {
                for (delay_ms, payload) in [(100, b"a"), (1_000, b"b")] {
                    sleep(ms(delay_ms)).await;
                    bind_socket().try_send(payload, Some(get_address(0)))?;
                }
                OK
            });
            sim.schedule_fault(ms(10), fault);
        });
        assert_passed(&summary);
        assert!(summary.end_time_ns >= 510_000_000);
        assert_eq!(count_drops(&summary, DropReason::HostDown), expected_drop_count);
    }
}

#[test]
fn abort_during_a_pause_takes_effect_on_resume() {
    let (sender, receiver) = std::sync::mpsc::channel();
    assert_passed(&run_seed(0, |sim| {
        sim.add_client("paused", async move {
            let task = spawn(pending::<()>());
            sender.send(task.abort_handle()).unwrap();
            assert_eq!(task.await, Err(Cancelled));
            OK
        });
        sim.add_client("aborter", async move {
            sleep(ms(20)).await;
            receiver.try_recv().map(|task| task.abort())
        });
        sim.schedule_fault(ms(10), Fault::pause("paused", ms(100)));
    }));
}

#[test]
fn invalid_host_faults_are_usage_errors() {
    for (fault, expected) in [
        (Fault::clock_drift("client", -1_000_000, ms(1)), "ppm -1000000 is not between"),
        (Fault::clock_forward("client", std::time::Duration::MAX, ms(1)), "limit of 292 years"),
        (Fault::power_loss("client", ms(1)), "is a client"),
        (Fault::stop("client", ms(1)), "is a client"),
    ] {
        let summary = run_seed(0, |sim| {
            sim.add_client("client", async { OK });
            sim.schedule_fault(ms(1), fault);
        });
        assert!(matches!(&summary.result, RunResult::UsageError(message) if message.contains(expected)), "{expected}");
    }
}

#[test]
fn idle_hosts_cause_no_event_after_their_start() {
    let count_events = |idle_host_count: u64, sleep_count: u64| {
        let summary = run_seed(0, |sim| {
            (0..idle_host_count).for_each(|index| sim.add_host(format!("idle-{index}"), pending::<Result<(), ()>>));
            sim.add_client("client", async move {
                for _ in 0..sleep_count {
                    sleep(ms(10)).await;
                }
                OK
            });
        });
        assert_passed(&summary);
        summary.counters.event_count
    };
    assert_eq!(count_events(10_000, 1_000) - count_events(10_000, 1), count_events(0, 1_000) - count_events(0, 1));
}

proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..Default::default()
    })]
    #[test]
    fn timer_fires_within_one_tick_of_its_deadline_under_any_drifts(
        drifts in proptest::collection::vec((0..300u64, -500_000..=500_000, 0..200u64), 0..8),
        delays_ms in proptest::collection::vec(0..100u64, 1..8),
    ) {
        assert_passed(&run_seed(0, |sim| {
            sim.add_client("client", async move {
                for delay_ms in delays_ms {
                    let deadline_ns = get_monotonic_ns() + delay_ms * 1_000_000;
                    sleep(ms(delay_ms)).await;
                    assert!((deadline_ns + 1..=deadline_ns + 1_500_000).contains(&get_monotonic_ns()));
                }
                OK
            });
            for (start_ms, ppm, duration_ms) in drifts {
                sim.schedule_fault(ms(start_ms), Fault::clock_drift("client", ppm, ms(duration_ms)));
            }
        }));
    }
}

#[test]
fn wall_clock_starts_at_the_value_of_the_test() {
    let run_from = |start| {
        run_seed(0, |sim| {
            sim.virtualize_std_clocks();
            sim.set_wall_clock(start);
            sim.add_client("client", async {
                sleep(ms(9)).await;
                assert_eq!(relaysim_core::process::read_std_clocks().unwrap().wall_ns, 15_000_000);
                OK
            });
        })
    };
    assert_passed(&run_from(std::time::UNIX_EPOCH + ms(5)));
    assert!(matches!(run_from(std::time::UNIX_EPOCH - ms(5)).result, relaysim_model::RunResult::UsageError(_)));
}

#[test]
fn wall_clock_advances_while_a_host_has_no_process_or_power() {
    let (sender, start_times_ns) = std::sync::mpsc::channel();
    assert_passed(&run_seed(0, |sim| {
        sim.virtualize_std_clocks();
        sim.add_host("server", move || std::future::ready(sender.send(read_std_clocks().unwrap().wall_ns)));
        sim.schedule_fault(ms(1000), Fault::power_loss("server", ms(10_000)));
        sim.add_client("client", async {
            sleep(ms(20_000)).await;
            OK
        });
    }));
    let start_times_ns = Vec::from_iter(start_times_ns.try_iter());
    assert_eq!(start_times_ns[1] - start_times_ns[0], 11_000_000_000);
}

/// Returns the run of a client that fails if 32 bits of its clock, in units of `unit_ns`, decrease within 10 seconds.
fn run_truncating_client(seed: u64, unit_ns: u64, is_signed: bool, uptime: Option<Duration>) -> RunSummary {
    let read_counter = move || (get_monotonic_ns() / unit_ns) as u32 ^ u32::from(is_signed) << 31;
    run_seed(seed, |sim| {
        sim.virtualize_std_clocks();
        uptime.inspect(|&uptime| sim.set_uptime(uptime));
        let start_counter = read_counter();
        sim.add_client("client", async move {
            sleep(ms(10_000)).await;
            if read_counter() > start_counter { Ok(()) } else { Err("the counter wrapped") }
        });
    })
}

#[test]
fn drawn_uptime_often_precedes_a_wrap() {
    for (unit_ns, is_signed) in [(1_000_000, true), (1_000_000, false), (1000, true), (1000, false)] {
        let results = (0..200).map(|seed| run_truncating_client(seed, unit_ns, is_signed, None).result);
        let failure_count = results.filter(|result| *result != RunResult::Passed).count();
        assert!((3..100).contains(&failure_count), "{failure_count} with unit_ns {unit_ns}, is_signed {is_signed}");
    }
}

#[test]
fn failure_names_the_wrap_of_an_explicit_uptime() {
    let summary = run_truncating_client(0, 1_000_000, false, Some(ms((1 << 32) - 2500)));
    let expected_note = "CLOCK_MONOTONIC as u32 milliseconds wrapped at 2.500s; see Sim::set_uptime";
    assert_eq!(get_failure(&summary).notes, [expected_note]);
    assert_passed(&run_truncating_client(0, 1_000_000, false, Some(Duration::ZERO)));
}
