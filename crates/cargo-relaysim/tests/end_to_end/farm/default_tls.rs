//! Coordinators that listen beyond loopback without a certificate, and their clients.

use super::fixture::{Farm, Process, REFERENCE_OPTIONS, assert_reference_verdicts};
use relaysim_farm::Token;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

/// Starts `relaysim farm ARGUMENTS` on all interfaces, at the port of the farm's first address.
fn start_public_server(farm: &Farm, arguments: &[&str]) -> Process {
    let listen_option = format!("--listen={}", farm.addresses[0].replace("127.0.0.1", "0.0.0.0"));
    let process = Process::spawn(farm.create_command(&["farm"]).args(arguments).arg(listen_option));
    process.wait_for_text("Listening on");
    process
}

/// Other machines can reach these coordinators, so their tokens are random.
fn generate_token() -> String {
    Token::generate_random().expose_secret().into()
}

#[test]
fn each_token_verifies_the_generated_certificate() {
    let mut farm = Farm::new(1);
    let [read_token, submit_token] = [(); 2].map(|()| generate_token());
    farm.variables = vec![("RELAYSIM_READ_TOKEN", read_token.clone()), ("RELAYSIM_SUBMIT_TOKEN", submit_token.clone())];
    let supervisor = start_public_server(&farm, &["up", "--workers=1"]);
    assert_eq!(farm.send_request(&read_token, "GET /health", &[]).0, 0, "the coordinator serves plain HTTP");
    assert!(supervisor.read_output()[0].starts_with("Listening on https://"));

    farm.variables = vec![("RELAYSIM_TOKEN", submit_token)];
    farm.run_relaysim(&["farm", "list"]).assert_exit_code(4).assert_contains("if the coordinator serves TLS");
    farm.scheme = "https";
    farm.assert_failures_replay(&assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS)));
    // A client needs no root certificates.
    farm.variables = vec![("RELAYSIM_TOKEN", read_token.clone()), ("SSL_CERT_FILE", "/dev/null".into())];
    assert_eq!(farm.list_campaigns().len(), 1);
    let health_url = format!("https://{}/health", farm.addresses[0].replace("127.0.0.1", "localhost"));
    let mut command = std::process::Command::new("curl");
    command.args(["--fail", "--noproxy", "*", "--cacert", ".relaysim-farm/tls.pem", "--oauth2-bearer", &read_token]);
    crate::fixture::run_command(command.arg(health_url).current_dir(&farm.directory)).assert_exit_code(0);

    farm.variables = vec![("RELAYSIM_TOKEN", generate_token())];
    farm.run_relaysim(&["farm", "list"]).assert_exit_code(2).assert_contains("does not know this token");
}

#[test]
fn worker_verifies_a_replaced_coordinator_again() {
    let mut farm = Farm::new(1);
    (farm.scheme, farm.variables) = ("https", vec![("RELAYSIM_TOKEN", generate_token())]);
    let _worker = Process::spawn(&mut farm.create_command(&["farm", "worker", "--jobs=1"]));
    for directory_option in ["--data-directory=first", "--data-directory=second"] {
        let coordinator = start_public_server(&farm, &["coordinator", directory_option]);
        assert!(coordinator.read_output()[0].starts_with("Listening on https://"));
        farm.run_campaign(&["--seeds=1"]).assert_passed(1);
    }
}

#[test]
fn plain_http_beyond_loopback_needs_an_option_on_both_sides() {
    let mut farm = Farm::new(1);
    farm.variables = vec![("RELAYSIM_TOKEN", generate_token())];
    // This proxy answers as a coordinator, and connects nowhere.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    farm.variables.push(("ALL_PROXY", format!("http://{}", listener.local_addr().unwrap())));
    let (sender, lines) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let header = BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
            header.for_each(|line| _ = sender.send(line));
            _ = write!(&stream, "HTTP/1.1 200 \r\nrelaysim-coordinator: 1\r\nconnection: close\r\n\r\n[]");
        }
    });
    let arguments = ["farm", "list", "--farm=http://farm.invalid:7400"];
    let output = farm.run_relaysim(&arguments);
    let requests = Vec::from_iter(lines.try_iter()).join("\n");
    assert!(requests.starts_with("CONNECT farm.invalid:7400") && !requests.contains("Bearer"), "{requests}");
    output.assert_exit_code(4).assert_contains("RELAYSIM_PLAIN_HTTP=1");

    farm.variables.push(("RELAYSIM_PLAIN_HTTP", "1".into()));
    farm.run_relaysim(&arguments).assert_exit_code(0);
    assert!(lines.try_iter().any(|line| line.contains("Bearer")));

    farm.variables.truncate(1);
    let _supervisor = start_public_server(&farm, &["up", "--workers=1", "--plain-http"]);
    farm.run_campaign(&["--seeds=1"]).assert_passed(1);
}
