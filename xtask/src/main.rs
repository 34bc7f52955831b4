//! Project automation: `cargo xtask COMMAND`.

#![forbid(unsafe_code)]

mod bench;
mod cargo;
mod dist;
mod ecosystem;
mod installation;
mod prerequisites;
mod process;
mod shard_comparison;
mod test_suite;
mod tokio_api;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
#[command(bin_name = "cargo xtask", about)]
enum Task {
    /// Run the tests that need only Rust, cargo-nextest, a C compiler, git and curl
    Test {
        /// As `--ignored`, and also run `test-ecosystem` and `test-crates`
        #[arg(long)]
        all: bool,
        /// Install servers, a browser, debuggers and an emulator, and also run the tests that need them
        #[arg(long, conflicts_with = "all")]
        ignored: bool,
        #[command(flatten)]
        ecosystem_arguments: ecosystem::Arguments,
    },
    /// Install the servers, the browser, the debuggers and the emulator that `test --ignored` needs
    InstallPrerequisites,
    /// Run the examples that use third-party crates
    TestEcosystem {
        /// Delete the builds of each group of examples as soon as it has passed
        #[arg(long)]
        delete_builds: bool,
        #[command(flatten)]
        arguments: ecosystem::Arguments,
    },
    /// Run published crates through the entry points of their documentation. It needs cmake and OpenSSL's headers
    TestCrates {
        /// A feature of examples/published-crates
        #[arg(default_value = "extended", value_parser = ["basic", "extended"])]
        selection: String,
        #[command(flatten)]
        arguments: ecosystem::Arguments,
    },
    /// Check that the saved schedule of each sharded run gives the same result with other shard counts
    CompareShards(shard_comparison::Arguments),
    /// List the public items of the oldest and the locked tokio that the facade lacks
    CheckTokioApi,
    /// Install the CLI from its packages and from git, and use each installation in a new crate
    TestInstallation,
    /// Build a statically linked CLI as dist/relaysim
    Dist,
    /// Time relaysim and other simulators on the same workloads
    BenchPeers(bench::Arguments),
    /// Time the same traffic in the styles and at the sizes that cost relaysim most
    BenchCliffs(bench::cliffs::Arguments),
}

fn main() -> ExitCode {
    let run_all_tests = || prerequisites::install_prerequisites().and_then(|()| test_suite::run_tests(true));
    let result = match Task::parse() {
        Task::Test { ignored: true, .. } => run_all_tests(),
        Task::Test { all: false, .. } => test_suite::run_tests(false).inspect(|()| {
            println!(
                "Left out: the skipped tests, which need servers, a browser, debuggers, an emulator or \
                 namespaces, and the examples of third-party crates. `cargo xtask test --all` runs them too."
            );
        }),
        Task::Test { ecosystem_arguments, .. } => run_all_tests()
            .and(ecosystem::run_examples(&ecosystem_arguments, false))
            .and(ecosystem::run_published_crates("extended", &ecosystem_arguments)),
        Task::TestCrates { selection, arguments } => ecosystem::run_published_crates(&selection, &arguments),
        Task::TestEcosystem { delete_builds, arguments } => ecosystem::run_examples(&arguments, delete_builds),
        Task::InstallPrerequisites => prerequisites::install_prerequisites(),
        Task::CompareShards(arguments) => shard_comparison::compare_workspaces(&arguments),
        Task::CheckTokioApi => tokio_api::check_facade(),
        Task::TestInstallation => installation::test_installation(),
        Task::Dist => dist::build_static_cli(),
        Task::BenchCliffs(arguments) => bench::cliffs::compare_tests(&arguments),
        Task::BenchPeers(arguments) => bench::run_benchmarks(&arguments),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
