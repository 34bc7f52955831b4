//! Builds of packages that need a shared library.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use object::elf::STT_GNU_IFUNC;
use object::read::elf::ElfFile64;
use object::{Endianness, Object, ObjectSymbol};
use relaysim_format::shared_libraries::{LOADER_NAME, SharedLibrary, append_libraries};

/// Writes a copy of `executable` that contains its loader and libraries, and returns its path.
pub(crate) fn archive_libraries(executable: &Path) -> io::Result<PathBuf> {
    let mut contents = fs::read(executable)?;
    append_libraries(&mut contents, &read_dependencies(executable)?);
    // The rename leaves a hard link to an earlier copy unchanged.
    let [temporary_path, path] = ["partial", "archived"].map(|extension| executable.with_extension(extension));
    fs::write(&temporary_path, contents)?;
    fs::set_permissions(&temporary_path, executable.metadata()?.permissions())?;
    fs::rename(temporary_path, &path)?;
    Ok(path)
}

/// Returns the instructions that the guard traps in each library of `executable`. Those of the loader stay denied.
pub(crate) fn list_library_sites(executable: &Path) -> io::Result<BTreeMap<String, Vec<u32>>> {
    let libraries = read_dependencies(executable)?.into_iter().filter(|(name, _)| name != LOADER_NAME);
    libraries.map(|(name, contents)| Ok((name, crate::instruction_sites::find_library_sites(&contents)?))).collect()
}

/// Returns the indirect functions that each library of `executable` exports, with the offsets of their resolvers.
pub(crate) fn list_library_resolvers(executable: &Path) -> io::Result<BTreeMap<String, BTreeMap<String, u32>>> {
    let libraries = read_dependencies(executable)?.into_iter().filter(|(name, _)| name != LOADER_NAME);
    libraries.map(|(name, contents)| Ok((name, list_exported_resolvers(&contents)?))).collect()
}

/// Omits a name that has several versions, because the guard binds references by name.
fn list_exported_resolvers(library: &[u8]) -> io::Result<BTreeMap<String, u32>> {
    let (file, mut offsets) = (ElfFile64::<Endianness>::parse(library).map_err(io::Error::other)?, BTreeMap::new());
    for symbol in file.dynamic_symbols().filter(|symbol| !symbol.is_undefined()) {
        let offset = (symbol.elf_symbol().st_type() == STT_GNU_IFUNC).then(|| symbol.address() as u32);
        offsets.entry(symbol.name().map_err(io::Error::other)?).and_modify(|entry| *entry = None).or_insert(offset);
    }
    Ok(offsets.into_iter().filter_map(|(name, offset)| Some((name.to_owned(), offset?))).collect())
}

fn read_dependencies(executable: &Path) -> io::Result<Vec<SharedLibrary>> {
    let output = Command::new("ldd").arg(executable).env_remove("LD_PRELOAD").output()?;
    if !output.status.success() {
        return Err(io::Error::other(format!("ldd failed: {}", String::from_utf8_lossy(&output.stderr).trim())));
    }
    // A line is `NAME => PATH (ADDRESS)`, `PATH (ADDRESS)` for the loader, or `NAME (ADDRESS)` for the vDSO.
    let listing = String::from_utf8_lossy(&output.stdout);
    let entries = listing.lines().filter_map(|line| Some(line.trim().rsplit_once(" (0x")?.0));
    entries
        .filter(|entry| entry.contains('/'))
        .map(|entry| entry.split_once(" => ").unwrap_or((LOADER_NAME, entry)))
        .map(|(name, path)| match name == LOADER_NAME || name.contains('/') {
            true => Ok((LOADER_NAME.to_owned(), crate::fixed_loader::fix_addresses(fs::read(path)?)?)),
            false => Ok((name.to_owned(), fs::read(path)?)),
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn indirect_function_with_two_versions_is_not_listed() {
        let source = r#"static void *resolve(void) { return resolve; }
            void single(void) __attribute__((ifunc("resolve")));
            void second(void) __attribute__((ifunc("resolve")));
            void first(void) {}
            __asm__(".symver first, versioned@V1; .symver second, versioned@@V2");"#;
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("library.c"), source).unwrap();
        let versions = "V1 { global: single; versioned; local: *; }; V2 { global: versioned; } V1;";
        fs::write(directory.path().join("versions"), versions).unwrap();
        let arguments = ["-shared", "-fPIC", "-Wl,--version-script=versions", "library.c", "-olibrary.so"];
        assert!(Command::new("cc").args(arguments).current_dir(&directory).status().unwrap().success());
        let resolvers = list_exported_resolvers(&fs::read(directory.path().join("library.so")).unwrap()).unwrap();
        assert_eq!(Vec::from_iter(resolvers.keys()), ["single"]);
    }
}
