//! The containment of a worker that fails every seed.
//!
//! A quarantine applies to one submission, so a build that no worker can run does not affect other campaigns.

use super::sharing::ActiveSubmission;
use super::sql::{encode_text, implement_from_row};
use super::{Ledger, SubmissionState, WriteTransaction};
use crate::protocol::{ExchangeRequest, ProvisionalOutcome};
use crate::{CampaignError, Submission, SubmissionId};
use itertools::Itertools;
use relaysim_format::{AbandonmentReason, FailureKind, UnconfirmedFailure, Verdict};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};

/// The number of consecutive seeds on which a worker must fail to be quarantined.
pub(super) const QUARANTINE_SEED_COUNT: i64 = 10;

/// A worker that gets no further seeds of a submission, until that is submitted again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuarantinedWorker {
    /// The worker's name.
    pub worker: String,
    /// The error that caused the quarantine.
    pub last_error: String,
    /// After a quarantine for mismatches: its failures that no other worker confirmed. Their seeds ran again instead.
    pub unconfirmed_failures: Vec<(u64, UnconfirmedFailure)>,
}

implement_from_row!(QuarantinedWorker { columns: [worker, last_error], defaults: [unconfirmed_failures] });

/// Evidence about a worker.
pub(super) enum HealthEvent {
    CompletedExecution,
    FailedAttempt(String),
    /// Another worker's execution had the same trace hash.
    Confirmation,
    Mismatch {
        other_worker: String,
        message: String,
    },
}

/// For each submission, the events with the name of their worker, in order.
pub(super) type HealthEvents = BTreeMap<SubmissionId, Vec<(String, HealthEvent)>>;

impl HealthEvent {
    pub fn from_verdict(verdict: &Verdict, earlier: Option<&ProvisionalOutcome>) -> Vec<(String, Self)> {
        let Verdict { outcome, compared_worker, .. } = verdict;
        let Some(compared_worker) = compared_worker.as_ref().filter(|worker| **worker != outcome.worker) else {
            return vec![(outcome.worker.clone(), Self::CompletedExecution)];
        };
        let mismatch = outcome.failure.as_ref().filter(|failure| failure.kind == FailureKind::Nondeterminism);
        let mut events = Vec::new();
        for (worker, other_worker) in [(&outcome.worker, compared_worker), (compared_worker, &outcome.worker)] {
            events.push((worker.clone(), Self::CompletedExecution));
            if let Some(failure) = mismatch {
                let event = Self::Mismatch { other_worker: other_worker.clone(), message: failure.message.clone() };
                events.push((worker.clone(), event));
            } else if earlier.is_some_and(|earlier| earlier.outcome.trace_hash == outcome.trace_hash) {
                events.push((worker.clone(), Self::Confirmation));
            }
        }
        events
    }
}

impl Ledger {
    pub(super) async fn read_quarantined_workers(
        &self,
        submission: &Submission,
    ) -> Result<Vec<QuarantinedWorker>, CampaignError> {
        let sql =
            "SELECT worker, last_error FROM worker_failures WHERE submission_id = $1 AND seed_count >= $2 ORDER BY 1";
        let query = sqlx::query_as(sql).bind(submission.id.0).bind(QUARANTINE_SEED_COUNT);
        let mut workers: Vec<QuarantinedWorker> = query.fetch_all(&self.pool).await?;
        let failures = self.read_unconfirmed_failures(submission, "discounted").await?;
        for QuarantinedWorker { worker, unconfirmed_failures, .. } in &mut workers {
            unconfirmed_failures.extend(failures.clone().into_iter().filter(|(_, failure)| failure.worker == *worker));
        }
        Ok(workers)
    }
}

impl WriteTransaction {
    pub(super) async fn record_health_events(&mut self, events: HealthEvents) -> Result<(), CampaignError> {
        for (id, events) in events {
            let query = sqlx::query_as("SELECT worker, seed_count FROM worker_failures WHERE submission_id = $1");
            let mut seed_counts: HashMap<String, i64> =
                query.bind(id.0).fetch_all(&mut *self.connection).await?.into_iter().collect();
            let mut contradicted_workers = self.load_contradicted_workers(id).await?;
            for (worker, event) in events {
                let get_seed_count = |worker| seed_counts.get(worker).copied().unwrap_or_default();
                let (seed_count, is_mismatch, error) = match &event {
                    _ if get_seed_count(&worker) >= QUARANTINE_SEED_COUNT => continue,
                    HealthEvent::CompletedExecution if get_seed_count(&worker) > 0 => (0, false, ""),
                    HealthEvent::FailedAttempt(error) => (get_seed_count(&worker) + 1, false, error.as_str()),
                    HealthEvent::Confirmation if contradicted_workers.remove(&worker) => {
                        self.reset_mismatches(id, &worker).await?;
                        continue;
                    }
                    HealthEvent::Mismatch { other_worker, message }
                        if get_seed_count(other_worker) < QUARANTINE_SEED_COUNT =>
                    {
                        contradicted_workers.insert(worker.clone());
                        if !self.record_mismatch(id, &worker, other_worker).await? {
                            continue;
                        }
                        (QUARANTINE_SEED_COUNT, true, message.as_str())
                    }
                    _ => continue,
                };
                self.save_worker_failures(id, &worker, seed_count, is_mismatch, error).await?;
                seed_counts.insert(worker, seed_count);
            }
        }
        Ok(())
    }

    async fn save_worker_failures(
        &mut self,
        id: SubmissionId,
        worker: &str,
        seed_count: i64,
        is_mismatch: bool,
        error: &str,
    ) -> Result<(), CampaignError> {
        let query = sqlx::query("DELETE FROM worker_failures WHERE submission_id = $1 AND worker = $2");
        query.bind(id.0).bind(worker).execute(&mut *self.connection).await?;
        if seed_count > 0 {
            let query = sqlx::query("INSERT INTO worker_failures VALUES ($1, $2, $3, $4, $5)").bind(id.0).bind(worker);
            let query = query.bind(seed_count).bind(i64::from(is_mismatch)).bind(encode_text(error));
            query.execute(&mut *self.connection).await?;
        }
        if seed_count == QUARANTINE_SEED_COUNT {
            self.discard_mismatches(id, worker).await?;
            self.discard_attempts(id, worker).await?;
            // Failed attempts are no evidence against the executions that the worker completed.
            if is_mismatch {
                self.discount_executions(id, worker).await?;
                self.audit_unverified_passes(id, worker, None).await?;
            }
            let canary_id = SubmissionId(-id.0);
            self.discard_attempts(canary_id, worker).await?;
        }
        Ok(())
    }

    /// Ends the leases of `worker`, discards its provisional outcomes and restores the attempts that it used up.
    async fn discard_attempts(&mut self, id: SubmissionId, worker: &str) -> Result<(), CampaignError> {
        let mut jobs = self.find_jobs(id, "TRUE", &[]).await?;
        jobs.retain_mut(|job| {
            let has_failed_attempt = job.failed_workers.extract_if(.., |name| name == worker).count() > 0;
            if has_failed_attempt && job.count_remaining_attempts(&self.policy) > 0 {
                job.abandonment_reason.take_if(|reason| *reason == AbandonmentReason::FailedAttempts);
            }
            let mut outcomes = Vec::from_iter(job.take_outcomes());
            // An execution that contradicted the worker can have had the worker's schedule as its input.
            let depends_on_worker = |earlier: &mut ProvisionalOutcome| {
                earlier.outcome.worker == worker || earlier.contradicted_worker.as_deref() == Some(worker)
            };
            let has_outcome = outcomes.extract_if(.., depends_on_worker).count() > 0;
            let mut outcomes = outcomes.into_iter();
            (job.provisional_outcome, job.concurrent_outcome) = (outcomes.next(), outcomes.next());
            let ended_leases = job.end_leases(self.now_ms, |lease| lease.worker == worker);
            job.revoked_leases.extend_from_slice(&ended_leases);
            if has_outcome {
                job.revoke_leases(self.now_ms);
            }
            has_failed_attempt || has_outcome || !ended_leases.is_empty()
        });
        self.save_jobs(&jobs).await
    }

    /// Aborts `submission` if its quarantines leave no worker that can verify a seed. Returns whether it did.
    pub(super) async fn abort_without_workers(
        &mut self,
        submission: &ActiveSubmission,
        requests: &[ExchangeRequest],
    ) -> Result<bool, CampaignError> {
        let workers = self.sample_workers(submission, requests, 2).await?;
        let reason = match workers.iter().all_equal_value() {
            Err(None) => format!("every live worker failed on {QUARANTINE_SEED_COUNT} consecutive seeds"),
            Ok(worker) if self.count_mismatch_quarantines(submission.id).await? > 0 => {
                format!("after a quarantine for mismatches, no other worker can verify the results of worker {worker}")
            }
            _ => return Ok(false),
        };
        self.stop_submission(submission.id.get_parent_id(), SubmissionState::Aborted, Some(&reason)).await?;
        Ok(true)
    }
}
