//! All programs are linked into one executable, in which an unmangled symbol has one definition.

use std::collections::BTreeMap;
use std::fs;

use cargo_metadata::{Artifact, Metadata};
use object::read::archive::ArchiveFile;
use object::{Object, ObjectSection, ObjectSymbol, SectionKind};

use crate::error::{BuildError, IoContext};

/// Fails if two packages of `graph` from a path or git define one symbol in object files with different contents.
pub(crate) fn reject_duplicate_symbols(artifacts: &[Artifact], graph: &Metadata) -> Result<(), BuildError> {
    let mut definitions = BTreeMap::new();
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
                    let packages = format!("{} and {}", first_package.name, package.name);
                    return Err(BuildError::DuplicateSymbol { symbol, packages });
                }
            }
        }
    }
    Ok(())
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
