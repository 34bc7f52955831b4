//! Four clients create sessions through two gateways and one scheduler.

use anyhow::Result;
use control_plane::client::Client;
use control_plane::{gateway, scheduler};
use relaysim::{Fault, FaultProfile, Link, Rng, Sim};
use std::collections::HashSet;
use std::rc::Rc;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use tonic::transport::{Certificate, Identity};

const SESSIONS_PER_CLIENT: usize = 40;
const STEP_TIMEOUT: Duration = Duration::from_secs(5);

#[relaysim::test]
fn control_plane(sim: &mut Sim) {
    let ms = Duration::from_millis;
    sim.virtualize_std();
    sim.set_timeout(Duration::from_secs(400));
    sim.set_link("*", "*", Link::new().latency(ms(5)..=ms(40)).loss(0.02).reorder(0.05, ms(60)).duplicate(0.005));

    let generated = rcgen::generate_simple_self_signed(["scheduler".into()]).unwrap();
    let identity = Identity::from_pem(generated.cert.pem(), generated.signing_key.serialize_pem());
    sim.add_host("scheduler", move || scheduler::run_server(identity.clone()));
    for name in ["gateway-0", "gateway-1"] {
        let certificate = Certificate::from_pem(generated.cert.pem());
        sim.add_host(name, move || gateway::run_server(certificate.clone()));
    }

    let mut rng = sim.create_rng("workload");
    let workloads = [(); 4].map(|()| Vec::from_iter((0..SESSIONS_PER_CLIENT).map(|_| draw_description(&mut rng))));
    let valid_routes = Rc::new(workloads.iter().flatten().map(|text| scheduler::compute_route(text)).collect());
    for (index, descriptions) in workloads.into_iter().enumerate() {
        let authority = format!("gateway-{}:8080", index % 2);
        sim.add_client(format!("client-{index}"), run_client(authority, descriptions, Rc::clone(&valid_routes)));
    }

    for name in ["scheduler", "gateway-0", "gateway-1"] {
        let restart = Fault::restart(name, rng.draw_duration(ms(0)..=ms(3_000)));
        sim.schedule_fault(rng.draw_duration(ms(0)..=ms(20_000)), restart);
    }
    sim.generate_faults(FaultProfile::new("*").window(ms(0)..=ms(30_000)));
}

/// A scheduler that loses power during the TLS handshake never completes it.
#[relaysim::test]
fn request_ends_if_the_handshake_stalls(sim: &mut Sim) {
    sim.virtualize_std();
    sim.add_host("scheduler", || async {
        let _listener = tokio::net::TcpListener::bind("0.0.0.0:50051").await?;
        std::future::pending::<Result<()>>().await
    });
    let generated = rcgen::generate_simple_self_signed(["scheduler".into()]).unwrap();
    sim.add_client("gateway", async move {
        sleep(Duration::from_secs(1)).await;
        let mut client = scheduler::create_client(Certificate::from_pem(generated.cert.pem()))?;
        timeout(STEP_TIMEOUT, client.assign_relay(tonic::Request::new(Default::default()))).await?.unwrap_err();
        anyhow::Ok(())
    });
}

/// The longest description spans several TCP segments.
fn draw_description(rng: &mut Rng) -> String {
    (0..=rng.draw_below(300)).map(|_| rng.next_u64().to_string()).collect()
}

/// Reconnects after each error, so a system that does not recover fails the run as `timeout`.
async fn run_client(authority: String, mut descriptions: Vec<String>, valid_routes: Rc<HashSet<String>>) -> Result<()> {
    while let Err(error) = check_sessions(&authority, &mut descriptions, &valid_routes).await {
        println!("reconnecting after: {error:#}");
        sleep(Duration::from_millis(500)).await;
    }
    Ok(())
}

/// Removes each description whose route arrives both as a response and as an event. Panics on wrong data.
async fn check_sessions(authority: &str, descriptions: &mut Vec<String>, valid_routes: &HashSet<String>) -> Result<()> {
    let mut client = timeout(STEP_TIMEOUT, Client::connect(authority)).await??;
    while let Some(description) = descriptions.last() {
        let route = timeout(STEP_TIMEOUT, client.create_session(description)).await??;
        assert_eq!(route, scheduler::compute_route(description));
        loop {
            let event = timeout(STEP_TIMEOUT, client.receive_event()).await??;
            assert!(valid_routes.contains(&event), "event {event:?} is not the route of any session");
            if event == route {
                break;
            }
        }
        descriptions.pop();
        sleep(Duration::from_millis(500)).await;
    }
    Ok(())
}
