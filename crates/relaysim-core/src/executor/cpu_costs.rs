//! What the operations of a host cost. journal/cpu-time.md has the measurements.

use crate::duration::to_nanoseconds;
use std::time::Duration;

/// The CPU time of each operation, for [`Sim::set_cpu_costs`](crate::Sim::set_cpu_costs).
///
/// The default values were measured on one core of an AMD EPYC, with tokio, ring and Linux's loopback.
///
/// ```
/// # use {relaysim_core::CpuCosts, std::time::Duration};
/// let costs = CpuCosts { socket_call: Duration::from_micros(10), ..CpuCosts::default() };
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CpuCosts {
    /// A poll of a tokio task, or a resumption of a thread.
    pub poll: Duration,
    /// A successful send, receive or accept.
    pub socket_call: Duration,
    /// 1,024 bytes of such a call.
    pub socket_kib: Duration,
    /// A signature with ECDSA or Ed25519.
    pub signature: Duration,
    /// A signature with RSA.
    pub rsa_signature: Duration,
    /// The verification of any signature.
    pub verification: Duration,
    /// One side of an ECDH or X25519 exchange, with the generation of its key.
    pub key_exchange: Duration,
    /// Sealing or opening 1,024 bytes with an AEAD cipher.
    pub cipher_kib: Duration,
}

impl CpuCosts {
    /// The costs of a host for which the test has set none.
    pub const ZERO: Self = Self::from_nanoseconds([0; _]);

    const fn from_nanoseconds(
        [poll, socket_call, socket_kib, signature, rsa_signature, verification, key_exchange, cipher_kib]: [u64; 8],
    ) -> Self {
        Self {
            poll: Duration::from_nanos(poll),
            socket_call: Duration::from_nanos(socket_call),
            socket_kib: Duration::from_nanos(socket_kib),
            signature: Duration::from_nanos(signature),
            rsa_signature: Duration::from_nanos(rsa_signature),
            verification: Duration::from_nanos(verification),
            key_exchange: Duration::from_nanos(key_exchange),
            cipher_kib: Duration::from_nanos(cipher_kib),
        }
    }

    pub(super) fn get_socket_cost_ns(&self, byte_count: usize) -> u64 {
        to_nanoseconds(self.socket_call).saturating_add(scale_kib_cost(self.socket_kib, byte_count))
    }

    pub(super) fn get_crypto_cost_ns(&self, operation: relaysim_crypto::Operation) -> u64 {
        use relaysim_crypto::Operation;
        to_nanoseconds(match operation {
            Operation::Signature => self.signature,
            Operation::RsaSignature => self.rsa_signature,
            Operation::Verification => self.verification,
            Operation::KeyExchange => self.key_exchange,
            Operation::Cipher { byte_count } => return scale_kib_cost(self.cipher_kib, byte_count),
        })
    }
}

impl Default for CpuCosts {
    fn default() -> Self {
        Self::from_nanoseconds([150, 3_000, 60, 22_000, 750_000, 70_000, 85_000, 200])
    }
}

fn scale_kib_cost(cost: Duration, byte_count: usize) -> u64 {
    to_nanoseconds(cost).saturating_mul(byte_count as u64).div_ceil(1024)
}
