//! Selects the test targets to compile, without changing the selection of packages.
//!
//! Cargo unifies features over all selected packages, so it gets the user's whole selection and `--tests`. The mirror's
//! manifests set `test = false` on each target that must not be compiled.

use std::collections::BTreeSet;

use cargo_metadata::{Metadata, Package, Target};
use relaysim_format::TestTarget;
use toml::{Table, Value, toml};

use crate::description::describe_target;
use crate::manifest::get_or_insert_table;
use crate::mirror::Mirror;
use crate::package::get_directory;
use crate::workspace::depends_on_relaysim;
use crate::{BuildError, BuildOptions};

/// Returns the targets of `packages` that `options` selects, and that can contain a simulation test.
pub(crate) fn select_targets(
    packages: &[&Package],
    options: &BuildOptions,
) -> Result<BTreeSet<TestTarget>, BuildError> {
    let packages = packages.iter().filter(|package| depends_on_relaysim(package));
    let candidates = Vec::from_iter(packages.flat_map(|package| list_targets(package)));
    let mut selected = BTreeSet::new();
    let mut select_matches = |requirement: String, is_match: &dyn Fn(&TestTarget) -> bool| {
        let targets = candidates.iter().map(|(target, _)| target);
        if !targets.clone().any(is_match) {
            let targets = Vec::from_iter(targets.map(ToString::to_string)).join(", ");
            return Err(BuildError::UnknownTarget { requirement, targets });
        }
        selected.extend(targets.filter(|target| is_match(target)).cloned());
        Ok(())
    };
    if let Some(expected) = &options.only_target {
        select_matches(format!("target `{expected}`"), &|target| target == expected)?;
        return Ok(selected);
    }
    if options.library {
        select_matches("library target".into(), &|target| target.kind == "lib")?;
    }
    for (kind, names) in [("bin", &options.binary_targets), ("test", &options.test_targets)] {
        for name in names {
            select_matches(format!("{kind} target named `{name}`"), &|target| {
                target.kind == kind && target.name == *name
            })?;
        }
    }
    if !options.names_targets() {
        selected.extend(candidates.into_iter().filter(|(_, target)| target.test).map(|(target, _)| target));
    }
    Ok(selected)
}

fn list_targets(package: &Package) -> impl Iterator<Item = (TestTarget, &Target)> {
    let targets = package.targets.iter().filter(|target| !target.is_custom_build());
    targets.map(|target| (describe_target(package, target), target))
}

/// Makes `cargo test --tests` compile exactly `selected_targets` and the libraries that they need.
pub(crate) fn configure_targets(
    mirror: &Mirror,
    workspace: &Metadata,
    selected_targets: &BTreeSet<TestTarget>,
) -> Result<(), BuildError> {
    workspace.packages.iter().try_for_each(|package| {
        mirror.edit_manifest(get_directory(package), |manifest| {
            for (description, target) in list_targets(package) {
                let table = get_or_insert_target(manifest, &description);
                table.insert("test".into(), selected_targets.contains(&description).into());
                if target.crate_types.len() > 1 && (target.is_lib() || target.is_rlib()) {
                    // Tests use only the Rust library, and position-dependent code cannot form a shared one.
                    table.remove("crate_type");
                    table.insert("crate-type".into(), vec!["lib"].into());
                }
            }
        })
    })
}

fn get_or_insert_target<'a>(manifest: &'a mut Table, target: &TestTarget) -> &'a mut Table {
    if target.kind == "lib" {
        return get_or_insert_table(manifest, &["lib"]);
    }
    let entries = manifest.entry(&target.kind).or_insert(Value::Array(Vec::new()));
    let entries = entries.as_array_mut().expect("cargo has validated the manifest's structure");
    let name = target.name.as_str();
    let index = entries.iter().position(|entry| entry.get("name") == Some(&name.into())).unwrap_or_else(|| {
        entries.push(toml! { name = name }.into());
        entries.len() - 1
    });
    entries[index].as_table_mut().expect("cargo has validated the manifest's structure")
}
