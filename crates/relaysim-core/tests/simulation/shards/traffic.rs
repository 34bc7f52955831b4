//! Hosts that exchange UDP and TCP traffic, whose later payloads depend on the order of everything that they received.

use crate::scenario::{PORT, bind_socket, get_address, ms, sleep};
use relaysim_core::net::{Nat, NatType, ReceiveMode, TcpOption, TcpSocket, UdpSocket, lookup_host};
use relaysim_core::task::{block_on, call_blocking, spawn};
use relaysim_core::{Rng, Sim, process, reach_marker, record_value};
use relaysim_model::{Fault, Link};
use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

const SERVER_COUNT: u8 = 4;
const CLIENT_COUNT: u8 = 5;

/// A hash of all bytes that a process has received.
type ReceiveHash = Rc<Cell<u64>>;

fn update_hash(hash: &ReceiveHash, bytes: &[u8]) {
    hash.set(bytes.iter().fold(hash.get(), |hash, &byte| hash.wrapping_mul(31) ^ u64::from(byte)));
}

async fn receive_from(socket: &UdpSocket, hash: &ReceiveHash) -> io::Result<SocketAddr> {
    let read = |payload: &[u8], source| (update_hash(hash, payload), source).1;
    poll_fn(|context| socket.poll_receive(context, ReceiveMode::Consume, read)).await
}

async fn read_stream(socket: &TcpSocket, hash: &ReceiveHash) -> io::Result<usize> {
    poll_fn(|context| socket.poll_read(context, ReceiveMode::Consume, 4096, |part| update_hash(hash, part))).await
}

async fn write_stream(socket: &TcpSocket, hash: &ReceiveHash, word_count: usize) -> io::Result<usize> {
    let data = hash.get().to_le_bytes().repeat(word_count);
    poll_fn(|context| socket.poll_write(context, &[IoSlice::new(&data)])).await
}

async fn run_server() -> io::Result<()> {
    let (hash, socket, listener) = (ReceiveHash::default(), bind_socket(), TcpSocket::new(false)?);
    listener.set_option(TcpOption::ReuseAddress, 1)?;
    listener.bind(([0, 0, 0, 0], PORT).into())?;
    listener.listen(8)?;
    let datagram_hash = hash.clone();
    spawn(async move {
        while let Ok(source) = receive_from(&socket, &datagram_hash).await {
            reach_marker("request");
            if datagram_hash.get().is_multiple_of(8) {
                call_blocking(|| block_on(sleep(ms(2)))).await;
            }
            let _ = socket.try_send(&datagram_hash.get().to_le_bytes(), Some(source));
        }
    });
    loop {
        let ((stream, _), hash) = (poll_fn(|context| listener.poll_accept(context)).await?, hash.clone());
        spawn(async move {
            while read_stream(&stream, &hash).await? > 0 {
                write_stream(&stream, &hash, 400).await?;
            }
            io::Result::Ok(())
        });
    }
}

fn draw_server(rng: &mut Rng) -> SocketAddr {
    get_address(rng.draw_below(SERVER_COUNT.into()) as u8)
}

async fn run_client(request_count: u32) -> io::Result<()> {
    let (hash, socket, mut rng) = (ReceiveHash::default(), Rc::new(bind_socket()), process::create_rng());
    let (reply_socket, reply_hash) = (socket.clone(), hash.clone());
    spawn(async move {
        while receive_from(&reply_socket, &reply_hash).await.is_ok() {
            record_value("reply", (reply_hash.get() % 16) as f64);
        }
    });
    for index in 0..request_count {
        // No host has the other address, so each shard defines it for itself.
        let destination =
            if index % 7 == 6 { ([192, 0, 2, rng.draw_below(4) as u8], PORT).into() } else { draw_server(&mut rng) };
        let _ = socket.try_send(&hash.get().to_le_bytes(), Some(destination));
        if index % 9 == 0 {
            update_hash(&hash, format!("{:?}", lookup_host("server-1").await).as_bytes());
        }
        if index % 5 == 0 {
            let (stream, hash, server) = (TcpSocket::new(false)?, hash.clone(), draw_server(&mut rng));
            spawn(async move {
                stream.start_connect(server)?;
                poll_fn(|context| stream.poll_connect(context)).await?;
                write_stream(&stream, &hash, 10).await?;
                read_stream(&stream, &hash).await
            });
        }
        sleep(rng.draw_duration(ms(0)..=ms(30))).await;
    }
    Ok(())
}

/// Adds the servers, which get the first addresses, and the clients. The network depends on the seed.
pub fn add_traffic(sim: &mut Sim, request_count: u32) {
    (0..SERVER_COUNT).for_each(|index| sim.add_host(format!("server-{index}"), run_server));
    (0..CLIENT_COUNT).for_each(|index| sim.add_client(format!("client-{index}"), run_client(request_count)));
    let link = Link::new().loss(0.02).duplicate(0.02).reorder(0.05, ms(10));
    let link = match sim.seed() % 4 {
        0 => link.latency(ms(1)..=ms(3)),
        1 => link.latency(ms(9)..=ms(30)).corrupt(0.02),
        2 => link.latency(ms(5)..=ms(5)).jitter(Duration::from_micros(300)),
        _ => link.latency(ms(4)..=ms(8)).bandwidth(2_000_000, 20_000),
    };
    sim.set_link("*", "*", link);
    let mut rng = sim.create_rng("network");
    match rng.draw_below(4) {
        0 => _ = sim.add_nat("client-0,client-1", Nat::new(NatType::Symmetric)),
        1 => _ = sim.add_nat("client-2", Nat::new(NatType::PortRestricted)),
        _ => {}
    }
    if rng.draw_bool(0.3) {
        sim.set_packet_cost("server-*", Duration::from_micros(700));
    }
    if rng.draw_bool(0.3) {
        sim.set_host_bandwidth("server-*", 3_000_000, 30_000);
    }
}

/// Returns one fault of each kind, for random hosts.
pub fn list_faults(rng: &mut Rng) -> Vec<Fault> {
    let creators: [fn(String, Duration) -> Fault; _] = [
        Fault::restart,
        Fault::stop,
        Fault::power_loss,
        Fault::pause,
        Fault::suspend,
        Fault::isolate,
        Fault::send_error,
        Fault::change_address,
        |host, _| Fault::reset_connections(host),
        |host, duration| Fault::loss(host, 0.3, duration),
        |host, duration| Fault::delay(host, ms(17), duration),
        |host, duration| Fault::partition(host, "client-*", duration),
        |host, duration| Fault::hold(host, "client-*", duration),
        |host, duration| Fault::bandwidth(host, 500_000, 10_000, duration),
        |host, duration| Fault::link(host, "client-*", Link::new().latency(ms(2)..=ms(40)), duration),
        |host, duration| Fault::clock_drift(host, 400, duration),
    ];
    let mut draw_fault = |create: fn(String, Duration) -> Fault| {
        create(format!("server-{}", rng.draw_below(SERVER_COUNT.into())), rng.draw_duration(ms(0)..=ms(60)))
    };
    creators.map(&mut draw_fault).into()
}
