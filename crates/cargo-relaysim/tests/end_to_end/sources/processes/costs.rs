//! CPU time for code that does not call the simulator.

use crate::{SECOND, add_checking_client};
use relaysim::Sim;
use std::future::pending;
use std::io;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Adds a host on which `work` must keep a task busy for `expected`.
fn add_timed_work(sim: &mut Sim, expected: Duration, work: fn() -> u64) {
    sim.add_host("server", move || async move {
        let start_time = Instant::now();
        tokio::spawn(async move { work() }).await?;
        io::Result::Ok(assert_eq!(start_time.elapsed(), expected))
    });
    add_checking_client(sim, || {});
}

fn sum_squares() -> u64 {
    let mut sum = (0..100).map(|index| index * index).sum();
    for index in 0..200 {
        sum += index * index;
    }
    sum
}

#[relaysim::test]
fn loops_and_closures_have_their_cost(sim: &mut Sim) {
    sim.set_iteration_cost("server", MILLISECOND);
    // The closure that creates the main future counts too.
    add_timed_work(sim, 301 * MILLISECOND, sum_squares);
}

#[tracing::instrument(level = "trace")]
fn authorize() -> u64 {
    0
}

#[relaysim::test]
fn disabled_spans_have_their_cost(sim: &mut Sim) {
    sim.set_span_cost("authorize", 40 * MILLISECOND);
    add_timed_work(sim, 80 * MILLISECOND, || {
        let _spans = [tracing::info_span!("authorize"), tracing::info_span!("other")];
        authorize()
    });
}

#[relaysim::test]
fn enabled_spans_have_their_cost(sim: &mut Sim) {
    sim.set_span_cost("authorize", 40 * MILLISECOND);
    add_timed_work(sim, 40 * MILLISECOND, || tracing::subscriber::with_default(tracing_subscriber::registry(), authorize));
}

/// A receive loop that also answers keepalives gets a burst of packets that need `sum_squares`.
fn add_gateway(sim: &mut Sim, is_inline: bool) {
    sim.set_iteration_cost("gateway", MILLISECOND / 10);
    sim.add_host("gateway", move || async move {
        let socket = tokio::net::UdpSocket::bind("0.0.0.0:7000").await?;
        while let Ok((length, peer)) = socket.recv_from(&mut [0; 2]).await {
            match length {
                1 => _ = socket.send_to(&[0], peer).await?,
                _ if is_inline => _ = (sum_squares(), tokio::task::yield_now().await),
                _ => _ = tokio::task::spawn_blocking(sum_squares),
            }
        }
        pending::<io::Result<()>>().await
    });
    sim.add_client("client", async {
        let socket = tokio::net::UdpSocket::bind("0.0.0.0:0").await?;
        for length in [2; 50].into_iter().chain([1]) {
            sleep(MILLISECOND).await;
            socket.send_to(&[0; 2][..length], "gateway:7000").await?;
        }
        io::Result::Ok(assert!(timeout(SECOND / 2, socket.recv(&mut [0])).await.is_ok(), "planted bug"))
    });
}

#[relaysim::test]
fn keepalive_behind_inline_work_fails(sim: &mut Sim) {
    add_gateway(sim, true);
}

#[relaysim::test]
fn keepalive_beside_blocking_work_passes(sim: &mut Sim) {
    add_gateway(sim, false);
}
