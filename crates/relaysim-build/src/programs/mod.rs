//! The `[[bin]]` targets that tests run as hosts (journal/programs.md).
//!
//! In the mirror, a test's package depends on the package of each of its programs. When cargo compiles that package's
//! library, the rustc wrapper also compiles the binary, as a library with the same dependencies, features and
//! environment. A package without a library gets an empty one. `probe/programs.rs` is the wrapper's part.

mod binary_dependency;
pub(crate) mod duplicate_symbols;
pub(crate) mod linked_crates;
pub(crate) mod locked_versions;
pub(crate) mod releases;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use cargo_metadata::{Metadata, Package, Target};
use toml::toml;

use crate::BuildError;
use crate::cargo::Cargo;
use crate::filesystem::{
    clear_modification_time, copy_modification_time, hash_to_file_name, read_or_empty, write_if_changed,
};
use crate::global_allocator;
use crate::manifest::{MANIFEST_FILE, get_or_insert_table};
use crate::mirror::Mirror;
use crate::package::{get_directory, list_source_files};
use crate::profile::PROFILE_NAME;
use crate::settings::read_settings;

/// An entry of `programs`. Its packages are those of the mirror.
pub(crate) struct Program {
    name: String,
    test_package: Package,
    package: Package,
    /// The original directory of `package`.
    directory: PathBuf,
    target: Target,
}

/// Edits the mirror, which `graph` describes, so that it builds the programs of all members.
pub(crate) struct ProgramPlanner<'a> {
    pub mirror: &'a Mirror,
    pub graph: &'a Metadata,
    /// Holds the generated files between builds.
    pub directory: &'a Path,
    pub releases: &'a [releases::GeneratedRelease],
}

fn has_library(package: &Package) -> bool {
    package.targets.iter().any(|target| target.is_lib() || target.is_rlib())
}

impl ProgramPlanner<'_> {
    pub fn add_programs(&self) -> Result<Vec<Program>, BuildError> {
        let (mut programs, mut roots, mut dependency_files) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for test_package in self.graph.workspace_packages() {
            // Another step reports an invalid table, if its package is selected.
            for name in read_settings(test_package).unwrap_or_default().programs {
                let program = self.add_program(test_package, name)?;
                roots.insert(self.get_original_path(program.target.src_path.as_std_path()));
                if !self.graph.workspace_members.contains(&program.package.id) {
                    let mut original = program.package.clone();
                    original.manifest_path = program.directory.join(MANIFEST_FILE).display().to_string().into();
                    dependency_files.extend(list_source_files(&original).map(|path| self.get_original_path(&path)));
                }
                programs.push(program);
            }
        }
        global_allocator::rewrite_files(
            self.mirror,
            &dependency_files,
            Path::new(""),
            &self.directory.join("sources"),
        )?;
        for root in roots {
            let source = read_or_empty(&self.mirror.map_path(&root))? + "\n" + include_str!("entry_point.rs");
            let copy_path = self.directory.join(hash_to_file_name(&root));
            write_if_changed(&copy_path, &source)?;
            self.mirror.replace_file(&root, &copy_path)?;
        }
        Ok(programs)
    }

    fn get_original_path(&self, path: &Path) -> PathBuf {
        path_clean::clean(self.mirror.restore_paths(&path.to_string_lossy()))
    }

    /// `name` is `BINARY`, `MEMBER/BINARY`, `DEPENDENCY/BINARY` or `RELEASE/BINARY`.
    fn add_program(&self, test_package: &Package, name: String) -> Result<Program, BuildError> {
        let create_error =
            |cause| BuildError::InvalidProgram { package: test_package.name.to_string(), name: name.clone(), cause };
        let (key, binary_name) = name.split_once('/').map_or((None, &*name), |(key, binary)| (Some(key), binary));
        let mut dependencies = test_package.dependencies.iter();
        let dependency = dependencies.find(|entry| Some(&**entry.rename.as_ref().unwrap_or(&entry.name)) == key);
        let mut releases = self.releases.iter();
        let release = releases.find(|release| release.test_package_id == test_package.id && Some(&*release.key) == key);
        let packages = match (release, dependency) {
            (Some(release), _) => vec![release.original.clone()],
            (_, Some(dependency)) => Vec::from_iter(self.find_dependency(test_package, dependency)?),
            _ => {
                let members = self.graph.workspace_packages().into_iter();
                members.filter(|member| key.is_none_or(|key| *member.name == key)).cloned().collect()
            }
        };
        if packages.is_empty() {
            let cause =
                "the part before `/` names no member, release, enabled library dependency, or git or path dependency";
            return Err(create_error(cause.to_owned()));
        }
        let targets = packages.iter().flat_map(|package| package.targets.iter().map(move |target| (package, target)));
        let (matches, others): (Vec<_>, Vec<_>) =
            targets.filter(|(_, target)| target.is_bin()).partition(|(_, target)| target.name == binary_name);
        let format_names = |binaries: &[(&Package, &Target)]| {
            Vec::from_iter(binaries.iter().map(|(package, target)| format!("{}/{}", package.name, target.name)))
        };
        let (package, target) = match matches[..] {
            [binary] => binary,
            [] => return Err(create_error(format!("the binary targets are {:?}", format_names(&others)))),
            _ => return Err(create_error(format!("it is ambiguous; list one of {:?}", format_names(&matches)))),
        };
        let (mut package, directory) = (package.clone(), self.get_original_path(get_directory(package)));
        if let Some(releases::GeneratedRelease { key, settings, copy_directory, .. }) = release {
            package.manifest_path = copy_directory.join(MANIFEST_FILE).display().to_string().into();
            let (key, uses_default_features) = (format!("{key}-release"), settings.default_features != Some(false));
            self.add_dependency(test_package, &key, &package, uses_default_features, &settings.features)?;
        } else if self.graph.workspace_members.contains(&package.id) {
            self.depend_on_member(test_package, &package, target)?;
        } else if let Some(dependency) = dependency.filter(|_| !has_library(&package)) {
            package = self.replace_binary_dependency(test_package, dependency, package, target)?;
        }
        Ok(Program { name, test_package: test_package.clone(), package, directory, target: target.clone() })
    }

    /// Writes a file in the mirror of `package`, and returns its path.
    fn write_empty_library(&self, package: &Package) -> Result<PathBuf, BuildError> {
        let directory = self.get_original_path(get_directory(package));
        self.mirror.expand_directory(&directory)?;
        let path = self.mirror.map_path(&directory).join("relaysim_empty_library.rs");
        write_if_changed(&path, "//! Makes cargo build the dependencies of a package's programs.\n")?;
        clear_modification_time(&path)?;
        copy_modification_time(&directory, &self.mirror.map_path(&directory)).map(|()| path)
    }

    fn depend_on_member(&self, test_package: &Package, member: &Package, target: &Target) -> Result<(), BuildError> {
        let directory = get_directory(member);
        if !has_library(member) {
            let library = toml! {
                name = (format!("{}_programs", member.name.replace('-', "_")))
                path = (self.write_empty_library(member)?.display().to_string())
                test = false
            };
            let add_library = |manifest: &mut toml::Table| _ = manifest.insert("lib".into(), library.into());
            self.mirror.edit_manifest(&self.get_original_path(directory), add_library)?;
        }
        // The user's arguments select the features of the test's own package.
        let is_own_package = member.id == test_package.id;
        // Cargo refuses two names for one dependency.
        let mut dependencies = test_package.dependencies.iter();
        let key = match dependencies.find(|entry| entry.path.as_ref().is_some_and(|path| path == directory)) {
            Some(dependency) => dependency.rename.as_ref().unwrap_or(&dependency.name).clone(),
            None if is_own_package => member.name.to_string(),
            None => format!("{}-programs", member.name),
        };
        self.add_dependency(test_package, &key, member, !is_own_package, &target.required_features)
    }

    fn add_dependency(
        &self,
        test_package: &Package,
        key: &str,
        package: &Package,
        uses_default_features: bool,
        features: &[String],
    ) -> Result<(), BuildError> {
        self.mirror.edit_manifest(&self.get_original_path(get_directory(test_package)), |manifest| {
            // A table of its own keeps the user's entry for the same package.
            let entry = get_or_insert_table(manifest, &["target", "cfg(all(relaysim))", "dev-dependencies", key]);
            entry.extend((*package.name != key).then(|| ("package".to_owned(), package.name.as_str().into())));
            entry.insert("path".into(), get_directory(package).display().to_string().into());
            entry.insert("default-features".into(), uses_default_features.into());
            let all_features = entry.entry("features").or_insert(toml::Value::Array(Vec::new())).as_array_mut();
            all_features.expect("this function inserted it").extend(features.iter().cloned().map(Into::into));
        })
    }
}

impl Program {
    pub fn is_listed_by(&self, package_name: &str) -> bool {
        *self.test_package.name == package_name
    }

    fn get_package_name(&self) -> &str {
        self.package.name.split(binary_dependency::NAME_SEPARATOR).next().unwrap_or_default()
    }

    fn get_file_suffix(&self) -> String {
        hash_to_file_name((get_directory(&self.package), &self.target.name))
    }

    /// Returns a line of `RELAYSIM_PROGRAMS`, which `probe/programs.rs` parses.
    fn format_line(&self, mirror: &Mirror) -> String {
        let root = mirror.map_path(&path_clean::clean(mirror.restore_paths(self.target.src_path.as_str())));
        let [test_directory, directory, root] =
            [get_directory(&self.test_package), get_directory(&self.package), &root].map(Path::to_string_lossy);
        let file_suffix = self.get_file_suffix();
        let package_name = self.get_package_name();
        let (binary_name, features) = (&self.target.name, self.target.required_features.join(","));
        [&*self.name, &test_directory, &directory, package_name, binary_name, &root, &file_suffix, &features].join("\t")
    }
}

/// Returns the value of `RELAYSIM_PROGRAMS`. Cargo does not track the programs of a library, so this first removes each
/// library that an earlier build may have compiled without them.
pub(crate) fn prepare_compilation(
    cargo: &Cargo,
    manifest_path: &Path,
    patch_config: &Path,
    programs: &[Program],
) -> Result<String, BuildError> {
    let table_path = cargo.output_directory.with_extension("programs");
    let (previous_table, mut table, mut stale_names) = (read_or_empty(&table_path)?, String::new(), BTreeSet::new());
    for program in programs {
        let line = program.format_line(cargo.mirror) + "\n";
        stale_names.extend((!previous_table.contains(&line)).then(|| format!("--package={}", program.package.name)));
        table += &line;
    }
    if !stale_names.is_empty() && cargo.output_directory.exists() {
        let mut command = cargo.create_command("clean", manifest_path, &[]);
        command.args(["--quiet", "--profile", PROFILE_NAME, "--target", &cargo.toolchain.target_triple]);
        cargo.run_command(command.arg("--config").arg(patch_config).args(stale_names))?;
    }
    write_if_changed(&table_path, &table).map(|()| table)
}
