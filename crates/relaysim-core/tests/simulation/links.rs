use crate::scenario::*;
use relaysim_core::time::get_monotonic_ns;
use relaysim_core::{FaultProfile, Link, RunOptions, Sim, run};
use relaysim_model::{DropReason, Fault, FaultSchedule, FaultType, RunSummary};
use std::cell::RefCell;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

const PACKET_COUNT: usize = 1000;

/// Sends one packet per tick. Returns the send time and the delay of each received packet, in nanoseconds.
fn send_stream(options: RunOptions, configure: impl FnOnce(&mut Sim)) -> (RunSummary, Vec<(u64, u64)>) {
    let received = Rc::new(RefCell::new(Vec::new()));
    let log = received.clone();
    let summary = run(options, |sim| {
        sim.add_client("receiver", async {
            relaysim_core::task::spawn(async move {
                let socket = bind_socket();
                while let Ok(payload) = receive_datagram(&socket).await {
                    let sent_ns = u64::from_le_bytes(payload.try_into().unwrap());
                    // A suspend or a clock drift can put this host's clock behind the sender's.
                    log.borrow_mut().push((sent_ns, get_monotonic_ns().wrapping_sub(sent_ns)));
                }
            });
            sleep(ms(2000)).await;
            OK
        });
        sim.add_client("sender", async {
            let socket = bind_socket();
            for _ in 0..PACKET_COUNT {
                socket.try_send(&get_monotonic_ns().to_le_bytes(), Some(get_address(0)))?;
                sleep(ms(0)).await;
            }
            OK
        });
        sim.set_timeout(ms(2100));
        configure(sim);
    });
    assert_passed(&summary);
    (summary, received.take())
}

fn send_over_link(link: Link) -> Vec<(u64, u64)> {
    let configure = |sim: &mut Sim| {
        sim.set_link("*", "*", Link::new().loss(1.0));
        sim.set_link("rec*", "sende?", link);
    };
    send_stream(RunOptions::default(), configure).1
}

#[test]
fn latency_is_constant_per_pair() {
    let received = send_over_link(Link::new().latency(ms(10)..=ms(40)));
    assert_eq!(received.len(), PACKET_COUNT);
    assert!((10_000_000..=40_000_000).contains(&received[0].1));
    assert!(received.iter().all(|&(_, delay_ns)| delay_ns == received[0].1));
}

#[test]
fn short_latency_refines_the_resolution() {
    let latency = Duration::from_micros(200);
    assert_eq!(send_over_link(Link::new().latency(latency..=latency))[0].1, 200_000);
}

#[test]
fn latency_is_rounded_up_to_the_selected_resolution() {
    let latency = Duration::from_micros(1250);
    for (resolution_us, expected_delay_ns) in [(1000, 2_000_000), (100, 1_300_000), (1, 1_250_000)] {
        let (_, received) = send_stream(RunOptions::default(), |sim| {
            sim.set_link("*", "*", Link::new().latency(latency..=latency));
            sim.set_resolution(Duration::from_micros(resolution_us));
        });
        assert_eq!(received[0].1, expected_delay_ns);
    }
}

#[test]
fn loss_reordering_and_duplication_follow_their_probabilities() {
    assert!((750..850).contains(&send_over_link(Link::new().loss(0.2)).len()));
    assert!((1150..1250).contains(&send_over_link(Link::new().duplicate(0.2)).len()));
    let reordered = send_over_link(Link::new().reorder(0.2, ms(60)));
    assert!(reordered.len() == PACKET_COUNT && !reordered.is_sorted());
    assert!((150..250).contains(&reordered.iter().filter(|&&(_, delay_ns)| delay_ns > 1_000_000).count()));
}

#[test]
fn overlapping_faults_end_independently() {
    let loss: fn(Duration) -> Fault = |duration| Fault::loss("receiver", 1.0, duration);
    let isolate: fn(Duration) -> Fault = |duration| Fault::isolate("receiver", duration);
    for (create_fault, reason) in [(loss, DropReason::FaultLoss), (isolate, DropReason::Isolated)] {
        let (summary, received) = send_stream(RunOptions::default(), |sim| {
            sim.schedule_fault(ms(100), create_fault(ms(300)));
            sim.schedule_fault(ms(200), create_fault(ms(50)));
            sim.schedule_fault(ms(9000), create_fault(ms(50)));
        });
        assert_eq!((count_drops(&summary, reason), received.len(), summary.unfired_fault_count), (300, 700, 1));
    }
}

#[test]
fn saved_schedule_gives_the_same_hash() {
    let all_types = FaultProfile::new("*").window(ms(0)..=ms(1050));
    // Only these types slow a monotonic clock, and so need a longer timeout for the receiver's sleep.
    let nominal_clocks = all_types.clone().except([FaultType::Suspend, FaultType::ClockDrift]);
    for (profile, timeout) in [(nominal_clocks, ms(2100)), (all_types, ms(2100 + 1050))] {
        for seed in 0..10 {
            let configure = |sim: &mut Sim| {
                sim.set_timeout(timeout);
                sim.generate_faults(profile.clone());
            };
            let run_with = |schedule| send_stream(RunOptions { seed, schedule, ..RunOptions::default() }, configure).0;
            let original = run_with(None);
            assert_eq!(run_with(Some(original.schedule.clone())), original);
            assert_ne!(run_with(Some(FaultSchedule::default())).trace_hash, original.trace_hash);
        }
    }
}

#[test]
fn payload_bytes_feed_the_hash() {
    let send_byte =
        |byte| run_client(0, async move { bind_socket().try_send(&[byte], Some(get_address(0))).map(drop) });
    assert_ne!(send_byte(0).trace_hash, send_byte(1).trace_hash);
}

#[test]
fn unread_socket_drops_past_its_buffer() {
    let summary = run_seed(0, |sim| {
        sim.add_host("receiver", || async {
            let _socket = bind_socket();
            pending::<()>().await;
            OK
        });
        sim.add_client("sender", async {
            let socket = bind_socket();
            for _ in 0..500 {
                socket.try_send(&[0; 1280], Some(get_address(0)))?;
            }
            sleep(ms(10)).await;
            OK
        });
    });
    assert_eq!((summary.counters.delivery_count, count_drops(&summary, DropReason::ReceiveBufferFull)), (104, 396));
}
