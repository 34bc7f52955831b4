//! Several coordinators on PostgreSQL.

use super::fixture::{Farm, Process, REFERENCE_OPTIONS, TOKEN, assert_reference_verdicts, wait_until};
use super::servers::{S3Server, execute_sql, start_postgresql};
use crate::fixture::run_command;

use rustix::process::Signal;
use std::fs;
use std::process::Command;

#[test]
#[ignore = "needs PostgreSQL"]
fn primary_without_its_synchronous_standby_reports_no_verdict() {
    let mut farm = Farm::new(1);
    let postgresql = start_postgresql(&mut farm);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let worker = farm.start_worker("a", "");
    farm.run_campaign(&["--seeds=1"]).assert_passed(1);
    drop(worker);
    let campaign = farm.list_campaigns().remove(0);
    let (id, bundle_key) = (&campaign["id"], campaign["canary_bundle_key"].as_str().unwrap());
    farm.send_request(TOKEN, &format!("GET /bundles/{bundle_key}"), &["--output", "canary.bundle"]);
    // A replaced primary has no standby. It can lack a campaign, or have another one with the same ID.
    let expected_statuses = [
        (format!("GET /api/campaigns/{id}/verdicts"), 200),
        (format!("GET /api/campaigns/{id}"), 200),
        (format!("GET /campaigns/{id}"), 200),
        (format!("GET /api/specs/{id}"), 200),
        ("GET /api/campaigns/999999999".into(), 404),
        ("POST /api/exchange".into(), 200),
        (format!("PUT /bundles/{bundle_key}"), 200),
        ("GET /bundles/provisional/1/1-1".into(), 404),
    ];
    let body = super::fixture::format_exchange(false);
    let get_body = |request_line: &str| if request_line.starts_with("PUT") { "@canary.bundle" } else { &body };
    let send_request = |request_line: &str| farm.send_request(TOKEN, request_line, &["--json", get_body(request_line)]);
    let restart_with_standby = |name: &str| {
        execute_sql(&postgresql, &format!("ALTER SYSTEM SET synchronous_standby_names = '{name}'"));
        postgresql.abort_server();
        postgresql.start_server();
    };

    restart_with_standby("absent");
    // PostgreSQL reports success for a commit whose wait is cancelled.
    let script = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' \\watch 0.1";
    fs::write(farm.get_path("cancel.sql"), script).unwrap();
    let canceller = Process::spawn(
        Command::new("psql").args([&postgresql.format_url(), "--file"]).arg(farm.get_path("cancel.sql")),
    );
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
            let (status, body) =
                farm.send_request(TOKEN, request_line, &["--json", get_body(request_line), "--max-time", "1"]);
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
#[ignore = "needs PostgreSQL"]
fn coordinator_refuses_a_ledger_that_lost_confirmed_commits() {
    let mut farm = Farm::new(1);
    let postgresql = start_postgresql(&mut farm);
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
        body.contains("the ledger lacks the commit that was confirmed as revision")
    });

    restart_after_script("mv data old-data && mv new-data data");
    farm.run_relaysim(&["farm", "attach", &id, "--message-format=json"]).assert_passed(1);
}

#[test]
#[ignore = "needs PostgreSQL, SeaweedFS"]
fn campaign_survives_the_loss_of_coordinators_and_outages_of_ledger_and_store() {
    let mut farm = Farm::new(3);
    let (postgresql, s3_server) = (start_postgresql(&mut farm), S3Server::new(&mut farm));
    // This socket accepts connections and never answers, like a paused server.
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_address = silent_listener.local_addr().unwrap();
    farm.variables.extend([
        ("RELAYSIM_LEDGER_URL", format!("postgres://test@{silent_address},127.0.0.1:{}/postgres", postgresql.port)),
        ("RELAYSIM_STORE_URL", format!("http://{silent_address}/bucket/farm,{}/farm", s3_server.bucket_url)),
    ]);
    let s3_process = s3_server.start_process();
    let coordinators = [0, 1, 2].map(|index| farm.start_server(index, &["coordinator", "--lease-duration=10s"]));
    wait_until(|| farm.send_request(TOKEN, "GET /health", &[]).0 == 200);
    let statement = "while [ -e barrier-$seed ]; do touch reached-$seed; sleep 0.1; done";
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

    drop((s3_process, silent_listener));
    release_seed(150);
    coordinators[2].wait_for_text("cannot save");
    assert_eq!(farm.send_request(TOKEN, "GET /health", &[]).0, 503);
    assert!(!client.read_output()[0].contains("150 is unlucky"));
    let _s3_process = s3_server.start_process();
    farm.assert_failures_replay(&assert_reference_verdicts(client.wait_for_exit()));

    assert!(s3_server.has_objects("farm/failures/"));
    farm.run_relaysim(&["farm", "prune", "--older-than=0s", "--include-failures"]).assert_exit_code(0);
    for directory in ["failures", "builds"] {
        assert!(!s3_server.has_objects(&format!("farm/{directory}/")), "{directory}");
    }
}
