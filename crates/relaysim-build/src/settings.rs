//! The table `[package.metadata.relaysim]`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use cargo_metadata::Package;
use cargo_metadata::semver::Version;
use serde_json::from_value;

use crate::BuildError;

#[derive(Default)]
pub(crate) struct PackageSettings {
    pub requires_dynamic_linking: bool,
    pub programs: Vec<String>,
    pub releases: BTreeMap<String, Release>,
}

/// An entry of `releases`. The keys have their meaning of a dependency, but `version` is exact.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields, rename_all = "kebab-case")]
pub(crate) struct Release {
    pub package: Option<String>,
    pub version: Option<Version>,
    pub registry: Option<String>,
    pub git: Option<String>,
    pub rev: Option<String>,
    pub tag: Option<String>,
    pub path: Option<PathBuf>,
    #[serde(default)]
    pub features: Vec<String>,
    pub default_features: Option<bool>,
}

impl Release {
    /// A branch would make the build depend on when it was first fetched.
    fn has_one_fixed_source(&self) -> bool {
        let source_count =
            [self.version.is_some(), self.git.is_some(), self.path.is_some()].map(u8::from).iter().sum::<u8>();
        source_count == 1 && self.rev.iter().chain(&self.tag).count() == usize::from(self.git.is_some())
    }
}

pub(crate) fn read_settings(package: &Package) -> Result<PackageSettings, BuildError> {
    let mut settings = PackageSettings::default();
    for (key, value) in package.metadata["relaysim"].as_object().into_iter().flatten() {
        let is_valid = match key.as_str() {
            "dynamic-linking" => {
                from_value(value.clone()).map(|value| settings.requires_dynamic_linking = value).is_ok()
            }
            "programs" => from_value(value.clone()).map(|value| settings.programs = value).is_ok(),
            "releases" => {
                from_value(value.clone()).map(|value| settings.releases = value).is_ok()
                    && settings.releases.values().all(Release::has_one_fixed_source)
            }
            _ => false,
        };
        if !is_valid {
            let path = package.manifest_path.clone().into();
            return Err(BuildError::InvalidSetting { path, setting: format!("{key} = {value}") });
        }
    }
    Ok(settings)
}
