//! The connection to PostgreSQL: TLS, encodings, privileges, limits and PgBouncer.

use super::fixture::{Farm, Process, REFERENCE_OPTIONS, TOKEN, assert_reference_verdicts, wait_until};
use super::postgresql::{PostgresqlServer, find_free_port};
use super::servers::{create_certificate, enable_postgresql_tls, execute_sql};
use std::fs;
use std::net::TcpStream;
use std::process::Command;

#[track_caller]
fn assert_url_is_refused(farm: &Farm, url: &str, expected_exit_code: i32, expected_text: &str) {
    let output = farm.run_relaysim(&["farm", "coordinator", "--listen=127.0.0.1:0", "--ledger-url", url]);
    let stderr = output.assert_exit_code(expected_exit_code).stderr;
    assert_eq!(stderr.matches(expected_text).count(), 1, "{url}: {stderr}");
}

#[test]
#[ignore = "needs openssl, PostgreSQL"]
fn tls_requirements_are_enforced_or_refused() {
    let (mut farm, postgresql) = (Farm::new(1), PostgresqlServer::new());
    let format_url = |query: &str| format!("{}?{query}", postgresql.format_url());
    assert_url_is_refused(&farm, &format_url("ssl=true"), 2, "is not supported");
    assert_url_is_refused(&farm, &format_url("sslrootcert=system"), 4, "server does not support TLS");

    enable_postgresql_tls(&farm, &postgresql);
    create_certificate(&farm, "other");
    for query in ["sslmode=require&sslrootcert=other.pem", "sslrootcert=system", "sslmode=verify-full"] {
        assert_url_is_refused(&farm, &format_url(query), 4, "invalid peer certificate");
    }
    farm.start_server(0, &["coordinator", "--ledger-url", &format_url("sslmode=require&sslrootcert=ledger.pem")]);
    farm.variables.push(("SSL_CERT_FILE", "ledger.pem".into()));
    farm.start_server(0, &["coordinator", "--ledger-url", &format_url("sslrootcert=system")]);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn unusable_database_is_refused_with_the_cause() {
    let (farm, postgresql) = (Farm::new(1), PostgresqlServer::new());
    execute_sql(&postgresql, "CREATE DATABASE latin ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0");
    execute_sql(&postgresql, "CREATE ROLE reader LOGIN; REVOKE CREATE ON SCHEMA public FROM public");
    let address = format!("127.0.0.1:{}", postgresql.port);
    assert_url_is_refused(&farm, &format!("postgres://test@{address}/latin"), 4, "encoding LATIN1, expected UTF8");
    assert_url_is_refused(&farm, &format!("postgres://reader@{address}/postgres"), 4, "permission denied for schema");
}

fn start_pgbouncer(postgresql: &PostgresqlServer, port: u16) -> Process {
    let configuration = format!(
        "[databases]\npostgres = host=127.0.0.1 port={} user=test\n[pgbouncer]\nlisten_addr = 127.0.0.1\n\
             listen_port = {port}\nunix_socket_dir =\nauth_type = any\n",
        postgresql.port
    );
    let path = postgresql.directory.path().join("pgbouncer.ini");
    fs::write(&path, configuration).unwrap();
    let user_option = rustix::process::geteuid().is_root().then_some("--user=nobody");
    let process = Process::spawn(Command::new("pgbouncer").args(user_option).arg(path));
    wait_until(|| TcpStream::connect(("127.0.0.1", port)).is_ok());
    process
}

#[test]
#[ignore = "needs PgBouncer, PostgreSQL"]
fn four_coordinators_work_with_the_default_settings_of_pgbouncer() {
    let (mut farm, postgresql, port) = (Farm::new(4).with_diagnosis(), PostgresqlServer::new(), find_free_port());
    let url = format!("postgres://test@127.0.0.1:{port}/postgres");
    let _pgbouncer = start_pgbouncer(&postgresql, port);
    farm.variables.push(("RELAYSIM_LEDGER_URL", url));
    let _coordinators = [0, 1, 2, 3].map(|index| farm.start_server(index, &["coordinator"]));
    for _ in 0..farm.addresses.len() {
        farm.addresses.rotate_left(1);
        std::thread::scope(|scope| {
            for _ in 0..30 {
                scope.spawn(|| assert_eq!(farm.send_request(TOKEN, "GET /api/campaigns", &[]).0, 200));
            }
        });
    }
    let _worker = farm.start_worker("a", "");
    assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn outage_of_the_synchronous_standbys_leaks_no_connection() {
    let (farm, postgresql) = (Farm::new(1), PostgresqlServer::new());
    let _coordinator = farm.start_server(0, &["coordinator", "--ledger-url", &postgresql.format_url()]);
    execute_sql(&postgresql, "ALTER SYSTEM SET synchronous_standby_names = 'absent'");
    postgresql.abort_server();
    postgresql.start_server();
    let send_request = || farm.send_request(TOKEN, "GET /api/campaigns", &[]);
    wait_until(|| send_request().1.contains("the ledger did not respond"));
    for _ in 0..2 {
        assert_eq!(send_request().0, 503);
    }
    let statement =
        "DO $$ BEGIN ASSERT (SELECT COUNT(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep') = 1; END $$";
    execute_sql(&postgresql, statement);
    execute_sql(&postgresql, "ALTER SYSTEM RESET synchronous_standby_names");
    execute_sql(&postgresql, "SELECT pg_reload_conf()");
    wait_until(|| send_request().0 == 200);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn dead_primary_is_noticed_before_the_operation_timeout() {
    let (farm, postgresql) = (Farm::new(1), PostgresqlServer::new());
    let _coordinator = farm.start_server(0, &["coordinator", "--ledger-url", &postgresql.format_url()]);
    farm.list_campaigns();
    postgresql.abort_server();
    let (_, body) = farm.send_request(TOKEN, "GET /api/campaigns", &[]);
    postgresql.start_server();
    assert!(body.contains("accepts no connection"), "{body}");
}
