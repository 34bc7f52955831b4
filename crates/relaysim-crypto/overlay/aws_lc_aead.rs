// Packet protection in aws-lc-rs. Its releases add Rust methods, but all of them call the same four C functions.

#[files = "aead/unbound_key.rs"]
mod unbound_key {
    struct UnboundKey {
        pub(crate) relaysim_key: crate::__relaysim::PacketKey,
    }

    impl UnboundKey {
        fn new() {
            if let Some(Ok(mut key)) = crate::__relaysim::create_real_key(|| Self::new(ARGUMENTS)) {
                let (_, tag) = key.seal_in_place_separate_tag(Some(Nonce::from(&[0_u8; 12])), &[], &mut [])?;
                key.relaysim_key = crate::__relaysim::PacketKey::new(tag.as_ref());
                return Ok(key);
            }
        }
    }

    // The callers have checked the capacities. A null `nonce` asks for a random one, which follows the tag.
    #[intercept]
    impl UnboundKey {
        unsafe fn EVP_AEAD_CTX_seal(
            &self,
            context: *const crate::aws_lc::EVP_AEAD_CTX,
            output: *mut u8,
            output_length: *mut usize,
            capacity: usize,
            nonce: *const u8,
            nonce_length: usize,
            input: *const u8,
            length: usize,
            aad: *const u8,
            aad_length: usize,
        ) -> i32 {
            crate::__relaysim::report_cipher(length);
            if !self.relaysim_key.claim_nonce(borrow_bytes(nonce, nonce_length)) {
                return EVP_AEAD_CTX_seal(ARGUMENTS);
            }
            let (nonce, aad) = (borrow_bytes(nonce, nonce_length), borrow_bytes(aad, aad_length));
            let Some(tag) = self.relaysim_key.seal_packet(nonce, aad, move_bytes(input, output, length)) else {
                return 0;
            };
            move_bytes(tag.as_ptr(), output.add(length), tag.len());
            output_length.write(length + tag.len());
            1
        }

        unsafe fn EVP_AEAD_CTX_seal_scatter(
            &self,
            context: *const crate::aws_lc::EVP_AEAD_CTX,
            output: *mut u8,
            suffix: *mut u8,
            suffix_length: *mut usize,
            suffix_capacity: usize,
            nonce: *const u8,
            nonce_length: usize,
            input: *const u8,
            length: usize,
            extra_input: *const u8,
            extra_length: usize,
            aad: *const u8,
            aad_length: usize,
        ) -> i32 {
            crate::__relaysim::report_cipher(length + extra_length);
            if nonce.is_null() || !self.relaysim_key.claim_nonce(borrow_bytes(nonce, nonce_length)) {
                return EVP_AEAD_CTX_seal_scatter(ARGUMENTS);
            }
            let (nonce, aad) = (borrow_bytes(nonce, nonce_length), borrow_bytes(aad, aad_length));
            let tag = if extra_length == 0 {
                self.relaysim_key.seal_packet(nonce, aad, move_bytes(input, output, length))
            } else {
                let mut data = [borrow_bytes(input, length), borrow_bytes(extra_input, extra_length)].concat();
                let tag = self.relaysim_key.seal_packet(nonce, aad, &mut data);
                move_bytes(data.as_ptr(), output, length);
                move_bytes(data[length..].as_ptr(), suffix, extra_length);
                tag
            };
            let Some(tag) = tag else { return 0 };
            move_bytes(tag.as_ptr(), suffix.add(extra_length), tag.len());
            suffix_length.write(extra_length + tag.len());
            1
        }

        unsafe fn EVP_AEAD_CTX_open(
            &self,
            context: *const crate::aws_lc::EVP_AEAD_CTX,
            output: *mut u8,
            output_length: *mut usize,
            capacity: usize,
            nonce: *const u8,
            nonce_length: usize,
            input: *const u8,
            input_length: usize,
            aad: *const u8,
            aad_length: usize,
        ) -> i32 {
            crate::__relaysim::report_cipher(input_length);
            if self.relaysim_key.is_active() {
                let length = input_length - crate::__relaysim::TAG_LENGTH;
                let (nonce, aad) = (borrow_bytes(nonce, nonce_length), borrow_bytes(aad, aad_length));
                let tag = borrow_bytes(input.add(length), crate::__relaysim::TAG_LENGTH);
                if self.relaysim_key.open_packet(nonce, aad, move_bytes(input, output, length), tag) {
                    output_length.write(length);
                    return 1;
                }
            }
            EVP_AEAD_CTX_open(ARGUMENTS)
        }

        unsafe fn EVP_AEAD_CTX_open_gather(
            &self,
            context: *const crate::aws_lc::EVP_AEAD_CTX,
            output: *mut u8,
            nonce: *const u8,
            nonce_length: usize,
            input: *const u8,
            length: usize,
            suffix: *const u8,
            suffix_length: usize,
            aad: *const u8,
            aad_length: usize,
        ) -> i32 {
            crate::__relaysim::report_cipher(length);
            if self.relaysim_key.is_active() {
                let (suffix, aad) = (borrow_bytes(suffix, suffix_length), borrow_bytes(aad, aad_length));
                let (tag, nonce) = if nonce.is_null() {
                    suffix.split_at(crate::__relaysim::TAG_LENGTH)
                } else {
                    (suffix, borrow_bytes(nonce, nonce_length))
                };
                if self.relaysim_key.open_packet(nonce, aad, move_bytes(input, output, length), tag) {
                    return 1;
                }
            }
            EVP_AEAD_CTX_open_gather(ARGUMENTS)
        }
    }

    #[append]
    unsafe fn borrow_bytes<'a>(start: *const u8, length: usize) -> &'a [u8] {
        core::slice::from_raw_parts(start, length)
    }

    #[append]
    unsafe fn move_bytes<'a>(input: *const u8, output: *mut u8, length: usize) -> &'a mut [u8] {
        if input != output {
            core::ptr::copy(input, output, length);
        }
        core::slice::from_raw_parts_mut(output, length)
    }
}

// These keys restrict their nonces or their direction, so a plain key computes the real tag.
#[files = "aead/tls.rs"]
mod tls_keys {
    impl (TlsRecordSealingKey, TlsRecordOpeningKey) {
        fn new(algorithm: _, protocol: _, key_bytes: _) {
            if let Some(Ok(mut wrapper)) = crate::__relaysim::create_real_key(|| Self::new(ARGUMENTS)) {
                wrapper.key.relaysim_key = super::UnboundKey::new(algorithm, key_bytes)?.relaysim_key;
                return Ok(wrapper);
            }
        }
    }
}

#[files = "aead/rand_nonce.rs"]
mod randomized_nonce_key {
    impl RandomizedNonceKey {
        fn new() {
            if let Some(Ok(mut wrapper)) = crate::__relaysim::create_real_key(|| Self::new(ARGUMENTS)) {
                wrapper.key.relaysim_key = super::UnboundKey::new(ARGUMENTS)?.relaysim_key;
                return Ok(wrapper);
            }
        }
    }
}
