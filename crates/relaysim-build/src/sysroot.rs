//! The sysroot of a simulation build: symlinks to the toolchain's, with `relaysim-std` under the names `std` and `core`.
//!
//! It also holds the text that the rustc wrapper appends to the `libc` crate. See journal/std-facade.md.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use cargo_metadata::Metadata;

use crate::error::{BuildError, IoContext};
use crate::facade::require_package;
use crate::filesystem::{self, link_missing_entries, list_files, read_or_empty};
use crate::package::get_directory;
use crate::rustflags::SIMULATION_FLAGS;
use crate::toolchain::Toolchain;

/// `probe/main.rs` reads this file. It is written last, so it marks a complete sysroot.
const LIBC_SUFFIX_FILE: &str = "libc_suffix.rs";
const LINKER_SCRIPT_FILE: &str = "libc.ld";
const FACADE_FLAGS: [&str; 8] = [
    "--cfg=relaysim_sysroot",
    "--crate-type=rlib",
    "--edition=2024",
    "--cap-lints=allow",
    "-Cmetadata=facade",
    "-Copt-level=3",
    "-Cdebuginfo=line-tables-only",
    "-Csymbol-mangling-version=v0",
];

/// Creates a sysroot in `parent` unless it exists, and returns the rustflags that select it.
pub(crate) fn prepare_rustflags(
    graph: &Metadata,
    toolchain: &Toolchain,
    parent: &Path,
) -> Result<[String; 3], BuildError> {
    let source_directory = get_directory(require_package(graph, "relaysim-std")?).join("src");
    let libc_suffix = read_or_empty(&get_directory(require_package(graph, "relaysim-libc")?).join(LIBC_SUFFIX_FILE))?;
    let real_sysroot = PathBuf::from(run_rustc(Command::new(&toolchain.rustc).arg("--print=sysroot"))?);
    let library_directory = Path::new("lib/rustlib").join(&toolchain.target_triple).join("lib");
    let real_library_directory = real_sysroot.join(&library_directory);

    // Cargo tracks the flags, but not the files. The name of each real library has a hash of the compiler.
    let sources: Result<Vec<_>, _> = list_files(&source_directory)?.iter().map(|path| read_or_empty(path)).collect();
    let inputs = (sources?, &libc_suffix, list_files(&real_library_directory)?, FACADE_FLAGS, SIMULATION_FLAGS);
    let sysroot = parent.join(filesystem::hash_to_file_name(inputs));
    if !sysroot.join(LIBC_SUFFIX_FILE).exists() {
        let output_directory = sysroot.join(&library_directory);
        fs::create_dir_all(&output_directory).with_path("create", &output_directory)?;
        let is_linked = |path: &Path| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            !name.starts_with("libstd-") && !name.starts_with("libcore-")
        };
        for directory in library_directory.ancestors().take_while(|directory| directory.starts_with("lib/rustlib")) {
            link_missing_entries(&real_sysroot.join(directory), &sysroot.join(directory), is_linked)?;
        }
        let core_flag = format!("--extern=core_facade={}", output_directory.join("libcore.rlib").display());
        for (name, root, extern_flag) in [("core", "core/lib.rs", None), ("std", "lib.rs", Some(core_flag))] {
            let mut command = Command::new(&toolchain.rustc);
            command.arg(source_directory.join(root)).args(["--crate-name", name]).args(extern_flag);
            command.args(FACADE_FLAGS).args(SIMULATION_FLAGS);
            // A failure's location skips frames below this directory, as it skips those of the real std.
            command.arg(format!("--remap-path-prefix={}=/rustc/relaysim-std", source_directory.display()));
            run_rustc(command.args(["--target", &toolchain.target_triple, "--out-dir"]).arg(&output_directory))?;
        }
        filesystem::write_if_changed(&sysroot.join(LINKER_SCRIPT_FILE), &format_linker_script(&libc_suffix))?;
        filesystem::write_if_changed(&sysroot.join(LIBC_SUFFIX_FILE), &libc_suffix)?;
    }
    Ok([
        format!("--sysroot={}", sysroot.display()),
        // Only the facade and the other libraries of the sysroot can find the real std here.
        format!("-Ldependency={}", real_library_directory.display()),
        format!("-Clink-arg={}", sysroot.join(LINKER_SCRIPT_FILE).display()),
    ])
}

/// Returns a script with which an executable that lacks the simulator links to glibc's functions.
fn format_linker_script(libc_suffix: &str) -> String {
    let names = libc_suffix.split('"').filter_map(|literal| literal.strip_prefix("relaysim_"));
    names.map(|name| format!("EXTERN({name}) PROVIDE(relaysim_{name} = {name});\n")).collect()
}

fn run_rustc(command: &mut Command) -> Result<String, BuildError> {
    let output = command.output().with_path("run", command.get_program())?;
    let [stdout, stderr] = [output.stdout, output.stderr].map(|text| String::from_utf8_lossy(&text).trim_end().into());
    if output.status.success() { Ok(stdout) } else { Err(BuildError::StdFacade { stderr }) }
}
