use super::*;
use std::net::IpAddr;

#[test]
fn wildcard_replies_from_a_secondary_address_only_on_request() {
    for (secondary_ip, primary_ip) in [("192.0.2.7", "10.0.0.1"), ("2001:db8::7", "fd00::1")] {
        let secondary_ip: IpAddr = secondary_ip.parse().unwrap();
        let observation = observe_network(|testbed| {
            testbed.sim.add_host_address("server", secondary_ip);
            testbed.sim.add_client("server", async move {
                UdpSocket::bind((secondary_ip, 0).into())?;
                let socket = UdpSocket::bind(([0; 8], PORT).into())?;
                poll_fn(|context| socket.poll_readable(context)).await;
                let (peer, local_ip) = socket.try_receive_datagram(ReceiveMode::Consume, |datagram| {
                    (datagram.source, datagram.destination_ip)
                })?;
                socket.try_send_from(b"", peer, None)?;
                socket.try_send_from(b"", peer, Some(local_ip))?;
                socket.try_send_from(b"", peer, Some(peer.ip())).unwrap_err();
                OK
            });
            testbed.add_peer("client", async move |socket| {
                assert_eq!(
                    UdpSocket::bind((secondary_ip, 0).into()).unwrap_err().kind(),
                    io::ErrorKind::AddrNotAvailable
                );
                send_datagram(socket, "", (secondary_ip, PORT));
            });
        });
        assert_eq!(
            observation.map_arrivals("client", |arrival| arrival.source.ip()),
            [primary_ip.parse().unwrap(), secondary_ip]
        );
    }
}

#[test]
fn loopback_source_never_leaves_its_host() {
    let observation = observe_network(|testbed| {
        testbed.add_peer("b", async |_| {});
        let ipv6 = testbed.sim.get_host_ipv6_address("b");
        testbed.add_peer("a", async move |_| {
            let socket = UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
            assert_eq!(socket.try_send(b"", Some(get_address(0))).unwrap_err().kind(), io::ErrorKind::InvalidInput);
            send_datagram(&socket, "own", get_address(1));
            send_datagram(&UdpSocket::bind("[::1]:0".parse().unwrap()).unwrap(), "", (ipv6, PORT));
        });
    });
    assert_eq!(["a", "b"].map(|host| observation.format_arrivals(host)), ["own@1", ""]);
}

#[test]
fn icmp_errors_to_another_host_are_rate_limited() {
    for (server, expected_count) in [("10.0.0.1:7000", 6 + 2), ("[fd00::1]:7000", 6 + 25)] {
        assert_passed(&run_seed(0, |sim| {
            sim.add_host("server", pending::<io::Result<()>>);
            sim.add_client("client", async move {
                let (socket, mut error_count) = (UdpSocket::new(true)?, 0);
                socket.connect(server.parse().unwrap())?;
                for _ in 0..255 {
                    socket.try_send(b"", None)?;
                    sleep(ms(9)).await;
                    error_count += socket.take_error()?.iter().count();
                }
                assert_eq!(error_count, expected_count);
                OK
            });
        }));
    }
}

/// A visit to each idle host per tick would make this test take billions of steps.
#[test]
fn idle_hosts_add_only_their_start_up_events() {
    let count_events = |idle_count, packet_count| {
        let observation = observe_network(|testbed| {
            testbed.add_peer("a", async move |socket| send_timestamps(socket, 1, 8, 0..packet_count).await);
            testbed.add_peer("b", async |_| {});
            (0..idle_count).for_each(|index| testbed.sim.add_host(format!("idle-{index}"), pending::<io::Result<()>>));
            testbed.sim.set_link("*", "*", relaysim_core::Link::new().bandwidth(1_000_000, 10_000));
        });
        assert_eq!(observation.arrivals.len() as u64, packet_count);
        observation.summary.counters.event_count
    };
    assert_eq!(count_events(10_000, 200_000) - count_events(10_000, 1), count_events(0, 200_000) - count_events(0, 1));
}

#[test]
fn senders_notice_a_restart_at_once_and_an_exit_after_one_latency() {
    for (is_restart, expected_times_ms) in [(true, vec![100, 104, 109, 110]), (false, vec![110])] {
        let observation = observe_network(|testbed| {
            testbed.sim.add_host("member-0", || async { (sleep_until(100).await, OK).1 });
            testbed.add_peer("member-1", async |_| {});
            testbed.add_peer("sender", async |socket| {
                for time_ms in [99_u64, 100, 104, 109, 110] {
                    sleep_until(time_ms).await;
                    send_datagram(socket, time_ms.to_le_bytes(), ([192, 0, 2, 1], PORT));
                }
            });
            testbed.sim.set_link("*", "*", relaysim_core::Link::new().latency(ms(10)..=ms(10)));
            testbed.sim.add_service_address([192, 0, 2, 1], "member-*", relaysim_core::net::Routing::Failover);
            if is_restart {
                testbed.sim.schedule_fault(ms(100), relaysim_model::Fault::restart("member-0", ms(600_000)));
            }
        });
        let send_times_ms = observation.list_transits("member-1").into_iter().map(|(time_ms, _)| time_ms);
        assert_eq!(Vec::from_iter(send_times_ms), expected_times_ms);
    }
}
