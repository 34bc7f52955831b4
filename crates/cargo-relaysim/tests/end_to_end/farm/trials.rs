//! `shrink --farm`.

use super::fixture::{Farm, Process, wait_until};
use std::fs;

#[test]
fn shrink_on_a_farm_with_a_lost_worker_has_the_local_result() {
    let farm = Farm::new(1);
    let _coordinator = farm.start_server(0, &["coordinator", "--lease-duration=2s"]);
    let worker = farm.start_worker("a", "");
    let options = ["periodic", "--seeds=9999", "--parameter=failure_period=3", "--parameter=has_faults=true"];
    let verdicts = farm.run_campaign(&options).assert_exit_code(1).parse_verdicts();
    let (url, campaigns) = (verdicts[0]["bundle"].as_str().unwrap(), farm.list_campaigns());
    drop(worker);

    let lost_worker = farm.start_worker("lost", "touch started; while kill -0 $PPID; do sleep 0.1; done; exit 1");
    let farm_option = format!("--farm=http://{}", farm.addresses[0]);
    let shrink = Process::spawn(&mut farm.create_command(&["shrink", url, "--output=farm.toml", &farm_option]));
    wait_until(|| farm.get_path("started").exists());
    drop(lost_worker);
    let _workers = ["b", "c"].map(|name| farm.start_worker(name, "echo $seed >> seeds"));
    let outputs = [shrink.wait_for_exit(), farm.run_relaysim(&["shrink", url, "--output=local.toml", "--jobs=2"])];

    let [farm_rate, local_rate] = outputs.map(|output| {
        let output = output.assert_exit_code(0).assert_contains("Kept 0 of ");
        output.stdout.lines().find(|line| line.contains("new seeds: ")).unwrap().to_owned()
    });
    assert_eq!(farm_rate, local_rate);
    assert!(farm_rate.contains("fails 33 of 100"), "{farm_rate}");
    assert!(fs::read_to_string(farm.get_path("seeds")).unwrap().lines().count() > 100);
    let [farm_bundle, local_bundle] =
        ["farm.bundle", "local.bundle"].map(|name| relaysim_runner::read_bundle(&farm.get_path(name)).unwrap());
    assert_eq!(
        (farm_bundle.spec, farm_bundle.summary.trace_hash),
        (local_bundle.spec, local_bundle.summary.trace_hash)
    );
    assert_eq!(farm.list_campaigns(), campaigns);
}
