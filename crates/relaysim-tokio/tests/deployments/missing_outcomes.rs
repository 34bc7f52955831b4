//! Outcomes that Linux or tokio has, and the model lacks. Each test is expected to fail.

use super::*;
use relaysim_core::net::SocketOption;
use relaysim_core::reach_marker;

/// Whether some seed reaches the marker "outcome".
fn has_outcome(set_up: impl Fn(&mut Sim)) -> bool {
    SEEDS.map(|seed| run_seed(seed, &set_up)).any(|summary| {
        assert_eq!(summary.result, RunResult::Passed);
        summary.markers.contains_key("outcome")
    })
}

/// Reaches the marker if one of `count` datagrams that are sent at once is lost.
fn set_up_burst(sim: &mut Sim, count: usize, length: usize) {
    sim.add_client("sender", async move {
        let (socket, payload) = (connect_udp("receiver:7000").await?, vec![0; length]);
        (0..count).try_for_each(|_| socket.try_send(&payload).map(drop))
    });
    sim.add_client("receiver", async move {
        let (socket, mut received_count) = (UdpSocket::bind("0.0.0.0:7000").await?, 0);
        while timeout(secs(1), socket.recv(&mut [0])).await.is_ok() {
            received_count += 1;
        }
        (received_count < count).then(|| reach_marker("outcome"));
        OK
    });
}

#[test]
#[should_panic(expected = "KNOWN BUG unlimited-read-rate:")]
fn burst_from_another_host_can_overflow_a_busy_reader() {
    assert!(has_outcome(|sim| set_up_burst(sim, 5000, 1200)), "KNOWN BUG unlimited-read-rate: no datagram was lost");
}

#[test]
#[should_panic(expected = "KNOWN BUG hold-size-limit:")]
fn hold_keeps_more_than_64_mib() {
    let has_loss = has_outcome(|sim| {
        set_up_burst(sim, 1200, 60_000);
        sim.schedule_fault(ms(0), Fault::hold("sender", "receiver", ms(100)));
    });
    assert!(!has_loss, "KNOWN BUG hold-size-limit: a held datagram was lost");
}

#[test]
#[should_panic(expected = "KNOWN BUG no-mtu-error:")]
fn datagram_above_the_mtu_can_fail_with_dont_fragment() {
    let has_error = has_outcome(|sim| {
        add_reflector(sim, "server");
        sim.set_link("*", "*", Link::new().mtu(1280));
        let address = SocketAddr::new(sim.get_host_address("server"), 7000);
        sim.add_client("client", async move {
            let socket = relaysim_core::net::UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0).into())?;
            socket.set_option(SocketOption::DontFragment, 1)?;
            for _ in 0..2 {
                socket.try_send(&[0; 2000], Some(address)).is_err().then(|| reach_marker("outcome"));
                sleep(ms(100)).await;
            }
            OK
        });
    });
    assert!(has_error, "KNOWN BUG no-mtu-error: every send succeeded");
}

#[test]
#[should_panic(expected = "KNOWN BUG exact-readiness:")]
fn accepted_stream_can_be_readable_without_data() {
    let has_spurious_readiness = has_outcome(|sim| {
        sim.add_client("client", async {
            let listener = TcpListener::bind("127.0.0.1:7000").await?;
            let (_peer, (stream, _)) = (TcpStream::connect("127.0.0.1:7000").await?, listener.accept().await?);
            timeout(secs(1), stream.readable()).await.is_ok().then(|| reach_marker("outcome"));
            OK
        });
    });
    assert!(has_spurious_readiness, "KNOWN BUG exact-readiness: readable() always waited for data");
}
