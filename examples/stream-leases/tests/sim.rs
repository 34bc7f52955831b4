use std::collections::BTreeMap;
use std::error::Error;
use std::ops::Range;
use std::time::Duration;

use redis::{AsyncCommands, Client, cmd};
use relaysim::{Fault, FaultProfile, FaultType, Link, Sim};
use relaysim_services::{Persistence, Redis};
use stream_leases::{Edge, LEASE_DURATION};
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep, timeout_at};

const REDIS_URL: &str = "redis://redis:6379";
const RUN_DURATION: Duration = Duration::from_secs(120);
const MAX_FRAME_GAP: Duration = Duration::from_secs(1);

/// After Redis has lost its data, two edges can publish until the older lease ends, but no longer.
async fn watch_stream() -> Result<(), Box<dyn Error>> {
    let (socket, end) = (UdpSocket::bind("0.0.0.0:7000").await?, Instant::now() + RUN_DURATION);
    let (mut buffer, mut periods) = ([0; 64], BTreeMap::<Vec<u8>, Range<Instant>>::new());
    while let Ok(length) = timeout_at(end, socket.recv(&mut buffer)).await {
        let now = Instant::now();
        periods.retain(|_, period| now - period.end < MAX_FRAME_GAP);
        periods.entry(buffer[..length?].to_vec()).or_insert(now..now).end = now;
        if periods.values().filter(|period| period.end - period.start > 2 * LEASE_DURATION).count() > 1 {
            return Err("two edges publish the stream".into());
        }
    }
    if periods.values().any(|period| end - period.end < MAX_FRAME_GAP) {
        Ok(())
    } else {
        Err("no edge publishes".into())
    }
}

#[relaysim::test]
fn one_edge_publishes(sim: &mut Sim) {
    let renews_any_lease = sim.get_parameter("planted_bug").unwrap_or(false);
    sim.set_timeout(2 * RUN_DURATION);
    sim.set_link("*", "*", Link::new().latency(Duration::from_millis(2)..=Duration::from_millis(30)));
    sim.add_host("redis", relaysim_services::redis);
    for index in 0..3 {
        let name = format!("edge-{index}");
        sim.add_host(name.clone(), move || {
            Edge { name: name.clone(), redis_url: REDIS_URL, viewer_address: "viewer:7000", renews_any_lease }.run()
        });
    }
    sim.add_client("viewer", watch_stream());
    let kinds = [FaultType::Restart, FaultType::Pause, FaultType::Isolate, FaultType::PowerLoss];
    sim.generate_faults(FaultProfile::new("edge-*, redis").only(kinds).window(Duration::ZERO..=RUN_DURATION / 2));
}

/// The client writes a key at the start of every tenth second, and the server fails at 25 s.
#[relaysim::test]
fn restart_keeps_what_was_saved(sim: &mut Sim) {
    let (seconds, sends_script) = (Duration::from_secs, sim.get_parameter("sends_script").unwrap_or(false));
    let (persistence, fault, expected_key_count) = match sim.seed() % 4 {
        0 => (Persistence::None, Fault::stop("redis", seconds(1)), 0),
        1 => (Persistence::Snapshots, Fault::stop("redis", seconds(1)), 3),
        2 => (Persistence::SnapshotsEvery(seconds(15)), Fault::restart("redis", seconds(1)), 2),
        _ => (Persistence::AppendOnly, Fault::power_loss("redis", seconds(1)), 3),
    };
    sim.add_host("redis", Redis::new().persistence(persistence).into_host());
    sim.schedule_fault(seconds(25), fault);
    // Lifetimes follow the server's wall clock.
    sim.schedule_fault(seconds(29), Fault::clock_forward("redis", seconds(3600), seconds(60)));
    sim.add_client("client", async move {
        let client = Client::open(REDIS_URL)?;
        sleep(Duration::from_millis(10)).await;
        let mut connection = client.get_multiplexed_async_connection().await?;
        connection.set_ex::<_, _, ()>("lease", 1, 600).await?;
        for index in 0..3 {
            connection.set::<_, _, ()>(index, 1).await?;
            sleep(seconds(10)).await;
        }
        let mut connection = client.get_multiplexed_async_connection().await?;
        assert_eq!(cmd("DBSIZE").query_async::<u32>(&mut connection).await?, expected_key_count);
        if sends_script {
            // Ignoring the reply does not hide that the command is not simulated.
            let _ = cmd("EVAL").arg("return 1").arg(0).exec_async(&mut connection).await;
        }
        redis::RedisResult::Ok(())
    });
}
