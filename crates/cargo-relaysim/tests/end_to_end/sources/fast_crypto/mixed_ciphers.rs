//! Peers whose implementations have no stand-ins.

use relaysim::Sim;

#[relaysim::test]
fn ciphertext_equals_that_of_another_crate(sim: &mut Sim) {
    use chacha20poly1305::{ChaCha20Poly1305, KeyInit, aead::Aead};
    use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
    sim.use_fast_crypto();
    let key = LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &[1; 32]).unwrap());
    for nonce in [[1; 12], [2; 12], [3; 12]] {
        let mut packet = vec![7; 100];
        key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut packet).unwrap();
        assert_eq!(ChaCha20Poly1305::new(&[1; 32].into()).decrypt(&nonce.into(), &*packet), Ok(vec![7; 100]));
    }
    sim.add_client("client", async { std::io::Result::Ok(()) });
}

#[relaysim::test]
fn long_mac_equals_that_of_its_definition(sim: &mut Sim) {
    use hmac::Mac;
    use sha1::{Digest, Sha1};
    sim.use_fast_crypto();
    let (message, expected) = ([0x36; 300], Sha1::digest([&[0x5c; 64][..], &Sha1::digest([0x36; 64 + 300])].concat()));
    hmac::Hmac::<Sha1>::new_from_slice(&[]).unwrap().chain_update(message).verify_slice(&expected).unwrap();
    let key = ring::hmac::Key::new(ring::hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, &[]);
    ring::hmac::verify(&key, &message, &expected).unwrap();
    sim.add_client("client", async { std::io::Result::Ok(()) });
}
