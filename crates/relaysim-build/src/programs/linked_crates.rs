//! The crates that each program would link as a binary of its own.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use cargo_metadata::Artifact;
use object::read::archive::ArchiveFile;
use object::{Object, ObjectSection, ObjectSymbol, Relocation, RelocationTarget, SectionKind};

use super::Program;
use crate::error::{BuildError, IoContext};

pub(crate) struct LinkedCrates {
    /// The archive of the program's own crate.
    pub archive_path: PathBuf,
    /// That archive and those of the crates that it uses.
    all_archive_paths: Vec<PathBuf>,
}

/// Reads what the wrapper has recorded for each of `programs` that a test links.
pub(crate) fn read_linked_crates(
    programs: &[Program],
    artifacts: &[Artifact],
) -> Result<Vec<LinkedCrates>, BuildError> {
    let paths = artifacts.iter().flat_map(|artifact| &artifact.filenames);
    let library_paths = Vec::from_iter(paths.filter(|path| path.extension() == Some("rlib")));
    let archive_paths = BTreeSet::from_iter(programs.iter().flat_map(|program| {
        library_paths.iter().filter_map(|path| {
            let (crate_name, hash) = (program.target.name.replace('-', "_"), path.file_stem()?.rsplit('-').next()?);
            let file_name = format!("lib{crate_name}-{hash}{}.rlib", program.get_file_suffix());
            Some(path.as_std_path().with_file_name(file_name)).filter(|path| path.with_extension("link").exists())
        })
    }));
    let read_crates = |archive_path: PathBuf| {
        let command_path = archive_path.with_extension("link");
        let command = fs::read_to_string(&command_path).with_path("read", &command_path)?;
        let linked_paths =
            library_paths.iter().filter(|path| path.file_name().is_some_and(|name| command.contains(name)));
        let all_archive_paths = linked_paths.map(PathBuf::from).chain([archive_path.clone()]).collect();
        Ok(LinkedCrates { archive_path, all_archive_paths })
    };
    archive_paths.into_iter().map(read_crates).collect()
}

/// Object files and LLVM bitcode both store a name as plain bytes. The optimizer can have added a suffix to `symbol`.
fn contains_symbol(archive: &[u8], symbol: &str) -> bool {
    memchr::memmem::find(archive, symbol.split('.').next().unwrap_or_default().as_bytes()).is_some()
}

/// Lists the object files of `archive`.
pub(super) fn list_objects(archive: &[u8]) -> impl Iterator<Item = object::File<'_>> {
    let members = ArchiveFile::parse(archive).into_iter().flat_map(|archive| archive.members().flatten());
    members.flat_map(move |member| object::File::parse(member.data(archive)?))
}

impl LinkedCrates {
    pub fn has_entry_point(&self, symbol: &str) -> io::Result<bool> {
        Ok(contains_symbol(&fs::read(&self.archive_path)?, symbol))
    }

    /// Returns whether the program links the crate `crate_name` that defines `symbols`, and not only one of that name.
    pub fn has_crate(&self, crate_name: &str, symbols: &[&str]) -> io::Result<bool> {
        self.has_archive(crate_name, |archive| symbols.iter().any(|symbol| contains_symbol(archive, symbol)))
    }

    /// Returns whether an object file of `crate_name` has the section `section_name` as read-only. Bitcode has none.
    pub fn has_read_only_section(&self, crate_name: &str, section_name: &str) -> io::Result<bool> {
        self.has_archive(crate_name, |archive| {
            list_objects(archive).any(|file| {
                file.sections()
                    .any(|section| section.name() == Ok(section_name) && section.kind() == SectionKind::ReadOnlyData)
            })
        })
    }

    /// Returns whether code or data has the address of one of `symbols`, which are the contents of `section_name`.
    pub fn uses_address(&self, section_name: &str, symbols: &[&str]) -> io::Result<bool> {
        let refers_to_entry = |file: &object::File<'_>, relocation: Relocation| {
            let RelocationTarget::Symbol(index) = relocation.target() else { return None };
            let symbol = file.symbol_by_index(index).ok()?;
            Some(match symbol.section_index() {
                Some(index) => file.section_by_index(index).ok()?.name() == Ok(section_name),
                None => symbols.contains(&symbol.name().ok()?),
            })
        };
        for archive in self.all_archive_paths.iter().map(fs::read) {
            let archive = archive?;
            if !symbols.iter().any(|symbol| contains_symbol(&archive, symbol)) {
                continue;
            }
            let has_reference = list_objects(&archive).any(|file| {
                let sections =
                    file.sections().filter(|section| !section.name().is_ok_and(|name| name.starts_with(".debug")));
                sections
                    .flat_map(|section| section.relocations())
                    .any(|(_, entry)| refers_to_entry(&file, entry) == Some(true))
            });
            if has_reference {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_archive(&self, crate_name: &str, is_match: impl Fn(&[u8]) -> bool) -> io::Result<bool> {
        let prefix = format!("lib{crate_name}-");
        let has_name = |path: &&Path| path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(&prefix));
        for archive in self.all_archive_paths.iter().map(PathBuf::as_path).filter(has_name).map(fs::read) {
            if is_match(&archive?) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
