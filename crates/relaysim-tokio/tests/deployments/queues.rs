//! A packet in a bandwidth queue is subject to what happens until it leaves.

use super::*;

/// The sender offers 1 Mbit/s. `fault` starts at 5 s, and the link takes 10 ms.
fn set_up_send_queue(sim: &mut Sim, fault: Fault) {
    sim.add_host("sender", || async {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        for _ in 0..1000 {
            socket.send_to(&[0; 1200], "receiver:7000").await?;
            sleep(ms(9)).await;
        }
        io::Result::Ok(())
    });
    sim.set_host_bandwidth("sender", 500_000, 1 << 20);
    sim.schedule_fault(ms(5_000), fault);
    sim.add_client("receiver", async {
        let (start, socket) = (Instant::now(), UdpSocket::bind("0.0.0.0:7000").await?);
        let (mut late_count, mut last_arrival) = (0, Duration::ZERO);
        while timeout(ms(10_000), socket.recv(&mut [0; 1500])).await.is_ok() {
            last_arrival = start.elapsed();
            late_count += u32::from(last_arrival > ms(5_050));
        }
        assert!(late_count == 0, "{late_count} datagrams left the host after its fault at 5s, until {last_arrival:?}");
        io::Result::Ok(())
    });
}

#[test]
fn queued_datagrams_do_not_leave_a_host_that_is_down() {
    assert_passes_on_default_link(|sim| set_up_send_queue(sim, Fault::power_loss("sender", secs(60))));
    assert_passes_on_default_link(|sim| set_up_send_queue(sim, Fault::suspend("sender", secs(60))));
    assert_passes_on_default_link(|sim| set_up_send_queue(sim, Fault::isolate("sender", secs(60))));
}

#[test]
fn backlog_does_not_survive_a_short_power_loss() {
    assert_passes_on_default_link(|sim| {
        let mut incarnation = 0;
        sim.add_host("sender", move || {
            incarnation += 1;
            async move {
                let socket = connect_udp("receiver:7000").await?;
                for _ in 0..50 {
                    socket.send(&[incarnation; 972]).await?;
                }
                pending::<io::Result<()>>().await
            }
        });
        sim.set_host_bandwidth("sender", 80_000, 1 << 20);
        sim.schedule_fault(ms(250), Fault::power_loss("sender", ms(1)));
        sim.add_client("receiver", async {
            let (start, socket, mut buffer) = (Instant::now(), UdpSocket::bind("0.0.0.0:7000").await?, [0]);
            for (incarnation, time_ms) in [(1, 110), (1, 210), (2, 361)] {
                socket.recv(&mut buffer).await?;
                assert_eq!((buffer[0], start.elapsed()), (incarnation, ms(time_ms)));
            }
            OK
        });
    });
}

/// A link of 1 Mbit/s has 32 kbit/s until 2 s, and its queue fills. At the restored rate, that drains by 3.6 s.
fn set_up_idle_link_after_fault(sim: &mut Sim, fault_queue_size: u32, sends_at_fault_end: bool) {
    sim.set_link("*", "*", create_link().bandwidth(1_000_000, 64_000));
    let slow_link = create_link().bandwidth(32_000, fault_queue_size);
    sim.schedule_fault(ms(0), Fault::link("sender", "receiver", slow_link, ms(2_000)));
    sim.add_host("receiver", || async {
        let socket = UdpSocket::bind("0.0.0.0:7000").await?;
        let (_, peer) = socket.recv_from(&mut [0; 4]).await?;
        socket.send_to(b"pong", peer).await.map(drop)
    });
    sim.add_client("sender", async move {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        for _ in 0..200 {
            socket.send_to(&[0; 1200], "receiver:9").await?;
        }
        sleep(ms(2_000)).await;
        if sends_at_fault_end {
            socket.send_to(&[], "receiver:9").await?;
        }
        sleep(ms(5_000)).await;
        let start = Instant::now();
        socket.send_to(b"ping", "receiver:7000").await?;
        let round_trip = timeout(ms(60_000), socket.recv(&mut [0; 4])).await.map(|_| start.elapsed()).ok();
        let is_prompt = round_trip.is_some_and(|round_trip| round_trip < ms(30));
        assert!(is_prompt, "5s after the fault, the round trip of a 20ms link without other sends is {round_trip:?}");
        io::Result::Ok(())
    });
}

#[test]
fn backlog_drains_at_the_restored_rate() {
    assert_passes_on_default_link(|sim| set_up_idle_link_after_fault(sim, 64_000, true));
    assert_passes_on_default_link(|sim| set_up_idle_link_after_fault(sim, 64_000, false));
    assert_passes_on_default_link(|sim| set_up_idle_link_after_fault(sim, 200_000, false));
}

/// The sender has no bandwidth limit but `fault`, which lasts from 1 s to 3 s.
fn set_up_send_after_fault(sim: &mut Sim, fault: Fault) {
    sim.schedule_fault(ms(1_000), fault);
    sim.add_host("receiver", std::future::pending::<io::Result<()>>);
    sim.add_client("sender", async {
        let (start, socket) = (Instant::now(), UdpSocket::bind("0.0.0.0:0").await?);
        while start.elapsed() < ms(3_000) {
            socket.send_to(&[0; 1200], "receiver:9").await?;
            sleep(ms(9)).await;
        }
        assert!(start.elapsed() < ms(3_100), "the fault ended at 3s, and send_to blocked until {:?}", start.elapsed());
        io::Result::Ok(())
    });
}

#[test]
fn send_unblocks_when_a_bandwidth_fault_ends() {
    assert_passes_on_default_link(|sim| {
        set_up_send_after_fault(sim, Fault::bandwidth("sender", 32_000, 200_000, secs(2)))
    });
}

/// 100 datagrams enter the link 100 ms apart, and bursts of about 20 ms cover half of the time.
fn set_up_paced_burst_loss(sim: &mut Sim, is_paced_by_host_bandwidth: bool) {
    sim.set_link("*", "*", create_link().burst_loss(1.0, ms(20), ms(20)));
    if is_paced_by_host_bandwidth {
        sim.set_host_bandwidth("sender", 98_240, 1 << 20);
    }
    sim.add_client("sender", async move {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        for _ in 0..100 {
            socket.send_to(&[0; 1200], "receiver:7000").await?;
            if !is_paced_by_host_bandwidth {
                sleep(ms(99)).await;
            }
        }
        io::Result::Ok(())
    });
    sim.add_client("receiver", async {
        let (socket, mut datagram_count) = (UdpSocket::bind("0.0.0.0:7000").await?, 0);
        while timeout(ms(15_000), socket.recv(&mut [0; 1])).await.is_ok() {
            datagram_count += 1;
        }
        assert!((20..=80).contains(&datagram_count), "{datagram_count} of 100 datagrams arrived, expected about 50");
        io::Result::Ok(())
    });
}

#[test]
fn burst_loss_depends_on_the_time_on_the_link() {
    assert_passes_on_default_link(|sim| set_up_paced_burst_loss(sim, false));
    assert_passes_on_default_link(|sim| set_up_paced_burst_loss(sim, true));
}

/// A write of 60 kB is in flight when the receiver drops to 64 kbit/s, with a queue that drains in 0.5 s.
fn set_up_burst_at_bandwidth_fault(sim: &mut Sim, loss_probability: f64) {
    sim.set_link("*", "*", create_link().loss(loss_probability));
    sim.add_host("server", || async {
        let start = Instant::now();
        let (mut stream, _) = TcpListener::bind("0.0.0.0:7000").await?.accept().await?;
        for frame_index in 1..=10 {
            tokio::time::sleep_until(start + ms(100 * frame_index)).await;
            stream.write_all(&[1; 60_000]).await?;
        }
        std::future::pending::<io::Result<()>>().await
    });
    sim.add_host("monitor", || async {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        sleep(ms(50)).await;
        for _ in 0..1000 {
            socket.send_to(b"heartbeat", "receiver:7000").await?;
            sleep(ms(99)).await;
        }
        io::Result::Ok(())
    });
    sim.schedule_fault(ms(1_005), Fault::bandwidth("receiver", 64_000, 4_000, ms(10_000)));
    sim.add_client("receiver", async {
        let (socket, mut stream) = (UdpSocket::bind("0.0.0.0:7000").await?, TcpStream::connect("server:7000").await?);
        tokio::spawn(async move { tokio::io::copy(&mut stream, &mut tokio::io::sink()).await });
        for _ in 0..100 {
            let start = Instant::now();
            socket.recv(&mut [0; 16]).await?;
            assert!(start.elapsed() < ms(1_500), "every heartbeat was dropped for {:?}", start.elapsed());
        }
        io::Result::Ok(())
    });
}

#[test]
fn aggregate_does_not_exceed_an_ingress_queue() {
    assert_passes_on_default_link(|sim| set_up_burst_at_bandwidth_fault(sim, 1e-12));
    assert_passes_on_default_link(|sim| set_up_burst_at_bandwidth_fault(sim, 0.0));
}

/// Four senders of 200 Mbit/s share a receiver of 1 Gbit/s, so its queue never holds more than four datagrams.
fn set_up_interleaved_senders(sim: &mut Sim, resolution: Duration) {
    sim.set_resolution(resolution);
    for index in 0..4 {
        sim.add_client(format!("sender-{index}"), async {
            let socket = UdpSocket::bind("0.0.0.0:0").await?;
            for _ in 0..1000 {
                socket.send_to(&[0; 1200], "receiver:7000").await?;
            }
            io::Result::Ok(())
        });
    }
    sim.set_host_bandwidth("sender-*", 200_000_000, 1 << 20);
    sim.set_host_bandwidth("receiver", 1_000_000_000, 64_000);
    sim.add_client("receiver", async {
        let (socket, mut datagram_count) = (UdpSocket::bind("0.0.0.0:7000").await?, 0);
        while timeout(ms(1_000), socket.recv(&mut [0; 1])).await.is_ok() {
            datagram_count += 1;
        }
        assert!(datagram_count == 4000, "{datagram_count} of 4,000 datagrams arrived at 80% of the host's bandwidth");
        io::Result::Ok(())
    });
}

#[test]
fn ingress_queue_takes_the_packets_of_a_tick_in_order_of_time() {
    assert_passes_on_default_link(|sim| set_up_interleaved_senders(sim, Duration::from_micros(10)));
    assert_passes_on_default_link(|sim| set_up_interleaved_senders(sim, ms(1)));
}

#[test]
fn stream_is_intact_after_faults_meet_its_aggregates() {
    let data: Rc<[u8]> = (0..100_000_u32).flat_map(u32::to_le_bytes).collect();
    for seed in 0..std::env::var("SEED_COUNT").map_or(100, |count| count.parse().unwrap()) {
        let summary = run_seed(seed, |sim| {
            use FaultType::{Bandwidth, ClockDrift, Hold, Suspend};
            sim.set_link("*", "*", create_link());
            if seed % 2 == 1 {
                sim.set_link_one_way("client", "server", create_link().mtu(1000));
            }
            sim.add_host("server", run_echo_server);
            sim.generate_faults(
                FaultProfile::new("*").window(ms(0)..=secs(1)).only([Bandwidth, ClockDrift, Hold, Suspend]),
            );
            let data = data.clone();
            sim.add_client("client", async move {
                let (mut reader, mut writer) = TcpStream::connect("server:7000").await?.into_split();
                let mut echo = vec![0; data.len()];
                for _ in 0..10 {
                    tokio::try_join!(writer.write_all(&data), reader.read_exact(&mut echo))?;
                    assert!(echo == *data, "the echo differs");
                }
                OK
            });
        });
        assert_eq!(summary.result, RunResult::Passed, "seed {seed}");
    }
}

#[test]
fn restricted_isolation_applies_to_the_ingress_backlog() {
    for (traffic, expected_count) in [(Traffic::Udp, 2), (Traffic::Tcp, 10)] {
        assert_seeds_pass(|sim| {
            sim.set_host_bandwidth("receiver", 80_000, 1 << 20);
            sim.schedule_fault(ms(250), Fault::isolate("receiver", secs(5)).only(traffic));
            sim.add_client("sender", async {
                let socket = connect_udp("receiver:7000").await?;
                (0..10).try_for_each(|_| socket.try_send(&[0; 972]).map(drop))
            });
            sim.add_client("receiver", async move {
                let (socket, mut received_count) = (UdpSocket::bind("0.0.0.0:7000").await?, 0);
                while timeout(secs(10), socket.recv(&mut [0])).await.is_ok() {
                    received_count += 1;
                }
                assert_eq!(received_count, expected_count);
                OK
            });
        });
    }
}

#[test]
fn emptied_queue_does_not_delay_a_deadlock() {
    let summary = run_seed(0, |sim| {
        sim.schedule_fault(ms(0), Fault::bandwidth("client", 1, 3000, secs(1)));
        sim.add_client("client", async {
            connect_udp(SERVICE).await?.send(&[0; 1000]).await?;
            pending::<io::Result<()>>().await
        });
    });
    assert_eq!(Duration::from_nanos(summary.end_time_ns), secs(1));
}

#[test]
fn backlog_stays_queued_between_consecutive_faults() {
    let fault_constructors: [fn(u64) -> Fault; 3] = [
        |rate| Fault::bandwidth("sender", rate, 1 << 20, secs(1)),
        |rate| Fault::bandwidth("receiver", rate, 1 << 20, secs(1)),
        |rate| Fault::link("sender", "receiver", create_link().bandwidth(rate, 1 << 20), secs(1)),
    ];
    for create_fault in fault_constructors {
        assert_passes_on_default_link(|sim| {
            sim.schedule_fault(secs(0), create_fault(80_000));
            sim.add_host("other", pending::<io::Result<()>>);
            sim.schedule_fault(secs(1), Fault::link("sender", "other", create_link(), secs(1)));
            sim.schedule_fault(secs(1), create_fault(160_000));
            sim.add_client("sender", async {
                let socket = connect_udp("receiver:7000").await?;
                for _ in 0..50 {
                    socket.send(&[0; 972]).await?;
                }
                OK
            });
            sim.add_client("receiver", async {
                let (start, socket, mut times) = (Instant::now(), UdpSocket::bind("0.0.0.0:7000").await?, Vec::new());
                while times.len() < 50 {
                    times.push(socket.recv(&mut [0]).await.map(|_| start.elapsed())?);
                }
                // 10 datagrams take the first second, and 20 the next. The rest leave when the limit ends.
                assert!((ms(1490)..ms(1530)).contains(&times[19]) && times[49] <= ms(2011), "{times:?}");
                OK
            });
        });
    }
}
