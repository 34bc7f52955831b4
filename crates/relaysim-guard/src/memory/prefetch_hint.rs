//! Selects the cache level of the prefetch instructions for the real CPU. A run cannot observe the choice.
//!
//! The compiler emits `prefetcht0`, and the build lists those instructions. See journal/prefetch-hint.md.

use crate::sys::code::edit_code;
use crate::sys::stdio::abandon_attempt;
use std::arch::x86_64::__cpuid;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// The build omits further sites, which then keep their hint.
const MAX_SITE_COUNT: usize = 64 << 10;
/// Changing the hint copies megabytes of code, which takes 3 ms. Only a large or long run recovers that.
const MIN_HEAP_BYTES: usize = 8 << 20;
const MIN_SCANNED_BYTES: usize = 64 << 20;
/// `prefetcht0` has 1 in the `reg` field of its ModR/M byte, and `prefetcht1` has 2.
const T0_TO_T1_MASK: u8 = (1 ^ 2) << 3;

// The sorted addresses of the ModR/M bytes, followed by zeros.
crate::declare_patched_static!(RELAYSIM_PREFETCH_SITES: [u32; MAX_SITE_COUNT], ".relaysim_prefetch_sites");

static IS_T1_HINT_PENDING: AtomicBool = AtomicBool::new(false);
static SCANNED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Reads the real CPU's family. Call it before `cpuid` is trapped.
pub fn select_prefetch_hint() {
    // The profile of a training run must not depend on the machine.
    IS_T1_HINT_PENDING.store(!cfg!(relaysim_instrumented) && prefers_t1_hint(__cpuid(0).ebx, __cpuid(1).eax), Relaxed);
}

/// Records a scan of the heap, and applies the selected hint once the heap or the sum of the scans is large.
pub(super) fn count_scanned_bytes(byte_count: usize) {
    let total_bytes = SCANNED_BYTES.fetch_add(byte_count, Relaxed) + byte_count;
    if (byte_count >= MIN_HEAP_BYTES || total_bytes >= MIN_SCANNED_BYTES) && IS_T1_HINT_PENDING.swap(false, Relaxed) {
        apply_t1_hint();
    }
}

/// Replaces each `prefetcht0` by `prefetcht1`.
#[inline(never)]
fn apply_t1_hint() {
    let sites = &RELAYSIM_PREFETCH_SITES[..RELAYSIM_PREFETCH_SITES.partition_point(|&address| address != 0)];
    let Some((&first_address, &last_address)) = sites.first().zip(sites.last()) else { return };
    let replace_hints = || {
        for byte in sites.iter().map(|&address| address as usize as *mut u8) {
            // SAFETY: the code is writable, and both instructions have one length and no observable effect.
            unsafe { byte.write_volatile(byte.read_volatile() ^ T0_TO_T1_MASK) };
        }
    };
    edit_code(first_address as usize..last_address as usize + 1, replace_hints)
        .unwrap_or_else(|error| abandon_attempt("modify its code", &error));
}

/// Whether the CPU is of AMD's family 25. `vendor_prefix` is EBX of `cpuid` leaf 0, and `signature` is EAX of leaf 1.
fn prefers_t1_hint(vendor_prefix: u32, signature: u32) -> bool {
    let family = (signature >> 8 & 0xf) + (signature >> 20 & 0xff);
    vendor_prefix.to_le_bytes() == *b"Auth" && family == 25
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_amd_family_25_prefers_the_t1_hint() {
        let [amd, intel] = [*b"Auth", *b"Genu"].map(u32::from_le_bytes);
        // Milan, Genoa, Rome, Turin and Sapphire Rapids.
        let cpus = [(amd, 0xa0_0f11), (amd, 0xa1_0f11), (amd, 0x83_0f10), (amd, 0xb0_0f21), (intel, 0x8_06f8)];
        let preferences = cpus.map(|(vendor_prefix, signature)| prefers_t1_hint(vendor_prefix, signature));
        assert_eq!(preferences, [true, true, false, false, false]);
    }
}
