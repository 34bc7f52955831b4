//! Timers and segment sizes of TCP, when clocks, links and routes change.

use super::*;

/// The server is suspended from 1 s to 61 s, and its process is killed at `restart_time`.
fn set_up_restart_and_suspend(sim: &mut Sim, restart_time: Duration) {
    sim.add_host("server", run_echo_server);
    sim.schedule_fault(ms(1_000), Fault::suspend("server", ms(60_000)));
    sim.schedule_fault(restart_time, Fault::restart("server", ms(100)));
    sim.add_client("client", async {
        let start = Instant::now();
        let _ = TcpStream::connect("server:7000").await?.read(&mut [0; 1]).await;
        assert!(start.elapsed() < ms(63_000), "the host resumed at 61s, and its FIN arrived at {:?}", start.elapsed());
        io::Result::Ok(())
    });
}

#[test]
fn timer_that_starts_during_a_suspension_runs_from_its_end() {
    assert_passes_on_default_link(|sim| set_up_restart_and_suspend(sim, ms(1_001)));
    assert_passes_on_default_link(|sim| set_up_restart_and_suspend(sim, secs(60)));
}

fn set_up_connect_timeout(sim: &mut Sim, drift_ppm: i32) {
    sim.schedule_fault(ms(0), Fault::clock_drift("client", drift_ppm, ms(500_000)));
    sim.add_client("client", async {
        let start = Instant::now();
        TcpStream::connect("203.0.113.1:9").await.expect_err("the address is unassigned");
        assert!(
            start.elapsed().abs_diff(secs(131)) < ms(20),
            "connect timed out after {:?} on the host's clock",
            start.elapsed()
        );
        io::Result::Ok(())
    });
}

#[test]
fn timers_follow_the_drift_of_their_host() {
    assert_passes_on_default_link(|sim| set_up_connect_timeout(sim, 0));
    assert_passes_on_default_link(|sim| set_up_connect_timeout(sim, -50_000));
    assert_passes_on_default_link(|sim| set_up_connect_timeout(sim, 50_000));
}

/// A connection with the default segment size meets a link fault with `mtu`.
fn set_up_mtu_fault(sim: &mut Sim, mtu: u16) {
    sim.add_host("server", run_echo_server);
    sim.schedule_fault(
        ms(1_000),
        Fault::link("client", "server", create_link().mtu(mtu).drop_fragments(), ms(120_000)),
    );
    sim.add_client("client", async move {
        let mut stream = TcpStream::connect("server:7000").await?;
        sleep(ms(2_000)).await;
        stream.write_all(&[1; 1448]).await?;
        let result = timeout(ms(60_000), stream.read_exact(&mut [0; 1448])).await;
        assert!(matches!(result, Ok(Ok(_))), "a segment of 1,448 bytes did not fit an MTU of {mtu}: {result:?}");
        io::Result::Ok(())
    });
}

#[test]
fn default_segment_fits_an_ethernet_mtu() {
    assert_passes_on_default_link(|sim| set_up_mtu_fault(sim, 1500));
}

/// The uplink has a small MTU. The only member of the service is down from 1 s to 2 s.
fn set_up_upload_after_restart(sim: &mut Sim, connect_time: Duration) {
    sim.set_link_one_way("client", "server", create_link().mtu(1400).drop_fragments());
    sim.add_host("server", run_echo_server);
    sim.add_service_address(SERVICE_IP, "server", Routing::Failover);
    sim.schedule_fault(ms(1_000), Fault::restart("server", ms(1_000)));
    sim.add_client("client", async move {
        sleep(connect_time).await;
        let mut stream = TcpStream::connect("192.0.2.1:7000").await?;
        stream.write_all(&[1; 5000]).await?;
        let result = timeout(ms(300_000), stream.read_exact(&mut [0; 5000])).await;
        assert!(matches!(result, Ok(Ok(_))), "5,000 bytes did not cross a link whose MTU never changed: {result:?}");
        io::Result::Ok(())
    });
}

#[test]
fn segments_fit_the_link_of_a_member_that_starts_during_the_handshake() {
    assert_passes_on_default_link(|sim| set_up_upload_after_restart(sim, ms(2_500)));
    assert_passes_on_default_link(|sim| set_up_upload_after_restart(sim, ms(1_500)));
}

#[test]
fn segments_fit_the_link_that_follows_a_link_fault() {
    assert_passes_on_default_link(|sim| {
        set_up_upload_after_restart(sim, ms(2_500));
        sim.schedule_fault(ms(2_400), Fault::link("client", "server", create_link(), ms(115)));
    });
}

#[test]
fn syn_backoff_ends_at_two_minutes() {
    assert_seeds_pass(|sim| {
        sim.set_timeout(secs(20_000));
        sim.add_client("client", async {
            for (retry_count, expected_seconds) in [(15, 131 + 5 * 120), (127, 131 + 117 * 120)] {
                let (start, socket) = (Instant::now(), relaysim_core::net::TcpSocket::new(false)?);
                socket.set_option(relaysim_core::net::TcpOption::SynRetryCount, retry_count)?;
                socket.start_connect(SERVICE)?;
                let result = std::future::poll_fn(|context| socket.poll_connect(context)).await;
                assert_eq!(get_error_kind(result), Some(ErrorKind::TimedOut));
                assert_eq!(start.elapsed(), secs(expected_seconds));
            }
            OK
        });
    });
}

#[test]
fn receive_buffer_grows_after_any_idle_time() {
    const LENGTH: usize = 20 << 20;
    for idle_minutes in [1, 36, 71, 72] {
        let summary = run_seed(0, |sim| {
            sim.set_timeout(secs(10_000));
            sim.set_link("*", "*", Link::new().latency(ms(50)..=ms(50)));
            sim.add_client("server", async move {
                let mut stream = TcpListener::bind("0.0.0.0:7000").await?.accept().await?.0;
                stream.read_u8().await?;
                stream.write_all(&vec![0; LENGTH]).await
            });
            sim.add_client("client", async move {
                let mut stream = TcpStream::connect("server:7000").await?;
                sleep(secs(60 * idle_minutes)).await;
                stream.write_u8(0).await?;
                let start = Instant::now();
                stream.read_exact(&mut vec![0; LENGTH]).await?;
                assert!(start.elapsed() < secs(5), "20 MiB took {:?}", start.elapsed());
                OK
            });
        });
        assert_eq!(summary.result, RunResult::Passed, "after {idle_minutes} minutes");
    }
}

#[test]
fn old_syn_does_not_spoil_a_simultaneous_open() {
    async fn connect_to_peer(peer: IpAddr) -> io::Result<TcpStream> {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::UNSPECIFIED, 5000).into())?;
        socket.connect((peer, 5000).into()).await
    }
    assert_passes_on_default_link(|sim| {
        use relaysim_core::net::FilterAction;
        let [first_ip, second_ip] = ["first", "second"].map(|name| sim.get_host_address(name));
        sim.add_client("first", async move {
            assert!(timeout(ms(1), connect_to_peer(second_ip)).await.is_err());
            let mut stream = connect_to_peer(second_ip).await?;
            exchange_byte(&mut stream).await
        });
        sim.add_client("second", async move { exchange_byte(&mut connect_to_peer(first_ip).await?).await });
        // The answers to the old SYN would get a reset.
        sim.add_packet_filter("second", "first", |packet| {
            if (ms(5)..ms(15)).contains(&packet.time) { FilterAction::Drop } else { FilterAction::Pass }
        });
    });
}

/// Returns the number of seeds in which a client connects to a listener that it has spawned, and has not waited for.
fn count_early_connections(yield_count: usize) -> usize {
    let connect = move || async move {
        tokio::spawn(run_echo_server());
        for _ in 0..yield_count {
            tokio::task::yield_now().await;
        }
        TcpStream::connect((Ipv4Addr::LOCALHOST, 7000)).await.map(drop)
    };
    SEEDS.filter(|&seed| run_seed(seed, |sim| sim.add_client("client", connect())).result == RunResult::Passed).count()
}

#[test]
fn loopback_connect_finds_a_listener_that_was_spawned_before_a_yield() {
    assert_eq!(count_early_connections(1), SEEDS.count());
}

#[test]
fn loopback_connect_is_refused_before_the_listener_is_bound() {
    assert_eq!(count_early_connections(0), 0);
}

#[test]
fn loopback_connect_finds_a_listener_whose_task_tokio_polls_first() {
    assert_seeds_pass(|sim| {
        sim.add_client("spawned", async {
            tokio::spawn(run_echo_server());
            tokio::spawn(TcpStream::connect((Ipv4Addr::LOCALHOST, 7000))).await?.map(drop)
        });
        sim.add_client("named", async {
            tokio::spawn(run_echo_server());
            TcpStream::connect("localhost:7000").await.map(drop)
        });
        sim.add_client("signalled", async {
            let (sender, receiver) = tokio::sync::oneshot::channel();
            let client = tokio::spawn(async {
                tokio::spawn(run_echo_server());
                receiver.await.unwrap();
                TcpStream::connect("127.0.0.1:7000").await
            });
            tokio::spawn(async { sender.send(()) });
            client.await?.map(drop)
        });
        sim.add_client("retrying", async {
            tokio::spawn(run_echo_server());
            assert!(TcpStream::connect("127.0.0.1:7000").await.is_err());
            TcpStream::connect("127.0.0.1:7000").await.map(drop)
        });
    });
}

#[test]
fn cancelled_poll_can_drop_its_stream_after_a_power_loss() {
    for seed in 0..50 {
        let summary = run_seed(seed, |sim| {
            sim.add_host::<_, io::Error>("server", || async {
                let listener = TcpListener::bind("0.0.0.0:7000").await?;
                loop {
                    let (mut stream, _) = listener.accept().await?;
                    tokio::spawn(async move {
                        stream.read_u8().await.inspect(|_| relaysim_core::reach_marker("request")).ok()?;
                        let lock = std::future::poll_fn(|_| relaysim_core::task::offer_preemption());
                        Some(futures_util::future::join(lock, async move { drop(stream) }).await)
                    });
                }
            });
            let trigger = relaysim_model::Trigger::marker("request").occurrence(8);
            sim.schedule_fault_after(trigger, ms(0), Fault::power_loss("server", ms(100)));
            sim.add_client("client", async {
                let mut streams = Vec::new();
                for _ in 0..16 {
                    streams.push(TcpStream::connect("server:7000").await?);
                }
                sleep(ms(10)).await;
                streams.iter().try_for_each(|stream| stream.try_write(&[0]).map(drop))?;
                sleep(secs(1)).await;
                TcpStream::connect("server:7000").await.map(drop)
            });
        });
        assert_eq!(summary.result, RunResult::Passed, "seed {seed}");
    }
}

#[test]
fn segments_from_behind_a_translation_fit_the_link_of_their_member() {
    for has_gateway in [false, true] {
        assert_seeds_pass(|sim| {
            sim.set_link_one_way("client", "edge-1", Link::new().mtu(1400).drop_fragments());
            sim.add_service_address(SERVICE_IP, "edge-*", Routing::Ecmp);
            if has_gateway {
                sim.add_nat("client", Nat::new(NatType::Symmetric));
            } else {
                sim.add_service_address([192, 0, 2, 2], "client", Routing::Translated);
            }
            ["edge-0", "edge-1"].into_iter().for_each(|name| sim.add_host(name, run_echo_server));
            sim.add_client("client", async {
                for _ in 0..8 {
                    let mut stream = TcpStream::connect(SERVICE).await?;
                    stream.write_all(&[0; 5000]).await?;
                    timeout(secs(1), stream.read_exact(&mut [0; 5000])).await??;
                }
                OK
            });
        });
    }
}

#[test]
fn note_lists_only_the_segments_that_a_later_incarnation_receives() {
    for (downtime, has_note) in [(ms(10), true), (secs(5), false)] {
        let summary = run_seed(0, move |sim| {
            sim.deliver_packets_across_restarts();
            sim.set_link("*", "*", Link::new().latency(ms(100)..=ms(100)));
            sim.add_host("server", run_echo_server);
            sim.schedule_fault(ms(1_050), Fault::restart("server", downtime));
            sim.add_client("client", async {
                let start = Instant::now();
                let mut stream = TcpStream::connect("server:7000").await?;
                tokio::time::sleep_until(start + secs(1)).await;
                stream.write_all(b"late").await?;
                sleep(secs(1)).await;
                Err::<(), _>(io::Error::other("list the notes"))
            });
        });
        let notes = &summary.get_failure().unwrap().notes;
        assert_eq!(notes.iter().any(|note| note.contains("received a packet")), has_note, "{downtime:?}: {notes:?}");
    }
}

#[test]
fn new_connection_loses_full_segments_only_in_a_black_hole() {
    let tunnel = create_link().mtu(1380);
    for (link, length, expects_echo) in [
        (tunnel.drop_fragments(), 1900, true),
        (tunnel.mtu_black_hole(), 1900, false),
        (tunnel.mtu_black_hole(), 1328, true),
    ] {
        assert_seeds_pass(|sim| {
            sim.set_link("*", "*", link);
            sim.add_host("server", run_echo_server);
            sim.add_client("client", async move {
                let (mut stream, mut message) = (TcpStream::connect("server:7000").await?, vec![0; length]);
                stream.write_all(&message).await?;
                assert_eq!(timeout(secs(30), stream.read_exact(&mut message)).await.is_ok(), expects_echo);
                OK
            });
        });
    }
}
