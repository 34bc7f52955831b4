//! Finds the mangled names of the standard library's private statics that the guard sets.

use std::error::Error;
use std::process::Command;
use std::{env, fs};

/// The environment variable to define, the prefix of the library's file name, and a part of the symbol.
const STATICS: [(&str, &str, &str); 2] = [
    ("RELAYSIM_CPU_FEATURE_CACHE", "libstd_detect-", "5cache5CACHE"),
    ("RELAYSIM_PANIC_COUNT", "libstd-", "11panic_count18GLOBAL_PANIC_COUNT"),
];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=build.rs");
    if env::var_os("CARGO_CFG_RELAYSIM").is_none() {
        return Ok(());
    }
    let output =
        Command::new(env::var("RUSTC")?).args(["--print=target-libdir", "--target", &env::var("TARGET")?]).output()?;
    let library_directory = str::from_utf8(&output.stdout)?.trim_end();
    for (variable, file_prefix, symbol_part) in STATICS {
        println!("cargo::rustc-env={variable}={}", find_symbol(library_directory, file_prefix, symbol_part)?);
    }
    Ok(())
}

/// Searches the string tables of a library for the name of the symbol's section.
fn find_symbol(library_directory: &str, file_prefix: &str, symbol_part: &str) -> Result<String, Box<dyn Error>> {
    for entry in fs::read_dir(library_directory)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(|name| name.starts_with(file_prefix) && name.ends_with(".rlib")) {
            let archive = fs::read(entry.path())?;
            let names = archive.split(|&byte| byte == 0).filter_map(|string| string.strip_prefix(b".bss."));
            if let Some(symbol) = names.flat_map(str::from_utf8).find(|symbol| symbol.contains(symbol_part)) {
                return Ok(symbol.to_owned());
            }
        }
    }
    Err(format!("unsupported standard library: {library_directory}/{file_prefix}*.rlib lacks {symbol_part}").into())
}
