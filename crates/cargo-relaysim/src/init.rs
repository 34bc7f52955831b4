//! `init`: adds a working simulation test, and its development dependencies, to a package.

use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::installation::find_library_source;
use anyhow::{Context, ensure};
use cargo_metadata::{Metadata, Package};
use relaysim_build::BuildOptions;
use std::ffi::OsStr;
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

const TEMPLATE: &str = include_str!("../templates/sim.rs");

#[derive(clap::Args)]
pub struct Arguments {
    /// Path to Cargo.toml
    #[arg(long, value_name = "PATH")]
    manifest_path: Option<PathBuf>,
    /// Workspace member that gets the test
    #[arg(short, long, value_name = "NAME")]
    package: Option<String>,
    /// Directory of the relaysim crate [default: the source from which this program was installed]
    #[arg(long, value_name = "DIRECTORY")]
    relaysim_path: Option<PathBuf>,
}

pub fn execute_command(arguments: Arguments) -> CommandResult {
    initialize_package(arguments).map_err(CommandError::from_usage)?;
    Ok(ExitStatus::Success)
}

fn initialize_package(arguments: Arguments) -> anyhow::Result<()> {
    let options = BuildOptions { manifest_path: arguments.manifest_path.clone(), ..Default::default() };
    let workspace = relaysim_build::read_workspace(&options)?;
    let package = select_package(&workspace, arguments.package.as_deref())?;
    let test_directory = package.manifest_path.with_file_name("tests");
    let test_path = test_directory.join("sim.rs");
    ensure!(!test_path.exists(), "{test_path} already exists; nothing was changed");
    ensure!(
        !has_sim_target(package),
        "package `{}` already has a test target named `sim`; nothing was changed",
        package.name
    );

    if !package.dependencies.iter().any(|dependency| dependency.name == "relaysim") {
        let path_source = |path: PathBuf| vec!["relaysim".into(), format!("--path={}", path.display())];
        let source = arguments.relaysim_path.map(path_source).or_else(find_library_source).context(
            "cannot find the source from which this program was installed; nothing was changed. Run \
             `cargo add --dev relaysim` with --git, --path or --registry, then repeat this command",
        )?;
        add_development_dependency(package, &source)?;
    }
    add_development_dependency(package, &["tokio", "--features=net,time"])?;

    fs::create_dir_all(&test_directory)
        .and_then(|()| fs::File::create_new(&test_path)?.write_all(TEMPLATE.as_bytes()))
        .with_context(|| format!("cannot create {test_path}"))?;
    // With `autotests = false`, cargo does not find the file.
    if !has_sim_target(select_package(&relaysim_build::read_workspace(&options)?, Some(&package.name))?) {
        (fs::File::options().append(true).open(&package.manifest_path))
            .and_then(|mut manifest| manifest.write_all(b"\n[[test]]\nname = \"sim\"\n"))
            .with_context(|| format!("cannot add the test target to {}", package.manifest_path))?;
    }
    let mut selection = arguments.package.map(|name| format!(" --package {name}")).unwrap_or_default();
    if let Some(path) = arguments.manifest_path {
        selection += &format!(" --manifest-path {}", shlex::try_quote(&path.to_string_lossy())?);
    }
    let _ = writeln!(
        std::io::stdout(),
        "created {test_path}\nnext: cargo relaysim run echo_survives_restart --seeds 0..1000{selection}"
    );
    Ok(())
}

fn has_sim_target(package: &Package) -> bool {
    package.targets.iter().any(|target| target.is_test() && target.name == "sim")
}

fn select_package<'a>(workspace: &'a Metadata, name: Option<&str>) -> anyhow::Result<&'a Package> {
    let candidates = match name {
        Some(name) => workspace.packages.iter().filter(|member| *member.name == name).collect(),
        None => workspace.workspace_default_packages(),
    };
    let members: Vec<_> = workspace.packages.iter().map(|member| member.name.as_str()).collect();
    ensure!(candidates.len() == 1, "--package must name one workspace member: {}", members.join(", "));
    Ok(candidates[0])
}

fn add_development_dependency(package: &Package, arguments: &[impl AsRef<OsStr>]) -> anyhow::Result<()> {
    let mut command = Command::new(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    command.args(["add", "--dev", "--package", &package.name, "--manifest-path"]).arg(&package.manifest_path);
    // Before edition 2024, cargo would lock the newest versions even if they need a newer rustc.
    command.env("CARGO_RESOLVER_INCOMPATIBLE_RUST_VERSIONS", "fallback");
    let status = command.args(arguments).status().context("cannot run cargo")?;
    ensure!(status.success(), "`cargo add` failed ({status}); its diagnostics are above");
    Ok(())
}
