//! The table of statics, which the build writes into a reserved section of a test executable after linking.
//!
//! The section holds a JSON array of [`StaticSymbol`], followed by zero bytes.

use serde::{Deserialize, Serialize};

/// A writable static or thread-local variable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaticSymbol {
    /// The variable's path, starting with its crate.
    pub name: String,
    /// The address, or for a thread-local its wrapping offset from the harness's anchor variable.
    pub address: u64,
    /// The size in bytes.
    pub size: u64,
    /// XXH3-64 of the bytes in the executable file.
    pub initial_hash: u64,
    /// Whether the variable is in thread-local storage.
    pub is_thread_local: bool,
    /// Whether its crate is a workspace member or a path dependency.
    pub is_user_defined: bool,
}
