//! Links a test through this program, which keeps the link map and the object files that rustc deletes afterwards.
//!
//! `src/statics/link_graph.rs` reads them.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::{env, fs, io};

use crate::{find_joined_value, find_output_path, find_value};

const LINKER_VARIABLE: &str = "RELAYSIM_LINKER";
const DIRECTORY_VARIABLE: &str = "RELAYSIM_LINK_DIRECTORY";

/// Makes `command`, which compiles a test with `arguments`, start this program as its linker.
pub fn replace_linker(arguments: &[OsString], command: &mut Command) -> io::Result<()> {
    let Some(directory) = find_output_path(arguments).map(|path| path.with_extension("inputs")) else { return Ok(()) };
    fs::remove_dir_all(&directory).or_else(|error| if directory.exists() { Err(error) } else { Ok(()) })?;
    let reversed_arguments =
        Vec::from_iter(arguments.iter().rev().map(|argument| {
            argument.to_string_lossy().trim_start_matches("-C").trim_start_matches("--codegen=").into()
        }));
    let linker = find_joined_value(&reversed_arguments, "linker=").unwrap_or("cc");
    // Rustc infers the syntax of the arguments from the linker's name, and assumes a C compiler's for this program.
    let is_compiler = Path::new(linker)
        .file_name()
        .is_some_and(|name| name.to_string_lossy().split('-').any(|part| ["cc", "gcc", "clang"].contains(&part)));
    let is_x86_64 =
        find_value(arguments, "--target").is_some_and(|target| target.as_encoded_bytes().starts_with(b"x86_64"));
    if is_compiler && is_x86_64 {
        command.arg(format!("-Clinker={}", env::current_exe()?.display()));
        command.env(LINKER_VARIABLE, linker).env(DIRECTORY_VARIABLE, directory);
    }
    Ok(())
}

/// Returns `None` unless rustc has started this program as its linker.
pub fn run_linker(arguments: &[OsString]) -> Option<io::Result<ExitCode>> {
    // A macro inherits the variables, and may start a build. The first argument is then the compiler's path.
    let starts_with_option = matches!(arguments.first()?.as_encoded_bytes(), [b'-' | b'@', ..]);
    let linker = env::var_os(LINKER_VARIABLE).filter(|_| starts_with_option)?;
    let directory = PathBuf::from(env::var_os(DIRECTORY_VARIABLE)?);
    Some(keep_inputs(arguments, &directory).and_then(|()| {
        let map_option = format!("-Map={}", directory.join("map").display());
        Err(Command::new(linker).args(arguments).args(["-Xlinker", &map_option]).exec())
    }))
}

/// Creates a hard link in `directory` to each object file and archive that `arguments` name beside that directory.
fn keep_inputs(arguments: &[OsString], directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    for path in arguments.iter().map(Path::new) {
        if path.extension().is_some_and(|extension| extension == "o" || extension == "rlib")
            && directory.parent().is_some_and(|parent| path.starts_with(parent))
            && let Some(link_path) = path.file_name().map(|name| directory.join(name)).filter(|path| !path.exists())
        {
            fs::hard_link(path, &link_path).or_else(|_| fs::copy(path, link_path).map(drop))?;
        }
    }
    Ok(())
}
