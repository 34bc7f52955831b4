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

pub fn get_host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Returns the first 32 bits of the random ID that Linux draws at each boot, or 0 on another system.
pub fn read_host_id() -> u32 {
    let text = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    uuid::Uuid::try_parse(text.trim()).unwrap_or_default().as_fields().0
}

/// Returns the memory of the machine or the limit of the container, or 0 if neither is known.
pub fn read_memory_bytes() -> u64 {
    #[cfg(target_os = "linux")]
    {
        let (system, limit) = (rustix::system::sysinfo(), std::fs::read_to_string("/sys/fs/cgroup/memory.max"));
        let limit = limit.ok().and_then(|text| text.trim().parse().ok());
        (system.totalram * u64::from(system.mem_unit)).min(limit.unwrap_or(u64::MAX))
    }
    #[cfg(not(target_os = "linux"))]
    0
}
