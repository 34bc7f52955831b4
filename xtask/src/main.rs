//! Project automation: `cargo xtask COMMAND`.

#![forbid(unsafe_code)]

mod cargo;
mod process;
mod test_suite;

use clap::Parser;

#[derive(Parser)]
#[command(bin_name = "cargo xtask", about)]
enum Task {
    /// Install missing test prerequisites, then run the tests of the main workspace and of the examples
    Test,
}

fn main() -> anyhow::Result<()> {
    match Task::parse() {
        Task::Test => test_suite::run_tests(),
    }
}
