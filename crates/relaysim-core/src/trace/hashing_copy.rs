//! Copies data and hashes it in the same pass. The hash is the same on every CPU.
//!
//! A long copy waits for the cache, so the hash adds almost nothing to it (journal/tcp-speed.md).
#![allow(unsafe_code)]

use std::mem::MaybeUninit;

/// Data of at least this length is first reduced to 128 bytes with vector instructions.
const MIN_REDUCED_LENGTH: usize = 1024;
const LANE_COUNT: usize = 8;
const STRIPE_LENGTH: usize = 8 * LANE_COUNT;
/// The keys of NH for a payload, whose hash has 64 bits.
const KEY_COUNT: usize = 2;
/// The keys of every stripe of the longest payload.
static KEYS: [u64; 1024 * KEY_COUNT] = {
    let (mut keys, mut rng, mut index) = ([0; _], crate::Rng::FIXED, 0);
    while index < keys.len() {
        (keys[index], index) = (rng.next_u64(), index + 1);
    }
    keys
};

type LaneSums = [u64; LANE_COUNT];

type Stripe = [u8; STRIPE_LENGTH];

/// rapidhashMicro V3, whose output is specified. It needs fewer instructions than XXH3 with SSE2.
#[inline(always)]
pub(crate) fn hash_payload(payload: &[u8]) -> u64 {
    rapidhash::v3::rapidhash_v3_micro_inline::<true, false>(payload, &rapidhash::v3::DEFAULT_RAPID_SECRETS)
}

/// Initializes all of `target` from `source`, and returns a hash of every byte. Panics if their lengths differ.
#[inline(always)]
pub(crate) fn copy_and_hash(source: &[u8], target: &mut [MaybeUninit<u8>]) -> u64 {
    if source.len() >= MIN_REDUCED_LENGTH {
        return copy_and_hash_stripes(source, target);
    }
    target.write_copy_of_slice(source);
    hash_payload(source)
}

#[inline(never)]
fn copy_and_hash_stripes(source: &[u8], target: &mut [MaybeUninit<u8>]) -> u64 {
    assert_eq!(source.len(), target.len());
    let (target_stripes, target_remainder) = target.as_chunks_mut::<STRIPE_LENGTH>();
    target_remainder.write_copy_of_slice(source.as_chunks::<STRIPE_LENGTH>().1);
    hash_stripes(source, move |index, stripe| _ = target_stripes[index].write_copy_of_slice(stripe))
}

/// As [`copy_and_hash`] for the concatenation of `parts`. The hash does not depend on where the parts meet.
#[cold]
pub(crate) fn concatenate_and_hash(parts: [&[u8]; 2], target: &mut [MaybeUninit<u8>]) -> u64 {
    let (first_target, second_target) = target.split_at_mut(parts[0].len());
    first_target.write_copy_of_slice(parts[0]);
    second_target.write_copy_of_slice(parts[1]);
    // SAFETY: the two copies have initialized all of `target`.
    hash_data(unsafe { target.assume_init_ref() })
}

/// Returns the hash that [`copy_and_hash`] returns for `data`.
pub(crate) fn hash_data(data: &[u8]) -> u64 {
    if data.len() >= MIN_REDUCED_LENGTH { hash_stripes(data, |_, _| {}) } else { hash_payload(data) }
}

#[inline(always)]
fn hash_stripes(data: &[u8], visit: impl FnMut(usize, &Stripe)) -> u64 {
    let (stripes, remainder) = data.as_chunks();
    let sums = reduce_with_widest_vectors(stripes, visit);
    hash_payload(bytemuck::bytes_of(&[hash_payload(bytemuck::cast_slice(&sums)), hash_payload(remainder)]))
}

/// Visits each stripe with its index. Returns the NH hash of each lane under `KEY_COUNT` independent keys.
///
/// Two inputs of equal length collide with a probability of at most 2^-32 per key (journal/trace-hash.md).
#[inline(always)]
fn reduce_stripes(stripes: &[Stripe], mut visit: impl FnMut(usize, &Stripe)) -> [LaneSums; KEY_COUNT] {
    let mut sums = [LaneSums::default(); KEY_COUNT];
    for (index, (stripe, keys)) in stripes.iter().zip(&KEYS.as_chunks::<KEY_COUNT>().0[..stripes.len()]).enumerate() {
        visit(index, stripe);
        for (sums, &key) in sums.iter_mut().zip(keys) {
            for (sum, bytes) in sums.iter_mut().zip(stripe.as_chunks().0) {
                let word = u64::from_le_bytes(*bytes);
                let [low, high] = [0, 32].map(|shift| ((word >> shift) as u32).wrapping_add((key >> shift) as u32));
                *sum = sum.wrapping_add(u64::from(low) * u64::from(high));
            }
        }
    }
    sums
}

#[cfg(target_arch = "x86_64")]
cpufeatures::new!(avx512, "avx512f");
#[cfg(target_arch = "x86_64")]
cpufeatures::new!(avx2, "avx2");

/// Caches the CPU's vector extensions, which change only speed. Call it before the guard hides them.
pub fn detect_vector_extensions() {
    #[cfg(target_arch = "x86_64")]
    let _ = (avx512::get(), avx2::get());
}

#[cfg(target_arch = "x86_64")]
fn reduce_with_widest_vectors(stripes: &[Stripe], visit: impl FnMut(usize, &Stripe)) -> [LaneSums; KEY_COUNT] {
    /// Defines `reduce_stripes` for one vector type. The compiler would vectorize it across stripes, with gathers.
    macro_rules! define_reduction {
        ($name:ident, $feature:literal, $vector:ty, $splat:ident, $add64:ident, $add32:ident, $shift:ident, $multiply:ident) => {
            #[target_feature(enable = $feature)]
            fn $name(stripes: &[Stripe], mut visit: impl FnMut(usize, &Stripe)) -> [LaneSums; KEY_COUNT] {
                use std::arch::x86_64::*;
                type Vectors = [$vector; STRIPE_LENGTH / size_of::<$vector>()];
                let mut sums: [Vectors; KEY_COUNT] = [bytemuck::Zeroable::zeroed(); _];
                let stripe_keys = &KEYS.as_chunks::<KEY_COUNT>().0[..stripes.len()];
                for (index, (&stripe, keys)) in stripes.iter().zip(stripe_keys).enumerate() {
                    visit(index, &stripe);
                    // Without the fence, the compiler moves the copy to a separate pass.
                    std::sync::atomic::compiler_fence(std::sync::atomic::Ordering::SeqCst);
                    for (sums, key) in sums.iter_mut().zip(keys) {
                        for (sum, words) in sums.iter_mut().zip(bytemuck::cast::<_, Vectors>(stripe)) {
                            let keyed = $add32(words, $splat(key.cast_signed()));
                            *sum = $add64(*sum, $multiply(keyed, $shift::<32>(keyed)));
                        }
                    }
                }
                sums.map(bytemuck::cast)
            }
        };
    }
    define_reduction! {
        reduce_with_avx512, "avx512f", __m512i,
        _mm512_set1_epi64, _mm512_add_epi64, _mm512_add_epi32, _mm512_srli_epi64, _mm512_mul_epu32
    }
    define_reduction! {
        reduce_with_avx2, "avx2", __m256i,
        _mm256_set1_epi64x, _mm256_add_epi64, _mm256_add_epi32, _mm256_srli_epi64, _mm256_mul_epu32
    }

    if avx512::get() {
        // SAFETY: the CPU and the kernel support AVX-512F.
        unsafe { reduce_with_avx512(stripes, visit) }
    } else if avx2::get() {
        // SAFETY: the CPU and the kernel support AVX2.
        unsafe { reduce_with_avx2(stripes, visit) }
    } else {
        reduce_stripes(stripes, visit)
    }
}

#[cfg(not(target_arch = "x86_64"))]
use reduce_stripes as reduce_with_widest_vectors;

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    fn hash_and_verify_copy(source: &[u8]) -> u64 {
        let mut target = vec![MaybeUninit::new(0xff); source.len()];
        let hash = copy_and_hash(source, &mut target);
        // SAFETY: `target` was created initialized.
        assert!(unsafe { target.assume_init_ref() } == source);
        assert_eq!(hash, hash_data(source));
        hash
    }

    #[test]
    fn vector_width_does_not_change_the_result() {
        let mut data = [0; 4099];
        crate::Rng::from_name(1, "data").fill_bytes(&mut data);
        let source = data[3..].as_chunks().0;
        assert_eq!(reduce_with_widest_vectors(source, |_, _| {}), reduce_stripes(source, |_, _| {}));
    }

    #[test]
    fn hash_does_not_depend_on_where_the_parts_meet() {
        let mut data = [0; 1448];
        crate::Rng::from_name(1, "data").fill_bytes(&mut data);
        for data in [&data[..100], &data] {
            for offset in 0..=data.len() {
                let hash =
                    concatenate_and_hash(data.split_at(offset).into(), &mut vec![MaybeUninit::uninit(); data.len()]);
                assert_eq!(hash, hash_and_verify_copy(data), "offset {offset}");
            }
        }
    }

    /// A half of a word that cancels its key hides the other half from that key's sum.
    #[test]
    fn collision_under_one_key_is_none_under_the_others() {
        for (key_index, &key) in KEYS[..KEY_COUNT].iter().enumerate() {
            let [first, second] = [1, 2].map(|high: u32| {
                reduce_stripes(&[bytemuck::cast([[(key as u32).wrapping_neg(), high]; LANE_COUNT])], |_, _| {})
            });
            assert!((0..KEY_COUNT).all(|index| (first[index] == second[index]) == (index == key_index)));
        }
    }

    #[test]
    fn every_bit_and_the_length_change_the_hash() {
        let mut hashes = BTreeSet::new();
        for length in [MIN_REDUCED_LENGTH - 1, MIN_REDUCED_LENGTH, MIN_REDUCED_LENGTH + 64, MIN_REDUCED_LENGTH + 70] {
            let mut data = vec![0; length];
            assert!(hashes.insert(hash_and_verify_copy(&data)));
            for bit_index in 0..8 * length {
                data[bit_index / 8] = 1 << (bit_index % 8);
                assert!(hashes.insert(hash_and_verify_copy(&data)), "bit {bit_index} of {length} bytes");
                data[bit_index / 8] = 0;
            }
        }
    }
}
