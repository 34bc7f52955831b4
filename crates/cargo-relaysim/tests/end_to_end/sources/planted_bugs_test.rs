use relaysim::{Fault, FaultProfile, FaultType, Sim};
use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::time::Duration;
use tokio::net::UdpSocket;

/// Adds a host that passes the number of its starts to `check`, and echoes datagrams. Returns that number.
fn add_server(sim: &mut Sim, name: &str, check: fn(u32)) -> Rc<Cell<u32>> {
    let start_count = Rc::new(Cell::new(0));
    let shared_count = start_count.clone();
    sim.add_host(name, move || {
        shared_count.set(shared_count.get() + 1);
        let count = shared_count.get();
        async move {
            println!("<i>start</i> {count}");
            check(count);
            let (socket, mut buffer) = (UdpSocket::bind("0.0.0.0:7000").await?, [0; 8]);
            while let Ok((length, peer)) = socket.recv_from(&mut buffer).await {
                socket.send_to(&buffer[..length], peer).await?;
            }
            io::Result::Ok(())
        }
    });
    start_count
}

/// Has up to three bugs. Most seeds lack their faults, and all have faults that do not matter.
#[relaysim::test]
fn planted_bugs(sim: &mut Sim) {
    let seconds = Duration::from_secs;
    add_server(sim, "cache", |start_count| {
        assert!(start_count < 2, "the <i>cache</i> is empty");
    });
    add_server(sim, "edge", |start_count| {
        assert!(start_count <= MAX_EDGE_START_COUNT, "the edge has no port left");
    });
    let store_start_count = add_server(sim, "store", |_| {});
    for name in ["relay", "idle-0", "idle-1", "idle-2"] {
        add_server(sim, name, |_| {});
    }
    sim.add_client("viewer", async move {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        for _ in 0..20 {
            socket.send_to(b"ping", "relay:7000").await?;
            let reply = tokio::time::timeout(seconds(1), socket.recv(&mut [0; 8])).await.is_ok();
            assert!(reply || store_start_count.get() < 2, "the session is lost");
            tokio::time::sleep(seconds(1)).await;
        }
        io::Result::Ok(())
    });

    for index in 0..6 {
        sim.schedule_fault(seconds(1 + index), Fault::loss(format!("idle-{}", index % 3), 0.5, seconds(1)));
    }
    sim.generate_faults(FaultProfile::new("idle-*").only([FaultType::Restart]).window(seconds(1)..=seconds(15)));
    let restart = |host| Fault::restart(host, seconds(1));
    let faults = match sim.seed() {
        7 => vec![(4, restart("store")), (9, Fault::isolate("relay", seconds(5)))],
        10 => vec![(3, restart("edge")), (11, restart("edge"))],
        200 => vec![(3, restart("edge")), (7, restart("edge")), (11, restart("edge"))],
        seed if seed % 8 == 1 => vec![(12, restart("cache"))],
        _ => Vec::new(),
    };
    for (time, fault) in faults {
        sim.schedule_fault(seconds(time), fault);
    }
}
