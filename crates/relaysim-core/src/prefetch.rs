//! Cache prefetch hints. They never affect results.
#![allow(unsafe_code)]

pub(crate) const CACHE_LINE_SIZE: usize = 64;

/// Starts loading `line_count` cache lines from `address`, which need not be valid.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub(crate) fn prefetch_lines<T: ?Sized>(address: *const T, line_count: usize) {
    #[cfg(target_arch = "x86_64")]
    for line in 0..line_count {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: a prefetch does not access memory observably and never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast::<i8>().wrapping_add(line * CACHE_LINE_SIZE)) };
    }
}
