//! Socket options whose effect needs another host.

use super::*;
use relaysim_core::net::SocketOption;
use tokio::net::TcpSocket;

/// Sends `length` bytes with don't-fragment three times: at once, after 100 ms and after 11 minutes.
#[track_caller]
fn assert_size_errors(link: Link, is_probe: bool, length: usize, expected_errors: [bool; 3], expected_mtu: u16) {
    assert_seeds_pass(|sim| {
        add_reflector(sim, "server");
        sim.set_timeout(secs(1000));
        sim.set_link("*", "*", link);
        let address = SocketAddr::new(sim.get_host_address("server"), 7000);
        sim.add_client("client", async move {
            let socket = relaysim_core::net::UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
            socket.set_option(SocketOption::DontFragment, 1)?;
            socket.set_option(SocketOption::IgnorePathMtu, is_probe.into())?;
            socket.connect(address)?;
            for (delay, is_error) in [ms(0), ms(100), secs(660)].into_iter().zip(expected_errors) {
                sleep(delay).await;
                let error = socket.try_send(&vec![0; length], None).err();
                assert_eq!(error.and_then(|error| error.raw_os_error()), is_error.then_some(libc::EMSGSIZE));
                if delay == ms(100) {
                    assert_eq!(socket.get_path_mtu()?, expected_mtu);
                    socket.try_send(&vec![0; usize::from(expected_mtu) - 28], None)?;
                }
            }
            OK
        });
    });
}

#[test]
fn datagram_above_the_known_mtu_fails_with_dont_fragment() {
    let tunnel = create_link().mtu(1280);
    assert_size_errors(tunnel, false, 1253, [false, true, false], 1280);
    assert_size_errors(tunnel, false, 1252, [false; 3], 1500);
    assert_size_errors(tunnel, true, 1472, [false; 3], 1500);
    assert_size_errors(tunnel, true, 1473, [true; 3], 1500);
    assert_size_errors(tunnel.drop_fragments(), false, 1253, [false; 3], 1500);
    assert_size_errors(create_link().mtu(9000), true, 8973, [true; 3], 9000);
    assert_size_errors(create_link(), false, 8973, [false; 3], 1500);
}

#[test]
fn each_gateway_decrements_the_ttl() {
    assert_passes_on_default_link(|sim| {
        add_reflector(sim, "server");
        add_reflector(sim, "viewer-1");
        sim.add_nat("viewer-*", Nat::new(NatType::FullCone));
        let peer_ip = sim.add_nat("peer", Nat::new(NatType::FullCone).preserve_ports(true));
        sim.add_client("peer", async {
            let (socket, mut buffer) = (UdpSocket::bind("0.0.0.0:7000").await?, [0]);
            socket.send_to(&[0], "server:9").await?;
            socket.recv(&mut buffer).await?;
            assert_eq!(buffer, [3]);
            OK
        });
        sim.add_client("viewer-0", async move {
            for ttl in 1..=3 {
                for (address, is_reachable) in [("viewer-1:7000", true), ("server:7000", ttl > 1)] {
                    let (socket, mut stream) = (connect_udp(address).await?, TcpStream::connect(address).await?);
                    socket.set_ttl(ttl).and(stream.set_ttl(ttl))?;
                    assert_eq!(query_udp(&socket).await.is_ok(), is_reachable);
                    assert_eq!(query_tcp(&mut stream).await.is_ok(), is_reachable);
                    socket.send_to(&[ttl as u8], (peer_ip, 7000)).await?;
                }
            }
            OK
        });
    });
}

#[test]
fn socket_sends_only_on_its_device() {
    assert_passes_on_default_link(|sim| {
        add_reflector(sim, "server");
        let server_ip = sim.get_host_address("server");
        sim.add_client("client", async move {
            tokio::spawn(run_reflector("client", "0.0.0.0:7000"));
            for (device, ip) in ["lo", "eth0"]
                .into_iter()
                .flat_map(|device| [(device, server_ip), (device, Ipv4Addr::LOCALHOST.into())])
            {
                let (udp, tcp) = (UdpSocket::bind("0.0.0.0:0").await?, TcpSocket::new_v4()?);
                udp.bind_device(Some(device.as_bytes())).and(tcp.bind_device(Some(device.as_bytes())))?;
                udp.connect((ip, 7000)).await?;
                let expected = (ip.is_loopback() != (device == "lo")).then_some(ErrorKind::TimedOut);
                assert_eq!(get_error_kind(query_udp(&udp).await), expected, "{device} {ip}");
                assert_eq!(get_error_kind(tcp.connect((ip, 7000).into()).await), expected, "{device} {ip}");
            }
            OK
        });
    });
}

#[test]
fn device_applies_to_each_later_datagram() {
    for is_connected in [false, true] {
        assert_passes_on_default_link(|sim| {
            sim.add_client("server", async {
                let (socket, mut buffer) = (UdpSocket::bind("0.0.0.0:7000").await?, [0; 8]);
                for expected in ["eth0", ""] {
                    let length = socket.recv(&mut buffer).await?;
                    assert_eq!(&buffer[..length], expected.as_bytes());
                }
                OK
            });
            let server = SocketAddr::from((sim.get_host_address("server"), 7000));
            sim.add_client("client", async move {
                let socket =
                    if is_connected { connect_udp("server:7000").await? } else { UdpSocket::bind("0.0.0.0:0").await? };
                for device in ["lo", "eth0", "lo", ""].map(str::as_bytes) {
                    socket.bind_device(Some(device))?;
                    if is_connected {
                        socket.send(device).await?
                    } else {
                        socket.send_to(device, server).await?
                    };
                }
                OK
            });
        });
    }
}

#[test]
fn connection_cannot_move_to_a_device_without_its_peer() {
    for (device, expected) in [("eth0", None), ("lo", Some(relaysim_model::FailureKind::Unsupported))] {
        let summary = relaysim_core::run(Default::default(), |sim| {
            add_reflector(sim, "server");
            sim.add_client("client", async move {
                let mut stream = TcpStream::connect("server:7000").await?;
                relaysim_core::net::Socket::find(std::os::fd::AsRawFd::as_raw_fd(&stream))
                    .unwrap()
                    .bind_device(device.as_bytes())?;
                query_tcp(&mut stream).await.map(drop)
            });
        });
        let kind =
            if let relaysim_model::RunResult::Failed(failure) = summary.result { Some(failure.kind) } else { None };
        assert_eq!(kind, expected, "{device}");
    }
}

#[test]
fn sockets_of_two_devices_share_a_port() {
    async fn assert_device(address: &str, expected: &str) -> io::Result<()> {
        assert_eq!(query_address(address).await?.host, expected);
        assert_eq!(query_tcp(&mut TcpStream::connect(address).await?).await?.host, expected);
        sleep(secs(1)).await;
        OK
    }
    assert_passes_on_default_link(|sim| {
        sim.add_client("client", assert_device("server:7000", "eth0"));
        sim.add_client("server", async move {
            for device in ["lo", "eth0"] {
                let address = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 7000));
                let (udp, tcp) = (relaysim_core::net::UdpSocket::new(false)?, TcpSocket::new_v4()?);
                relaysim_core::net::Socket::find(udp.get_descriptor()).unwrap().bind_device(device.as_bytes())?;
                tcp.bind_device(Some(device.as_bytes()))?;
                udp.bind_to(address).and(tcp.bind(address))?;
                let descriptor = relaysim_core::net::Socket::Udp(udp).into_descriptor();
                // SAFETY: nothing else owns `descriptor`.
                let udp = UdpSocket::from_std(unsafe { std::os::fd::FromRawFd::from_raw_fd(descriptor) })?;
                tokio::spawn(reflect_on_sockets(device, udp, tcp.listen(1)?));
            }
            assert_device("127.0.0.1:7000", "lo").await
        });
    });
}

#[test]
fn close_lingers_until_the_acknowledgment_or_the_timeout() {
    for (is_partitioned, linger, expected) in
        [(false, Some(secs(3)), ms(20)..ms(70)), (true, Some(secs(3)), secs(3)..ms(3002)), (true, None, ms(0)..ms(1))]
    {
        // The stream is dropped by its task, with that task's future, and with its unread output.
        for owner_index in 0..3 {
            assert_passes_on_default_link(|sim| {
                add_reflector(sim, "server");
                if is_partitioned {
                    sim.schedule_fault(ms(500), Fault::partition("client", "server", secs(10)));
                }
                let expected = expected.clone();
                sim.add_client("client", async move {
                    let stream = TcpStream::connect("server:7000").await?;
                    stream.set_linger(linger)?;
                    sleep(secs(1)).await;
                    let (start, (sender, receiver)) = (Instant::now(), tokio::sync::oneshot::channel::<()>());
                    let resources = (stream, sender);
                    match owner_index {
                        0 => drop(resources),
                        1 => tokio::spawn(async move { (pending::<()>().await, resources) }).abort(),
                        _ => drop(tokio::spawn(async move { resources })),
                    }
                    receiver.await.unwrap_err();
                    assert!(expected.contains(&start.elapsed()), "{owner_index}: {:?}", start.elapsed());
                    OK
                });
            });
        }
    }
}

#[test]
fn host_can_die_while_it_lingers() {
    for fault in [Fault::restart, Fault::power_loss] {
        assert_passes_on_default_link(|sim| {
            add_reflector(sim, "server");
            sim.add_host("edge", async || {
                let streams = [TcpStream::connect("server:7000").await?, TcpStream::connect("server:7000").await?];
                streams.iter().try_for_each(|stream| stream.set_linger(Some(secs(60))))?;
                sleep(secs(1)).await;
                drop(streams);
                run_reflector("edge", "0.0.0.0:7000").await
            });
            sim.schedule_fault(ms(500), Fault::partition("edge", "server", secs(2)));
            [secs(2), ms(3500)].into_iter().for_each(|time| sim.schedule_fault(time, fault("edge", secs(1))));
            sim.add_client("client", async {
                sleep(secs(10)).await;
                query_address("edge:7000").await.map(drop)
            });
        });
    }
}

#[test]
fn learned_mtu_is_independent_of_later_links() {
    assert_seeds_pass(|sim| {
        add_reflector(sim, "server");
        sim.schedule_fault(secs(0), Fault::link("client", "server", create_link().mtu(1400), secs(1)));
        sim.schedule_fault(secs(1), Fault::link("client", "server", create_link().mtu(1280).drop_fragments(), secs(1)));
        let address = SocketAddr::new(sim.get_host_address("server"), 7000);
        sim.add_client("client", async move {
            let socket = relaysim_core::net::UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
            socket.set_option(SocketOption::DontFragment, 1).and(socket.connect(address))?;
            sleep(ms(500)).await;
            socket.try_send(&[0; 1373], None)?;
            for _ in 0..2 {
                sleep(secs(1)).await;
                assert_eq!(socket.get_path_mtu()?, 1400);
                assert_eq!([1372, 1373].map(|length| socket.try_send(&vec![0; length], None).is_ok()), [true, false]);
            }
            OK
        });
    });
}

#[test]
fn hairpin_is_one_hop() {
    assert_passes_on_default_link(|sim| {
        add_reflector(sim, "server");
        sim.add_nat("viewer", Nat::new(NatType::FullCone));
        sim.add_client("viewer", async {
            let (socket, mut buffer) = (UdpSocket::bind("0.0.0.0:0").await?, [0; 100]);
            socket.set_ttl(2)?;
            socket.send_to(&[0], "server:7000").await?;
            let length = socket.recv(&mut buffer).await?;
            socket.send_to(&[0], Reply::parse(&buffer[..length]).source).await?;
            timeout(secs(1), socket.recv(&mut buffer)).await?.map(drop)
        });
    });
}

#[test]
fn power_loss_clears_the_learned_mtu() {
    assert_seeds_pass(|sim| {
        sim.set_link("*", "*", create_link().mtu(1280));
        let (address, results) =
            (SocketAddr::new(sim.get_host_address("client"), 7000), Rc::new(RefCell::new(Vec::new())));
        let sender_results = results.clone();
        sim.add_host("sender", move || {
            let socket = relaysim_core::net::UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0).into()).unwrap();
            socket.set_option(SocketOption::DontFragment, 1).and(socket.connect(address)).unwrap();
            sender_results.borrow_mut().push(socket.try_send(&[0; 1400], None).is_ok());
            pending::<io::Result<()>>()
        });
        sim.schedule_fault(secs(1), Fault::restart("sender", secs(1)));
        sim.schedule_fault(secs(3), Fault::power_loss("sender", secs(1)));
        sim.add_client("client", async move {
            sleep(secs(5)).await;
            assert_eq!(results.take(), [true, false, true]);
            OK
        });
    });
}

#[test]
fn dont_fragment_of_a_dual_stack_socket_applies_to_one_family() {
    let options =
        [(libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_DO), (libc::IPPROTO_IPV6, libc::IPV6_DONTFRAG, 1)];
    for ((level, name, value), expected) in options.into_iter().zip([[false, true], [true, false]]) {
        assert_seeds_pass(|sim| {
            add_reflector(sim, "server");
            sim.set_link("*", "*", create_link().mtu(1500));
            let ips = [sim.get_host_address("server"), sim.get_host_ipv6_address("server")];
            sim.add_client("client", async move {
                let socket = UdpSocket::bind("[::]:0").await?;
                let descriptor = std::os::fd::AsRawFd::as_raw_fd(&socket);
                // SAFETY: the pointer and the length are those of `value`.
                let code = unsafe { relaysim_libc::setsockopt(descriptor, level, name, (&raw const value).cast(), 4) };
                assert_eq!(code, 0);
                assert_eq!(ips.map(|ip| socket.try_send_to(&[0; 2000], (ip, 7000).into()).is_ok()), expected);
                OK
            });
        });
    }
}
