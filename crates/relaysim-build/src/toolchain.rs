//! The target, rustflags and rustc wrapper of the user's configuration.
//!
//! Cargo evaluates the configuration itself, and passes the result to the build script of a probe package.

use std::path::{Path, PathBuf};
use std::process::Command;

use crate::cargo_command::create_cargo_command;
use crate::error::{BuildError, IoContext};
use crate::filesystem::{hash_to_file_name, read_or_empty, write_if_changed};
use crate::manifest::{LOCK_FILE, MANIFEST_FILE};
use crate::{BuildOptions, rustflags};

const LOCK_EDITS: &str = include_str!("../probe/lock_edits.rs");
const SOURCE_EDITS: &str = include_str!("../probe/source_edits.rs");
const PROBE_MANIFEST: &str = r#"
package = { name = "relaysim-probe", edition = "2024" }
lib.path = "build.rs"
workspace = {}
"#;

pub(crate) struct Toolchain {
    pub host_triple: String,
    /// Always passed as `--target`, which keeps `rustflags` away from build scripts and procedural macros.
    pub target_triple: String,
    pub rustflags: Vec<String>,
    pub rustc: String,
    /// The environment of relaysim's wrapper.
    pub wrapper_variables: Vec<(&'static str, String)>,
    wrapper_path: PathBuf,
}

impl Toolchain {
    /// Runs the probe package in `directory`.
    pub fn query_cargo(options: &BuildOptions, workspace_root: &Path, directory: &Path) -> Result<Self, BuildError> {
        write_if_changed(&directory.join(MANIFEST_FILE), PROBE_MANIFEST)?;
        write_if_changed(&directory.join("build.rs"), include_str!("../probe/main.rs"))?;
        write_if_changed(&directory.join("crypto.rs"), include_str!("../probe/crypto.rs"))?;
        write_if_changed(&directory.join("linker.rs"), include_str!("../probe/linker.rs"))?;
        write_if_changed(&directory.join("lto.rs"), include_str!("../probe/lto.rs"))?;
        write_if_changed(&directory.join("original_directory.rs"), include_str!("../probe/original_directory.rs"))?;
        write_if_changed(&directory.join("programs.rs"), include_str!("../probe/programs.rs"))?;
        write_if_changed(&directory.join("lock_edits.rs"), LOCK_EDITS)?;
        write_if_changed(&directory.join("source_edits.rs"), SOURCE_EDITS)?;
        // A git source in the configuration's `[patch]` is fetched unless it is locked.
        write_if_changed(&directory.join(LOCK_FILE), &read_or_empty(&workspace_root.join(LOCK_FILE))?)?;
        let create_command = |output_name: &str, target: Option<&str>| {
            let manifest_path = directory.join(MANIFEST_FILE);
            let mut command = create_cargo_command(options, "check", &manifest_path, &directory.join(output_name));
            command.args(target.map(|triple| format!("--target={triple}")));
            command
        };
        // The first run compiles the wrapper, which sets `cfg(relaysim)` for the second.
        let host_toolchain = Self::run_probe(create_command("host", Some("host-tuple")), directory)?;
        let mut command = create_command("target", options.target.as_deref());
        host_toolchain.set_wrapper(&mut command).env("RELAYSIM_PROBE", "1");
        let Self { target_triple, rustflags, .. } = Self::run_probe(command, directory)?;
        if !target_triple.ends_with("-linux-gnu") {
            return Err(BuildError::UnsupportedTarget { triple: target_triple });
        }
        let mut rustflags = rustflags::extend_user_flags(rustflags)?;
        // Cargo does not compile a dependency again when the wrapper's edits of its source change.
        rustflags.push(format!("--cfg=relaysim_edits_{}", hash_to_file_name([SOURCE_EDITS, LOCK_EDITS])));
        Ok(Self { target_triple, rustflags, ..host_toolchain })
    }

    fn run_probe(mut command: Command, directory: &Path) -> Result<Self, BuildError> {
        let report_path = directory.join("report");
        write_if_changed(&report_path, "")?;
        let output = command.output().with_path("run", command.get_program())?;
        let values = Vec::from_iter(read_or_empty(&report_path)?.split('\0').map(String::from));
        let Ok([host_triple, target_triple, flags, rustc, user_wrapper, wrapper_path]) =
            <[String; 6]>::try_from(values)
        else {
            return Err(BuildError::Probe { stderr: String::from_utf8_lossy(&output.stderr).trim_end().into() });
        };
        let rustflags = flags.split_terminator('\x1f').map(String::from).collect();
        let wrapper_variables = vec![("RELAYSIM_USER_WRAPPER", user_wrapper)];
        Ok(Self { host_triple, target_triple, rustflags, rustc, wrapper_variables, wrapper_path: wrapper_path.into() })
    }

    /// Makes `command` start rustc through relaysim's wrapper, and then through the user's.
    pub fn set_wrapper<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        command.env("RUSTC_WRAPPER", &self.wrapper_path).envs(self.wrapper_variables.iter().cloned())
    }
}
