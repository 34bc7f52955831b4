use relaysim::Sim;
use std::hint::black_box;
use std::task::Poll;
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

/// The seed selects one of two bugs of one client, each on its own line. From seed 4, one loop spends more and more
/// of its time in one callee.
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
    #[inline(never)]
    fn compute_checksum(length: u64) {
        (0..length).for_each(|index| _ = black_box(index));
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
        while black_box(seed >= 4) {
            parse_header(false);
            compute_checksum(10_u64.pow(seed as u32 - 4));
        }
        Ok::<(), ()>(())
    });
}

/// The seed modulo 8 selects a bug that stalls some of the viewers. The seed also varies the timing.
#[relaysim::test]
fn session_bugs(sim: &mut Sim) {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::sleep;

    async fn send_request(stream: &mut TcpStream, request: u8) -> std::io::Result<u8> {
        stream.write_u8(request).await?;
        stream.read_u8().await
    }
    async fn run_session(bug: u8) -> std::io::Result<()> {
        let mut stream = TcpStream::connect("server:80").await?;
        send_request(&mut stream, 0).await?;
        send_request(&mut stream, 1).await?;
        let (_sender, mut receiver) = tokio::sync::mpsc::channel::<()>(1);
        let notify = tokio::sync::Notify::new();
        if bug == 2 {
            receiver.recv().await;
        }
        if bug == 3 {
            tokio::select! {
                _ = notify.notified() => {}
                _ = send_request(&mut stream, 3) => {}
            }
        }
        // This retry loop is at any of its lines when the run ends.
        while bug == 4 {
            let mut stream = TcpStream::connect("server:80").await?;
            send_request(&mut stream, 9).await?;
            sleep(Duration::from_millis(100)).await;
        }
        let mut tasks = tokio::task::JoinSet::new();
        tasks.spawn(async move {
            send_request(&mut stream, 5).await?;
            send_request(&mut stream, 6).await
        });
        tasks.join_next().await;
        // A poll without a wake continues, and panics.
        let mut is_polled = bug != 7;
        std::future::poll_fn(|_| if std::mem::replace(&mut is_polled, true) { Poll::Ready(()) } else { Poll::Pending }).await;
        assert_ne!(bug, 7);
        Ok(())
    }

    let (bug, seed) = ((sim.seed() % 8) as u8, sim.seed());
    sim.set_timeout(Duration::from_secs(20));
    sim.set_link("*", "*", relaysim::Link::new().latency(Duration::from_millis(10)..=Duration::from_millis(60)));
    sim.add_host("server", move || async move {
        let listener = TcpListener::bind("0.0.0.0:80").await?;
        loop {
            let Ok(Ok((mut stream, _))) = tokio::time::timeout(Duration::from_secs(1), listener.accept()).await else {
                continue;
            };
            tokio::spawn(async move {
                while let Ok(request) = stream.read_u8().await {
                    if request != bug {
                        _ = stream.write_u8(request).await;
                    }
                }
            });
        }
        #[allow(unreachable_code)]
        std::io::Result::Ok(())
    });
    for index in 0..=seed % 3 {
        sim.add_client(format!("viewer-{index}"), async move {
            sleep(Duration::from_millis(100 + seed * 97 % 5000)).await;
            run_session(bug).await
        });
    }
}

/// The seed's lowest bit selects the host that leaks, and the next one the line that crosses the limit.
#[relaysim::test(memory_limit_mib = 16)]
fn leak_bugs(sim: &mut Sim) {
    let seed = sim.seed();
    sim.add_client(["edge", "origin"][seed as usize & 1], async move {
        let (mut frames, mut headers) = (Vec::new(), Vec::new());
        while black_box(seed & 2 == 0) {
            frames.push(vec![1_u8; 20_000]);
        }
        while black_box(true) {
            headers.push(Box::new([2_u8; 5000]));
        }
        Ok::<(), ()>(drop(black_box((frames, headers))))
    });
}

/// The seed selects one of five bugs. Timeouts that are no error expire in the same instants and polls.
#[relaysim::test]
fn timeout_bugs(sim: &mut Sim) {
    use std::future::pending;
    use tokio::time::timeout;

    const REPLY_TIMEOUT: Duration = Duration::from_millis(50);
    async fn receive_reply(is_lost: bool) {
        if is_lost {
            pending().await
        }
    }
    async fn run_session(bug: u64, waits_first: bool) -> std::io::Result<()> {
        if waits_first {
            _ = timeout(REPLY_TIMEOUT, pending::<()>()).await;
        }
        timeout(REPLY_TIMEOUT, receive_reply(bug == 0)).await?;
        timeout(REPLY_TIMEOUT, receive_reply(bug == 1)).await?;
        if bug == 2 { Err(std::io::Error::other("invalid reply")) } else { Ok(()) }
    }
    let (bug, waits_first) = (sim.seed() % 5, sim.seed() % 2 == 0);
    sim.add_client("client", async move {
        tokio::spawn(async { while timeout(REPLY_TIMEOUT, pending::<()>()).await.is_err() {} });
        let session = tokio::spawn(async move { tokio::spawn(run_session(bug, waits_first)).await? });
        tokio::time::sleep(REPLY_TIMEOUT * (waits_first as u32 * 4)).await;
        session.await??;
        timeout(REPLY_TIMEOUT, receive_reply(bug == 3)).await?;
        timeout(REPLY_TIMEOUT, receive_reply(bug == 4)).await?;
        std::io::Result::Ok(())
    });
}
