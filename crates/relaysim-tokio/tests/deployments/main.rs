//! Addresses that move, links that change and hosts with limited capacity, observed through tokio's API.

extern crate relaysim_tokio as tokio;

mod address_changes;
mod buffer_limits;
mod cpu;
mod incidents;
mod nat;
mod overlapping_faults;
mod packet_cost;
mod profile_limits;
mod queue_model;
mod queues;
mod recovery;
mod services;
mod socket_options;
mod table_growth;
mod tcp_under_faults;
mod traffic;
mod transfers;

use relaysim_core::net::{Nat, NatType, Routing};
use relaysim_core::{FaultProfile, Link, RunOptions, Sim};
use relaysim_model::{Fault, FaultType, RunResult, RunSummary, Traffic};
use std::cell::RefCell;
use std::future::pending;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, ToSocketAddrs, UdpSocket, lookup_host};
use tokio::time::{Instant, interval, sleep, timeout};

const SEEDS: std::ops::Range<u64> = 0..8;
const SERVICE_IP: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));
const SERVICE: SocketAddr = SocketAddr::new(SERVICE_IP, 7000);
const OK: io::Result<()> = Ok(());

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn run_seed(seed: u64, set_up: impl FnOnce(&mut Sim)) -> RunSummary {
    relaysim_core::run(RunOptions { seed, ..RunOptions::default() }, set_up)
}

#[track_caller]
fn assert_seeds_pass(set_up: impl Fn(&mut Sim)) {
    for seed in SEEDS {
        assert_eq!(run_seed(seed, &set_up).result, RunResult::Passed, "seed {seed}");
    }
}

fn create_link() -> Link {
    Link::new().latency(ms(10)..=ms(10))
}

#[track_caller]
fn assert_passes_on_default_link(set_up: impl Fn(&mut Sim)) {
    assert_seeds_pass(|sim| {
        sim.set_link("*", "*", create_link());
        set_up(sim);
    });
}

async fn run_echo_server() -> io::Result<()> {
    let listener = TcpListener::bind("0.0.0.0:7000").await?;
    loop {
        let (mut stream, _) = listener.accept().await?;
        tokio::spawn(async move {
            let (mut reader, mut writer) = stream.split();
            tokio::io::copy(&mut reader, &mut writer).await
        });
    }
}

async fn exchange_byte(stream: &mut TcpStream) -> io::Result<()> {
    stream.write_u8(1).await?;
    timeout(ms(60_000), stream.read_u8()).await?.map(drop)
}

/// What a reflector saw.
#[derive(Debug, PartialEq)]
struct Reply {
    host: String,
    source: SocketAddr,
}

impl Reply {
    fn parse(bytes: &[u8]) -> Self {
        let (host, source) = str::from_utf8(bytes).unwrap().split_once(' ').unwrap();
        Self { host: host.to_owned(), source: source.parse().unwrap() }
    }
}

/// Answers each datagram and each byte of a connection with a [`Reply`].
async fn run_reflector(name: &'static str, address: impl ToSocketAddrs + Copy) -> io::Result<()> {
    reflect_on_sockets(name, UdpSocket::bind(address).await?, TcpListener::bind(address).await?).await
}

async fn reflect_on_sockets(name: &'static str, socket: UdpSocket, listener: TcpListener) -> io::Result<()> {
    tokio::spawn(async move {
        while let Ok((_, source)) = socket.recv_from(&mut [0]).await {
            drop(socket.send_to(format!("{name} {source}").as_bytes(), source).await);
        }
    });
    loop {
        let (mut stream, source) = listener.accept().await?;
        let reply = format!("{name} {source}");
        tokio::spawn(async move {
            while stream.read_u8().await.is_ok() && stream.write_all(reply.as_bytes()).await.is_ok() {}
        });
    }
}

fn add_reflector(sim: &mut Sim, name: &'static str) {
    sim.add_host(name, move || run_reflector(name, "0.0.0.0:7000"));
}

async fn connect_udp(address: impl ToSocketAddrs) -> io::Result<UdpSocket> {
    let address = lookup_host(address).await?.next().unwrap();
    let socket = UdpSocket::bind(if address.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).await?;
    socket.connect(address).await.map(|()| socket)
}

/// Fails with `TimedOut` after 100 ms without a reply.
async fn query_udp(socket: &UdpSocket) -> io::Result<Reply> {
    let mut buffer = [0; 100];
    socket.send(&[0]).await?;
    let length = timeout(ms(100), socket.recv(&mut buffer)).await??;
    Ok(Reply::parse(&buffer[..length]))
}

/// Fails with `TimedOut` after 100 ms without a reply.
async fn query_tcp(stream: &mut TcpStream) -> io::Result<Reply> {
    let mut bytes = Vec::new();
    stream.write_u8(0).await?;
    timeout(ms(100), stream.read_to_end(&mut bytes)).await.unwrap_or(Ok(0))?;
    if bytes.is_empty() { Err(ErrorKind::TimedOut.into()) } else { Ok(Reply::parse(&bytes)) }
}

/// Queries `address` from a new UDP socket.
async fn query_address(address: impl ToSocketAddrs) -> io::Result<Reply> {
    query_udp(&connect_udp(address).await?).await
}

fn get_error_kind<T>(result: io::Result<T>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind())
}
