//! The switch for cheap cryptography.

use super::Sim;
use crate::outcome::reject_usage;
use crate::world::with_idle_world;
use std::panic::Location;

/// Fast cryptography.
///
/// ```
/// # use relaysim_core::Sim;
/// # fn set_up(sim: &mut Sim) {
/// sim.use_fast_crypto();
/// # }
/// ```
impl Sim {
    /// Replaces key agreement, signatures and packet protection in ring, aws-lc-rs and RustCrypto by cheap stand-ins.
    /// Lengths are unchanged, and a wrong key, nonce or bit still fails. Call it before any key is created.
    ///
    /// Turn it on if a run with QUIC, TLS or SRTP is too slow; journal/fast-cryptography.md has the gains. Algorithms
    /// that a known other library of the executable implements stay real; docs/cryptography.md lists them.
    #[track_caller]
    pub fn use_fast_crypto(&mut self) {
        let get_process_key = || with_idle_world(|world| world.executor.get_current_incarnation().0).unwrap_or(0);
        if let Err(error) = relaysim_crypto::enable_stand_ins(get_process_key) {
            reject_usage(Location::caller(), error);
        }
    }
}
