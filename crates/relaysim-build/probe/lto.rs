//! Departs from the profile's link-time optimization (LTO) where cargo must not know (journal/build-time.md).

use std::ffi::OsString;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitCode};
use std::{env, io};

/// Precedes a command of rustc in the arguments of this program.
const THIN_LINK_ARGUMENT: &str = "link-with-thin-lto";
const SIGSEGV: i32 = 11;

/// Returns the words of the command that replaces `words`, which start rustc.
pub fn adapt_command(mut words: Vec<OsString>) -> Vec<OsString> {
    let has_word = |expected: &str| words.iter().any(|word| word == expected);
    if has_word("--cfg=relaysim_instrumented") {
        // The counters precede LTO, so a training run needs none. Another profile would change the symbols' names.
        for index in 1..words.len() {
            let name = words[index].to_str().and_then(|option| option.split('=').next());
            if words[index - 1] == "-C" && matches!(name, Some("lto" | "linker-plugin-lto")) {
                words[index] = "embed-bitcode=no".into();
            }
        }
    } else if has_word("lto=thin") && has_word("--test") {
        words.splice(..0, [env::current_exe().unwrap_or_default().into(), THIN_LINK_ARGUMENT.into()]);
    }
    words
}

/// Returns `None` unless [`adapt_command`] has started this program.
///
/// LLVM 22 crashes in the thin LTO of some programs. Fat LTO takes the same bitcode.
pub fn link_with_thin_lto(words: &[OsString]) -> Option<io::Result<ExitCode>> {
    let (program, arguments) = words.strip_prefix(&[THIN_LINK_ARGUMENT.into()])?.split_first()?;
    Some(Command::new(program).args(arguments).status().and_then(|status| match status.code() {
        Some(code) => Ok(ExitCode::from(code as u8)),
        None if status.signal() != Some(SIGSEGV) => Err(io::Error::other(format!("rustc ended with {status}"))),
        None => {
            eprintln!("note: linking again with fat LTO, because rustc has crashed in thin LTO");
            Err(Command::new(program).args(arguments).arg("-Clto=fat").exec())
        }
    }))
}
