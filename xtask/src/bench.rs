//! `cargo xtask bench-peers`: selects benchmarks and runs them in alternation.

mod backend;
pub mod cliffs;
mod report;
mod workload;

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{ValueEnum, value_parser};
use serde::Serialize;

use backend::{Allocator, Backend};
use report::{Sample, Summary};
use workload::Workload;

#[derive(clap::Args)]
pub struct Arguments {
    /// Workloads to run, separated by commas [default: all]
    #[arg(long = "workload", value_name = "NAME", value_delimiter = ',', ignore_case = true)]
    workloads: Vec<Workload>,
    /// Backends to run, separated by commas [default: all]
    #[arg(long = "backend", value_name = "NAME", value_delimiter = ',', ignore_case = true)]
    backends: Vec<Backend>,
    /// Virtual seconds of load; 600 is a full-size run [default: depends on workload and backend]
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u64).range(1..=1_000_000))]
    run_length: Option<u64>,
    /// Number of times that each backend runs each workload
    #[arg(long = "rounds", value_name = "COUNT", default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    round_count: u16,
    /// Allocator of the peers [default: the faster one for each workload and peer]
    #[arg(long, ignore_case = true)]
    allocator: Option<Allocator>,
    /// Print one JSON line per workload and backend instead of a table
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, Serialize)]
struct Benchmark {
    workload: Workload,
    backend: Backend,
    allocator: Option<Allocator>,
    run_length: u64,
}

impl fmt::Display for Benchmark {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} on {}", self.workload, self.backend)
    }
}

struct Measurement {
    benchmark: Benchmark,
    executable: PathBuf,
    /// One failed run discards all samples.
    samples: Result<Vec<Sample>>,
}

impl Measurement {
    fn add_sample(&mut self) {
        let Ok(samples) = &mut self.samples else { return };
        let Benchmark { workload, backend, run_length, .. } = self.benchmark;
        let time_run = |run_length| backend.time_run(&self.executable, workload, run_length);
        match time_run(0).and_then(|empty_run| Ok(Sample { empty_run, full_run: time_run(run_length)? })) {
            Ok(sample) => {
                eprintln!("{}, round {}: {:.1} ns", self.benchmark, samples.len() + 1, sample.get_ns_per_operation());
                samples.push(sample);
            }
            Err(error) => self.samples = Err(error).context(self.benchmark),
        }
    }
}

pub fn run_benchmarks(arguments: &Arguments) -> Result<()> {
    let executable_directory = tempfile::tempdir()?;
    let mut measurements = Vec::new();
    for benchmark in select_benchmarks(arguments)? {
        let executable = benchmark.backend.build_executable(benchmark.allocator, executable_directory.path())?;
        measurements.push(Measurement { benchmark, executable, samples: Ok(Vec::new()) });
    }

    let mut summaries = Vec::new();
    for group in measurements.chunk_by_mut(|left, right| left.benchmark.workload == right.benchmark.workload) {
        for round in 0..usize::from(arguments.round_count) {
            // Rotation gives each backend a different position in each round.
            for index in 0..group.len() {
                group[(round + index) % group.len()].add_sample();
            }
        }
        for measurement in group {
            let samples = std::mem::replace(&mut measurement.samples, Ok(Vec::new()));
            match samples.and_then(|samples| Summary::new(measurement.benchmark, &samples)) {
                Ok(summary) => {
                    if arguments.json {
                        println!("{}", serde_json::to_string(&summary)?);
                    }
                    summaries.push(summary);
                }
                Err(error) => eprintln!("error: {error:#}"),
            }
        }
    }
    if !arguments.json {
        report::print_table(&summaries);
    }
    let failure_count = measurements.len() - summaries.len();
    ensure!(failure_count == 0, "{failure_count} of {} benchmarks failed", measurements.len());
    Ok(())
}

/// Returns the supported pairs of workload and backend, grouped by workload.
fn select_benchmarks(arguments: &Arguments) -> Result<Vec<Benchmark>> {
    let mut benchmarks = Vec::new();
    for workload in select_variants(&arguments.workloads) {
        for backend in select_variants(&arguments.backends).filter(|&backend| workload.is_supported_by(backend)) {
            benchmarks.push(Benchmark {
                workload,
                backend,
                allocator: workload.get_best_allocator(backend).map(|best| arguments.allocator.unwrap_or(best)),
                run_length: arguments.run_length.unwrap_or(workload.get_default_run_length(backend)),
            });
        }
    }
    ensure!(!benchmarks.is_empty(), "no backend in --backend supports a workload in --workload (docs/benchmarks.md)");
    Ok(benchmarks)
}

/// An empty `filter` selects every variant.
fn select_variants<T: ValueEnum + Copy + PartialEq>(filter: &[T]) -> impl Iterator<Item = T> {
    T::value_variants().iter().copied().filter(move |variant| filter.is_empty() || filter.contains(variant))
}
