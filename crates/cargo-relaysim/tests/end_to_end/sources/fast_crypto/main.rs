//! The same assertions hold with real and with fast cryptography, except where they name `is_fast`.

mod agreement;
mod packets;
mod signatures;
mod tls;

use relaysim::{Fault, Sim};
use std::time::Duration;

/// A test key and its self-signed certificate for `relay.example`, both from OpenSSL.
const RSA_KEY: &[u8] = include_bytes!("key.der");
const CERTIFICATE: &[u8] = include_bytes!("certificate.der");

/// Returns one copy of `bytes` for each byte, with one bit of that byte flipped.
fn list_corruptions(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len()).map(|index| {
        let mut copy = bytes.to_vec();
        // X25519 ignores the highest bit of a key.
        copy[index] ^= 1 << (index % 7);
        copy
    })
}

#[relaysim::test]
fn algorithms(sim: &mut Sim) {
    let is_fast = sim.get_parameter("is_fast").unwrap();
    if is_fast {
        sim.use_fast_crypto();
    }
    packets::check_ciphers(is_fast);
    packets::check_header_protection(is_fast);
    agreement::check_agreement(is_fast);
    // The second incarnation uses the verifications that the first one has cached.
    sim.add_host("signer", move || async move {
        signatures::check_signatures(is_fast);
        tls::check_handshakes();
        std::future::pending::<std::io::Result<()>>().await
    });
    sim.schedule_fault(Duration::from_secs(1), Fault::restart("signer", Duration::from_secs(1)));
    sim.add_client("client", async { std::io::Result::Ok(tokio::time::sleep(Duration::from_secs(3)).await) });
}

/// Each host verifies the signatures of the other, whose key exists only in the signer's process.
#[relaysim::test]
fn signatures_cross_hosts(sim: &mut Sim) {
    use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
    sim.use_fast_crypto();
    let sign_message = |key_byte, message: &[u8]| {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&[key_byte; 32]).unwrap();
        [key_pair.public_key().as_ref(), key_pair.sign(message).as_ref(), message].concat()
    };
    sign_message(0, &[0; 40]);
    for (key_byte, name, peer) in [(1, "first", "second:7000"), (2, "second", "first:7000")] {
        sim.add_client(name, async move {
            let (socket, mut buffer) = (tokio::net::UdpSocket::bind("0.0.0.0:7000").await?, [0; 136]);
            tokio::time::sleep(Duration::from_secs(1)).await;
            for message in [[1; 40], [2; 40]] {
                socket.send_to(&sign_message(key_byte, &message), peer).await?;
                socket.recv(&mut buffer).await?;
                UnparsedPublicKey::new(&ED25519, &buffer[..32]).verify(&buffer[96..], &buffer[32..96]).unwrap();
            }
            std::io::Result::Ok(())
        });
    }
}

#[relaysim::test]
fn late_call(sim: &mut Sim) {
    packets::check_header_protection(false);
    sim.use_fast_crypto();
}
