//! Reports each operation of an edited crate once, whether a stand-in or the real algorithm performs it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The key of P-521 has 133 bytes, and the smallest supported one of RSA 270.
const MAX_CURVE_KEY_LENGTH: usize = 133;

static OBSERVER: OnceLock<fn(Operation)> = OnceLock::new();
/// It is false while a stand-in calls the real algorithm.
pub(crate) static IS_OBSERVED: AtomicBool = AtomicBool::new(false);

/// An operation that takes CPU time in production.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// With ECDSA or Ed25519.
    Signature,
    /// With RSA.
    RsaSignature,
    /// Of any signature.
    Verification,
    /// The computation of a shared secret.
    KeyExchange,
    /// Sealing or opening a message.
    Cipher {
        /// The length of the message.
        byte_count: usize,
    },
}

/// Passes every later operation to `observer`. Only the first call sets it.
pub fn observe_operations(observer: fn(Operation)) {
    OBSERVER.get_or_init(|| observer);
    IS_OBSERVED.store(true, Relaxed);
}

#[inline]
pub(crate) fn report_operation(operation: Operation) {
    if IS_OBSERVED.load(Relaxed) {
        OBSERVER.get().inspect(|observer| observer(operation));
    }
}

pub(crate) fn report_signature(public_key: &[u8]) {
    report_operation(if public_key.len() > MAX_CURVE_KEY_LENGTH {
        Operation::RsaSignature
    } else {
        Operation::Signature
    });
}

#[unsafe(export_name = "relaysim_crypto_report_key_exchange")]
fn report_key_exchange() {
    report_operation(Operation::KeyExchange);
}

#[unsafe(export_name = "relaysim_crypto_report_cipher")]
fn report_cipher(byte_count: usize) {
    report_operation(Operation::Cipher { byte_count });
}
