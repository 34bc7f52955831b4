//! Temporary cargo projects outside the repository.
//!
//! Projects share target directories, the lock file of `fixtures/dependencies` and one set of rustflags, so their
//! dependencies compile once. Other flags, or other features of a dependency such as `syn`, compile the simulator again.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use memchr::memmem;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tempfile::TempDir;

/// The rustflags in each project's `.cargo/config.toml`.
pub const RUSTFLAGS: &str = "--cfg fixture_rustflag";

const PRIVATE_TARGET_PREFIX: &str = "private fixture target";

const TEMPORARY_PREFIX: &str = "relaysim-test-";

/// A line for `[dependencies]`. The default features would change those of `syn`.
pub const TRACING_DEPENDENCY: &str =
    "tracing = { version = \"0.1\", default-features = false, features = [\"std\"] }\n";

pub fn get_repository_root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

/// A killed test process cannot delete its directories, so this also deletes those that no process has locked.
pub fn create_temporary_directory() -> TempDir {
    for entry in fs::read_dir(std::env::temp_dir()).unwrap().flatten() {
        // An empty directory may be about to be locked.
        if entry.file_name().to_string_lossy().starts_with(TEMPORARY_PREFIX)
            && entry.path().read_dir().is_ok_and(|mut entries| entries.next().is_some())
            && fs::File::open(entry.path()).is_ok_and(|file| file.try_lock().is_ok())
        {
            // Another user can own the directory, and another test can be deleting it.
            let _ = fs::remove_dir_all(entry.path());
        }
    }
    let directory = TempDir::with_prefix(TEMPORARY_PREFIX).unwrap();
    Box::leak(Box::new(fs::File::open(&directory).unwrap())).lock().unwrap();
    directory
}

/// Returns a manifest without dependencies.
pub fn format_package(name: &str) -> String {
    format!("[package]\nname = {name:?}\nversion = \"0.1.0\"\nedition = \"2024\"\n")
}

/// Returns a manifest that depends on relaysim and tokio. It ends inside `[dependencies]`.
pub fn format_manifest(name: &str) -> String {
    let relaysim_directory = get_repository_root().join("crates/relaysim");
    format_package(name)
        + &format!("[dev-dependencies]\nrelaysim.path = {relaysim_directory:?}\n")
        + "[dependencies]\ntokio = { version = \"1\", features = [\"full\"] }\n"
}

/// Returns a test whose only client executes `statements`.
pub fn format_client_test(name: &str, statements: &str) -> String {
    format!(
        "#[relaysim::test]\nfn {name}(sim: &mut relaysim::Sim) {{\n    \
         sim.add_client(\"client\", async {{ {statements}; Ok::<(), std::io::Error>(()) }});\n}}\n"
    )
}

/// A package in a temporary directory whose path contains a space.
#[derive(Serialize, Deserialize)]
pub struct Project {
    pub root: PathBuf,
    pub target_directory: PathBuf,
    /// `None` after [`Self::persist`].
    #[serde(skip)]
    directory: Option<TempDir>,
}

/// Returns whether `executable` names the temporary directory `name`, and no other one that still exists. It names the
/// directory of its own project, and those of the projects that compiled its dependencies.
fn is_last_project_of(executable: &[u8], name: &[u8]) -> bool {
    let offsets = memmem::find_iter(executable, TEMPORARY_PREFIX);
    let names = BTreeSet::from_iter(offsets.filter_map(|offset| executable.get(offset..offset + name.len())));
    let is_in_use = |other: &[u8]| other != name && std::env::temp_dir().join(OsStr::from_bytes(other)).exists();
    names.contains(name) && !names.iter().any(|other| is_in_use(other))
}

impl Drop for Project {
    /// Deletes the project's artifacts. Cargo names them after the temporary path, so no later build replaces them.
    fn drop(&mut self) {
        let Some(directory) = &self.directory else { return };
        if self.target_directory.to_string_lossy().contains(PRIVATE_TARGET_PREFIX) {
            let _ = fs::remove_dir_all(&self.target_directory);
        }
        let pattern = directory.path().file_name().unwrap().as_encoded_bytes();
        let triple = format!("{}-unknown-linux-gnu", std::env::consts::ARCH);
        let artifact_directory = self.target_directory.join("relaysim/cargo").join(triple).join("relaysim/deps");
        for path in fs::read_dir(artifact_directory).into_iter().flatten().flatten().map(|entry| entry.path()) {
            if path.extension().is_none() && fs::read(&path).is_ok_and(|bytes| is_last_project_of(&bytes, pattern)) {
                let _ = [path.with_extension("build"), path].map(fs::remove_file);
            }
        }
    }
}

impl Project {
    /// Creates an empty library with the manifest of [`format_manifest`]. Each test uses its own `name`.
    pub fn new(name: &str) -> Self {
        Self::with_optimization_level(name, 0)
    }

    /// Like [`Self::new`], for a test that optimizations can break. Its builds take several times as long.
    pub fn new_optimized(name: &str) -> Self {
        Self::with_optimization_level(name, 3)
    }

    /// For fat LTO, which occupies one core for minutes. In a shared target directory, such builds would run in sequence.
    pub fn new_for_lto(name: &str) -> Self {
        Self::new_optimized(name).use_private_target_directory()
    }

    /// Selects a target directory that is deleted with the project.
    pub fn use_private_target_directory(mut self) -> Self {
        self.target_directory
            .set_file_name(format!("{PRIVATE_TARGET_PREFIX} {}", self.root.file_name().unwrap().display()));
        self
    }

    /// Moves the project to a directory that outlives this process, for `share_fixture!`. The next run replaces it.
    pub fn persist(mut self, key: &str) -> Self {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one((env!("CARGO_TARGET_TMPDIR"), key));
        let destination = std::env::temp_dir().canonicalize().unwrap().join(format!("relaysim-fixture-{hash:016x}"));
        let _ = fs::remove_dir_all(&destination);
        let source = self.directory.take().unwrap().keep().canonicalize().unwrap();
        self.root = destination.join(self.root.strip_prefix(&source).unwrap());
        fs::rename(source, destination).unwrap();
        self
    }

    fn with_optimization_level(name: &str, level: u8) -> Self {
        let directory = create_temporary_directory();
        let root = directory.path().canonicalize().unwrap().join("with space").join(name);
        // Builds in one directory wait for each other, and two levels share only the crates for the host.
        let group = std::env::var("NEXTEST_TEST_GROUP").ok().filter(|_| level == 0).unwrap_or_default();
        let directory_name = format!("fixture target {level}{}", group.split('-').next().unwrap());
        let target_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join(directory_name);
        let project = Self { root, target_directory, directory: Some(directory) };
        project.write_file("Cargo.toml", format_manifest(name)).write_file("src/lib.rs", "");
        project.write_file("Cargo.lock", include_str!("../fixtures/dependencies/Cargo.lock"));
        // With `--release`, link-time optimization would compile the dependencies again for each project; `tests/harness`
        // keeps it. One codegen unit is optimized with the least CPU time.
        let unit_count = if level == 0 { 16 } else { 1 };
        let config = format!(
            "build.rustflags = {RUSTFLAGS:?}\nprofile.dev.debug = false\n\
             [profile.relaysim]\nlto = false\ncodegen-units = {unit_count}\nopt-level = {level}\n"
        );
        project.write_file(".cargo/config.toml", config);
        project
    }

    /// For a test that changes the rustflags or the linking. Its long build then does not delay the other projects.
    pub fn separate_target_directory(mut self) -> Self {
        self.target_directory.as_mut_os_string().push(" flags");
        self
    }

    /// Writes the file at `path`, relative to the root. One leading `..` stays inside the temporary directory.
    pub fn write_file(&self, path: &str, contents: impl AsRef<[u8]>) -> &Self {
        let path = self.root.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
        self
    }

    /// Writes the manifest and the library of a package in `directory`.
    pub fn write_package(&self, directory: &str, manifest: String, source: &str) -> &Self {
        self.write_file(&format!("{directory}/Cargo.toml"), manifest)
            .write_file(&format!("{directory}/src/lib.rs"), source)
    }

    pub fn append_to_file(&self, path: &str, text: &str) -> &Self {
        self.write_file(path, self.read_file(path) + text)
    }

    pub fn read_file(&self, path: &str) -> String {
        fs::read_to_string(self.root.join(path)).unwrap()
    }

    /// Returns a command in the project's root with the shared target directory.
    pub fn create_command(&self, program: &str, arguments: &[&str]) -> Command {
        let mut command = Command::new(program);
        command.args(arguments).current_dir(&self.root);
        command.env("CARGO_TARGET_DIR", &self.target_directory);
        command.env("CARGO_TERM_COLOR", "never").env_remove("RUSTFLAGS").env_remove("CARGO_ENCODED_RUSTFLAGS");
        command
    }

    /// Returns the command `cargo relaysim ARGUMENTS`.
    pub fn create_relaysim_command(&self, arguments: &[&str]) -> Command {
        self.create_command(env!("CARGO_BIN_EXE_cargo-relaysim"), &[&["relaysim"], arguments].concat())
    }

    pub fn run_relaysim(&self, arguments: &[&str]) -> CommandOutput {
        run_command(&mut self.create_relaysim_command(arguments))
    }

    /// Runs `cargo relaysim run --message-format json ARGUMENTS`.
    pub fn run_campaign(&self, arguments: &[&str]) -> CommandOutput {
        self.run_relaysim(&[&["run", "--message-format", "json"], arguments].concat())
    }

    pub fn run_cargo(&self, arguments: &[&str]) -> CommandOutput {
        run_command(&mut self.create_command(env!("CARGO"), arguments))
    }
}

pub fn run_command(command: &mut Command) -> CommandOutput {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    CommandOutput {
        exit_code: output.status.code(),
        stdout: String::from_utf8_lossy(&output.stdout).into_owned(),
        stderr: String::from_utf8_lossy(&output.stderr).into_owned(),
    }
}

pub struct CommandOutput {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl CommandOutput {
    #[track_caller]
    pub fn assert_exit_code(self, expected: i32) -> Self {
        assert_eq!(self.exit_code, Some(expected), "\n{}\n{}", self.stdout, self.stderr);
        self
    }

    /// Asserts that stdout or stderr contains `expected`.
    #[track_caller]
    pub fn assert_contains(self, expected: &str) -> Self {
        let text = format!("{}\n{}", self.stdout, self.stderr);
        assert!(text.contains(expected), "the output lacks {expected:?}:\n{text}");
        self
    }

    /// Returns the verdict lines of JSON output, sorted by seed.
    pub fn parse_verdicts(&self) -> Vec<Value> {
        let messages = self.stdout.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let mut verdicts: Vec<_> = messages.filter(|message| message["type"] == "verdict").collect();
        verdicts.sort_by_key(|verdict| verdict["seed"].as_u64());
        verdicts
    }

    /// Asserts that a campaign succeeded with `expected_count` verdicts.
    #[track_caller]
    pub fn assert_passed(self, expected_count: usize) -> Self {
        let output = self.assert_exit_code(0);
        let statuses: Vec<_> = output.parse_verdicts().iter().map(|verdict| verdict["status"].clone()).collect();
        assert_eq!(statuses, vec!["passed"; expected_count]);
        output
    }
}

/// Returns the document that headless Chromium builds from the file or URL `page`.
pub fn load_page(page: impl AsRef<std::ffi::OsStr>) -> String {
    let profile_directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("chromium");
    command.args(["--headless", "--dump-dom", "--disable-gpu", "--no-first-run", "--disable-background-networking"]);
    command.args([
        "--disable-component-update",
        "--disable-sync",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ]);
    // Chromium refuses to start as root with its sandbox.
    command.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    command.arg(format!("--user-data-dir={}", profile_directory.path().display())).arg(page);
    run_command(&mut command).assert_exit_code(0).stdout
}
