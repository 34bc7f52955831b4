//! Profile-guided builds: an instrumented build, cached training profiles, and a build that uses them.

pub(crate) mod access_sites;
mod access_stubs;
pub(crate) mod indexed_profile;
pub(crate) mod raw_profile;
#[cfg(test)]
mod tests;

use std::fs;
use std::io::Write;
use std::path::PathBuf;

use relaysim_format::{BuildId, RunSpec};

use self::indexed_profile::Profile;
use crate::error::{BuildError, IoContext};
use crate::filesystem::{create_canonical_directory, hash_to_file_name};
use crate::{Build, BuildOptions, Optimization, build_tests, build_variant};

/// `__llvm_profile_write_buffer` omits value profiles, and they gain nothing (journal/compiler-settings.md).
const DISABLE_VALUE_PROFILING: &str = "-Cllvm-args=-disable-vp";
const INSTRUMENTATION_RUSTFLAGS: [&str; 4] = [
    "--cfg=relaysim_instrumented",
    "-Cprofile-generate",
    "-Cllvm-args=-enable-name-compression=false",
    DISABLE_VALUE_PROFILING,
];

/// The thresholds also inline cold calls, because one that borrows a local, such as a hasher, keeps that local in
/// memory on the hot path (journal/compiler-settings.md).
const OPTIMIZATION_RUSTFLAGS: [&str; 10] = [
    DISABLE_VALUE_PROFILING,
    "-Cllvm-args=-hot-callsite-threshold=10000",
    "-Cllvm-args=-inline-cold-callsite-threshold=1000",
    "-Cllvm-args=-inlinecold-threshold=1000",
    "-Cllvm-args=-inlinehint-threshold=1000",
    // These put the hot blocks on few cache lines and pages (journal/turn-speed.md).
    "-Cllvm-args=-enable-split-machine-functions",
    "-Cllvm-args=-enable-ext-tsp-block-placement",
    "-Clink-arg=-Wl,-z,keep-text-section-prefix",
    // The instrumented build has printed the source's warnings. LLVM would add some for the harness's training code
    // and for functions that had not returned when training ended.
    "-Awarnings",
    // This changes no path, but makes cargo omit the rustflags from file names. The artifacts of a new profile then
    // replace those of the previous one instead of accumulating.
    "--remap-path-prefix=/rustc/relaysim-pgo=/rustc/relaysim-pgo",
];

/// The function of the core that a run calls if its faults can have automatic triggers.
const GUARD_REQUEST_FUNCTION: &str = "request_edge_guards";
/// The function of the prefetcher that a run first calls after 65,536 polls.
const ACCESS_HISTORY_FUNCTION: &str = "advance_access_history";

/// Whether the run that wrote `raw_profile` can have automatic triggers. It is true if the profile is empty or invalid.
pub fn needs_edge_guards(raw_profile: &[u8]) -> bool {
    let mut profile = Profile::default();
    raw_profile::add_raw_profile(&mut profile, raw_profile, None).is_err()
        || profile.has_executed_function(GUARD_REQUEST_FUNCTION)
}

/// Whether the run that wrote `raw_profile` was long enough to start its access history.
pub fn uses_access_history(raw_profile: &[u8]) -> bool {
    let mut profile = Profile::default();
    raw_profile::add_raw_profile(&mut profile, raw_profile, None).is_ok()
        && profile.has_executed_function(ACCESS_HISTORY_FUNCTION)
}

/// A build whose runs emit a raw LLVM profile. Holds the build directory's lock.
#[derive(Debug)]
pub struct InstrumentedBuild<'a> {
    /// The executables to train. Their runs end at an event limit, so their results are not verdicts.
    pub build: Build,
    /// The cache of profiles.
    pub profile_directory: PathBuf,
    options: &'a BuildOptions,
    raw_profile_paths: Vec<PathBuf>,
}

impl<'a> InstrumentedBuild<'a> {
    /// Builds the tests that `options` selects.
    pub fn create(options: &'a BuildOptions) -> Result<Self, BuildError> {
        let build = build_variant(options, Optimization::Instrumented, &INSTRUMENTATION_RUSTFLAGS)?;
        let profile_directory = create_canonical_directory(&build.build_directory.join("profiles"))?;
        Ok(Self { build, profile_directory, options, raw_profile_paths: Vec::new() })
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

    /// Builds the tests with the profiles of the training runs. Without any profile, returns the release build.
    ///
    /// Unless `has_edge_guards` is set, a run whose faults can have automatic triggers ends with a usage error.
    pub fn build_optimized_tests(self, has_edge_guards: bool) -> Result<Build, BuildError> {
        let profile_path = self.merge_profiles()?;
        // The next build takes the lock again. A merged profile is immutable, so it stays valid in between.
        drop(self.build);
        let Some(profile_path) = profile_path else {
            return build_tests(&BuildOptions { release: true, ..self.options.clone() });
        };
        let profile_flag = format!("-Cprofile-use={}", profile_path.display());
        let rustflags = [&[profile_flag.as_str()][..], &OPTIMIZATION_RUSTFLAGS].concat();
        let options = BuildOptions { omits_edge_guards: !has_edge_guards, ..self.options.clone() };
        build_variant(&options, Optimization::ProfileGuided, &rustflags)
    }

    /// The merged profile is named after its contents, so cargo recompiles only when they change.
    fn merge_profiles(&self) -> Result<Option<PathBuf>, BuildError> {
        let profile = read_profiles(&self.raw_profile_paths)?;
        if profile.is_empty() {
            return Ok(None);
        }
        let contents = profile.to_bytes();
        let path = self.profile_directory.join(hash_to_file_name(&contents)).with_extension("profdata");
        // Cargo also tracks the profile's modification time.
        if fs::read(&path).ok().as_ref() != Some(&contents) {
            fs::write(&path, contents).with_path("write", &path)?;
        }
        Ok(Some(path))
    }
}

/// Returns the sum of the raw profiles at `paths`, or an empty profile if rustc writes an unknown version.
fn read_profiles(paths: &[PathBuf]) -> Result<Profile, BuildError> {
    let mut profile = Profile::default();
    for path in paths {
        let bytes = fs::read(path).with_path("read", path)?;
        if bytes.is_empty() {
            continue;
        }
        match raw_profile::add_raw_profile(&mut profile, &bytes, None) {
            Err(error @ BuildError::UnsupportedProfileVersion { .. }) => {
                let _ = writeln!(std::io::stderr(), "warning: {error}; building without the profile");
                return Ok(Profile::default());
            }
            result => result?,
        }
    }
    Ok(profile)
}
