//! An executable that links another implementation of signatures.

extern crate p256;

#[relaysim::test]
fn every_signature_is_real(sim: &mut relaysim::Sim) {
    let key_pair = ring::signature::Ed25519KeyPair::from_seed_unchecked(&[1; 32]).unwrap();
    let sign_messages = || [[1; 32], [2; 32]].map(|message| key_pair.sign(&message).as_ref().to_vec());
    let expected = sign_messages();
    sim.use_fast_crypto();
    assert_eq!(sign_messages(), expected);
    sim.add_client("client", async { std::io::Result::Ok(()) });
}
