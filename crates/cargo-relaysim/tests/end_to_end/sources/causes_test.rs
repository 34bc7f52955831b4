use relaysim::Sim;
use std::hint::black_box;
use std::time::Duration;

/// Bit N of the seed stalls client N. All clients are added on one line.
fn add_clients(sim: &mut Sim) {
    let is_deadlock = sim.get_parameter("deadlock").unwrap_or(false);
    for (index, name) in ["viewer-1", "viewer-22", "publisher"].into_iter().enumerate() {
        let is_stalled = sim.seed() >> index & 1 == 1;
        sim.add_client(name, async move {
            match (is_stalled, is_deadlock) {
                (true, true) => std::future::pending().await,
                (true, false) => tokio::time::sleep(Duration::from_secs(86_400)).await,
                _ => {}
            }
            Ok::<(), ()>(())
        });
    }
}

#[relaysim::test]
fn billing(sim: &mut Sim) {
    add_clients(sim);
}

#[relaysim::test]
fn playback(sim: &mut Sim) {
    add_clients(sim);
}

/// The seed's lowest bit selects the line that the watchdog interrupts, and the next one the task.
#[relaysim::test]
fn endless_loop(sim: &mut Sim) {
    let seed = sim.seed();
    let spin = async move {
        while black_box(seed & 1 == 0) {}
        while black_box(seed & 1 == 1) {}
    };
    sim.add_client("client", async move {
        if seed & 2 == 0 {
            return tokio::spawn(spin).await;
        }
        tokio::task::spawn(spin).await
    });
}
