//! Planted bugs whose symptom follows the cause by over a minute. Each prints `cause` when that occurs.

use relaysim::{Fault, FaultProfile, FaultType, Link, Sim};
use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

/// Adds a client that fails at 200 s if the returned function was called.
fn add_auditor(sim: &mut Sim) -> impl Fn() + Clone + use<> {
    let is_corrupt = Rc::new(Cell::new(false));
    let flag = is_corrupt.clone();
    sim.set_timeout(300 * SECOND);
    sim.add_client("auditor", async move {
        sleep(200 * SECOND).await;
        if is_corrupt.get() { Err("the state is corrupt") } else { Ok(()) }
    });
    move || {
        if !flag.replace(true) {
            println!("cause");
        }
    }
}

struct Transaction<Callback: Fn()>(Callback);

impl<Callback: Fn()> Drop for Transaction<Callback> {
    fn drop(&mut self) {
        self.0();
    }
}

/// A restart of `store-0` during a transaction corrupts its state.
#[relaysim::test]
fn interrupted_transaction(sim: &mut Sim) {
    let corrupt_state = add_auditor(sim);
    sim.add_host("store-0", move || {
        let corrupt_state = corrupt_state.clone();
        async move {
            for _ in 0..15 {
                sleep(4 * SECOND).await;
                let transaction = Transaction(&corrupt_state);
                sleep(SECOND / 4).await;
                std::mem::forget(transaction);
            }
            io::Result::Ok(())
        }
    });
    sim.add_host("store-1", std::future::pending::<io::Result<()>>);
    if sim.get_parameter("is_scheduled").unwrap_or(false) {
        sim.schedule_fault(10 * SECOND, Fault::restart("store-1", SECOND));
        sim.schedule_fault(Duration::from_millis(42_400), Fault::restart("store-0", SECOND));
        sim.schedule_fault(90 * SECOND, Fault::restart("store-1", SECOND));
    } else {
        let profile = FaultProfile::new("store-*").only([FaultType::Restart]).window(SECOND..=120 * SECOND);
        let is_sparse = sim.get_parameter("is_sparse").unwrap_or(false);
        sim.generate_faults(if is_sparse { profile.burst_count(4..=4) } else { profile });
    }
}

/// An update is sent once, over a lossy link.
#[relaysim::test]
fn lost_update(sim: &mut Sim) {
    let corrupt_state = add_auditor(sim);
    sim.set_link("*", "*", Link::new().loss(0.1));
    sim.add_client("replica", async move {
        let socket = UdpSocket::bind("0.0.0.0:7000").await?;
        if timeout(Duration::from_millis(70_200), socket.recv(&mut [0])).await.is_err() {
            corrupt_state();
        }
        io::Result::Ok(())
    });
    sim.add_client("primary", async {
        sleep(70 * SECOND).await;
        UdpSocket::bind("0.0.0.0:0").await?.send_to(&[1], "replica:7000").await.map(drop)
    });
}

/// An update is sent twice. The first loss makes the failure likely, and the second makes it certain.
#[relaysim::test]
fn lost_retry(sim: &mut Sim) {
    let corrupt_state = add_auditor(sim);
    sim.set_link("primary", "replica", Link::new().loss(0.25));
    sim.set_link("backup", "replica", Link::new().loss(0.7));
    sim.add_client("replica", async move {
        let socket = UdpSocket::bind("0.0.0.0:7000").await?;
        if timeout(Duration::from_millis(110_200), socket.recv(&mut [0])).await.is_err() {
            corrupt_state();
        }
        io::Result::Ok(())
    });
    for (name, send_time) in [("primary", 30 * SECOND), ("backup", 110 * SECOND)] {
        sim.add_client(name, async move {
            sleep(send_time).await;
            UdpSocket::bind("0.0.0.0:0").await?.send_to(&[1], "replica:7000").await.map(drop)
        });
    }
}

/// The reader expects one read to return a whole message.
#[relaysim::test]
fn short_read(sim: &mut Sim) {
    let corrupt_state = add_auditor(sim);
    sim.add_client("reader", async move {
        let (mut stream, _) = TcpListener::bind("0.0.0.0:7000").await?.accept().await?;
        if stream.read(&mut [0; 64]).await? < 64 {
            corrupt_state();
        }
        io::Result::Ok(())
    });
    sim.add_client("writer", async {
        sleep(33 * SECOND).await;
        TcpStream::connect("reader:7000").await?.write_all(&[0; 64]).await
    });
}

/// The last of eight tasks with one deadline must not run first.
#[relaysim::test]
fn task_race(sim: &mut Sim) {
    let corrupt_state = add_auditor(sim);
    sim.add_client("server", async move {
        let mut tasks = tokio::task::JoinSet::new();
        for index in 0..8 {
            tasks.spawn(async move {
                sleep(111 * SECOND).await;
                index
            });
        }
        if tasks.join_all().await[0] == 7 {
            corrupt_state();
        }
        io::Result::Ok(())
    });
}

#[relaysim::test]
fn corrupt_from_the_start(sim: &mut Sim) {
    add_auditor(sim)();
}
