use relaysim::{Fault, Link, Sim};
use std::io;
use std::{sync::atomic::{AtomicU32, Ordering}, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::{sleep, timeout};

const PROXY_NAME: &str = "<img src=x>proxy";

/// The client fails only if the server restarts and at least five consecutive requests time out.
#[relaysim::test]
fn counter_survives_restart(sim: &mut Sim) {
    let ms = Duration::from_millis;
    sim.set_link("*", "*", Link::new().latency(ms(10)..=ms(10)));
    sim.add_host("server", run_server);
    sim.add_host(PROXY_NAME, run_proxy);
    sim.add_host("unrelated", run_unrelated_host);
    sim.add_client("client", run_client());
    for index in 0..sim.get_parameter("pause_count").unwrap_or(0) {
        sim.schedule_fault(ms(10 * index), Fault::pause("unrelated", ms(1)));
    }
    for index in 0..12 {
        sim.schedule_fault(ms(1000 + 2500 * index), Fault::restart("unrelated", ms(300)));
    }
    sim.schedule_fault(ms(20_000), Fault::isolate(PROXY_NAME, ms(4000)));
    sim.schedule_fault(ms(20_500), Fault::restart("server", ms(100)));
}

async fn run_server() -> io::Result<()> {
    let socket = UdpSocket::bind("0.0.0.0:7000").await?;
    for counter in 1_u32.. {
        let (_, peer) = socket.recv_from(&mut [0; 16]).await?;
        println!("counter <b>{counter}</b>");
        socket.send_to(&counter.to_be_bytes(), peer).await?;
    }
    Ok(())
}

async fn run_proxy() -> io::Result<()> {
    let socket = UdpSocket::bind("0.0.0.0:7001").await?;
    let (mut buffer, mut client) = ([0; 16], None);
    loop {
        let (length, peer) = socket.recv_from(&mut buffer).await?;
        if peer.port() == 7000 {
            socket.send_to(&buffer[..length], client.unwrap_or(peer)).await?;
        } else {
            client = Some(peer);
            socket.send_to(&buffer[..length], "server:7000").await?;
        }
    }
}

async fn run_unrelated_host() -> io::Result<()> {
    let socket = UdpSocket::bind("0.0.0.0:7002").await?;
    loop {
        println!("unrelated line");
        socket.send_to(b"unrelated", "server:7003").await?;
        sleep(Duration::from_millis(10)).await;
    }
}

async fn run_client() -> io::Result<()> {
    let socket = UdpSocket::bind("0.0.0.0:7004").await?;
    let (mut last_counter, mut timeout_count) = (0, 0);
    for index in 0..300 {
        println!("request {index}");
        socket.send_to(b"request", (PROXY_NAME, 7001)).await?;
        let mut reply = [0; 4];
        if timeout(Duration::from_millis(100), socket.recv(&mut reply)).await.is_ok() {
            let counter = u32::from_be_bytes(reply);
            tracing::debug!(counter, "reply received");
            if timeout_count >= 5 {
                tracing::info!("server responds again");
            }
            (check_counter(counter, last_counter, timeout_count), CHECKED_COUNTER.store(counter, Ordering::Relaxed));
            (last_counter, timeout_count) = (counter, 0);
            sleep(Duration::from_millis(60)).await;
        } else {
            timeout_count += 1;
        }
    }
    Ok(())
}

/// The message borrows copies, so the parameters stay in their registers for a debugger.
#[inline(never)]
#[unsafe(no_mangle)]
fn check_counter(counter: u32, last_counter: u32, timeout_count: u32) {
    assert!(counter > last_counter || timeout_count < 5, "</pre><script>counter</script> {} after {}", { counter }, { last_counter });
}

/// Echoes 100,000 bytes over a lossy link, sends to closed ports over both IP versions, and fails.
#[relaysim::test]
fn mixed_traffic(sim: &mut Sim) {
    let ms = Duration::from_millis;
    sim.set_timeout(Duration::from_secs(3600));
    sim.set_link("*", "*", Link::new().latency(ms(10)..=ms(10)).loss(0.1).reorder(0.1, ms(30)).duplicate(0.05));
    sim.add_host("server", || async {
        let (mut stream, _) = TcpListener::bind("0.0.0.0:7100").await?.accept().await?;
        let mut data = Vec::new();
        stream.read_to_end(&mut data).await?;
        stream.write_all(&data).await
    });
    sim.add_client("client", async {
        let mut stream = TcpStream::connect("server:7100").await?;
        for chunk in (0..25_000_u32).flat_map(u32::to_be_bytes).collect::<Vec<_>>().chunks(1000) {
            stream.write_all(chunk).await?;
            sleep(Duration::from_millis(5)).await;
        }
        stream.shutdown().await?;
        for address in ["127.0.0.1", "::1"] {
            UdpSocket::bind((address, 7101)).await?.send_to(b"datagram", (address, 7102)).await?;
        }
        stream.read_to_end(&mut Vec::new()).await?;
        Err::<(), _>(io::Error::other("the scenario always fails"))
    });
}

/// The client never receives a packet. The parameter `cause` selects why.
#[relaysim::test]
fn silent_server(sim: &mut Sim) {
    let ms = Duration::from_millis;
    sim.add_host("server", || async {
        let socket = UdpSocket::bind("0.0.0.0:7000").await?;
        while let Ok((_, peer)) = socket.recv_from(&mut [0]).await {
            socket.send_to(&[0; 1400], peer).await?;
        }
        io::Result::Ok(())
    });
    sim.add_client("client", async move {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        socket.connect("relay.example:7000").await?;
        for _ in 0..20 {
            socket.send(&[0]).await?;
            assert!(timeout(ms(100), socket.recv(&mut [0])).await.is_err());
        }
        io::Result::<()>::Err(io::ErrorKind::TimedOut.into())
    });
    let (mut address, other_address) = (sim.get_host_address("server"), [192, 0, 2, 10].into());
    match sim.get_parameter::<String>("cause").as_deref() {
        Some("mtu") => sim.set_link("*", "*", Link::new().mtu(1280).drop_fragments()),
        Some("address") => {
            sim.add_host_address("server", other_address);
            address = other_address;
        }
        _ => {
            sim.schedule_fault(ms(0), Fault::power_loss("server", ms(9000)));
            sim.schedule_dns_record(ms(500), "relay.example", [other_address]);
            sim.schedule_dns_record(ms(500), "unrelated.example", [other_address]);
        }
    }
    sim.set_dns_record("relay.example", [address]);
}

/// A span, a timer and held packets each outlast many snapshots.
#[relaysim::test]
fn long_lived_state(sim: &mut Sim) {
    use tracing::Instrument;
    let ms = Duration::from_millis;
    sim.set_link("*", "*", Link::new().latency(ms(10)..=ms(10)));
    sim.add_host("server", run_server);
    sim.add_host(PROXY_NAME, run_proxy);
    sim.add_host("unrelated", run_unrelated_host);
    sim.add_host("client", || run_client().instrument(tracing::debug_span!("session", id = 7)));
    let sleeper = async move {
        sleep(ms(12_500)).await;
        tracing::info!("first timer expired");
        sleep(ms(5000)).await;
        Err::<(), _>(io::Error::other("the scenario always fails"))
    };
    sim.add_client("sleeper", sleeper.instrument(tracing::debug_span!("from_set_up")));
    sim.schedule_fault(ms(3000), Fault::hold("unrelated", "server", ms(7000)));
}

/// Each host has one task, which waits for what the host's name says. The run times out.
#[relaysim::test]
fn waiting_tasks(sim: &mut Sim) {
    use std::task::{Context, Wake, Waker};
    use tokio::signal::unix::{SignalKind, signal};
    struct WrappedWaker(Waker);
    impl Wake for WrappedWaker {
        fn wake(self: std::sync::Arc<Self>) {
            self.0.wake_by_ref();
        }
    }
    let seconds = Duration::from_secs;
    sim.set_timeout(seconds(10));
    sim.set_link("*", "*", Link::new().latency(Duration::from_millis(10)..=Duration::from_millis(10)));
    sim.add_host("udp", || async { UdpSocket::bind("0.0.0.0:7000").await?.recv(&mut [0]).await.map(drop) });
    sim.add_host("accept", || async {
        let listener = TcpListener::bind("0.0.0.0:7100").await?;
        let _streams = [listener.accept().await?, listener.accept().await?];
        listener.accept().await.map(drop)
    });
    sim.add_host("write", move || async move {
        sleep(seconds(1)).await;
        TcpStream::connect("accept:7100").await?.write_all(&vec![0; 16 << 20]).await
    });
    sim.add_host("join", || async { tokio::spawn(std::future::pending::<()>()).await });
    sim.add_host("signal", || async { signal(SignalKind::hangup())?.recv().await.ok_or(io::Error::other("closed")) });
    sim.add_host("paused", move || async move {
        sleep(seconds(3)).await;
        io::Result::Ok(())
    });
    sim.add_host("wrapped", move || async move {
        let socket = UdpSocket::bind("0.0.0.0:7001").await?;
        let mut future = std::pin::pin!(timeout(seconds(20), socket.readable()));
        std::future::poll_fn(|context| {
            let waker = Waker::from(std::sync::Arc::new(WrappedWaker(context.waker().clone())));
            future.as_mut().poll(&mut Context::from_waker(&waker))
        })
        .await?
    });
    sim.add_host("dropped", move || async move {
        let socket = UdpSocket::bind("0.0.0.0:7002").await?;
        timeout(seconds(1), socket.recv(&mut [0])).await.unwrap_err();
        sleep(seconds(20)).await;
        io::Result::Ok(())
    });
    sim.add_client("read", async move {
        sleep(seconds(5)).await;
        timeout(seconds(60), TcpStream::connect("accept:7100").await?.read_u8()).await?.map(drop)
    });
    sim.schedule_fault(seconds(2), Fault::pause("paused", seconds(60)));
}

/// The client fails if the server restarts in one second, which the seed selects. The server restarts in every second.
#[relaysim::test]
fn random_vulnerable_second(sim: &mut Sim) {
    let (ms, start_count) = (Duration::from_millis, std::rc::Rc::new(std::cell::Cell::new(0)));
    let server_count = start_count.clone();
    sim.add_host("server", move || {
        server_count.set(server_count.get() + 1);
        std::future::pending::<io::Result<()>>()
    });
    sim.add_host("unrelated", std::future::pending::<io::Result<()>>);
    let start_ms = sim.seed().wrapping_mul(7) % 40 * 1000;
    sim.add_client("client", async move {
        sleep(ms(start_ms)).await;
        let earlier_count = start_count.get();
        sleep(ms(1000)).await;
        if start_count.get() == earlier_count { Ok(()) } else { Err(io::Error::other("the server restarted")) }
    });
    for second in 0..40 {
        sim.schedule_fault(ms(1000 * second + 500), Fault::restart("server", ms(100)));
        sim.schedule_fault(ms(1000 * second + 500), Fault::restart("unrelated", ms(100)));
    }
}

/// edge-1 receives one packet at the address from which edge-0 has sent. `idle` has a task without a socket.
#[relaysim::test]
fn failover(sim: &mut Sim) {
    let ms = Duration::from_millis;
    sim.set_link("*", "*", Link::new().latency(ms(10)..=ms(10)));
    for name in ["edge-0", "edge-1"] {
        sim.add_host(name, || async {
            let (socket, listener) = (UdpSocket::bind("0.0.0.0:7").await?, TcpListener::bind("0.0.0.0:7").await?);
            if let Ok(service_socket) = UdpSocket::bind("192.0.2.1:8").await {
                service_socket.send_to(b"", "client:9").await?;
            }
            let _stream = listener.accept().await?;
            while socket.recv(&mut []).await.is_ok() {}
            io::Result::Ok(())
        });
    }
    sim.add_service_address([192, 0, 2, 1], "edge-*", relaysim::Routing::Failover);
    sim.add_host("idle", move || async move {
        for _ in 0..500 {
            sleep(Duration::ZERO).await;
        }
        std::future::pending::<io::Result<()>>().await
    });
    sim.schedule_fault_after(relaysim::Trigger::log("written"), ms(0), Fault::power_loss("edge-0", ms(500_000)));
    (0..1100).for_each(|index| _ = sim.schedule_fault(ms(3000 + 2 * index), Fault::restart("idle", ms(1))));
    sim.add_client("client", async move {
        let mut stream = TcpStream::connect("edge-0:7").await?;
        stream.write_all(&[0; 10_000]).await?;
        sleep(ms(1000)).await;
        tracing::info!("written");
        sleep(ms(1000)).await;
        UdpSocket::bind("0.0.0.0:0").await?.send_to(b"x", "192.0.2.1:7").await?;
        sleep(ms(5000)).await;
        stream.write_all(&[0]).await?;
        timeout(ms(1000), stream.read_u8()).await?.map(drop)
    });
}

/// Its name makes it a variable of C, which needs no declaration.
#[unsafe(no_mangle)]
static CHECKED_COUNTER: AtomicU32 = AtomicU32::new(0);
