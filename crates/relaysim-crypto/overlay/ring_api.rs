// What ring and aws-lc-rs have in common. relaysim-build's `crypto_overlay/edits.rs` describes the notation.

#[files = "aead/quic.rs"]
mod header_protection {
    struct HeaderProtectionKey {
        relaysim_key: crate::__relaysim::PacketKey,
    }

    impl HeaderProtectionKey {
        // ChaCha20 stays real: its key is small, and dimpl checks a known mask.
        fn new(cipher: _) {
            if let Some(Ok(mut key)) = crate::__relaysim::create_real_key(|| Self::new(ARGUMENTS)) {
                if *cipher != CHACHA20 {
                    key.relaysim_key = crate::__relaysim::PacketKey::new(&key.new_mask(&[0; 16])?);
                }
                return Ok(key);
            }
        }

        fn new_mask(sample: _) {
            if let Some(mask) = self.relaysim_key.create_header_mask(sample) {
                return Ok(mask);
            }
        }
    }
}

#[files = "rsa*"]
mod rsa {
    impl KeyPair {
        fn sign(encoding: _, generator: _, message: _, signature: _) {
            let key = crate::signature::KeyPair::public_key(self).as_ref();
            let sign_real = |message: &[u8], output: &mut [u8]| {
                self.sign(encoding, generator, message, output).ok().map(|()| output.len())
            };
            if crate::__relaysim::sign_message(&encoding, key, message, signature, &sign_real) != 0 {
                return Ok(());
            }
        }
    }

    impl PublicKeyComponents {
        fn verify(parameters: _, message: _, signature: _) {
            let verify_real = |input: [&[u8]; 2]| self.verify(parameters, input[0], input[1]).is_ok();
            let identity = (module_path!(), parameters, self.e.as_ref());
            if crate::__relaysim::verify_signature(&identity, self.n.as_ref(), [message, signature], &verify_real) {
                return Ok(());
            }
        }
    }
}
