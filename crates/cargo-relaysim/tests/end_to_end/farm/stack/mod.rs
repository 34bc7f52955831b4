//! Three members of `deploy/replicated-stack.sh`, whose disks are lost, full or rolled back.
//!
//! The members use fixed ports and leave their process group, so each test has its own network and PID namespaces.

mod failover;
mod old_disks;
mod rejoining;
mod replaced_databases;
mod setup;

use super::fixture::{
    Farm, Process, REFERENCE, REFERENCE_OPTIONS, REFERENCE_PATH_VARIABLE, assert_reference_verdicts, wait_until,
};
use super::postgresql::find_program_directory;
use crate::fixture::{CommandOutput, create_temporary_directory, get_repository_root, run_command};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const MEMBER_INDEXES: [u16; 3] = [0, 1, 2];
const MEMBER_ADDRESS: &str = "192.0.2.1";
const FIRST_PORT: u16 = 7410;
const PORTS_PER_MEMBER: u16 = 4;
const ETCD_PEER_PORT_OFFSET: u16 = 1;
const POSTGRESQL_PORT_OFFSET: u16 = 2;
const PATRONI_PORT_OFFSET: u16 = 3;
const PASSWORD: &str = "passwordOfTheTest";
const LOG_COMPARISON_MESSAGE: &str = "or for every member's log position";

/// Restarts the current test in new namespaces, and calls `run_test` there. When it ends, the kernel kills every process
/// of its PID namespace, and frees the shared memory of killed PostgreSQL servers.
pub(super) fn run_in_namespaces(run_test: impl FnOnce(Farm)) {
    if std::env::var_os(REFERENCE_PATH_VARIABLE).is_some() {
        return run_test(Farm::new(1));
    }
    let directory = create_temporary_directory();
    let reference_path = directory.path().join("reference.json");
    fs::write(&reference_path, serde_json::to_vec(&*REFERENCE).unwrap()).unwrap();
    let mut command = Command::new("unshare");
    if !rustix::process::geteuid().is_root() {
        command.args(["--map-current-user", "--keep-caps"]);
    }
    // The shell remains process 1, which must reap orphans.
    let script = format!(
        "mount --types=tmpfs shm /dev/shm && ip link set lo up && ip address add {MEMBER_ADDRESS} dev lo && \"$@\"; exit"
    );
    command.args(["--ipc", "--net", "--pid", "--mount-proc", "--kill-child", "bash", "-c", &script, "bash"]);
    command.arg(std::env::current_exe().unwrap()).args([
        "--ignored",
        "--exact",
        std::thread::current().name().unwrap(),
    ]);
    // No fault here discards the page cache. On a disk, each fsync of etcd would wait for the other tests' builds.
    command.env(REFERENCE_PATH_VARIABLE, reference_path).env("TMPDIR", "/dev/shm");
    run_command(&mut command).assert_exit_code(0).assert_contains("1 passed");
}

fn format_address(index: u16, port_offset: u16) -> String {
    format!("{MEMBER_ADDRESS}:{}", FIRST_PORT + index * PORTS_PER_MEMBER + port_offset)
}

fn format_database_url(index: u16) -> String {
    format!("postgres://relaysim:{PASSWORD}@{}/postgres", format_address(index, POSTGRESQL_PORT_OFFSET))
}

#[track_caller]
fn execute_sql(index: u16, statements: &[&str]) -> String {
    let mut command = Command::new("psql");
    command.args(["-XAtq", "--set=ON_ERROR_STOP=1", &format_database_url(index)]);
    command.args(statements.iter().flat_map(|statement| ["--command", statement]));
    Process::spawn(&mut command).wait_for_exit().assert_exit_code(0).stdout.trim().to_owned()
}

/// Commits 64 MiB of log without waiting for a standby. Returns the position of its end.
fn write_unconfirmed_log(primary_index: u16) -> u64 {
    let statement = "SELECT pg_logical_emit_message(true, 'test', repeat('x', 64 << 20)) - '0/0'";
    execute_sql(primary_index, &["SET synchronous_commit = local", statement]).parse().unwrap()
}

/// Returns the number of processes. PostgreSQL leaves the process group, so the working directory identifies them.
fn signal_processes(working_directory: &Path, signal: Signal) -> usize {
    (fs::read_dir("/proc").unwrap().flatten())
        .filter(|entry| entry.path().join("cwd").read_link().is_ok_and(|path| path.starts_with(working_directory)))
        .filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
        .filter(|process_id| kill_process(*process_id, signal).is_ok())
        .count()
}

struct Stack {
    directory: PathBuf,
    script_path: PathBuf,
    processes: BTreeMap<u16, Process>,
}

impl Stack {
    fn new(farm: &Farm) -> Self {
        Self {
            directory: farm.get_path("").canonicalize().unwrap(),
            script_path: get_repository_root().join("deploy/replicated-stack.sh"),
            processes: BTreeMap::new(),
        }
    }

    fn start(farm: &mut Farm) -> Self {
        Self::new(farm).start_as_ledger(farm)
    }

    /// Starts the members, and makes them the ledger of `farm`.
    fn start_as_ledger(mut self, farm: &mut Farm) -> Self {
        // `cargo xtask test` installs Patroni in the repository, which PostgreSQL's account may be unable to enter.
        let directories = [get_repository_root().join("target/test-patroni"), self.directory.join("patroni")];
        run_command(Command::new("cp").args(["--recursive", "-H"]).args(directories)).assert_exit_code(0);
        // Patroni must not depend on pyOpenSSL, which is broken without its optional packages.
        if self.script_path.ends_with("deploy/replicated-stack.sh") {
            fs::write(self.directory.join("patroni/OpenSSL.py"), "raise SystemExit('pyOpenSSL was imported')").unwrap();
        }
        MEMBER_INDEXES.into_iter().for_each(|index| self.start_member(index));
        self.wait_until_redundant();
        self.export_environment(farm);
        self
    }

    fn export_environment(&self, farm: &mut Farm) {
        let environment = run_command(&mut self.create_command("environment")).assert_exit_code(0).stdout.leak();
        let variables = environment.lines().map(|line| line.split_once('=').unwrap());
        farm.variables.extend(variables.map(|(name, value)| (name, value.to_owned())));
    }

    fn get_member_directory(&self, index: u16) -> PathBuf {
        self.directory.join(format!("member-{index}"))
    }

    fn get_database_directory(&self, index: u16) -> PathBuf {
        self.get_member_directory(index).join("postgresql/data")
    }

    fn create_command(&self, action: &str) -> Command {
        let mut command = Command::new(&self.script_path);
        command.args([action, "--members", &MEMBER_INDEXES.map(|index| format_address(index, 0)).join(",")]);
        let program_directories = std::iter::once(self.directory.join("patroni/bin")).chain(find_program_directory());
        command.arg("--program-path").arg(std::env::join_paths(program_directories).unwrap());
        command.env_clear().env("PATH", std::env::var_os("PATH").unwrap()).env("HOME", &self.directory);
        command.env("RELAYSIM_STACK_PASSWORD", PASSWORD).env("PYTHONPATH", self.directory.join("patroni"));
        command
    }

    fn start_member(&mut self, index: u16) {
        fs::create_dir_all(self.get_member_directory(index)).unwrap();
        let mut command = self.create_command("run");
        // A shell that has exported the output of `environment` has this variable.
        command.env("PGPASSWORD", PASSWORD);
        command.args(["--user", "nobody", "--index", &index.to_string(), "--data-directory"]).arg(&self.directory);
        self.processes.insert(index, Process::spawn(command.current_dir(self.get_member_directory(index))));
    }

    #[track_caller]
    fn wait_until_redundant(&self) {
        run_command(&mut self.create_command("wait")).assert_exit_code(0);
    }

    /// Waits until each member that runs for the first time counts as current in a log comparison.
    #[track_caller]
    fn wait_until_current(&self) {
        let has_marker = |index| self.get_database_directory(index).join("pg_wal/pgsql_tmp.caught-up").exists();
        wait_until(|| MEMBER_INDEXES.into_iter().all(has_marker));
    }

    fn signal_member(&self, index: u16, signal: Signal) -> usize {
        signal_processes(&self.get_member_directory(index), signal)
    }

    fn kill_members(&self, indexes: &[u16]) {
        let signal_members = |signal| indexes.iter().map(|&index| self.signal_member(index, signal)).sum::<usize>();
        // Stopping all processes first keeps one from reacting to the death of another.
        signal_members(Signal::STOP);
        wait_until(|| signal_members(Signal::KILL) == 0);
    }

    fn has_role(&self, index: u16, patroni_role: &str) -> bool {
        // Patroni has no TLS until every member is upgraded.
        ["https", "http"].into_iter().any(|scheme| {
            let url = format!("{scheme}://{}/{patroni_role}", format_address(index, PATRONI_PORT_OFFSET));
            run_command(Command::new("curl").args(["--fail", "--insecure", "--noproxy", "*", &url])).exit_code
                == Some(0)
        })
    }

    /// Returns the primary first.
    fn find_members(&self) -> [u16; 3] {
        let mut indexes = MEMBER_INDEXES;
        wait_until(|| {
            indexes.rotate_left(1);
            // Patroni reports the role before the promotion is complete.
            let url = format_database_url(indexes[0]) + "?target_session_attrs=read-write";
            self.has_role(indexes[0], "primary")
                && run_command(Command::new("psql").args(["-X", &url, "--command="])).exit_code == Some(0)
        });
        indexes
    }

    /// The member's etcd continues.
    fn pause_postgresql(&self, index: u16) {
        signal_processes(&self.get_member_directory(index).join("postgresql"), Signal::STOP);
    }

    /// Sends SIGTERM to the script, and waits for its exit.
    fn stop_member(&mut self, index: u16) {
        let process = self.processes.remove(&index).unwrap();
        process.send_signal(Signal::TERM);
        process.wait_for_exit().assert_exit_code(0);
    }

    fn declare_lost(&self, index: u16) -> CommandOutput {
        run_command(self.create_command("declare-lost").args(["--index", &index.to_string()]))
    }

    fn call_etcd(&self, index: u16, arguments: &[&str]) -> String {
        self.run_etcdctl(index, arguments).assert_exit_code(0).stdout
    }

    fn run_etcdctl(&self, index: u16, arguments: &[&str]) -> CommandOutput {
        let mut command = Command::new("etcdctl");
        command.env_clear().env("PATH", std::env::var_os("PATH").unwrap());
        command.args(["--cacert=ca.pem", "--cert=certificate.pem", "--key=key.pem", "--dial-timeout=60s"]);
        command.args(["--command-timeout=60s", "--endpoints", &format!("https://{}", format_address(index, 0))]);
        command.current_dir(self.get_member_directory(index).join("tls"));
        run_command(command.args(arguments))
    }

    fn read_patroni_key(&self, index: u16, name: &str) -> String {
        self.call_etcd(index, &["get", "--print-value-only", &format!("/service/relaysim/{name}")])
    }

    fn get_snapshot_directory(&self, index: u16) -> PathBuf {
        self.directory.join(format!("snapshot-{index}"))
    }

    /// Copies the disk of a member, which may be running.
    fn save_snapshot(&self, index: u16) {
        let directories = [self.get_member_directory(index), self.get_snapshot_directory(index)];
        // A process that was forked during the signal's delivery can still delete a file.
        wait_until(|| {
            self.signal_member(index, Signal::STOP);
            let _ = fs::remove_dir_all(self.get_snapshot_directory(index));
            Command::new("cp").arg("--archive").args(&directories).status().unwrap().success()
        });
        self.signal_member(index, Signal::CONT);
    }

    fn start_from_snapshot(&mut self, index: u16) {
        fs::remove_dir_all(self.get_member_directory(index)).unwrap();
        fs::rename(self.get_snapshot_directory(index), self.get_member_directory(index)).unwrap();
        self.start_member(index);
    }

    /// Asserts that a member logs `expected_message` twice more, without becoming the primary.
    #[track_caller]
    fn assert_member_waits(&self, index: u16, expected_message: &str) {
        let count_messages = || self.processes[&index].read_output()[1].matches(expected_message).count();
        let initial_count = count_messages();
        wait_until(|| {
            assert!(!self.has_role(index, "primary"), "member {index} was promoted");
            count_messages() >= initial_count + 2
        });
    }
}

impl Drop for Stack {
    fn drop(&mut self) {
        self.kill_members(&MEMBER_INDEXES);
    }
}

/// Returns the campaign's ID. No coordinator or worker remains.
fn run_reference_campaign(farm: &Farm) -> String {
    let _supervisor = farm.start_server(0, &["up", "--workers=1"]);
    let output = farm.run_campaign(&REFERENCE_OPTIONS);
    let id = regex::Regex::new(r"/campaigns/(\d+)").unwrap().captures(&output.stderr).unwrap()[1].to_owned();
    assert_reference_verdicts(output);
    id
}

/// `run_scenario` must leave every member running, and return the result of [`run_reference_campaign`].
fn assert_scenario_loses_no_verdict(run_scenario: impl FnOnce(&Farm, &mut Stack) -> String) {
    run_in_namespaces(|mut farm| {
        let mut stack = Stack::start(&mut farm);
        let campaign_id = run_scenario(&farm, &mut stack);
        assert_no_verdict_is_lost(&farm, &stack, &campaign_id);
    });
}

fn assert_no_verdict_is_lost(farm: &Farm, stack: &Stack, campaign_id: &str) {
    stack.wait_until_redundant();
    // Without a worker, no lost verdict is computed again.
    let _coordinator = farm.start_server(0, &["coordinator"]);
    assert_reference_verdicts(farm.run_relaysim(&["farm", "attach", campaign_id, "--message-format=json"]));
}

#[test]
#[ignore = "needs the replicated stack"]
fn bundles_of_an_outage_survive_the_loss_of_both_members_that_saved_them() {
    run_in_namespaces(|mut farm| {
        let mut stack = Stack::start(&mut farm);
        let supervisor = farm.start_server(0, &["up", "--workers=1"]);
        stack.kill_members(&[2]);
        let verdicts = assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS));
        drop(supervisor);
        let bundle_urls = Vec::from_iter(verdicts.iter().filter_map(|verdict| verdict["bundle"].as_str()));
        assert_eq!(bundle_urls.len(), 4);
        // A killed member keeps its page cache, so the steps below would not show a missing sync.
        let script = r#"psql "$RELAYSIM_LEDGER_URL" -XAt --command 'SHOW fsync' --command 'SHOW full_page_writes'"#;
        let output = run_command(Command::new("sh").args(["-c", script]).envs(farm.variables.clone()));
        assert_eq!(output.assert_exit_code(0).stdout, "on\non\n");

        stack.kill_members(&MEMBER_INDEXES);
        MEMBER_INDEXES.into_iter().for_each(|index| stack.start_member(index));
        stack.wait_until_redundant();
        for index in [1, 0] {
            stack.kill_members(&[index]);
            fs::remove_dir_all(stack.get_member_directory(index)).unwrap();
            stack.start_member(index);
            stack.wait_until_redundant();
        }

        let _coordinator = farm.start_server(0, &["coordinator"]);
        stack.kill_members(&stack.find_members()[..1]);
        for url in bundle_urls {
            // Exit code 4 means that the failover is in progress.
            wait_until(|| farm.run_relaysim(&["replay", url]).exit_code != Some(4));
        }
        farm.assert_failures_replay(&verdicts);
    });
}

#[test]
#[ignore = "needs the replicated stack"]
fn primary_with_a_full_disk_stops_until_space_is_freed() {
    run_in_namespaces(|mut farm| {
        for index in MEMBER_INDEXES {
            let directory = farm.get_path(&format!("member-{index}"));
            run_command(Command::new("mount").args(["--mkdir", "--types=tmpfs", "disk"]).arg(directory))
                .assert_exit_code(0);
        }
        let stack = Stack::start(&mut farm);
        let [full_index, ..] = stack.find_members();
        let set_free_space = |index, size: u64| {
            let directory = stack.get_member_directory(index);
            let statistics = rustix::fs::statvfs(&directory).unwrap();
            let option = format!(
                "--options=remount,size={}",
                (statistics.f_blocks - statistics.f_bfree) * statistics.f_frsize + size
            );
            run_command(Command::new("mount").arg(option).arg(&directory)).assert_exit_code(0);
        };
        set_free_space(full_index, 20 << 20);
        wait_until(|| stack.find_members()[0] != full_index);
        stack.assert_member_waits(full_index, "MiB of free space");
        set_free_space(full_index, 8 << 30);
        stack.wait_until_redundant();

        // Now the full disk has the latest log in a comparison, and only one standby has the verdicts.
        stack.wait_until_current();
        let indexes @ [full_index, current_index, lagging_index] = stack.find_members();
        stack.pause_postgresql(lagging_index);
        let campaign_id = run_reference_campaign(&farm);
        old_disks::exclude_standbys(&stack, indexes);
        write_unconfirmed_log(full_index);
        set_free_space(full_index, 20 << 20);
        wait_until(|| !stack.has_role(full_index, "primary"));
        stack.assert_member_waits(full_index, LOG_COMPARISON_MESSAGE);
        [lagging_index, current_index].into_iter().for_each(|index| _ = stack.signal_member(index, Signal::CONT));
        assert_eq!(stack.find_members()[0], current_index);
        set_free_space(full_index, 8 << 30);
        assert_no_verdict_is_lost(&farm, &stack, &campaign_id);
    });
}
