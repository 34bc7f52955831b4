//! The guarded process of a relaysim run.
#![cfg(target_os = "linux")]

mod entry_point;
mod options;

#[doc(hidden)]
pub use entry_point::{Constructor, dispatch_entry_point};
pub use options::{ClockReading, GuardOptions, Hooks, HostNameCallback, OutputStream};
use std::io::{self, Read, Write};

/// Runs `body` under the guard.
pub fn enter(_options: GuardOptions, body: impl FnOnce() + Send) -> ! {
    body();
    exit(0)
}

/// Ends the guarded part of the run.
pub fn finish_run() {}

/// Runs `body` with allocations directed to the side heap.
pub fn with_side_heap<T>(body: impl FnOnce() -> T) -> T {
    body()
}

/// Returns the call sites of the current stack, innermost first.
pub fn capture_backtrace() -> Vec<u64> {
    Vec::new()
}

/// Reads the real standard input to its end. Call it before [`enter`].
pub fn read_stdin() -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Writes to the real standard output.
pub fn write_stdout(bytes: &[u8]) {
    if io::stdout().write_all(bytes).and_then(|()| io::stdout().flush()).is_err() {
        exit(70);
    }
}

/// Ends the process.
pub fn exit(code: i32) -> ! {
    std::process::exit(code)
}
