//! `farm list`, `farm cancel` and `farm prune`.

use crate::exit::{CommandError, CommandResult, ExitStatus};
use crate::farm_client::connection::{ConnectionArguments, create_client};
use crate::run::MessageFormat;
use relaysim_campaign::{CampaignId, CampaignProgress, RetentionPolicy};
use relaysim_runner::format_count;
use std::io::Write;
use std::time::Duration;

const RETRY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The maximum number of campaigns
    #[arg(long, value_name = "N", default_value_t = 50)]
    limit: u32,
    /// A table, or one JSON object per campaign and line
    #[arg(long, value_name = "human|json", default_value = "human", ignore_case = true, hide_possible_values = true)]
    message_format: MessageFormat,
}

#[derive(clap::Args)]
pub struct CancelArguments {
    /// The campaign's ID, as `farm list` shows it, or that of a diagnosis
    id: i64,
    /// Also stop the campaigns of the other tests that the same `run` command submitted
    #[arg(long = "all-tests")]
    includes_all_tests: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct PruneArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The minimum time since a campaign stopped, such as `30d`
    #[arg(long, value_name = "DURATION", value_parser = parse_age)]
    older_than: humantime::Duration,
    /// Also delete campaigns with failures, which can then no longer be replayed
    #[arg(long = "include-failures")]
    includes_failures: bool,
    /// Also delete the passing verdicts of campaigns with failures. Their failures and totals remain
    #[arg(long = "drop-passes", conflicts_with = "includes_failures")]
    drops_passes: bool,
}

/// Elsewhere `M` means minutes. A user who means months here would delete recent campaigns.
fn parse_age(text: &str) -> anyhow::Result<humantime::Duration> {
    let mut units = text.split(|character: char| !character.is_alphabetic());
    anyhow::ensure!(!units.any(|unit| unit == "M"), "the unit `M` is ambiguous; write `months` or `min`");
    crate::duration::parse_duration(text)
}

pub async fn list_campaigns(arguments: ListArguments) -> CommandResult {
    let client = create_client(&arguments.connection.urls)?.with_retry_timeout(RETRY_TIMEOUT);
    let campaigns = client.list_campaigns(arguments.limit).await?;
    print_campaigns(&campaigns, arguments.message_format).map_err(CommandError::from_infrastructure)?;
    Ok(ExitStatus::Success)
}

pub async fn cancel_campaign(arguments: CancelArguments) -> CommandResult {
    let client = create_client(&arguments.connection.urls)?.with_retry_timeout(RETRY_TIMEOUT);
    let progress = client.cancel_campaign(CampaignId(arguments.id)).await?;
    let command_id = progress.command_id;
    let mut campaigns = vec![progress];
    if arguments.includes_all_tests {
        for other in client.list_campaigns(u32::MAX).await? {
            if other.is_active() && other.command_id == command_id {
                campaigns.push(client.cancel_campaign(other.campaign.id).await?);
            }
        }
    }
    print_campaigns(&campaigns, MessageFormat::Human).map_err(CommandError::from_infrastructure)?;
    Ok(ExitStatus::Success)
}

pub async fn prune_campaigns(arguments: PruneArguments) -> CommandResult {
    let client = create_client(&arguments.connection.urls)?.with_retry_timeout(RETRY_TIMEOUT);
    let policy = RetentionPolicy {
        min_age: arguments.older_than.into(),
        keeps_failures: !arguments.includes_failures,
        drops_passes: arguments.drops_passes,
    };
    let (mut campaign_count, mut build_count, mut pass_count) = (0, 0, 0);
    loop {
        let removal = client.prune_campaigns(policy).await?;
        campaign_count += removal.campaign_ids.len().saturating_sub(removal.list_count);
        build_count += removal.build_count;
        pass_count += removal.pass_count;
        if removal.is_complete {
            let _ = writeln!(std::io::stdout(), "Deleted campaigns: {campaign_count}; deleted builds: {build_count}");
            if policy.drops_passes {
                let _ = writeln!(std::io::stdout(), "Deleted passing verdicts of other campaigns: {pass_count}");
            }
            return Ok(ExitStatus::Success);
        }
    }
}

fn print_campaigns(campaigns: &[CampaignProgress], format: MessageFormat) -> std::io::Result<()> {
    let mut output = tabwriter::TabWriter::new(std::io::stdout());
    if format == MessageFormat::Human {
        writeln!(output, "ID\tTEST\tSEEDS\tSTATE\tPASSED\tFAILED\tDURATION\tSUBMITTED")?;
    }
    for progress in campaigns {
        let line = match format {
            MessageFormat::Json => serde_json::to_string(progress)?,
            MessageFormat::Human => [
                progress.campaign.id.0.to_string(),
                progress.test.escape_debug().to_string(),
                progress.campaign.seeds.to_string(),
                progress.format_state(),
                format_count(progress.passed_count),
                format_count(progress.failed_count),
                progress.format_elapsed_time(),
                progress.format_submission_time(),
            ]
            .join("\t"),
        };
        writeln!(output, "{line}")?;
    }
    output.flush()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn age_is_case_insensitive_except_for_the_ambiguous_unit() {
        assert_eq!(*parse_age("30D").unwrap(), Duration::from_hours(720));
        assert!(parse_age("6M").unwrap_err().to_string().contains("ambiguous"));
    }
}
