//! The build script of the probe package, which is also the rustc wrapper of a simulation build.
//!
//! Cargo compiles it with the user's toolchain and without dependencies, so it uses only std.

mod crypto;
mod linker;
mod lock_edits;
mod lto;
mod original_directory;
mod programs;
mod source_edits;

use std::ffi::OsString;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::{env, fs, io};

/// `#[relaysim::test]` reads a variable whose name is this prefix and the test's path. Rustc lists such variables in the
/// crate's dependency file, after it has expanded every macro and evaluated every `cfg`.
const TEST_LINE_PREFIX: &str = "# env-dep:RELAYSIM_TEST:";
const FLAGS_VARIABLE: &str = "RELAYSIM_INSTRUMENTATION_FLAGS";
const REPORTED_VARIABLES: [&str; 5] = ["HOST", "TARGET", "CARGO_ENCODED_RUSTFLAGS", "RUSTC", "RUSTC_WRAPPER"];

fn main() -> io::Result<ExitCode> {
    let arguments = Vec::from_iter(env::args_os().skip(1));
    if arguments.is_empty() {
        original_directory::run_build_script().unwrap_or_else(report_configuration)
    } else {
        lto::link_with_thin_lto(&arguments)
            .or_else(|| linker::run_linker(&arguments))
            .unwrap_or_else(|| wrap_rustc(arguments))
    }
}

/// Writes what cargo passes to a build script. The failure keeps cargo from caching the run or compiling the library.
fn report_configuration() -> io::Result<ExitCode> {
    let values = REPORTED_VARIABLES.map(|name| env::var(name).unwrap_or_default());
    fs::write("report", format!("{}\0{}", values.join("\0"), env::current_exe()?.display()))?;
    Ok(ExitCode::FAILURE)
}

fn wrap_rustc(mut arguments: Vec<OsString>) -> io::Result<ExitCode> {
    source_edits::edit_crate(&mut arguments)?;
    omit_shared_library(&mut arguments)?;
    let has_argument = |expected: &str| arguments.iter().any(|argument| argument == expected);
    let is_probe = env::var_os("RELAYSIM_PROBE").is_some();
    if is_probe && has_argument("--print=cfg") {
        // Cargo evaluates the `[target.'cfg(..)']` tables of its configuration with the result of this query.
        arguments.push("--cfg=relaysim".into());
    } else if (is_probe || is_generated_package()) && !has_argument("--cap-lints") {
        // Cargo caps the lints of registry and git packages only.
        arguments.push("--cap-lints=allow".into());
    } else if let Some(path) = find_output_executable(&arguments) {
        let dependency_file = path.with_extension("d");
        let is_needed = if has_argument("--test") {
            may_contain_tests(&arguments, &dependency_file)?
        } else {
            fs::write(dependency_file, "executable: \n").map(|()| false)?
        };
        if !is_needed {
            // Cargo cannot be told to omit a package's binaries, and requires only that the file exists.
            return fs::write(path, []).map(|()| ExitCode::SUCCESS);
        }
    }
    if let Some(result) = original_directory::compile_build_script(&arguments) {
        return result;
    }
    let instrumentation_flags = add_instrumentation_flags(&mut arguments);
    remap_mirror_paths(&mut arguments);
    let programs = programs::list_library_programs(&arguments);
    let mut command = create_command(&arguments);
    if arguments.contains(&"--test".into()) {
        programs::link_programs(&arguments, &mut command)?;
        linker::replace_linker(&arguments, &mut command)?;
    }
    let exit_code = if !programs.is_empty() {
        programs::compile_with_programs(&arguments, &programs)?
    } else if let Some(result) = crypto::compile_crate(&arguments) {
        result?
    } else if instrumentation_flags.is_some() {
        let status = command.status()?;
        ExitCode::from(status.code().ok_or_else(|| io::Error::other(format!("rustc ended with {status}")))? as u8)
    } else {
        return Err(command.exec());
    };
    let output_path = find_output_path(&arguments).filter(|_| exit_code == ExitCode::SUCCESS);
    if let Some((flags, path)) = instrumentation_flags.zip(output_path) {
        // Cargo then compiles the crate again when the flags change.
        let mut dependency_file = fs::File::options().append(true).open(path.with_extension("d"))?;
        writeln!(dependency_file, "# env-dep:{FLAGS_VARIABLE}={flags}")?;
    }
    Ok(exit_code)
}

/// Replaces the `cdylib` of a simulation's crate by an empty file. No test uses it, and the facades are not relocatable.
fn omit_shared_library(arguments: &mut [OsString]) -> io::Result<()> {
    let is_simulation = arguments.contains(&"--cfg=relaysim".into());
    let index = arguments.windows(2).position(|pair| is_simulation && pair == ["--crate-type", "cdylib"]);
    let Some((index, path)) = index.zip(find_output_path(arguments)) else { return Ok(()) };
    arguments[index + 1] = "rlib".into();
    fs::write(path.with_file_name(format!("lib{}.so", path.file_name().unwrap_or_default().display())), [])
}

/// Adds the flags for the user's own packages, which cargo's stable configuration cannot express.
///
/// For such a package, returns the value of [`FLAGS_VARIABLE`].
fn add_instrumentation_flags(arguments: &mut Vec<OsString>) -> Option<String> {
    let [package, user_packages, flags] =
        ["CARGO_PKG_NAME", "RELAYSIM_USER_PACKAGES", FLAGS_VARIABLE].map(|name| env::var(name).unwrap_or_default());
    // A build script's own calls of rustc lack the variable, and crates for the host lack the `cfg`.
    let index = arguments.iter().position(|argument| argument == "--cfg=relaysim");
    let index = env::var_os("CARGO_CRATE_NAME").and(index)?;
    if !user_packages.split_whitespace().any(|name| name == package) {
        // A relative path would make the locks and atomics of a vendored simulator preemption points.
        let root = arguments.iter_mut().find(|argument| Path::new(argument).ends_with("src/lib.rs"));
        root.into_iter().for_each(|root| *root = env::current_dir().unwrap_or_default().join(&root).into());
        None
    } else {
        let level = arguments.iter().find_map(|argument| argument.to_str()?.strip_prefix("opt-level="));
        let expanded_flags = flags.replace("{opt-level}", level.unwrap_or("0"));
        // LLVM's first pass sets the type of the pipeline, so a module pass must precede `lower-atomic`.
        arguments.splice(index..index, expanded_flags.split_whitespace().map(OsString::from));
        Some(flags)
    }
}

/// Gives a simulation's crate the user's paths instead of the mirror's.
///
/// Cargo hashes the rustflags into file names unless one of them remaps a path. As a rustflag, this one would make builds
/// with different flags replace each other's artifacts.
fn remap_mirror_paths(arguments: &mut Vec<OsString>) {
    let directory = env::var_os("RELAYSIM_MIRROR_DIRECTORY").filter(|_| arguments.contains(&"--cfg=relaysim".into()));
    let Some(directory) = directory else { return };
    // The facade of `core` recognizes the second slash at compile time.
    let root = if has_unobserved_atomics() { "//" } else { "/" };
    arguments.extend((root != "/").then(|| format!("--remap-path-prefix=/={root}").into()));
    arguments.push(format!("--remap-path-prefix={}={root}", directory.display()).into());
}

/// Whether no loop waits with the locks and atomics of this crate, and their number differs between executions of a seed.
fn has_unobserved_atomics() -> bool {
    let package = env::var("CARGO_PKG_NAME").unwrap_or_default();
    let is_simulator = package.split('-').next() == Some("relaysim");
    is_simulator || ["tokio-facade", "log", "tracing", "tracing-core"].contains(&package.as_str())
}

fn create_command(arguments: &[OsString]) -> Command {
    let user_wrapper = env::var_os("RELAYSIM_USER_WRAPPER").filter(|path| !path.is_empty());
    let mut words = lto::adapt_command(user_wrapper.iter().chain(arguments).cloned().collect()).into_iter();
    let mut command = Command::new(words.next().expect("the first argument is the compiler"));
    original_directory::set_manifest_variables(command.args(words));
    command
}

fn is_generated_package() -> bool {
    let [package, root] = ["CARGO_MANIFEST_DIR", "RELAYSIM_FACADE_DIRECTORY"].map(env::var_os);
    package.zip(root).is_some_and(|(package, root)| Path::new(&package).starts_with(root))
}

fn find_value<'a>(arguments: &'a [OsString], option: &str) -> Option<&'a OsString> {
    arguments.iter().skip_while(|argument| *argument != option).nth(1)
}

fn find_joined_value<'a>(arguments: &'a [OsString], prefix: &str) -> Option<&'a str> {
    arguments.iter().find_map(|argument| argument.to_str()?.strip_prefix(prefix))
}

/// Returns the path that the crate would have as an executable.
fn find_output_path(arguments: &[OsString]) -> Option<PathBuf> {
    let (name, suffix) =
        (find_value(arguments, "--crate-name")?, find_joined_value(arguments, "extra-filename=").unwrap_or_default());
    Some(Path::new(find_value(arguments, "--out-dir")?).join(format!("{}{suffix}", name.display())))
}

/// Returns the output path if `arguments` compile a binary or test of a selected package.
fn find_output_executable(arguments: &[OsString]) -> Option<PathBuf> {
    // Build scripts are compiled without `--target`, and their own calls of rustc lack the variable.
    env::var_os("CARGO_PRIMARY_PACKAGE").and(find_value(arguments, "--target"))?;
    find_output_path(arguments).filter(|_| find_value(arguments, "--crate-type").is_none_or(|kind| kind == "bin"))
}

/// Returns false only if the crate's macros expand without an error and without a simulation test.
fn may_contain_tests(arguments: &[OsString], dependency_file: &Path) -> io::Result<bool> {
    let lists_tests = || fs::read_to_string(dependency_file).is_ok_and(|text| text.contains(TEST_LINE_PREFIX));
    if lists_tests() {
        // The previous build had tests, so a separate expansion would most likely be wasted.
        return Ok(true);
    }
    let expansion_arguments = arguments.iter().map(|argument| match argument.to_str() {
        Some(text) if text.starts_with("--emit=") => "--emit=dep-info".into(),
        _ => argument.clone(),
    });
    let output = create_command(&Vec::from_iter(expansion_arguments)).output()?;
    Ok(!output.status.success() || lists_tests())
}
