//! The switch. All hosts of a run share the statics of this crate.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static REPLACES_CIPHERS: AtomicBool = AtomicBool::new(false);
static REPLACES_PUBLIC_KEYS: AtomicBool = AtomicBool::new(false);
static IS_REQUESTED: AtomicBool = AtomicBool::new(false);
static HAS_KEYS: AtomicBool = AtomicBool::new(false);
static GET_PROCESS_KEY: OnceLock<fn() -> u32> = OnceLock::new();

/// A crate that was compiled without its overlay adds a space and its `name@version` to this section.
/// One that has no overlay adds `ciphers`, `public-keys` or both, for the algorithms that it implements.
#[used]
#[cfg_attr(relaysim, unsafe(link_section = "relaysim_unsupported_crypto"))]
static SECTION_ANCHOR: u8 = b' ';

/// Why a test cannot use the stand-ins.
#[derive(Debug, thiserror::Error)]
pub enum EnableError {
    /// Such a crate would reject what the others produce.
    #[error(
        "use_fast_crypto does not support {0}; it supports ring 0.17, aws-lc-rs 1.6 to 1.20, and aes-gcm 0.10 and 0.11; \
         select such a version (`cargo tree --invert` lists the dependents), or remove the call"
    )]
    UnsupportedVersions(String),
    /// Such a key would reject what an equal key produces later.
    #[error("use_fast_crypto was called after a key was created; call it first in the test")]
    ExistingKeys,
}

/// Enables the stand-ins for the rest of the process, except those whose output another linked crate would reject.
///
/// `get_process_key` identifies the running simulated process, and returns 0 in the set-up function.
pub fn enable_stand_ins(get_process_key: fn() -> u32) -> Result<(), EnableError> {
    GET_PROCESS_KEY.get_or_init(|| get_process_key);
    let (packages, real_families): (Vec<_>, Vec<_>) =
        read_labels().split_whitespace().partition(|label| label.contains('@'));
    if !packages.is_empty() {
        return Err(EnableError::UnsupportedVersions(packages.join(", ")));
    }
    if HAS_KEYS.load(Relaxed) && !IS_REQUESTED.load(Relaxed) {
        return Err(EnableError::ExistingKeys);
    }
    IS_REQUESTED.store(true, Relaxed);
    REPLACES_CIPHERS.store(!real_families.contains(&"ciphers"), Relaxed);
    REPLACES_PUBLIC_KEYS.store(!real_families.contains(&"public-keys"), Relaxed);
    Ok(())
}

#[cfg(not(relaysim))]
fn read_labels() -> &'static str {
    ""
}

#[cfg(relaysim)]
fn read_labels() -> &'static str {
    unsafe extern "C" {
        static __start_relaysim_unsupported_crypto: [u8; 0];
        static __stop_relaysim_unsupported_crypto: [u8; 0];
    }
    let (start, end) = (&raw const __start_relaysim_unsupported_crypto, &raw const __stop_relaysim_unsupported_crypto);
    // SAFETY: the linker defines the bounds of the section, which holds only constant bytes.
    let bytes = unsafe { std::slice::from_raw_parts(start.cast(), end.addr() - start.addr()) };
    str::from_utf8(bytes).expect("each label is a string")
}

/// Returns whether ciphers use the stand-ins.
pub fn is_enabled() -> bool {
    REPLACES_CIPHERS.load(Relaxed)
}

pub(crate) fn get_process_key() -> u32 {
    GET_PROCESS_KEY.get().map_or(0, |get_process_key| get_process_key())
}

pub(crate) fn replaces_public_keys() -> bool {
    REPLACES_PUBLIC_KEYS.load(Relaxed)
}

/// Returns whether a cipher's key that is being created uses the stand-ins.
#[unsafe(export_name = "relaysim_crypto_register_key")]
fn register_key() -> bool {
    HAS_KEYS.store(true, Relaxed);
    is_enabled()
}

/// The same for the key pair of an agreement.
#[unsafe(export_name = "relaysim_crypto_register_key_pair")]
fn register_key_pair() -> bool {
    HAS_KEYS.store(true, Relaxed);
    replaces_public_keys()
}

/// Runs `body` without the stand-ins, so that a prologue can call its own function.
#[unsafe(export_name = "relaysim_crypto_suspend_stand_ins")]
pub(crate) fn suspend_stand_ins(body: &mut dyn FnMut()) {
    let _guards = [&REPLACES_CIPHERS, &REPLACES_PUBLIC_KEYS, &crate::cost::IS_OBSERVED]
        .map(|flag| scopeguard::guard(flag.swap(false, Relaxed), |value| flag.store(value, Relaxed)));
    body();
}
