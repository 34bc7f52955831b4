//! All programs are linked into one executable, in which an unmangled symbol has one definition.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{fs, io};

use cargo_metadata::{Artifact, Metadata};
use object::ReadCache;
use object::read::archive::{ArchiveFile, ArchiveSymbol};
use object::{
    Architecture, Object, ObjectSection, ObjectSymbol, RelocationTarget, SectionIndex, SectionKind, SymbolKind,
};
use xxhash_rust::xxh3::xxh3_64;

use super::linked_crates::{LinkedCrates, list_objects};
use crate::error::{BuildError, IoContext};
use crate::generated_package::find_original_directory;

/// Sections can refer to each other.
const MAX_REFERENCE_DEPTH: u32 = 3;

/// Lists the symbols that two of `programs` and of the packages of `graph` from a path, git or a release define differently.
pub(crate) fn list_duplicate_symbols(
    artifacts: &[Artifact],
    programs: &[LinkedCrates],
    graph: &Metadata,
) -> Result<BTreeSet<String>, BuildError> {
    let copies = graph.packages.iter().filter(|package| find_original_directory(package).is_some());
    let copied_names = BTreeSet::from_iter(copies.map(|package| &package.name));
    // The guard replaces functions on purpose.
    let artifacts = artifacts.iter().filter(|artifact| {
        let name = &graph[&artifact.package_id].name;
        (!artifact.package_id.repr.starts_with("registry+") || copied_names.contains(name))
            && **name != "relaysim-guard"
    });
    let library_archives = artifacts.flat_map(|artifact| {
        let paths = artifact.filenames.iter().filter(|path| path.extension() == Some("rlib"));
        paths.map(|path| (Some(&artifact.package_id), path.as_std_path()))
    });
    let (mut definitions, mut duplicate_symbols) = (BTreeMap::new(), BTreeSet::new());
    for (package_id, path) in library_archives.chain(programs.iter().map(|program| (None, &*program.archive_path))) {
        for (symbol, hashes) in list_definitions(&fs::read(path).with_path("read", path)?) {
            let (first_id, first_hashes) = *definitions.entry(symbol.clone()).or_insert((package_id, hashes));
            let differs = match first_id.zip(package_id) {
                Some((first_id, package_id)) => first_id != package_id && first_hashes.file != hashes.file,
                // The object files of two binaries always differ. The options of jemalloc change no result.
                None => first_hashes.section != hashes.section && !symbol.ends_with("malloc_conf"),
            };
            duplicate_symbols.extend(differs.then_some(symbol));
        }
    }
    Ok(duplicate_symbols)
}

/// Returns an unmangled name that the Rust code of two archives defines. Thin LTO would silently use one definition for both.
///
/// Bitcode has no other readable list of its symbols than the archive's index.
pub(crate) fn find_duplicate_name(paths: &BTreeSet<&Path>) -> Result<Option<String>, BuildError> {
    let mut names = BTreeSet::new();
    for path in paths {
        let reader = ReadCache::new(fs::File::open(path).with_path("read", path)?);
        let list_names = || {
            let archive = ArchiveFile::parse(&reader).ok()?;
            let symbols = archive.symbols().ok()??.flatten().filter(|symbol| is_unmangled(symbol.name()));
            let is_rust = |symbol: &ArchiveSymbol| {
                archive.member(symbol.offset()).is_ok_and(|member| member.name().ends_with(b".rcgu.o"))
            };
            Some(BTreeSet::from_iter(
                symbols.filter(is_rust).map(|symbol| String::from_utf8_lossy(symbol.name()).into_owned()),
            ))
        };
        // The guard replaces functions on purpose.
        let is_guard = path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"librelaysim_guard-"));
        let mut archive_names = list_names().filter(|_| !is_guard).into_iter().flatten();
        if let Some(name) = archive_names.find(|name| !names.insert(name.clone())) {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

fn is_unmangled(name: &[u8]) -> bool {
    !(name.starts_with(b"_R") || name.starts_with(b"__") || name.contains(&b'.'))
}

/// Returns those of `symbols` that `executable` contains, with their addresses. Fails if the guard cannot trap the use of one.
pub(crate) fn locate_functions(
    executable: &object::File<'_>,
    symbols: &BTreeSet<String>,
) -> io::Result<Vec<(usize, String)>> {
    let linked_symbols = executable.symbols().take_while(|_| !symbols.is_empty());
    let matches = linked_symbols.filter_map(|symbol| Some((symbols.get(symbol.name().ok()?)?, symbol)));
    let locate_function =
        |(name, symbol): (&String, object::Symbol<'_, '_>)| match (symbol.kind(), executable.architecture()) {
            (SymbolKind::Text, Architecture::X86_64) => Ok((symbol.address() as usize, name.clone())),
            _ => {
                Err(io::Error::other(format!("two packages define the symbol `{name}` differently; rename it in one")))
            }
        };
    matches.map(locate_function).collect()
}

#[derive(Clone, Copy)]
struct DefinitionHashes {
    /// Covers the code and data of the symbol's object file.
    file: u64,
    /// Covers the symbol's section, and what it refers to.
    section: u64,
}

/// Lists each strong, unmangled symbol of `archive`.
fn list_definitions(archive: &[u8]) -> Vec<(String, DefinitionHashes)> {
    use SectionKind::{Data, ReadOnlyData, Text};
    let mut definitions = Vec::new();
    for file in list_objects(archive) {
        let symbols = file.symbols().filter(|symbol| symbol.is_definition() && symbol.is_global() && !symbol.is_weak());
        let file_hash = LazyCell::new(|| {
            let sections = file.sections().filter(|section| matches!(section.kind(), Data | ReadOnlyData | Text));
            xxh3_64(&Vec::from_iter(sections.flat_map(|section| section.data())).concat())
        });
        for (name, section_index) in symbols.filter_map(|symbol| symbol.name().ok().zip(symbol.section_index())) {
            if is_unmangled(name.as_bytes()) {
                let section = hash_section(&file, section_index, MAX_REFERENCE_DEPTH).unwrap_or_default();
                definitions.push((name.to_owned(), DefinitionHashes { file: *file_hash, section }));
            }
        }
    }
    definitions
}

/// Hashes a section, the names of the symbols that it refers to, and the anonymous constants within `depth` references.
fn hash_section(file: &object::File<'_>, index: SectionIndex, depth: u32) -> Option<u64> {
    let section = file.section_by_index(index).ok()?;
    let mut bytes = section.data().ok()?.to_vec();
    for (_, relocation) in section.relocations().take_while(|_| depth > 0) {
        let RelocationTarget::Symbol(symbol_index) = relocation.target() else { continue };
        let symbol = file.symbol_by_index(symbol_index).ok()?;
        let target = symbol.section_index().and_then(|index| file.section_by_index(index).ok());
        let is_constant = |name: &str| name.starts_with(".rodata") || name.starts_with(".data.rel.ro");
        if let Some(target) = target.as_ref().filter(|target| target.name().is_ok_and(is_constant)) {
            bytes.extend(hash_section(file, target.index(), depth - 1)?.to_le_bytes());
        } else {
            // The symbol of a section has no name, but the section's name ends with that of its function or variable.
            let name = target.as_ref().map_or(symbol.name(), |target| target.name()).ok()?;
            let path = name.split('.').find_map(|part| rustc_demangle::try_demangle(part).ok());
            bytes.extend(path.map(|path| format!("{path:#}")).unwrap_or_default().bytes());
        }
    }
    Some(xxh3_64(&bytes))
}
