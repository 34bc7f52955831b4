//! All programs are linked into one executable, in which an unmangled symbol has one definition.

use std::collections::{BTreeMap, BTreeSet};
use std::{fs, io};

use cargo_metadata::{Artifact, Metadata};
use object::read::archive::ArchiveFile;
use object::{Architecture, Object, ObjectSection, ObjectSymbol, SectionKind, SymbolKind};

use crate::error::{BuildError, IoContext};

/// Lists the symbols that two packages of `graph` from a path or git define in object files with different contents.
pub(crate) fn list_duplicate_symbols(artifacts: &[Artifact], graph: &Metadata) -> Result<BTreeSet<String>, BuildError> {
    let (mut definitions, mut duplicate_symbols) = (BTreeMap::new(), BTreeSet::new());
    for artifact in artifacts {
        let package = &graph[&artifact.package_id];
        // The guard replaces functions on purpose.
        if package.id.repr.starts_with("registry+") || *package.name == "relaysim-guard" {
            continue;
        }
        for path in artifact.filenames.iter().filter(|path| path.extension() == Some("rlib")) {
            let archive = fs::read(path).with_path("read", path.as_std_path())?;
            for (symbol, hash) in list_definitions(&archive) {
                let (first_package, first_hash) = *definitions.entry(symbol.clone()).or_insert((package, hash));
                if first_package.id != package.id && first_hash != hash {
                    duplicate_symbols.insert(symbol);
                }
            }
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

/// Lists each strong, unmangled symbol of `archive`, with the hash of the code and data of its object file.
fn list_definitions(archive: &[u8]) -> Vec<(String, u64)> {
    use SectionKind::{Data, ReadOnlyData, Text};
    let members = ArchiveFile::parse(archive).into_iter().flat_map(|archive| archive.members().flatten());
    let mut definitions = Vec::new();
    for file in members.flat_map(|member| object::File::parse(member.data(archive)?)) {
        let symbols = file.symbols().filter(|symbol| symbol.is_definition() && symbol.is_global() && !symbol.is_weak());
        let names = Vec::from_iter(
            symbols
                .flat_map(|symbol| symbol.name())
                .filter(|name| !(name.starts_with("_R") || name.starts_with("__") || name.contains('.'))),
        );
        if !names.is_empty() {
            let sections = file.sections().filter(|section| matches!(section.kind(), Data | ReadOnlyData | Text));
            let hash =
                xxhash_rust::xxh3::xxh3_64(&Vec::from_iter(sections.flat_map(|section| section.data())).concat());
            definitions.extend(names.into_iter().map(|name| (name.to_owned(), hash)));
        }
    }
    definitions
}
