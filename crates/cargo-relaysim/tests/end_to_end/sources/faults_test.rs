use relaysim::{Fault, FaultProfile, Sim, Trigger, reach_marker};
use std::io;
use std::time::Duration;
use tokio::net::UdpSocket;

async fn run_server() -> io::Result<()> {
    let socket = UdpSocket::bind("0.0.0.0:7000").await?;
    loop {
        if socket.recv_from(&mut [0; 64]).await?.0 == 0 {
            reach_marker("empty datagram");
        }
        reach_marker("received");
    }
}

/// The payloads make the trace hash depend on heap addresses of many size classes.
async fn run_client(is_even_seed: bool) -> io::Result<()> {
    if is_even_seed {
        reach_marker("even seed");
    }
    tracing::trace!(message = "started \"client\"");
    let socket = UdpSocket::bind("0.0.0.0:0").await?;
    for index in 0..400 {
        let allocation = vec![0_u8; 1 + index % 40 * 8];
        socket.send_to(format!("{:p}", allocation.as_ptr()).as_bytes(), "10.0.0.1:7000").await?;
        tracing::trace!("sent datagram {index}");
        tokio::time::sleep(Duration::from_millis(9)).await;
    }
    Err(io::Error::other("every seed saves a bundle"))
}

#[relaysim::test]
fn triggered_bursts(sim: &mut Sim) {
    sim.add_host("server", run_server);
    sim.add_client("client", run_client(sim.seed() % 2 == 0));
    sim.declare_marker("unreachable");
    sim.declare_log_marker("datagram 39");
    sim.declare_log_marker("started \"client\"");
    if let Some(name) = sim.get_parameter::<String>("marker") {
        sim.schedule_fault_after(Trigger::marker(name), Duration::ZERO, Fault::restart("server", Duration::ZERO));
    }
    let profile = FaultProfile::new("*").window(Duration::from_secs(1)..=Duration::from_secs(3)).burst_count(4..=4);
    sim.generate_faults(profile.trigger(Trigger::marker("received")).trigger(Trigger::log("sent datagram")));
}
