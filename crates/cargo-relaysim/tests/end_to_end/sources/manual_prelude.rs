//! The names that the manual's examples use without defining them.
#![allow(unused)]

use relaysim::{Fault, FaultProfile, FaultType, FilterAction, HostState, Link, Routing, Sim, Traffic, Trigger};
use std::{cell::RefCell, io, rc::Rc, sync::atomic::Ordering::Relaxed, time::Duration};
use tokio::{net::UdpSocket, time::{sleep, timeout}};

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

mod viewer {
    use super::*;

    /// Receives 100 replies, at most one per second.
    pub async fn run(server: &str) -> io::Result<()> {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        let mut reply_count = 0;
        while reply_count < 100 {
            if socket.send_to(b"ACK", server).await.is_ok() && timeout(secs(1), socket.recv(&mut [0; 16])).await.is_ok() {
                reply_count += 1;
            } else {
                tracing::info!("reconnect started");
            }
            sleep(secs(1)).await;
        }
        Ok(())
    }
}

fn add_relays(sim: &mut Sim) {
    for name in ["edge-0", "edge-1"] {
        sim.add_host(name, || relay::run("0.0.0.0:7000"));
    }
}

fn add_viewers(sim: &mut Sim) {
    for name in ["viewer-0", "client-0"] {
        sim.add_client(name, viewer::run("edge-0:7000"));
    }
}

#[relaysim::test]
fn schedule_target(sim: &mut Sim) {
    add_relays(sim);
    add_viewers(sim);
}
