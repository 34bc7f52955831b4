//! What a host observes does not depend on unrelated hosts, or on the order of hosts' turns.

use super::*;
use relaysim_core::Link;
use relaysim_core::net::{Nat, NatType};
use std::collections::BTreeSet;

#[test]
fn seed_orders_the_hosts_that_send_in_one_tick() {
    let observe_order = |seed| {
        let observation = observe_seed(seed, |testbed| {
            testbed.add_peer("receiver", async |_| {});
            for name in ["a", "b", "c"] {
                testbed.add_peer(name, async move |socket| {
                    (0..2).for_each(|index| send_datagram(socket, format!("{name}{index}"), get_address(0)))
                });
            }
        });
        observation.map_arrivals("receiver", |arrival| arrival.payload.escape_ascii().to_string()).concat()
    };
    let expected = ["a0a1b0b1c0c1", "a0a1c0c1b0b1", "b0b1a0a1c0c1", "b0b1c0c1a0a1", "c0c1a0a1b0b1", "c0c1b0b1a0a1"];
    assert_eq!(Vec::from_iter(BTreeSet::from_iter((0..100).map(observe_order))), expected);
}

#[test]
fn traffic_of_other_hosts_changes_no_draw_port_or_descriptor() {
    let observe_arrivals = |has_other_traffic| {
        let observation = observe_network(|testbed| {
            testbed.add_peer("receiver", async |_| {});
            for index in 0..300 {
                let name = format!("sender-{index}").leak();
                testbed.add_peer(name, async move |_| {
                    for time_ms in (0..20).filter(|_| index % 100 == 99 || has_other_traffic) {
                        sleep_until(time_ms).await;
                        let socket = UdpSocket::new(false).unwrap();
                        let destination = get_address(if index % 100 == 99 { 0 } else { 1 });
                        send_datagram(&socket, socket.get_descriptor().to_le_bytes(), destination);
                    }
                });
            }
            testbed.sim.set_link("*", "*", Link::new().latency(ms(5)..=ms(5)).loss(0.3).reorder(0.3, ms(5)));
            testbed.sim.add_nat("sender-2??", Nat::new(NatType::Symmetric));
        });
        observation.map_arrivals("receiver", |arrival| (arrival.time_us, arrival.source, arrival.payload.clone()))
    };
    let arrivals = observe_arrivals(false);
    assert!((30..55).contains(&arrivals.len()));
    assert_eq!(observe_arrivals(true), arrivals);
}
