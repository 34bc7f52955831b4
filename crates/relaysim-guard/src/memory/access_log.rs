//! The log of memory accesses, and the patches that make the selected instructions write to it.
//!
//! The build fills in the stubs and the patches, and only for x86-64. See journal/access-history.md.

use relaysim_format::stub_layout::{ACCESS_ENTRIES_OFFSET, ACCESS_ENTRY_SIZE, CodePatch};
use relaysim_prefetch::{Access, AccessLogger};

/// The cursor wraps around after this many entries.
const ENTRY_COUNT: usize = (u16::MAX as usize + 1) * 8 / ACCESS_ENTRY_SIZE;

#[repr(C, align(64))]
struct AccessLog {
    /// The end of the used `entries`, in units of 8 bytes.
    cursor: u16,
    entries: [Access; ENTRY_COUNT],
}

const _: () = assert!(
    std::mem::offset_of!(AccessLog, entries) == ACCESS_ENTRIES_OFFSET && size_of::<Access>() == ACCESS_ENTRY_SIZE
);

// SAFETY: the prefix keeps the symbol distinct from those of other crates, and among the simulator's variables.
#[unsafe(export_name = "relaysim_access_log")]
static mut LOG: AccessLog = AccessLog { cursor: 0, entries: [Access { address: 0, site_index: 0 }; _] };

// The address and the number of the patches, which are sorted by address, and for a training run the number of sites.
crate::declare_patched_static!(RELAYSIM_ACCESS_PATCHES: [u32; 3], ".relaysim_access_patches");

/// Returns `None` if the build has no stubs. A training run passes its selection to `report_sites`.
pub fn find_access_logger(report_sites: fn(&[u32])) -> Option<AccessLogger> {
    let [_, patch_count, site_count] = RELAYSIM_ACCESS_PATCHES;
    let training = (site_count > 0).then_some((site_count as usize, report_sites));
    (patch_count > 0).then_some(AccessLogger { set_logging, drain_log, training })
}

/// No suspended code is inside a patched range, because that contains no call and a signal handler cannot suspend.
fn set_logging(is_enabled: bool) {
    let [address, patch_count, _] = RELAYSIM_ACCESS_PATCHES;
    // SAFETY: the build has stored this many patches at the address, and there is at least one.
    let patches = unsafe { std::slice::from_raw_parts(address as usize as *const CodePatch, patch_count as usize) };
    let replace_code = || {
        for patch in patches {
            let code = patch.address as usize as *mut [u8; CodePatch::LENGTH];
            let [old, new] = if is_enabled { [patch.original, patch.jump] } else { [patch.jump, patch.original] };
            // SAFETY: the code is writable, and the stub is equivalent to the instructions that the jump replaces.
            unsafe {
                // Code that differs has a debugger's breakpoint.
                if code.read_volatile() == old {
                    code.write_volatile(new);
                }
            }
        }
    };
    let addresses = patches[0].address as usize..patches[patches.len() - 1].address as usize + CodePatch::LENGTH;
    crate::sys::code::edit_code(addresses, replace_code)
        .unwrap_or_else(|error| crate::sys::stdio::abandon_attempt("modify its code", &error));
}

fn drain_log(visit: &mut dyn FnMut(&[Access])) {
    // SAFETY: one thread executes, and a stub that `visit` executes writes beyond the slice.
    unsafe {
        let entry_count = usize::from((&raw const LOG.cursor).read_volatile()) * 8 / ACCESS_ENTRY_SIZE;
        visit(std::slice::from_raw_parts((&raw const LOG.entries).cast(), entry_count));
        (&raw mut LOG.cursor).write_volatile(0);
    }
}

/// Calls `body`, which can differ between two executions of one seed, and discards the accesses that it logs.
#[inline(always)]
pub fn without_access_log<T>(body: impl FnOnce() -> T) -> T {
    // SAFETY: one thread executes. A stub advances the cursor before it writes its entry, so it can be interrupted.
    unsafe {
        let (cursor, output) = ((&raw const LOG.cursor).read_volatile(), body());
        (&raw mut LOG.cursor).write_volatile(cursor);
        output
    }
}
