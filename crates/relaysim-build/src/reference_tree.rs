//! What cargo would build for the user's arguments, and the comparison of the simulation build with it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use cargo_metadata::{Artifact, Metadata, Package, PackageId};

use crate::BuildError;
use crate::cargo::Cargo;
use crate::facade::Patch;
use crate::package::iterate_nodes;

/// The output of `cargo tree` without the facades. A package is identified as `NAME vVERSION`.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct ReferenceTree {
    selected_packages: BTreeSet<String>,
    /// A package can have one set of features for the target and another for build scripts.
    feature_sets: BTreeMap<String, BTreeSet<BTreeSet<String>>>,
}

impl ReferenceTree {
    pub fn query_cargo(cargo: &Cargo, manifest_path: &Path) -> Result<Self, BuildError> {
        let mut command = cargo.create_command("tree", manifest_path, &[]);
        command.args(["--quiet", "--color=never", "--prefix=depth", "--format= {p}|{f}"]);
        command.args(["--target", &cargo.toolchain.target_triple]);
        command.args(cargo.format_package_arguments()).args(cargo.options.format_feature_arguments());
        Ok(Self::parse_output(&cargo.run_command(&mut command)?))
    }

    /// A line is `DEPTH NAME vVERSION (SOURCE)|FEATURES`. A repeated package is followed by ` (*)`.
    fn parse_output(output: &str) -> Self {
        let mut tree = Self::default();
        for (package, features) in output.lines().filter_map(|line| line.trim_end_matches(" (*)").rsplit_once('|')) {
            let [depth, name, version, ..] = Vec::from_iter(package.split(' '))[..] else { continue };
            let key = format!("{name} {version}");
            tree.selected_packages.extend((depth == "0").then(|| key.clone()));
            tree.feature_sets
                .entry(key)
                .or_default()
                .insert(features.split_terminator(',').map(String::from).collect());
        }
        tree
    }

    pub fn count_packages(&self) -> usize {
        self.feature_sets.len()
    }

    pub fn is_covered_by(&self, graph: &Metadata) -> bool {
        let packages = BTreeSet::from_iter(graph.packages.iter().map(format_package));
        self.feature_sets.keys().all(|package| packages.contains(package))
    }

    pub fn is_selected(&self, package: &Package) -> bool {
        self.selected_packages.contains(&format_package(package))
    }

    pub fn list_features(&self, package: &Package) -> BTreeSet<String> {
        self.feature_sets.get(&format_package(package)).into_iter().flatten().flatten().cloned().collect()
    }

    /// Fails unless each of `artifacts` has its features of the reference. `patched_graph` is their graph.
    pub fn verify_features(
        &self,
        artifacts: &[Artifact],
        [original_graph, patched_graph]: [&Metadata; 2],
        patches: &[Patch],
    ) -> Result<(), BuildError> {
        // A facade needs other features of these packages than the original does.
        let exempt_packages =
            &list_facade_dependencies(original_graph, patches) | &list_facade_dependencies(patched_graph, patches);
        let packages = index_packages(patched_graph);
        for artifact in artifacts.iter().filter(|artifact| !exempt_packages.contains(&artifact.package_id)) {
            let Some(package) = packages.get(&artifact.package_id) else { continue };
            let actual = BTreeSet::from_iter(artifact.features.iter().cloned());
            let expected_sets = self.feature_sets.get(&format_package(package)).cloned().unwrap_or_default();
            if !expected_sets.contains(&actual) {
                return Err(BuildError::DifferentBuild {
                    package: format_package(package),
                    actual: format!("the features {actual:?}"),
                    expected: expected_sets.last().map_or("no such package".into(), |features| format!("{features:?}")),
                });
            }
        }
        Ok(())
    }
}

/// Fails if the patches have changed the version of any package's dependency.
pub(crate) fn verify_versions([original_graph, patched_graph]: [&Metadata; 2]) -> Result<(), BuildError> {
    let expected_dependencies = list_dependencies(original_graph);
    for (edge, actual) in list_dependencies(patched_graph) {
        if let Some(expected) = expected_dependencies.get(&edge)
            && (expected.name == actual.name && expected.version != actual.version)
        {
            let [package, actual, expected] = [&patched_graph[edge.0], actual, expected].map(format_package);
            return Err(BuildError::DifferentBuild { package, actual: format!("the dependency {actual}"), expected });
        }
    }
    Ok(())
}

fn format_package(package: &Package) -> String {
    format!("{} v{}", package.name, package.version)
}

fn is_replaced(package: &Package, patches: &[Patch]) -> bool {
    patches.iter().any(|patch| *package.name == patch.crate_name())
}

fn index_packages(graph: &Metadata) -> BTreeMap<&PackageId, &Package> {
    graph.packages.iter().map(|package| (&package.id, package)).collect()
}

/// Returns each dependency by its dependent and the crate name that it has there.
fn list_dependencies(graph: &Metadata) -> BTreeMap<(&PackageId, &str), &Package> {
    let packages = index_packages(graph);
    let edges = iterate_nodes(graph).flat_map(|node| node.deps.iter().map(move |edge| (node, edge)));
    edges.map(|(node, edge)| ((&node.id, edge.name.as_str()), packages[&edge.pkg])).collect()
}

/// Returns the replaced packages and their transitive dependencies.
fn list_facade_dependencies<'a>(graph: &'a Metadata, patches: &[Patch]) -> BTreeSet<&'a PackageId> {
    let dependencies = BTreeMap::from_iter(iterate_nodes(graph).map(|node| (&node.id, &node.dependencies)));
    let replaced_packages = graph.packages.iter().filter(|package| is_replaced(package, patches));
    let mut pending = Vec::from_iter(replaced_packages.map(|package| &package.id));
    let mut visited = BTreeSet::from_iter(pending.clone());
    while let Some(id) = pending.pop() {
        pending.extend(dependencies[id].iter().filter(|dependency| visited.insert(*dependency)));
    }
    visited
}

#[cfg(test)]
pub(crate) mod tests {
    use serde_json::{from_value, json};

    use super::*;

    /// Returns a graph in which each of `packages`, given as a name and a version, depends on the next.
    pub(crate) fn create_chain(packages: &[(&str, &str)]) -> Metadata {
        let format_id = |(name, version): &(&str, &str)| format!("{name}@{version}");
        let nodes = packages.iter().enumerate().map(|(index, package)| {
            let next = packages.get(index + 1);
            let edges = Vec::from_iter(next.map(|next| json!({"name": next.0, "pkg": format_id(next)})));
            json!({"id": format_id(package), "deps": edges, "dependencies": Vec::from_iter(next.map(format_id))})
        });
        let packages = packages.iter().map(|package| {
            json!({
                "name": package.0, "version": package.1, "id": format_id(package), "dependencies": [], "targets": [],
                "features": {}, "manifest_path": format!("/{}/Cargo.toml", package.0),
            })
        });
        let graph = json!({
            "packages": Vec::from_iter(packages), "resolve": {"nodes": Vec::from_iter(nodes)}, "workspace_members": [],
            "workspace_root": "/", "target_directory": "/target", "version": 1,
        });
        from_value(graph).unwrap()
    }

    #[test]
    fn changed_version_fails_the_build() {
        let [original, patched] =
            ["1.0.0", "1.0.1"].map(|version| create_chain(&[("relay", "0.1.0"), ("codec", version)]));
        verify_versions([&original, &original]).unwrap();
        let message = verify_versions([&original, &patched]).unwrap_err().to_string();
        assert!(message.contains("relay v0.1.0 has the dependency codec v1.0.1") && message.contains("codec v1.0.0"));
    }

    #[test]
    fn changed_features_fail_the_build() {
        let graph = create_chain(&[("relay", "0.1.0"), ("codec", "1.0.0")]);
        let tree =
            ReferenceTree::parse_output("0 relay v0.1.0 (/a b|c)|\n1 codec v1.0.0|fec,std\n\n1 codec v1.0.0|std (*)");
        assert!(tree.is_selected(&graph.packages[0]) && !tree.is_selected(&graph.packages[1]));
        let is_accepted = |features: &[&str]| {
            let artifact = json!({
                "package_id": "codec@1.0.0", "features": features, "filenames": [], "fresh": true,
                "target": {"name": "codec", "kind": ["lib"], "src_path": "/lib.rs"},
                "profile": {"opt_level": "3", "debug_assertions": false, "overflow_checks": false, "test": false},
            });
            tree.verify_features(&[from_value(artifact).unwrap()], [&graph, &graph], &[]).is_ok()
        };
        assert!(is_accepted(&["fec", "std"]) && is_accepted(&["std"]));
        assert!(!is_accepted(&["fec"]) && !is_accepted(&["fec", "simd", "std"]));
    }
}
