//! UDP between hosts: the send buffer, ECN marks and the availability of offload.

use crate::{add_infallible_client, assert_seeds_pass};
use relaysim_core::net::{self, ReceiveMode, SocketOption};
use relaysim_core::{Link, Sim};
use relaysim_tokio::net::UdpSocket;
use relaysim_tokio::time::{Instant, sleep};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::future::pending;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

/// With its headers, a datagram of this payload takes 10 ms at `BITS_PER_SECOND`.
const PAYLOAD: [u8; 1222] = [0; _];
const BITS_PER_SECOND: u64 = 1_000_000;

/// Returns the distinct results that the seeds give the client which `set_up` returns.
fn collect_results<T: Ord + 'static, F: Future<Output = T> + 'static>(set_up: impl Fn(&mut Sim) -> F) -> BTreeSet<T> {
    let results = Rc::new(RefCell::new(BTreeSet::new()));
    assert_seeds_pass(|sim| {
        let (client, results) = (set_up(sim), results.clone());
        add_infallible_client(sim, "client", async move {
            let result = client.await;
            results.borrow_mut().insert(result);
        });
    });
    results.take()
}

#[test]
fn full_send_buffer_blocks_until_half_of_it_has_left_the_host() {
    let results = collect_results(|sim| {
        sim.add_host("server", pending::<Result<(), ()>>);
        sim.set_host_bandwidth("client", BITS_PER_SECOND, 10 << 20);
        async {
            let (socket, start) = (UdpSocket::bind("0.0.0.0:0").await.unwrap(), Instant::now());
            let address = "10.0.0.1:7000".parse().unwrap();
            let sent_count = (0..1000).take_while(|_| socket.try_send_to(&PAYLOAD, address).is_ok()).count();
            let kind = socket.try_send_to(&PAYLOAD, address).unwrap_err().kind();
            UdpSocket::bind("0.0.0.0:0").await.unwrap().try_send_to(&PAYLOAD, address).unwrap();
            socket.send_to(&PAYLOAD, "server:7000").await.unwrap();
            (sent_count, kind, start.elapsed().as_millis())
        }
    });
    // 212,992 bytes hold 107.03 datagrams of 1,990 bytes.
    assert_eq!(results, [(108, std::io::ErrorKind::WouldBlock, 550)].into());
}

#[test]
fn some_seeds_mark_capable_datagrams_in_a_half_full_queue() {
    let limits: [fn(&mut Sim); 2] = [
        |sim| sim.set_link("*", "*", Link::new().bandwidth(BITS_PER_SECOND, 5000)),
        |sim| sim.set_host_bandwidth("server", BITS_PER_SECOND, 5000),
    ];
    for (set_limit, traffic_class) in limits.into_iter().flat_map(|set_limit| [(set_limit, 0), (set_limit, 2)]) {
        let results = collect_results(|sim| {
            set_limit(sim);
            sim.add_host("server", move || async move {
                let socket = UdpSocket::bind("0.0.0.0:0").await?;
                socket.set_tos_v4(traffic_class)?;
                for _ in 0..4 {
                    socket.send_to(&PAYLOAD, "client:7000").await?;
                }
                std::io::Result::Ok(())
            });
            async {
                let socket = net::UdpSocket::bind(SocketAddr::from(([0; 4], 7000))).unwrap();
                sleep(Duration::from_secs(1)).await;
                [(); 4].map(|()| {
                    socket.try_receive_datagram(ReceiveMode::Consume, |datagram| datagram.traffic_class).unwrap()
                })
            }
        });
        assert_eq!(results, if traffic_class == 0 { [[0; 4]].into() } else { [[2; 4], [2, 2, 2, 3]].into() });
    }
}

#[test]
fn seeds_vary_offload_unless_the_test_sets_it() {
    let count_probes = async || {
        let socket = net::UdpSocket::bind(([0; 4], 0).into()).unwrap();
        [SocketOption::SegmentSize, SocketOption::ReceiveOffload]
            .map(|option| (0..40).filter(|_| socket.probe_offload(option)).count())
    };
    assert_eq!(collect_results(|_| count_probes()), [[0, 0], [0, 32], [40, 0], [40, 32]].into());
    for (is_available, expected) in [(false, [0; 2]), (true, [40; 2])] {
        assert_eq!(
            collect_results(|sim| (sim.set_udp_offload("*", is_available), count_probes()).1),
            [expected].into()
        );
    }
}

/// quinn-udp 0.5 enables receive offload on its socket, and then sizes its buffer by a probe of an unbound socket.
#[test]
fn unbound_probe_agrees_with_the_preceding_bound_socket() {
    let count_offloaded_sockets = async || {
        let has_offload = |_: &u32| {
            let sockets = [net::UdpSocket::bind(([0; 4], 0).into()), net::UdpSocket::new(true)];
            let [is_enabled, is_detected] =
                sockets.map(|socket| socket.unwrap().probe_offload(SocketOption::ReceiveOffload));
            assert_eq!(is_enabled, is_detected);
            is_enabled
        };
        (0..40).filter(has_offload).count()
    };
    let socket_counts = collect_results(|sim| {
        for index in 0..50 {
            sim.add_host(format!("idle-{index}"), pending::<std::io::Result<()>>);
        }
        count_offloaded_sockets()
    });
    assert_eq!(socket_counts, [0, 1].into());
}
