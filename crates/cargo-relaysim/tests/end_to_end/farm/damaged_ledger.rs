//! A ledger that is replaced, rolled back or damaged while the farm runs.

use super::fixture::{Farm, Process, REFERENCE_OPTIONS, TOKEN, assert_reference_verdicts, wait_until};
use super::postgresql::PostgresqlServer;
use super::servers::{execute_sql, start_postgresql};
use crate::fixture::run_command;
use relaysim_campaign::Ledger;

use std::process::Command;

const BACKUP_SCRIPT: &str = "pg_dump --format custom --file farm.dump $0";
const RESTORE_SCRIPT: &str = "pg_restore --clean --if-exists --single-transaction --dbname $0 farm.dump";

/// `$0` is the URL of the database.
fn run_script(postgresql: &PostgresqlServer, script: &str) {
    let mut command = Command::new("sh");
    command.args(["-c", script, &postgresql.format_url()]).current_dir(&postgresql.directory);
    run_command(&mut command).assert_exit_code(0);
}

#[test]
fn client_does_not_report_another_campaign_with_its_id() {
    let mut farm = Farm::new(2);
    let coordinators = ["a", "b"]
        .into_iter()
        .enumerate()
        .map(|(index, name)| farm.start_server(index, &["coordinator", "--data-directory", name]));
    let mut coordinators = Vec::from_iter(coordinators);
    let client = farm.start_campaign(&REFERENCE_OPTIONS);
    client.wait_for_text("/campaigns/3");
    farm.addresses.remove(0);
    let other_client = farm.start_campaign(&REFERENCE_OPTIONS[..1]);
    other_client.wait_for_text("/campaigns/3");
    let _worker = farm.start_worker("a", "");
    other_client.wait_for_exit().assert_passed(200);

    drop(coordinators.remove(0));
    assert_eq!(
        client.wait_for_exit().assert_exit_code(4).assert_contains("now belongs to another campaign").stdout,
        ""
    );
}

#[test]
fn client_exits_with_4_after_a_rollback_and_its_command_resumes() {
    let farm = Farm::new(1);
    let coordinator = farm.start_server(0, &["coordinator"]);
    let client = farm.start_campaign(&REFERENCE_OPTIONS);
    client.wait_for_text("Running");
    run_command(Command::new("cp").args(["-r", ".relaysim-farm", "backup"]).current_dir(&farm.directory))
        .assert_exit_code(0);
    let _worker = farm.start_worker("a", "while [ $seed = 100 ] && [ ! -e is-restored ]; do sleep 0.05; done");
    client.wait_for_text("trace_hash");
    drop(coordinator);
    let _coordinator = farm.start_server(0, &["coordinator", "--data-directory=backup"]);
    std::fs::write(farm.get_path("is-restored"), "").unwrap();
    client.wait_for_exit().assert_exit_code(4).assert_contains("rolled back");
    assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS));
}

#[test]
fn coordinator_refuses_a_truncated_ledger() {
    let farm = Farm::new(1);
    drop(farm.start_server(0, &["coordinator"]));
    std::fs::write(farm.get_path(".relaysim-farm/farm.sqlite"), "").unwrap();
    let output = farm.run_relaysim(&["farm", "coordinator", "--listen", &farm.addresses[0]]);
    output.assert_exit_code(4).assert_contains("farm.sqlite is empty");
}

#[test]
fn coordinator_refuses_a_damaged_write_ahead_log_until_the_loss_is_accepted() {
    let farm = Farm::new(1);
    let log_path = farm.get_path(".relaysim-farm/farm.sqlite-wal");
    let coordinator = farm.start_server(0, &["coordinator"]);
    let worker = farm.start_worker("a", "");
    let log_size = log_path.metadata().unwrap().len() as usize;
    farm.run_campaign(&["--seeds=1"]).assert_passed(1);
    drop((coordinator, worker));
    let mut log = std::fs::read(&log_path).unwrap();
    log[log_size + 100] ^= 1;
    std::fs::write(log_path, log).unwrap();
    for _ in 0..2 {
        let process = Process::spawn(&mut farm.create_command(&["farm", "coordinator", "--listen=127.0.0.1:0"]));
        wait_until(|| {
            let output = process.read_output().concat();
            assert!(!output.contains("Listening on"), "{output}");
            output.contains("was confirmed")
        });
        process.wait_for_exit().assert_exit_code(4).assert_contains("farm.sqlite-revision");
    }
    std::fs::remove_file(farm.get_path(".relaysim-farm/farm.sqlite-revision")).unwrap();
    let _coordinator = farm.start_server(0, &["coordinator"]);
    assert!(farm.list_campaigns().is_empty());
}

#[test]
#[ignore = "needs PostgreSQL"]
fn logical_restore_is_refused_until_the_coordinators_restart() {
    let mut farm = Farm::new(4);
    let postgresql = start_postgresql(&mut farm);
    let coordinators = [0, 1, 2, 3].map(|index| farm.start_server(index, &["coordinator"]));
    let worker = farm.start_worker("a", "");
    let verdicts = assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS));
    run_script(&postgresql, BACKUP_SCRIPT);
    farm.run_campaign(&["--seeds=1"]).assert_passed(1);
    drop(worker);

    // An error ends a coordinator's connections, so each kind of request goes to another one.
    let body = super::fixture::format_exchange(false);
    let mut assert_statuses = |expected_status| {
        for request_line in ["GET /api/campaigns", "GET /health", "POST /api/exchange", "GET /api/workers"] {
            let (status, response) = farm.send_request(TOKEN, request_line, &["--json", &body]);
            assert_eq!(status, expected_status, "{request_line}: {response}");
            farm.addresses.rotate_left(1);
        }
    };
    assert_statuses(200);
    run_script(&postgresql, RESTORE_SCRIPT);
    assert_statuses(503);

    drop(coordinators);
    let _coordinators = [0, 1, 2, 3].map(|index| farm.start_server(index, &["coordinator"]));
    assert_eq!(farm.list_campaigns().len(), 1);
    farm.assert_failures_replay(&verdicts);
}

#[test]
fn ledger_file_is_complete_after_a_clean_stop() {
    let farm = Farm::new(1);
    let supervisor = farm.start_server(0, &["up", "--workers=1"]);
    farm.run_campaign(&["--seeds=1"]).assert_passed(1);
    let expected = farm.list_campaigns();
    // SQLite itself merges the log if the last connection happens to close before the process exits.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _reader = runtime.block_on(Ledger::open_sqlite(&farm.get_path(".relaysim-farm/farm.sqlite"))).unwrap();
    supervisor.send_signal(rustix::process::Signal::TERM);
    supervisor.wait_for_exit().assert_exit_code(0);
    std::fs::create_dir(farm.get_path("backup")).unwrap();
    std::fs::copy(farm.get_path(".relaysim-farm/farm.sqlite"), farm.get_path("backup/farm.sqlite")).unwrap();
    let _coordinator = farm.start_server(0, &["coordinator", "--data-directory=backup"]);
    assert_eq!(farm.list_campaigns(), expected);
}

#[test]
fn copy_of_a_stopped_embedded_farm_is_a_complete_backup() {
    let farm = Farm::new(1);
    let processes = (farm.start_server(0, &["coordinator"]), farm.start_worker("a", ""));
    assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS));
    let id = farm.list_campaigns()[0]["id"].to_string();
    drop(processes);
    let script = "cp --archive .relaysim-farm backup && rm --recursive .relaysim-farm";
    run_command(Command::new("sh").args(["-c", script]).current_dir(&farm.directory)).assert_exit_code(0);
    let _coordinator = farm.start_server(0, &["coordinator", "--data-directory=backup"]);
    let output = farm.run_relaysim(&["farm", "attach", &id, "--message-format=json"]);
    farm.assert_failures_replay(&assert_reference_verdicts(output));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn health_check_fails_after_a_submission_that_finds_the_disk_full() {
    let mut farm = Farm::new(1);
    let postgresql = start_postgresql(&mut farm);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    execute_sql(
        &postgresql,
        "CREATE FUNCTION fail_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END';
         CREATE TRIGGER full_disk BEFORE INSERT ON campaigns EXECUTE FUNCTION fail_write()",
    );
    let _client = farm.start_campaign(&["--seeds=1"]);
    wait_until(|| matches!(farm.send_request(TOKEN, "GET /health", &[]), (503, body) if body.contains("disk_full")));
    execute_sql(&postgresql, "DROP TRIGGER full_disk ON campaigns");
    wait_until(|| farm.send_request(TOKEN, "GET /health", &[]).0 == 200);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn health_check_fails_while_exchanges_do() {
    let mut farm = Farm::new(1);
    let postgresql = start_postgresql(&mut farm);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let execute_sql = |statement| execute_sql(&postgresql, statement);
    let wait_for_health =
        |expected: &str| wait_until(|| farm.send_request(TOKEN, "GET /health", &[]).1.contains(expected));
    let worker = farm.start_worker("a", "");
    execute_sql("ALTER TABLE scheduler_log RENAME TO renamed");
    wait_for_health("the last exchange failed");
    execute_sql("ALTER TABLE renamed RENAME TO scheduler_log");
    wait_for_health("ok\n");

    drop(worker);
    execute_sql("ALTER SYSTEM SET default_transaction_read_only = on");
    execute_sql("SELECT pg_reload_conf()");
    wait_for_health("read-only");
}

#[test]
fn coordinator_starts_after_a_first_start_that_could_not_write() {
    let farm = Farm::new(1);
    let journal_path = farm.get_path(".relaysim-farm/farm.sqlite-journal");
    std::fs::create_dir_all(&journal_path).unwrap();
    farm.run_relaysim(&["farm", "coordinator", "--listen=127.0.0.1:0"]).assert_exit_code(4);
    std::fs::remove_dir(journal_path).unwrap();
    assert_eq!(farm.get_path(".relaysim-farm/farm.sqlite").metadata().unwrap().len(), 0);
    farm.start_server(0, &["coordinator"]);
}

#[test]
#[ignore = "needs namespaces"]
fn prune_frees_the_full_disk_of_an_embedded_farm() {
    super::stack::run_in_namespaces(|farm| {
        let directory = farm.get_path(".relaysim-farm");
        let arguments = ["--mkdir", "--types=tmpfs", "--options=size=100m", "disk"];
        run_command(Command::new("mount").args(arguments).arg(&directory)).assert_exit_code(0);
        let _coordinator = farm.start_server(0, &["coordinator"]);
        let worker = farm.start_worker("a", "");
        farm.run_campaign(&["--seeds=1"]).assert_passed(1);
        drop(worker);
        std::fs::write(directory.join("other-data"), vec![0; 100 << 20]).unwrap_err();
        farm.run_relaysim(&["farm", "prune", "--older-than=0s"]).assert_exit_code(0);
        assert!(farm.list_campaigns().is_empty());
    });
}

#[test]
#[ignore = "needs PostgreSQL"]
fn restore_stays_refused_after_another_coordinator_has_written() {
    let mut farm = Farm::new(2);
    let postgresql = start_postgresql(&mut farm);
    let _coordinators = [0, 1].map(|index| farm.start_server(index, &["coordinator"]));
    // Unlike an idle poll, this request always writes.
    let body = super::fixture::format_exchange(true);
    let mut exchange_at_next_coordinator = || {
        farm.addresses.rotate_left(1);
        farm.send_request(TOKEN, "POST /api/exchange", &["--json", &body]).0
    };
    run_script(&postgresql, BACKUP_SCRIPT);
    assert_eq!(exchange_at_next_coordinator(), 200);
    run_script(&postgresql, RESTORE_SCRIPT);
    assert_eq!([(); 2].map(|()| exchange_at_next_coordinator()), [200, 503]);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn missing_verdict_is_reported_only_by_a_primary_that_can_commit() {
    let mut farm = Farm::new(1);
    let postgresql = start_postgresql(&mut farm);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    farm.start_campaign(&["--seeds=1"]).wait_for_text("Running");
    let request_line = format!("GET /api/campaigns/{}/verdicts?checksum=1", farm.list_campaigns()[0]["id"]);
    assert_eq!(farm.send_request(TOKEN, &request_line, &[]).0, 409);
    // A primary that was replaced has lost its standbys too.
    execute_sql(&postgresql, "ALTER SYSTEM SET synchronous_standby_names = 'absent'");
    postgresql.abort_server();
    postgresql.start_server();
    assert_eq!(farm.send_request(TOKEN, &request_line, &[]).0, 503);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn write_of_an_earlier_release_is_no_lost_commit() {
    let mut farm = Farm::new(1);
    let postgresql = start_postgresql(&mut farm);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    farm.run_relaysim(&["farm", "prune", "--older-than=0s"]).assert_exit_code(0);
    execute_sql(&postgresql, "UPDATE ledger SET revision = revision + 1");
    assert_eq!([(); 2].map(|()| farm.send_request(TOKEN, "GET /api/campaigns", &[]).0), [200; 2]);
}
