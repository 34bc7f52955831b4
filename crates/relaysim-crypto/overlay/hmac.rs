// hmac 0.12 and 0.13. Only the latter has separate types that can be reset.

#[files = "optim.rs block_api.rs"]
mod block_level {
    #[alias = "HmacResetCore"]
    struct HmacCore {
        relaysim_input: crate::__relaysim::MacInput,
    }

    impl KeyInit {
        fn new_from_slice() {
            if crate::__relaysim::is_sha1::<Self>(<Self as OutputSizeUser>::output_size()) {
                if let Some(Ok(mut mac)) = crate::__relaysim::create_real_key(|| Self::new_from_slice(ARGUMENTS)) {
                    let mut empty_tag = Default::default();
                    mac.clone().finalize_fixed_core(&mut Default::default(), &mut empty_tag);
                    mac.relaysim_input.is_active = true;
                    mac.relaysim_input.empty_tag.copy_from_slice(&empty_tag);
                    return Ok(mac);
                }
            }
        }
    }

    impl UpdateCore {
        fn update_blocks(blocks: _) {
            // SAFETY: a block is an array of bytes.
            let bytes = unsafe { core::slice::from_raw_parts(blocks.as_ptr().cast(), size_of_val(blocks)) };
            if self.relaysim_input.absorb_bytes(bytes) {
                return;
            }
        }
    }

    impl FixedOutputCore {
        fn finalize_fixed_core(buffer: _, output: _) {
            if self.relaysim_input.absorb_bytes(buffer.get_data()) {
                let inner = &mut self.digest;
                buffer.reset();
                let message_hash = self
                    .relaysim_input
                    .finish_message(|message| buffer.digest_blocks(message, |blocks| inner.update_blocks(blocks)));
                if message_hash.0.is_some() {
                    output.copy_from_slice(&self.relaysim_input.empty_tag);
                    message_hash.complete_tag(output);
                    return;
                }
            }
        }
    }
}

#[files = "simple*.rs"]
mod byte_level {
    #[alias = "SimpleHmacReset"]
    struct SimpleHmac {
        #[initializer(crate::__relaysim::MacInput::from_type::<Self>(<Self as OutputSizeUser>::output_size()))]
        relaysim_input: crate::__relaysim::MacInput,
    }

    impl Update {
        fn update(data: _) {
            if self.relaysim_input.absorb_bytes(data) {
                return;
            }
        }
    }

    impl FixedOutput {
        fn finalize_into(output: _) {
            if self.relaysim_input.is_active {
                let mut real = self;
                let hash = core::mem::take(&mut real.relaysim_input)
                    .finish_message(|message| Update::update(&mut real, message));
                FixedOutput::finalize_into(real, output);
                hash.complete_tag(output);
                return;
            }
        }
    }

    impl FixedOutputReset {
        fn finalize_into_reset(output: _) {
            if self.relaysim_input.is_active {
                let hash =
                    core::mem::take(&mut self.relaysim_input).finish_message(|message| Update::update(self, message));
                FixedOutputReset::finalize_into_reset(self, output);
                hash.complete_tag(output);
                self.relaysim_input.is_active = true;
                return;
            }
        }
    }
}

#[files = "*"]
mod reset {
    impl Reset {
        fn reset() {
            self.relaysim_input.finish_message(|_| {});
        }
    }
}
