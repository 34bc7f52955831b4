//! TCP through NAT gateways.

use super::*;
use tokio::net::TcpSocket;

async fn connect_from_shared_port(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(([0, 0, 0, 0], 5000).into())?;
    socket.connect(address).await
}

#[test]
fn expired_connection_stays_dead_beside_a_live_one_of_its_port() {
    for nat_type in [NatType::FullCone, NatType::AddressRestricted, NatType::PortRestricted, NatType::Symmetric] {
        assert_seeds_pass(|sim| {
            let addresses = ["idle", "busy"].map(|name| {
                add_reflector(sim, name);
                SocketAddr::new(sim.get_host_address(name), 7000)
            });
            let has_live_connection = sim.seed() % 2 == 0;
            sim.add_nat("client", Nat::new(nat_type).tcp_timeout(secs(10)));
            sim.add_client("client", async move {
                let mut idle_stream = connect_from_shared_port(addresses[0]).await?;
                let mut busy_stream = connect_from_shared_port(addresses[1]).await?;
                for _ in 0..3 {
                    sleep(secs(5)).await;
                    if has_live_connection {
                        query_tcp(&mut busy_stream).await?;
                    }
                }
                assert_eq!(get_error_kind(query_tcp(&mut idle_stream).await), Some(ErrorKind::TimedOut));
                query_tcp(&mut TcpStream::connect(addresses[0]).await?).await.map(drop)
            });
        });
    }
}

#[test]
fn simultaneous_open_traverses_two_gateways_that_preserve_ports() {
    assert_seeds_pass(|sim| {
        let names = ["peer-0", "peer-1"];
        let public_ips = names.map(|name| sim.add_nat(name, Nat::new(NatType::PortRestricted).preserve_ports(true)));
        sim.set_link("*", "*", Link::new().latency(ms(10)..=ms(40)));
        for (name, peer_ip) in names.into_iter().zip(public_ips.into_iter().rev()) {
            sim.add_client(name, async move {
                let mut stream = connect_from_shared_port((peer_ip, 5000).into()).await?;
                stream.write_u8(7).await?;
                assert_eq!(stream.read_u8().await?, 7);
                OK
            });
        }
    });
}

/// 18 viewers behind one gateway each open and close `connection_count` connections in turn, within 9 minutes.
fn set_up_short_connections(sim: &mut Sim, connection_count: u32) {
    sim.set_timeout(ms(1_000_000));
    sim.add_host("server", run_echo_server);
    for index in 0..18 {
        sim.add_client(format!("viewer-{index}"), async move {
            for _ in 0..connection_count {
                sleep(ms(90)).await;
                exchange_byte(&mut TcpStream::connect("server:7000").await?).await?;
            }
            io::Result::Ok(())
        });
    }
    sim.add_client("viewer-idle", async {
        let mut stream = TcpStream::connect("server:7000").await?;
        sleep(ms(540_000)).await;
        let result = exchange_byte(&mut stream).await;
        assert!(
            result.is_ok(),
            "a connection that was idle for 9 of the 124 minutes of tcp_timeout failed: {result:?}"
        );
        io::Result::Ok(())
    });
    sim.add_nat("viewer-*", Nat::new(NatType::PortRestricted));
}

#[test]
fn closed_connections_do_not_evict_an_idle_one() {
    assert_eq!(run_seed(0, |sim| set_up_short_connections(sim, 4000)).result, RunResult::Passed);
}

/// Two peers behind port-preserving gateways send to each other at the same instant.
fn set_up_hole_punch(sim: &mut Sim, has_earlier_mapping: bool) {
    let names = ["peer-0", "peer-1"];
    let public_ips = names.map(|name| sim.add_nat(name, Nat::new(NatType::PortRestricted).preserve_ports(true)));
    for (index, name) in names.into_iter().enumerate() {
        sim.add_client(name, async move {
            let socket = UdpSocket::bind("0.0.0.0:7000").await?;
            if has_earlier_mapping {
                socket.send_to(b"unrelated", "203.0.113.1:9").await?;
            }
            sleep(ms(100)).await;
            socket.send_to(b"hello", (public_ips[1 - index], 7000)).await?;
            let result = timeout(ms(1_000), socket.recv(&mut [0; 16])).await;
            assert!(
                result.is_ok(),
                "a datagram was dropped although {name} had sent to its source 10ms before it arrived"
            );
            io::Result::Ok(())
        });
    }
}

#[test]
fn mapping_admits_a_datagram_that_was_already_in_flight() {
    assert_passes_on_default_link(|sim| set_up_hole_punch(sim, true));
    assert_passes_on_default_link(|sim| set_up_hole_punch(sim, false));
}

/// Two hosts of one gateway bind one port, and the second gets the mapping while a datagram is in flight to it over `links[1]`.
/// Returns the time that the datagram took.
fn measure_transit_to_second_host(links: [Link; 2]) -> Option<Duration> {
    let transit_time = Rc::new(std::cell::Cell::new(None));
    let summary = run_seed(0, |sim| {
        sim.set_link("*", "*", create_link());
        sim.set_link("peer", "viewer-0", links[0]);
        sim.set_link("peer", "viewer-1", links[1]);
        add_reflector(sim, "viewer-0");
        let public_ip = sim.add_nat("viewer-*", Nat::new(NatType::PortRestricted).preserve_ports(true));
        sim.add_client("peer", async move {
            sleep(ms(97)).await;
            UdpSocket::bind("0.0.0.0:7000").await?.send_to(&[0], (public_ip, 7000)).await.map(drop)
        });
        let transit_time = transit_time.clone();
        sim.add_client("viewer-1", async move {
            let (send_time, socket) = (Instant::now() + ms(98), UdpSocket::bind("0.0.0.0:7000").await?);
            sleep(ms(99)).await;
            socket.send_to(&[0], "peer:7000").await?;
            transit_time.set(timeout(secs(1), socket.recv(&mut [0])).await.is_ok().then(|| send_time.elapsed()));
            OK
        });
    });
    assert_eq!(summary.result, RunResult::Passed);
    transit_time.get()
}

#[test]
fn datagram_in_flight_takes_the_latency_of_the_host_that_gets_its_mapping() {
    assert_eq!(measure_transit_to_second_host([create_link(), Link::new().latency(ms(200)..=ms(200))]), Some(ms(200)));
}

#[test]
fn datagram_in_flight_has_the_loss_of_the_host_that_gets_its_mapping() {
    let transit_time = measure_transit_to_second_host([create_link(), create_link().loss(1.0)]);
    assert_eq!(transit_time, None);
    for sibling_link in
        [create_link().loss(1.0), Link::new().latency(ms(200)..=ms(200)), create_link().bandwidth(1000, 100)]
    {
        assert_eq!(measure_transit_to_second_host([sibling_link, create_link()]), Some(ms(10)));
    }
}

/// Datagram n leaves at 100 + n ms and takes 50 ms. The mapping appears at 120 ms.
#[test]
fn datagrams_that_precede_their_mapping_keep_their_order_and_faults() {
    let link = Link::new().latency(ms(50)..=ms(50));
    for link in [link.bandwidth(10_000_000, 64_000), link.jitter(ms(5))] {
        assert_seeds_pass(|sim| {
            sim.set_link("*", "*", link);
            add_reflector(sim, "viewer-0");
            let public_ip = sim.add_nat("viewer-*", Nat::new(NatType::PortRestricted).preserve_ports(true));
            sim.schedule_fault(ms(50), Fault::partition("peer", "viewer-1", ms(60)));
            sim.schedule_fault(ms(145), Fault::loss("peer", 1.0, secs(1)));
            sim.add_client("peer", async move {
                let (start, socket) = (Instant::now(), UdpSocket::bind("0.0.0.0:7000").await?);
                for index in (0..5).chain(12..40) {
                    tokio::time::sleep_until(start + ms(100 + u64::from(index))).await;
                    socket.send_to(&[index; 1200], (public_ip, 7000)).await?;
                }
                OK
            });
            sim.add_client("viewer-1", async {
                let (socket, mut buffer) = (UdpSocket::bind("0.0.0.0:7000").await?, [0]);
                sleep(ms(120)).await;
                socket.send_to(&[0], "peer:7000").await?;
                for index in 12..40 {
                    timeout(secs(1), socket.recv(&mut buffer)).await??;
                    assert_eq!(buffer, [index]);
                }
                assert!(timeout(secs(1), socket.recv(&mut buffer)).await.is_err());
                OK
            });
        });
    }
}

/// A peer sends to 2,000 ports of a symmetric gateway, while a host behind it opens 500 mappings to that peer.
/// Returns the number of seeds in which a datagram hits one of them, as 15 do on average.
fn count_port_guesses(host_count: usize, link: Link) -> usize {
    let set_up = |sim: &mut Sim| {
        sim.set_link("*", "*", create_link().loss(1.0));
        sim.set_link("peer", "viewer-last", link);
        (1..host_count).for_each(|index| sim.add_host(format!("viewer-{index}"), pending::<io::Result<()>>));
        let public_ip = sim.add_nat("viewer-*", Nat::new(NatType::Symmetric));
        sim.add_client("peer", async move {
            let socket = UdpSocket::bind("0.0.0.0:7000").await?;
            (30_000..32_000).try_for_each(|port| socket.try_send_to(&[0], (public_ip, port).into()).map(drop))
        });
        sim.add_client("viewer-last", async {
            let mut receives = tokio::task::JoinSet::new();
            sleep(ms(2)).await;
            for _ in 0..500 {
                let socket = connect_udp("peer:7000").await?;
                socket.send(&[0]).await?;
                receives.spawn(async move { while socket.recv(&mut [0]).await.is_err() {} });
            }
            timeout(secs(1), receives.join_next()).await.map(drop).map_err(io::Error::from)
        });
    };
    SEEDS.filter(|&seed| run_seed(seed, set_up).result == RunResult::Passed).count()
}

#[test]
fn random_port_admits_a_datagram_that_was_already_in_flight() {
    assert_eq!([1, 2, 32].map(|host_count| count_port_guesses(host_count, create_link())), [SEEDS.count(); 3]);
    assert_eq!(count_port_guesses(2, create_link().loss(1.0)), 0);
}

#[test]
#[should_panic(expected = "KNOWN BUG guessed-port-of-a-large-gateway:")]
fn random_port_of_a_large_gateway_admits_a_datagram_that_was_already_in_flight() {
    assert!(count_port_guesses(33, create_link()) > 0, "KNOWN BUG guessed-port-of-a-large-gateway: all were dropped");
}

#[test]
fn datagram_to_a_deleted_mapping_crosses_no_link_of_another_host() {
    assert_passes_on_default_link(|sim| {
        add_reflector(sim, "viewer-0");
        sim.add_nat("viewer-*", Nat::new(NatType::Symmetric));
        sim.schedule_fault(ms(100), Fault::nat_rebind("viewer-1", ms(0)));
        sim.add_packet_filter("server", "viewer-0", |_| panic!("viewer-0 has no flow with the server"));
        sim.add_client("viewer-1", async { connect_udp("server:7000").await?.send(&[0]).await.map(drop) });
        sim.add_client("server", async {
            let socket = UdpSocket::bind("0.0.0.0:7000").await?;
            let (_, peer) = socket.recv_from(&mut [0]).await?;
            sleep(ms(200)).await;
            socket.send_to(&[0], peer).await?;
            sleep(ms(200)).await;
            OK
        });
    });
}

#[test]
fn closed_connection_leaves_a_full_gateway_after_two_minutes() {
    assert_passes_on_default_link(|sim| {
        sim.add_nat("client", Nat::new(NatType::PortRestricted).max_flow_count(1));
        sim.add_host("server", run_echo_server);
        sim.add_client("client", async {
            let connect = || timeout(secs(5), TcpStream::connect("server:7000"));
            let mut stream = connect().await??;
            assert!(connect().await.is_err());
            exchange_byte(&mut stream).await?;
            drop(stream);
            sleep(secs(110)).await;
            assert!(connect().await.is_err());
            sleep(secs(6)).await;
            exchange_byte(&mut connect().await??).await
        });
    });
}
