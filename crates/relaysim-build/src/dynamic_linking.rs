//! Builds of packages that need a shared library.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use object::elf::{DT_BIND_NOW, DT_PLTGOT};
use object::{Architecture, Object, ObjectSection};
use relaysim_format::shared_libraries::{LOADER_NAME, SharedLibrary, append_libraries};
use relaysim_format::{StaticTable, is_runtime_library};

use crate::resolvers::{RuntimeResolvers, defer_resolvers};

/// Writes a copy of `executable` that contains its loader and libraries, and returns its path.
pub(crate) fn archive_libraries(executable: &Path) -> io::Result<PathBuf> {
    let mut contents = fs::read(executable)?;
    let mut libraries = read_dependencies(executable)?;
    for (name, library) in libraries.iter_mut().filter(|(name, _)| name != LOADER_NAME) {
        defer_resolvers(library, select_runtime_resolvers(name))?;
    }
    append_libraries(&mut contents, &libraries);
    // The rename leaves a hard link to an earlier copy unchanged.
    let [temporary_path, path] = ["partial", "archived"].map(|extension| executable.with_extension(extension));
    fs::write(&temporary_path, contents)?;
    fs::set_permissions(&temporary_path, executable.metadata()?.permissions())?;
    fs::rename(temporary_path, &path)?;
    Ok(path)
}

/// Adds the trapped instructions and the resolvers of each library of `executable` to `table`. The loader's stay denied.
pub(crate) fn describe_libraries(executable: &Path, table: &mut StaticTable) -> io::Result<()> {
    for (name, mut library) in read_dependencies(executable)?.into_iter().filter(|(name, _)| name != LOADER_NAME) {
        let sites = crate::instruction_sites::find_library_sites(&library, name.starts_with("libc.so"))?;
        table.library_sites.insert(name.clone(), sites);
        let resolvers = defer_resolvers(&mut library, select_runtime_resolvers(&name))?;
        table.resolvers.insert(name, resolvers);
    }
    Ok(())
}

fn select_runtime_resolvers(library_name: &str) -> RuntimeResolvers {
    if is_runtime_library(library_name) { RuntimeResolvers::All } else { RuntimeResolvers::None }
}

/// Makes the loader bind the functions of `library` at once. Binding one at its first call would modify the library's
/// variables, and save the registers of the real CPU on the caller's stack.
fn disable_lazy_binding(library: &mut [u8]) -> io::Result<()> {
    let file = object::File::parse(&*library).map_err(io::Error::other)?;
    let section = file.section_by_name(".dynamic").filter(|_| file.architecture() == Architecture::X86_64);
    let (offset, size) = section.and_then(|section| section.file_range()).unwrap_or_default();
    for [tag, _] in library[offset as usize..][..size as usize].as_chunks_mut::<8>().0.as_chunks_mut().0 {
        // Only lazy binding uses this entry, and the section may have no spare one.
        if i64::from_le_bytes(*tag) == DT_PLTGOT.0 {
            *tag = DT_BIND_NOW.0.to_le_bytes();
        }
    }
    Ok(())
}

fn read_dependencies(executable: &Path) -> io::Result<Vec<SharedLibrary>> {
    let output = Command::new("ldd").arg("-r").arg(executable).env_remove("LD_PRELOAD").env("LC_ALL", "C").output()?;
    if !output.status.success() {
        return Err(io::Error::other(format!("ldd failed: {}", String::from_utf8_lossy(&output.stderr).trim())));
    }
    // A line is `NAME => PATH (ADDRESS)`, `PATH (ADDRESS)` for the loader, `NAME (ADDRESS)` for the vDSO, or
    // `undefined symbol: NAME (PATH)`.
    let listing = String::from_utf8_lossy(&output.stdout);
    let read_library = |path: &str| {
        let mut library = fs::read(path)?;
        // A library can refer to a missing function that it never calls.
        if !listing.contains(&format!("({path})")) {
            disable_lazy_binding(&mut library)?;
        }
        io::Result::Ok(library)
    };
    let entries = listing.lines().filter_map(|line| Some(line.trim().rsplit_once(" (0x")?.0));
    entries
        .filter(|entry| entry.contains('/'))
        .map(|entry| entry.split_once(" => ").unwrap_or((LOADER_NAME, entry)))
        .map(|(name, path)| match name == LOADER_NAME || name.contains('/') {
            true => Ok((LOADER_NAME.to_owned(), crate::fixed_loader::fix_addresses(fs::read(path)?)?)),
            false => Ok((name.to_owned(), read_library(path)?)),
        })
        .collect()
}
