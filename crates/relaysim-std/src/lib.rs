//! The `std` of every crate in a simulation build: the real one, with its own sockets, name lookup, threads and locks.
//!
//! The build compiles this crate under the name `std` before cargo starts, so its only dependency is `core/lib.rs`. Each replaced
//! function calls the [backend](__relaysim::Backend) if the test has called `Sim::virtualize_std`. Otherwise it calls
//! the real function, in which the guard ends the run.

// An item that a module defines takes precedence over a glob import of the same name.
pub use std::*;

#[doc(hidden)]
#[path = "backend.rs"]
pub mod __relaysim;
mod allocator;
#[macro_use]
mod socket;
pub mod net;
pub mod panic;
pub mod sync;
pub mod thread;
mod unix_net;

#[cfg(relaysim_sysroot)]
extern crate core_facade;
#[cfg(not(relaysim_sysroot))]
#[path = "core/lib.rs"]
#[allow(unused_attributes, unused_imports, reason = "the sysroot compiles it as a crate")]
mod core_facade;

/// As in std.
pub mod hint {
    pub use crate::core_facade::hint::spin_loop;
    pub use std::hint::*;
}

/// As in std.
pub mod os {
    pub use std::os::*;

    /// As in std.
    pub mod unix {
        pub use std::os::unix::*;

        /// As in std.
        pub mod net {
            pub use crate::unix_net::{Incoming, UnixDatagram, UnixListener, UnixStream};
            pub use std::os::unix::net::*;
        }
    }
}
