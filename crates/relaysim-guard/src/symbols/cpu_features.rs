//! Pins `is_x86_feature_detected!` and its equivalents to the features that the build enables.
//!
//! Libraries such as regex choose data structures by CPU feature, which changes every later heap address.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Marks a word of the cache as initialized. The other 63 bits are features.
const INITIALIZED_BIT: usize = 1 << 63;

unsafe extern "Rust" {
    /// The words of `std_detect::detect::cache::CACHE` that hold the features of x86-64 and AArch64.
    #[link_name = env!("RELAYSIM_CPU_FEATURE_CACHE")]
    safe static FEATURE_CACHE: [AtomicUsize; 2];
}

pub fn pin_cpu_features() {
    FEATURE_CACHE.iter().for_each(|word| word.store(INITIALIZED_BIT, Relaxed));
    // The cache is private to std, so verify the effect instead of trusting its layout.
    #[cfg(target_arch = "x86_64")]
    let is_pinned = std::arch::is_x86_feature_detected!("ssse3") == cfg!(target_feature = "ssse3");
    #[cfg(target_arch = "aarch64")]
    let is_pinned = std::arch::is_aarch64_feature_detected!("crc") == cfg!(target_feature = "crc");
    assert!(is_pinned, "relaysim cannot pin CPU features with this version of the standard library");
}
