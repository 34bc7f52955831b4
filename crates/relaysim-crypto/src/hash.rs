//! The non-cryptographic hash from which every stand-in is built.

use rapidhash::v3::{RapidSecrets, rapidhash_v3_seeded};

#[unsafe(export_name = "relaysim_crypto_hash_bytes")]
pub(crate) fn hash_bytes(seed: u64, bytes: &[u8]) -> u64 {
    rapidhash_v3_seeded(bytes, &RapidSecrets::seed_cpp(seed))
}

pub(crate) fn hash_parts(seed: u64, parts: &[&[u8]]) -> u64 {
    parts.iter().copied().fold(seed, hash_bytes)
}

/// Fills `output` with pseudorandom bytes.
pub(crate) fn expand_seed(seed: u64, output: &mut [u8]) {
    for (index, chunk) in (0_u64..).zip(output.chunks_mut(size_of::<u64>())) {
        chunk.copy_from_slice(&hash_bytes(seed, &index.to_le_bytes()).to_le_bytes()[..chunk.len()]);
    }
}
