use super::*;
use std::collections::BTreeSet;

const MEMBERS: [&str; 3] = ["edge-0", "edge-1", "edge-2"];

/// Returns the members that answer 40 new UDP flows and 40 new connections.
async fn list_answering_members(address: SocketAddr) -> io::Result<[Vec<String>; 2]> {
    let mut members = [BTreeSet::new(), BTreeSet::new()];
    for _ in 0..40 {
        let socket = connect_udp(address).await?;
        let reply = query_udp(&socket).await?;
        assert_eq!((&query_udp(&socket).await?, reply.source), (&reply, socket.local_addr()?));
        members[0].insert(reply.host);
        members[1].insert(query_tcp(&mut TcpStream::connect(address).await?).await?.host);
    }
    Ok(members.map(Vec::from_iter))
}

#[test]
fn flows_are_spread_over_the_running_members() {
    let ipv6_service = "[2001:db8::1]:7000";
    for (routing, service, bind_address) in [
        (Routing::Ecmp, SERVICE, "192.0.2.1:7000"),
        (Routing::Ecmp, ipv6_service.parse().unwrap(), ipv6_service),
        (Routing::Translated, SERVICE, "0.0.0.0:7000"),
        (Routing::Translated, ipv6_service.parse().unwrap(), "[::]:7000"),
    ] {
        assert_seeds_pass(|sim| {
            MEMBERS.into_iter().for_each(|name| sim.add_host(name, move || run_reflector(name, bind_address)));
            sim.add_service_address(service.ip(), "edge-*", routing);
            sim.schedule_fault(secs(10), Fault::restart("edge-0", secs(100)));
            sim.schedule_fault(secs(20), Fault::restart("edge-*", secs(100)));
            sim.add_client("client", async move {
                assert_eq!(list_answering_members(service).await?, [MEMBERS; 2]);
                sleep(secs(10)).await;
                assert_eq!(list_answering_members(service).await?, [&MEMBERS[1..]; 2]);
                sleep(secs(10)).await;
                assert_eq!(get_error_kind(query_address(service).await), Some(ErrorKind::TimedOut));
                OK
            });
        });
    }
}

#[test]
fn translated_members_keep_their_own_addresses_for_other_flows() {
    assert_seeds_pass(|sim| {
        ["origin", "edge-0"].into_iter().for_each(|name| add_reflector(sim, name));
        sim.add_service_address(SERVICE_IP, "edge-*", Routing::Translated);
        let own_ip = sim.get_host_address("edge-1");
        sim.add_client("edge-1", async move {
            tokio::spawn(run_reflector("edge-1", "0.0.0.0:7000"));
            assert_eq!(get_error_kind(UdpSocket::bind((SERVICE_IP, 0)).await), Some(ErrorKind::AddrNotAvailable));
            for name in ["origin", "edge-0"] {
                assert_eq!(query_address((name, 7000)).await?.source.ip(), own_ip);
            }
            assert_eq!(list_answering_members(SERVICE).await?, [&MEMBERS[..2]; 2]);
            OK
        });
    });
}

#[test]
fn single_translated_member_is_behind_a_one_to_one_nat() {
    assert_seeds_pass(|sim| {
        sim.add_service_address(SERVICE_IP, "edge", Routing::Translated);
        sim.add_client("edge", async {
            tokio::spawn(run_reflector("edge", "0.0.0.0:7000"));
            let socket = connect_udp("client:7000").await?;
            assert_eq!(query_udp(&socket).await?.source, (SERVICE_IP, socket.local_addr()?.port()).into());
            for address in ["192.0.2.1:7000", "edge:7000", "localhost:7000"] {
                assert_eq!(query_address(address).await?.host, "edge");
            }
            sleep(secs(1)).await;
            OK
        });
        sim.add_client("client", async {
            tokio::spawn(run_reflector("client", "0.0.0.0:7000"));
            assert_eq!(query_address(SERVICE).await?.host, "edge");
            assert_eq!(get_error_kind(query_address("edge:7000").await), Some(ErrorKind::TimedOut));
            OK
        });
    });
}

#[test]
fn failover_address_follows_the_first_running_member() {
    assert_seeds_pass(|sim| {
        sim.add_host("edge-0", || run_reflector("edge-0", SERVICE));
        sim.add_client("edge-1", async {
            assert_eq!(get_error_kind(TcpListener::bind(SERVICE).await), Some(ErrorKind::AddrNotAvailable));
            sleep(ms(999)).await;
            let socket = UdpSocket::bind((SERVICE_IP, 7001)).await?;
            tokio::spawn(run_reflector("edge-1", SERVICE));
            let local_socket = connect_udp(SERVICE).await?;
            assert_eq!(query_udp(&local_socket).await?.host, "edge-1");
            assert!(timeout(secs(3), socket.recv(&mut [0])).await.is_err());
            assert_eq!(get_error_kind(socket.send_to(&[0], "client:1").await), Some(ErrorKind::NetworkUnreachable));
            assert_eq!(query_udp(&local_socket).await?.host, "edge-0");
            OK
        });
        sim.add_client("client", async {
            let socket = connect_udp(SERVICE).await?;
            for expected_host in ["edge-0", "edge-1", "edge-0"] {
                assert_eq!(query_udp(&socket).await?.host, expected_host);
                sleep(secs(1)).await;
            }
            socket.send_to(&[0], (SERVICE_IP, 7001)).await.map(drop)
        });
        sim.add_nat("client", Nat::new(NatType::Symmetric));
        sim.add_service_address(SERVICE_IP, "edge-*", Routing::Failover);
        sim.schedule_fault(secs(1), Fault::restart("edge-0", secs(1)));
    });
}

#[test]
fn segments_to_a_service_fit_the_link_of_its_member() {
    assert_seeds_pass(|sim| {
        sim.set_link("*", "*", Link::new().mtu(1280).drop_fragments());
        sim.add_service_address(SERVICE_IP, "edge", Routing::Ecmp);
        sim.add_client("client", async { TcpStream::connect(SERVICE).await?.write_all(&[0; 9000]).await });
        sim.add_client("edge", async {
            TcpListener::bind("0.0.0.0:7000").await?.accept().await?.0.read_exact(&mut [0; 9000]).await.map(drop)
        });
    });
}

fn configure_server_address(sim: &mut Sim, has_one_to_one_nat: bool) -> SocketAddr {
    if !has_one_to_one_nat {
        return (sim.get_host_address("server"), 7000).into();
    }
    sim.add_service_address(SERVICE_IP, "server", Routing::Translated);
    (SERVICE_IP, 7000).into()
}

/// The server writes a response and exits. There is no fault.
fn set_up_response_before_exit(sim: &mut Sim, has_one_to_one_nat: bool) {
    const RESPONSE_LENGTH: usize = 40_000;
    sim.add_host("server", || async {
        let (mut stream, _) = TcpListener::bind("0.0.0.0:7000").await?.accept().await?;
        stream.write_all(&[7; RESPONSE_LENGTH]).await?;
        stream.shutdown().await
    });
    let address = configure_server_address(sim, has_one_to_one_nat);
    sim.add_client("client", async move {
        let (mut stream, mut response) = (TcpStream::connect(address).await?, Vec::new());
        let result = timeout(ms(300_000), stream.read_to_end(&mut response)).await;
        let length = response.len();
        assert!(matches!(result, Ok(Ok(RESPONSE_LENGTH))), "read {length} of {RESPONSE_LENGTH} bytes, then {result:?}");
        io::Result::Ok(())
    });
}

#[test]
fn written_data_drains_through_a_one_to_one_nat() {
    assert_passes_on_default_link(|sim| set_up_response_before_exit(sim, false));
    assert_passes_on_default_link(|sim| set_up_response_before_exit(sim, true));
}

fn set_up_connect_during_restart(sim: &mut Sim, has_one_to_one_nat: bool) {
    sim.add_host("server", run_echo_server);
    let address = configure_server_address(sim, has_one_to_one_nat);
    sim.schedule_fault(ms(1_000), Fault::restart("server", ms(20_000)));
    sim.add_client("client", async move {
        sleep(ms(2_000)).await;
        let result = timeout(ms(10_000), TcpStream::connect(address)).await;
        let is_refused = matches!(&result, Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused);
        assert!(is_refused, "expected ECONNREFUSED from a host without a process, got {result:?}");
        io::Result::Ok(())
    });
}

#[test]
fn connect_is_refused_through_a_one_to_one_nat() {
    assert_passes_on_default_link(|sim| set_up_connect_during_restart(sim, false));
    assert_passes_on_default_link(|sim| set_up_connect_during_restart(sim, true));
}

/// One host has 200 connections to the service address and 100 to each member. There is no fault.
fn set_up_direct_and_service_connections(sim: &mut Sim, routing: Routing) {
    sim.add_host("edge-0", run_echo_server);
    sim.add_host("edge-1", run_echo_server);
    sim.add_service_address(SERVICE_IP, "edge-*", routing);
    sim.add_client("client", async {
        let mut streams = Vec::new();
        for address in ["192.0.2.1:7000", "edge-0:7000", "192.0.2.1:7000", "edge-1:7000"].repeat(100) {
            streams.push((address, TcpStream::connect(address).await?));
        }
        for (address, stream) in &mut streams {
            let result = exchange_byte(stream).await;
            assert!(result.is_ok(), "the connection from {} to {address} failed: {result:?}", stream.local_addr()?);
        }
        io::Result::Ok(())
    });
}

#[test]
fn direct_and_translated_connections_stay_separate() {
    assert_passes_on_default_link(|sim| set_up_direct_and_service_connections(sim, Routing::Ecmp));
    assert_passes_on_default_link(|sim| set_up_direct_and_service_connections(sim, Routing::Translated));
}

/// edge-0 receives a datagram through the service at 1 s, and sends its own request to that peer at `request_time`.
fn set_up_request_after_translated_flow(sim: &mut Sim, request_time: Duration, moves_flow: bool) {
    let socket_count = 16;
    let (sender, receiver) = tokio::sync::watch::channel(());
    sim.add_host("edge-0", move || {
        let mut receiver = receiver.clone();
        async move {
            let socket = UdpSocket::bind("0.0.0.0:7000").await?;
            receiver.changed().await.unwrap();
            for port in 1..=socket_count {
                socket.send_to(&[0], ("client", 8000 + port)).await?;
            }
            OK
        }
    });
    add_reflector(sim, "edge-1");
    sim.add_service_address(SERVICE_IP, "edge-*", Routing::Translated);
    sim.schedule_fault(ms(500), Fault::restart("edge-1", secs(1)));
    let own_ip = sim.get_host_address("edge-0");
    sim.add_client("client", async move {
        let (start, mut checks) = (Instant::now(), Vec::new());
        for port in 1..=socket_count {
            checks.push(tokio::spawn(async move {
                let socket = UdpSocket::bind(("0.0.0.0", 8000 + port)).await?;
                for _ in 0..=u8::from(moves_flow) {
                    sleep(secs(1)).await;
                    socket.send_to(&[0], SERVICE).await?;
                }
                if moves_flow && timeout(ms(100), socket.recv(&mut [0])).await.is_err() {
                    return Ok(None);
                }
                socket.recv_from(&mut [0]).await.map(|(_, source)| Some(source.ip()))
            }));
        }
        tokio::time::sleep_until(start + request_time).await;
        sender.send(()).unwrap();
        let mut source_ips = BTreeSet::new();
        for check in checks {
            source_ips.extend(check.await??);
        }
        assert_eq!(source_ips, [own_ip].into());
        OK
    });
}

#[test]
fn translated_udp_flow_expires() {
    assert_seeds_pass(|sim| set_up_request_after_translated_flow(sim, secs(122), false));
}

#[test]
fn translated_udp_flow_ends_when_it_moves_to_another_member() {
    assert_seeds_pass(|sim| set_up_request_after_translated_flow(sim, secs(5), true));
}

#[test]
fn translated_udp_flow_ends_with_its_incarnation() {
    assert_seeds_pass(|sim| {
        set_up_request_after_translated_flow(sim, secs(5), false);
        sim.schedule_fault(secs(3), Fault::restart("edge-0", ms(1)));
    });
}

#[test]
fn replies_of_two_services_to_one_socket_keep_their_addresses() {
    assert_seeds_pass(|sim| {
        let services = [SERVICE, ([192, 0, 2, 2], 7000).into()];
        ["edge-0", "edge-1"].into_iter().for_each(|name| add_reflector(sim, name));
        services.iter().for_each(|service| sim.add_service_address(service.ip(), "edge-*", Routing::Translated));
        sim.add_client("client", async move {
            let (socket, mut buffer, mut replies) = (UdpSocket::bind("0.0.0.0:0").await?, [0; 100], BTreeSet::new());
            for service in services.repeat(3) {
                socket.send_to(&[0], service).await?;
            }
            for _ in 0..6 {
                let (length, source) = socket.recv_from(&mut buffer).await?;
                replies.insert((source, buffer[..length].to_vec()));
            }
            assert_eq!(Vec::from_iter(replies.into_iter().map(|(source, _)| source)), services);
            OK
        });
    });
}
