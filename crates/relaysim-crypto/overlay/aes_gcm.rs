// aes-gcm 0.10 and 0.11. A cipher with a truncated tag stays real.

#[files = "lib.rs"]
mod key {
    struct AesGcm {
        #[initializer(if size_of::<Tag<TagSize>>() == crate::__relaysim::TAG_LENGTH && crate::__relaysim::register_key() {
            // The tag of an empty message is the encrypted counter block 1.
            let mut tag = Block::from(1_u128.to_be_bytes());
            cipher.encrypt_block(&mut tag);
            crate::__relaysim::PacketKey::new(&tag)
        } else {
            Default::default()
        })]
        relaysim_key: crate::__relaysim::PacketKey,
    }
}

#[files = "lib.rs"]
#[unless_contains = "fn encrypt_inout_detached"]
mod in_place {
    impl AesGcm {
        fn encrypt_in_place_detached(nonce: _, associated_data: _, buffer: _) {
            crate::__relaysim::report_cipher(buffer.len());
            if let Some(tag) = self.relaysim_key.seal_packet(nonce, associated_data, buffer) {
                return Ok(tag.iter().copied().collect());
            }
        }

        fn decrypt_in_place_detached(nonce: _, associated_data: _, buffer: _, tag: _) {
            crate::__relaysim::report_cipher(buffer.len());
            if self.relaysim_key.open_packet(nonce, associated_data, buffer, tag) {
                return Ok(());
            }
        }
    }
}

#[files = "lib.rs"]
#[if_contains = "fn encrypt_inout_detached"]
mod with_separate_output {
    impl AesGcm {
        fn encrypt_inout_detached(nonce: _, associated_data: _, buffer: _) {
            crate::__relaysim::report_cipher(buffer.len());
            if self.relaysim_key.claim_nonce(nonce) {
                let tag = self.relaysim_key.seal_packet(nonce, associated_data, buffer.into_out_with_copied_in());
                return Ok(tag.into_iter().flatten().collect());
            }
        }

        fn decrypt_inout_detached(nonce: _, associated_data: _, buffer: _, tag: _) {
            crate::__relaysim::report_cipher(buffer.len());
            let (key, mut buffer) = (&self.relaysim_key, buffer);
            if key.is_active()
                && key.open_packet(nonce, associated_data, buffer.reborrow().into_out_with_copied_in(), tag)
            {
                return Ok(());
            }
        }
    }
}
