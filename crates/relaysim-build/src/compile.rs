//! Compilation of the test targets, and discovery of the tests in them.

use std::io::{self, Write};
use std::path::Path;
use std::process::Command;

use cargo_metadata::{Artifact, Message};

use crate::BuildError;
use crate::cargo::Cargo;
use crate::error::IoContext;
use crate::profile::PROFILE_NAME;
use crate::programs::duplicate_symbols::find_duplicate_name;
use crate::programs::linked_crates::read_linked_crates;
use crate::programs::{self, Program};

/// Precedes the path of each test in rustc's dependency file; see `probe/main.rs`.
const TEST_LINE_PREFIX: &str = "# env-dep:RELAYSIM_TEST:";

/// Returns every artifact of the build.
pub(crate) fn compile_tests(
    cargo: &Cargo,
    manifest_path: &Path,
    patch_config: &Path,
    facade_directory: &Path,
    programs: &[Program],
    uses_lto: bool,
) -> Result<Vec<Artifact>, BuildError> {
    let mut command = cargo.create_command("test", manifest_path, &[]);
    command.args(["--no-run", "--tests", "--profile", PROFILE_NAME, "--target", &cargo.toolchain.target_triple]);
    command.arg("--message-format=json-render-diagnostics").arg("--config").arg(patch_config);
    command.args(cargo.format_package_arguments()).args(cargo.options.format_feature_arguments());
    command.env("RELAYSIM_PROGRAMS", programs::prepare_compilation(cargo, manifest_path, patch_config, programs)?);
    command.env("RELAYSIM_FACADE_DIRECTORY", facade_directory);
    let name = match list_artifacts(cargo, &mut command) {
        Err(BuildError::DuplicateSymbol { name }) if !programs.is_empty() => name,
        Ok(artifacts) if uses_lto => {
            let linked_crates = read_linked_crates(programs, &artifacts)?;
            let target_directory = cargo.output_directory.join(&cargo.toolchain.target_triple);
            let paths = artifacts.iter().flat_map(|artifact| &artifact.filenames).map(|path| path.as_std_path());
            let paths =
                paths.filter(|path| path.starts_with(&target_directory) && path.extension() == Some("rlib".as_ref()));
            match find_duplicate_name(&paths.chain(linked_crates.iter().map(|crates| &*crates.archive_path)).collect())?
            {
                Some(name) => name,
                None => return Ok(artifacts),
            }
        }
        result => return result,
    };
    // Separate binaries can each define a name. Only object files show whether the definitions differ.
    let _ = writeln!(io::stderr(), "note: building without LTO, because `{name}` has several definitions");
    list_artifacts(cargo, command.arg(format!("--config=profile.{PROFILE_NAME}.lto=false")))
}

fn list_artifacts(cargo: &Cargo, command: &mut Command) -> Result<Vec<Artifact>, BuildError> {
    let messages = cargo.run_command(command)?;
    let artifacts = Message::parse_stream(messages.as_bytes()).filter_map(|message| match message {
        Ok(Message::CompilerArtifact(artifact)) => Some(artifact),
        _ => None,
    });
    Ok(artifacts.collect())
}

/// Returns the sorted names of the simulation tests in `executable`, without starting it.
pub(crate) fn list_tests(executable: &Path) -> Result<Vec<String>, BuildError> {
    let path = executable.with_extension("d");
    let dependencies = std::fs::read_to_string(&path).with_path("read", &path)?;
    let paths = dependencies.lines().filter_map(|line| line.strip_prefix(TEST_LINE_PREFIX)?.split_once("::"));
    let mut names = Vec::from_iter(paths.map(|(_crate_name, name)| name.to_owned()));
    names.sort();
    Ok(names)
}
