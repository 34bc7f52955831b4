//! The signals that a fault can send.

use serde::{Deserialize, Serialize};

/// A Unix signal. The discriminant is its number on Linux.
///
/// ```
/// # use relaysim_model::{Fault, Signal};
/// let reload = Fault::signal("edge-0", Signal::Sighup);
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "UPPERCASE")]
#[repr(u8)]
pub enum Signal {
    /// `SignalKind::hangup()`.
    Sighup = 1,
    /// `SignalKind::interrupt()` and `ctrl_c()`.
    Sigint = 2,
    /// `SignalKind::quit()`.
    Sigquit = 3,
    /// `SignalKind::user_defined1()`.
    Sigusr1 = 10,
    /// `SignalKind::user_defined2()`.
    Sigusr2 = 12,
    /// `SignalKind::terminate()`.
    #[default]
    Sigterm = 15,
}
