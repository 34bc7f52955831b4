//! Several coordinators on PostgreSQL and MinIO.

use super::fixture::{Farm, Process, REFERENCE_OPTIONS, TOKEN, assert_reference_verdicts, wait_until};
use super::postgresql::{PostgresqlServer, find_free_port};
use crate::fixture::{get_repository_root, run_command};
use relaysim_farm::protocol::ExchangeRequest;
use rustix::process::Signal;
use std::fs;
use std::process::Command;

/// Returns PATH with the directory in which `cargo xtask test` installs a missing MinIO.
pub fn format_search_path() -> String {
    format!("{}:{}/target/test-tools/bin", std::env::var("PATH").unwrap(), get_repository_root().display())
}

pub fn start_minio(farm: &Farm, address: &str) -> Process {
    let mut command = Command::new("minio");
    command.env("PATH", format_search_path());
    command.args(["server", "--certs-dir=certificates", "--address", address, "objects"]).current_dir(&farm.directory);
    command.envs([("MINIO_ROOT_USER", "test"), ("MINIO_ROOT_PASSWORD", TOKEN)]);
    Process::spawn(command.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]))
}

/// Starts PostgreSQL, and returns it with the address for [`start_minio`].
pub fn configure_servers(farm: &mut Farm) -> (PostgresqlServer, String) {
    let (postgresql, minio_address) = (PostgresqlServer::new(), format!("127.0.0.1:{}", find_free_port()));
    farm.variables.extend([
        ("RELAYSIM_LEDGER_URL", postgresql.format_url()),
        ("RELAYSIM_STORE_URL", format!("http://{minio_address}/bucket")),
        ("AWS_ACCESS_KEY_ID", "test".into()),
        ("AWS_SECRET_ACCESS_KEY", TOKEN.into()),
    ]);
    fs::create_dir_all(farm.get_path("objects/bucket")).unwrap();
    (postgresql, minio_address)
}

#[test]
fn primary_without_its_synchronous_standby_reports_no_verdict() {
    let mut farm = Farm::new(1);
    let (postgresql, minio_address) = configure_servers(&mut farm);
    let _minio = start_minio(&farm, &minio_address);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let worker = farm.start_worker("a", "");
    farm.run_campaign(&["--seeds=1"]).assert_passed(1);
    drop(worker);
    let id = &farm.list_campaigns()[0]["id"];
    // A replaced primary has no standby. It can lack a campaign, or have another one with the same ID.
    let expected_statuses = [
        (format!("GET /api/campaigns/{id}/verdicts"), 200),
        (format!("GET /api/campaigns/{id}"), 200),
        (format!("GET /campaigns/{id}"), 200),
        (format!("GET /api/specs/{id}"), 200),
        ("GET /api/campaigns/999999999".into(), 404),
        ("POST /api/exchange".into(), 200),
    ];
    let body = serde_json::to_string(&ExchangeRequest { worker: "a".into(), ..Default::default() }).unwrap();
    let send_request = |request_line: &str| farm.send_request(TOKEN, request_line, &["--json", &body]);
    let create_psql_command = || {
        let mut command = Command::new("psql");
        command.arg(postgresql.format_url());
        command
    };
    let restart_with_standby = |name: &str| {
        let option = format!("--command=ALTER SYSTEM SET synchronous_standby_names = '{name}'");
        run_command(create_psql_command().arg(option)).assert_exit_code(0);
        postgresql.abort_server();
        postgresql.start_server();
    };

    restart_with_standby("absent");
    // PostgreSQL reports success for a commit whose wait is cancelled.
    let script = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' \\watch 0.1";
    fs::write(farm.get_path("cancel.sql"), script).unwrap();
    let canceller = Process::spawn(create_psql_command().arg("--file").arg(farm.get_path("cancel.sql")));
    for (request_line, _) in &expected_statuses {
        wait_until(|| {
            let (status, body) = send_request(request_line);
            assert_eq!(status, 503, "{request_line}: {body}");
            body.contains("canceling wait for synchronous replication")
        });
    }
    drop(canceller);
    // Without a cancellation, the coordinator must keep waiting for the standby.
    for (request_line, _) in &expected_statuses {
        wait_until(|| {
            let (status, body) = farm.send_request(TOKEN, request_line, &["--json", &body, "--max-time", "1"]);
            assert!(matches!(status, 0 | 503), "{request_line}: {status} {body}");
            status == 0
        });
    }
    restart_with_standby("");
    wait_until(|| expected_statuses.iter().all(|(request_line, expected)| send_request(request_line).0 == *expected));
    let metrics = send_request("GET /metrics").1;
    let error_count = metrics.lines().find_map(|line| line.strip_prefix("relaysim_exchange_errors_total "));
    assert_ne!(error_count.unwrap(), "0");
}

#[test]
fn coordinator_refuses_a_ledger_that_lost_confirmed_commits() {
    let mut farm = Farm::new(1);
    let (postgresql, minio_address) = configure_servers(&mut farm);
    let _minio = start_minio(&farm, &minio_address);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let restart_after_script = |script: &str| {
        postgresql.abort_server();
        run_command(Command::new("sh").args(["-c", script]).current_dir(&postgresql.directory)).assert_exit_code(0);
        postgresql.start_server();
    };
    restart_after_script("cp --archive data old-data");
    let worker = farm.start_worker("a", "");
    farm.run_campaign(&["--seeds=1"]).assert_passed(1);
    drop(worker);
    let id = farm.list_campaigns()[0]["id"].to_string();

    restart_after_script("mv data new-data && mv old-data data");
    wait_until(|| {
        let (status, body) = farm.send_request(TOKEN, &format!("GET /api/campaigns/{id}"), &[]);
        assert_eq!(status, 503, "{body}");
        body.contains("the ledger has revision 0, but revision")
    });

    restart_after_script("mv data old-data && mv new-data data");
    farm.run_relaysim(&["farm", "attach", &id, "--message-format=json"]).assert_passed(1);
}

#[test]
fn campaign_survives_the_loss_of_coordinators_and_outages_of_ledger_and_store() {
    let mut farm = Farm::new(3);
    let (postgresql, minio_address) = configure_servers(&mut farm);
    // This socket accepts connections and never answers, like a paused server.
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_address = silent_listener.local_addr().unwrap();
    farm.variables.extend([
        ("RELAYSIM_LEDGER_URL", format!("postgres://test@{silent_address},127.0.0.1:{}/postgres", postgresql.port)),
        ("RELAYSIM_STORE_URL", format!("http://{silent_address}/bucket/farm,http://{minio_address}/bucket/farm")),
    ]);
    let minio = start_minio(&farm, &minio_address);
    let coordinators = [0, 1, 2].map(|index| farm.start_server(index, &["coordinator", "--lease-duration=10s"]));
    wait_until(|| farm.send_request(TOKEN, "GET /health", &[]).0 == 200);
    let statement = "while [ -e barrier-$seed ]; do touch reached-$seed; sleep 0.1; done";
    // Two barriers can block two jobs of a worker. Without a third, a rerun that it has prefetched would never start.
    farm.job_count = 3;
    let _workers = ["a", "b", "c", "d"].map(|name| farm.start_worker(name, statement));
    for seed in [50, 100, 150] {
        fs::write(farm.get_path(&format!("barrier-{seed}")), "").unwrap();
    }
    let release_seed = |seed: u64| fs::remove_file(farm.get_path(&format!("barrier-{seed}"))).unwrap();
    let client = farm.start_campaign(&REFERENCE_OPTIONS);

    wait_until(|| farm.get_path("reached-50").exists());
    coordinators[..2].iter().for_each(|coordinator| coordinator.send_signal(Signal::KILL));
    release_seed(50);
    client.wait_for_text("50 is unlucky");

    postgresql.abort_server();
    release_seed(100);
    coordinators[2].wait_for_text("cannot commit");
    postgresql.start_server();
    client.wait_for_text("100 is unlucky");

    drop((minio, silent_listener));
    release_seed(150);
    coordinators[2].wait_for_text("cannot save");
    assert_eq!(farm.send_request(TOKEN, "GET /health", &[]).0, 503);
    assert!(!client.read_output()[0].contains("150 is unlucky"));
    let _minio = start_minio(&farm, &minio_address);
    farm.assert_failures_replay(&assert_reference_verdicts(client.wait_for_exit()));

    assert!(farm.get_path("objects/bucket/farm/failures").exists());
    farm.run_relaysim(&["farm", "prune", "--older-than=0s", "--include-failures"]).assert_exit_code(0);
    for directory in ["failures", "builds"] {
        assert!(!farm.get_path("objects/bucket/farm").join(directory).exists(), "{directory}");
    }
}
