//! A PostgreSQL server on loopback, for one test.

use std::net::{TcpListener, UdpSocket};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use tempfile::TempDir;

/// PostgreSQL refuses to run as root.
const NOBODY_ID: u32 = 65534;

pub struct PostgresqlServer {
    pub directory: TempDir,
    pub port: u16,
}

/// Returns an unused port below the ephemeral range, so that no outgoing connection takes it during a restart.
/// The UDP port with that number stays bound until this process ends, as a lock against callers in any process.
pub fn find_free_port() -> u16 {
    let mut locks = (29_000..32_768).filter_map(|port| Some((port, UdpSocket::bind(("127.0.0.1", port)).ok()?)));
    let (port, lock) = locks.find(|(port, _)| TcpListener::bind(("127.0.0.1", *port)).is_ok()).unwrap();
    std::mem::forget(lock);
    port
}

/// Debian keeps the server's programs outside PATH.
pub fn find_program_directory() -> Option<PathBuf> {
    let versions = std::fs::read_dir("/usr/lib/postgresql").ok()?.flatten();
    versions.map(|entry| entry.path().join("bin")).find(|directory| directory.join("pg_ctl").exists())
}

impl PostgresqlServer {
    pub fn new() -> Self {
        let server = Self { directory: TempDir::new().unwrap(), port: find_free_port() };
        if rustix::process::geteuid().is_root() {
            std::os::unix::fs::chown(&server.directory, Some(NOBODY_ID), None).unwrap();
        }
        server.run_control_command(&[
            "init",
            "-o",
            "--username=test --auth=trust --no-sync --encoding=UTF8 --locale=C",
        ]);
        server.start_server();
        server
    }

    pub fn format_url(&self) -> String {
        format!("postgres://test@127.0.0.1:{}/postgres", self.port)
    }

    pub fn start_server(&self) {
        // The ledger must not depend on the server's default isolation level.
        let options =
            format!("-h 127.0.0.1 -p {} -k '' -N 500 -c default_transaction_isolation=serializable", self.port);
        self.run_control_command(&["start", "--log=server.log", "--timeout=600", "-o", &options]);
    }

    /// Stops the server without a checkpoint, as in a crash.
    pub fn abort_server(&self) {
        self.create_control_command().args(["stop", "--mode=immediate"]).output().ok();
    }

    fn create_control_command(&self) -> Command {
        let mut command = Command::new(find_program_directory().unwrap_or_default().join("pg_ctl"));
        command.current_dir(&self.directory).env("PGDATA", "data");
        if rustix::process::geteuid().is_root() {
            command.uid(NOBODY_ID).gid(NOBODY_ID);
        }
        command
    }

    fn run_control_command(&self, arguments: &[&str]) {
        let output =
            self.create_control_command().args(arguments).output().expect("`cargo xtask test` installs PostgreSQL");
        assert!(output.status.success(), "pg_ctl {arguments:?} failed: {output:?}");
    }
}

impl Drop for PostgresqlServer {
    fn drop(&mut self) {
        self.abort_server();
    }
}
