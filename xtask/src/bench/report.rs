//! Statistics over the rounds of a benchmark, and their table.

use anyhow::{Result, ensure};
use serde::Serialize;

use super::Benchmark;
use super::backend::{Backend, TimedRun};

/// A full run, and a run of length 0 that measures its fixed cost: process start, set-up, warm-up, drain and exit.
pub struct Sample {
    pub empty_run: TimedRun,
    pub full_run: TimedRun,
}

impl Sample {
    pub fn get_ns_per_operation(&self) -> f64 {
        let operation_count = self.full_run.operation_count as f64 - self.empty_run.operation_count as f64;
        (self.full_run.wall_seconds - self.empty_run.wall_seconds) * 1e9 / operation_count
    }
}

/// One line of output.
#[derive(Debug, Serialize)]
pub struct Summary {
    #[serde(flatten)]
    benchmark: Benchmark,
    median_ns: f64,
    min_ns: f64,
    max_ns: f64,
    samples_ns: Vec<f64>,
    operation: &'static str,
    operation_count: u64,
    median_wall_seconds: f64,
    median_fixed_seconds: f64,
}

impl Summary {
    /// `samples` must not be empty.
    pub fn new(benchmark: Benchmark, samples: &[Sample]) -> Result<Self> {
        let median_ns = compute_median(samples, Sample::get_ns_per_operation);
        ensure!(
            median_ns > 0.0,
            "{benchmark}: the variation of the fixed cost exceeds the load; increase --run-length"
        );
        let samples_ns: Vec<f64> = samples.iter().map(Sample::get_ns_per_operation).collect();
        Ok(Self {
            benchmark,
            median_ns,
            min_ns: samples_ns.iter().copied().fold(median_ns, f64::min),
            max_ns: samples_ns.iter().copied().fold(median_ns, f64::max),
            samples_ns,
            operation: benchmark.workload.get_operation_name(),
            operation_count: samples[0].full_run.operation_count,
            median_wall_seconds: compute_median(samples, |sample| sample.full_run.wall_seconds),
            median_fixed_seconds: compute_median(samples, |sample| sample.empty_run.wall_seconds),
        })
    }
}

fn compute_median(samples: &[Sample], get_value: impl Fn(&Sample) -> f64) -> f64 {
    let mut values: Vec<f64> = samples.iter().map(get_value).collect();
    values.sort_by(f64::total_cmp);
    values[(values.len() - 1) / 2].midpoint(values[values.len() / 2])
}

pub fn print_table(summaries: &[Summary]) {
    println!(
        "workload  backend      operation    median ns     min ns     max ns  run length   wall s  fixed s  vs relaysim"
    );
    for summary in summaries {
        let Summary { operation, median_ns, min_ns, max_ns, median_wall_seconds, median_fixed_seconds, .. } = summary;
        let Benchmark { workload, backend, run_length, .. } = summary.benchmark;
        let ratio = summaries
            .iter()
            .find(|other| other.benchmark.workload == workload && other.benchmark.backend == Backend::Relaysim)
            .map_or("-".to_owned(), |relaysim| format!("{:.2}x", median_ns / relaysim.median_ns));
        println!(
            "{workload:<9} {backend:<12} {operation:<11} {median_ns:>10.1} {min_ns:>10.1} {max_ns:>10.1} \
             {run_length:>11} {median_wall_seconds:>8.2} {median_fixed_seconds:>8.2} {ratio:>12}"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::workload::Workload;

    fn summarize_runs(full_run_seconds: &[f64]) -> Result<Summary> {
        let samples: Vec<_> = full_run_seconds
            .iter()
            .map(|&wall_seconds| Sample {
                empty_run: TimedRun { wall_seconds: 1.0, operation_count: 500 },
                full_run: TimedRun { wall_seconds, operation_count: 1_000_500 },
            })
            .collect();
        let benchmark =
            Benchmark { workload: Workload::Media, backend: Backend::TurmoilNet, allocator: None, run_length: 1 };
        Summary::new(benchmark, &samples)
    }

    #[test]
    fn json_has_the_median_without_the_fixed_cost() {
        let json = serde_json::to_value(summarize_runs(&[9.0, 2.0, 4.0, 3.0]).unwrap()).unwrap();
        assert_eq!([&json["workload"], &json["backend"]], ["media", "turmoil-net"]);
        assert_eq!([&json["min_ns"], &json["median_ns"], &json["max_ns"]], [1000.0, 2500.0, 8000.0]);
    }

    #[test]
    fn negative_median_is_an_error() {
        assert!(summarize_runs(&[0.9]).unwrap_err().to_string().contains("increase --run-length"));
    }
}
