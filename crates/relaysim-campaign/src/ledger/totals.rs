//! The columns of `submissions` that summarize the verdicts in their seed range.

use super::WriteTransaction;
use super::sql::{decode_seed, encode_seed, get_json};
use crate::limits::DurationHistogram;
use crate::{CampaignError, CampaignId, SeedRange};
use futures_util::TryStreamExt;
use relaysim_format::{Expectations, Verdict};
use sqlx::Row;

impl WriteTransaction {
    /// Counts each of `verdicts` in every submission of the campaign whose range contains its seed.
    /// Returns the number of the campaign's submissions.
    pub(super) async fn add_to_totals(
        &mut self,
        campaign_id: i64,
        verdicts: &[&Verdict],
    ) -> Result<usize, CampaignError> {
        let query = sqlx::query(
            "SELECT id, first_seed, last_seed, pass_histogram, expectations FROM submissions WHERE campaign_id = $1",
        );
        let rows = query.bind(campaign_id).fetch_all(&mut *self.connection).await?;
        for row in &rows {
            let get_seed = |column| decode_seed(&row.try_get::<String, _>(column)?);
            let seeds = get_seed("first_seed")?..=get_seed("last_seed")?;
            let mut pass_histogram: DurationHistogram = get_json(row, "pass_histogram")?;
            let mut expectations: Expectations = get_json(row, "expectations")?;
            let (mut verdict_count, mut failed_count, mut wall_seconds) = (0_i64, 0_i64, 0.0);
            for Verdict { outcome, .. } in verdicts.iter().filter(|verdict| seeds.contains(&verdict.seed)) {
                verdict_count += 1;
                expectations.add_run(&outcome.expectations);
                wall_seconds += outcome.wall_seconds;
                match outcome.failure {
                    Some(_) => failed_count += 1,
                    None => pass_histogram.add_duration(outcome.wall_seconds),
                }
            }
            if verdict_count > 0 {
                let query = sqlx::query(
                    "UPDATE submissions SET passed_count = passed_count + $1 - $2, failed_count = failed_count + $2,
                     timed_count = timed_count + $1, timed_wall_us = timed_wall_us + $3, pass_histogram = $4,
                     median_pass_ms = $5, expectations = $6 WHERE id = $7",
                );
                let query = query.bind(verdict_count).bind(failed_count).bind((wall_seconds * 1e6) as i64);
                let query =
                    query.bind(serde_json::to_string(&pass_histogram)?).bind(pass_histogram.compute_median_ms());
                let query = query.bind(serde_json::to_string(&expectations)?);
                query.bind(row.try_get::<i64, _>("id")?).execute(&mut *self.connection).await?;
            }
        }
        Ok(rows.len())
    }

    /// Returns the expectations of the campaign's `verdict_count` verdicts in `seeds`.
    pub(super) async fn merge_expectations(
        &mut self,
        campaign_id: CampaignId,
        seeds: SeedRange,
        verdict_count: i64,
    ) -> Result<Expectations, CampaignError> {
        let create_query =
            |sql| sqlx::query(sql).bind(campaign_id.0).bind(encode_seed(seeds.first())).bind(encode_seed(seeds.last()));
        // A repeated or widened range has the same verdicts as an earlier submission, so they need not be decoded.
        let query = create_query(
            "SELECT expectations FROM submissions
             WHERE campaign_id = $1 AND first_seed >= $2 AND last_seed <= $3 AND passed_count + failed_count = $4
             AND has_expectations = 1",
        );
        if let Some(row) = query.bind(verdict_count).fetch_optional(&mut *self.connection).await? {
            return get_json(&row, "expectations");
        }
        let query = create_query("SELECT verdict FROM verdicts WHERE campaign_id = $1 AND seed BETWEEN $2 AND $3");
        let (mut rows, mut expectations) = (query.fetch(&mut *self.connection), Expectations::default());
        while let Some(row) = rows.try_next().await? {
            expectations.add_run(&get_json::<Verdict>(&row, "verdict")?.outcome.expectations);
        }
        Ok(expectations)
    }
}
