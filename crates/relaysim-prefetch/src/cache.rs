//! Access to memory that has no observable effect.

/// In bytes.
pub const CACHE_LINE_SIZE: usize = 64;

/// Starts to load the cache line of `address`, which need not be valid.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch does not access memory observably and never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
}

/// As [`prefetch_line`], for a line that is written soon. It reaches the L1 cache, whichever hint the run selects.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub fn prefetch_line_for_write(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: as in `prefetch_line`. A processor without the instruction executes it as a no-op.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}

/// Starts to load `line_count` cache lines from `address`, which need not be valid.
#[inline(always)]
pub fn prefetch_lines<T: ?Sized>(address: *const T, line_count: usize) {
    for line in 0..line_count {
        prefetch_line(address.cast::<u8>().wrapping_add(line * CACHE_LINE_SIZE));
    }
}

/// Reads a word that may be uninitialized or borrowed, which only assembly is allowed to do.
///
/// # Safety
/// `address` must be mapped and aligned.
#[inline(always)]
pub unsafe fn load_word(address: usize) -> usize {
    let word;
    // SAFETY: the caller guarantees the address, and the instruction only reads it.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        std::arch::asm!("mov {}, [{}]", lateout(reg) word, in(reg) address, options(nostack, readonly, pure));
        #[cfg(target_arch = "aarch64")]
        std::arch::asm!("ldr {}, [{}]", lateout(reg) word, in(reg) address, options(nostack, readonly, pure));
        #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
        {
            word = (address as *const usize).read_volatile();
        }
    }
    word
}
