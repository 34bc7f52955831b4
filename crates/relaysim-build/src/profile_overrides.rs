//! The settings of a profile in cargo's configuration, which stable cargo has no command to print.

use std::env;
use std::path::{Path, PathBuf};

use toml::{Table, Value};

use crate::error::IoContext;
use crate::filesystem::read_or_empty;
use crate::{BuildError, BuildOptions};

/// Returns the settings of the profile `name` that take precedence over the manifest's. Cargo has already validated their sources.
pub(crate) fn read_profile_overrides(options: &BuildOptions, name: &str) -> Result<Table, BuildError> {
    let current_directory = env::current_dir().with_path("read", ".")?;
    let mut directories = Vec::from_iter(current_directory.ancestors().map(|path| path.join(".cargo")));
    directories.extend(env::var_os("CARGO_HOME").map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".cargo"))));
    let mut settings = Table::new();
    for directory in directories.iter().rev() {
        if let Some(path) =
            ["config", "config.toml"].map(|name| directory.join(name)).iter().find(|path| path.is_file())
        {
            merge_file(&mut settings, name, path)?;
        }
    }
    let prefix = format!("CARGO_PROFILE_{name}_").to_uppercase();
    settings.extend(env::vars_os().filter_map(|(name, value)| {
        Some((name.to_str()?.strip_prefix(&prefix)?.to_lowercase().replace('_', "-"), value.to_str()?.into()))
    }));
    for argument in &options.config_overrides {
        match current_directory.join(argument) {
            path if path.is_file() => merge_file(&mut settings, name, &path)?,
            _ => merge_text(&mut settings, name, argument, &current_directory)?,
        }
    }
    Ok(settings)
}

fn merge_file(settings: &mut Table, name: &str, path: &Path) -> Result<(), BuildError> {
    merge_text(settings, name, &read_or_empty(path)?, &path.with_file_name(""))
}

fn merge_text(settings: &mut Table, name: &str, text: &str, directory: &Path) -> Result<(), BuildError> {
    let configuration: Table = text.parse().unwrap_or_default();
    let includes = configuration.get("include").and_then(Value::as_array).into_iter().flatten();
    for path in includes.filter_map(|include| include.get("path").unwrap_or(include).as_str()) {
        merge_file(settings, name, &directory.join(path))?;
    }
    let profile = configuration.get("profile").and_then(|profiles| profiles.get(name)?.as_table());
    settings.extend(profile.cloned().unwrap_or_default());
    Ok(())
}
