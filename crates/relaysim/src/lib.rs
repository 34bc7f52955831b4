//! A deterministic network simulator for unchanged tokio code.
//!
//! A test declares hosts, clients, links and faults. `cargo relaysim run` compiles it with a simulated `tokio` and
//! executes it once per seed. The same seed always gives the same run.
//!
//! ```
//! use relaysim::{Fault, Link, Sim};
//! use std::{io, time::Duration};
//! use tokio::{net::UdpSocket, time::timeout};
//!
//! async fn run_server() -> io::Result<()> {
//!     let socket = UdpSocket::bind("0.0.0.0:7000").await?;
//!     let mut buffer = [0; 1500];
//!     loop {
//!         let (length, peer) = socket.recv_from(&mut buffer).await?;
//!         socket.send_to(&buffer[..length], peer).await?;
//!     }
//! }
//!
//! async fn run_client() -> io::Result<()> {
//!     let socket = UdpSocket::bind("0.0.0.0:0").await?;
//!     loop {
//!         socket.send_to(b"ping", "server:7000").await?;
//!         if let Ok(reply) = timeout(Duration::from_millis(200), socket.recv_from(&mut [0; 4])).await {
//!             return reply.map(drop);
//!         }
//!     }
//! }
//!
//! # /*
//! #[relaysim::test]
//! # */
//! fn client_retries_after_restart(sim: &mut Sim) {
//!     let ms = Duration::from_millis;
//!     sim.set_link("*", "*", Link::new().latency(ms(10)..=ms(40)).loss(0.1));
//!     sim.add_host("server", run_server);
//!     sim.add_client("client", run_client());
//!     sim.schedule_fault(ms(5), Fault::restart("server", ms(2_000)));
//! }
//! ```
//!
//! A run passes when every client has returned `Ok`, no host has returned an error and no task has panicked.
#![deny(unsafe_code)]

#[cfg(not(relaysim))]
mod delegate;
#[cfg(relaysim)]
mod harness;
pub mod runtime;

#[doc(hidden)]
#[path = "expansion.rs"]
pub mod __private;

pub use relaysim_core::HostState;
pub use relaysim_core::net::{FilterAction, FilteredPacket, Nat, NatType, Routing};
pub use relaysim_core::process::is_killed as is_process_killed;
pub use relaysim_core::{
    CpuCosts, DiskLatency, FaultProfile, Link, LinkTrace, MemoryLimit, Monitor, Program, Rng, Sim, ValueSource,
    consume_cpu, reach_marker, record_value, with_host,
};
pub use relaysim_macros::test;
pub use relaysim_model::{Fault, FaultType, Protocol, Signal, Traffic, Trigger};
