//! The module `crate::__relaysim` of each edited crate. It uses only `core`, and compiles in editions 2018 to 2024.

use core::fmt::Debug;
use core::sync::atomic::{AtomicU64, Ordering::Relaxed};

// SAFETY: relaysim-crypto defines these symbols with these signatures, and documents them.
unsafe extern "Rust" {
    #[link_name = "relaysim_crypto_register_key"]
    pub safe fn register_key() -> bool;
    #[link_name = "relaysim_crypto_register_key_pair"]
    pub safe fn register_key_pair() -> bool;
    #[link_name = "relaysim_crypto_suspend_stand_ins"]
    safe fn suspend_stand_ins(body: &mut dyn FnMut());
    #[link_name = "relaysim_crypto_hash_bytes"]
    safe fn hash_bytes(seed: u64, bytes: &[u8]) -> u64;
    #[link_name = "relaysim_crypto_seal_packet"]
    safe fn seal_packet(key: u64, nonce: &[u8], associated_data: &[u8], data: &mut [u8]) -> [u8; TAG_LENGTH];
    #[link_name = "relaysim_crypto_open_packet"]
    safe fn open_packet(key: u64, nonce: &[u8], associated_data: &[u8], data: &mut [u8], tag: &[u8]) -> bool;
    #[link_name = "relaysim_crypto_derive_public_key"]
    pub safe fn derive_public_key(private_key: &[u8], public_key: &mut [u8]);
    #[link_name = "relaysim_crypto_is_stand_in_point"]
    pub safe fn is_stand_in_point(bytes: &[u8]) -> bool;
    #[link_name = "relaysim_crypto_derive_secret"]
    safe fn derive_secret(own_key: &[u8], peer_key: &[u8], secret: &mut [u8]) -> usize;
    #[link_name = "relaysim_crypto_sign_message"]
    pub safe fn sign_message(
        algorithm: &dyn Debug,
        public_key: &[u8],
        message: &[u8],
        output: &mut [u8],
        sign_real: &dyn Fn(&[u8], &mut [u8]) -> Option<usize>,
    ) -> usize;
    #[link_name = "relaysim_crypto_verify_signature"]
    pub safe fn verify_signature(
        algorithm: &dyn Debug,
        public_key: &[u8],
        input: [&[u8]; 2],
        verify_real: &dyn Fn([&[u8]; 2]) -> bool,
    ) -> bool;
    #[link_name = "relaysim_crypto_report_key_exchange"]
    pub safe fn report_key_exchange();
    #[link_name = "relaysim_crypto_report_cipher"]
    pub safe fn report_cipher(byte_count: usize);
    #[link_name = "relaysim_crypto_require_real_signature"]
    pub safe fn require_real_signature(signature: &[u8]);
}

pub const TAG_LENGTH: usize = 16;

/// Evaluates to an optional `Signature` of ring or aws-lc-rs, as `$sign_real` does for a message.
macro_rules! create_signature {
    ($algorithm:expr, $key_pair:expr, $message:expr, $sign_real:expr) => {{
        let public_key = crate::signature::KeyPair::public_key($key_pair).as_ref();
        let signature = crate::signature::Signature::new(|output| {
            crate::__relaysim::sign_message(&$algorithm, public_key, $message, output, &|message, output| {
                let real = $sign_real(message)?;
                output[..real.as_ref().len()].copy_from_slice(real.as_ref());
                Some(real.as_ref().len())
            })
        });
        Some(signature).filter(|signature| !signature.as_ref().is_empty())
    }};
}
pub(crate) use create_signature;

/// If the stand-ins are enabled, returns the result of `create`, in which prologues do nothing.
#[inline]
pub fn create_real_key<T>(create: impl Fn() -> T) -> Option<T> {
    let mut key = None;
    if register_key() {
        suspend_stand_ins(&mut || key = Some(create()));
    }
    key
}

/// Returns a part of `buffer`, whose length is that of a secret of P-521.
pub fn compute_secret<'a>(own_key: &[u8], peer_key: &[u8], buffer: &'a mut [u8; 66]) -> Option<&'a [u8]> {
    let length = derive_secret(own_key, peer_key, buffer);
    Some(&buffer[..length]).filter(|secret| !secret.is_empty())
}

/// Returns false if the real agreement must run, to check that `peer_key` is on the curve. X25519 has no such check.
pub fn skips_validation(own_key: &[u8], peer_key: &[u8]) -> bool {
    peer_key.len() == own_key.len() && (own_key.len() == 32 || is_stand_in_point(peer_key))
}

/// The stand-in for a symmetric key. The default value leaves every operation to the real key.
#[derive(Default)]
pub struct PacketKey {
    hash: u64,
    /// 0 until the key has sealed a message.
    first_nonce_hash: AtomicU64,
}

impl Clone for PacketKey {
    fn clone(&self) -> Self {
        Self { hash: self.hash, first_nonce_hash: self.first_nonce_hash.load(Relaxed).into() }
    }
}

impl PacketKey {
    /// `real_output` is the real tag of an empty message with a zero nonce, or the real mask of a zero sample.
    pub fn new(real_output: &[u8]) -> Self {
        Self { hash: hash_bytes(0, real_output) | 1, ..Self::default() }
    }

    #[inline]
    pub fn is_active(&self) -> bool {
        self.hash != 0
    }

    /// Returns whether the stand-in seals with `nonce`. The first nonce is left to the real key, for self-tests.
    #[inline]
    pub fn claim_nonce(&self, nonce: &[u8]) -> bool {
        self.is_active() && {
            let hash = hash_bytes(0, nonce) | 1;
            matches!(self.first_nonce_hash.compare_exchange(0, hash, Relaxed, Relaxed), Err(first) if first != hash)
        }
    }

    #[inline]
    pub fn seal_packet(&self, nonce: &[u8], associated_data: &[u8], data: &mut [u8]) -> Option<[u8; TAG_LENGTH]> {
        self.claim_nonce(nonce).then(|| seal_packet(self.hash, nonce, associated_data, data))
    }

    /// If this returns false, `data` is unchanged, and may still be real ciphertext.
    #[inline]
    pub fn open_packet(&self, nonce: &[u8], associated_data: &[u8], data: &mut [u8], tag: &[u8]) -> bool {
        self.is_active() && open_packet(self.hash, nonce, associated_data, data, tag)
    }

    #[inline]
    pub fn create_header_mask(&self, sample: &[u8]) -> Option<[u8; 5]> {
        let hash = (self.is_active() && sample.len() == TAG_LENGTH).then(|| hash_bytes(self.hash, sample))?;
        hash.to_le_bytes().first_chunk().copied()
    }
}
