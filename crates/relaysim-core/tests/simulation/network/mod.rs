//! The network between hosts, observed by hosts that send on a script and log what they receive.

mod addresses;
mod dns;
mod faults;
mod filters;
mod groups;
mod impairments;
mod independence;
mod link_timing;
mod nat;
mod patterns;
mod usage;

use crate::scenario::*;
use relaysim_core::Sim;
use relaysim_core::net::{ReceiveMode, UdpSocket};
use relaysim_core::process::get_context;
use relaysim_model::RunSummary;
use std::cell::RefCell;
use std::future::{pending, poll_fn};
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;

#[derive(Clone, Debug)]
struct Arrival {
    host: &'static str,
    time_ms: u64,
    time_us: u64,
    source: SocketAddr,
    payload: Vec<u8>,
}

struct Testbed<'a> {
    sim: &'a mut Sim,
    arrivals: Rc<RefCell<Vec<Arrival>>>,
}

impl Testbed<'_> {
    /// Adds a host that runs `script` on a dual-stack socket, logs its datagrams, and answers `ping` with `pong`.
    fn add_peer(&mut self, host: &'static str, script: impl AsyncFn(&UdpSocket) + 'static) {
        let (arrivals, script) = (self.arrivals.clone(), Rc::new(script));
        self.sim.add_host(host, move || {
            let (arrivals, script) = (arrivals.clone(), script.clone());
            async move {
                let socket = Rc::new(UdpSocket::bind(([0; 8], PORT).into())?);
                relaysim_core::task::spawn(log_arrivals(host, socket.clone(), arrivals));
                script(&socket).await;
                pending::<io::Result<()>>().await
            }
        });
    }
}

async fn log_arrivals(host: &'static str, socket: Rc<UdpSocket>, arrivals: Rc<RefCell<Vec<Arrival>>>) {
    let copy =
        |payload: &[u8], source: SocketAddr| (payload.to_vec(), (source.ip().to_canonical(), source.port()).into());
    loop {
        let (payload, source) =
            poll_fn(|context| socket.poll_receive(context, ReceiveMode::Consume, copy)).await.unwrap();
        if payload == b"ping" {
            send_datagram(&socket, "pong", source);
        }
        let time_us = get_context().unwrap().time_ns / 1000;
        arrivals.borrow_mut().push(Arrival { host, time_ms: get_time_ms(), time_us, source, payload });
    }
}

struct Observation {
    summary: RunSummary,
    arrivals: Vec<Arrival>,
}

impl Observation {
    fn map_arrivals<T>(&self, host: &str, read: impl FnMut(&Arrival) -> T) -> Vec<T> {
        self.arrivals.iter().filter(|arrival| arrival.host == host).map(read).collect()
    }

    /// Lists the arrivals at `host` as `payload@time_ms`.
    fn format_arrivals(&self, host: &str) -> String {
        self.map_arrivals(host, |arrival| format!("{}@{}", arrival.payload.escape_ascii(), arrival.time_ms)).join(" ")
    }

    /// Returns the send time and the arrival time of each datagram from `send_timestamps`.
    fn list_transits(&self, host: &str) -> Vec<(u64, u64)> {
        self.map_arrivals(host, |arrival| {
            (u64::from_le_bytes(*arrival.payload.first_chunk().unwrap()), arrival.time_ms)
        })
    }
}

fn observe_network(set_up: impl FnOnce(&mut Testbed<'_>)) -> Observation {
    observe_seed(0, set_up)
}

fn observe_seed(seed: u64, set_up: impl FnOnce(&mut Testbed<'_>)) -> Observation {
    let arrivals = Rc::<RefCell<_>>::default();
    let summary = run_seed(seed, |sim| {
        set_up(&mut Testbed { sim, arrivals: arrivals.clone() });
        sim.add_client("timer", async {
            sleep(ms(500_000)).await;
            OK
        });
    });
    assert_passed(&summary);
    Observation { summary, arrivals: arrivals.take() }
}

fn get_time_ms() -> u64 {
    get_context().unwrap().time_ns / 1_000_000
}

async fn sleep_until(time_ms: u64) {
    // A timer fires at the first tick after its deadline.
    if let Some(duration_ms) = time_ms.checked_sub(get_time_ms() + 1) {
        sleep(ms(duration_ms)).await;
    }
}

fn send_datagram(socket: &UdpSocket, payload: impl AsRef<[u8]>, destination: impl Into<SocketAddr>) {
    socket.try_send(payload.as_ref(), Some(destination.into())).unwrap();
}

/// At each of `times_ms`, sends `length` bytes that begin with that time to the host at `host_index`.
async fn send_timestamps(socket: &UdpSocket, host_index: u8, length: usize, times_ms: impl IntoIterator<Item = u64>) {
    for time_ms in times_ms {
        sleep_until(time_ms).await;
        let mut payload = time_ms.to_le_bytes().to_vec();
        payload.resize(length, 0);
        send_datagram(socket, payload, get_address(host_index));
    }
}
