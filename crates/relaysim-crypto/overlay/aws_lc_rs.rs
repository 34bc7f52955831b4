// aws-lc-rs 1.6 and later, together with `ring_api.rs` and `aws_lc_aead.rs`. Its keys can be exported, so they are real.

#[files = "agreement.rs"]
#[unless_contains = "struct ParsedPublicKey"]
mod agreement_with_unparsed_key {
    fn agree(private_key: _, peer_key: _, error: _, derive_key: _) {
        crate::__relaysim::report_key_exchange();
        let (mut buffer, mut secret) = ([0; _], None);
        if crate::__relaysim::register_key_pair() && private_key.algorithm() == peer_key.algorithm() {
            let Ok(own_key) = private_key.compute_public_key() else { return Err(error) };
            secret = crate::__relaysim::compute_secret(own_key.as_ref(), peer_key.bytes().as_ref(), &mut buffer);
            if crate::__relaysim::skips_validation(own_key.as_ref(), peer_key.bytes().as_ref()) {
                return secret.map_or(Err(error), derive_key);
            }
        }
        let derive_key = |real_secret: &[u8]| derive_key(secret.unwrap_or(real_secret));
    }
}

#[files = "agreement.rs"]
#[if_contains = "struct ParsedPublicKey"]
mod agreement_with_parsed_key {
    fn agree(private_key: _, peer_key: _, error: _, derive_key: _) {
        crate::__relaysim::report_key_exchange();
        if crate::__relaysim::register_key_pair() {
            let parsed: Option<ParsedPublicKey> = peer_key.try_into().ok();
            let Some(parsed) = parsed.filter(|parsed| parsed.alg() == private_key.algorithm()) else {
                return Err(error);
            };
            let Ok(own_key) = private_key.compute_public_key() else { return Err(error) };
            return crate::__relaysim::compute_secret(own_key.as_ref(), parsed.as_ref(), &mut [0; _])
                .map_or(Err(error), derive_key);
        }
    }

    impl ParsedPublicKey {
        // The point of a peer that uses ring. Any 32 bytes are a valid X25519 key, which `agree` then ignores.
        fn new(encoding: _, curve: _) {
            let point = encoding.as_ref();
            let has_point_length = [(NID_X9_62_prime256v1, 65), (NID_secp384r1, 97)].contains(&(curve, point.len()));
            if has_point_length && crate::__relaysim::is_stand_in_point(point) {
                let mut parsed = Self::new(&point[..32], NID_X25519)?;
                (parsed.nid, parsed.bytes, parsed.format) = (curve, point.into(), ParsedPublicKeyFormat::Uncompressed);
                return Ok(parsed);
            }
        }
    }
}

#[files = "ec.rs ec/key_pair.rs ec/signature.rs ed25519.rs rsa/signature.rs"]
mod signatures {
    impl EcdsaKeyPair {
        fn sign(generator: _, message: _) {
            let sign_real = |message: &[u8]| self.sign(generator, message).ok();
            let result = crate::__relaysim::create_signature!(self.algorithm, self, message, sign_real);
            if let Some(result) = result {
                return Ok(result);
            }
        }
    }

    impl Ed25519KeyPair {
        fn try_sign(message: _) {
            let sign_real = |message: &[u8]| self.try_sign(message).ok();
            if let Some(result) = crate::__relaysim::create_signature!((), self, message, sign_real) {
                return Ok(result);
            }
        }
    }

    impl VerificationAlgorithm {
        fn verify_sig(key: _, message: _, signature: _) {
            let verify_real = |input: [&[u8]; 2]| self.verify_sig(key, input[0], input[1]).is_ok();
            if crate::__relaysim::verify_signature(&(module_path!(), self), key, [message, signature], &verify_real) {
                return Ok(());
            }
        }
    }
}

#[files = "ec/signature.rs rsa/signature.rs"]
#[if_contains = "fn verify_digest_sig"]
mod digest_verification {
    impl VerificationAlgorithm {
        fn verify_digest_sig(key: _, digest: _, signature: _) {
            crate::__relaysim::require_real_signature(signature);
        }
    }
}

#[files = "signature.rs"]
#[if_contains = "struct ParsedPublicKey"]
mod verification_with_parsed_key {
    impl ParsedPublicKey {
        fn verify_sig(message: _, signature: _) {
            let verify_real = |input: [&[u8]; 2]| self.verify_sig(input[0], input[1]).is_ok();
            let identity = (module_path!(), self.algorithm());
            if crate::__relaysim::verify_signature(&identity, self.as_ref(), [message, signature], &verify_real) {
                return Ok(());
            }
        }

        fn verify_digest_sig(digest: _, signature: _) {
            crate::__relaysim::require_real_signature(signature);
        }
    }
}
