//! Finds the mangled name of the standard library's CPU feature cache, for `src/symbols/cpu_features.rs`.

use std::error::Error;
use std::process::Command;
use std::{env, fs};

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=build.rs");
    if env::var_os("CARGO_CFG_RELAYSIM").is_none() {
        return Ok(());
    }
    let output =
        Command::new(env::var("RUSTC")?).args(["--print=target-libdir", "--target", &env::var("TARGET")?]).output()?;
    let library_directory = str::from_utf8(&output.stdout)?.trim_end();
    for entry in fs::read_dir(library_directory)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(|name| name.starts_with("libstd_detect-") && name.ends_with(".rlib"))
            && let Some(symbol) = find_cache_symbol(&fs::read(entry.path())?)
        {
            println!("cargo::rustc-env=RELAYSIM_CPU_FEATURE_CACHE={symbol}");
            return Ok(());
        }
    }
    Err(format!("cannot pin CPU features: no std_detect::detect::cache::CACHE symbol in {library_directory}").into())
}

/// Searches the archive's string tables for the name of the symbol's section.
fn find_cache_symbol(archive: &[u8]) -> Option<&str> {
    let strings = archive.split(|&byte| byte == 0).filter_map(|bytes| str::from_utf8(bytes).ok());
    strings.filter_map(|string| string.strip_prefix(".bss.")).find(|symbol| symbol.contains("5cache5CACHE"))
}
