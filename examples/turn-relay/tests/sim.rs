//! Six clients behind a NAT reach two echo peers through two TURN servers.

use anyhow::{Result, ensure};
use relaysim::{Fault, FaultProfile, Link, Nat, NatType, Rng, Sim};
use std::collections::HashSet;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use turn_relay::Session;

/// One message every 4 s spans the refresh timers of permissions, channels and allocations.
const MESSAGE_COUNT: usize = 180;
const MESSAGE_INTERVAL: Duration = Duration::from_secs(4);
const ATTEMPTS_PER_MESSAGE: u32 = 8;

#[relaysim::test]
fn turn_relay(sim: &mut Sim) {
    let ms = Duration::from_millis;
    sim.virtualize_std_clocks();
    sim.set_timeout(Duration::from_secs(1200));
    sim.set_link("*", "*", Link::new().latency(ms(5)..=ms(40)).loss(0.02).reorder(0.05, ms(60)).duplicate(0.01));

    let mut rng = sim.create_rng("restarts");
    for index in 0..2 {
        let (name, public_ip) = (format!("turn-{index}"), [192, 0, 2, index + 1].into());
        sim.add_host(&name, move || turn_relay::run_server(public_ip));
        sim.add_host_address(&name, public_ip);
        sim.add_host(format!("peer-{index}"), turn_relay::run_echo_peer);
        let restart = Fault::restart(name, rng.draw_duration(ms(0)..=ms(5_000)));
        sim.schedule_fault(rng.draw_duration(ms(0)..=ms(60_000)), restart);
    }
    for index in 0..6 {
        let name = format!("client-{index}");
        sim.add_client(&name, check_echoes(index, sim.create_rng(&name)));
    }
    sim.add_nat("client-*", Nat::new(NatType::Symmetric));
    sim.generate_faults(FaultProfile::new("*").window(ms(0)..=ms(90_000)));
}

/// Every message must come back, and only bytes that this client sent may arrive.
async fn check_echoes(index: usize, mut rng: Rng) -> Result<()> {
    let (server, peer) = (format!("turn-{}:3478", index % 2), format!("peer-{}:7000", index / 3));
    let mut pending_messages: Vec<_> = (0..MESSAGE_COUNT).map(|_| draw_message(&mut rng)).collect();
    while !pending_messages.is_empty() {
        match Session::connect(&server, &format!("user-{index}"), &peer).await {
            Ok(session) => {
                exchange_messages(&session, &mut pending_messages).await?;
                session.close().await?;
            }
            Err(_) => sleep(Duration::from_millis(500)).await,
        }
    }
    Ok(())
}

fn draw_message(rng: &mut Rng) -> Vec<u8> {
    let mut message = vec![0; 16 + rng.draw_below(1100) as usize];
    rng.fill_bytes(&mut message);
    message
}

/// Removes each echoed message from `pending_messages`, until none is left or the session stops relaying.
async fn exchange_messages(session: &Session, pending_messages: &mut Vec<Vec<u8>>) -> Result<()> {
    let mut sent_messages = HashSet::new();
    let mut attempt_count = 0;
    while let Some(message) = pending_messages.last()
        && attempt_count < ATTEMPTS_PER_MESSAGE
        && session.send_datagram(message).await.is_ok()
    {
        attempt_count += 1;
        sent_messages.insert(message.clone());
        while let Ok(echo) = timeout(Duration::from_millis(500), session.receive_datagram()).await {
            let echo = echo?;
            ensure!(sent_messages.contains(&echo), "received {} bytes that this session did not send", echo.len());
            if pending_messages.pop_if(|message| *message == echo).is_some() {
                attempt_count = 0;
                sleep(MESSAGE_INTERVAL).await;
                break;
            }
        }
    }
    Ok(())
}
