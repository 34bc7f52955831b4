//! Copies data and hashes it in the same pass. The hash is the same on every CPU.
//!
//! A long copy waits for the cache, so the hash adds almost nothing to it (journal/tcp-speed.md).
#![allow(unsafe_code)]

use super::transit::hash_payload;
use std::mem::MaybeUninit;

/// Data of at least this length is first reduced to 128 bytes with vector instructions.
const MIN_REDUCED_LENGTH: usize = 1024;
const LANE_COUNT: usize = 8;
const STRIPE_LENGTH: usize = 8 * LANE_COUNT;
/// One key for each stripe of the longest payload.
static KEYS: [u64; 1024] = {
    let (mut keys, mut rng, mut index) = ([0; _], crate::Rng::FIXED, 0);
    while index < keys.len() {
        (keys[index], index) = (rng.next_u64(), index + 1);
    }
    keys
};

type LaneSums = [[u64; LANE_COUNT]; 2];

type Stripe = [u8; STRIPE_LENGTH];

/// Initializes all of `target` from `source`, and returns a hash of every byte. Panics if their lengths differ.
#[inline(always)]
pub(super) fn copy_and_hash(source: &[u8], target: &mut [MaybeUninit<u8>]) -> u64 {
    if source.len() >= MIN_REDUCED_LENGTH {
        return copy_and_hash_stripes(source, target);
    }
    target.write_copy_of_slice(source);
    hash_payload(source)
}

#[inline(never)]
fn copy_and_hash_stripes(source: &[u8], target: &mut [MaybeUninit<u8>]) -> u64 {
    assert_eq!(source.len(), target.len());
    let ((stripes, remainder), (target_stripes, target_remainder)) =
        (source.as_chunks(), target.as_chunks_mut::<STRIPE_LENGTH>());
    let copy_stripe = move |index: usize, stripe: &Stripe| _ = target_stripes[index].write_copy_of_slice(stripe);
    let sums_hash = hash_payload(bytemuck::bytes_of(&reduce_with_widest_vectors(stripes, copy_stripe)));
    hash_payload(bytemuck::bytes_of(&[sums_hash, copy_and_hash(remainder, target_remainder)]))
}

/// Visits each stripe with its index. Returns, per lane, the sum of its words and their NH hash, keyed by that index.
///
/// The sum changes with any one word, and NH detects words that move or whose changes cancel.
#[inline(always)]
pub(crate) fn reduce_stripes(stripes: &[Stripe], mut visit: impl FnMut(usize, &Stripe)) -> LaneSums {
    let [mut word_sums, mut product_sums] = LaneSums::default();
    for (index, (stripe, key)) in stripes.iter().zip(&KEYS[..stripes.len()]).enumerate() {
        visit(index, stripe);
        for (lane, bytes) in stripe.as_chunks().0.iter().enumerate() {
            let word = u64::from_le_bytes(*bytes);
            word_sums[lane] = word_sums[lane].wrapping_add(word);
            product_sums[lane] = product_sums[lane].wrapping_add(((word ^ key) & 0xffff_ffff) * ((word ^ key) >> 32));
        }
    }
    [word_sums, product_sums]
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
pub(crate) fn reduce_with_widest_vectors(stripes: &[Stripe], visit: impl FnMut(usize, &Stripe)) -> LaneSums {
    /// Defines `reduce_stripes` for one vector type. The compiler would vectorize it across stripes, with gathers.
    macro_rules! define_reduction {
        ($name:ident, $feature:literal, $vector:ty, $splat:ident, $add:ident, $xor:ident, $shift:ident, $multiply:ident) => {
            #[target_feature(enable = $feature)]
            fn $name(stripes: &[Stripe], mut visit: impl FnMut(usize, &Stripe)) -> LaneSums {
                use std::arch::x86_64::*;
                type Vectors = [$vector; STRIPE_LENGTH / size_of::<$vector>()];
                let [mut word_sums, mut product_sums]: [Vectors; 2] = bytemuck::Zeroable::zeroed();
                for (index, (&stripe, key)) in stripes.iter().zip(&KEYS[..stripes.len()]).enumerate() {
                    visit(index, &stripe);
                    // Without the fence, the compiler moves the copy to a separate pass.
                    std::sync::atomic::compiler_fence(std::sync::atomic::Ordering::SeqCst);
                    let key = $splat(key.cast_signed());
                    for (index, words) in bytemuck::cast::<_, Vectors>(stripe).into_iter().enumerate() {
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
        unsafe { reduce_with_avx512(stripes, visit) }
    } else if avx2::get() {
        // SAFETY: the CPU and the kernel support AVX2.
        unsafe { reduce_with_avx2(stripes, visit) }
    } else {
        reduce_stripes(stripes, visit)
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) use reduce_stripes as reduce_with_widest_vectors;

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    fn hash_and_verify_copy(source: &[u8]) -> u64 {
        let mut target = vec![MaybeUninit::new(0xff); source.len()];
        let hash = copy_and_hash(source, &mut target);
        // SAFETY: `target` was created initialized.
        assert!(unsafe { target.assume_init_ref() } == source);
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
