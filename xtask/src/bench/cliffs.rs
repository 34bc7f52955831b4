//! `cargo xtask bench-cliffs`: compares each test of `benchmarks/relaysim/tests/cliffs` with `plain`.

use std::collections::BTreeMap;
use std::process::Command;

use anyhow::{Context, Result};
use clap::value_parser;
use serde::Deserialize;

use super::backend::Backend;
use crate::cargo;
use crate::process::read_stdout;

const BASELINE_TEST: &str = "plain";

#[derive(clap::Args)]
pub struct Arguments {
    /// Number of times that each test runs
    #[arg(long = "rounds", value_name = "COUNT", default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    round_count: u16,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum CliMessage {
    Verdict {
        test: String,
        wall_seconds: f64,
        delivery_count: u64,
    },
    #[serde(other)]
    Other,
}

pub fn compare_tests(arguments: &Arguments) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let cli = Backend::Relaysim.build_executable(None, directory.path())?;
    let mut samples_ns = BTreeMap::<String, Vec<f64>>::new();
    for _ in 0..arguments.round_count {
        // The command fails unless every test passes.
        let stdout = read_stdout(
            Command::new(&cli)
                .current_dir(cargo::get_repository_root().join("benchmarks"))
                .args(["run", "--test=cliffs", "--release", "--seeds=0", "--jobs=1", "--fresh", "--verify=0%"])
                .args(["--parameter=is_full_size=true", "--message-format=json", "--output-directory"])
                .arg(directory.path().join("output")),
        )?;
        for message in serde_json::Deserializer::from_str(&stdout).into_iter() {
            if let CliMessage::Verdict { test, wall_seconds, delivery_count } = message? {
                samples_ns.entry(test).or_default().push(wall_seconds * 1e9 / delivery_count as f64);
            }
        }
    }
    samples_ns.values_mut().for_each(|samples| samples.sort_by(f64::total_cmp));
    let get_median = |samples: &[f64]| samples[(samples.len() - 1) / 2].midpoint(samples[samples.len() / 2]);
    let baseline_ns = get_median(samples_ns.get(BASELINE_TEST).context("the baseline has no verdict")?);
    println!("test                            median ns     min ns     max ns  vs {BASELINE_TEST}");
    for (test, samples) in &samples_ns {
        let (median_ns, min_ns, max_ns) = (get_median(samples), samples[0], samples[samples.len() - 1]);
        println!("{test:<30} {median_ns:>10.0} {min_ns:>10.0} {max_ns:>10.0} {:>8.2}x", median_ns / baseline_ns);
    }
    Ok(())
}
