// ring 0.17, together with `ring_api.rs`.

#[files = "aead/less_safe_key.rs"]
mod packet_protection {
    struct LessSafeKey {
        relaysim_key: crate::__relaysim::PacketKey,
    }

    impl LessSafeKey {
        fn new_() {
            if let Some(Ok(mut key)) = crate::__relaysim::create_real_key(|| Self::new_(ARGUMENTS)) {
                let tag =
                    key.seal_in_place_separate_tag(Nonce::assume_unique_for_key([0; 12]), Aad::empty(), &mut [])?;
                key.relaysim_key = crate::__relaysim::PacketKey::new(tag.as_ref());
                return Ok(key);
            }
        }

        fn seal_in_place_separate_tag(nonce: _, associated_data: _, data: _) {
            crate::__relaysim::report_cipher(data.len());
            if let Some(tag) = self.relaysim_key.seal_packet(nonce.as_ref(), associated_data.as_ref(), data) {
                return Ok(Tag(tag));
            }
        }

        fn open_in_place_separate_tag(nonce: _, associated_data: _, tag: _, buffer: _, range: _) {
            crate::__relaysim::report_cipher(buffer.len().saturating_sub(range.start));
            if let Some(data) = buffer.get_mut(range.clone()) {
                if self.relaysim_key.open_packet(nonce.as_ref(), associated_data.as_ref(), data, tag.as_ref()) {
                    let length = data.len();
                    if range.start != 0 {
                        buffer.copy_within(range, 0);
                    }
                    return Ok(&mut buffer[..length]);
                }
            }
        }
    }
}

#[files = "ec/keys.rs"]
mod public_key {
    #[append]
    impl Seed {
        pub(crate) fn derive_relaysim_key(&self) -> PublicKey {
            let mut key = PublicKey { bytes: [0; PUBLIC_KEY_MAX_LEN], len: self.curve.public_key_len };
            crate::__relaysim::derive_public_key(self.bytes_less_safe(), &mut key.bytes[..key.len]);
            key
        }
    }
}

#[files = "agreement.rs"]
mod agreement {
    impl EphemeralPrivateKey {
        fn compute_public_key() {
            if crate::__relaysim::register_key_pair() {
                return Ok(PublicKey { algorithm: self.algorithm, bytes: self.private_key.derive_relaysim_key() });
            }
        }
    }

    fn agree_ephemeral(private_key: _, peer_key: _, derive_key: _) {
        crate::__relaysim::report_key_exchange();
        let (mut buffer, mut secret) = ([0; _], None);
        if crate::__relaysim::register_key_pair() && private_key.algorithm() == peer_key.algorithm() {
            let (own_key, peer_bytes) = (private_key.compute_public_key()?, peer_key.bytes().as_ref());
            secret = crate::__relaysim::compute_secret(own_key.as_ref(), peer_bytes, &mut buffer);
            if crate::__relaysim::skips_validation(own_key.as_ref(), peer_bytes) {
                return secret.map(derive_key).ok_or(crate::error::Unspecified);
            }
        }
        let derive_key = |real_secret: &[u8]| derive_key(secret.unwrap_or(real_secret));
    }
}

#[files = "ec/*/signing.rs"]
mod signing {
    impl EcdsaKeyPair {
        fn sign(generator: _, message: _) {
            let sign_real = |message: &[u8]| self.sign(generator, message).ok();
            let result = crate::__relaysim::create_signature!(self.alg, self, message, sign_real);
            if let Some(result) = result {
                return Ok(result);
            }
        }
    }

    impl Ed25519KeyPair {
        fn sign(message: _) {
            let sign_real = |message: &[u8]| Some(self.sign(message));
            if let Some(result) = crate::__relaysim::create_signature!((), self, message, sign_real) {
                return result;
            }
        }
    }
}

#[files = "*/verification.rs"]
mod verification {
    impl VerificationAlgorithm {
        fn verify(key: _, message: _, signature: _) {
            let verify_real = |input: [&[u8]; 2]| {
                crate::signature::VerificationAlgorithm::verify(self, key, input[0].into(), input[1].into()).is_ok()
            };
            let (identity, input) =
                ((module_path!(), self), [message, signature].map(|part| part.as_slice_less_safe()));
            if crate::__relaysim::verify_signature(&identity, key.as_slice_less_safe(), input, &verify_real) {
                return Ok(());
            }
        }
    }
}
