//! The start-up of a farm's long-running processes.

use crate::exit::{CommandError, CommandResult};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io;
use tokio_util::sync::CancellationToken;

/// Set by `farm up`. The process then shuts down at the end of its standard input, so it never outlives `farm up`.
pub const SUPERVISED_VARIABLE: &str = "RELAYSIM_SUPERVISED";

/// Returns the token that requests the process's shutdown.
pub fn prepare_service() -> CommandResult<CancellationToken> {
    configure_process().map_err(CommandError::from_infrastructure)
}

fn configure_process() -> io::Result<CancellationToken> {
    // Runs have the same user ID. This denies them the tokens in this process's environment and memory.
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    let shutdown = crate::shutdown::listen_for_shutdown()?;
    if std::env::var_os(SUPERVISED_VARIABLE).is_some() {
        let shutdown_guard = shutdown.clone().drop_guard();
        std::thread::spawn(move || {
            let _shutdown_guard = shutdown_guard;
            io::copy(&mut io::stdin(), &mut io::sink())
        });
    }
    Ok(shutdown)
}

/// Returns a name that no other live process has.
pub fn format_process_name() -> String {
    let host_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
    // Containers and cloned machines can share both their host name and their process IDs.
    format!("{host_name}-{:08x}", uuid::Uuid::new_v4().as_fields().0)
}
