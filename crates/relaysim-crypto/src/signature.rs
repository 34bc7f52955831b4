//! Signatures. The first one of each key and algorithm is real, and becomes the template of the others.
//!
//! A stand-in is the template, ending in a hash of the new message. To verify it is to check that hash, and to verify
//! the template with the real algorithm, once per run. Lengths, encodings and the checks of keys therefore stay real.

use crate::hash::{expand_seed, hash_bytes, hash_parts};
use crate::mode::{replaces_public_keys, suspend_stand_ins};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::{Arc, Mutex, MutexGuard};

const SUFFIX_LENGTH: usize = 16;
/// These bytes precede the suffix, and identify the template. They are within ECDSA's `s`, so both encodings have them.
const IDENTIFIER_LENGTH: usize = 10;

/// The last 32 bytes of the group orders of P-256, P-384, P-521 and secp256k1, as two halves.
const GROUP_ORDERS: [[u128; 2]; 4] = [
    [0xffffffff_00000000_ffffffff_ffffffff, 0xbce6faad_a7179e84_f3b9cac2_fc632551],
    [0xffffffff_ffffffff_c7634d81_f4372ddf, 0x581a0db2_48b0a77a_ecec196a_ccc52973],
    [0x51868783_bf2f966b_7fcc0148_f709a5d0, 0x3bb5c9b8_899c47ae_bb6fb71e_91386409],
    [0xffffffff_ffffffff_ffffffff_fffffffe, 0xbaaedce6_af48a03b_bfd25e8c_d0364141],
];

struct Template {
    message: Vec<u8>,
    signature: Vec<u8>,
}

struct Tables {
    templates_by_signer: BTreeMap<u64, Arc<Template>>,
    templates_by_prefix: BTreeMap<u64, Arc<Template>>,
    /// Hashes of the arguments of successful real verifications.
    verified_inputs: BTreeSet<u64>,
}

fn lock_tables() -> MutexGuard<'static, Tables> {
    static TABLES: Mutex<Tables> = Mutex::new(Tables {
        templates_by_signer: BTreeMap::new(),
        templates_by_prefix: BTreeMap::new(),
        verified_inputs: BTreeSet::new(),
    });
    TABLES.lock().expect("no holder of the lock panics")
}

impl Template {
    /// Ed25519 and PKCS #1 v1.5 are deterministic, so the template's own message keeps its signature.
    fn create_signature(&self, message: &[u8]) -> Vec<u8> {
        let mut signature = self.signature.clone();
        if message != self.message {
            let seed = hash_bytes(hash_prefix(&signature), message);
            expand_seed(seed, &mut signature[self.signature.len() - SUFFIX_LENGTH..]);
        }
        signature
    }
}

fn hash_prefix(signature: &[u8]) -> u64 {
    let end = signature.len().saturating_sub(SUFFIX_LENGTH);
    hash_bytes(0, &signature[end.saturating_sub(IDENTIFIER_LENGTH)..end])
}

fn split_suffix(signature: &[u8]) -> (&[u8], &[u8]) {
    signature.split_at(signature.len().saturating_sub(SUFFIX_LENGTH))
}

fn hash_with_algorithm(algorithm: &dyn Debug, parts: &[&[u8]]) -> u64 {
    hash_parts(hash_bytes(0, format!("{algorithm:?}").as_bytes()), parts)
}

fn find_template(signature: &[u8]) -> Option<Arc<Template>> {
    lock_tables().templates_by_prefix.get(&hash_prefix(signature)).cloned()
}

/// Replaces the identifier and the suffix of an ECDSA signature by those of `order - s`, as a normalization does.
fn negate_signature(signature: &[u8], [order_high, order_low]: [u128; 2]) -> Option<Vec<u8>> {
    let (prefix, low) = signature.split_last_chunk::<SUFFIX_LENGTH>()?;
    let (low, borrows) = order_low.overflowing_sub(u128::from_be_bytes(*low));
    let high = order_high.wrapping_sub(u128::from_be_bytes(*prefix.last_chunk()?)).wrapping_sub(borrows.into());
    let identifier = &high.to_be_bytes()[size_of::<u128>() - IDENTIFIER_LENGTH..];
    Some([&prefix[..prefix.len() - IDENTIFIER_LENGTH], identifier, &low.to_be_bytes()].concat())
}

/// If `signature` is a stand-in for `message`, returns its template, and the real signature in the same encoding.
fn restore_signature(message: &[u8], signature: &[u8]) -> Option<(Arc<Template>, Vec<u8>)> {
    let restore_suffix = |signature: &[u8]| {
        let (prefix, suffix) = split_suffix(signature);
        let template =
            find_template(signature).filter(|template| template.create_signature(message).ends_with(suffix))?;
        let real_signature = [prefix, split_suffix(&template.signature).1].concat();
        Some((template, real_signature))
    };
    restore_suffix(signature).or_else(|| {
        GROUP_ORDERS.into_iter().find_map(|order| {
            let (template, real_signature) = restore_suffix(&negate_signature(signature, order)?)?;
            Some((template, negate_signature(&real_signature, order)?))
        })
    })
}

/// Fills the start of `output` and returns that length, as `sign_real` does. 0 means that the caller must sign.
#[unsafe(export_name = "relaysim_crypto_sign_message")]
fn sign_message(
    algorithm: &dyn Debug,
    public_key: &[u8],
    message: &[u8],
    output: &mut [u8],
    sign_real: &dyn Fn(&mut [u8]) -> Option<usize>,
) -> usize {
    if !replaces_public_keys() {
        return 0;
    }
    let signer = hash_with_algorithm(algorithm, &[public_key, &output.len().to_le_bytes()]);
    if let Some(template) = lock_tables().templates_by_signer.get(&signer) {
        output[..template.signature.len()].copy_from_slice(&template.create_signature(message));
        return template.signature.len();
    }
    let mut length = None;
    suspend_stand_ins(&mut || length = sign_real(output));
    let Some(length) = length else { return 0 };
    let template = Arc::new(Template { message: message.into(), signature: output[..length].into() });
    lock_tables().templates_by_prefix.insert(hash_prefix(&template.signature), template.clone());
    lock_tables().templates_by_signer.insert(signer, template);
    length
}

/// `input` is a message and its signature. False means that the caller must verify them.
#[unsafe(export_name = "relaysim_crypto_verify_signature")]
fn verify_signature(
    algorithm: &dyn Debug,
    public_key: &[u8],
    input @ [message, signature]: [&[u8]; 2],
    verify_real: &dyn Fn([&[u8]; 2]) -> bool,
) -> bool {
    if !replaces_public_keys() {
        return false;
    }
    let original = restore_signature(message, signature);
    let real_input = original.as_ref().map_or(input, |(template, signature)| [&template.message, signature]);
    let input_hash = hash_with_algorithm(algorithm, &[public_key, real_input[0], real_input[1]]);
    let mut is_valid = lock_tables().verified_inputs.contains(&input_hash);
    if !is_valid {
        suspend_stand_ins(&mut || is_valid = verify_real(real_input));
        lock_tables().verified_inputs.extend(is_valid.then_some(input_hash));
    }
    is_valid
}

/// A stand-in cannot be verified without its message, and a plain rejection would look like a bug of the caller.
#[unsafe(export_name = "relaysim_crypto_require_real_signature")]
fn require_real_signature(signature: &[u8]) {
    let is_real =
        find_template(signature).is_none_or(|template| template.signature.ends_with(split_suffix(signature).1));
    assert!(is_real, "with use_fast_crypto, a signature from `sign` must be verified with its message, not a digest");
}
