//! Builds and bundles in PostgreSQL and in S3.

use super::fixture::{Farm, REFERENCE_OPTIONS, TOKEN, assert_reference_verdicts};
use super::postgresql::find_free_port;
use super::servers::{ACCESS_KEY_ID, S3Server, execute_sql, start_nginx, start_postgresql};
use serde_json::Value;
use std::fs;

fn get_bundle_key(verdict: &Value) -> &str {
    verdict["bundle"].as_str().unwrap().split_once("/bundles/").unwrap().1
}

#[test]
#[ignore = "needs PostgreSQL"]
fn ledger_keeps_a_build_of_several_chunks_and_detects_damage() {
    let mut farm = Farm::new(1);
    let postgresql = start_postgresql(&mut farm);
    let mut padding = vec![0; 9 << 20];
    fastrand::fill(&mut padding);
    let build = [fs::read(&farm.executable_path).unwrap(), padding].concat();
    let padded_path = farm.get_path("padded-build");
    fs::copy(std::mem::replace(&mut farm.executable_path, padded_path), &farm.executable_path).unwrap();
    fs::write(&farm.executable_path, build).unwrap();
    let supervisor = farm.start_server(0, &["up", "--workers=2"]);
    let verdicts = assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS));
    farm.assert_failures_replay(&verdicts);
    assert_eq!(execute_sql(&postgresql, "SELECT MAX(chunk_count) > 2 FROM object_chunks"), "t");

    supervisor.send_signal(rustix::process::Signal::TERM);
    supervisor.wait_for_exit();
    let _coordinator = farm.start_server(0, &["coordinator"]);
    for (prefix, expected) in [("builds", "the stored build"), ("failures", "the stored bundle")] {
        fs::remove_dir_all(farm.get_path("relaysim")).unwrap();
        let assignment = "bytes = set_byte(bytes, 99, get_byte(bytes, 99) # 1)";
        execute_sql(&postgresql, &format!("UPDATE object_chunks SET {assignment} WHERE prefix LIKE '{prefix}/%'"));
        let output = farm.run_relaysim(&["replay", verdicts[0]["bundle"].as_str().unwrap()]);
        output.assert_exit_code(4).assert_contains(expected).assert_contains("is damaged");
    }

    farm.run_relaysim(&["farm", "prune", "--older-than=0s", "--include-failures"]).assert_exit_code(0);
    assert_eq!(execute_sql(&postgresql, "SELECT COUNT(*) FROM object_chunks"), "0");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn ledger_that_lost_a_confirmed_bundle_accepts_no_verdict_for_it() {
    let mut farm = Farm::new(1);
    let postgresql = start_postgresql(&mut farm);
    let _supervisor = farm.start_server(0, &["up", "--workers=2"]);
    execute_sql(
        &postgresql,
        "CREATE FUNCTION discard_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
         CREATE TRIGGER lose_bundle BEFORE INSERT ON object_chunks FOR EACH ROW
         WHEN (new.name LIKE 'periodic-50-%') EXECUTE FUNCTION discard_row()",
    );
    let output = farm.run_campaign(&REFERENCE_OPTIONS).assert_exit_code(4).assert_contains("has lost the saved bundle");
    assert!(output.parse_verdicts().iter().all(|verdict| verdict["seed"] != 50));
    execute_sql(&postgresql, "DROP TRIGGER lose_bundle ON object_chunks");
    farm.assert_failures_replay(&assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS)));
}

#[test]
#[ignore = "needs PostgreSQL, SeaweedFS"]
fn copied_store_replays_without_its_bucket() {
    let mut farm = Farm::new(1);
    let (postgresql, s3_server) = (start_postgresql(&mut farm), S3Server::new(&mut farm));
    let s3_process = s3_server.start_process();
    // Nothing listens at this address, so the campaign ends only if the URL of the store has precedence.
    farm.variables.push(("AWS_ENDPOINT_URL_S3", format!("http://127.0.0.1:{}", find_free_port())));
    let processes = (farm.start_server(0, &["coordinator"]), farm.start_worker("a", ""));
    let verdicts = assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS));
    let [damaged_key, missing_key] = [0, 50].map(|seed| get_bundle_key(&verdicts[seed]));
    for key in [damaged_key, missing_key] {
        farm.send_request(TOKEN, &format!("GET /bundles/{key}"), &["--create-dirs", "--output", key]);
    }
    drop(processes);

    execute_sql(&postgresql, "CREATE DATABASE other");
    let other_option = format!("--ledger-url={}?dbname=other", postgresql.format_url());
    for expected in ["has no ledger", "belongs to another farm"] {
        farm.run_relaysim(&["farm", "copy-store", &other_option]).assert_exit_code(2).assert_contains(expected);
        farm.start_server(0, &["coordinator", &other_option]);
    }

    s3_server.send_request("PUT", &format!("/{damaged_key}"), "text").assert_exit_code(0);
    s3_server.send_request("DELETE", &format!("/{missing_key}"), "").assert_exit_code(0);
    (farm.run_relaysim(&["farm", "copy-store"]).assert_exit_code(4))
        .assert_contains(&format!("{damaged_key} is damaged"))
        .assert_contains(&format!("{missing_key} is missing"))
        .assert_contains("Copied and verified: 4; already in the ledger: 0; missing or damaged: 2");
    for key in [damaged_key, missing_key] {
        s3_server.send_request("PUT", &format!("/{key}"), &format!("@{}", farm.get_path(key).display()));
    }
    let output = farm.run_relaysim(&["farm", "copy-store"]).assert_exit_code(0);
    output.assert_contains("Copied and verified: 2; already in the ledger: 4; missing or damaged: 0");

    drop(s3_process);
    farm.variables.retain(|(name, _)| *name != "RELAYSIM_STORE_URL");
    let _coordinator = farm.start_server(0, &["coordinator"]);
    farm.assert_failures_replay(&verdicts);
    assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS));
}

/// [`Farm::create_command`] clears the environment, so a coordinator knows no credential service but the mock.
#[test]
#[ignore = "needs nginx, PostgreSQL, SeaweedFS"]
fn role_credentials_come_only_from_a_configured_service() {
    let mut farm = Farm::new(1);
    let (_postgresql, s3_server) = (start_postgresql(&mut farm), S3Server::new(&mut farm));
    let _s3_process = s3_server.start_process();
    let address = format!("127.0.0.1:{}", find_free_port());
    let credentials = serde_json::json!({
        "AccessKeyId": ACCESS_KEY_ID, "SecretAccessKey": TOKEN, "Token": "", "Expiration": "2100-01-01T00:00:00Z"
    });
    let directives = format!(
        "; location = /latest/api/token {{ return 200 session; }}
         location = /latest/meta-data/iam/security-credentials/ {{ return 200 role; }}
         location = /wrong {{ return 200 '{}'; }} location ~ /role$ {{ return 200 '{credentials}'; }}",
        credentials.to_string().replace(TOKEN, "wrong")
    );
    let _mock = start_nginx(&farm, &address, &directives);
    fs::write(farm.get_path("pod-token"), "token").unwrap();
    farm.variables.retain(|(name, _)| !name.starts_with("AWS_"));
    farm.variables.push(("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "pod-token".into()));
    for (name, path, expected_status) in [
        ("AWS_EC2_METADATA_SERVICE_ENDPOINT", "/", 200),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", "/role", 200),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", "/wrong", 503),
    ] {
        farm.variables.push((name, format!("http://{address}{path}")));
        let _coordinator = farm.start_server(0, &["coordinator"]);
        let (status, body) = farm.send_request(TOKEN, "GET /health", &[]);
        assert_eq!(status, expected_status, "{name}: {body}");
        farm.variables.pop();
    }
    // Credentials are fetched only for a request to the store, and this sends none.
    farm.run_relaysim(&["farm", "coordinator", "--listen=127.0.0.1:0"])
        .assert_exit_code(2)
        .assert_contains("an S3 store needs");
}

#[test]
#[ignore = "needs PostgreSQL, SeaweedFS"]
fn store_at_an_http_endpoint_is_copied_after_an_interrupted_prune() {
    let mut farm = Farm::new(1);
    let (_postgresql, s3_server) = (start_postgresql(&mut farm), S3Server::new(&mut farm));
    let _s3_process = s3_server.start_process();
    let endpoint = s3_server.bucket_url.strip_suffix("/bucket").unwrap();
    farm.variables.extend([("RELAYSIM_STORE_URL", "s3://bucket".into()), ("AWS_ENDPOINT_URL", endpoint.into())]);
    let _processes = (farm.start_server(0, &["coordinator"]), farm.start_worker("a", ""));
    let (_, body) = farm.send_request(TOKEN, "GET /health", &[]);
    assert!(!body.contains("builder error"), "{body}");
    let verdicts = assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS));
    let policy = serde_json::to_string(&relaysim_campaign::RetentionPolicy::default()).unwrap();
    super::fixture::wait_until(|| {
        farm.send_request(TOKEN, "POST /api/prune", &["--json", &policy]);
        farm.list_campaigns().is_empty()
    });
    s3_server.send_request("DELETE", &format!("/{}", get_bundle_key(&verdicts[0])), "").assert_exit_code(0);
    farm.run_relaysim(&["farm", "copy-store"]).assert_exit_code(0);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn build_that_takes_longer_to_read_than_a_request_waits_reaches_the_worker() {
    let mut farm = Farm::new(1);
    let postgresql = start_postgresql(&mut farm);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let client = farm.start_campaign(&["--seeds=7"]);
    client.wait_for_text("Running");
    // The build gets at least seven chunks, and reading each takes 5 s.
    execute_sql(
        &postgresql,
        "INSERT INTO object_chunks SELECT prefix, name, generate_series(chunk_count, chunk_count + 5), chunk_count, ''
             FROM object_chunks WHERE prefix LIKE 'builds/%' AND chunk_index = 0;
         UPDATE object_chunks SET chunk_count = chunk_count + 6 WHERE prefix LIKE 'builds/%';
         ALTER TABLE object_chunks RENAME TO stored_chunks;
         CREATE FUNCTION delay_read(prefix TEXT) RETURNS BOOLEAN LANGUAGE plpgsql COST 10000
             AS 'BEGIN PERFORM pg_sleep(5) WHERE prefix LIKE ''builds/%''; RETURN TRUE; END';
         CREATE VIEW object_chunks AS SELECT * FROM stored_chunks WHERE delay_read(prefix)",
    );
    let (_worker, repeated_client) = (farm.start_worker("a", ""), farm.start_campaign(&["--seeds=7"]));
    client.wait_for_exit().assert_passed(1);
    repeated_client.wait_for_exit().assert_passed(1);
}

#[test]
#[ignore = "needs PostgreSQL, SeaweedFS"]
fn bucket_keeps_the_provisional_bundles_of_failures_only() {
    let mut farm = Farm::new(1);
    let (_postgresql, s3_server) = (start_postgresql(&mut farm), S3Server::new(&mut farm));
    let _processes = (s3_server.start_process(), farm.start_server(0, &["coordinator"]));
    // Only a failure that follows another execution has a provisional bundle.
    let _worker = farm.start_worker("a", "[ $seed != 50 ] || mkdir was-executed || mode=fail");
    let [failure_prefix, pass_prefix] = [("--seeds=50", 3), ("--seeds=51", 0)].map(|(option, exit_code)| {
        farm.run_campaign(&[option, "--verify=all", "--parameter=mode=pass"]).assert_exit_code(exit_code);
        format!("provisional/{}/", farm.list_campaigns()[0]["id"])
    });
    super::fixture::wait_until(|| !s3_server.has_objects(&pass_prefix));
    assert!(s3_server.has_objects(&failure_prefix));
}
