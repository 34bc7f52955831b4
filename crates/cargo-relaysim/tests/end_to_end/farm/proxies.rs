//! Reverse proxies in front of a coordinator, and forward proxies in the environment.

use super::fixture::{Farm, REFERENCE_OPTIONS, assert_reference_verdicts, wait_until};
use super::servers::start_nginx;
use std::fs;

#[test]
#[ignore = "needs nginx"]
fn responses_of_a_proxy_end_neither_workers_nor_clients() {
    const STATUSES: [u16; 4] = [404, 403, 302, 200];
    let mut farm = Farm::new(2);
    let _coordinator = farm.start_server(1, &["coordinator"]);
    let rules = STATUSES.map(|status| format!("if (-f $document_root/answer-{status}) {{ return {status} /text; }}"));
    let upstream_address = farm.addresses.pop().unwrap();
    let directives = format!(
        "; root .; client_max_body_size 1g; {} access_log proxy.log;
         location / {{ proxy_pass http://{upstream_address}; access_log off; }}",
        rules.concat()
    );
    let _nginx = start_nginx(&farm, &farm.addresses[0], &directives);
    let statement = "while [ $seed = 50 ] && [ ! -e released ]; do touch reached; sleep 0.1; done";
    let _workers = ["a", "b", "c"].map(|name| farm.start_worker(name, statement));
    let client = farm.start_campaign(&REFERENCE_OPTIONS);
    wait_until(|| farm.get_path("reached").exists());
    for status in STATUSES {
        let path = farm.get_path(&format!("answer-{status}"));
        fs::write(&path, "").unwrap();
        let mut targets = vec!["/verdicts", "POST /api/exchange"];
        if status == 200 {
            fs::write(farm.get_path("released"), "").unwrap();
            targets.push("PUT /bundles/");
        }
        wait_until(|| {
            let (log, status) = (fs::read_to_string(farm.get_path("proxy.log")).unwrap(), format!("\" {status} "));
            targets.iter().all(|target| log.lines().any(|line| line.contains(target) && line.contains(&status)))
        });
        fs::remove_file(path).unwrap();
    }
    farm.assert_failures_replay(&assert_reference_verdicts(client.wait_for_exit()));
}

#[test]
#[ignore = "needs nginx"]
fn body_limit_of_a_proxy_is_named() {
    let mut farm = Farm::new(2);
    let _coordinator = farm.start_server(1, &["coordinator"]);
    let upstream_address = farm.addresses.pop().unwrap();
    let directives = format!("; client_max_body_size 1k; location / {{ proxy_pass http://{upstream_address}; }}");
    let _nginx = start_nginx(&farm, &farm.addresses[0], &directives);
    let output = farm.run_campaign(&[]).assert_exit_code(2).assert_contains("client_max_body_size");
    assert!(!output.stderr.contains("<html>"));
}

#[test]
#[ignore = "needs nginx"]
fn forward_proxy_gets_no_local_traffic_and_is_named_in_errors() {
    let mut farm = Farm::new(2);
    let proxy_address = farm.addresses.pop().unwrap();
    let _proxy = start_nginx(&farm, &proxy_address, "; return 503;");
    farm.variables
        .extend(["HTTP_PROXY", "all_proxy"].map(|name| (name, format!("http://user:password@{proxy_address}"))));
    farm.variables.push(("RELAYSIM_PLAIN_HTTP", "1".into()));
    let _supervisor = farm.start_server(0, &["up", "--workers=1"]);
    farm.run_campaign(&["--seeds=1"]).assert_passed(1);
    let read_log = || fs::read_to_string(farm.get_path("access.log")).unwrap();
    assert_eq!(read_log(), "");

    let output = farm.run_relaysim(&["farm", "list", "--farm=http://farm.invalid"]).assert_exit_code(4);
    output.assert_contains(&format!("through the proxy http://{proxy_address}/"));
    assert!(read_log().starts_with("503 -") && !read_log().contains("Bearer"));
}

#[test]
fn socks_proxy_gets_the_connection() {
    let (mut farm, listener) = (Farm::new(0), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    farm.variables.push(("ALL_PROXY", format!("socks5h://{}", listener.local_addr().unwrap())));
    let proxy =
        std::thread::spawn(move || std::io::Read::bytes(std::io::BufReader::new(listener.accept().unwrap().0)).next());
    let output = farm.run_relaysim(&["farm", "list", "--farm=http://farm.invalid"]).assert_exit_code(4);
    assert!(!output.stderr.contains("unsupported scheme"), "{}", output.stderr);
    assert_eq!(proxy.join().unwrap().unwrap().unwrap(), 5);
}
