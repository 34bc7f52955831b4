//! The automatic diagnosis of causes, and `farm upload`.

use super::fixture::{Farm, Process, TOKEN, wait_until};
use super::servers::{S3Server, start_postgresql};
use crate::fixture::{Project, load_page};
use regex::Regex;
use relaysim_shared_fixture::share_fixture;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

const CACHE: &str = "the <i>cache</i> is empty";
const EDGE: &str = "the edge has no port left";
const SESSION: &str = "the session is lost";
const WORK_TOKEN: &str = "secret-of-the-workers";

/// The builds in which the edge fails at its third restart, at its second, and never.
static BUILDS: LazyLock<[PathBuf; 3]> = LazyLock::new(|| share_fixture!("planted bugs", build_versions));

fn build_versions() -> [PathBuf; 3] {
    let project = Project::new("planted_bugs");
    [("before", 3), ("with", 2), ("after", 1000)].map(|(name, count)| {
        let (source, blank_lines) = (include_str!("../sources/planted_bugs_test.rs"), "\n".repeat(name.len()));
        project
            .write_file("tests/sim.rs", format!("{blank_lines}const MAX_EDGE_START_COUNT: u32 = {count};\n{source}"));
        let verdicts = project.run_campaign(&["--seeds=0"]).assert_exit_code(0).parse_verdicts();
        let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("planted-bugs-{name}"));
        fs::copy(project.root.join(".relaysim/builds").join(verdicts[0]["build_id"].as_str().unwrap()), &path).unwrap();
        path
    })
}

impl Farm {
    fn with_planted_bugs(coordinator_count: usize) -> Self {
        let mut farm = Self { executable_path: BUILDS[1].clone(), ..Self::new(coordinator_count) };
        farm.variables.extend([("RELAYSIM_NO_DIAGNOSIS", "0".into()), ("RELAYSIM_WORK_TOKEN", WORK_TOKEN.into())]);
        farm
    }

    /// Starts a worker that has only the right to work.
    fn start_restricted_worker(&self, name: &str) -> Process {
        let mut command = self.create_command(&["farm", "worker", "--jobs=1", "--name", name]);
        Process::spawn(command.env("RELAYSIM_TOKEN", WORK_TOKEN))
    }

    /// Returns the report of `relaysim ARGUMENTS`, and its present and absent causes by their messages.
    fn write_report(&self, arguments: &[&str]) -> (Value, BTreeMap<String, Value>) {
        self.run_relaysim(&[arguments, &["--report=report.json"]].concat()).assert_exit_code(1);
        let document: Value = serde_json::from_slice(&fs::read(self.get_path("report.json")).unwrap()).unwrap();
        let report = document["campaigns"][0].clone();
        let causes = ["failure_groups", "absent_causes"].into_iter().flat_map(|key| report[key].as_array().unwrap());
        let causes = causes.map(|cause| (cause["message_pattern"].as_str().unwrap().into(), cause.clone())).collect();
        (report, causes)
    }

    fn run_night(&self, version: usize, options: &[&str]) -> (Value, BTreeMap<String, Value>) {
        let farm_option = format!("--farm=http://{}", self.addresses.last().unwrap());
        self.write_report(
            &[&["run", &farm_option, "--executable", BUILDS[version].to_str().unwrap()], options].concat(),
        )
    }

    fn read_url(&self, url: &Value) -> (u16, String) {
        let path = relaysim_farm::Url::parse(url.as_str().unwrap()).unwrap().path().to_owned();
        self.send_request(TOKEN, &format!("GET {path}"), &[])
    }

    fn prune_everything(&self) {
        self.run_relaysim(&["farm", "prune", "--older-than=0s", "--include-failures"]).assert_exit_code(0);
    }
}

#[track_caller]
fn assert_necessary_faults(causes: &BTreeMap<String, Value>) {
    let expected_faults = [
        (CACHE, &["restart cache"][..]),
        (EDGE, &["restart edge", "restart edge"]),
        (SESSION, &["restart store", "isolate relay"]),
    ];
    for (message, cause) in causes {
        let (diagnosis, expected) = (&cause["diagnosis"], BTreeMap::from(expected_faults)[&**message]);
        let schedule = relaysim_format::parse_schedule(diagnosis["schedule"].as_str().unwrap()).unwrap();
        let faults = Vec::from_iter(schedule.faults.iter().map(|fault| fault.fault.to_string()));
        assert_eq!((&diagnosis["fault_count"], faults.len()), (&expected.len().into(), expected.len()), "{diagnosis}");
        assert!(faults.iter().zip(expected).all(|(fault, prefix)| fault.starts_with(prefix)), "{diagnosis}");
        assert!(diagnosis["original_fault_count"].as_u64() > Some(6), "{diagnosis}");
        assert!(diagnosis["failure_rate"]["failure_count"].as_u64() > Some(0), "{diagnosis}");
        assert!(diagnosis["decisive_window"]["end_ns"].is_u64() && diagnosis["notes"][0].is_null(), "{diagnosis}");
    }
}

#[test]
fn night_diagnoses_three_bugs_and_the_next_resolves_the_fixed_one() {
    let farm = Farm::with_planted_bugs(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _workers = ["a", "b"].map(|name| farm.start_restricted_worker(name));
    let (old_report, causes) = farm.run_night(0, &["--seeds=0..2", "--no-diagnosis", "--wait-for-diagnosis"]);
    assert!(causes[CACHE]["diagnosis_state"].is_null());

    let (report, _) = farm.run_night(1, &["--seeds=0..64"]);
    let attach = ["farm", "attach", &report["campaign_id"].to_string(), "--wait-for-diagnosis"];
    let (later_report, first_causes) = farm.write_report(&attach);
    assert_eq!((&later_report["passed_count"], &later_report["failed_count"]), (&54.into(), &10.into()));
    assert_eq!(farm.list_campaigns().len(), 2);
    assert_eq!(first_causes.len(), 3);
    assert_necessary_faults(&first_causes);
    let [old_build, build] = [&old_report, &report].map(|report| &report["build_id"].as_str().unwrap()[..12]);
    let get_range = |message: &str| first_causes[message]["diagnosis"]["regression_range"].as_str().unwrap();
    assert_eq!(get_range(EDGE), format!("the cause appeared between build {old_build} and build {build}"));
    assert!(get_range(SESSION).ends_with(&format!("build {old_build}, already has it")), "{}", get_range(SESSION));

    farm.prune_everything();
    assert!(farm.list_campaigns().is_empty());
    for (message, cause) in &first_causes {
        let diagnosis = &cause["diagnosis"];
        let output = farm.run_relaysim(&["replay", diagnosis["bundle"].as_str().unwrap()]);
        output.assert_exit_code(0).assert_contains(message);
        assert!(farm.read_url(&diagnosis["capture"]).1.contains("ping"));
        assert!(farm.read_url(&cause["diagnosis_page"]).1.contains(diagnosis["faults"][0].as_str().unwrap()));
    }

    // No seed of this night has the faults of the two rare bugs, and its passes alone would resolve neither.
    let get_statuses = |causes: &BTreeMap<_, Value>| [CACHE, EDGE, SESSION].map(|key| causes[key]["status"].clone());
    let (_, causes) = farm.run_night(2, &["--seeds=100..164", "--wait-for-diagnosis"]);
    assert_eq!(get_statuses(&causes), ["ongoing", "resolved", "ongoing"]);
    assert!(farm.read_url(&causes[EDGE]["diagnosis_page"]).1.contains("(later)</td>\n<td>absent<"));
    assert_eq!(causes[CACHE]["diagnosis_page"], first_causes[CACHE]["diagnosis_page"]);

    let (_, causes) = farm.run_night(1, &["--seeds=9..11", "--wait-for-diagnosis"]);
    assert_eq!(causes[EDGE]["status"], "returned");
    assert_ne!(causes[EDGE]["diagnosis_page"], first_causes[EDGE]["diagnosis_page"]);
    farm.prune_everything();
    let statuses = [&first_causes, &causes].map(|causes| farm.read_url(&causes[EDGE]["diagnosis"]["bundle"]).0);
    assert_eq!(statuses, [404, 200]);

    // The diagnosed schedule passes on this build, although a seed has the cause.
    let (_, causes) = farm.run_night(0, &["--seeds=200..264", "--wait-for-diagnosis"]);
    assert_eq!(causes[EDGE]["diagnosis"]["fault_count"], 3);
    let (_, later_causes) = farm.run_night(2, &["--seeds=300..364", "--wait-for-diagnosis"]);
    assert_eq!(later_causes[EDGE]["status"], "resolved");
    assert_eq!(later_causes[EDGE]["diagnosis_page"], causes[EDGE]["diagnosis_page"]);
}

#[test]
fn passes_of_a_schedule_on_a_build_with_the_cause_give_no_regression_range() {
    let farm = Farm::with_planted_bugs(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _worker = farm.start_restricted_worker("a");
    let (report, _) = farm.run_night(0, &["--seeds=200", "--no-diagnosis"]);
    let (_, causes) = farm.run_night(1, &["--seeds=10", "--wait-for-diagnosis"]);
    let range = causes[EDGE]["diagnosis"]["regression_range"].as_str().unwrap();
    let build = &report["build_id"].as_str().unwrap()[..12];
    let reason = format!("the cause is unresolved since build {build}, but this schedule passes in build {build}");
    assert_eq!(range, format!("the build that introduced the cause is unknown: {reason}"));
}

#[test]
#[ignore = "needs PostgreSQL, SeaweedFS"]
fn diagnosis_survives_the_loss_of_its_client_its_worker_and_a_coordinator() {
    let mut farm = Farm::with_planted_bugs(2);
    let (_postgresql, s3_server) = (start_postgresql(&mut farm), S3Server::new(&mut farm));
    let s3_process = s3_server.start_process();
    let start_coordinator = |index| farm.start_server(index, &["coordinator", "--lease-duration=2s"]);
    let [first_coordinator, second_coordinator] = [0, 1].map(start_coordinator);
    // Only a diagnosis has a schedule in its runs.
    let statement =
        r#"! grep -q '"faults\?":\[{' request-$$ || { touch started; while kill -0 $PPID; do sleep 0.1; done; }"#;
    let client = farm.start_campaign(&["--seeds=10..17"]);
    client.wait_for_text("Running planted_bugs");
    drop(client);
    let worker = farm.start_worker("lost", statement);
    wait_until(|| farm.get_path("started").exists());
    drop((worker, first_coordinator));
    let first_coordinator = start_coordinator(0);
    let _worker = farm.start_restricted_worker("a");
    let id = farm.list_campaigns()[0]["id"].to_string();
    assert_necessary_faults(&farm.write_report(&["farm", "attach", &id, "--wait-for-diagnosis"]).1);
    let history: Value =
        serde_json::from_str(&farm.read_url(&format!("http://farm/api/history/{id}").into()).1).unwrap();
    assert_eq!(history["diagnoses"].as_array().unwrap().len(), 1);

    farm.prune_everything();
    drop((first_coordinator, second_coordinator));
    farm.run_relaysim(&["farm", "copy-store"]).assert_exit_code(0);
    drop(s3_process);
    farm.variables.retain(|(name, _)| *name != "RELAYSIM_STORE_URL");
    let _coordinator = farm.start_server(1, &["coordinator"]);
    let edge = &farm.run_night(2, &["--seeds=100..148", "--wait-for-diagnosis"]).1[EDGE];
    assert_eq!(edge["status"], "resolved");
    assert_eq!(farm.read_url(&edge["diagnosis"]["capture"]).0, 200);
    farm.run_relaysim(&["replay", edge["diagnosis"]["bundle"].as_str().unwrap()]).assert_exit_code(0);
}

#[test]
#[ignore = "needs chromium"]
fn page_of_a_campaign_that_is_diagnosed_later_leads_to_the_faults_and_the_files() {
    let farm = Farm::with_planted_bugs(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let _worker = farm.start_restricted_worker("a");
    let id = farm.run_night(1, &["--seeds=1", "--no-diagnosis"]).0["campaign_id"].to_string();
    let output = farm.run_relaysim(&["farm", "diagnose", &id, "--report=report.html"]);
    output.assert_exit_code(1).assert_contains("restart cache").assert_contains("diagnosis (complete)");
    assert!(load_page(farm.get_path("report.html")).contains("1 of "));

    let open_page = |path: &str| {
        let document = load_page(format!("http://user:{TOKEN}@{}/{path}", farm.addresses[0]));
        assert!(!document.contains("<i>"), "{document}");
        document
    };
    let find_text = |document: &str, pattern: &str| {
        let captures = Regex::new(pattern).unwrap().captures(document);
        captures.unwrap_or_else(|| panic!("no match for {pattern} in {document}"))[1].to_owned()
    };
    let page = open_page(&find_text(&open_page(&format!("campaigns/{id}")), r#"href="([^"]+)">Diagnosis<"#));
    assert_eq!(find_text(&page, r#"id="fault-count">(\d+) of"#), "1");
    assert!(find_text(&page, r#"id="faults">([^<]+)"#).contains("restart cache"));
    find_text(&page, r#"(?s)id="decisive-window">.*Probability of the failure.*(&lt;i&gt;start&lt;/i&gt; 2)"#);
    let download = |name: &str| {
        let path = find_text(&page, &format!(r#"href="([^"]+)"[^>]*>Download the {name}<"#));
        assert_eq!(farm.send_request(TOKEN, &format!("GET /{path}"), &["--output", name]).0, 200);
        fs::read(farm.get_path(name)).unwrap()
    };
    assert!(download("capture").starts_with(b"\n\r\r\n") && download("bundle").starts_with(b"RSIMBNDL"));
    download("schedule");
    let options = ["run", "--seeds=0", "--schedule=schedule", "--executable", BUILDS[1].to_str().unwrap()];
    farm.run_relaysim(&options).assert_exit_code(1).assert_contains(CACHE);
    farm.run_relaysim(&["replay", &find_text(&page, r"relaysim replay ([^<\s]+)")]).assert_exit_code(0);
}

#[test]
fn uploaded_failure_gets_one_page_and_a_diagnosis() {
    let farm = Farm::with_planted_bugs(1);
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let options = ["run", "--seeds=0..2", "--save-bundles", "--message-format=json", "--executable"];
    let output = farm.run_relaysim(&[&options[..], &[BUILDS[1].to_str().unwrap()]].concat());
    let verdicts = output.assert_exit_code(1).parse_verdicts();
    let upload = |index: usize| farm.run_relaysim(&["farm", "upload", verdicts[index]["bundle"].as_str().unwrap()]);
    upload(0).assert_exit_code(2).assert_contains("not a failure");
    let [url, second_url] = [1, 1].map(|index| Value::from(upload(index).assert_exit_code(0).stdout.trim()));
    assert_eq!(url, second_url);

    // It is active until a worker connects.
    farm.prune_everything();
    let page = farm.read_url(&url).1;
    let bundle_url = &Regex::new(r"relaysim replay ([^<\s]+)").unwrap().captures(&page).unwrap()[1];
    farm.run_relaysim(&["replay", bundle_url]).assert_exit_code(0).assert_contains(CACHE);
    let _worker = farm.start_restricted_worker("a");
    wait_until(|| farm.read_url(&url).1.contains(">complete<"));
    assert!(farm.read_url(&url).1.contains(r#"id="fault-count">1 of"#));

    let campaign_id = farm.run_night(1, &["--seeds=1", "--no-diagnosis"]).0["campaign_id"].clone();
    let id = url.as_str().unwrap().rsplit('/').next().unwrap();
    for request in [
        format!("GET /api/diagnoses/{id}/campaigns/{campaign_id}/verdicts"),
        format!("POST /api/diagnoses/{id}/campaigns/{campaign_id}/cancel"),
    ] {
        assert_eq!(farm.send_request(WORK_TOKEN, &request, &[]).0, 404, "{request}");
    }
    wait_until(|| {
        farm.prune_everything();
        farm.read_url(&url).0 == 404
    });
    assert_eq!(fs::read_dir(farm.get_path(".relaysim-farm/store/builds")).unwrap().count(), 0);
}

#[test]
fn cancelled_diagnosis_is_retried_and_nondeterminism_gets_its_reason() {
    let mut farm = Farm::new(1);
    farm.variables.push(("RELAYSIM_NO_DIAGNOSIS", "0".into()));
    let _coordinator = farm.start_server(0, &["coordinator"]);
    let worker = farm.start_worker("a", "[ $seed != 7 ] || [ -e executed ] || { touch executed; mode=fail; }");
    let options = ["--seeds=7", "--parameter=mode=pass", "--no-diagnosis"];
    farm.run_campaign(&options).assert_exit_code(3);
    drop(worker);
    let id = farm.list_campaigns()[0]["id"].to_string();
    let client = Process::spawn(&mut farm.create_command(&["farm", "diagnose", &id]));
    let read_diagnosis = || {
        let history = farm.send_request(TOKEN, &format!("GET /api/history/{id}"), &[]).1;
        serde_json::from_str::<Value>(&history).unwrap()["diagnoses"][0].clone()
    };
    wait_until(|| read_diagnosis()["id"].is_i64());
    let diagnosis_id = read_diagnosis()["id"].to_string();
    // Its job starts once its bundle is copied.
    wait_until(|| farm.run_relaysim(&["farm", "cancel", &diagnosis_id]).exit_code == Some(0));
    client.wait_for_exit().assert_exit_code(3).assert_contains("diagnosis (failed)");
    assert!(farm.send_request(TOKEN, &format!("GET /diagnoses/{diagnosis_id}"), &[]).1.contains("was cancelled"));

    let _worker = farm.start_worker("b", "");
    let output = farm.run_relaysim(&["farm", "diagnose", &id]).assert_exit_code(3);
    let output =
        output.assert_contains(&format!("diagnosis (complete): http://{}/diagnoses/{diagnosis_id}", farm.addresses[0]));
    output.assert_contains("The schedule is not shrunk: the bundle records nondeterminism");
}
