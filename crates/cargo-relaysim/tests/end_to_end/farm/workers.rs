//! Workers with equal names, and with damaged, full or incomplete caches.

use super::fixture::{Farm, Process, REFERENCE, REFERENCE_OPTIONS, TOKEN, assert_reference_verdicts, wait_until};
use crate::fixture::run_command;
use rustix::process::Signal;
use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

/// Makes later campaigns submit a build with another ID.
fn select_build(farm: &mut Farm, index: u8) {
    farm.executable_path = farm.get_path("build");
    // A child of another thread could inherit a descriptor for writing, which makes executing the file fail.
    let script = format!(r#"cp "$0" "$1" && echo {index} >> "$1""#);
    run_command(Command::new("sh").args(["-c", &script]).args([&REFERENCE.0, &farm.executable_path]))
        .assert_exit_code(0);
}

/// Starts a worker whose `TMPDIR` is a tmpfs with `mount_options`.
fn start_worker_on_tmpfs(farm: &Farm, mount_options: &str) -> Process {
    let script =
        format!(r#"mkdir cache && mount -t tmpfs -o {mount_options} tmpfs cache && TMPDIR=$PWD/cache exec "$0" "$@""#);
    let template = farm.create_command(&["farm", "worker", "--jobs=1"]);
    let mut command = Command::new("unshare");
    command
        .args(["--map-root-user", "--mount", "sh", "-c", &script])
        .arg(template.get_program())
        .args(template.get_args());
    command.envs(template.get_envs().filter_map(|(name, value)| Some((name, value?)))).current_dir(&farm.directory);
    Process::spawn(&mut command)
}

#[test]
#[ignore = "needs namespaces"]
fn worker_that_cannot_execute_its_builds_does_not_start() {
    let farm = Farm::new(1);
    let worker = start_worker_on_tmpfs(&farm, "noexec");
    worker.wait_for_text("\n");
    assert!(worker.read_output()[1].contains("noexec"));
    worker.wait_for_exit().assert_exit_code(4);
}

#[test]
fn failing_worker_does_not_quarantine_another_with_its_name() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _failing_worker = farm.start_worker("node", "exit 1");
    let worker = Process::spawn(&mut farm.create_command(&["farm", "worker", "--jobs=1", "--name=node"]));
    worker.wait_for_text("another live worker has the name node");
    wait_until(|| farm.send_request(TOKEN, "GET /api/workers", &[]).1.contains("node~"));
    assert_reference_verdicts(farm.run_campaign(&REFERENCE_OPTIONS));
}

#[test]
fn both_executions_of_a_sampled_seed_run_at_once() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let statement = "touch $0-$seed; until [ $seed = 0 ] || [ -e a.sh-$seed -a -e b.sh-$seed ]; do sleep 0.05; done";
    let _workers = ["a", "b"].map(|name| farm.start_worker(name, statement));
    for (seed, expected_code) in [(49, 0), (50, 1)] {
        let output = farm.run_campaign(&[&format!("--seeds={seed}"), REFERENCE_OPTIONS[1], "--verify=all"]);
        let verdict = output.assert_exit_code(expected_code).parse_verdicts().remove(0);
        assert_ne!(verdict["worker"], verdict["compared_worker"].as_str().unwrap());
        assert_eq!(verdict["trace_hash"], REFERENCE.1[seed]["trace_hash"]);
    }
}

#[test]
fn damaged_build_decides_no_verdict_and_is_downloaded_again() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    // The damage follows the check that precedes the run, and changes the failure's message.
    let worker =
        farm.start_worker("a", "[ $seed != 50 ] || { ln -s $1 cached; until [ -e is-damaged ]; do sleep 0.05; done; }");
    let client = farm.start_campaign(&REFERENCE_OPTIONS);
    wait_until(|| farm.get_path("cached").exists());
    let offset = fs::read(&REFERENCE.0).unwrap().windows(10).position(|bytes| bytes == b"is unlucky").unwrap();
    fs::File::options().write(true).open(farm.get_path("cached")).unwrap().write_all_at(b"I", offset as u64).unwrap();
    fs::write(farm.get_path("is-damaged"), "").unwrap();
    assert_reference_verdicts(client.wait_for_exit());
    worker.wait_for_text("downloading a cached build again");
}

#[test]
#[ignore = "needs namespaces"]
fn full_cache_evicts_unused_builds() {
    let mut farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let size_bytes = REFERENCE.0.metadata().unwrap().len() * 21 / 10;
    let worker = start_worker_on_tmpfs(&farm, &format!("size={size_bytes}"));
    for index in 0..3 {
        select_build(&mut farm, index);
        farm.run_campaign(&["--seeds=7"]).assert_passed(1);
    }
    assert!(!worker.read_output()[1].contains("failed"));
}

/// Another worker runs the canary, whose location needs the debug information.
#[test]
fn worker_downloads_the_debug_information_only_for_a_failure_that_needs_it() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let build = fs::read(&REFERENCE.0).unwrap();
    for (mode, expected_code) in [("pass", 0), ("fail", 1), ("hang", 1)] {
        let parameter = format!("--parameter=mode={mode}");
        let options = ["--seeds=7", &parameter, "--parameter=step_count=2", "--hang-timeout=100ms", "--verify=0%"];
        let client = farm.start_campaign(&options);
        let runner = farm.create_runner("canary", "[ $seed = 0 ] || sleep 600");
        let canary_worker = Process::spawn(&mut farm.create_command(&["farm", "worker", "--jobs=4", &runner]));
        client.wait_for_text("Running");
        wait_until(|| !farm.list_campaigns()[0]["canary_bundle_key"].is_null());
        canary_worker.send_signal(Signal::TERM);
        canary_worker.wait_for_exit().assert_exit_code(0);

        let cache_directory = farm.get_path(mode);
        fs::create_dir(&cache_directory).unwrap();
        let worker = Process::spawn(farm.create_command(&["farm", "worker"]).env("TMPDIR", &cache_directory));
        let verdict = client.wait_for_exit().assert_exit_code(expected_code).parse_verdicts().remove(0);
        let local_options = ["run", "--message-format=json", "--executable", REFERENCE.0.to_str().unwrap()];
        let expected = farm.run_relaysim(&[&local_options[..], &options].concat()).parse_verdicts().remove(0);
        assert_eq!(
            ["trace_hash", "cause_id"].map(|key| &verdict[key]),
            ["trace_hash", "cause_id"].map(|key| &expected[key])
        );
        let cache_path = fs::read_dir(cache_directory).unwrap().next().unwrap().unwrap().path();
        let cached_build = fs::read(cache_path.join("builds").join(verdict["build_id"].as_str().unwrap())).unwrap();
        assert_eq!(cached_build == build, mode == "hang", "{mode}");
        worker.send_signal(Signal::TERM);
        worker.wait_for_exit();
    }
}

#[test]
fn missing_build_does_not_block_other_campaigns() {
    let mut farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator", "--lease-duration=9s"]);
    let blocked_client = farm.start_campaign(&[]);
    blocked_client.wait_for_text("Running");
    fs::remove_dir_all(farm.get_path(".relaysim-farm/store/builds")).unwrap();
    let worker = farm.start_worker("a", "");
    worker.wait_for_text("missing from the store");
    select_build(&mut farm, 0);
    farm.run_campaign(&[]).assert_passed(100);
}

#[test]
fn worker_of_an_earlier_release_is_refused() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let request = r#"{"worker":"a","results":[],"held_leases":[],"requested_lease_count":1,"prefetch_count":0}"#;
    let (status, body) = farm.send_request(super::fixture::TOKEN, "POST /api/exchange", &["--json", request]);
    assert!(status == 400 && body.contains(r#"this worker has relaysim "0.1.0""#), "{status}: {body}");
}

#[test]
fn client_of_another_release_can_only_read() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let build_request = format!("PUT /api/builds/{:064}", 0);
    // Release 0.1.0 sends no `User-Agent` and, like curl, `Accept: */*`.
    for (header, version) in [("User-Agent:", "0.1.0"), ("Relaysim-Client: 9.0.0", "9.0.0")] {
        for request_line in [&build_request, "POST /api/campaigns", "POST /api/campaigns/1/cancel", "POST /api/prune"] {
            let (status, body) = farm.send_request(TOKEN, request_line, &["--header", header]);
            assert!(status == 400 && body.contains(&format!("has relaysim {version:?}")), "{status}: {body}");
        }
        assert_eq!(farm.send_request(TOKEN, "GET /api/campaigns", &["--header", header]).0, 200);
    }
    for options in [&[][..], &["--header", "User-Agent:", "--header", "Accept:"]] {
        assert_eq!(farm.send_request(TOKEN, "POST /api/campaigns/1/cancel", options).0, 404);
    }
}

#[test]
#[should_panic(expected = "KNOWN BUG lone-faulty-worker:")]
fn lone_faulty_worker_does_not_verify_its_wrong_pass() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _worker = farm.start_worker("a", r#"sed -i 's/"mode":"fail"/"mode":"pass"/' request-$$"#);
    let verdict = &farm.run_campaign(&["--seeds=7", "--verify=all", "--parameter=mode=fail"]).parse_verdicts()[0];
    assert!(verdict["status"] != "passed", "KNOWN BUG lone-faulty-worker: {verdict}");
}

#[test]
#[should_panic(expected = "KNOWN BUG retained-debug-information:")]
fn worker_frees_the_debug_information_of_a_build() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let worker = Process::spawn(&mut farm.create_command(&["farm", "worker", "--jobs=4"]));
    farm.run_campaign(&["--seeds=1..9"]).assert_passed(8);
    let initial_bytes = worker.read_memory_bytes("RssAnon");
    // A hang has no location, so the worker reads the line tables.
    let options = ["--seeds=0..4", "--parameter=mode=hang", "--parameter=step_count=2", "--hang-timeout=100ms"];
    for _ in 0..3 {
        farm.run_campaign(&[&options[..], &["--fresh"]].concat()).assert_exit_code(1);
    }
    let added_bytes = worker.read_memory_bytes("RssAnon").saturating_sub(initial_bytes);
    assert!(added_bytes < 4 << 20, "KNOWN BUG retained-debug-information: the worker keeps {added_bytes} more bytes");
}
