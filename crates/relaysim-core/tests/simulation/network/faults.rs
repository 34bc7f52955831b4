use super::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use relaysim_core::Link;
use relaysim_model::{DropReason, Fault};

const LATENCY_MS: u64 = 10;
const HOSTS: [&str; 3] = ["a", "b", "c"];

/// Every host sends to both others once a millisecond for 100 ms.
fn observe_faults(faults: impl IntoIterator<Item = (u64, Fault)>) -> Observation {
    observe_network(|testbed| {
        for (index, host) in (0..).zip(HOSTS) {
            testbed.add_peer(host, async move |socket| {
                for time_ms in 0..100 {
                    send_timestamps(socket, (index + 1) % 3, 8, [time_ms]).await;
                    send_timestamps(socket, (index + 2) % 3, 8, [time_ms]).await;
                }
            });
        }
        testbed.sim.set_link("*", "*", Link::new().latency(ms(LATENCY_MS)..=ms(LATENCY_MS)));
        faults.into_iter().for_each(|(start_ms, fault)| testbed.sim.schedule_fault(ms(start_ms), fault));
    })
}

fn list_path_transits(observation: &Observation, source: usize, destination: usize) -> Vec<(u64, u64)> {
    let sources = observation.map_arrivals(HOSTS[destination], |arrival| arrival.source);
    let transits = observation.list_transits(HOSTS[destination]).into_iter().zip(sources);
    transits.filter_map(|(transit, address)| (address == get_address(source as u8)).then_some(transit)).collect()
}

#[test]
fn one_way_partition_affects_one_direction_of_one_pair() {
    let observation = observe_faults([(30, Fault::partition_one_way("a", "b", ms(20)))]);
    // Packets that are in flight when it starts are lost too.
    assert!(list_path_transits(&observation, 0, 1).iter().map(|transit| transit.0).eq((0..=20).chain(50..100)));
    assert_eq!((observation.arrivals.len(), count_drops(&observation.summary, DropReason::Partitioned)), (571, 29));
}

#[test]
fn held_packets_arrive_in_order_at_the_release() {
    let observation = observe_faults([(30, Fault::hold_one_way("a", "b", ms(20)))]);
    let expected = (0..100).map(|sent| (sent, if (21..=40).contains(&sent) { 50 } else { sent + LATENCY_MS }));
    assert_eq!(list_path_transits(&observation, 0, 1), Vec::from_iter(expected));
    assert!(list_path_transits(&observation, 1, 0).into_iter().eq((0..100).zip(LATENCY_MS..)));
}

#[test]
fn overlapping_delays_add_up() {
    let observation = observe_faults([(1, Fault::delay("a", ms(200), ms(2))), (2, Fault::delay("b", ms(500), ms(2)))]);
    for (source, destination) in [(0, 1), (1, 0)] {
        let mut transits = list_path_transits(&observation, source, destination);
        transits.sort();
        assert_eq!(transits[..5], [(0, 10), (1, 211), (2, 712), (3, 513), (4, 14)]);
    }
}

#[derive(Clone, Debug)]
struct PathFault {
    is_hold: bool,
    is_one_way: bool,
    patterns: [&'static str; 2],
    start_ms: u64,
    end_ms: u64,
}

impl PathFault {
    fn to_fault(&self) -> (u64, Fault) {
        let create_fault = match (self.is_hold, self.is_one_way) {
            (true, true) => Fault::hold_one_way,
            (true, false) => Fault::hold,
            (false, true) => Fault::partition_one_way,
            (false, false) => Fault::partition,
        };
        (self.start_ms, create_fault(self.patterns[0], self.patterns[1], ms(self.end_ms - self.start_ms)))
    }

    fn covers_path(&self, source: &str, destination: &str) -> bool {
        let matches = |hosts: [&str; 2]| {
            self.patterns.iter().zip(hosts).all(|(&pattern, host)| pattern == "*" || pattern == host)
        };
        matches([source, destination]) || !self.is_one_way && matches([destination, source])
    }
}

/// The reference model. Within a tick, arrivals precede fault transitions, which precede sending.
fn predict_arrival(faults: &[&PathFault], sent_ms: u64) -> Option<u64> {
    let list_active = |time_ms| faults.iter().filter(move |fault| (fault.start_ms..fault.end_ms).contains(&time_ms));
    let is_partitioned = |time_ms| list_active(time_ms).any(|fault| !fault.is_hold);
    let mut arrival_ms = sent_ms + LATENCY_MS;
    if is_partitioned(sent_ms) || is_partitioned(arrival_ms - 1) {
        return None;
    }
    let mut hold = list_active(arrival_ms - 1).next();
    while let Some(fault) = hold {
        arrival_ms = fault.end_ms;
        hold = list_active(arrival_ms).next();
    }
    Some(arrival_ms)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 128, rng_seed: RngSeed::Fixed(0), failure_persistence: None, ..Default::default() })]

    #[test]
    fn overlapping_path_faults_match_the_model(
        is_hold: bool,
        draws in prop::collection::vec((any::<bool>(), 0..5usize, 0..10u64, 1..6u64), 1..=6),
    ) {
        // Each fault has its own residue modulo 8, so no two transitions share a tick.
        let faults = Vec::from_iter((0..).zip(draws).map(|(offset_ms, (is_one_way, index, start, length))| PathFault {
            is_hold,
            is_one_way,
            patterns: [["a", "b"], ["b", "a"], ["*", "a"], ["c", "*"], ["*", "*"]][index],
            start_ms: start * 8 + offset_ms,
            end_ms: (start + length) * 8 + offset_ms,
        }));
        let observation = observe_faults(faults.iter().map(PathFault::to_fault));
        for (source, destination) in [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)] {
            let faults = Vec::from_iter(faults.iter().filter(|fault| fault.covers_path(HOSTS[source], HOSTS[destination])));
            let expected = Vec::from_iter((0..100).filter_map(|sent_ms| Some((sent_ms, predict_arrival(&faults, sent_ms)?))));
            prop_assert_eq!(list_path_transits(&observation, source, destination), expected);
        }
    }
}

#[test]
fn released_packets_respect_restarts_and_partitions() {
    for (fault, first_later_ms) in [(Fault::restart("b", ms(1)), 40), (Fault::partition("b", "a", ms(30)), 70)] {
        let observation = observe_faults([(30, Fault::hold_one_way("a", "b", ms(30))), (40, fault)]);
        let send_times = Vec::from_iter(list_path_transits(&observation, 0, 1).iter().map(|transit| transit.0));
        assert_eq!(send_times, Vec::from_iter((0..=20).chain(first_later_ms..100)));
    }
}

#[test]
fn hold_keeps_more_than_64_mib() {
    let observation = observe_network(|testbed| {
        testbed.add_peer("a", async |socket| {
            send_timestamps(socket, 1, 65_488, [1; 1030].into_iter().chain([21; 1030])).await
        });
        [0, 20]
            .into_iter()
            .for_each(|start_ms| testbed.sim.schedule_fault(ms(start_ms), Fault::hold("a", "timer", ms(10))));
    });
    assert_eq!(count_drops(&observation.summary, DropReason::QueueFull), 0);
}

#[test]
fn failure_lists_the_packets_that_crossed_a_restart() {
    let run_restart = |is_enabled| {
        run_seed(0, |sim| {
            sim.add_host("server", || async { Err::<(), _>(receive_datagram(&bind_socket()).await) });
            sim.add_client("client", async {
                let socket = bind_socket();
                send_datagram(&socket, "to a closed port", (get_address(0).ip(), 1));
                send_timestamps(&socket, 0, 8, [0; 20]).await;
                sleep(ms(500)).await;
                OK
            });
            sim.set_link("*", "*", Link::new().latency(ms(100)..=ms(100)));
            sim.schedule_fault(ms(50), Fault::restart("server", ms(10)));
            if is_enabled {
                sim.deliver_packets_across_restarts();
            }
        })
    };
    assert_passed(&run_restart(false));
    let notes = get_failure(&run_restart(true)).notes.clone();
    assert_eq!(notes.len(), 17);
    assert!(notes[0].starts_with("4 earlier packet(s) crossed a restart"), "{notes:?}");
    let expected =
        "100ms: server incarnation 2 received a packet sent to incarnation 1 (udp from client to port 7000, 8 b";
    assert!(notes[16].starts_with(expected), "{notes:?}");
}
