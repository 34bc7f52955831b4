//! Faults on part of the traffic, and send errors.

use super::*;
use std::collections::BTreeSet;

fn list_blocking_faults() -> [Fault; 7] {
    let duration = secs(100);
    [
        Fault::loss("server", 1.0, duration),
        Fault::delay("client", secs(200), duration),
        Fault::isolate("server", duration),
        Fault::partition("server", "!server", duration),
        Fault::hold_one_way("server", "client", duration),
        Fault::link("client", "server", Link::new().loss(1.0), duration),
        Fault::send_error("client", duration),
    ]
}

/// Starts `fault` at 1 s. In half of the seeds the client is behind a NAT gateway.
fn add_scenario(sim: &mut Sim, fault: Fault, client: impl Future<Output = io::Result<()>> + 'static) {
    sim.add_host("server", || run_reflector("server", "[::]:7000"));
    sim.add_client("client", client);
    sim.schedule_fault(secs(1), fault);
    if sim.seed().is_multiple_of(2) {
        sim.add_nat("client", Nat::new(NatType::Symmetric));
    }
}

#[test]
fn each_fault_affects_only_the_selected_traffic() {
    use Traffic::*;
    // Whether these work: old UDP and TCP flows over IPv4, the same over IPv6, and a new UDP flow over IPv4.
    for (conditions, expected_results) in [
        (&[][..], [false; 5]),
        (&[Udp], [false, true, false, true, false]),
        (&[Tcp], [true, false, true, false, true]),
        (&[Ipv4], [false, false, true, true, false]),
        (&[Ipv6, Udp], [true, true, false, true, true]),
        (&[ExistingFlows], [false, false, false, false, true]),
    ] {
        let run_client = move || async move {
            let (mut flows, mut results) = (Vec::new(), Vec::new());
            for address in ["10.0.0.1:7000", "[fd00::1]:7000"] {
                let socket = connect_udp(address).await?;
                query_udp(&socket).await?;
                flows.push((socket, TcpStream::connect(address).await?));
            }
            sleep(secs(1)).await;
            for (socket, stream) in &mut flows {
                results.extend([query_udp(socket).await.is_ok(), query_tcp(stream).await.is_ok()]);
            }
            results.push(query_address("server:7000").await.is_ok());
            assert_eq!(results, expected_results);
            OK
        };
        for fault in list_blocking_faults() {
            let fault = conditions.iter().copied().fold(fault, Fault::only);
            assert_seeds_pass(|sim| add_scenario(sim, fault.clone(), run_client()));
        }
    }
}

#[test]
fn flow_fraction_selects_the_same_flows_in_both_directions() {
    assert_seeds_pass(|sim| {
        add_scenario(sim, Fault::loss("server", 1.0, secs(500)).only(Traffic::FlowFraction(0.25)), async {
            let mut blocked_count = 0;
            sleep(secs(1)).await;
            for _ in 0..400 {
                let socket = connect_udp("server:7000").await?;
                let is_blocked = query_udp(&socket).await.is_err();
                assert_eq!(query_udp(&socket).await.is_err(), is_blocked);
                blocked_count += usize::from(is_blocked);
            }
            // Independent directions would block 175.
            assert!((70..130).contains(&blocked_count), "{blocked_count}");
            OK
        });
    });
}

#[test]
fn send_error_fails_sends_but_not_receives_loopback_or_established_connections() {
    let error_kinds = Rc::new(RefCell::new(BTreeSet::new()));
    assert_seeds_pass(|sim| {
        let error_kinds = error_kinds.clone();
        sim.set_link("*", "*", Link::new().latency(ms(10)..=ms(10)));
        add_scenario(sim, Fault::send_error("client", ms(500)), async move {
            let (socket, mut stream) = (connect_udp("server:7000").await?, TcpStream::connect("server:7000").await?);
            sleep(ms(970)).await;
            query_udp(&socket).await?;
            let error = socket.send_to(&[0], "server:7000").await.unwrap_err();
            error_kinds.borrow_mut().insert(error.kind());
            assert_eq!(get_error_kind(TcpStream::connect("server:7000").await), Some(ErrorKind::NetworkUnreachable));
            socket.send_to(&[0], "client:1").await?;
            let start_time = Instant::now();
            stream.write_u8(0).await?;
            stream.read_u8().await?;
            assert!(start_time.elapsed() > ms(480));
            query_udp(&socket).await.map(drop)
        });
    });
    assert_eq!(error_kinds.take(), [ErrorKind::PermissionDenied, ErrorKind::NetworkUnreachable].into());
}

/// Each datagram has 21 fragments, so 11% survive a loss of 10%.
fn set_up_fragment_loss(sim: &mut Sim, is_fault: bool) {
    sim.set_link("*", "*", create_link().mtu(1500).loss(if is_fault { 0.0 } else { 0.1 }));
    if is_fault {
        sim.schedule_fault(ms(0), Fault::loss("sender", 0.1, ms(60_000)));
    }
    sim.add_client("sender", async {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        for _ in 0..1000 {
            sleep(ms(1)).await;
            socket.send_to(&[0; 30_000], "receiver:7000").await?;
        }
        io::Result::Ok(())
    });
    sim.add_client("receiver", async {
        let (socket, mut datagram_count) = (UdpSocket::bind("0.0.0.0:7000").await?, 0);
        while timeout(ms(5_000), socket.recv(&mut [0; 1])).await.is_ok() {
            datagram_count += 1;
        }
        assert!(datagram_count < 200, "{datagram_count} of 1,000 fragmented datagrams arrived, expected about 110");
        io::Result::Ok(())
    });
}

#[test]
fn loss_applies_to_each_fragment() {
    assert_passes_on_default_link(|sim| set_up_fragment_loss(sim, false));
    assert_passes_on_default_link(|sim| set_up_fragment_loss(sim, true));
}

#[test]
fn retransmitted_handshake_stays_an_existing_flow() {
    assert_passes_on_default_link(|sim| {
        sim.add_host("server", run_echo_server);
        sim.schedule_fault(ms(15), Fault::partition("client", "server", secs(10)).only(Traffic::ExistingFlows));
        sim.add_client("client", async {
            assert!(timeout(secs(9), TcpStream::connect("server:7000")).await.is_err());
            OK
        });
    });
}

#[test]
fn fault_without_delay_spares_an_earlier_packet_that_has_a_filter() {
    assert_seeds_pass(|sim| {
        sim.add_packet_filter("*", "*", |_| relaysim_core::net::FilterAction::Pass);
        sim.add_client("sender", async {
            connect_udp("receiver:7000").await?.send(&[0]).await.map(|_| relaysim_core::reach_marker("sent"))?;
            sleep(secs(1)).await;
            OK
        });
        sim.add_client("receiver", async {
            timeout(secs(1), UdpSocket::bind("0.0.0.0:7000").await?.recv(&mut [0])).await?.map(drop)
        });
        sim.schedule_fault_after(relaysim_model::Trigger::marker("sent"), ms(0), Fault::loss("sender", 1.0, secs(1)));
    });
}

/// Eight tasks take a lock and send, and the third starts a loss. Returns the number of datagrams that arrive.
fn count_filtered_datagrams(seed: u64) -> usize {
    let received_count = Rc::new(std::cell::Cell::new(0));
    let summary = run_seed(seed, |sim| {
        let lock = std::sync::Arc::new(tokio::sync::Mutex::new(()));
        let filter_lock = lock.clone();
        sim.add_packet_filter("*", "*", move |_| {
            filter_lock.try_lock().map(|_| relaysim_core::net::FilterAction::Pass).expect("the lock is held")
        });
        let send_datagram = move || {
            let lock = lock.clone();
            tokio::spawn(async move {
                let guard = lock.lock().await;
                std::future::poll_fn(|_| relaysim_core::task::offer_preemption()).await;
                drop(guard);
                connect_udp("receiver:7000").await?.send(&[0]).await.map(|_| relaysim_core::reach_marker("sent"))
            });
        };
        sim.add_client("sender", async move {
            (0..8).for_each(|_| send_datagram());
            sleep(secs(1)).await;
            OK
        });
        let received_count = received_count.clone();
        sim.add_client("receiver", async move {
            let socket = UdpSocket::bind("0.0.0.0:7000").await?;
            while timeout(secs(1), socket.recv(&mut [0])).await.is_ok() {
                received_count.update(|count| count + 1);
            }
            OK
        });
        let trigger = relaysim_model::Trigger::marker("sent").occurrence(3);
        sim.schedule_fault_after(trigger, ms(0), Fault::loss("sender", 1.0, secs(1)));
    });
    assert_eq!(summary.result, RunResult::Passed, "seed {seed}");
    received_count.get()
}

#[test]
fn filter_finds_no_lock_of_a_preempted_poll() {
    assert_eq!((0..100).map(count_filtered_datagrams).max(), Some(3));
}

#[test]
#[should_panic(expected = "KNOWN BUG filter-after-a-preemption:")]
fn fault_without_delay_spares_a_filtered_packet_after_a_preemption() {
    let has_loss = (0..100).any(|seed| count_filtered_datagrams(seed) < 3);
    assert!(!has_loss, "KNOWN BUG filter-after-a-preemption: the fault dropped an earlier datagram");
}
