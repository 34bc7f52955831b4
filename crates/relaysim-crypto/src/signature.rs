//! Signatures. A stand-in is the template of its key, a real signature of a fixed message, masked with a hash of the message.
//!
//! To verify it is to remove that mask, and to verify the template with the real algorithm, whose result is cached. Lengths,
//! encodings and the checks of keys therefore stay real.
//!
//! Invariant: no signature or result depends on what another process has done, because that one can be in another shard.

use crate::cost::{Operation, report_operation, report_signature};
use crate::hash::{expand_seed, hash_bytes, hash_parts};
use crate::mode::{get_process_key, replaces_public_keys, suspend_stand_ins};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::{Mutex, MutexGuard};

/// A shorter message gets its real signature, so that self-tests with known answers pass.
const MIN_MESSAGE_LENGTH: usize = 32;
const TEMPLATE_MESSAGE: &[u8] = b"relaysim template";
/// The masked bytes.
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

struct Tables {
    /// By process and signer. Creating one draws entropy, so no other process may use it.
    templates: BTreeMap<(u32, u64), Vec<u8>>,
    /// The `hash_prefix` of each template.
    prefixes: BTreeSet<u64>,
    /// Hashes of the arguments of successful real verifications.
    verified_inputs: BTreeSet<u64>,
}

/// Those of the set-up function, which every shard may only read, and those of hosts.
static TABLES: Mutex<[Tables; 2]> = Mutex::new(
    [const { Tables { templates: BTreeMap::new(), prefixes: BTreeSet::new(), verified_inputs: BTreeSet::new() } }; 2],
);

fn lock_tables() -> MutexGuard<'static, [Tables; 2]> {
    TABLES.lock().expect("no holder of the lock panics")
}

fn with_own_tables<T>(access: impl FnOnce(&mut Tables) -> T) -> T {
    let index = usize::from(get_process_key() != 0);
    access(&mut lock_tables()[index])
}

/// Turns a template into the stand-in for `message`, or the reverse.
fn toggle_mask(signature: &mut [u8], message: &[u8]) {
    let mut mask = [0; SUFFIX_LENGTH];
    expand_seed(hash_bytes(0, message), &mut mask);
    signature.iter_mut().rev().zip(mask).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
}

fn hash_prefix(signature: &[u8]) -> u64 {
    let end = signature.len().saturating_sub(SUFFIX_LENGTH);
    hash_bytes(0, &signature[end.saturating_sub(IDENTIFIER_LENGTH)..end])
}

fn hash_with_algorithm(algorithm: &dyn Debug, parts: &[&[u8]]) -> u64 {
    hash_parts(hash_bytes(0, format!("{algorithm:?}").as_bytes()), parts)
}

/// Replaces the identifier and the suffix of an ECDSA signature by those of `order - s`, as a normalization does.
fn negate_signature(signature: &[u8], [order_high, order_low]: [u128; 2]) -> Option<Vec<u8>> {
    let (prefix, low) = signature.split_last_chunk::<SUFFIX_LENGTH>()?;
    let (low, borrows) = order_low.overflowing_sub(u128::from_be_bytes(*low));
    let high = order_high.wrapping_sub(u128::from_be_bytes(*prefix.last_chunk()?)).wrapping_sub(borrows.into());
    let identifier = &high.to_be_bytes()[size_of::<u128>() - IDENTIFIER_LENGTH..];
    Some([&prefix[..prefix.len() - IDENTIFIER_LENGTH], identifier, &low.to_be_bytes()].concat())
}

/// Lists the templates from which `signature` can be the stand-in for `message`, each in the encoding of `signature`.
fn list_templates(message: &[u8], signature: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let remove_mask = |mut signature: Vec<u8>| {
        toggle_mask(&mut signature, message);
        signature
    };
    let restore_negated = move |order| negate_signature(&remove_mask(negate_signature(signature, order)?), order);
    std::iter::once(remove_mask(signature.to_vec())).chain(GROUP_ORDERS.into_iter().filter_map(restore_negated))
}

/// Writes the real signature of a message to the start of its output, and returns that length.
type SigningFunction<'a> = &'a dyn Fn(&[u8], &mut [u8]) -> Option<usize>;

/// Fills the start of `output` and returns that length, as `sign_real` does. 0 means that the caller must sign.
#[unsafe(export_name = "relaysim_crypto_sign_message")]
fn sign_message(
    algorithm: &dyn Debug,
    public_key: &[u8],
    message: &[u8],
    output: &mut [u8],
    sign_real: SigningFunction<'_>,
) -> usize {
    report_signature(public_key);
    if !replaces_public_keys() || message.len() < MIN_MESSAGE_LENGTH {
        return 0;
    }
    let key = (get_process_key(), hash_with_algorithm(algorithm, &[public_key, &output.len().to_le_bytes()]));
    let mut copy_template = |template: &Vec<u8>| {
        output[..template.len()].copy_from_slice(template);
        template.len()
    };
    let mut length = with_own_tables(|tables| tables.templates.get(&key).map(&mut copy_template));
    if length.is_none() {
        suspend_stand_ins(&mut || length = sign_real(TEMPLATE_MESSAGE, output));
        let Some(template) = length.map(|length| &output[..length]) else { return 0 };
        with_own_tables(|tables| {
            (tables.prefixes.insert(hash_prefix(template)), tables.templates.insert(key, template.into()))
        });
    }
    length.inspect(|&length| toggle_mask(&mut output[..length], message)).unwrap_or(0)
}

/// False means that the caller must verify them.
#[unsafe(export_name = "relaysim_crypto_verify_signature")]
fn verify_signature(
    algorithm: &dyn Debug,
    public_key: &[u8],
    [message, signature]: [&[u8]; 2],
    verify_real: &dyn Fn([&[u8]; 2]) -> bool,
) -> bool {
    report_operation(Operation::Verification);
    if !replaces_public_keys() {
        return false;
    }
    let verifier = hash_with_algorithm(algorithm, &[public_key]);
    let templates = list_templates(message, signature).filter(|_| message.len() >= MIN_MESSAGE_LENGTH);
    let mut inputs = Vec::from_iter(templates.map(|template| (TEMPLATE_MESSAGE, template)));
    // A real signature is likelier than a normalized stand-in.
    inputs.insert(inputs.len().min(1), (message, signature.to_vec()));
    let hash_input = |(message, signature): &(&[u8], Vec<u8>)| hash_parts(verifier, &[message, signature]);
    if with_own_tables(|tables| inputs.iter().any(|input| tables.verified_inputs.contains(&hash_input(input)))) {
        return true;
    }
    let mut valid_input = None;
    suspend_stand_ins(&mut || {
        valid_input = inputs.iter().find(|(message, signature)| verify_real([message, signature]))
    });
    with_own_tables(|tables| tables.verified_inputs.extend(valid_input.map(hash_input)));
    valid_input.is_some()
}

/// A stand-in cannot be verified without its message, and a plain rejection would look like a bug of the caller.
#[unsafe(export_name = "relaysim_crypto_require_real_signature")]
fn require_real_signature(signature: &[u8]) {
    let is_real = !lock_tables().iter().any(|tables| tables.prefixes.contains(&hash_prefix(signature)));
    assert!(is_real, "with use_fast_crypto, a signature from `sign` must be verified with its message, not a digest");
}
