//! The cargo profile of simulation builds.

use std::collections::BTreeSet;

use cargo_metadata::Metadata;
use toml::{Table, toml};

use crate::BuildError;
use crate::manifest::get_or_insert_table;

pub(crate) const PROFILE_NAME: &str = "relaysim";
/// A build of more packages gets thin LTO, whose runs take 2 to 4% longer. Fat LTO would occupy one core for over five
/// minutes after each edit (journal/build-time.md).
const MAX_FAT_LTO_PACKAGE_COUNT: usize = 200;

/// Selects the defaults of `[profile.relaysim]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Optimization {
    /// Each crate is optimized separately, and the user's crates incrementally.
    Quick,
    /// The whole program is optimized as one unit.
    Release,
    /// As `Release`, with the counters for a training run.
    Instrumented,
    /// As `Release`, with the profile of the training runs.
    ProfileGuided,
}

impl Optimization {
    /// Returns the profile name that campaigns print.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Quick => "quick",
            Self::Release => "release",
            Self::Instrumented => "instrumented",
            Self::ProfileGuided => "pgo",
        }
    }
}

/// Returns the specification of each package whose `release_max_level_*` features remove the user's log statements unless
/// the package itself has debug assertions.
pub(crate) fn list_logging_packages(graph: &Metadata) -> Vec<String> {
    let packages = graph.packages.iter().filter(|package| ["log", "slog", "tracing"].contains(&package.name.as_str()));
    packages.map(|package| format!("{}@{}", package.name, package.version)).collect()
}

/// Whether a panic ends the process in production.
///
/// `[profile.relaysim]` decides, then `flag_strategy` of the rustflags, and then the profiles that it inherits from.
pub(crate) fn aborts_on_panic(
    manifest: &Table,
    flag_strategy: Option<&str>,
    read_overrides: impl Fn(&str) -> Result<Table, BuildError>,
) -> Result<bool, BuildError> {
    let (mut name, mut visited_names) = (PROFILE_NAME.to_owned(), BTreeSet::new());
    while visited_names.insert(name.clone()) {
        let overrides = read_overrides(&name)?;
        let get_setting = |key| overrides.get(key).or_else(|| manifest.get("profile")?.get(&name)?.get(key))?.as_str();
        if let Some(strategy) = get_setting("panic").or(flag_strategy) {
            return Ok(strategy == "abort");
        }
        name = get_setting("inherits").unwrap_or("release").to_owned();
    }
    Ok(false)
}

/// Returns whether the profile that [`add_profile`] has completed optimizes across crates.
pub(crate) fn uses_lto(manifest: &Table, overrides: &Table) -> bool {
    let value = overrides.get("lto").unwrap_or(&manifest["profile"][PROFILE_NAME]["lto"]);
    value.as_bool().unwrap_or(!matches!(value.as_str(), Some("false" | "off" | "no" | "n")))
}

/// Adds `[profile.relaysim]` to the root manifest. Values that the user has set there or in `overrides` take precedence.
pub(crate) fn add_profile(
    manifest: &mut Table,
    overrides: &Table,
    optimization: Optimization,
    package_count: usize,
    user_packages: &BTreeSet<&str>,
    logging_packages: &[String],
) {
    let inherited_packages =
        manifest.get("profile").and_then(|profiles| profiles.get("release")?.get("package")).cloned();
    let profile = get_or_insert_table(manifest, &["profile", PROFILE_NAME]);
    let mut user_package_defaults = toml! {
        debug-assertions = true
        overflow-checks = true
        // `replay --debug` shows variables from the archived executable alone.
        debug = "full"
    };
    if optimization == Optimization::Quick {
        user_package_defaults.extend(toml! {
            incremental = true
            codegen-units = 256
        });
    }
    // A default that equals the user's setting stays, because it overrides an inherited `[profile.release.package]`.
    user_package_defaults.retain(|key, default| {
        let value = overrides.get(key).or(profile.get(key));
        value.is_none_or(|value| value == default || value.as_str() == Some(&default.to_string()))
    });
    if let Some(value) = user_package_defaults.get("debug-assertions") {
        for specification in logging_packages {
            // Cargo refuses two overrides that match one package.
            let name = specification.split('@').next().filter(|name| {
                get_or_insert_table(profile, &["package"]).contains_key(*name)
                    || inherited_packages
                        .iter()
                        .chain(overrides.get("package"))
                        .any(|packages| packages.get(*name).is_some())
            });
            get_or_insert_table(profile, &["package", name.unwrap_or(specification)])
                .entry("debug-assertions")
                .or_insert(value.clone());
        }
    }
    for name in user_packages {
        for (key, value) in &user_package_defaults {
            get_or_insert_table(profile, &["package", name]).entry(key).or_insert(value.clone());
        }
    }
    if optimization == Optimization::Quick {
        profile.entry("lto").or_insert(false.into());
        profile.entry("codegen-units").or_insert(16.into());
    }
    let defaults = toml! {
        inherits = "release"
        opt-level = 3
        // 17% faster than no LTO, at three times the rebuild time (journal/speed.md).
        lto = (if package_count > MAX_FAT_LTO_PACKAGE_COUNT { "thin" } else { "fat" })
        codegen-units = 1
        panic = "unwind"
        // A failure's backtrace is resolved from the archived executable alone.
        debug = "line-tables-only"
        split-debuginfo = "off"
        strip = "none"
    };
    for (key, value) in defaults {
        profile.entry(key).or_insert(value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn enabled_check_still_overrides_an_inherited_package_setting() {
        let (mut manifest, overrides) = (Table::new(), toml! { overflow-checks = true });
        add_profile(&mut manifest, &overrides, Optimization::Quick, 1, &["relay"].into(), &[]);
        assert_eq!(manifest["profile"]["relaysim"]["package"]["relay"].get("overflow-checks"), Some(&true.into()));
    }

    #[test]
    fn inherited_override_of_a_logging_package_keeps_its_key() {
        let mut manifest = toml! { profile.release.package.log.opt-level = 1 };
        add_profile(&mut manifest, &Table::new(), Optimization::Quick, 1, &BTreeSet::new(), &["log@0.4.0".into()]);
        assert_eq!(manifest["profile"]["relaysim"]["package"], toml! { log.debug-assertions = true }.into());
    }

    #[test]
    fn panic_strategy_follows_inheritance_overrides_and_rustflags() {
        let chain = "profile = { relaysim.inherits = 'staging', staging.inherits = 'dist', dist.inherits = 'release' }";
        for (manifest, aborting_override, flag_strategy, expected) in [
            (chain, "other", None, false),
            (chain, "dist", None, true),
            (chain, "release", None, true),
            (chain, "other", Some("abort"), true),
            ("profile = { relaysim.inherits = 'dist', dist.panic = 'abort' }", "other", None, true),
            ("profile = { relaysim.inherits = 'dist', dist.panic = 'unwind' }", "release", None, false),
            ("profile.relaysim.panic = 'unwind'", "release", Some("abort"), false),
        ] {
            let read_overrides = |name: &str| {
                Ok(if name == aborting_override {
                    toml! { panic = "abort" }
                } else {
                    Table::new()
                })
            };
            let actual = aborts_on_panic(&manifest.parse().unwrap(), flag_strategy, read_overrides).unwrap();
            assert_eq!(actual, expected, "{manifest} {aborting_override} {flag_strategy:?}");
        }
    }

    #[test]
    fn only_a_large_build_has_thin_lto() {
        for (package_count, expected) in [(MAX_FAT_LTO_PACKAGE_COUNT, "fat"), (MAX_FAT_LTO_PACKAGE_COUNT + 1, "thin")] {
            let mut manifest = Table::new();
            add_profile(&mut manifest, &Table::new(), Optimization::Release, package_count, &BTreeSet::new(), &[]);
            assert_eq!(manifest["profile"]["relaysim"]["lto"], expected.into());
        }
    }

    #[test]
    fn user_settings_take_precedence() {
        let mut manifest = toml! {
            [profile.relaysim]
            opt-level = 1
            overflow-checks = false
            package.codec.debug-assertions = false
        };
        add_profile(&mut manifest, &Table::new(), Optimization::Release, 1, &["codec", "relay"].into(), &[]);
        let profile = &manifest["profile"]["relaysim"];
        assert_eq!(profile["opt-level"], 1.into());
        assert_eq!(profile["debug"], "line-tables-only".into());
        let expected = toml! {
            codec.debug-assertions = false
            codec.debug = "full"
            relay.debug-assertions = true
            relay.debug = "full"
        };
        assert_eq!(profile["package"], expected.into());
    }
}
