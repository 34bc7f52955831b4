//! Names the crates that the program of a dependency gets in another version than that of its own lock file.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::Path;

use cargo_metadata::{DependencyKind, Metadata, Package};

use super::Program;
use crate::generated_package::find_original_directory;
use crate::manifest::LOCK_FILE;
use crate::package::iterate_nodes;
use crate::resolve::{LockedPackage, parse_lock};

/// `graph` is the resolution of the mirror with `programs`.
pub(crate) fn report_version_differences(programs: &[Program], graph: &Metadata) {
    let mut manifest_paths = BTreeSet::new();
    for program in programs.iter().filter(|program| manifest_paths.insert(&program.package.manifest_path)) {
        let package = graph.packages.iter().find(|package| package.manifest_path == program.package.manifest_path);
        let Some(package) = package.filter(|package| !graph.workspace_members.contains(&package.id)) else { continue };
        let difference = match read_own_lock(&program.directory, program.get_package_name()) {
            None => format!("has no {LOCK_FILE}, so its dependencies have the versions of this workspace"),
            Some(lock) => match list_differences(&lock, &list_linked_packages(package, graph)) {
                differences if differences.is_empty() => continue,
                differences => format!("gets other crates than its {LOCK_FILE} lists: {}", differences.join(", ")),
            },
        };
        let remedy = match find_original_directory(package) {
            Some(_) => "these cannot exist twice in one build",
            None => "an entry of [package.metadata.relaysim.releases] has the crates of its own lock file",
        };
        let _ = writeln!(io::stderr(), "warning: the program `{}` {difference}\n  note: {remedy}", program.name);
    }
}

/// Returns the nearest lock file that lists `package_name` as a local package.
pub(super) fn read_own_lock(directory: &Path, package_name: &str) -> Option<Vec<LockedPackage>> {
    let texts = directory.ancestors().filter_map(|directory| std::fs::read_to_string(directory.join(LOCK_FILE)).ok());
    let mut locks = texts.map(|text| parse_lock(&text));
    locks.find(|lock| lock.iter().any(|package| package.name == package_name && package.source.is_none()))
}

/// Lists the direct and indirect dependencies of `root`, without those of build scripts and procedural macros.
pub(super) fn list_linked_packages<'a>(root: &'a Package, graph: &'a Metadata) -> Vec<&'a Package> {
    let nodes = BTreeMap::from_iter(iterate_nodes(graph).map(|node| (&node.id, node)));
    let (mut pending_ids, mut ids) = (vec![&root.id], BTreeSet::new());
    while let Some(id) = pending_ids.pop() {
        for dependency in nodes.get(id).into_iter().flat_map(|node| &node.deps) {
            let is_linked = dependency.dep_kinds.iter().any(|entry| entry.kind == DependencyKind::Normal)
                && !graph[&dependency.pkg].targets.iter().any(|target| target.is_proc_macro());
            pending_ids.extend((is_linked && ids.insert(&dependency.pkg)).then_some(&dependency.pkg));
        }
    }
    ids.into_iter().map(|id| &graph[id]).collect()
}

fn list_differences(lock: &[LockedPackage], packages: &[&Package]) -> Vec<String> {
    let describe_difference = |package: &&Package| {
        let (version, source) = (package.version.to_string(), package.source.as_ref().map(|source| &source.repr));
        let entries = Vec::from_iter(lock.iter().filter(|entry| entry.name == *package.name));
        let (name, mut equal_entries) = (&package.name, entries.iter().filter(|entry| entry.version == version));
        // A package of the program's own repository has no source in its lock file.
        if entries.is_empty()
            || equal_entries.clone().any(|entry| entry.source.is_none() || entry.source.as_ref() == source)
        {
            None
        } else if equal_entries.next().is_some() {
            Some(format!("{name} {version} (from another source)"))
        } else {
            let locked_versions = Vec::from_iter(entries.iter().map(|entry| &*entry.version));
            Some(format!("{name} {version} (not {})", locked_versions.join(" or ")))
        }
    };
    BTreeSet::from_iter(
        packages.iter().filter(|package| find_original_directory(package).is_none()).filter_map(describe_difference),
    )
    .into_iter()
    .collect()
}
