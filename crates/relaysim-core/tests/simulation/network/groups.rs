use super::*;
use relaysim_core::net::{MulticastInterface, Nat, NatType, SocketOption};
use relaysim_model::{EventKind, Fault};
use std::net::IpAddr;

#[test]
fn broadcast_crosses_each_link_of_its_domain_and_provokes_no_error() {
    for ip in [[255; 4], [10, 255, 255, 255]] {
        let observation = observe_network(|testbed| {
            testbed.add_peer("sender", async move |socket| {
                socket.set_option(SocketOption::Broadcast, 1).unwrap();
                send_datagram(socket, "all", (ip, PORT));
            });
            ["peer", "partitioned", "private"].into_iter().for_each(|host| testbed.add_peer(host, async |_| {}));
            testbed.sim.set_link("sender", "peer", relaysim_core::Link::new().latency(ms(7)..=ms(7)));
            testbed.sim.schedule_fault(ms(0), Fault::partition("partitioned", "sender", ms(10)));
            testbed.sim.add_nat("private", Nat::new(NatType::FullCone));
        });
        let arrivals = ["sender", "peer", "partitioned", "private"].map(|host| observation.format_arrivals(host));
        assert_eq!(arrivals, ["all@1", "all@7", "", ""]);
        let records = observation.summary.trace.final_records.iter();
        assert_eq!(records.filter(|record| matches!(record.decode().unwrap().kind, EventKind::Send { .. })).count(), 1);
    }
}

#[test]
fn multicast_follows_membership_and_options() {
    const INTERFACE: MulticastInterface = MulticastInterface::Index(0);
    for (group, loop_option, ttl_option) in [
        ("239.1.2.3", SocketOption::MulticastLoopV4, SocketOption::MulticastTtl),
        ("ff05::7", SocketOption::MulticastLoopV6, SocketOption::MulticastHops),
    ] {
        let group: IpAddr = group.parse().unwrap();
        let observation = observe_network(|testbed| {
            testbed.add_peer("sender", async move |socket| {
                socket.join_multicast(group, INTERFACE).unwrap();
                sleep_until(1).await;
                for (payload, loop_value, ttl) in [("all", 1, 1), ("remote", 0, 1), ("local", 1, 0)] {
                    socket.set_option(loop_option, loop_value).unwrap();
                    socket.set_option(ttl_option, ttl).unwrap();
                    send_datagram(socket, payload, (group, PORT));
                }
            });
            testbed.add_peer("member", async move |socket| socket.join_multicast(group, INTERFACE).unwrap());
            testbed.add_peer("former", async move |_| {
                UdpSocket::new(true).unwrap().join_multicast(group, INTERFACE).unwrap()
            });
        });
        let arrivals = ["sender", "member", "former"].map(|host| observation.format_arrivals(host));
        assert_eq!(arrivals, ["all@2 local@2", "all@2 remote@2", ""]);
    }
}

#[test]
fn every_socket_on_a_shared_port_receives_one_copy() {
    assert_passed(&run_client(0, async {
        let group = SocketAddr::from(([239, 1, 2, 3], PORT));
        let sockets = [UdpSocket::new(false)?, UdpSocket::new(false)?];
        for socket in &sockets {
            socket.set_option(SocketOption::ReuseAddress, 1)?;
            socket.bind_to(group)?;
            socket.join_multicast(group.ip(), MulticastInterface::Index(0))?;
        }
        send_datagram(&sockets[0], "all", group);
        for socket in &sockets {
            assert_eq!((receive_datagram(socket).await?, socket.is_readable()), (b"all".to_vec(), false));
        }
        OK
    }));
}

#[test]
fn broadcast_keeps_dont_fragment() {
    let observation = observe_network(|testbed| {
        testbed.add_peer("sender", async |socket| {
            socket.set_option(SocketOption::Broadcast, 1).unwrap();
            for (length, dont_fragment) in [(2000, 0), (2001, 1), (100, 1)] {
                socket.set_option(SocketOption::DontFragment, dont_fragment).unwrap();
                send_datagram(socket, vec![0; length], ([255; 4], PORT));
            }
        });
        testbed.add_peer("peer", async |_| {});
        testbed.sim.set_link("*", "*", relaysim_core::Link::new().mtu(1500));
    });
    assert_eq!(observation.map_arrivals("peer", |arrival| arrival.payload.len()), [2000, 100]);
}
