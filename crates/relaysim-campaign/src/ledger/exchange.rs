//! The transaction that serves workers' requests, and the storage of the scheduler's effects.

use super::{Ledger, WriteTransaction};
use crate::protocol::{ExchangeRequest, ExchangeResponse, ReportedFailure};

use crate::{CampaignError, ResultSetId};
use itertools::Itertools;
use relaysim_scheduler::{Effects, Execution};
use std::collections::BTreeSet;
use std::time::Instant;

/// While no campaign is active, the heartbeats of this part of a lease duration share a transaction.
const FLUSHES_PER_LEASE_DURATION: u32 = 30;
/// A transaction takes no further request once it has this many late results, which cost it about 0.1 ms each.
/// One that exceeded its timeout would be retried with the same requests.
const MAX_LATE_RESULT_COUNT: u64 = 4096;

/// The effects of a committed batch of requests.
#[derive(Debug, Default)]
pub struct ExchangeCommit {
    /// One response per request, in order.
    pub responses: Vec<ExchangeResponse>,
    /// The provisional bundles that the ledger no longer refers to. The caller deletes them.
    pub obsolete_bundles: Vec<ObsoleteBundle>,
}

/// A provisional bundle that the ledger no longer refers to.
#[derive(Debug)]
pub struct ObsoleteBundle {
    /// Its key.
    pub key: String,
    /// Whether its execution failed, or followed another.
    pub is_failure: bool,
}

/// The idle workers whose heartbeats are due. After their loss, each is due again at the worker's next poll.
#[derive(Debug, Default)]
pub(super) struct DeferredHeartbeats {
    names: BTreeSet<String>,
    first_time: Option<Instant>,
}

impl Ledger {
    /// Serves `requests` in one transaction, or in several if they have many late results. After an error, any
    /// prefix of them can be committed.
    pub async fn exchange_leases(&self, mut requests: Vec<ExchangeRequest>) -> Result<ExchangeCommit, CampaignError> {
        if let Some(responses) = self.answer_idle_requests(&requests).await? {
            return Ok(ExchangeCommit { responses, obsolete_bundles: Vec::new() });
        }
        let mut commit = ExchangeCommit::default();
        loop {
            let ExchangeCommit { responses, obsolete_bundles } = self.commit_first_requests(&mut requests).await?;
            commit.responses.extend(responses);
            commit.obsolete_bundles.extend(obsolete_bundles);
            if requests.is_empty() {
                return Ok(commit);
            }
        }
    }

    /// Removes and serves as many of `requests` as one transaction can take.
    async fn commit_first_requests(
        &self,
        requests: &mut Vec<ExchangeRequest>,
    ) -> Result<ExchangeCommit, CampaignError> {
        let mut transaction = self.begin_scheduler_write().await?;
        let reports = requests.iter().flat_map(|request| &request.reports);
        transaction.activate_reported_sets(reports.map(|report| report.lease_id.result_set_id).collect()).await?;
        let deferred_names = std::mem::take(&mut transaction.writer.heartbeats).names;
        let scheduler = transaction.get_scheduler();
        deferred_names.iter().for_each(|name| scheduler.record_heartbeat(name));
        let mut late_count = 0_u64;
        let first_requests = requests.iter().take_while_inclusive(|request| {
            late_count = late_count.saturating_add(scheduler.count_late_results(request));
            late_count < MAX_LATE_RESULT_COUNT
        });
        let request_count = first_requests.count();
        let requests = scheduler.record_requests(requests.drain(..request_count).collect());
        transaction.apply_effects().await?;
        let responses = transaction.get_scheduler().grant_leases(requests);
        let obsolete_bundles = transaction.take_obsolete_bundles().await?;
        transaction.commit().await?;
        Ok(ExchangeCommit { responses, obsolete_bundles })
    }

    /// Returns the responses to `requests` if they need no write now, because they and the farm are idle.
    async fn answer_idle_requests(
        &self,
        requests: &[ExchangeRequest],
    ) -> Result<Option<Vec<ExchangeResponse>>, CampaignError> {
        let flush_interval = self.policy.lease_duration / FLUSHES_PER_LEASE_DURATION;
        if !requests.iter().all(ExchangeRequest::is_idle)
            || self.writer.lock().await.heartbeats.first_time.is_some_and(|time| time.elapsed() >= flush_interval)
        {
            return Ok(None);
        }
        let answer = self.read_scheduler(None, |scheduler, _, _| scheduler.answer_idle_requests(requests)).await?;
        let Some((responses, due_names)) = answer else { return Ok(None) };
        if !due_names.is_empty() {
            let heartbeats = &mut self.writer.lock().await.heartbeats;
            heartbeats.names.extend(due_names);
            heartbeats.first_time.get_or_insert_with(Instant::now);
        }
        Ok(Some(responses))
    }

    /// Records `failures`, and compares them with their verdicts. It changes no lease.
    pub async fn record_failures(&self, failures: Vec<ReportedFailure>) -> Result<(), CampaignError> {
        let mut transaction = self.begin_scheduler_write().await?;
        transaction
            .activate_reported_sets(failures.iter().map(|failure| failure.task_id.lease_id.result_set_id).collect())
            .await?;
        for ReportedFailure { task_id, execution } in failures {
            transaction.get_scheduler().record_execution(task_id.lease_id, task_id.seed, execution);
        }
        transaction.commit().await
    }
}

impl WriteTransaction {
    async fn activate_reported_sets(&mut self, ids: BTreeSet<ResultSetId>) -> Result<(), CampaignError> {
        self.load_scheduler().await?;
        for id in ids {
            match self.activate_result_set(id).await {
                // Its clients report the damage. An error here would fail the exchanges of every campaign.
                Err(CampaignError::InconsistentLedger(error)) => tracing::warn!("result set {}: {error}", id.0),
                result => _ = result?,
            }
        }
        Ok(())
    }

    /// Stores the scheduler's effects and answers its queries, until it has none.
    pub(super) async fn apply_effects(&mut self) -> Result<(), CampaignError> {
        loop {
            let Effects { batches, mismatches, queries, failures, obsolete_executions } =
                self.get_scheduler().take_effects();
            self.obsolete_executions.extend(obsolete_executions);
            self.insert_batches(&batches).await?;
            self.count_small_batches(&batches);
            self.add_to_totals(&batches);
            self.insert_mismatches(mismatches).await?;
            self.compare_related_sets(&batches, failures).await?;
            if queries.is_empty() {
                return Ok(());
            }
            for query in queries {
                let verdicts = self.answer_query(&query).await?;
                self.get_scheduler().compare_verdicts(&query, verdicts);
            }
        }
    }

    async fn take_obsolete_bundles(&mut self) -> Result<Vec<ObsoleteBundle>, CampaignError> {
        let describe_bundle = |execution: Execution| {
            let is_failure = execution.is_failure() || execution.generation > 0;
            // A first failure and a late verdict have a bundle that equal verdicts share.
            let key = execution.bundle_key.filter(|key| !key.starts_with("failures/"))?;
            Some(ObsoleteBundle { key, is_failure })
        };
        let mut bundles = self.obsolete_executions.drain(..).filter_map(describe_bundle).collect_vec();
        let named_keys = self.find_mismatch_bundles(bundles.iter().map(|bundle| &bundle.key[..]).collect()).await?;
        bundles.retain(|bundle| !named_keys.contains(&bundle.key));
        Ok(bundles)
    }
}
