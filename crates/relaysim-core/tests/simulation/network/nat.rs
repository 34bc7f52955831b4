use super::*;
use relaysim_core::Link;
use relaysim_core::net::{Nat, NatType};
use relaysim_model::{DropReason, Fault};

/// Returns a function that finds the source of the first logged datagram.
fn track_first_source(testbed: &Testbed<'_>) -> impl Fn() -> SocketAddr + Clone + use<> {
    let arrivals = testbed.arrivals.clone();
    move || arrivals.borrow()[0].source
}

#[test]
fn each_type_admits_its_own_set_of_peers() {
    for (nat_type, expected_arrivals) in [
        (NatType::FullCone, "pong@2 other-port@11 other-host@21"),
        (NatType::AddressRestricted, "pong@2 other-port@11"),
        (NatType::PortRestricted, "pong@2"),
        (NatType::Symmetric, "pong@2"),
    ] {
        let mut public_ip = None;
        let observation = observe_network(|testbed| {
            let [get_mapping, get_same_mapping] = [(); 2].map(|()| track_first_source(testbed));
            testbed.add_peer("server", async move |_| {
                sleep_until(10).await;
                send_datagram(&UdpSocket::new(false).unwrap(), "other-port", get_mapping());
            });
            testbed.add_peer("other", async move |socket| {
                sleep_until(20).await;
                send_datagram(socket, "other-host", get_same_mapping());
                send_datagram(socket, "private-address", get_address(2));
            });
            testbed.add_peer("private", async |socket| {
                send_datagram(socket, "ping", get_address(0));
                send_timestamps(socket, 1, 8, [30]).await;
            });
            public_ip = Some(testbed.sim.add_nat("private", Nat::new(nat_type)));
        });
        assert_eq!(observation.format_arrivals("private"), expected_arrivals);
        let [first, second] =
            ["server", "other"].map(|host| observation.map_arrivals(host, |arrival| arrival.source)[0]);
        assert_eq!([first.ip(), second.ip()], [public_ip.unwrap(); 2]);
        assert_eq!(first != second, nat_type == NatType::Symmetric);
    }
}

#[test]
fn idle_mapping_expires_and_the_next_has_another_port() {
    for (refreshes_on_inbound, expected_count) in [(true, 2), (false, 1)] {
        let observation = observe_network(|testbed| {
            let get_mapping = track_first_source(testbed);
            testbed.add_peer("server", async move |socket| {
                for time_ms in [1800, 2700, 3700, 5010] {
                    sleep_until(time_ms).await;
                    send_datagram(socket, "push", get_mapping());
                }
            });
            testbed.add_peer("private", async |socket| send_timestamps(socket, 0, 8, [0, 900, 5000]).await);
            let nat = Nat::new(NatType::PortRestricted).udp_timeout(ms(1000)).refresh_on_inbound(refreshes_on_inbound);
            testbed.sim.add_nat("private", nat);
        });
        assert_eq!(observation.map_arrivals("private", |arrival| arrival.time_ms), [1801, 2701][..expected_count]);
        let sources = observation.map_arrivals("server", |arrival| arrival.source);
        assert!(sources[0] == sources[1] && sources[1] != sources[2], "{sources:?}");
    }
}

#[test]
fn rebinding_loses_the_replies_in_flight() {
    let observation = observe_network(|testbed| {
        testbed.add_peer("server", async |_| {});
        for host in ["private-0", "private-1"] {
            testbed.add_peer(host, async |socket| {
                for time_ms in [0, 17, 19] {
                    sleep_until(time_ms).await;
                    send_datagram(socket, "ping", get_address(0));
                }
            });
        }
        testbed.sim.set_link("*", "*", Link::new().latency(ms(10)..=ms(10)));
        testbed.sim.add_nat("private-*", Nat::new(NatType::FullCone));
        testbed.sim.schedule_fault(ms(15), Fault::nat_rebind("private-0", ms(3)));
    });
    assert_eq!(observation.format_arrivals("private-0"), "pong@39");
    assert_eq!(observation.format_arrivals("private-1"), "pong@20 pong@37 pong@39");
    assert_eq!(count_drops(&observation.summary, DropReason::NoNatMapping), 2);
}

#[test]
fn hole_punching_works_unless_a_gateway_is_symmetric() {
    for (patterns, nat_type, expected_count) in [
        (&["a", "b"][..], NatType::PortRestricted, 2),
        (&["?"], NatType::PortRestricted, 2),
        (&["a", "b"], NatType::Symmetric, 0),
    ] {
        let observation = observe_network(|testbed| {
            testbed.add_peer("rendezvous", async |_| {});
            for (index, host) in ["a", "b"].into_iter().enumerate() {
                let arrivals = testbed.arrivals.clone();
                testbed.add_peer(host, async move |socket| {
                    send_timestamps(socket, 0, 8, [index as u64]).await;
                    sleep_until(10).await;
                    send_datagram(socket, "direct", arrivals.borrow()[1 - index].source);
                });
            }
            patterns.iter().for_each(|&hosts| _ = testbed.sim.add_nat(hosts, Nat::new(nat_type)));
        });
        assert_eq!(observation.arrivals.iter().filter(|arrival| arrival.payload == b"direct").count(), expected_count);
    }
}

#[test]
fn private_network_and_ipv6_are_not_translated() {
    let observation = observe_network(|testbed| {
        testbed.add_peer("server", async |_| {});
        testbed.add_peer("private-0", async |_| {});
        let server_ip = testbed.sim.get_host_ipv6_address("server");
        testbed.add_peer("private-1", async move |socket| {
            send_datagram(socket, "", get_address(1));
            send_datagram(socket, "", (server_ip, PORT));
        });
        testbed.sim.add_nat("private-*", Nat::new(NatType::Symmetric));
    });
    let sources =
        ["private-0", "server"].map(|host| observation.map_arrivals(host, |arrival| arrival.source.to_string()));
    assert_eq!(sources, [["10.0.0.3:7000"], ["[fd00::3]:7000"]]);
}

#[test]
fn icmp_error_returns_through_the_mapping() {
    assert_passed(&run_seed(0, |sim| {
        sim.add_host("server", pending::<io::Result<()>>);
        sim.add_client("private", async {
            let socket = bind_socket();
            socket.connect(get_address(0))?;
            socket.try_send(b"", None)?;
            assert_eq!(receive_datagram(&socket).await.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
            OK
        });
        sim.add_nat("private", Nat::new(NatType::Symmetric));
    }));
}

#[test]
fn idle_flow_expires_beside_the_keepalives_of_another() {
    for (nat_type, expected_arrivals) in [
        (NatType::FullCone, "late@120001"),
        (NatType::AddressRestricted, ""),
        (NatType::PortRestricted, ""),
        (NatType::Symmetric, ""),
    ] {
        let observation = observe_network(|testbed| {
            let get_mapping = track_first_source(testbed);
            testbed.add_peer("peer", async move |socket| {
                sleep_until(120_000).await;
                send_datagram(socket, "late", get_mapping());
            });
            testbed.add_peer("reflector", async |_| {});
            testbed.add_peer("private", async |socket| {
                send_datagram(socket, "open", get_address(0));
                send_timestamps(socket, 1, 8, (10..140_000).step_by(10_000)).await;
            });
            testbed.sim.add_nat("private", Nat::new(nat_type));
        });
        assert_eq!(observation.format_arrivals("private"), expected_arrivals, "{nat_type:?}");
    }
}

#[test]
fn ipv6_passes_only_in_a_live_flow() {
    let observation = observe_network(|testbed| {
        let [private_ip, peer_ip] = ["private", "peer"].map(|name| testbed.sim.get_host_ipv6_address(name));
        testbed.add_peer("peer", async move |socket| {
            for (time_ms, payload) in [(0, "unsolicited"), (20, "reply"), (31_000, "late")] {
                sleep_until(time_ms).await;
                send_datagram(socket, payload, (private_ip, PORT));
                send_datagram(&UdpSocket::new(true).unwrap(), "other-port", (private_ip, PORT));
            }
        });
        testbed.add_peer("private", async move |socket| {
            sleep_until(10).await;
            send_datagram(socket, "open", (peer_ip, PORT));
        });
        ["private", "peer"].into_iter().for_each(|name| _ = testbed.sim.add_nat(name, Nat::new(NatType::Symmetric)));
    });
    assert_eq!(["private", "peer"].map(|host| observation.format_arrivals(host)), ["reply@21", "open@11"]);
}

#[test]
fn free_port_is_preserved_until_a_rebinding() {
    let observation = observe_network(|testbed| {
        testbed.add_peer("server", async |_| {});
        testbed.add_peer("private-0", async |socket| send_timestamps(socket, 0, 8, [0, 40_000, 60_000]).await);
        testbed.add_peer("private-1", async |socket| send_timestamps(socket, 0, 8, [10]).await);
        testbed.sim.add_nat("private-*", Nat::new(NatType::PortRestricted).preserve_ports(true));
        testbed.sim.schedule_fault(ms(50_000), Fault::nat_rebind("private-0", ms(0)));
    });
    assert_eq!(observation.map_arrivals("server", |arrival| arrival.source.port() == PORT), [true, false, true, false]);
}

#[test]
fn full_gateway_refuses_or_evicts_the_flows_of_all_its_hosts() {
    for nat_type in [NatType::FullCone, NatType::Symmetric] {
        // A full cone lets the server open the evicted flow again.
        let after_eviction = if nat_type == NatType::FullCone { "pong@2 push@901" } else { "pong@2" };
        for (evicts_when_full, expected_viewer_arrivals, expected_node_arrivals) in
            [(false, "pong@1502", "pong@2 push@901"), (true, "pong@802 pong@1502", after_eviction)]
        {
            let observation = observe_network(|testbed| {
                let get_mapping = track_first_source(testbed);
                testbed.add_peer("server", async move |socket| {
                    sleep_until(900).await;
                    send_datagram(socket, "push", get_mapping());
                });
                testbed.add_peer("other", async |_| {});
                testbed.add_peer("home-node", async |socket| {
                    send_datagram(socket, "ping", get_address(0));
                    send_timestamps(socket, 1, 8, [100]).await;
                });
                testbed.add_peer("home-viewer", async |socket| {
                    for time_ms in [800, 1500] {
                        sleep_until(time_ms).await;
                        send_datagram(socket, "ping", get_address(0));
                    }
                });
                let nat = Nat::new(nat_type).udp_timeout(ms(1000)).max_flow_count(2).evict_when_full(evicts_when_full);
                testbed.sim.add_nat("home-*", nat);
            });
            assert_eq!(observation.format_arrivals("home-viewer"), expected_viewer_arrivals, "{nat_type:?}");
            assert_eq!(observation.format_arrivals("home-node"), expected_node_arrivals, "{nat_type:?}");
            assert_eq!(count_drops(&observation.summary, DropReason::NatTableFull), usize::from(!evicts_when_full));
        }
    }
}
