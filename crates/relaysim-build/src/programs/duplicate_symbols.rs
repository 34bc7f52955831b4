//! All programs are linked into one executable, in which an unmangled symbol has one definition.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::{fs, io};

use cargo_metadata::{Artifact, Metadata};
use object::read::archive::ArchiveFile;
use object::{Architecture, Object, ObjectSection, ObjectSymbol, SectionKind, SymbolKind};
use xxhash_rust::xxh3::xxh3_64;

use super::linked_crates::LinkedCrates;
use crate::error::{BuildError, IoContext};

/// Lists the symbols that two of `programs` and of the packages of `graph` from a path or git define differently.
pub(crate) fn list_duplicate_symbols(
    artifacts: &[Artifact],
    programs: &[LinkedCrates],
    graph: &Metadata,
) -> Result<BTreeSet<String>, BuildError> {
    // The guard replaces functions on purpose.
    let artifacts = artifacts.iter().filter(|artifact| {
        !artifact.package_id.repr.starts_with("registry+") && *graph[&artifact.package_id].name != "relaysim-guard"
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
    /// Covers the symbol's section.
    section: u64,
}

/// Lists each strong, unmangled symbol of `archive`.
fn list_definitions(archive: &[u8]) -> Vec<(String, DefinitionHashes)> {
    use SectionKind::{Data, ReadOnlyData, Text};
    let members = ArchiveFile::parse(archive).into_iter().flat_map(|archive| archive.members().flatten());
    let mut definitions = Vec::new();
    for file in members.flat_map(|member| object::File::parse(member.data(archive)?)) {
        let symbols = file.symbols().filter(|symbol| symbol.is_definition() && symbol.is_global() && !symbol.is_weak());
        let file_hash = LazyCell::new(|| {
            let sections = file.sections().filter(|section| matches!(section.kind(), Data | ReadOnlyData | Text));
            xxh3_64(&Vec::from_iter(sections.flat_map(|section| section.data())).concat())
        });
        for (name, section_index) in symbols.filter_map(|symbol| symbol.name().ok().zip(symbol.section_index())) {
            if !(name.starts_with("_R") || name.starts_with("__") || name.contains('.')) {
                let data = file.section_by_index(section_index).and_then(|section| section.data()).unwrap_or_default();
                definitions.push((name.to_owned(), DefinitionHashes { file: *file_hash, section: xxh3_64(data) }));
            }
        }
    }
    definitions
}
