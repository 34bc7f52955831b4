//! Peers that tell each other which endpoints they have seen, and send to those, over a random network.

use super::*;
use crate::scenario::PORT;
use relaysim_core::net::{Nat, NatType, ReceiveMode, Routing, SocketOption, TcpOption, TcpSocket, UdpSocket};
use relaysim_core::task::spawn;
use relaysim_core::{Rng, process};
use relaysim_model::Traffic;
use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::rc::Rc;

const PEER_COUNT: u64 = 10;
const DURATION_MS: u64 = 400;

struct PeerState {
    endpoints: Vec<SocketAddr>,
    /// Of everything that the process has received, in order.
    hash: u64,
}

type Peer = Rc<RefCell<PeerState>>;

fn record_bytes(peer: &Peer, bytes: &[u8]) {
    let hash = &mut peer.borrow_mut().hash;
    *hash = bytes.iter().fold(*hash, |hash, &byte| hash.wrapping_mul(31) ^ u64::from(byte));
}

fn draw_endpoint(peer: &Peer, rng: &mut Rng) -> SocketAddr {
    let endpoints = &peer.borrow().endpoints;
    endpoints[rng.draw_below(endpoints.len() as u64) as usize]
}

fn create_message(peer: &Peer, rng: &mut Rng) -> Vec<u8> {
    let text = format!("{} {} ", draw_endpoint(peer, rng), peer.borrow().hash);
    text.repeat(1 << rng.draw_below(6)).into_bytes()
}

/// Binds a dual-stack socket, which answers half of its datagrams.
fn open_socket(peer: &Peer, port: u16) -> io::Result<Rc<UdpSocket>> {
    let socket = Rc::new(UdpSocket::new(true)?);
    for (option, value) in
        [(SocketOption::ReusePort, 1), (SocketOption::Broadcast, 1), (SocketOption::ReceiveBufferSize, 0)]
    {
        socket.set_option(option, value)?;
    }
    socket.bind_to((Ipv6Addr::UNSPECIFIED, port).into())?;
    record_bytes(peer, &socket.get_descriptor().to_le_bytes());
    let (reader, peer, mut rng) = (socket.clone(), peer.clone(), process::create_rng());
    spawn(async move {
        for _ in 0..if port == 0 { 3 } else { u64::MAX } {
            let copy = |payload: &[u8], source| (payload.to_vec(), source);
            let result = poll_fn(|context| reader.poll_receive(context, ReceiveMode::Consume, copy)).await;
            record_bytes(&peer, format!("{result:?}").as_bytes());
            let Ok((payload, source)) = result else { continue };
            let other_endpoint = String::from_utf8_lossy(&payload).split(' ').next().unwrap().parse::<SocketAddr>();
            peer.borrow_mut().endpoints.extend(other_endpoint.into_iter().chain([source]));
            if rng.draw_bool(0.5) {
                let _ = reader.try_send(&create_message(&peer, &mut rng), Some(source));
            }
        }
    });
    Ok(socket)
}

async fn exchange_data(peer: Peer, stream: TcpSocket) -> io::Result<()> {
    let mut rng = process::create_rng();
    for _ in 0..rng.draw_below(4) {
        let data = create_message(&peer, &mut rng).repeat(8);
        poll_fn(|context| stream.poll_write(context, &[IoSlice::new(&data)])).await?;
        poll_fn(|context| stream.poll_read(context, ReceiveMode::Consume, 3000, |part| record_bytes(&peer, part)))
            .await?;
    }
    Ok(())
}

async fn run_peer(endpoints: Vec<SocketAddr>) -> io::Result<()> {
    let (peer, mut rng) = (Rc::new(RefCell::new(PeerState { endpoints, hash: 0 })), process::create_rng());
    let ([socket, _], listener) = ([open_socket(&peer, PORT)?, open_socket(&peer, PORT)?], TcpSocket::new(true)?);
    listener.set_option(TcpOption::ReuseAddress, 1)?;
    listener.bind((Ipv6Addr::UNSPECIFIED, PORT).into())?;
    listener.listen(1)?;
    let accepting_peer = peer.clone();
    spawn(async move {
        while let Ok((stream, _)) = poll_fn(|context| listener.poll_accept(context)).await {
            spawn(exchange_data(accepting_peer.clone(), stream));
        }
    });
    // Round times make hosts act in the same ticks.
    while !rng.draw_bool(0.01) {
        sleep(ms(4 + 5 * rng.draw_below(4))).await;
        let (destination, message) = (draw_endpoint(&peer, &mut rng), create_message(&peer, &mut rng));
        let result = match rng.draw_below(12) {
            0..3 => socket.try_send(&message, Some(destination)).map(drop),
            3 => (0..6).try_for_each(|_| socket.try_send(&message, Some(destination)).map(drop)),
            4 => socket.try_send(&message, Some(([10, 255, 255, 255], PORT).into())).map(drop),
            5..9 => open_socket(&peer, 0).and_then(|socket| {
                socket.set_option(SocketOption::DontFragment, rng.draw_below(2) as u32)?;
                socket.connect(destination)?;
                socket.try_send(&message, None).map(drop)
            }),
            _ => {
                let (peer, stream) = (peer.clone(), TcpSocket::new(destination.is_ipv6())?);
                stream.start_connect(destination).map(|()| {
                    spawn(async move {
                        poll_fn(|context| stream.poll_connect(context)).await?;
                        exchange_data(peer, stream).await
                    });
                })
            }
        };
        record_bytes(&peer, format!("{result:?}").as_bytes());
    }
    Ok(())
}

fn draw_link(rng: &mut Rng) -> Link {
    let effects: [fn(Link) -> Link; _] = [
        |link| link.loss(0.05),
        |link| link.duplicate(0.05),
        |link| link.reorder(0.1, ms(10)),
        |link| link.jitter(ms(5)),
        |link| link.corrupt(0.05),
        |link| link.mtu(900),
        |link| link.burst_loss(0.5, ms(20), ms(100)),
        |link| link.bandwidth(2_000_000, 10_000),
    ];
    let link = Link::new().latency(ms(5)..=ms(5 + 5 * rng.draw_below(2)));
    effects.into_iter().fold(link, |link, add_effect| if rng.draw_bool(0.25) { add_effect(link) } else { link })
}

fn draw_fault(rng: &mut Rng, private_hosts: &[u64]) -> Fault {
    let mut draw_host = || format!("peer-{}", rng.draw_below(PEER_COUNT));
    let (host, duration) = (draw_host(), ms(5 * rng.draw_below(20)));
    let fault = match rng.draw_below(17) {
        0 => Fault::loss(host, 0.5, duration),
        1 => Fault::delay(host, ms(10), duration),
        2 => Fault::isolate(host, duration),
        3 => Fault::partition(host, "*", duration),
        4 => Fault::hold(host, "*", duration),
        5 => Fault::link(host, "*", draw_link(rng), duration),
        6 => Fault::send_error(host, duration),
        7 => return Fault::bandwidth(host, 1_000_000, 5000, duration),
        8 | 9 => return Fault::change_address(host, duration),
        10 => return Fault::power_loss(host, duration),
        11 => return Fault::suspend(host, duration),
        12 => return Fault::reset_connections(host),
        13 if let Some(index) = private_hosts.first() => return Fault::nat_rebind(format!("peer-{index}"), duration),
        14 => return Fault::stop(host, duration),
        _ => return Fault::restart(host, duration * rng.draw_below(2) as u32),
    };
    let selectors = [Traffic::Tcp, Traffic::Ipv4, Traffic::FlowFraction(0.5), Traffic::ExistingFlows];
    selectors.into_iter().filter(|_| rng.draw_bool(0.2)).fold(fault, Fault::only)
}

fn add_random_network(sim: &mut Sim, configure_nat: fn(Nat) -> Nat) {
    let (mut rng, names) =
        (sim.create_rng("network"), Vec::from_iter((0..PEER_COUNT).map(|index| format!("peer-{index}"))));
    let mut ips: Vec<IpAddr> = names.iter().map(|name| sim.get_host_address(name)).take(5).collect();
    ips.extend([sim.get_host_ipv6_address("peer-1"), sim.get_host_ipv6_address("peer-9"), [127, 0, 0, 1].into()]);
    let mut private_hosts = Vec::new();
    for hosts in [&[4][..], &[5, 6], &[7, 8, 9]] {
        let types = [NatType::FullCone, NatType::AddressRestricted, NatType::PortRestricted, NatType::Symmetric];
        if let Some(&nat_type) = types.get(rng.draw_below(5) as usize) {
            let nat = Nat::new(nat_type).udp_timeout(ms(60)).preserve_ports(hosts.len() == 1);
            ips.push(sim.add_nat(
                Vec::from_iter(hosts.iter().map(|&index| &*names[index as usize])).join(","),
                configure_nat(nat),
            ));
            private_hosts.splice(..0, hosts.iter().copied());
        }
    }
    for (index, members) in ["peer-0,peer-1,peer-2", "peer-2,peer-3", "peer-3"].into_iter().enumerate() {
        if let Some(&routing) = [Routing::Ecmp, Routing::Failover, Routing::Translated].get(rng.draw_below(5) as usize)
        {
            sim.add_service_address(*ips.push_mut([192, 0, 2, index as u8].into()), members, routing);
        }
    }
    let endpoints = Vec::from_iter(ips.into_iter().map(|ip| SocketAddr::new(ip, PORT)));
    sim.set_link("*", "*", draw_link(&mut rng));
    for name in &names {
        let endpoints = endpoints.clone();
        sim.add_host(name, move || run_peer(endpoints.clone()));
        match rng.draw_below(6) {
            0 => sim.set_link_one_way(name, "*", draw_link(&mut rng)),
            1 => sim.set_host_bandwidth(name, 3_000_000, 10_000),
            _ => {}
        }
    }
    if rng.draw_bool(0.5) {
        sim.deliver_packets_across_restarts();
    }
    for _ in 0..rng.draw_below(30) {
        sim.schedule_fault(ms(5 * rng.draw_below(DURATION_MS / 5)), draw_fault(&mut rng, &private_hosts));
    }
    sim.add_client("timer", async { (sleep(ms(DURATION_MS)).await, OK).1 });
}

#[test]
fn random_network_is_equal() {
    // In seed 221, the reply to a stale segment is dropped.
    for inputs in list_seeds(12).chain([create_inputs(221)]) {
        let summary = assert_equal_runs(&inputs, &|sim| add_random_network(sim, |nat| nat));
        assert_passed(&summary);
        assert!(summary.counters.delivery_count > 100, "seed {}", inputs.seed);
    }
}

#[test]
fn traces_slots_black_holes_and_full_gateways_are_equal() {
    let set_up = |sim: &mut Sim| {
        let limits: [fn(Nat) -> Nat; _] =
            [|nat| nat.max_flow_count(3), |nat| nat.max_flow_count(3).evict_when_full(true)];
        add_random_network(sim, limits[sim.seed() as usize % 2]);
        let mut rng = sim.create_rng("links");
        let traces = ["1\n1\n4\n9", "time_ms,rate_mbps,delay_ms,loss_pct\n0,3,7,0\n20,0,0,0\n25,1,2,10"];
        let [first_trace, second_trace] = traces.map(|contents| sim.add_link_trace(contents));
        sim.set_link_one_way("peer-0", "*", draw_link(&mut rng).trace(first_trace, 10_000));
        sim.set_link("peer-1", "*", draw_link(&mut rng).trace(second_trace.start_at(ms(7)), 10_000).slots(ms(3)));
        sim.set_link("peer-2", "*", draw_link(&mut rng).mtu(1000).mtu_black_hole());
    };
    list_seeds(6).for_each(|inputs| assert_passed(&assert_equal_runs(&inputs, &set_up)));
}
