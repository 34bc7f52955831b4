//! Compiles the copies of a cryptography crate that `src/crypto_overlay` has prepared.

use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{ChildStderr, ExitCode, Stdio};
use std::{env, fs};

/// The exit code of rustc for an error in the source.
const COMPILE_ERROR_CODE: i32 = 1;
pub const METADATA_MESSAGE_END: &[u8] = b"\"emit\":\"metadata\"}\n";

/// Returns `None` unless `arguments` compile such a crate for a simulation.
pub fn compile_crate(arguments: &[OsString]) -> Option<io::Result<ExitCode>> {
    let package_directory = env::var("CARGO_MANIFEST_DIR").ok()?;
    let directory = PathBuf::from(env::var("RELAYSIM_FACADE_DIRECTORY").ok()? + "/crypto" + &package_directory);
    let root_index = arguments.iter().position(|argument| Path::new(argument).ends_with("src/lib.rs"))?;
    let create_command = |name: &str| {
        let (copy_directory, mut arguments) = (directory.join(name), arguments.to_vec());
        arguments[root_index] = copy_directory.join("src/lib.rs").into();
        arguments.push(format!("--remap-path-prefix={}={package_directory}", copy_directory.display()).into());
        if !arguments.contains(&"--cap-lints".into()) {
            arguments.push("--cap-lints=allow".into());
        }
        crate::create_command(&arguments)
    };
    (directory.join("unsupported").exists() && arguments.contains(&"--cfg=relaysim".into())).then(|| {
        if !directory.join("edited").exists() {
            return Err(create_command("unsupported").exec());
        }
        let mut compiler = create_command("edited").stderr(Stdio::piped()).spawn()?;
        let held_messages = forward_after_metadata(compiler.stderr.take().expect("standard error is a pipe"))?;
        let mut status = compiler.wait()?;
        match held_messages {
            Some(messages) if status.code() == Some(COMPILE_ERROR_CODE) => {
                fs::write(directory.join("errors.json"), messages)?;
                status = create_command("unsupported").status()?;
            }
            messages => io::stderr().write_all(&messages.unwrap_or_default())?,
        }
        Ok(if status.success() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    })
}

/// Holds rustc's messages until it announces the crate's metadata, which shows that the edits fit and lets cargo start
/// the dependents. Returns the messages if that announcement never comes.
fn forward_after_metadata(messages: ChildStderr) -> io::Result<Option<Vec<u8>>> {
    let (mut reader, mut held_messages) = (BufReader::new(messages), Vec::new());
    while reader.read_until(b'\n', &mut held_messages)? > 0 {
        if held_messages.ends_with(METADATA_MESSAGE_END) {
            io::copy(&mut held_messages.chain(reader), &mut io::stderr())?;
            return Ok(None);
        }
    }
    Ok(Some(held_messages))
}
