//! Campaigns under faults, recorded and checked by the independent checker.

mod corruptions;
mod diagnosis_corruptions;
mod edits;

use super::fixture::{Farm, Process, REFERENCE, REFERENCE_OPTIONS, TOKEN, wait_until};
use super::postgresql::PostgresqlServer;
use super::servers::{S3Server, start_postgresql};
use relaysim_farm_check::{Evidence, EvidenceSources, Proxy, collect_evidence, compute_statistics, find_violations};
use rustix::process::Signal;
use serde_json::Value;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;
use tokio::runtime::Runtime;

const MESSAGE_FAULT_PROBABILITY: f64 = 0.05;
const COORDINATOR_ARGUMENTS: [&str; 2] = ["coordinator", "--lease-duration=3s"];
/// Exceeds the lease duration.
const FAULT_DURATION: Duration = Duration::from_secs(4);

/// A farm whose workers and clients connect through the proxy.
struct RecordedFarm<'a> {
    farm: &'a Farm,
    runtime: Runtime,
    farm_option: String,
    /// The workers' `--runner`, if that makes the test nondeterministic.
    runner_option: Option<String>,
    coordinators: Vec<Process>,
    workers: Vec<Process>,
    /// Each client, with its expected exit code.
    clients: Vec<(Process, i32)>,
    /// The total of all campaigns.
    seed_count: usize,
}

impl<'a> RecordedFarm<'a> {
    fn new(farm: &'a Farm) -> Self {
        Self::with_runner(farm, None)
    }

    fn with_runner(farm: &'a Farm, runner_option: Option<String>) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let proxy = Proxy::new(&farm.get_path("history.jsonl"), MESSAGE_FAULT_PROBABILITY).unwrap();
        let (mut urls, mut coordinators) = (Vec::new(), Vec::new());
        for (index, address) in farm.addresses.iter().enumerate() {
            let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
            urls.push(format!("http://{}", listener.local_addr().unwrap()));
            runtime.spawn(proxy.clone().serve_route(listener, format!("http://{address}")));
            coordinators.push(farm.start_server(index, &COORDINATOR_ARGUMENTS));
        }
        let farm_option = format!("--farm={}", urls.join(","));
        let mut this = Self {
            farm,
            runtime,
            farm_option,
            runner_option,
            coordinators,
            workers: Vec::new(),
            clients: Vec::new(),
            seed_count: 0,
        };
        this.start_with_expired_leases();
        this
    }

    /// Starts the first campaign and three workers. One other worker dies with a lease, and one reports after its expiry.
    fn start_with_expired_leases(&mut self) {
        let [killed_worker, paused_worker] = ["killed", "paused"].map(|name| {
            let statement = format!("touch {name}; until [ -e is-released ] || [ ! -e $0 ]; do sleep 0.05; done");
            self.start_worker(name, Some(&self.farm.create_runner(name, &statement)))
        });
        self.spawn_fresh_campaign();
        wait_until(|| ["killed", "paused"].iter().all(|name| self.farm.get_path(name).exists()));
        drop(killed_worker);
        paused_worker.send_signal(Signal::STOP);
        fs::write(self.farm.get_path("is-released"), "").unwrap();
        self.workers = (0..3).map(|index| self.start_numbered_worker(index)).collect();
        let read_paused_worker = || {
            let workers: Vec<Value> =
                serde_json::from_str(&self.farm.send_request(TOKEN, "GET /api/workers", &[]).1).ok()?;
            workers.into_iter().find(|worker| worker["name"] == "paused")
        };
        wait_until(|| read_paused_worker().is_some_and(|worker| worker["lease_count"] == 0));
        paused_worker.send_signal(Signal::CONT);
        wait_until(|| read_paused_worker().is_some_and(|worker| worker["is_live"] == true));
        paused_worker.send_signal(Signal::TERM);
        paused_worker.wait_for_exit().assert_exit_code(0);
        self.clients[0].0.wait_for_text("\"verdict\"");
    }

    fn start_worker(&self, name: &str, runner_option: Option<&String>) -> Process {
        let mut command = self.farm.create_command(&["farm", "worker", "--jobs=1", "--name", name, &self.farm_option]);
        Process::spawn(command.args(runner_option))
    }

    fn start_numbered_worker(&self, index: usize) -> Process {
        self.start_worker(&format!("worker-{index}"), self.runner_option.as_ref())
    }

    /// Starts a campaign and returns at its first verdict, so that the next fault occurs under load.
    fn start_fresh_campaign(&mut self) {
        self.spawn_fresh_campaign().wait_for_text("\"verdict\"");
    }

    fn spawn_fresh_campaign(&mut self) -> &Process {
        if self.runner_option.is_some() {
            let parameters = ["--parameter=mode=pass", "--parameter=step_count=10"];
            let options = ["--fresh", "--seeds=0..60", "--verify=50%", "--hang-timeout=200ms"];
            return self.spawn_client(&[&options[..], &parameters].concat(), 60, 3);
        }
        self.spawn_client(&[&["--fresh"], &REFERENCE_OPTIONS[..]].concat(), REFERENCE.1.len(), 1)
    }

    fn start_client(&mut self, options: &[&str], seed_count: usize, exit_code: i32) {
        self.spawn_client(options, seed_count, exit_code).wait_for_text("\"verdict\"");
    }

    fn spawn_client(&mut self, options: &[&str], seed_count: usize, exit_code: i32) -> &Process {
        let prefix = format!("/clients/client-{}", self.clients.len());
        let farm_option = self.farm_option.replace(',', &format!("{prefix},")) + &prefix;
        let mut command = self.farm.create_command(&["run", "--message-format=json", &farm_option]);
        let client = Process::spawn(command.args(options).arg("--executable").arg(&REFERENCE.0));
        self.clients.push((client, exit_code));
        self.seed_count += seed_count;
        &self.clients.last().unwrap().0
    }

    fn inject_process_faults(&mut self) {
        // This campaign shares the verdicts of the first.
        self.start_client(&["--seeds=40..180", REFERENCE_OPTIONS[1]], 140, 1);
        self.workers[0].send_signal(Signal::KILL);
        self.workers[0] = self.start_numbered_worker(0);
        self.start_fresh_campaign();
        pause_process(&self.workers[1]);
        self.start_fresh_campaign();
        drop(self.coordinators.remove(0));
        self.coordinators.insert(0, self.farm.start_server(0, &COORDINATOR_ARGUMENTS));
        self.start_fresh_campaign();
        pause_process(&self.coordinators[0]);
        self.start_fresh_campaign();
    }

    /// Shrinks a failure of the first campaign, with a worker that is killed meanwhile.
    fn run_trials(&mut self) {
        let read_bundle_url = || {
            let [stdout, _] = self.clients[0].0.read_output();
            stdout
                .lines()
                .find_map(|line| Some(serde_json::from_str::<Value>(line).ok()?["bundle"].as_str()?.to_owned()))
        };
        wait_until(|| read_bundle_url().is_some());
        let path = read_bundle_url().unwrap().split_once("/bundles/").unwrap().1.to_owned();
        let url = format!("http://{}/bundles/{path}", self.farm.addresses[0]);
        let shrink =
            Process::spawn(&mut self.farm.create_command(&["shrink", &url, "--output=a.toml", &self.farm_option]));
        wait_until(|| {
            let history = fs::read_to_string(self.farm.get_path("history.jsonl")).unwrap();
            history.split_once(r#""target":"/api/trials""#).is_some_and(|(_, suffix)| suffix.contains("/api/trials/"))
        });
        self.workers[2].send_signal(Signal::KILL);
        shrink.wait_for_exit().assert_exit_code(0);
    }

    fn wait_for_coordinator_text(&self, expected: &str) {
        wait_until(|| self.coordinators.iter().any(|process| process.read_output()[1].contains(expected)));
    }

    fn assert_promises(mut self) -> Evidence {
        let write_file = |name: &str, contents: String| -> PathBuf {
            fs::write(self.farm.get_path(name), contents).unwrap();
            self.farm.get_path(name)
        };
        let outputs =
            self.clients.drain(..).map(|(client, code)| (client.wait_for_exit().assert_exit_code(code).stdout, code));
        let sources = EvidenceSources {
            client_output_paths: (0..)
                .zip(outputs)
                .map(|(index, (text, code))| {
                    write_file(&format!("client-{index}.exit-code"), code.to_string());
                    write_file(&format!("client-{index}"), text)
                })
                .collect(),
            history_path: self.farm.get_path("history.jsonl"),
            reference_path: Some(write_file(
                "reference",
                REFERENCE.1.iter().map(|line| line.to_string() + "\n").collect(),
            )),
            max_replay_count: None,
            diagnosis_timeout_seconds: 300,
            farm_url: format!("http://{}", self.farm.addresses[0]),
            nondeterministic_test: self.runner_option.as_ref().map(|_| "periodic".into()),
            faulty_workers: Vec::new(),
            relaysim_path: env!("CARGO_BIN_EXE_relaysim").into(),
        };
        let evidence = self.runtime.block_on(collect_evidence(&sources, TOKEN)).unwrap();
        let (violations, statistics) = (find_violations(&evidence).unwrap(), compute_statistics(&evidence).unwrap());
        assert!(violations.is_empty(), "{violations:#?}");
        assert_eq!(statistics["verdicts"], self.seed_count);
        let fault_counts = ["calls_failed", "results_rejected", "leases_lost"].map(|name| statistics[name]);
        assert!(!fault_counts.contains(&0) && statistics["bundles_replayed"] > 1, "{statistics:?}");
        evidence
    }
}

fn pause_process(process: &Process) {
    process.send_signal(Signal::STOP);
    std::thread::sleep(FAULT_DURATION);
    process.send_signal(Signal::CONT);
}

#[test]
fn embedded_farm_passes_the_check_and_corrupted_evidence_fails_it() {
    let farm = Farm::new(1);
    let mut recorded_farm = RecordedFarm::new(&farm);
    recorded_farm.inject_process_faults();
    corruptions::assert_corruptions_are_detected(&recorded_farm.assert_promises());
}

#[test]
fn trials_and_diagnoses_pass_the_check_and_corrupted_ones_fail_it() {
    let farm = Farm::new(1).with_diagnosis();
    let mut recorded_farm = RecordedFarm::new(&farm);
    recorded_farm.inject_process_faults();
    recorded_farm.run_trials();
    let evidence = recorded_farm.assert_promises();
    corruptions::assert_trial_corruptions_are_detected(&evidence);
    diagnosis_corruptions::assert_corruptions_are_detected(&evidence);
}

#[test]
fn campaigns_with_an_endless_seed_and_different_options_pass_the_check() {
    let farm = Farm::new(1).with_diagnosis();
    let mut recorded_farm = RecordedFarm::new(&farm);
    for runner_option in ["--runner=false", "--runner=env"] {
        let arguments = ["farm", "worker", "--jobs=1", "--name=node", runner_option, &recorded_farm.farm_option];
        recorded_farm.workers.push(Process::spawn(&mut farm.create_command(&arguments)));
    }
    for timeout_option in ["--run-timeout=1s", "--run-timeout=2s"] {
        let options =
            ["--seeds=40..60", REFERENCE_OPTIONS[1], "--parameter=endless_seed=47", "--verify=all", timeout_option];
        recorded_farm.start_client(&options, 19, 4);
    }
    let statistics = compute_statistics(&recorded_farm.assert_promises()).unwrap();
    assert!(statistics["seeds_abandoned"] == 2 && statistics["exit_codes"] == 3, "{statistics:?}");
}

#[test]
fn nondeterministic_test_with_hangs_passes_the_check() {
    let farm = Farm::new(1);
    // Seed 30 always hangs. The executions of the others vary with their index.
    let statement = "index=0; until mkdir $seed-$index 2> /dev/null || [ ! -e $0 ]; do index=$((index + 1)); done
        case $seed:$((index % 2)) in 30:*|?1:0) mode=hang ;; ?2:0) mode=both ;; ?[345]:0|?6:1) mode=fail ;; ?7:1) mode=leak ;; esac
        [ $seed != 108 ] || [ -e is-fixed ] || mode=fail";
    let mut recorded_farm = RecordedFarm::with_runner(&farm, Some(farm.create_runner("worker", statement)));
    recorded_farm.inject_process_faults();
    // The higher rate starts another campaign of the spec, whose pass contradicts the failure of the first.
    recorded_farm.start_client(&["--seeds=108", "--parameter=mode=pass", "--verify=0%"], 1, 1);
    fs::write(farm.get_path("is-fixed"), "").unwrap();
    recorded_farm.start_client(&["--seeds=108", "--parameter=mode=pass", "--verify=all"], 1, 3);
    let statistics = compute_statistics(&recorded_farm.assert_promises()).unwrap();
    for name in [
        "verdicts_nondeterminism",
        "verdicts_hang",
        "results_provisional_hang",
        "leases_for_comparison",
        "conflicts",
        "failures_uploaded",
    ] {
        assert!(statistics[name] > 0, "{statistics:?}");
    }
}

fn inject_ledger_faults<'a>(farm: &'a Farm, postgresql: &PostgresqlServer) -> RecordedFarm<'a> {
    let mut recorded_farm = RecordedFarm::new(farm);
    recorded_farm.inject_process_faults();
    postgresql.abort_server();
    recorded_farm.wait_for_coordinator_text("no PostgreSQL primary");
    postgresql.start_server();
    recorded_farm.start_fresh_campaign();
    recorded_farm
}

#[test]
#[ignore = "needs PostgreSQL"]
fn farm_on_postgresql_passes_the_check() {
    let mut farm = Farm::new(2).with_diagnosis();
    let postgresql = start_postgresql(&mut farm);
    inject_ledger_faults(&farm, &postgresql).assert_promises();
}

#[test]
#[ignore = "needs PostgreSQL, SeaweedFS"]
fn farm_on_postgresql_and_s3_passes_the_check() {
    let mut farm = Farm::new(2).with_diagnosis();
    let (postgresql, s3_server) = (start_postgresql(&mut farm), S3Server::new(&mut farm));
    let s3_process = s3_server.start_process();
    let mut recorded_farm = inject_ledger_faults(&farm, &postgresql);
    // The paused workers cannot save the failures of this campaign before the outage.
    recorded_farm.workers.iter().for_each(|worker| worker.send_signal(Signal::STOP));
    recorded_farm.spawn_fresh_campaign().wait_for_text("Running");
    drop(s3_process);
    recorded_farm.workers.iter().for_each(|worker| worker.send_signal(Signal::CONT));
    wait_until(|| {
        recorded_farm.workers.iter().any(|worker| worker.read_output()[1].contains("store operation failed"))
    });
    std::thread::sleep(FAULT_DURATION);
    let _s3_process = s3_server.start_process();
    recorded_farm.assert_promises();
}
