//! The web pages, in a browser.

use super::fixture::{Farm, REFERENCE_OPTIONS, TOKEN, wait_until};
use super::servers::{create_certificate, enable_postgresql_tls, start_nginx, start_postgresql};
use crate::fixture::{load_page, run_command};
use regex::Regex;
use relaysim_farm::Url;
use std::fs;
use std::process::Command;

#[track_caller]
fn capture_text(document: &str, pattern: &str) -> String {
    let captures = Regex::new(pattern).unwrap().captures(document);
    captures.unwrap_or_else(|| panic!("no match for {pattern} in {document}"))[1].to_owned()
}

#[test]
#[ignore = "needs chromium"]
fn links_lead_from_the_campaign_list_to_a_working_replay_command() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _worker = farm.start_worker("<i>worker", "");
    farm.run_campaign(&REFERENCE_OPTIONS).assert_exit_code(1);
    let open_page = |path: &str| {
        let document = load_page(format!("http://user:{TOKEN}@{}/{path}", farm.addresses[0]));
        assert!(!document.contains("<i>"), "{document}");
        document
    };
    let campaign_page = open_page(&capture_text(&open_page(""), r#"href="([^"]+)">periodic<"#));
    assert_eq!(capture_text(&campaign_page, r#"id="passed">(\d+)"#), "196");
    assert_eq!(capture_text(&campaign_page, r#"id="failed">(\d+)"#), "4");
    assert_eq!(campaign_page.matches(r#"<section class="group">"#).count(), 1);
    let failure_page = open_page(&capture_text(&campaign_page, r#"href="([^"]+)">50<"#));
    assert!(failure_page.contains("&lt;i&gt;seed&lt;/i&gt; 50 is unlucky"));
    for document in [campaign_page, failure_page] {
        farm.run_relaysim(&["replay", &capture_text(&document, r"relaysim replay ([^<\s]+)")]).assert_exit_code(0);
    }
    assert!(open_page("workers").contains("<td>&lt;i&gt;worker</td>"));
}

#[test]
#[ignore = "needs chromium"]
fn largest_seed_is_exact_in_json_pages_and_replay() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _worker = farm.start_worker("worker", "");
    let seed = u64::MAX;
    let output = farm.run_campaign(&[&format!("--seeds={}..={seed}", seed - 1), "--parameter=failure_period=5"]);
    let verdicts = output.assert_exit_code(1).parse_verdicts();
    assert_eq!(Vec::from_iter(verdicts.iter().map(|verdict| verdict["seed"].clone())), [seed - 1, seed]);
    let open_page = |path: &str| load_page(format!("http://user:{TOKEN}@{}/{path}", farm.addresses[0]));
    let campaign_page = open_page(&capture_text(&open_page(""), r#"href="([^"]+)">periodic<"#));
    let failure_page = open_page(&capture_text(&campaign_page, &format!(r#"href="([^"]+)">{seed}<"#)));
    let output = farm.run_relaysim(&["replay", &capture_text(&failure_page, r"relaysim replay ([^<\s]+)")]);
    output.assert_exit_code(0).assert_contains(&format!("{seed} is unlucky"));
}

#[test]
#[ignore = "needs nginx, openssl, PostgreSQL"]
fn pages_and_commands_work_behind_a_tls_proxy_without_leaking_the_token() {
    let mut farm = Farm::new(2);
    let postgresql = start_postgresql(&mut farm);
    enable_postgresql_tls(&farm, &postgresql);
    create_certificate(&farm, "proxy");
    farm.variables.extend([("PGSSLROOTCERT", "ledger.pem".into()), ("RELAYSIM_CA_FILE", "proxy.pem".into())]);
    let (address, upstream_address) = (farm.addresses.pop().unwrap(), farm.addresses[0].clone());
    let directives = format!(
        "ssl; ssl_certificate proxy.pem; ssl_certificate_key proxy.key;
         location / {{ proxy_pass http://{upstream_address}; proxy_set_header Host $http_host; }}
         location /plain/ {{ proxy_pass http://{upstream_address}/; proxy_set_header Host localhost:1; }}
         location /headers/ {{ proxy_pass http://{upstream_address}/; proxy_set_header X-Forwarded-Prefix /headers;
             proxy_set_header X-Forwarded-Proto https; proxy_set_header X-Forwarded-Host $http_host; }}"
    );
    let _nginx = start_nginx(&farm, &address, &directives);
    let public_url_option = format!("--public-url=https://{address}/plain");
    farm.variables.push(("RELAYSIM_FARM", String::new()));
    for (prefix, options) in [("/", &[][..]), ("/headers/", &[]), ("/plain/", &[&*public_url_option])] {
        let _coordinator = farm.start_server(0, &[&["coordinator"], options].concat());
        let farm_option = format!("--farm=https://{address}{prefix}");
        let _worker =
            super::fixture::Process::spawn(&mut farm.create_command(&["farm", "worker", "--jobs=1", &farm_option]));
        farm.run_campaign(&["--seeds=50", REFERENCE_OPTIONS[1]]).assert_exit_code(1);
        let root_url = Url::parse(&format!("https://{address}{prefix}")).unwrap();
        let (mut url, mut document) = (root_url.clone(), String::new());
        for text in ["periodic", "1 seed in all", "50", r"Campaign \d+", "50", "Download the bundle"] {
            let mut command = Command::new("curl");
            command.args([
                "--fail",
                "--noproxy",
                "*",
                "--cacert",
                "proxy.pem",
                "--user",
                &format!("user:{TOKEN}"),
                url.as_str(),
            ]);
            document = run_command(command.current_dir(&farm.directory)).assert_exit_code(0).stdout;
            for pattern in [r#"<base href="([^"]+)"#, &format!(r#"href="([^"]+)"[^>]*>{text}<"#)] {
                url = url.join(&capture_text(&document, pattern)).unwrap();
            }
            assert!(url.as_str().starts_with(root_url.as_str()), "{url}");
        }
        for bundle_url in [capture_text(&document, r"relaysim replay ([^<\s]+)"), url.into()] {
            let output = farm.run_relaysim(&["explain", &bundle_url, "--format=html"]).assert_exit_code(0);
            output.assert_contains(&format!("relaysim replay {bundle_url}"));
            farm.run_relaysim(&["replay", &bundle_url]).assert_exit_code(0);
            fs::remove_dir_all(farm.get_path("relaysim")).unwrap();
        }
    }
    // nginx answers 400 to plain HTTP at a TLS port.
    let log = fs::read_to_string(farm.get_path("access.log")).unwrap();
    assert!(log.contains("400 -") && !log.contains("400 Bearer"), "{log}");
}

#[test]
fn pages_show_progress_errors_and_every_campaign_and_seed() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let read_page = |path: &str| farm.send_request(TOKEN, &format!("GET /{path}"), &[]).1;
    fs::write(farm.get_path("empty.toml"), "").unwrap();
    let client = farm.start_campaign(&["--seeds=0..15", "--parameter=failure_period=1", "--schedule=empty.toml"]);
    wait_until(|| !farm.list_campaigns().is_empty());
    let id = farm.list_campaigns()[0]["id"].clone();
    let path = format!("campaigns/{id}");
    assert!(["No worker is running", "An empty schedule"].iter().all(|text| read_page(&path).contains(text)));
    let worker = farm.start_worker("a", "while [ $seed = 14 ] && [ ! -e released ]; do sleep 0.1; done");
    wait_until(|| capture_text(&read_page(&path), r#"id="time-left">([^<]+)"#) != "unknown");
    assert!(!read_page(&path).contains("No worker is running"));
    fs::write(farm.get_path("released"), "").unwrap();
    client.wait_for_exit().assert_exit_code(1);
    drop(worker);
    let seeds_page = read_page(&capture_text(&read_page(&path), r#"href="([^"]+)">15 seeds in all"#));
    assert_eq!(seeds_page.matches(r#"href="failures/"#).count(), 15);

    for (path, expected_base) in [("campaigns", "./"), ("campaigns/1/", "./../../"), ("campaigns/abc", "./../")] {
        assert_eq!(capture_text(&read_page(path), r#"(?s)<base href="([^"]+)".*All campaigns"#), expected_base);
    }

    let spec = read_page(&format!("api/specs/{id}"));
    for seed in 0..100 {
        let request = relaysim_campaign::CampaignRequest {
            spec: serde_json::from_str(&spec).unwrap(),
            seeds: seed.to_string().parse().unwrap(),
            verification_rate: "0%".parse().unwrap(),
            is_fresh: true,
            hang_timeout: std::time::Duration::from_secs(1),
            max_failure_count: None,
            known_failures: Default::default(),
            run_timeout: None,
            command_id: None,
            priority: std::num::NonZeroU32::MIN,
        };
        let options = ["--header", "idempotency-key: key", "--json", &serde_json::to_string(&request).unwrap()];
        assert_eq!(farm.send_request(TOKEN, "POST /api/campaigns", &options).0, 200);
    }
    let last_page = read_page(&capture_text(&read_page(""), r#"rel="next" href="\.([^"]+)"#));
    assert!(last_page.contains(&format!(r#"href="{path}""#)) && !last_page.contains("Next page"), "{last_page}");
}

#[test]
fn report_page_names_a_rejection_and_a_missing_bundle() {
    let farm = Farm::new(1);
    let write_report = |option| {
        let mut command = farm.create_command(&["run", "--seeds=0", "--report=r.html", option, "--executable"]);
        run_command(command.arg(&farm.executable_path));
        fs::read_to_string(farm.get_path("r.html")).unwrap()
    };
    capture_text(&write_report("--parameter=failure_period=x"), r#"(?s)· rejected.*"message">[^<]*(failure_period)"#);
    assert!(!write_report(REFERENCE_OPTIONS[1]).contains("is missing"));
    fs::remove_dir_all(farm.get_path(".relaysim/failures")).unwrap();
    assert!(write_report(REFERENCE_OPTIONS[1]).contains("The bundle of seed 0 is missing"));
}
