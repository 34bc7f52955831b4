//! Compares the three queues of a path, under overlapping faults, with a model in continuous time.

use super::*;
use proptest::prelude::*;
use std::collections::VecDeque;
use std::ops::Range;

const LATENCY_MS: u64 = 5;
const END_MS: u64 = 250;
const ROUNDING_ERROR: f64 = 1e-6;
const HEADER_SIZE: usize = 28;

/// Bytes per millisecond, and the size of the queue.
type Limit = (u64, u32);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Effect {
    /// The index of the queue: 0 for the sender, and 2 for the receiver.
    Bandwidth(usize, Limit),
    Link(Option<Limit>),
    IsolateSender,
    Partition,
}

#[derive(Clone, Debug)]
struct Case {
    /// Of the sender, the link and the receiver.
    limits: [Option<Limit>; 3],
    /// In order of their start. No two have a start or an end in the same millisecond.
    faults: Vec<(Range<u64>, Effect)>,
    /// The millisecond and the size on the wire of each datagram, in order.
    datagrams: Vec<(u64, usize)>,
}

/// The index and the unsent bytes of each datagram.
#[derive(Default)]
struct ModelQueue {
    datagrams: VecDeque<(u8, f64)>,
    time_ms: f64,
}

/// Datagrams with the times at which they pass one point of the path.
type Passages = Vec<(u8, f64)>;

impl ModelQueue {
    fn advance_to(&mut self, time_ms: f64, limit: Option<Limit>, departures: &mut Passages) {
        let rate = limit.map_or(f64::INFINITY, |(rate, _)| rate as f64);
        while let Some((index, size)) = self.datagrams.front_mut() {
            if self.time_ms + *size / rate > time_ms + ROUNDING_ERROR {
                *size -= (time_ms - self.time_ms) * rate;
                break;
            }
            self.time_ms = (self.time_ms + *size / rate).min(time_ms);
            departures.push((*index, self.time_ms));
            self.datagrams.pop_front();
        }
        self.time_ms = time_ms;
    }

    fn pass_datagrams(&mut self, case: &Case, arrivals: Passages, end_ms: f64, limit: Option<Limit>) -> Passages {
        let mut departures = Vec::new();
        for (index, time_ms) in arrivals {
            self.advance_to(time_ms, limit, &mut departures);
            let (backlog, size) =
                (self.datagrams.iter().map(|entry| entry.1).sum::<f64>(), case.datagrams[usize::from(index)].1 as f64);
            if backlog == 0.0
                || limit.is_some_and(|(_, queue_size)| backlog + size <= f64::from(queue_size) + ROUNDING_ERROR)
            {
                self.datagrams.push_back((index, size));
            }
        }
        self.advance_to(end_ms, limit, &mut departures);
        departures
    }
}

fn predict_arrivals(case: &Case) -> Passages {
    let ([mut egress, mut link, mut ingress], mut in_flight, mut arrivals) =
        <([ModelQueue; 3], Passages, Passages)>::default();
    // Each millisecond ends with the old faults. Then the faults change, and the sender runs.
    for (time_ms, has_new_faults) in (1..END_MS).flat_map(|time_ms| [(time_ms, false), (time_ms, true)]) {
        let faults = case.faults.iter().filter(|(range, _)| range.contains(&(time_ms - u64::from(!has_new_faults))));
        let (mut limits, effects, end_ms) = (case.limits, Vec::from_iter(faults.map(|fault| fault.1)), time_ms as f64);
        for &effect in &effects {
            match effect {
                Effect::Bandwidth(index, limit) => limits[index] = Some(limits[index].unwrap_or(limit).min(limit)),
                Effect::Link(limit) => limits[1] = limit,
                _ => {}
            }
        }
        let [is_isolated, is_partitioned] =
            [Effect::IsolateSender, Effect::Partition].map(|effect| effects.contains(&effect));
        let sends =
            (0..).zip(&case.datagrams).filter(|(_, datagram)| datagram.0 == time_ms && has_new_faults && !is_isolated);
        let mut departures =
            egress.pass_datagrams(case, sends.map(|(index, _)| (index, end_ms)).collect(), end_ms, limits[0]);
        departures.retain(|_| !is_isolated && !is_partitioned);
        let departures = link.pass_datagrams(case, departures, end_ms, limits[1]);
        in_flight.extend(departures.into_iter().map(|(index, time_ms)| (index, time_ms + LATENCY_MS as f64)));
        let due = in_flight.extract_if(.., |passage| passage.1 <= end_ms).filter(|_| !is_partitioned);
        arrivals.extend(ingress.pass_datagrams(case, due.collect(), end_ms, limits[2]));
    }
    arrivals
}

fn simulate_arrivals(case: &Case, resolution: Duration) -> Passages {
    let create_link = |limit: Option<Limit>| {
        let link = Link::new().latency(ms(LATENCY_MS)..=ms(LATENCY_MS));
        limit.map_or(link, |(rate, queue_size)| link.bandwidth(rate * 8000, queue_size))
    };
    let (get_host, arrivals) =
        (|index| if index == 0 { "sender" } else { "receiver" }, Rc::<RefCell<Passages>>::default());
    let summary = run_seed(0, |sim| {
        sim.set_resolution(resolution);
        sim.set_link("*", "*", create_link(case.limits[1]));
        for index in [0, 2] {
            case.limits[index].inspect(|&(rate, size)| sim.set_host_bandwidth(get_host(index), rate * 8000, size));
        }
        for (range, effect) in case.faults.clone() {
            let duration = ms(range.end - range.start);
            let fault = match effect {
                Effect::Bandwidth(index, (rate, size)) => {
                    Fault::bandwidth(get_host(index), rate * 8000, size, duration)
                }
                Effect::Link(limit) => Fault::link("receiver", "sender", create_link(limit), duration),
                Effect::IsolateSender => Fault::isolate("sender", duration),
                Effect::Partition => Fault::partition("sender", "receiver", duration),
            };
            sim.schedule_fault(ms(range.start), fault);
        }
        let (datagrams, arrivals) = (case.datagrams.clone(), arrivals.clone());
        sim.add_client("sender", async move {
            let (start, socket) = (Instant::now(), connect_udp("receiver:7000").await?);
            for (index, (time_ms, size)) in (0..).zip(datagrams) {
                while start.elapsed() < ms(time_ms) {
                    sleep(Duration::from_nanos(1)).await;
                }
                socket.try_send(&vec![index; size - HEADER_SIZE])?;
            }
            OK
        });
        sim.add_client("receiver", async move {
            let (start, socket, mut buffer) = (Instant::now(), UdpSocket::bind("0.0.0.0:7000").await?, [0]);
            while timeout(ms(END_MS), socket.recv(&mut buffer)).await.is_ok() {
                arrivals.borrow_mut().push((buffer[0], start.elapsed().as_secs_f64() * 1000.0));
            }
            OK
        });
    });
    assert_eq!(summary.result, RunResult::Passed);
    arrivals.take()
}

fn generate_case() -> impl Strategy<Value = Case> {
    // With unequal rates, an exact tie that rounding to nanoseconds would decide is unlikely.
    let limit = || (prop_oneof![200..300_u64, 1000..2000_u64, 5000..200_000_u64], 1000..9000_u32);
    let effect = prop_oneof![
        3 => (prop::sample::select(vec![0, 2]), limit()).prop_map(|(index, limit)| Effect::Bandwidth(index, limit)),
        2 => prop::option::of(limit()).prop_map(Effect::Link),
        1 => prop::sample::select(vec![Effect::IsolateSender, Effect::Partition]),
    ];
    let times = Just(Vec::from_iter(1..60_u64)).prop_shuffle();
    let faults = (times, prop::collection::vec(effect, 0..8)).prop_map(|(times, effects)| {
        let mut faults =
            Vec::from_iter(times.chunks(2).map(|pair| pair[0].min(pair[1])..pair[0].max(pair[1])).zip(effects));
        faults.sort_by_key(|(range, _)| range.start);
        faults
    });
    let datagrams = prop::collection::btree_set((1..40_u64, 100..1400_usize), 1..60).prop_map(Vec::from_iter);
    (prop::array::uniform3(prop::option::of(limit())), faults, datagrams).prop_map(|(limits, faults, datagrams)| Case {
        limits,
        faults,
        datagrams,
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]
    #[test]
    fn arrivals_match_the_model(case in generate_case(), resolution_us in prop::sample::select(vec![1, 1000])) {
        let (expected, actual) = (predict_arrivals(&case), simulate_arrivals(&case, Duration::from_micros(resolution_us)));
        let is_match = |(expected, actual): (&(u8, f64), &(u8, f64))| {
            expected.0 == actual.0 && (-ROUNDING_ERROR..resolution_us as f64 / 1000.0 + 1e-4).contains(&(actual.1 - expected.1))
        };
        let is_equal = expected.len() == actual.len() && expected.iter().zip(&actual).all(is_match);
        prop_assert!(is_equal, "expected {expected:?}, got {actual:?}");
    }
}
