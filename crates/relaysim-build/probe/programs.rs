//! Compiles `[[bin]]` targets as libraries, and links them to tests. `src/programs` is the other part.

use super::crypto::METADATA_MESSAGE_END;
use super::{create_command, find_joined_value, find_output_path, find_value};
use std::ffi::OsString;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, ExitCode, Stdio};
use std::sync::LazyLock;
use std::{env, fs, io, thread};

/// A line of `RELAYSIM_PROGRAMS`.
pub struct Program {
    name: &'static str,
    test_directory: &'static str,
    directory: &'static str,
    package_name: &'static str,
    binary_name: &'static str,
    root: &'static str,
    /// Distinguishes the program's files from those of its package's library.
    file_suffix: &'static str,
    required_features: &'static str,
}

fn list_programs() -> impl Iterator<Item = Program> {
    static TABLE: LazyLock<String> = LazyLock::new(|| env::var("RELAYSIM_PROGRAMS").unwrap_or_default());
    TABLE.lines().filter_map(|line| {
        let [name, test_directory, directory, package_name, binary_name, root, file_suffix, required_features] =
            Vec::from_iter(line.split('\t')).try_into().ok()?;
        Some(Program {
            name,
            test_directory,
            directory,
            package_name,
            binary_name,
            root,
            file_suffix,
            required_features,
        })
    })
}

fn is_current_package(directory: &str) -> bool {
    env::var_os("CARGO_MANIFEST_DIR").is_some_and(|current_directory| current_directory == directory)
}

/// If `arguments` compile the library of a package, returns its programs that the enabled features allow.
pub fn list_library_programs(arguments: &[OsString]) -> Vec<Program> {
    let is_library =
        arguments.windows(2).any(|pair| pair == ["--crate-type", "lib"] || pair == ["--crate-type", "rlib"]);
    // A build script's own calls of rustc lack the variable.
    let is_simulated = env::var_os("CARGO_CRATE_NAME").and(find_value(arguments, "--target")).is_some();
    let is_enabled =
        |feature: &str| feature.contains('/') || arguments.contains(&format!("feature={feature:?}").into());
    let mut programs = Vec::from_iter(list_programs().filter(|program| {
        let has_features = program.required_features.split_terminator(',').all(is_enabled);
        is_library && is_simulated && is_current_package(program.directory) && has_features
    }));
    programs.sort_by_key(|program| program.binary_name);
    programs.dedup_by_key(|program| program.binary_name);
    programs
}

/// Compiles the library of `arguments` and `programs`, whose inputs cargo then tracks as the library's.
pub fn compile_with_programs(arguments: &[OsString], programs: &[Program]) -> io::Result<ExitCode> {
    // The library of a dependency can have the allocator, which only the mirror's files lack.
    let mirror_root = env::var("RELAYSIM_MIRROR_DIRECTORY").unwrap_or_default();
    let library_arguments = Vec::from_iter(arguments.iter().map(|argument| {
        let path = argument.to_str().filter(|path| path.starts_with('/') && path.ends_with(".rs"));
        let mirrored_path = path.map(|path| format!("{mirror_root}{path}")).filter(|path| Path::new(path).exists());
        mirrored_path.map_or_else(|| argument.clone(), OsString::from)
    }));
    let mut library = create_command(&library_arguments).stderr(Stdio::piped()).spawn()?;
    let mut messages = BufReader::new(library.stderr.take().expect("standard error is a pipe"));
    // As cargo does with a dependent library, the programs start while rustc generates the library's code.
    let has_metadata = forward_until_metadata(&mut messages)?;
    if !has_metadata && !library.wait()?.success() {
        return Ok(ExitCode::FAILURE);
    }
    let get_dependency_path =
        |arguments: &[OsString]| find_output_path(arguments).expect("cargo names the output").with_extension("d");
    let compile_program = |program: &Program| {
        let arguments = program.convert_arguments(arguments, if has_metadata { "rmeta" } else { "rlib" })?;
        let mut command = create_command(&arguments);
        command.env("CARGO_BIN_NAME", program.binary_name).env("CARGO_CRATE_NAME", program.get_crate_name());
        Ok((command.env("CARGO_PKG_NAME", program.package_name).output()?, get_dependency_path(&arguments)))
    };
    let results = thread::scope(|scope| {
        let threads = Vec::from_iter(programs.iter().map(|program| scope.spawn(|| compile_program(program))));
        io::copy(&mut messages, &mut io::stderr())?;
        threads.into_iter().map(|thread| thread.join().expect("it does not panic")).collect::<io::Result<Vec<_>>>()
    })?;
    if !library.wait()?.success() {
        return Ok(ExitCode::FAILURE);
    }
    let mut dependencies = fs::read_to_string(get_dependency_path(arguments))?;
    for (output, dependency_path) in results {
        io::stderr().write_all(&output.stderr)?;
        if !output.status.success() {
            return Ok(ExitCode::FAILURE);
        }
        dependencies = merge_dependencies(&dependencies, &fs::read_to_string(dependency_path)?);
    }
    fs::write(get_dependency_path(arguments), dependencies).map(|()| ExitCode::SUCCESS)
}

/// Copies rustc's `messages` to standard error, and returns true after the one that announces the crate's metadata.
fn forward_until_metadata(messages: &mut impl BufRead) -> io::Result<bool> {
    let mut line = Vec::new();
    while messages.read_until(b'\n', &mut line)? > 0 {
        io::stderr().write_all(&line)?;
        if std::mem::take(&mut line).ends_with(METADATA_MESSAGE_END) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Saves the command that would link the program at `archive_path` alone. It names the archive of each crate that it uses.
///
/// `arguments` compile a test. While cargo compiles a library, the archives of its dependencies can still be missing.
fn record_link_command(archive_path: &Path, arguments: &[OsString]) -> io::Result<()> {
    let test_path = find_output_path(arguments).expect("cargo names the output");
    let [source_path, output_path] = ["link.rs", "link"].map(|extension| test_path.with_extension(extension));
    fs::write(&source_path, "extern crate program; fn main() {}")?;
    let mut command = Command::new(&arguments[0]);
    command.args(["--crate-name=program_link", "--print=link-args", "-Clinker=true"]).arg(&source_path);
    command.arg(format!("--extern=program={}", archive_path.display())).arg("-o").arg(&output_path);
    command.args(arguments.windows(2).filter(|pair| pair[0] == "-L" || pair[0] == "--target").flatten());
    let is_joined_path = |text: &str| text.starts_with("--sysroot=") || text.starts_with("-L") && text != "-L";
    let output =
        command.args(arguments.iter().filter(|argument| argument.to_str().is_some_and(is_joined_path))).output()?;
    if !output.status.success() {
        let stderr = String::from_utf8_lossy(&output.stderr);
        return Err(io::Error::other(format!("cannot list the crates of {}: {stderr}", archive_path.display())));
    }
    // The other tests of the package write the same file.
    fs::write(&output_path, output.stdout).and_then(|()| fs::rename(output_path, archive_path.with_extension("link")))
}

/// Cargo reads the inputs of the first rule, and the variables. It does not set `CARGO_BIN_NAME` for a library.
fn merge_dependencies(library: &str, program: &str) -> String {
    let inputs = program.lines().find_map(|line| line.split_once(": ")).unwrap_or_default().1;
    let other_lines = program.split_inclusive('\n').filter(|line| !line.starts_with("# env-dep:CARGO_BIN_NAME"));
    library.replacen('\n', &format!(" {inputs}\n"), 1) + &String::from_iter(other_lines)
}

impl Program {
    fn get_crate_name(&self) -> String {
        self.binary_name.replace('-', "_")
    }

    /// Converts the arguments that compile the library to those that compile the program.
    fn convert_arguments(&self, library_arguments: &[OsString], library_extension: &str) -> io::Result<Vec<OsString>> {
        let output_path = find_output_path(library_arguments).expect("cargo names the output");
        let library_path = output_path.with_file_name(format!(
            "lib{}.{library_extension}",
            output_path.file_name().unwrap_or_default().display()
        ));
        let library_suffix = find_joined_value(library_arguments, "extra-filename=").unwrap_or_default();
        // Cargo takes any metadata file as the library's.
        let mut arguments = Vec::from_iter(library_arguments.iter().map(|argument| match argument.to_str() {
            Some(text) if text.starts_with("--emit=") => "--emit=dep-info,link".into(),
            Some(text) if text.starts_with("extra-filename=") => format!("{text}{}", self.file_suffix).into(),
            Some("staticlib") => "rlib".into(),
            _ => argument.clone(),
        }));
        let root = arguments.iter_mut().find(|argument| argument.as_encoded_bytes().ends_with(b".rs"));
        let root = root.expect("cargo passes the library's root file");
        // The paths of a member are relative to the workspace.
        let base_directory = if Path::new(root).is_relative() { env::current_dir()? } else { Default::default() };
        *root = Path::new(self.root).strip_prefix(base_directory).unwrap_or(self.root.as_ref()).into();
        let name = arguments.iter_mut().skip_while(|argument| *argument != "--crate-name").nth(1);
        let library_name = std::mem::replace(name.expect("cargo names the crate"), self.get_crate_name().into());
        arguments.push(format!("--extern={}={}", library_name.display(), library_path.display()).into());
        arguments.push(format!("-Cmetadata=program{library_suffix}").into());
        // The lints of a library differ from those of a binary.
        arguments.extend(find_value(library_arguments, "--cap-lints").is_none().then(|| "--cap-lints=allow".into()));
        Ok(arguments)
    }
}

/// Adds the programs of the current package to `command`, which compiles one of its tests with `arguments`.
pub fn link_programs(arguments: &[OsString], command: &mut Command) -> io::Result<()> {
    let mut names = String::new();
    for (index, program) in list_programs().filter(|program| is_current_package(program.test_directory)).enumerate() {
        let find_beside_library = |argument: &OsString| {
            let (library_stem, library_hash) =
                argument.to_str()?.split_once('=')?.1.strip_suffix(".rlib")?.rsplit_once('-')?;
            let file_name = format!("lib{}-{library_hash}{}.rlib", program.get_crate_name(), program.file_suffix);
            Some(Path::new(library_stem).with_file_name(file_name)).filter(|path| path.exists())
        };
        let Some(path) = arguments.iter().find_map(find_beside_library) else {
            let Program { name, required_features, .. } = program;
            return Err(io::Error::other(format!("program `{name}` needs the features `{required_features}`")));
        };
        record_link_command(&path, arguments)?;
        command.arg(format!("--extern=relaysim_program_{index}={}", path.display()));
        names.extend([program.name, "\n"]);
    }
    command.env("RELAYSIM_PROGRAM_NAMES", names);
    Ok(())
}
