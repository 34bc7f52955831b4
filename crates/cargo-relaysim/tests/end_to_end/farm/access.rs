//! Tokens, TLS and invalid requests.

use super::fixture::{Farm, REFERENCE_OPTIONS, TOKEN, assert_reference_verdicts, wait_until};
use super::servers::create_certificate;
use rustix::process::Signal;
use std::fs;
use std::os::unix::fs::PermissionsExt;

#[test]
fn every_endpoint_requires_its_right() {
    let mut farm = Farm::new(1);
    let names = ["RELAYSIM_READ_TOKEN", "RELAYSIM_WORK_TOKEN", "RELAYSIM_SUBMIT_TOKEN"];
    let tokens = ["read", "work", "submit"];
    farm.variables = names.into_iter().zip(tokens.map(String::from)).collect();
    let _coordinator = farm.start_server(0, &["coordinator"]);
    for (permitted_tokens, request_lines) in [
        ("read work submit", "GET /health,GET /api/specs/1,GET /api/builds/1,GET /api/builds/1/image,GET /bundles/a"),
        ("read work submit", "GET /api/trials/a/0,GET /api/diagnoses/1"),
        ("read submit", "GET /,GET /campaigns/1,GET /failures/a,GET /workers,GET /metrics"),
        ("read submit", "GET /campaigns/1/failures,GET /api/history/1"),
        ("read submit", "GET /api/campaigns,GET /api/campaigns/1,GET /api/campaigns/1/verdicts,GET /api/workers"),
        ("read submit", "GET /diagnoses/1,GET /diagnoses/1/schedule.toml,GET /captures/a"),
        ("work", "POST /api/exchange,PUT /bundles/a"),
        ("work", "PUT /api/diagnoses/1/findings,PUT /api/diagnoses/1/capture,GET /api/diagnoses/1/workers"),
        ("work", "POST /api/diagnoses/1/trials,POST /api/diagnoses/1/campaigns/1/cancel"),
        ("work", "GET /api/diagnoses/1/campaigns/1,GET /api/diagnoses/1/campaigns/1/verdicts"),
        ("submit", "POST /api/trials,POST /api/campaigns/1/diagnose,POST /api/diagnoses"),
        ("submit", "PUT /api/builds/1,GET /api/builds/1/status"),
        ("submit", "POST /api/campaigns,POST /api/campaigns/1/cancel,POST /api/prune"),
    ] {
        for request_line in request_lines.split(',') {
            assert_eq!(
                ["", "wrong"].map(|token| farm.send_request(token, request_line, &[]).0),
                [401; 2],
                "{request_line}"
            );
            for token in tokens {
                let expected: &[u16] = if permitted_tokens.contains(token) { &[200, 400, 404, 415] } else { &[403] };
                let (status, body) = farm.send_request(token, request_line, &[]);
                assert!(expected.contains(&status), "{request_line} with {token}: {status} {body}");
            }
        }
    }
    farm.run_campaign(&[]).assert_exit_code(2).assert_contains("set RELAYSIM_TOKEN");
    farm.variables = vec![("RELAYSIM_TOKEN", "read\r\n".into())];
    farm.run_campaign(&[]).assert_exit_code(2).assert_contains("lacks the `submit` right");
    farm.run_relaysim(&["farm", "worker"]).assert_exit_code(2).assert_contains("lacks the `work` right");
}

#[test]
fn invalid_uploads_are_refused_with_their_cause() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    // The Zstandard stream of an empty file.
    fs::write(farm.get_path("empty.zst"), b"\x28\xb5\x2f\xfd\x20\x00\x01\x00\x00").unwrap();
    fs::File::create(farm.get_path("large")).unwrap().set_len(65 << 20).unwrap();
    let build_request = format!("PUT /api/builds/{:064}", 0);
    for (request_line, body, expected_status, expected_text) in [
        (&*build_request, "@empty.zst", 400, "the build's digest is"),
        (&build_request, "text", 400, "not a Zstandard stream"),
        ("PUT /bundles/failures/1/a.bundle", "text", 400, "not a relaysim bundle"),
        ("PUT /bundles/builds/1/a", "text", 400, "no bundle key"),
        ("PUT /bundles/failures/1/a.bundle", "@large", 413, "limit"),
    ] {
        let (status, text) = farm.send_request(TOKEN, request_line, &["--data-binary", body]);
        assert!(status == expected_status && text.contains(expected_text), "{request_line}: {status} {text}");
    }
    farm.run_relaysim(&["farm", "up", "--listen", &farm.addresses[0]])
        .assert_exit_code(2)
        .assert_contains("cannot listen");
}

#[test]
fn runner_inherits_no_token() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _worker = farm.start_worker("a", "env > environment");
    farm.run_campaign(&["--seeds=7"]).assert_passed(1);
    let environment = fs::read_to_string(farm.get_path("environment")).unwrap();
    assert!(environment.contains("PATH=") && !environment.contains(TOKEN), "{environment}");
}

#[test]
#[ignore = "needs openssl"]
fn farm_works_with_a_generated_token_and_a_renewed_certificate() {
    let mut farm = Farm::new(1);
    ["trusted", "other"].into_iter().for_each(|name| create_certificate(&farm, name));
    (farm.scheme, farm.variables) = ("https", vec![("RELAYSIM_CA_FILE", "trusted.pem".into())]);
    let supervisor =
        farm.start_server(0, &["up", "--workers=1", "--tls-certificate=trusted.pem", "--tls-key=trusted.key"]);
    let token_path = farm.get_path(".relaysim-farm/token");
    assert_eq!(token_path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    let token = fs::read_to_string(token_path).unwrap();
    farm.variables.push(("RELAYSIM_TOKEN", token.clone()));
    farm.assert_failures_replay(&assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS)));
    farm.variables[0].1 = "other.pem".into();
    farm.run_relaysim(&["farm", "list"]).assert_exit_code(4).assert_contains("invalid peer certificate");

    // A renewal replaces one file after the other, and then sends a signal.
    fs::copy(farm.get_path("other.pem"), farm.get_path("trusted.pem")).unwrap();
    supervisor.wait_for_text("the previous certificate stays in use");
    fs::copy(farm.get_path("other.key"), farm.get_path("trusted.key")).unwrap();
    supervisor.send_signal(Signal::HUP);
    wait_until(|| farm.run_relaysim(&["farm", "list"]).exit_code == Some(0));
    supervisor.send_signal(Signal::TERM);
    assert!(!supervisor.wait_for_exit().assert_exit_code(0).stderr.contains(token.trim()));
}

#[test]
fn server_of_a_bundle_url_can_read_only_that_bundle() {
    use std::io::{BufRead, BufReader, Write};
    let farm = Farm::new(1);
    let _supervisor = farm.start_server(0, &["up", "--workers=1"]);
    let verdicts = farm.run_campaign(&["--seeds=0", REFERENCE_OPTIONS[1]]).assert_exit_code(1).parse_verdicts();
    let path = verdicts[0]["bundle"].as_str().unwrap().split_once(&farm.addresses[0]).unwrap().1;

    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, (sender, secrets)) =
        (format!("http://{}{path}", listener.local_addr().unwrap()), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            for line in BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty()) {
                line.split_once("Bearer ").inspect(|(_, secret)| sender.send(secret.to_string()).unwrap());
            }
            _ = write!(&stream, "HTTP/1.1 503 \r\nrelaysim-coordinator: 1\r\nconnection: close\r\n\r\n");
        }
    });
    farm.run_relaysim(&["replay", &url]).assert_exit_code(0);
    let secrets = Vec::from_iter(secrets.try_iter());
    assert_eq!(farm.send_request(&secrets[0], &format!("GET {path}"), &["--output", "/dev/null"]).0, 200);
    for secret in &secrets {
        assert!(!secret.contains(TOKEN));
        for request_line in ["GET /api/campaigns", "POST /api/campaigns", &format!("PUT {path}")] {
            assert_eq!(farm.send_request(secret, request_line, &[]).0, 401, "{request_line}");
        }
    }
}
