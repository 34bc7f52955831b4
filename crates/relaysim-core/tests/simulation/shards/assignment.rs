//! Probes, the assignments that they propose, and the profile of a run.

use super::threads::{Inputs, PROFILE, PROPOSED_ASSIGNMENT, run_shards};
use super::{SetUp, add_faulty_traffic, assert_equal_summaries, list_seeds};
use crate::scenario::{OK, assert_passed, bind_socket, get_address, ms, receive_datagram, sleep};
use relaysim_core::Sim;
use relaysim_model::{Fault, Link, RunSummary, ShardAssignment, ShardProfile};
use std::time::Duration;

fn run_probe(shard_count: usize, set_up: SetUp<'_>) -> (RunSummary, ShardAssignment) {
    let summary = run_shards(shard_count, &Inputs { is_probe: true, ..Inputs::default() }, set_up);
    (summary, PROPOSED_ASSIGNMENT.take().unwrap())
}

fn measure_profile(shard_count: usize, assignment: Option<ShardAssignment>, set_up: SetUp<'_>) -> ShardProfile {
    assert_passed(&run_shards(shard_count, &Inputs { assignment, ..Inputs::default() }, set_up));
    PROFILE.take().unwrap()
}

/// Every 2 ms, the clients with even indices send 24 datagrams to a server, and the others 2.
fn add_uneven_traffic(sim: &mut Sim) {
    sim.set_timeout(ms(8_000));
    sim.set_link("*", "*", Link::new().latency(ms(8)..=ms(8)));
    for index in 0..4 {
        sim.add_host(format!("server-{index}"), || async {
            let socket = bind_socket();
            while receive_datagram(&socket).await.is_ok() {}
            OK
        });
    }
    for index in 0..4 {
        sim.add_client(format!("client-{index}"), async move {
            let socket = bind_socket();
            for _ in 0..500 {
                (0..[24, 2][index % 2]).for_each(|_| _ = socket.try_send(b"data", Some(get_address(index as u8))));
                sleep(ms(1)).await;
            }
            OK
        });
    }
}

#[test]
fn probe_ends_early_and_balances_the_events() {
    let (summary, assignment) = run_probe(2, &add_uneven_traffic);
    assert!((500_000_000..520_000_000).contains(&summary.end_time_ns), "the probe ended at {}", summary.end_time_ns);
    assert_eq!(run_probe(2, &add_uneven_traffic).1, assignment);
    let [in_order, by_load] = [None, Some(assignment)].map(|assignment| {
        let shards = measure_profile(2, assignment, &add_uneven_traffic).shards;
        100 * shards[0].event_count / (shards[0].event_count + shards[1].event_count)
    });
    assert!(in_order > 75 && (45..55).contains(&by_load), "shard 0 has {in_order}% and {by_load}% of the events");
}

#[test]
fn every_assignment_gives_the_hash_of_one_shard() {
    for inputs in list_seeds(8) {
        let expected = run_shards(1, &inputs, &add_faulty_traffic);
        // It ignores gateways, link faults and the latency of the links.
        let host_shards = (0..expected.names.hosts.len() as u64)
            .map(|host| ((host * host + inputs.seed * host / 2) % 3) as u8)
            .collect();
        let assignment =
            Some(ShardAssignment { host_shards, lookahead_ns: 20_000_000, is_sparse: inputs.seed % 2 == 1 });
        let actual = run_shards(3, &Inputs { assignment, ..inputs.clone() }, &add_faulty_traffic);
        assert_equal_summaries(&actual, &expected, &format!("seed {}", inputs.seed));
    }
}

#[test]
fn profile_names_the_busiest_hosts_and_the_limit_of_the_lookahead() {
    let create_link = |latency: Duration| Link::new().latency(latency..=latency);
    let profile = measure_profile(2, None, &|sim| {
        add_uneven_traffic(sim);
        sim.set_link_one_way("server-2", "client-3", create_link(ms(3)));
    });
    assert_eq!((profile.lookahead_ns, &*profile.lookahead_limit), (3_000_000, "the link from server-2 to client-3"));
    assert!(profile.busiest_hosts[..4].iter().all(|host| host.name.ends_with(['0', '2'])), "{profile:?}");

    let profile = measure_profile(2, None, &|sim| {
        add_uneven_traffic(sim);
        sim.schedule_fault(ms(100), Fault::link("server-1", "client-0", create_link(ms(2)), ms(10)));
    });
    assert_eq!(profile.lookahead_limit, "a link fault that includes server-1 and client-0");
}
