//! Profile-guided builds.

use crate::farm::fixture::{Farm, TOKEN};
use crate::fixture::{CommandOutput, Project, format_client_test, run_command};
use object::{Object, ObjectSection};
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

/// Fails for about half of the seeds, after a loop that the profile marks as hot.
const STATEMENTS: &str = r#"
    use std::hash::BuildHasher;
    let state = std::hash::RandomState::new();
    for index in 0..2000 {
        assert_eq!(profile_guided::count_call(), (index, index));
        tokio::time::sleep(std::time::Duration::from_millis(state.hash_one(index) % 3)).await;
    }
    assert!(state.hash_one("result") % 2 == 0)"#;

/// The profile can inline a hot future into the executor, which changes the thread-locals between polls.
const LIBRARY: &str = "
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
    static COUNT: AtomicU64 = AtomicU64::new(0);
    thread_local!(static THREAD_COUNT: AtomicU64 = const { AtomicU64::new(0) });
    #[inline]
    pub fn count_call() -> (u64, u64) {
        #[cfg(target_arch = \"x86_64\")]
        if std::hint::black_box(false) {
            unsafe { std::arch::asm!(\".rept 4\", \"rdtsc\", \".endr\", out(\"eax\") _, out(\"edx\") _) };
        }
        (COUNT.fetch_add(1, Relaxed), THREAD_COUNT.with(|count| std::hint::black_box(count).fetch_add(1, Relaxed)))
    }";

const GENERATING_TEST: &str = r#"
    #[relaysim::test]
    fn generates_faults(sim: &mut relaysim::Sim) {
        sim.add_host("server", std::future::pending::<std::io::Result<()>>);
        sim.add_client("client", async { std::io::Result::Ok(()) });
        if sim.seed() == 9 {
            sim.generate_faults(relaysim::FaultProfile::new("server"));
        }
    }"#;

fn get_field_values(output: &CommandOutput, field: &str) -> Vec<Value> {
    output.parse_verdicts().iter().map(|verdict| verdict.get(field).expect(field).clone()).collect()
}

/// Checks that the guard traps the instructions of `LIBRARY` that training never executed, and that no edge has a guard.
fn check_split_code(build_path: &Path) {
    let contents = fs::read(build_path).unwrap();
    let executable = object::File::parse(contents.as_slice()).unwrap();
    let [code, sites] = [".text.split", ".relaysim_sites"].map(|name| executable.section_by_name(name).unwrap());
    assert!(executable.section_by_name("__sancov_guards").is_none());
    let offset = code.data().unwrap().windows(8).position(|bytes| bytes == [0x0f, 0x31].repeat(4)).unwrap();
    let address = code.address() as u32 + offset as u32;
    assert!(sites.data().unwrap().as_chunks().0.contains(&address.to_le_bytes()));
}

#[test]
fn profile_guided_campaign_keeps_verdicts_and_resumes() {
    let project = Project::new_optimized("profile_guided");
    let test = format_client_test("sleeps", STATEMENTS)
        .replace("sim.add_client(\"client\",", "for name in [\"a\", \"b\"] { sim.add_client(name,");
    project.write_file("src/lib.rs", LIBRARY).write_file("tests/training.rs", test + "}" + GENERATING_TEST);
    let expected = project
        .run_campaign(&["sleeps", "--seeds=0..32", "--release"])
        .assert_exit_code(1)
        .assert_contains("the release profile");
    let passed_seed = get_field_values(&expected, "status").iter().position(|status| status == "passed").unwrap();

    let check_campaign = |extra_arguments: &[&str], is_resumed: bool| {
        let mut command = project.create_relaysim_command(&["run", "sleeps", "--message-format=json", "--seeds=0..32"]);
        let output = run_command(command.args(extra_arguments).env("RELAYSIM_TOKEN", TOKEN)).assert_exit_code(1);
        for field in ["seed", "status", "trace_hash"] {
            assert_eq!(get_field_values(&output, field), get_field_values(&expected, field), "{field}");
        }
        let list_locations = |output: &CommandOutput| {
            Vec::from_iter(output.parse_verdicts().iter().map(|verdict| verdict["location"].clone()))
        };
        assert_eq!(list_locations(&output), list_locations(&expected));
        assert!(get_field_values(&output, "resumed").iter().all(|value| *value == is_resumed), "{}", output.stdout);
        output
    };
    // The target directory outlives the project, and no other test uses its profiles.
    let profile_directory = &project.target_directory.join("relaysim/profiles");
    // Merged profiles stay. They are named after their contents, and a new file would recompile every dependency.
    let list_files = |extension: &'static str| {
        let paths = fs::read_dir(profile_directory).into_iter().flatten().map(|entry| entry.unwrap().path());
        paths.filter(move |path| path.extension() == Some(extension.as_ref()))
    };
    let clear_profiles = || list_files("profraw").chain(list_files("guards")).try_for_each(fs::remove_file);

    clear_profiles().unwrap();
    let output = check_campaign(&["--pgo"], false);
    assert_eq!(output.stderr.matches("Training sleeps").count(), passed_seed.min(3) + 1, "{}", output.stderr);
    assert!(!output.stderr.contains("warning"), "{}", output.stderr);
    output.assert_contains("Compiling profile_guided").assert_contains("the pgo profile");
    let output = check_campaign(&["--pgo"], true);
    assert!(!output.stderr.contains("Training") && !output.stderr.contains("Compiling"), "{}", output.stderr);

    // The build depends neither on the seeds nor on the cache.
    let build_ids = get_field_values(&output, "build_id");
    let build_path = project.root.join(".relaysim/builds").join(build_ids[0].as_str().unwrap());
    if cfg!(target_arch = "x86_64") {
        check_split_code(&build_path);
    }

    // That build refuses automatic triggers. Training on their test keeps the guards, although seed 0 generates no fault.
    project
        .run_campaign(&["generates_faults", "--seeds=9", "--executable", build_path.to_str().unwrap()])
        .assert_exit_code(2)
        .assert_contains("this build has no automatic triggers");
    // An invalid profile ends the command before it compiles the simulator again.
    list_files("profraw").for_each(|path| fs::write(path, "invalid").unwrap());
    project.run_campaign(&["--pgo"]).assert_contains("the profile of a training run is invalid");
    let decisions = BTreeSet::from_iter(list_files("guards").map(|path| fs::read(path).unwrap()));
    assert_eq!(decisions, [vec![0], vec![1]].into());

    clear_profiles().unwrap();
    project.write_file("src/lib.rs", LIBRARY);
    let output = project.run_campaign(&["sleeps", "--pgo", "--seeds=7"]).assert_contains("Training sleeps on seed 0");
    assert_eq!(output.stderr.matches("Compiling profile_guided").count(), 2, "{}", output.stderr);
    assert_eq!(get_field_values(&output, "build_id"), build_ids[..1]);

    let farm = Farm::new(1);
    let _server = farm.start_server(0, &["up", "--workers=1"]);
    let farm_option = format!("--farm=http://{}", farm.addresses[0]);
    assert_eq!(get_field_values(&check_campaign(&[&farm_option], false), "build_id"), build_ids);
    let output = check_campaign(&[&farm_option, "--no-pgo"], false);
    assert_eq!(get_field_values(&output, "build_id"), get_field_values(&expected, "build_id"));

    // A killed training run leaves no profile, so the release build's campaign resumes, with or without the runner.
    clear_profiles().unwrap();
    project.write_file("runner.sh", "[ \"$2\" = --relaysim-run ] && kill -KILL $$\nexec \"$@\"");
    check_campaign(&["--pgo", "--runner=sh runner.sh"], true).assert_contains("the training run failed");
    check_campaign(&["--pgo"], true).assert_contains("test sleeps has no profile");
    assert_eq!(fs::read_dir(project.root.join(".relaysim/builds")).unwrap().count(), 2);
}

/// A quick build has the same tables, so this test needs no profile-guided build of the simulator.
#[test]
#[cfg(target_arch = "x86_64")]
fn logged_accesses_change_neither_hashes_nor_failures() {
    use relaysim_format::{RunRequest, RunSpec, protocol::Frame};
    let project = Project::new_optimized("access_history");
    project.write_file("src/lib.rs", "use std::sync::atomic::*; pub static SUM: AtomicU64 = AtomicU64::new(0);");
    project.write_file("tests/sessions.rs", include_str!("sources/access_history_test.rs"));
    let seeds = "--seeds=0..5";
    let expected = project.run_campaign(&[seeds]).assert_exit_code(1);
    assert_eq!(
        get_field_values(&expected, "status"),
        ["passed", "passed", "failed", "failed", "failed"],
        "{}",
        expected.stdout
    );
    let build_path = project.root.join("build");
    let copy_build = |output: &CommandOutput| {
        let build_id = &get_field_values(output, "build_id")[0];
        fs::copy(project.root.join(".relaysim/builds").join(build_id.as_str().unwrap()), &build_path).unwrap();
    };
    copy_build(&expected);

    let training_path = relaysim_build::write_site_training_build(&build_path).unwrap().unwrap();
    let request = RunRequest::new(RunSpec { test: "reads_entries".into(), ..RunSpec::default() });
    let mut site_indices = BTreeSet::new();
    let execution =
        relaysim_runner::Executable::new(training_path).execute_streaming(&request, &Default::default(), |frame| {
            if let Frame::Profile(bytes) = frame {
                site_indices.extend(bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes));
            }
        });
    assert!((1..10).contains(&site_indices.len()), "{site_indices:?} {:?}", execution.map(|run| run.summary.result));

    let logging_path = relaysim_build::write_logging_build(&build_path, &site_indices).unwrap();
    let output = project.run_campaign(&[seeds, "--executable", logging_path.to_str().unwrap()]).assert_exit_code(1);
    let list_results = |output: &CommandOutput| {
        let verdicts = output.parse_verdicts().into_iter().filter(|verdict| verdict["seed"] != 1);
        Vec::from_iter(verdicts.map(|verdict| ["status", "trace_hash", "location"].map(|field| verdict[field].clone())))
    };
    assert_eq!(list_results(&output), list_results(&expected));
    output.assert_contains("a stub has logged");

    // With edge guards, the history's own branches would change the generated faults.
    fs::remove_file(&build_path).unwrap();
    copy_build(
        &project.append_to_file("tests/sessions.rs", GENERATING_TEST).run_campaign(&["reads_entries", "--seeds=1"]),
    );
    assert_eq!(relaysim_build::write_site_training_build(&build_path).unwrap(), None);
}
