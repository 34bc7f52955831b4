use super::*;
use relaysim_core::net::FilterAction;
use relaysim_model::{DropReason, FailureKind};

#[test]
fn first_decisive_filter_applies_to_its_own_path() {
    let observation = observe_network(|testbed| {
        testbed.add_peer("a", async |socket| {
            for (time_ms, payload) in (0..).zip(["drop", "drop", "delay", "copy", "pass"]) {
                sleep_until(time_ms).await;
                send_datagram(socket, payload, get_address(2));
                send_datagram(socket, payload, get_address(1));
            }
        });
        testbed.add_peer("b", async |socket| send_datagram(socket, "delay", get_address(0)));
        testbed.add_peer("c", async |_| {});
        let mut first_drop = Some(FilterAction::Drop);
        testbed.sim.add_packet_filter("a", "b", move |packet| {
            assert_eq!(
                (packet.source, packet.destination, packet.time),
                (get_address(0), get_address(1), ms(get_time_ms()))
            );
            match packet.payload {
                b"drop" => first_drop.take().unwrap_or(FilterAction::Pass),
                b"delay" => FilterAction::Delay(ms(50)),
                _ => FilterAction::Pass,
            }
        });
        testbed.sim.add_packet_filter("*", "b", |packet| match packet.payload {
            b"copy" | b"delay" => FilterAction::Duplicate(ms(100)),
            _ => FilterAction::Pass,
        });
    });
    assert_eq!(observation.format_arrivals("a"), "delay@1");
    assert_eq!(observation.format_arrivals("b"), "drop@2 copy@4 pass@5 delay@53 copy@104");
    assert_eq!(observation.format_arrivals("c"), "drop@1 drop@2 delay@3 copy@4 pass@5");
    assert_eq!(count_drops(&observation.summary, DropReason::Filtered), 1);
}

#[test]
fn panic_in_a_filter_fails_the_run_and_blames_no_task() {
    let summary = run_seed(0, |sim| {
        sim.add_host("server", pending::<io::Result<()>>);
        sim.add_client("client", async { bind_socket().try_send(b"secret", Some(get_address(0))).map(drop) });
        sim.add_packet_filter("*", "*", |packet| panic!("plaintext {}", packet.payload.escape_ascii()));
    });
    let failure = get_failure(&summary);
    assert_eq!(
        (failure.kind, failure.message.as_str(), &failure.task),
        (FailureKind::Panic, "plaintext secret", &None)
    );
}

#[test]
fn slow_path_and_fast_path_give_the_same_deliveries() {
    let observe_stream = |has_filter| {
        let observation = observe_network(|testbed| {
            testbed.add_peer("a", async |socket| send_timestamps(socket, 1, 8, (0..1000).map(|index| index / 2)).await);
            testbed.add_peer("b", async |_| {});
            let link = relaysim_core::Link::new().latency(ms(5)..=ms(50)).loss(0.1).reorder(0.1, ms(20)).duplicate(0.1);
            testbed.sim.set_link("a", "b", link);
            if has_filter {
                testbed.sim.add_packet_filter("*", "*", |_| FilterAction::Pass);
            }
        });
        observation.list_transits("b")
    };
    assert_eq!(observe_stream(true), observe_stream(false));
}
