//! Facts about the packages of cargo's metadata.

use std::path::{Path, PathBuf};

use cargo_metadata::{Metadata, Node, Package};

pub(crate) fn get_directory(package: &Package) -> &Path {
    package.manifest_path.as_std_path().parent().expect("a manifest path has a parent")
}

/// Returns the root file of each target, and the Rust files in the `src` and `tests` directories.
pub(crate) fn list_source_files(package: &Package) -> impl Iterator<Item = PathBuf> {
    let directory = get_directory(package);
    let sources = ["src", "tests"].into_iter().flat_map(move |name| list_rust_files(&directory.join(name)));
    let roots = package.targets.iter().map(|target| path_clean::clean(&target.src_path));
    sources.chain(roots.filter(|path| is_rust_file(path)))
}

/// Returns the Rust files below `directory`, except those in a directory named `target`.
pub(crate) fn list_rust_files(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = walkdir::WalkDir::new(directory).into_iter().filter_entry(|entry| entry.file_name() != "target");
    entries.flatten().map(walkdir::DirEntry::into_path).filter(|path| is_rust_file(path))
}

fn is_rust_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "rs")
}

pub(crate) fn iterate_nodes(graph: &Metadata) -> impl Iterator<Item = &Node> {
    graph.resolve.iter().flat_map(|resolve| &resolve.nodes)
}
