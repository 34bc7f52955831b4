//! `cargo xtask test-installation`: installs relaysim from its packages and from git, and uses it in new crates.
//!
//! A private cargo home replaces crates.io with a directory that holds the locked dependencies and relaysim's packages.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;

use anyhow::{Result, ensure};

use crate::cargo;
use crate::process::{capture_stdout, prepend_to_search_path, run_command};

const ESCAPE_TEST: &str = "#[relaysim::test]
fn reads_real_clock(sim: &mut relaysim::Sim) {
    sim.add_client(\"client\", async {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::DGRAM, None)?;
        socket.set_nonblocking(true)?;
        tokio::net::UdpSocket::from_std(socket.into())?;
        println!(\"{:?}\", std::time::Instant::now());
        std::io::Result::Ok(())
    });
}
";
const ESCAPE_LOCATION: &str = "tests/escape.rs:7";

pub fn test_installation() -> Result<()> {
    let directory = tempfile::TempDir::with_prefix("relaysim-installation-")?;
    let registry = create_registry(directory.path())?;
    let create_environment = |name| Environment::create(directory.path().join(name), &registry);
    thread::scope(|scope| {
        let git_thread = scope.spawn(|| test_git_installation(&create_environment("git")?));
        let environment = create_environment("registry")?;
        environment.install_cli(&[])?;
        environment.test_new_crate("from-registry", "relaysim = \"=")?;
        git_thread.join().expect("the thread panicked")
    })
}

/// This installs the last commit, not the working tree.
fn test_git_installation(environment: &Environment) -> Result<()> {
    let repository = environment.root.join("relaysim.git");
    run_command(Command::new("git").args(["clone", "--bare"]).args([cargo::get_repository_root(), &repository]))?;
    environment.install_cli(&["--git", &format!("file://{}", repository.display())])?;
    environment.test_new_crate("from-git", "relaysim = { git = ")?;
    fs::remove_dir_all(repository)?;
    environment.test_new_crate("from-deleted-repository", "home/git/checkouts/")
}

/// Returns the path of a new directory source in `root`.
fn create_registry(root: &Path) -> Result<PathBuf> {
    let registry = root.join("vendor");
    capture_stdout(cargo::create_command(".").args(["vendor", "--locked", "--respect-source-config"]).arg(&registry))?;
    let mut command = cargo::create_command(".");
    command.args(["package", "--workspace"]);
    command.args(["--exclude=xtask", "--exclude=relaysim-farm-check", "--exclude=relaysim-shared-fixture"]);
    capture_stdout(command.args(["--no-verify", "--allow-dirty", "--target-dir"]).arg(root))?;
    for entry in fs::read_dir(root.join("package"))? {
        let entry = entry?;
        let file_name = entry.file_name();
        let Some(name) = file_name.to_str().and_then(|name| name.strip_suffix(".crate")) else { continue };
        run_command(Command::new("tar").arg("-xf").arg(entry.path()).current_dir(&registry))?;
        fs::write(registry.join(name).join(".cargo-checksum.json"), r#"{"files": {}}"#)?;
        for license in ["LICENSE-APACHE", "LICENSE-MIT"] {
            ensure!(registry.join(name).join(license).is_file(), "package {name} lacks a symlink to {license}");
        }
    }
    Ok(registry)
}

struct Environment {
    root: PathBuf,
}

impl Environment {
    fn create(root: PathBuf, registry: &Path) -> Result<Self> {
        let config = format!("[source]\ncrates-io.replace-with = \"vendor\"\nvendor.directory = {registry:?}\n");
        fs::create_dir_all(root.join("home"))?;
        fs::write(root.join("home/config.toml"), config)?;
        Ok(Self { root })
    }

    fn create_cargo_command(&self, directory: &Path, arguments: &[&str]) -> Result<Command> {
        let home = self.root.join("home");
        let search_path = prepend_to_search_path(home.join("bin"))?;
        let mut command = Command::new(env!("CARGO"));
        command.current_dir(directory).args(arguments).env("CARGO_HOME", home).env("PATH", search_path);
        cargo::minimize_build_time(&mut command, 0).env("CARGO_TARGET_DIR", self.root.join("target"));
        Ok(command)
    }

    fn install_cli(&self, source_arguments: &[&str]) -> Result<()> {
        let arguments = ["install", "--quiet", "--debug", "--force", "cargo-relaysim"];
        run_command(self.create_cargo_command(&self.root, &arguments)?.args(source_arguments))
    }

    /// Checks that the template passes, and that an escape is reported at its line and replays.
    fn test_new_crate(&self, name: &str, expected_dependency: &str) -> Result<()> {
        run_command(&mut self.create_cargo_command(&self.root, &["new", "--lib", name])?)?;
        let directory = self.root.join(name);
        let run_cargo = |arguments: &[&str]| run_command(&mut self.create_cargo_command(&directory, arguments)?);
        run_cargo(&["relaysim", "init"])?;
        let manifest = fs::read_to_string(directory.join("Cargo.toml"))?;
        ensure!(manifest.contains(expected_dependency), "Cargo.toml lacks {expected_dependency:?}:\n{manifest}");
        run_cargo(&["relaysim", "run"])?;
        run_cargo(&["test", "--test=sim"])?;

        run_cargo(&["add", "--dev", "socket2@0.6"])?;
        fs::write(directory.join("tests/escape.rs"), ESCAPE_TEST)?;
        let arguments = ["relaysim", "run", "--test=escape", "--seeds=0", "--message-format=json"];
        let output = self.create_cargo_command(&directory, &arguments)?.stderr(Stdio::inherit()).output()?;
        let verdict: serde_json::Value = serde_json::from_slice(&output.stdout)?;
        ensure!(
            verdict["kind"] == "real_clock" && verdict["location"] == ESCAPE_LOCATION,
            "expected real_clock at {ESCAPE_LOCATION}, but the verdict is {verdict}"
        );
        let arguments = ["relaysim", "replay", verdict["bundle"].as_str().unwrap_or_default()];
        let report = capture_stdout(&mut self.create_cargo_command(&directory, &arguments)?)?;
        ensure!(!report.contains("/vendor/"), "the backtrace has frames of dependencies:\n{report}");
        Ok(())
    }
}
