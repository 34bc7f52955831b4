//! What generated faults may do to packets.

use super::*;

/// With D = 10 s, a datagram leaves each 100 ms. Each 8 D must contain 2 D - 100 ms without a delayed one in flight.
fn add_delay_profiles(sim: &mut Sim, profile_count: u32) {
    sim.add_host("sender", || async {
        let (socket, start_time) = (UdpSocket::bind("0.0.0.0:0").await?, Instant::now());
        while start_time.elapsed() < secs(400) {
            sleep(ms(99)).await;
            socket.send_to(&(start_time.elapsed().as_millis() as u64).to_le_bytes(), "receiver:7000").await?;
        }
        io::Result::Ok(())
    });
    sim.add_client("receiver", async {
        let (socket, start_time) = (UdpSocket::bind("0.0.0.0:7000").await?, Instant::now());
        let (mut buffer, mut delayed_flights) = ([0; 8], Vec::new());
        while start_time.elapsed() < secs(360) {
            socket.recv(&mut buffer).await?;
            let (send_time, arrival_time) = (ms(u64::from_le_bytes(buffer)), start_time.elapsed());
            if arrival_time - send_time > ms(1) {
                delayed_flights.push((send_time, arrival_time));
            }
        }
        delayed_flights.sort();
        let (mut quiet_end, mut latest_arrival) = (Duration::ZERO, Duration::ZERO);
        for (send_time, arrival_time) in delayed_flights {
            if latest_arrival.is_zero() || send_time >= latest_arrival + ms(19_900) {
                quiet_end = send_time;
            }
            latest_arrival = latest_arrival.max(arrival_time);
            assert!(latest_arrival - quiet_end <= secs(80), "no quiet period from {quiet_end:?} to {latest_arrival:?}");
        }
        io::Result::Ok(())
    });
    for _ in 0..profile_count {
        sim.generate_faults(FaultProfile::new("*").only([FaultType::Delay]));
    }
}

#[test]
fn delays_of_several_profiles_end_before_the_quiet_period() {
    for seed in 0..100 {
        assert_eq!(run_seed(seed, |sim| add_delay_profiles(sim, 4)).result, RunResult::Passed, "seed {seed}");
    }
}

/// Sends the elapsed milliseconds to each of `destinations`, every 100 ms.
async fn send_timestamps(destinations: &[&str]) -> io::Result<()> {
    let (socket, start_time) = (UdpSocket::bind("0.0.0.0:7000").await?, Instant::now());
    loop {
        sleep(ms(100)).await;
        for &destination in destinations {
            socket.send_to(&(start_time.elapsed().as_millis() as u64).to_le_bytes(), (destination, 7000)).await?;
        }
    }
}

/// Datagrams take 100 ms to the client, and 1 ms on every other link. No `link` fault of a profile may shorten that.
fn add_latency_check(sim: &mut Sim, is_one_way: bool, domains: &[&str]) {
    sim.add_host("eu-0", || send_timestamps(&["client", "eu-1"]));
    sim.add_host("eu-1", || send_timestamps(&["eu-0"]));
    sim.add_client("client", async {
        let (socket, start_time) = (UdpSocket::bind("0.0.0.0:7000").await?, Instant::now());
        let mut buffer = [0; 8];
        while start_time.elapsed() < secs(30) {
            socket.recv(&mut buffer).await?;
            let latency = start_time.elapsed() - ms(u64::from_le_bytes(buffer));
            assert!(latency >= ms(100), "a datagram crossed the link of 100ms in {latency:?}");
        }
        io::Result::Ok(())
    });
    let link = Link::new().latency(ms(100)..=ms(100));
    if is_one_way {
        sim.set_link_one_way("eu-*", "client", link)
    } else {
        sim.set_link("eu-*", "client", link)
    }
    let profile = FaultProfile::new("*").only([FaultType::Link]).window(secs(1)..=secs(20));
    sim.generate_faults(profile.domains(domains.iter().copied()));
}

#[test]
fn link_fault_of_a_domain_improves_no_link() {
    assert_seeds_pass(|sim| add_latency_check(sim, false, &["eu-*"]));
}

#[test]
fn link_fault_improves_neither_direction() {
    assert_seeds_pass(|sim| add_latency_check(sim, true, &[]));
}

#[test]
fn host_name_with_pattern_syntax_is_refused_only_if_it_is_ambiguous() {
    let set_up = |sim: &mut Sim, other_name| {
        for name in ["!edge", " relay ", "viewer (eu, 4g)", other_name] {
            sim.add_client(name, async {
                sleep(secs(10)).await;
                OK
            });
        }
        sim.generate_faults(FaultProfile::new("*").window(ms(0)..=secs(10)));
    };
    for seed in 0..100 {
        assert_eq!(run_seed(seed, |sim| set_up(sim, "origin")).result, RunResult::Passed, "seed {seed}");
    }
    let result = run_seed(0, |sim| set_up(sim, "wedge")).result;
    assert!(matches!(&result, RunResult::UsageError(message) if message.contains("!edge")), "{result:?}");
}

#[test]
fn generated_link_needs_no_finer_resolution_than_its_run() {
    let links = [ms(0)..=ms(0), ms(0)..=ms(2), ms(0)..=ms(40), ms(1)..=ms(1), ms(3)..=ms(9)].map(|latency| {
        let link = Link::new().latency(latency);
        [link, link.bandwidth(3_000_000, 64_000), link.bandwidth(11_000_000, 64_000)]
    });
    for (&first, &second) in
        links.iter().flatten().flat_map(|first| links.iter().flatten().map(move |second| (first, second)))
    {
        let set_up = |sim: &mut Sim| {
            sim.set_link_one_way("client", "server", first);
            sim.set_link_one_way("server", "client", second);
            add_reflector(sim, "server");
            sim.generate_faults(FaultProfile::new("*").window(ms(0)..=ms(300)).only([FaultType::Link]));
            sim.add_client("client", async {
                for _ in 0..10 {
                    _ = (query_address("server:7000").await, sleep(ms(30)).await);
                }
                OK
            });
        };
        for seed in 0..4 {
            let original = run_seed(seed, set_up);
            let options = RunOptions { seed, schedule: Some(original.schedule), ..RunOptions::default() };
            assert_eq!(relaysim_core::run(options, set_up).trace_hash, original.trace_hash, "{first:?} {second:?}");
        }
    }
}
