//! The subset of cargo's options that selects what to build.

use std::path::PathBuf;

use relaysim_format::TestTarget;

/// Selects the packages, features and target of a shadow build. Each field has the meaning of the cargo option.
#[derive(Clone, Debug, Default)]
#[cfg_attr(feature = "clap", derive(clap::Args))]
#[cfg_attr(feature = "clap", command(next_help_heading = "Build options", about = None, long_about = None))]
pub struct BuildOptions {
    /// Path to Cargo.toml
    #[cfg_attr(feature = "clap", arg(long, value_name = "PATH"))]
    pub manifest_path: Option<PathBuf>,
    /// Package whose tests to build
    #[cfg_attr(feature = "clap", arg(short = 'p', long = "package", value_name = "SPEC"))]
    pub packages: Vec<String>,
    /// Build the tests of all workspace members
    #[cfg_attr(feature = "clap", arg(long))]
    pub workspace: bool,
    /// Exclude a package from --workspace
    #[cfg_attr(feature = "clap", arg(long = "exclude", value_name = "SPEC", requires = "workspace"))]
    pub excluded_packages: Vec<String>,
    /// Build only the library's unit tests
    #[cfg_attr(feature = "clap", arg(long = "lib"))]
    pub library: bool,
    /// Build only this binary's unit tests
    #[cfg_attr(feature = "clap", arg(long = "bin", value_name = "NAME"))]
    pub binary_targets: Vec<String>,
    /// Build only this integration test target
    #[cfg_attr(feature = "clap", arg(long = "test", value_name = "NAME"))]
    pub test_targets: Vec<String>,
    /// Build only this target, with the features that all selected packages enable
    #[cfg_attr(feature = "clap", arg(long = "only", value_name = "PACKAGE/KIND/NAME"))]
    pub only_target: Option<TestTarget>,
    /// Comma-separated list of features to activate
    #[cfg_attr(feature = "clap", arg(short = 'F', long))]
    pub features: Vec<String>,
    /// Activate all available features
    #[cfg_attr(feature = "clap", arg(long))]
    pub all_features: bool,
    /// Do not activate the `default` feature
    #[cfg_attr(feature = "clap", arg(long))]
    pub no_default_features: bool,
    /// Optimize the whole program, for a long campaign [default: on with --pgo and --farm]
    // Off by default, because each edit then optimizes every dependency again. See journal/build-profile.md.
    #[cfg_attr(feature = "clap", arg(short = 'r', long))]
    pub release: bool,
    /// Add the counters of source-based coverage to the user's own crates
    #[cfg_attr(feature = "clap", arg(skip))]
    pub measures_coverage: bool,
    /// Add no guards for automatic triggers, even if the source can generate faults
    #[cfg_attr(feature = "clap", arg(skip))]
    pub omits_edge_guards: bool,
    /// Build for this target triple
    #[cfg_attr(feature = "clap", arg(long, value_name = "TRIPLE"))]
    pub target: Option<String>,
    /// Directory for all generated artifacts
    #[cfg_attr(feature = "clap", arg(long = "target-dir", value_name = "DIRECTORY"))]
    pub target_directory: Option<PathBuf>,
    /// Run cargo without accessing the network
    #[cfg_attr(feature = "clap", arg(long))]
    pub offline: bool,
    /// Fail if Cargo.lock is missing or out of date
    #[cfg_attr(feature = "clap", arg(long))]
    pub locked: bool,
    /// Override a value of cargo's configuration
    #[cfg_attr(feature = "clap", arg(long = "config", value_name = "KEY=VALUE|PATH"))]
    pub config_overrides: Vec<String>,
}

impl BuildOptions {
    /// Returns whether an option replaces cargo's default selection of targets.
    pub fn names_targets(&self) -> bool {
        self.library || self.only_target.is_some() || !self.binary_targets.is_empty() || !self.test_targets.is_empty()
    }

    /// Returns the arguments of every cargo command.
    pub(crate) fn format_global_arguments(&self) -> Vec<String> {
        format_option("config", &self.config_overrides).chain(self.offline.then(|| "--offline".into())).collect()
    }

    pub(crate) fn format_package_arguments(&self) -> Vec<String> {
        let mut arguments = Vec::from_iter(self.workspace.then(|| "--workspace".to_owned()));
        arguments.extend(format_option("package", &self.packages));
        arguments.extend(format_option("exclude", &self.excluded_packages));
        arguments
    }

    pub(crate) fn format_feature_arguments(&self) -> Vec<String> {
        let mut arguments = Vec::from_iter(format_option("features", &self.features));
        arguments.extend(self.all_features.then(|| "--all-features".into()));
        arguments.extend(self.no_default_features.then(|| "--no-default-features".into()));
        arguments
    }
}

fn format_option(name: &str, values: &[String]) -> impl Iterator<Item = String> {
    values.iter().map(move |value| format!("--{name}={value}"))
}
