//! Profile-guided builds: an instrumented build, cached training profiles, and a build that uses them.
//!
//! Each build has its own cargo target directory, so neither invalidates the other or the default build.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use cargo_config2::Config;
use relaysim_format::{BuildId, RunSpec};

use crate::error::{BuildError, IoContext};
use crate::filesystem::{create_canonical_directory, hash_to_file_name};
use crate::{Build, BuildOptions, build_tests, build_variant};

/// `__llvm_profile_write_buffer` omits value profiles. Without this flag in the instrumented build, llvm-profdata rejects
/// the profile as truncated. Without it in the optimized build, LLVM expects value profiles.
const DISABLE_VALUE_PROFILING: &str = "-Cllvm-args=-disable-vp";
const INSTRUMENTATION_RUSTFLAGS: [&str; 3] =
    ["--cfg=relaysim_instrumented", "-Cprofile-generate", DISABLE_VALUE_PROFILING];

/// A build whose runs emit a raw LLVM profile. Holds the build directory's lock.
#[derive(Debug)]
pub struct InstrumentedBuild<'a> {
    /// The executables to train. Their runs end at an event limit, so their results are not verdicts.
    pub build: Build,
    /// The cache of profiles.
    pub profile_directory: PathBuf,
    options: &'a BuildOptions,
    llvm_profdata: PathBuf,
    raw_profile_paths: Vec<PathBuf>,
}

impl<'a> InstrumentedBuild<'a> {
    /// Checks that `llvm-profdata` runs, and then builds the tests that `options` selects.
    pub fn create(options: &'a BuildOptions) -> Result<Self, BuildError> {
        let llvm_profdata = find_llvm_profdata()?;
        run_llvm_profdata(Command::new(&llvm_profdata).arg("--version"))?;
        let build = build_variant(options, "instrumented", &INSTRUMENTATION_RUSTFLAGS)?;
        let profile_directory = create_canonical_directory(&build.build_directory.join("profiles"))?;
        Ok(Self { build, profile_directory, options, llvm_profdata, raw_profile_paths: Vec::new() })
    }

    /// Adds a training run, and returns the path of its raw profile.
    ///
    /// If the file does not exist, the caller must create it atomically. An empty file records a run without a profile.
    pub fn add_training_run(&mut self, build_id: BuildId, spec: &RunSpec) -> PathBuf {
        let key = serde_json::to_string(&(build_id, spec)).expect("a run spec has only string keys");
        let path = self.profile_directory.join(hash_to_file_name(key)).with_extension("profraw");
        self.raw_profile_paths.push(path.clone());
        path
    }

    /// Builds the tests with the profiles of the training runs. Without any profile, returns the default build.
    pub fn build_optimized_tests(self) -> Result<Build, BuildError> {
        let profile_path = self.merge_profiles()?;
        // The next build takes the lock again. A merged profile is immutable, so it stays valid in between.
        drop(self.build);
        let Some(profile_path) = profile_path else { return build_tests(self.options) };
        let profile_flag = format!("-Cprofile-use={}", profile_path.display());
        // The instrumented build has printed the source's warnings. LLVM would add some for the harness's training code
        // and for functions that had not returned when training ended.
        build_variant(self.options, "optimized", &[&profile_flag, DISABLE_VALUE_PROFILING, "-Awarnings"])
    }

    /// The merged profile is named after its contents, so cargo recompiles only when they change.
    fn merge_profiles(&self) -> Result<Option<PathBuf>, BuildError> {
        let mut input_paths = Vec::new();
        for path in &self.raw_profile_paths {
            if path.metadata().with_path("read", path)?.len() > 0 {
                input_paths.push(path);
            }
        }
        if input_paths.is_empty() {
            return Ok(None);
        }
        let temporary_path = self.profile_directory.join("merged.tmp");
        let mut command = Command::new(&self.llvm_profdata);
        run_llvm_profdata(command.args(["merge", "--num-threads=1", "-o"]).arg(&temporary_path).args(input_paths))?;
        let contents = fs::read(&temporary_path).with_path("read", &temporary_path)?;
        let path = self.profile_directory.join(hash_to_file_name(&contents)).with_extension("profdata");
        // Cargo also tracks the profile's modification time.
        if fs::read(&path).ok() != Some(contents) {
            fs::rename(&temporary_path, &path).with_path("write", &path)?;
        }
        Ok(Some(path))
    }
}

/// Returns `LLVM_PROFDATA`, or else the path at which rustup's `llvm-tools` component installs the program.
fn find_llvm_profdata() -> Result<PathBuf, BuildError> {
    if let Some(path) = env::var_os("LLVM_PROFDATA").filter(|path| !path.is_empty()) {
        return Ok(path.into());
    }
    let mut command = Command::from(Config::load()?.rustc());
    let output = command.arg("--print=target-libdir").output().with_path("run", command.get_program())?;
    Ok(Path::new(String::from_utf8_lossy(&output.stdout).trim_end()).with_file_name("bin/llvm-profdata"))
}

fn run_llvm_profdata(command: &mut Command) -> Result<(), BuildError> {
    let reason = match command.output() {
        Ok(output) if output.status.success() => return Ok(()),
        Ok(output) => format!("{}: {}", output.status, String::from_utf8_lossy(&output.stderr).trim()),
        Err(error) => error.to_string(),
    };
    Err(BuildError::LlvmProfdata { path: command.get_program().into(), reason })
}
