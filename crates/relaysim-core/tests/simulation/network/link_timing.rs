//! The delays of links, link faults and host bandwidth, in microseconds.

use super::*;
use relaysim_core::Link;
use relaysim_model::{DropReason, Fault};

fn create_link(latency_ms: u64) -> Link {
    Link::new().latency(ms(latency_ms)..=ms(latency_ms))
}

/// `a` sends `burst_count` bursts to `b`, 20 ms apart. With its headers, each datagram has 1,250 bytes.
fn add_probe(testbed: &mut Testbed<'_>, burst_size: u64, burst_count: u64) {
    testbed.add_peer("b", async |_| {});
    testbed.add_peer("a", async move |socket| {
        for number in 0..burst_size * burst_count {
            sleep_until(number / burst_size * 20).await;
            let mut payload = [number, get_time_ms()].map(u64::to_le_bytes).concat();
            payload.resize(1222, 0);
            send_datagram(socket, payload, get_address(0));
        }
    });
}

/// Returns the sequence number and the delay of each datagram of a probe, in the order of arrival.
fn observe_probe(burst_size: u64, burst_count: u64, configure: impl FnOnce(&mut Sim)) -> (Vec<u64>, Vec<u64>) {
    let observation = observe_network(|testbed| {
        add_probe(testbed, burst_size, burst_count);
        configure(testbed.sim);
    });
    let read_word = |arrival: &Arrival, index: usize| u64::from_le_bytes(arrival.payload.as_chunks().0[index]);
    let arrivals = observation.arrivals.iter();
    arrivals.map(|arrival| (read_word(arrival, 0), arrival.time_us - 1000 * read_word(arrival, 1))).unzip()
}

fn count_late_arrivals(numbers: &[u64]) -> usize {
    let mut max_number = 0;
    let is_late = |&&number: &&u64| {
        max_number = number.max(max_number);
        number < max_number
    };
    numbers.iter().filter(is_late).count()
}

#[test]
fn jitter_is_uniform_at_any_scale_and_density() {
    for (max_jitter_ms, burst_size) in [(1, 1), (30, 1), (30, 100)] {
        let link = create_link(50).jitter(ms(max_jitter_ms));
        let (numbers, mut delays) = observe_probe(burst_size, 1000, |sim| sim.set_link("*", "*", link));
        assert!(numbers.is_sorted());
        delays.sort_unstable();
        for percentile in [15, 45, 85] {
            let percentage = (delays[delays.len() * percentile / 100] - 50_000) / (10 * max_jitter_ms);
            assert!(percentage.abs_diff(percentile as u64) <= 6, "{max_jitter_ms} ms: p{percentile} is {percentage}%");
        }
    }
}

#[test]
fn reorder_of_one_millisecond_permutes_a_burst() {
    let (numbers, _) = observe_probe(10, 1000, |sim| sim.set_link("*", "*", create_link(50).reorder(1.0, ms(1))));
    // In a random permutation of 10 elements, 70.7% follow a larger one.
    assert!(count_late_arrivals(&numbers).abs_diff(7071) < 700, "{}", count_late_arrivals(&numbers));
}

#[test]
fn effects_of_one_link_combine() {
    let link = create_link(20).jitter(ms(2)).bandwidth(50_000_000, 100_000).reorder(0.1, ms(500));
    let (numbers, _) = observe_probe(10, 1000, |sim| sim.set_link("*", "*", link));
    assert!(numbers.len() == 10_000 && count_late_arrivals(&numbers).abs_diff(1000) < 130);
    let link = create_link(20).loss(0.05).burst_loss(0.5, ms(20), ms(180));
    let (numbers, _) = observe_probe(2, 20_000, |sim| sim.set_link("*", "*", link));
    assert!(numbers.len().abs_diff(36_100) < 400, "{}", numbers.len());
}

#[test]
fn idle_gigabit_limit_keeps_the_latency() {
    assert_eq!(observe_probe(1, 1, |sim| sim.set_link("*", "*", Link::new().bandwidth(1_000_000_000, 1))).1, [1100]);
    assert_eq!(observe_probe(1, 1, |sim| sim.set_host_bandwidth("*", 1_000_000_000, 1)).1, [1100]);
}

#[test]
fn fast_host_limit_keeps_the_default_resolution_on_long_links() {
    let (_, delays) = observe_probe(1, 1, |sim| {
        sim.set_link("*", "*", create_link(5));
        sim.set_host_bandwidth("*", 1_000_000_000, 1);
    });
    assert_eq!(delays, [6000]);
}

#[test]
fn packet_train_shows_the_rate_and_the_queue_size_of_each_limit() {
    let limits: [fn(&mut Sim); _] = [
        |sim| sim.set_link("*", "*", Link::new().bandwidth(50_000_000, 5000)),
        |sim| sim.schedule_fault(ms(0), Fault::link("b", "a", Link::new().bandwidth(50_000_000, 5000), ms(1))),
        |sim| sim.set_host_bandwidth("a", 50_000_000, 5000),
        |sim| sim.set_host_bandwidth("b", 50_000_000, 5000),
    ];
    for set_limit in limits {
        assert_eq!(observe_probe(5, 1, set_limit).1, [1200, 1400, 1600, 1800]);
    }
}

#[test]
fn latest_link_fault_applies_until_it_ends() {
    let (_, delays) = observe_probe(1, 5, |sim| {
        sim.schedule_fault(ms(20), Fault::link("a", "b", create_link(5), ms(60)));
        sim.schedule_fault(ms(40), Fault::link("b", "*", create_link(9), ms(20)));
    });
    assert_eq!(delays, [1000, 5000, 9000, 5000, 1000]);
}

#[test]
fn lowest_bandwidth_of_a_host_applies() {
    let (_, delays) = observe_probe(1, 4, |sim| {
        sim.set_host_bandwidth("a", 5_000_000, 1);
        sim.schedule_fault(ms(20), Fault::bandwidth("a", 1_000_000, 1, ms(20)));
        sim.schedule_fault(ms(20), Fault::bandwidth("a", 10_000_000, 1, ms(40)));
    });
    assert_eq!(delays, [3000, 11_000, 3000, 3000]);
}

#[test]
fn released_hold_passes_the_ingress_queue() {
    let (_, delays) = observe_probe(1, 2, |sim| {
        sim.set_host_bandwidth("b", 1_000_000, 100_000);
        sim.schedule_fault(ms(0), Fault::hold("a", "b", ms(100)));
    });
    assert_eq!(delays, [110_000, 100_000]);
}

#[test]
fn flows_of_a_host_share_its_bandwidth_in_each_direction() {
    let observation = observe_network(|testbed| {
        testbed.add_peer("edge", async |socket| {
            (0..=3).for_each(|host_index| send_datagram(socket, [0; 1222], get_address(host_index)));
            sleep_until(100).await;
            socket.set_option(relaysim_core::net::SocketOption::Broadcast, 1).unwrap();
            send_datagram(socket, [0; 1222], ([255; 4], PORT));
        });
        for name in ["viewer-0", "viewer-1", "viewer-2"] {
            testbed.add_peer(name, async |socket| send_datagram(socket, [0; 1222], get_address(0)));
        }
        testbed.sim.set_host_bandwidth("edge", 1_000_000, 2500);
    });
    let list_times = |host| observation.map_arrivals(host, |arrival| arrival.time_ms);
    assert_eq!(["viewer-0", "viewer-1", "viewer-2"].map(list_times), [&[11, 111][..], &[21, 111], &[111]]);
    assert_eq!(list_times("edge"), [1, 11, 21, 101]);
    assert_eq!(count_drops(&observation.summary, DropReason::HostQueueFull), 2);
}

#[test]
fn waiting_reader_receives_the_whole_burst_of_a_released_hold() {
    let (numbers, _) = observe_probe(500, 10, |sim| sim.schedule_fault(ms(5), Fault::hold("a", "b", ms(400))));
    assert!(numbers.into_iter().eq(0..5000));
}

/// Returns the delays of a burst of four packets at 0 ms and another at 20 ms, without the latency of 1 ms.
fn observe_trace(contents: &str, offset_ms: u64) -> Vec<u64> {
    let (_, delays) = observe_probe(4, 2, |sim| {
        let trace = sim.add_link_trace(contents).start_at(ms(offset_ms));
        sim.set_resolution(ms(1) / 10);
        sim.set_link("*", "*", create_link(1).trace(trace, 100_000));
    });
    delays.iter().map(|delay| delay - 1000).collect()
}

#[test]
fn mahimahi_trace_sends_1500_bytes_per_line_and_repeats() {
    let expected = [2000, 2000, 5000, 12_000, 4000, 6000, 6000, 9000];
    assert_eq!(observe_trace("2\n2\n5\n12\n", 0), expected);
    assert_eq!(observe_trace("\u{feff}# LTE\r\n2\r\n 2\r\n\r\n5\r\n12", 24), expected);
    assert_eq!(observe_trace("2\n2\n5\n12\n", 3)[..4], [2000, 9000, 11_000, 11_000]);
}

#[test]
fn csv_trace_sets_the_rate_the_delay_and_the_loss() {
    let expected = [1000, 2000, 19_000, 21_000, 11_000, 12_000, 13_000, 14_000];
    for contents in [
        "time_ms,rate_mbps,delay_ms\n0,10,0\n2,0,0\n12,5,5\n20,10,10",
        "\u{feff}Cell,\"Timestamp (s)\", RTT [us] ,DL Bitrate (kbit/s),\r\n\r\n\"a,b\",1700000000,0,1e4,\r\n,1700000000.002,0,0\r\n\
         ,1700000000.012,10000,5000\r\n,1700000000.020,20000,10000\r\n,,,,\r\n",
    ] {
        assert_eq!(observe_trace(contents, 0), expected, "{contents:?}");
    }
    assert_eq!(observe_trace("time_ms,loss %\n0,0\n15,100", 0).len(), 4);
}

#[test]
fn link_fault_takes_over_the_backlog_of_a_trace() {
    let (_, delays) = observe_probe(4, 1, |sim| {
        let trace = sim.add_link_trace("2\n100");
        sim.set_link("*", "*", create_link(5).trace(trace, 100_000));
        sim.schedule_fault(ms(10), Fault::link("a", "b", create_link(5).bandwidth(1_000_000, 100_000), ms(20)));
    });
    assert_eq!(delays, [7000, 23_000, 33_000, 105_000]);
}

#[test]
fn slots_deliver_packets_together() {
    let link = create_link(10).bandwidth(10_000_000, 100_000).slots(ms(8));
    let (numbers, delays) = observe_probe(16, 1, |sim| sim.set_link("*", "*", link));
    assert!(numbers.is_sorted() && numbers.len() == 16 && (11_000..19_000).contains(&delays[0]), "{delays:?}");
    let slots = Vec::from_iter(delays.chunk_by(PartialEq::eq));
    assert_eq!((slots[1].len(), slots[1][0] - slots[0][0]), (8, 8000));
}

#[test]
fn matrix_sets_the_latency_of_each_direction() {
    for (contents, expected_us) in [
        ("from,a,b\na,0,12.5\nb,30,0", 12_500),
        ("\u{feff},A*,b\r\n\r\nb, 30 ms ,-\r\n", 30_000),
        ("# Region, ms\nfrom;A;B\na;0;12.5\nb;30;0", 12_500),
        ("from,*\n*,7\na,0.009s", 9000),
    ] {
        let observe_delay = |set_matrix: fn(&mut Sim, &'static str, Link)| {
            let configure = |sim: &mut Sim| (sim.set_resolution(ms(1) / 100), set_matrix(sim, contents, Link::new())).1;
            observe_probe(1, 1, configure).1[0]
        };
        let delays = [observe_delay(Sim::set_latency_matrix), observe_delay(Sim::set_rtt_matrix)];
        assert_eq!(delays, [expected_us, expected_us / 2], "{contents:?}");
    }
}
