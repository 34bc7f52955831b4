use crate::{CERTIFICATE, RSA_KEY};
use rustls::crypto::{CryptoProvider, aws_lc_rs, ring};
use rustls::pki_types::UnixTime;
use rustls::*;
use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

/// A time at which `CERTIFICATE` is valid.
#[derive(Debug)]
struct FixedTime;

impl time_provider::TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(2_000_000_000)))
    }
}

#[allow(deprecated)]
pub fn check_handshakes() {
    let providers = [ring::default_provider(), aws_lc_rs::default_provider()].map(Arc::new);
    for version in ALL_VERSIONS {
        for indices in [[0, 0], [0, 1], [1, 0], [1, 1]] {
            exchange_data(indices.map(|index| providers[index].clone()), version).unwrap();
        }
    }
}

fn exchange_data(
    [client_provider, server_provider]: [Arc<CryptoProvider>; 2],
    version: &'static SupportedProtocolVersion,
) -> Result<(), Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    roots.add(CERTIFICATE.into())?;
    let client_config = ClientConfig::builder_with_details(client_provider, Arc::new(FixedTime))
        .with_protocol_versions(&[version])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let server_config = ServerConfig::builder_with_details(server_provider, Arc::new(FixedTime))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![CERTIFICATE.into()], RSA_KEY.try_into()?)?;
    let mut connections: [Connection; 2] = [
        ClientConnection::new(client_config.into(), "relay.example".try_into()?)?.into(),
        ServerConnection::new(server_config.into())?.into(),
    ];
    connections[0].writer().write_all(b"request")?;
    for _ in 0..6 {
        let ([sender, receiver], mut records) = (&mut connections, Vec::new());
        sender.write_tls(&mut records)?;
        for mut part in records.chunks(1000) {
            receiver.read_tls(&mut part)?;
            receiver.process_new_packets()?;
        }
        connections.reverse();
    }
    let mut request = [0; 7];
    connections[1].reader().read_exact(&mut request)?;
    assert_eq!(&request, b"request");
    Ok(())
}

/// A handshake has one signature, two key exchanges and two verifications. Each is a digit of its duration.
#[relaysim::test]
#[allow(deprecated)]
fn handshake_has_its_costs(sim: &mut relaysim::Sim) {
    if sim.get_parameter("is_fast").unwrap() {
        sim.use_fast_crypto();
    }
    let [cipher_kib, verification, key_exchange, rsa_signature] = [2, 100, 1_000, 10_000].map(Duration::from_millis);
    let costs = relaysim::CpuCosts { cipher_kib, verification, key_exchange, rsa_signature, ..relaysim::CpuCosts::ZERO };
    sim.set_cpu_costs("client", costs);
    sim.add_client("client", async {
        for provider in [ring::default_provider(), aws_lc_rs::default_provider()].map(Arc::new) {
            let start_time = tokio::time::Instant::now();
            exchange_data([provider.clone(), provider], &version::TLS13).unwrap();
            tokio::task::yield_now().await;
            assert!((12_202..12_220).contains(&start_time.elapsed().as_millis()), "{:?}", start_time.elapsed());
        }
        std::io::Result::Ok(())
    });
}
