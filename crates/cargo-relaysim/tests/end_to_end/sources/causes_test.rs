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

/// Each seed blocks the client on another line.
#[relaysim::test]
fn lock_deadlock(sim: &mut Sim) {
    let seed = sim.seed();
    sim.add_client("client", async move {
        let (mutex, lock) = (std::sync::Mutex::new(()), std::sync::RwLock::new(()));
        if seed == 0 {
            drop([mutex.lock(), mutex.lock()]);
        }
        drop([lock.write(), lock.write()]);
        Ok::<(), ()>(())
    });
}

/// Seeds 0 and 1 hang in the set-up function. Seeds 2 to 5 hang in different tasks that one line spawns.
#[relaysim::test]
fn other_loops(sim: &mut Sim) {
    fn spawn_task(future: impl Future<Output = ()> + Send + 'static) -> tokio::task::JoinHandle<()> {
        tokio::spawn(future)
    }
    async fn wrap_future(future: impl Future<Output = ()>) {
        future.await
    }
    let seed = sim.seed();
    while black_box(seed == 0) {}
    while black_box(seed == 1) {}
    sim.add_client("client", async move {
        spawn_task(async move { while black_box(seed == 2) {} }).await?;
        spawn_task(async move { while black_box(seed == 3) {} }).await?;
        spawn_task(wrap_future(async move { while black_box(seed == 4) {} })).await?;
        spawn_task(wrap_future(async move { while black_box(seed == 5) {} })).await
    });
}

/// The seed decides which of two functions is at each distance from the loop.
#[relaysim::test]
fn deep_recursion(sim: &mut Sim) {
    #[inline(never)]
    fn parse_list(depth: u64) {
        while black_box(depth == 0) {}
        black_box(parse_item(depth - 1));
    }
    #[inline(never)]
    fn parse_item(depth: u64) {
        while black_box(depth == 0) {}
        black_box(parse_list(depth - 1));
    }
    let depth = 300 + sim.seed();
    sim.add_client("client", async move { Ok::<(), ()>(parse_list(depth)) });
}

/// The seed selects one of two bugs of one client, each on its own line.
#[relaysim::test]
fn two_bugs(sim: &mut Sim) {
    #[inline(never)]
    fn parse_header(is_endless: bool) {
        while black_box(is_endless) {}
    }
    #[inline(never)]
    fn parse_body(is_endless: bool) {
        while !black_box(!is_endless) {}
    }
    let seed = sim.seed();
    sim.add_client("client", async move {
        if seed == 0 {
            tokio::time::sleep(Duration::from_secs(86_400)).await;
        }
        if seed == 1 {
            tokio::time::sleep(Duration::from_secs(86_400)).await;
        }
        parse_header(seed == 2);
        parse_body(seed == 3);
        Ok::<(), ()>(())
    });
}
