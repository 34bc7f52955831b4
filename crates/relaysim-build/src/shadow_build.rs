//! The steps of a build: mirror, resolve, patch, compile, compare and describe.

use std::collections::BTreeSet;
use std::path::Path;

use cargo_metadata::{Artifact, Metadata, Package};
use relaysim_format::{BuildDescription, TestTarget};

use crate::cargo::Cargo;
use crate::error::{BuildError, IoContext};
use crate::facade::Patch;
use crate::manifest::read_manifest;
use crate::mirror::Mirror;
use crate::profile_overrides::read_profile_overrides;
use crate::programs::releases::generate_releases;
use crate::programs::{Program, ProgramPlanner};
use crate::reference_tree::{self, ReferenceTree};
use crate::resolve::Resolver;
use crate::toolchain::Toolchain;
use crate::{Build, BuildOptions, Optimization, TestExecutable};
use crate::{compile, description, facade, filesystem, global_allocator, post_link, profile};
use crate::{instrumentation, rustflags, settings, source_table, statics, sysroot, target_selection, workspace};

/// Builds with `extra_rustflags`, which must differ for each `optimization`: cargo keeps the artifacts of each set of flags.
pub(crate) fn build_variant(
    options: &BuildOptions,
    optimization: Optimization,
    extra_rustflags: &[&str],
) -> Result<Build, BuildError> {
    let (build, is_stale) = build_in_mirror(options, optimization, extra_rustflags)?;
    if !is_stale {
        return Ok(build);
    }
    // It holds the lock of the build directory.
    drop(build);
    Ok(build_in_mirror(options, optimization, extra_rustflags)?.0)
}

/// Also returns whether the build has compiled a copy of a file that has changed meanwhile.
fn build_in_mirror(
    options: &BuildOptions,
    optimization: Optimization,
    extra_rustflags: &[&str],
) -> Result<(Build, bool), BuildError> {
    let workspace = workspace::read_workspace(options)?;
    workspace::check_package_names(&workspace, options)?;
    let workspace_root = workspace.workspace_root.as_std_path();
    let target_directory = options.target_directory.as_deref().unwrap_or(workspace.target_directory.as_std_path());
    let target_directory = filesystem::create_canonical_directory(target_directory)?;
    let build_directory = filesystem::create_canonical_directory(&target_directory.join("relaysim"))?;
    let state_directory = build_directory.join("state").join(filesystem::hash_to_file_name(workspace_root));
    let lock = filesystem::lock_directory(&build_directory)?;

    let mut toolchain = Toolchain::query_cargo(options, workspace_root, &build_directory.join("probe"))?;
    toolchain.rustflags.extend(extra_rustflags.iter().map(|&flag| flag.to_owned()));
    toolchain.rustflags.extend(options.measures_coverage.then(|| "--cfg=relaysim_coverage".into()));
    toolchain.rustflags.extend(statics::prepare_rustflags(&build_directory, &toolchain.target_triple)?);
    let mirror = Mirror::create(build_directory.join("mirror"), &workspace, &target_directory, &lock)?;
    global_allocator::rewrite_sources(&mirror, &workspace, &state_directory.join("sources"))?;
    let shadow_build = ShadowBuild {
        workspace: &workspace,
        cargo: Cargo {
            options,
            toolchain,
            mirror: &mirror,
            workspace: &workspace,
            output_directory: &build_directory.join("cargo"),
        },
        state_directory: &state_directory,
        patch_config: &state_directory.join("patch.toml"),
        facade_directory: &build_directory.join("facades"),
    };
    let executables = shadow_build.build_executables(optimization)?;
    let build =
        Build { workspace_root: workspace_root.to_owned(), executables, optimization, build_directory, _lock: lock };
    Ok((build, mirror.has_stale_file()))
}

struct ShadowBuild<'a> {
    workspace: &'a Metadata,
    cargo: Cargo<'a>,
    state_directory: &'a Path,
    patch_config: &'a Path,
    facade_directory: &'a Path,
}

/// What cargo selects and resolves, without and with the facades.
struct Resolution<'a> {
    packages: Vec<&'a Package>,
    tree: ReferenceTree,
    original_graph: Metadata,
    patched_graph: Metadata,
    patches: Vec<Patch>,
    programs: Vec<Program>,
}

impl<'a> ShadowBuild<'a> {
    fn build_executables(mut self, optimization: Optimization) -> Result<Vec<TestExecutable>, BuildError> {
        let Cargo { options, mirror, .. } = self.cargo;
        let workspace_root = self.workspace.workspace_root.as_std_path();
        let manifest_path = workspace::locate_manifest(options)?;
        let Resolution { packages, tree, original_graph, patched_graph, patches, mut programs } =
            self.resolve_packages(&manifest_path)?;
        let user_packages = workspace::list_user_packages(&original_graph, &patches);

        let targets = target_selection::select_targets(&packages, options)?;
        target_selection::configure_targets(mirror, self.workspace, &targets)?;
        let logging_packages = profile::list_logging_packages(&patched_graph);
        let overrides = read_profile_overrides(options, profile::PROFILE_NAME)?;
        let flag_strategy = rustflags::remove_panic_strategy(&mut self.cargo.toolchain.rustflags);
        let read_overrides = |name: &str| read_profile_overrides(options, name);
        if profile::aborts_on_panic(&read_manifest(workspace_root)?, flag_strategy.as_deref(), read_overrides)? {
            self.cargo.toolchain.rustflags.push("--cfg=relaysim_panic_abort".into());
        }
        let mut uses_lto = false;
        mirror.edit_manifest(workspace_root, |manifest| {
            profile::add_profile(
                manifest,
                &overrides,
                optimization,
                tree.count_packages(),
                &user_packages,
                &logging_packages,
            );
            uses_lto = profile::uses_lto(manifest, &overrides);
        })?;
        let is_dynamic = requires_dynamic_linking(&packages, &targets)?;
        let linking_flag = if is_dynamic { rustflags::DYNAMIC_LINKING_FLAG } else { rustflags::STATIC_LINKING_FLAG };
        self.cargo.toolchain.rustflags.push(linking_flag.into());
        self.cargo
            .toolchain
            .rustflags
            .push(crate::crypto_overlay::write_overlays(&patched_graph, self.facade_directory)?);
        let sysroot_flags =
            sysroot::prepare_rustflags(&original_graph, &self.cargo.toolchain, &self.facade_directory.join("sysroot"))?;
        self.cargo.toolchain.rustflags.extend(sysroot_flags);
        let variables = instrumentation::list_wrapper_variables(
            optimization,
            uses_lto,
            options.measures_coverage,
            !options.omits_edge_guards && instrumentation::names_fault_generator(&original_graph, &user_packages),
            &user_packages,
        );
        self.cargo.toolchain.wrapper_variables.extend(variables);

        programs.retain(|program| targets.iter().any(|target| program.is_listed_by(&target.package)));
        crate::programs::locked_versions::report_version_differences(&programs, &original_graph);
        let artifacts = compile::compile_tests(
            &self.cargo,
            &manifest_path,
            self.patch_config,
            self.facade_directory,
            &programs,
            uses_lto,
        )?;
        tree.verify_features(&artifacts, [&original_graph, &patched_graph], &patches)?;
        let linked_crates = crate::programs::linked_crates::read_linked_crates(&programs, &artifacts)?;
        let program_artifacts = if programs.is_empty() { &[][..] } else { &artifacts };
        let duplicate_symbols = crate::programs::duplicate_symbols::list_duplicate_symbols(
            program_artifacts,
            &linked_crates,
            &patched_graph,
        )?;

        let common_description = BuildDescription {
            target: TestTarget::default(),
            cargo_arguments: description::format_cargo_arguments(self.workspace, &packages, options),
            features: description::list_features(&original_graph, &user_packages, &tree),
            profile: optimization.as_str().into(),
            commit: description::read_commit(workspace_root),
            source_roots: description::list_source_roots(&patched_graph, &user_packages, mirror, workspace_root),
        };
        let required_targets = if options.names_targets() { targets } else { BTreeSet::new() };
        let mut executables = list_executables(&artifacts, &patched_graph, required_targets, &common_description)?;
        let crate_roles = statics::CrateRoles::new(&original_graph, &user_packages);
        for TestExecutable { path, description, .. } in &mut executables {
            *path = post_link::finish_executable(path, description, is_dynamic, |copy_path| {
                statics::write_static_table(
                    copy_path,
                    &path.with_extension("inputs"),
                    &crate_roles,
                    &duplicate_symbols,
                    &linked_crates,
                )
                .with_path("list the statics of", &*path)?;
                Ok(source_table::create_source_table(path, &artifacts, &description.source_roots, mirror))
            })?;
        }
        Ok(executables)
    }

    fn resolve_packages(&self, manifest_path: &Path) -> Result<Resolution<'a>, BuildError> {
        let workspace_root = self.workspace.workspace_root.as_std_path();
        let mut resolver = Resolver {
            cargo: &self.cargo,
            workspace_root,
            manifest_path,
            passes_dependency_features: false,
            state_directory: self.state_directory,
        };
        if self.cargo.options.features.iter().any(|list| list.contains('/')) {
            let graph = resolver.resolve_original()?;
            resolver.passes_dependency_features =
                !ReferenceTree::query_cargo(&self.cargo, manifest_path)?.is_covered_by(&graph);
        }
        let (graph, directory) = (resolver.resolve_original()?, &self.state_directory.join("programs"));
        let releases = &generate_releases(&self.cargo, &graph, &self.facade_directory.join("releases"))?;
        let programs =
            ProgramPlanner { mirror: self.cargo.mirror, graph: &graph, directory, releases }.add_programs()?;
        let original_graph = if programs.is_empty() { graph } else { resolver.resolve_with_programs()? };
        let tree = ReferenceTree::query_cargo(&self.cargo, manifest_path)?;
        let packages = workspace::select_packages(self.workspace, &tree)?;

        let patches = facade::generate_patches(&original_graph, self.facade_directory)?;
        filesystem::write_if_changed(self.patch_config, &facade::format_patch_config(&patches))?;
        self.cargo
            .mirror
            .edit_manifest(workspace_root, |manifest| facade::remove_renamed_patches(manifest, &patches))?;
        let patched_graph = resolver.resolve_patched(self.patch_config)?;
        facade::verify_patches(&patches, &patched_graph)?;
        reference_tree::verify_versions([&original_graph, &patched_graph])?;
        Ok(Resolution { packages, tree, original_graph, patched_graph, patches, programs })
    }
}

/// Returns whether the package of any of `targets` needs shared libraries.
fn requires_dynamic_linking(packages: &[&Package], targets: &BTreeSet<TestTarget>) -> Result<bool, BuildError> {
    let mut owners = packages.iter().filter(|package| targets.iter().any(|target| target.package == *package.name));
    owners.try_fold(false, |is_required, package| {
        Ok(is_required | settings::read_settings(package)?.requires_dynamic_linking)
    })
}

/// Returns the executables among `artifacts` that have a simulation test. Fails if one of `required_targets` is missing.
fn list_executables(
    artifacts: &[Artifact],
    graph: &Metadata,
    mut required_targets: BTreeSet<TestTarget>,
    common_description: &BuildDescription,
) -> Result<Vec<TestExecutable>, BuildError> {
    let mut executables = Vec::new();
    for artifact in artifacts.iter().filter(|artifact| artifact.profile.test) {
        let Some(path) = &artifact.executable else { continue };
        let target = description::describe_target(&graph[&artifact.package_id], &artifact.target);
        required_targets.remove(&target);
        let test_names = compile::list_tests(path.as_std_path())?;
        if !test_names.is_empty() {
            let description = BuildDescription { target, ..common_description.clone() };
            executables.push(TestExecutable { path: path.into(), description, test_names });
        }
    }
    executables.sort_by(|first, second| first.description.target.cmp(&second.description.target));
    match required_targets.first() {
        Some(target) => Err(BuildError::DisabledTarget { target: target.to_string() }),
        None if executables.is_empty() => Err(BuildError::NoTests),
        None => Ok(executables),
    }
}
