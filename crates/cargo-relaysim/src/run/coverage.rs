//! `--coverage`: the line coverage of all verdicts. Each has its run's counters, so resumed and remote seeds count once.

use crate::diagnostic::print_diagnostic;
use crate::exit::{CommandError, CommandResult};
use relaysim_build::{CoverageExporter, list_unexecuted_functions};
use relaysim_format::{BuildId, RunRequest, RunSpec};
use relaysim_runner::{
    Executable, RunnerCommand, escape_control_characters, get_build_path, is_user_source, read_source_roots,
    write_durably,
};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

const MAX_LISTED_FUNCTION_COUNT: usize = 100;

/// Adds `counts` to `totals`, element by element.
pub fn add_counts(totals: &mut Vec<u64>, counts: &[u64]) {
    totals.resize(totals.len().max(counts.len()), 0);
    totals.iter_mut().zip(counts).for_each(|(total, &count)| *total = total.saturating_add(count));
}

pub struct CoverageFile {
    path: PathBuf,
    exporter: CoverageExporter,
    output_directory: PathBuf,
    runner: Option<RunnerCommand>,
    /// By the path of the build.
    counts: BTreeMap<PathBuf, Vec<u64>>,
}

impl CoverageFile {
    pub fn new(
        path: &Path,
        exporter: CoverageExporter,
        output_directory: &Path,
        runner: Option<RunnerCommand>,
    ) -> Self {
        Self { path: path.into(), exporter, output_directory: output_directory.into(), runner, counts: BTreeMap::new() }
    }

    pub fn add_campaign(&mut self, build_id: BuildId, counts: &[u64]) {
        if !counts.is_empty() {
            add_counts(self.counts.entry(get_build_path(&self.output_directory, build_id)).or_default(), counts);
        }
    }

    /// Writes the LCOV file, and prints the functions that never ran.
    pub fn write_lcov(mut self) -> CommandResult<()> {
        let mut source_roots = Vec::new();
        for (build_path, counts) in self.counts {
            source_roots.push(read_source_roots(&build_path).map_err(CommandError::from_infrastructure)?);
            // A build answers a request for an unknown test with a raw profile.
            let executable = Executable::new(&build_path).with_runner(self.runner.clone());
            let (_, raw_profile) = super::pgo::execute_with_profile(&executable, &RunRequest::new(RunSpec::default()))
                .map_err(CommandError::from_infrastructure)?;
            self.exporter.add_build(build_path, &raw_profile, &counts)?;
        }
        let profile_file = tempfile::NamedTempFile::new().map_err(CommandError::from_infrastructure)?;
        let lcov = self.exporter.export_lcov(profile_file.path())?;
        // The functions that a dependency's macro defines in the user's crates have counters too.
        let is_user_record = |record: &&str| {
            let path = record.lines().find_map(|line| line.strip_prefix("SF:"));
            path.is_some_and(|path| source_roots.iter().any(|roots| is_user_source(roots.as_ref(), path.as_ref())))
        };
        let lcov = String::from_iter(lcov.split_inclusive("end_of_record\n").filter(is_user_record));
        write_durably(&self.path, lcov.as_bytes()).map_err(CommandError::from_infrastructure)?;
        let functions = list_unexecuted_functions(&lcov);
        print_diagnostic!(
            "Wrote the line coverage to {}. Functions that never ran: {}",
            self.path.display(),
            functions.len()
        );
        for function in functions.iter().take(MAX_LISTED_FUNCTION_COUNT) {
            print_diagnostic!("  {}", escape_control_characters(function));
        }
        if functions.len() > MAX_LISTED_FUNCTION_COUNT {
            print_diagnostic!("  {} more; the file lists all", functions.len() - MAX_LISTED_FUNCTION_COUNT);
        }
        Ok(())
    }
}
