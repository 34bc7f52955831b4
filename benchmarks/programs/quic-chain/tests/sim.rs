//! Each session has its own QUIC connection to an edge, and receives a track through three servers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use quic_chain::endpoint::{Identity, SERVER_NAME, bind_endpoint, create_client_config};
use quic_chain::object::Object;
use quic_chain::relay::Relay;
use quic_chain::upstream::Upstream;
use quinn::Endpoint;
use relaysim::Sim;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use scenario::{Client, Content, LISTEN_ADDRESS, Scenario, Session, get_phase_offset};
use tokio::time::{Instant, interval_at};

const OBJECT_INTERVAL: Duration = Duration::from_millis(1300);
const PAYLOAD_LENGTH: usize = 1100;

#[relaysim::test(memory_limit_mib = 4096)]
fn quic_chain(sim: &mut Sim) {
    #[cfg(feature = "fast-crypto")]
    if sim.get_parameter("fast_crypto").unwrap_or(true) {
        sim.use_fast_crypto();
    }
    sim.virtualize_std_clocks();
    let identity = Arc::new(generate_identity());
    sim.share_constant(&identity);
    let (origin_identity, certificate) = (identity.clone(), identity.certificate.clone());
    let scenario = Scenario::new(sim);
    scenario.add_origins(sim, move |track_ids, content| run_origin(track_ids, content, origin_identity.clone()));
    scenario.add_relays(sim, move |upstreams| run_relay(upstreams, identity.clone()));
    scenario.add_clients(sim, |client| run_client(client, certificate.clone()));
}

fn generate_identity() -> Identity {
    let certified_key = rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()]).expect("SERVER_NAME is valid");
    let private_key = PrivateKeyDer::Pkcs8(certified_key.signing_key.serialize_der().into());
    Identity { certificate: certified_key.cert.into(), private_key }
}

async fn run_origin(track_ids: Vec<u32>, content: Content, identity: Arc<Identity>) -> Result<()> {
    let origin = Relay::bind(LISTEN_ADDRESS, &[], &identity).await?;
    for track_id in track_ids {
        tokio::spawn(publish_track(origin.clone(), track_id, content.clone()));
    }
    origin.accept_connections().await;
    Ok(())
}

async fn publish_track(origin: Arc<Relay>, track_id: u32, content: Content) {
    let mut object_timer = interval_at(Instant::now() + get_phase_offset(track_id, OBJECT_INTERVAL), OBJECT_INTERVAL);
    for sequence in 0.. {
        object_timer.tick().await;
        let payload = content.get_payload(track_id, sequence, PAYLOAD_LENGTH).to_owned().into();
        origin.publish_object(track_id, Object { sequence, payload });
    }
}

async fn run_relay(upstreams: Vec<SocketAddr>, identity: Arc<Identity>) -> Result<()> {
    Relay::bind(LISTEN_ADDRESS, &upstreams, &identity).await?.accept_connections().await;
    Ok(())
}

async fn run_client(client: Client, certificate: CertificateDer<'static>) -> Result<()> {
    let endpoint = bind_endpoint("0.0.0.0:0".parse()?, None).await?;
    client.run_sessions(OBJECT_INTERVAL, |session| run_session(session, endpoint.clone(), certificate.clone())).await
}

async fn run_session(session: Session, endpoint: Endpoint, certificate: CertificateDer<'static>) -> Result<()> {
    // Sessions are separate users, so they share no TLS session tickets.
    let edge = Upstream::new(endpoint, create_client_config(&certificate)?, session.edge);
    let mut subscription = edge.subscribe_to_track(session.stream_id);
    let mut previous_sequence = None;
    loop {
        let Object { sequence, payload } = subscription.receive_object().await;
        ensure!(Some(sequence) > previous_sequence, "object {sequence} arrived after {previous_sequence:?}");
        previous_sequence = Some(sequence);
        session.content.check_payload(session.stream_id, sequence, PAYLOAD_LENGTH, &payload)?;
        session.record_answer();
    }
}
