use super::*;
use relaysim_core::net::lookup_host;
use relaysim_model::Fault;
use std::net::IpAddr;

/// Looks up `name` from host 0 at each of `times_ms`. Returns the duration in milliseconds and the text of each answer.
fn observe_lookups(name: &'static str, times_ms: Vec<u64>, configure: impl FnOnce(&mut Sim)) -> Vec<(u64, String)> {
    let answers = Rc::new(RefCell::new(Vec::new()));
    let log = answers.clone();
    assert_passed(&run_seed(0, |sim| {
        sim.add_client("client", async move {
            for time_ms in times_ms {
                sleep_until(time_ms).await;
                let answer = lookup_host(name).await.map_or_else(|error| error.to_string(), |ips| format!("{ips:?}"));
                log.borrow_mut().push((get_time_ms() - time_ms, answer));
            }
            OK
        });
        configure(sim);
    }));
    answers.take()
}

#[test]
fn record_changes_at_its_scheduled_time() {
    let answers = observe_lookups("Client.", vec![9, 10, 20], |sim| {
        sim.schedule_dns_record(ms(20), "client", []);
        sim.schedule_dns_record(ms(10), "CLIENT", [sim.get_host_ipv6_address("client"), IpAddr::from([192, 0, 2, 7])]);
    });
    assert_eq!(answers[..2], [(0, "[10.0.0.1]".to_owned()), (0, "[fd00::1, 192.0.2.7]".to_owned())]);
    assert!(answers[2].1.contains("Name or service not known"), "{answers:?}");
}

#[test]
fn delay_and_failure_are_drawn_for_each_lookup() {
    let answers = observe_lookups("relay.example", (0..100_000).step_by(100).collect(), |sim| {
        sim.set_dns_record("relay.example", [sim.get_host_address("client")]);
        sim.set_dns_delay(ms(10)..=ms(30));
        sim.set_dns_failure_probability(0.2);
    });
    let durations = answers.iter().map(|answer| answer.0);
    assert_eq!((durations.clone().min(), durations.max()), (Some(11), Some(30)));
    assert!((750..850).contains(&answers.iter().filter(|answer| answer.1 == "[10.0.0.1]").count()));
}

#[test]
fn faults_affect_names_but_not_literals_or_localhost() {
    let observe_faults = |name| {
        let answers = observe_lookups(name, vec![0, 100, 200, 300], |sim| {
            sim.schedule_fault(ms(0), Fault::dns_delay("client", ms(49), ms(150)));
            sim.schedule_fault(ms(100), Fault::dns_failure("client", ms(150)));
        });
        Vec::from_iter(answers.iter().map(|(duration_ms, answer)| (*duration_ms, answer.contains("Temporary failure"))))
    };
    assert_eq!(observe_faults("client"), [(50, false), (50, true), (0, true), (0, false)]);
    assert_eq!([observe_faults("localhost"), observe_faults("10.0.0.1")], [[(0, false); 4]; 2]);
}

#[test]
fn host_without_connectivity_resolves_only_host_names() {
    for create_fault in [Fault::isolate, Fault::change_address] {
        for (name, expects_failure) in [("edge.example", true), ("unknown.example", true), ("client", false)] {
            let answers = observe_lookups(name, vec![0, 100, 200], |sim| {
                sim.set_dns_record("edge.example", [sim.get_host_address("client")]);
                sim.schedule_fault(ms(100), create_fault("client", ms(100)));
            });
            let failures = answers.iter().map(|(_, answer)| answer.contains("Temporary failure"));
            assert!(failures.eq([false, expects_failure, false]), "{name}: {answers:?}");
        }
    }
}

#[test]
fn numeric_hosts_are_parsed_as_in_glibc() {
    for (name, expected_answer) in [
        ("127.1", "[127.0.0.1]"),
        ("0", "[0.0.0.0]"),
        ("0x7f.010.258", "[127.8.1.2]"),
        ("LocalHost.", "[127.0.0.1]"),
        ("1.2.65536", "not known"),
        ("1.2.3.4.0", "not known"),
        ("08", "not known"),
        ("+1", "not known"),
    ] {
        let answers = observe_lookups(name, vec![0], |_| {});
        assert!(answers[0].1.contains(expected_answer), "{name}: {answers:?}");
    }
}

#[test]
fn record_change_is_a_lifecycle_event() {
    let observation = observe_network(|testbed| {
        testbed.sim.set_dns_record("edge.example", []);
        testbed.sim.schedule_dns_record(ms(20), "edge.example", [IpAddr::from([192, 0, 2, 7])]);
    });
    let events = observation.summary.trace.lifecycle_records.iter().map(|(_, record)| record.decode().unwrap());
    let changes = events.filter_map(|event| match event.kind {
        relaysim_model::EventKind::DnsChange { address_count } => Some((event.time_ns, address_count)),
        _ => None,
    });
    assert!(changes.eq([(20_000_000, 1)]));
}

#[test]
fn cache_keeps_each_answer_for_its_ttl() {
    let observe_addresses = |has_cache| {
        let answers = observe_lookups("edge.example", vec![0, 1999, 2000, 4999, 5000], |sim| {
            sim.schedule_dns_record(ms(100), "edge.example", [IpAddr::from([192, 0, 2, 1])]);
            sim.schedule_dns_record(ms(2100), "edge.example", [IpAddr::from([192, 0, 2, 2])]);
            sim.set_dns_ttl("*", ms(60_000));
            sim.set_dns_ttl("EDGE.example.", ms(3000));
            sim.set_dns_negative_ttl("*.example", ms(2000));
            if has_cache {
                sim.add_dns_cache("client");
            }
        });
        Vec::from_iter(answers.iter().map(|(_, answer)| answer.strip_prefix("[192.0.2.").unwrap_or("none]"))).concat()
    };
    assert_eq!([false, true].map(observe_addresses), ["none]1]1]2]2]", "none]none]1]1]2]"]);
}

#[test]
fn name_server_sends_the_ttl_and_a_soa_record() {
    let query = b"\0\x07\x01\0\0\x01\0\0\0\0\0\0\x04edge\0\0\x01\0\x01";
    let observation = observe_network(|testbed| {
        testbed.add_peer("client", async move |socket| {
            for time_ms in [0, 2000, 10_000] {
                sleep_until(time_ms).await;
                send_datagram(socket, query, ([127, 0, 0, 53], 53));
            }
        });
        testbed.sim.virtualize_std();
        testbed.sim.schedule_dns_record(ms(1000), "edge", [IpAddr::from([192, 0, 2, 1])]);
        testbed.sim.set_dns_ttl("edge", ms(30_000));
        testbed.sim.set_dns_negative_ttl("*", ms(2000));
        testbed.sim.add_dns_cache("client");
    });
    let responses = observation.map_arrivals("client", |arrival| arrival.payload.clone());
    let (header, soa_record) = (&responses[0][2..12], &responses[0][query.len()..]);
    assert_eq!(header, b"\x81\x83\0\x01\0\0\0\x01\0\0");
    assert!(soa_record.starts_with(b"\0\0\x06\0\x01\0\0\0\x02\0\x16") && soa_record.ends_with(&[0, 0, 0, 2]));
    let expected_ends = [30, 22].map(|ttl| [0, 0, 0, ttl, 0, 4, 192, 0, 2, 1]);
    assert_eq!([1, 2].map(|index| *responses[index].last_chunk().unwrap()), expected_ends);
}
