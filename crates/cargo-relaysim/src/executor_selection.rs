//! The options that say where the trials of a command run.

use crate::exit::CommandResult;
use crate::farm_client::trials::FarmTrialExecutor;
use crate::run::{count_cores, parse_job_count, parse_priority};
use relaysim_debug::{LocalTrialExecutor, TrialExecutor};
use relaysim_format::BuildId;
use relaysim_runner::Executable;
use std::num::{NonZeroU32, NonZeroUsize};

#[derive(clap::Args)]
pub struct ExecutorArguments {
    /// The number of concurrent runs [default: the number of cores, here or on the farm]
    #[arg(short = 'j', long = "jobs", value_name = "N", value_parser = parse_job_count)]
    job_count: Option<NonZeroUsize>,
    /// Use the workers of the farm with these coordinators, separated by commas. The token is read from RELAYSIM_TOKEN
    #[arg(long = "farm", value_name = "URL", value_delimiter = ',')]
    farm_urls: Vec<relaysim_farm::Url>,
    /// The weight of this command's share of the farm's workers
    #[arg(long, value_name = "WEIGHT", default_value = "1", value_parser = parse_priority, requires = "farm_urls")]
    priority: NonZeroU32,
}

impl ExecutorArguments {
    pub fn create_executor<'a>(
        &self,
        executable: &'a Executable,
        build_id: BuildId,
    ) -> CommandResult<Box<dyn TrialExecutor + 'a>> {
        if self.farm_urls.is_empty() {
            let job_count = self.job_count.unwrap_or_else(count_cores);
            return Ok(Box::new(LocalTrialExecutor { executable, job_count }));
        }
        let executor = FarmTrialExecutor::connect(&self.farm_urls, build_id, executable.path(), self.priority)?;
        Ok(Box::new(executor.with_max_job_count(self.job_count.unwrap_or(NonZeroUsize::MAX))))
    }
}
