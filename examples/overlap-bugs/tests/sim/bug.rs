//! The planted bugs. No single fault exposes any of them.

#[derive(Clone, Copy, PartialEq, Eq, strum::EnumString)]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum Bug {
    None,
    /// Recovery rewrites the log in place. Needs a crash during the recovery from a crash.
    InPlaceRecovery,
    /// A failed name lookup is fatal. Needs a DNS failure during the reconnect after an outage.
    FatalLookup,
    /// The resynchronization request has no timeout. Needs a lost packet just after the recovery from a crash.
    MissingTimeout,
    /// A new address is challenged only once. Needs a lost packet just after a NAT rebinding.
    SingleChallenge,
    /// Recovery is timed with the wall clock. Needs a backward step of the clock during the recovery from a crash.
    WallClockRecovery,
    /// A response with an older epoch is fatal. Needs a restart while a response to a reconnect is delayed.
    StaleEpoch,
    /// An address confirmation assumes a connection. Needs a NAT rebinding, a restart and a delayed confirmation.
    OrphanConfirmation,
    /// A duplicate append rewrites its record without a sync. Needs a retransmission, and a crash before the next
    /// append.
    UnsyncedRewrite,
    /// Only one address can await confirmation. Needs a second NAT rebinding during the challenge of the first.
    NestedMigration,
}
