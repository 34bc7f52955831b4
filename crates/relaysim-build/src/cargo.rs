//! Invocations of cargo in the mirror.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;

use cargo_metadata::Metadata;

use crate::BuildOptions;
use crate::cargo_command::{create_cargo_command, uses_color};
use crate::error::{BuildError, IoContext};
use crate::mirror::Mirror;
use crate::package::get_directory;
use crate::toolchain::Toolchain;

pub(crate) struct Cargo<'a> {
    pub options: &'a BuildOptions,
    pub toolchain: Toolchain,
    pub mirror: &'a Mirror,
    pub workspace: &'a Metadata,
    pub output_directory: &'a Path,
}

impl Cargo<'_> {
    /// Returns a command for the mirror of `manifest_path`.
    pub fn create_command(&self, subcommand: &str, manifest_path: &Path, extra_rustflags: &[&str]) -> Command {
        let mut rustflags: Vec<&str> = self.toolchain.rustflags.iter().map(String::as_str).collect();
        rustflags.extend(extra_rustflags);

        let manifest_path = self.mirror.map_path(manifest_path);
        let mut command = create_cargo_command(self.options, subcommand, &manifest_path, self.output_directory);
        command.env("CARGO_ENCODED_RUSTFLAGS", rustflags.join("\x1f"));
        command.env("RELAYSIM_MIRROR_DIRECTORY", self.mirror.root());
        command.envs(uses_color().then_some(("CARGO_TERM_COLOR", "always")));
        self.toolchain.set_wrapper(&mut command);
        command
    }

    /// Returns the user's selection of packages. A member's name gets its path, because a dependency can have that name.
    pub fn format_package_arguments(&self) -> Vec<String> {
        let mut options = self.options.clone();
        for name in &mut options.packages {
            if let Some(member) = self.workspace.packages.iter().find(|member| *member.name == *name) {
                let path = self.mirror.map_path(get_directory(member));
                let encoded_path =
                    String::from_iter(form_urlencoded::byte_serialize(path.as_os_str().as_encoded_bytes()));
                *name = format!("path+file://{}#{name}", encoded_path.replace("%2F", "/").replace('+', "%20"));
            }
        }
        options.format_package_arguments()
    }

    /// Runs `command` and returns its stdout. Forwards its stderr, with the user's paths in place of the mirror's.
    pub fn run_command(&self, command: &mut Command) -> Result<String, BuildError> {
        let keepalive = self.mirror.create_keepalive().with_path("run", command.get_program())?;
        command.stdin(keepalive).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().with_path("run", command.get_program())?;
        let stderr = BufReader::new(child.stderr.take().expect("stderr is piped"));
        let (mut has_collision, mut duplicate_symbol) = (false, None);
        let output = thread::scope(|scope| {
            scope.spawn(|| {
                for line in stderr.split(b'\n').map_while(Result::ok) {
                    let line = String::from_utf8_lossy(&line);
                    has_collision |= line.contains("package collision in the lockfile");
                    if let Some((start, _)) = line.split_once("': symbol multiply defined") {
                        duplicate_symbol = start.rsplit('\'').next().map(str::to_owned);
                    }
                    let _ = writeln!(std::io::stderr(), "{}", self.mirror.restore_paths(&line));
                }
            });
            child.wait_with_output().with_path("wait for", command.get_program())
        })?;
        if has_collision && !output.status.success() {
            return Err(BuildError::PackageCollision);
        }
        if let Some(name) = duplicate_symbol.filter(|_| !output.status.success()) {
            return Err(BuildError::DuplicateSymbol { name });
        }
        if !output.status.success() {
            let subcommand = command.get_args().next().unwrap_or_default().display().to_string();
            return Err(BuildError::Cargo { subcommand, status: output.status });
        }
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }
}
