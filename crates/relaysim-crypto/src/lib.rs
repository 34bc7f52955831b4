//! Cheap stand-ins for cryptography. They detect accidents as the real algorithms do, and offer no security.
//!
//! The simulation build inserts the prologues in `overlay/` into the user's ring, aws-lc-rs and RustCrypto crates. They
//! call this crate by symbol name through `overlay/bridge.rs`, so cargo's dependency graph does not change. Each
//! stand-in gives the same result in every library.

mod agreement;
mod cost;
mod hash;
mod mode;
mod packet;
mod signature;

pub use cost::{Operation, observe_operations};
pub use mode::{EnableError, enable_stand_ins, is_enabled};

#[cfg(test)]
#[allow(dead_code, unused_imports, unused_macros)]
#[path = "../overlay/bridge.rs"]
mod bridge;
