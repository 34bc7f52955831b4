//! The hash by which every payload byte feeds the trace. Its value is the same on every CPU.
#![allow(unsafe_code)]

/// A payload of at least this length is first reduced to 128 bytes with vector instructions (journal/tcp-speed.md).
const MIN_REDUCED_LENGTH: usize = 2048;
const LANE_COUNT: usize = 8;
const STRIPE_LENGTH: usize = 8 * LANE_COUNT;
const KEY_INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;

type LaneSums = [[u64; LANE_COUNT]; 2];

#[inline(always)]
pub(super) fn hash_payload(payload: &[u8]) -> u64 {
    if payload.len() < MIN_REDUCED_LENGTH { hash_short_input(payload) } else { hash_long_payload(payload) }
}

/// rapidhashMicro V3, whose output is specified. It needs fewer instructions than XXH3 with SSE2.
#[inline(always)]
fn hash_short_input(input: &[u8]) -> u64 {
    rapidhash::v3::rapidhash_v3_micro_inline::<true, false>(input, &rapidhash::v3::DEFAULT_RAPID_SECRETS)
}

#[inline(never)]
fn hash_long_payload(payload: &[u8]) -> u64 {
    let (stripes, remainder) = payload.as_chunks();
    let sums_hash = hash_short_input(bytemuck::bytes_of(&reduce_with_widest_vectors(stripes)));
    hash_short_input(bytemuck::bytes_of(&[sums_hash, hash_short_input(remainder), payload.len() as u64]))
}

/// Returns, per lane, the sum of its words and their NH hash, whose key differs for each position.
///
/// The sum changes with any one word, and NH detects words that move or whose changes cancel.
#[inline(always)]
fn reduce_stripes(stripes: &[[u8; STRIPE_LENGTH]]) -> LaneSums {
    let [mut word_sums, mut product_sums] = LaneSums::default();
    let mut key = 0u64;
    for stripe in stripes {
        key = key.wrapping_add(KEY_INCREMENT);
        for (lane, bytes) in stripe.as_chunks().0.iter().enumerate() {
            let word = u64::from_le_bytes(*bytes);
            word_sums[lane] = word_sums[lane].wrapping_add(word);
            product_sums[lane] = product_sums[lane].wrapping_add(((word ^ key) & 0xffff_ffff) * ((word ^ key) >> 32));
        }
    }
    [word_sums, product_sums]
}

/// The guard pins std's feature detection to the baseline, so this reads CPUID itself.
#[cfg(target_arch = "x86_64")]
fn reduce_with_widest_vectors(stripes: &[[u8; STRIPE_LENGTH]]) -> LaneSums {
    cpufeatures::new!(avx512, "avx512f");
    cpufeatures::new!(avx2, "avx2");

    /// Defines `reduce_stripes` for one vector type. The compiler would vectorize it across stripes, with gathers.
    macro_rules! define_reduction {
        ($name:ident, $feature:literal, $vector:ty, $splat:ident, $add:ident, $xor:ident, $shift:ident, $multiply:ident) => {
            #[target_feature(enable = $feature)]
            fn $name(stripes: &[[u8; STRIPE_LENGTH]]) -> LaneSums {
                use std::arch::x86_64::*;
                type Stripe = [$vector; STRIPE_LENGTH / size_of::<$vector>()];
                let [mut word_sums, mut product_sums]: [Stripe; 2] = bytemuck::Zeroable::zeroed();
                let mut key = $splat(0);
                for &stripe in stripes {
                    key = $add(key, $splat(KEY_INCREMENT.cast_signed()));
                    for (index, words) in bytemuck::cast::<_, Stripe>(stripe).into_iter().enumerate() {
                        let keyed = $xor(words, key);
                        word_sums[index] = $add(word_sums[index], words);
                        product_sums[index] = $add(product_sums[index], $multiply(keyed, $shift::<32>(keyed)));
                    }
                }
                bytemuck::cast([word_sums, product_sums])
            }
        };
    }
    define_reduction! {
        reduce_with_avx512, "avx512f", __m512i,
        _mm512_set1_epi64, _mm512_add_epi64, _mm512_xor_si512, _mm512_srli_epi64, _mm512_mul_epu32
    }
    define_reduction! {
        reduce_with_avx2, "avx2", __m256i,
        _mm256_set1_epi64x, _mm256_add_epi64, _mm256_xor_si256, _mm256_srli_epi64, _mm256_mul_epu32
    }

    if avx512::get() {
        // SAFETY: the CPU and the kernel support AVX-512F.
        unsafe { reduce_with_avx512(stripes) }
    } else if avx2::get() {
        // SAFETY: the CPU and the kernel support AVX2.
        unsafe { reduce_with_avx2(stripes) }
    } else {
        reduce_stripes(stripes)
    }
}

#[cfg(not(target_arch = "x86_64"))]
use reduce_stripes as reduce_with_widest_vectors;

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn vector_width_does_not_change_the_result() {
        let mut payload = [0; 4099];
        crate::Rng::from_name(1, "payload").fill_bytes(&mut payload);
        let stripes = payload[3..].as_chunks().0;
        assert_eq!(reduce_with_widest_vectors(stripes), reduce_stripes(stripes));
    }

    #[test]
    fn every_bit_and_the_length_change_the_hash() {
        let mut hashes = BTreeSet::new();
        for length in [MIN_REDUCED_LENGTH - 1, MIN_REDUCED_LENGTH, MIN_REDUCED_LENGTH + 70] {
            let mut payload = vec![0; length];
            assert!(hashes.insert(hash_payload(&payload)));
            for bit_index in 0..8 * length {
                payload[bit_index / 8] = 1 << (bit_index % 8);
                assert!(hashes.insert(hash_payload(&payload)), "bit {bit_index} of {length} bytes");
                payload[bit_index / 8] = 0;
            }
        }
    }
}
