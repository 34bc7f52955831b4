//! What differs between a simulation and the real machine, on which the tests compare the servers with the originals.

use std::io;

#[cfg(relaysim)]
pub(crate) fn read_wall_clock_ns() -> u64 {
    relaysim_core::time::get_wall_clock_ns()
}

#[cfg(not(relaysim))]
pub(crate) fn read_wall_clock_ns() -> u64 {
    std::time::UNIX_EPOCH.elapsed().expect("the wall clock is after 1970").as_nanos() as u64
}

/// Ends a simulation as `unsupported`, because a client could ignore an error reply. Elsewhere it returns the error.
pub(crate) fn fail_unsupported(message: String) -> io::Error {
    #[cfg(relaysim)]
    {
        use relaysim_model::{Failure, FailureKind};
        let failure = Failure::new(FailureKind::Unsupported, message);
        relaysim_core::fail_run(failure.with_help("relaysim's docs/services.md lists the simulated commands"))
    }
    #[cfg(not(relaysim))]
    io::Error::new(io::ErrorKind::Unsupported, message)
}
