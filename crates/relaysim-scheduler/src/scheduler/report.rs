//! The results in workers' requests, and the fence that they must pass to become verdicts.

use super::workers::RequestKind;
use super::{AcceptedBatch, Scheduler};
use crate::{
    AttemptError, Batch, EncodedPasses, ExchangeRequest, ExchangeResponse, Execution, HeldLease, LeaseId, Report,
    ResultSetId, SeedSet,
};
use itertools::Itertools;

/// Further executions that leave a seed undecided count as failed attempts, whatever their results.
const MAX_EXECUTION_COUNT: usize = 8;

/// The requests of one transaction, after their results are recorded.
#[derive(Debug)]
pub struct RecordedRequests {
    pub(super) requests: Vec<ExchangeRequest>,
    pub(super) kinds: Vec<RequestKind>,
    pub(super) responses: Vec<ExchangeResponse>,
}

impl Scheduler {
    /// Records the heartbeats and results of `requests`, and releases the seeds that their workers no longer hold.
    pub fn record_requests(&mut self, mut requests: Vec<ExchangeRequest>) -> RecordedRequests {
        let (mut kinds, mut responses) = (Vec::new(), Vec::new());
        for request in &mut requests {
            let kind = self.register_worker(request);
            let mut response = ExchangeResponse { is_name_taken: kind == RequestKind::NameTaken, ..Default::default() };
            let mut reports = std::mem::take(&mut request.reports);
            for report in reports.iter_mut().filter(|_| request.is_exiting) {
                // A shutdown cancels attempts, which says nothing about their seeds or the machine.
                report.errors.retain(|(_, error)| !matches!(error, AttemptError::Failed(_)));
            }
            if let RequestKind::New | RequestKind::NameTaken = kind {
                // The leases under a taken name are those of another process.
                let worker_name = if kind == RequestKind::New { &request.worker.name[..] } else { "" };
                response
                    .revoked_seeds
                    .extend(reports.into_iter().filter_map(|report| self.record_report(worker_name, report)));
            }
            if kind == RequestKind::New {
                self.release_unheld_seeds(request);
            }
            kinds.push(kind);
            responses.push(response);
        }
        RecordedRequests { requests, kinds, responses }
    }

    /// Returns the number of results in those reports of `request` that exceed their leases. Unlike an accepted batch,
    /// each of them is decoded and compared with its seed's verdict.
    pub fn count_late_results(&self, request: &ExchangeRequest) -> u64 {
        let count_results = |report: &Report| {
            let mut seeds = report.batch.as_ref().map(Batch::list_seeds).unwrap_or_default();
            report.executions.iter().for_each(|(seed, _)| seeds.insert(*seed));
            let held_seeds = self.get_held_seeds(report.lease_id, &request.worker.name);
            if held_seeds.is_some_and(|held_seeds| seeds.difference(held_seeds).is_empty()) {
                0
            } else {
                seeds.count_seeds()
            }
        };
        request.reports.iter().map(count_results).fold(0, u64::saturating_add)
    }

    /// Records an `execution` of `seed` whose report may never arrive. It changes no lease.
    pub fn record_execution(&mut self, lease_id: LeaseId, seed: u64, execution: Execution) {
        if self.has_spec(lease_id) {
            // Otherwise, all leases would be searched for the seed.
            let (result_set, token) = (self.get_set_mut(lease_id.result_set_id), lease_id.fencing_token);
            if result_set.leases.get(&token).is_some_and(|lease| lease.seeds.contains(seed)) {
                result_set.open_leased_seed(seed, token);
            }
            self.add_executions(lease_id.result_set_id, vec![(seed, execution)]);
        }
    }

    fn has_spec(&self, lease_id: LeaseId) -> bool {
        let result_set = self.get_result_set(lease_id.result_set_id);
        result_set.is_some_and(|result_set| result_set.options.compute_spec_checksum() == lease_id.spec_checksum)
    }

    /// Returns the seeds that `worker_name` holds with the lease `id`.
    pub(super) fn get_held_seeds(&self, id: LeaseId, worker_name: &str) -> Option<&SeedSet> {
        Some(&self.get_result_set(id.result_set_id)?.find_lease(id, worker_name)?.seeds)
    }

    /// Returns the seeds of `report` that its lease could not decide, if there are any.
    fn record_report(&mut self, worker_name: &str, report: Report) -> Option<(LeaseId, SeedSet)> {
        let Report { lease_id, batch, mut executions, errors } = report;
        let (set_id, token) = (lease_id.result_set_id, lease_id.fencing_token);
        let held_seeds = self.get_held_seeds(lease_id, worker_name).cloned().unwrap_or_default();
        let other_seeds = executions.iter().map(|(seed, _)| *seed).chain(errors.iter().map(|(seed, _)| *seed));
        let mut rejected_seeds = SeedSet::from_iter(other_seeds).difference(&held_seeds);
        if !self.has_spec(lease_id) {
            batch.iter().for_each(|batch| rejected_seeds.insert_set(&batch.list_seeds()));
            return Some((lease_id, rejected_seeds));
        }
        let (now_ms, result_set) = (self.state.clock.now_ms, self.get_set_mut(set_id));
        let mut execution_count = 0;
        for (seed, execution) in executions.iter().filter(|(seed, _)| held_seeds.contains(*seed)) {
            result_set.open_leased_seed(*seed, token);
            result_set.run_times.add_executions(1, execution.outcome.wall_seconds);
            result_set.run_times.failure_count += u64::from(execution.is_failure());
            execution_count += u64::from(errors.iter().all(|(failed_seed, _)| failed_seed != seed));
        }
        let executed_seeds = Vec::from_iter(executions.iter().map(|(seed, execution)| (*seed, execution.is_hang())));
        let mut accepted_batch = None;
        if let Some(batch) = batch {
            let rejected_executions;
            (accepted_batch, rejected_executions) = self.apply_fence(lease_id, &held_seeds, batch);
            rejected_executions.iter().for_each(|(seed, _)| rejected_seeds.insert(*seed));
            execution_count += accepted_batch.as_ref().map_or(0, |batch| batch.list_seeds().count_seeds());
            executions.extend(rejected_executions);
        }
        if execution_count > 0 {
            self.record_completed_executions(set_id, worker_name, execution_count);
        }
        if let Some(batch) = accepted_batch {
            self.accept_batch(set_id, token, worker_name, batch);
        }
        self.add_executions(set_id, executions);
        let is_held =
            |this: &Self, seed| this.get_held_seeds(lease_id, worker_name).is_some_and(|seeds| seeds.contains(seed));
        for (seed, error) in errors {
            if is_held(self, seed) {
                self.record_attempt_error(set_id, token, seed, error);
            }
        }
        for (seed, is_hang) in executed_seeds {
            if !is_held(self, seed) {
                continue;
            }
            match self.describe_useless_execution(set_id, seed, is_hang) {
                Some(error) => self.add_failed_attempt(set_id, token, seed, error.into(), false),
                None => self.get_set_mut(set_id).release_seeds(token, &(seed..=seed).into(), now_ms),
            }
            self.revoke_needless_duplicates(set_id, seed);
        }
        (!rejected_seeds.is_empty()).then_some((lease_id, rejected_seeds))
    }

    /// Queues the open `seed` if its passes decide it. Its holders lack the last pass, so the fence would reject their
    /// verdicts, and the seed would wait for their executions.
    fn revoke_needless_duplicates(&mut self, set_id: ResultSetId, seed: u64) {
        let (now_ms, result_set) = (self.state.clock.now_ms, self.get_set_mut(set_id));
        let open_seed = &result_set.open_seeds[&seed];
        let are_all_passes = open_seed.executions.len() > 1 && !open_seed.executions.iter().any(Execution::is_failure);
        if are_all_passes && !result_set.needs_execution(seed, open_seed) {
            result_set.revoke_seed(seed, now_ms);
        }
    }

    /// Counting these as failed attempts bounds the executions of a seed that hangs in a different poll each time.
    fn describe_useless_execution(&self, set_id: ResultSetId, seed: u64, is_hang: bool) -> Option<&'static str> {
        let result_set = self.get_set(set_id);
        let open_seed = &result_set.open_seeds[&seed];
        let executions = &open_seed.executions;
        if executions.len() > MAX_EXECUTION_COUNT {
            Some("the executions of the seed have not decided it")
        } else if !is_hang || executions.len() < 2 || !result_set.needs_execution(seed, open_seed) {
            None
        } else if executions.iter().all(Execution::is_hang) {
            Some("a hang did not recur in the same poll")
        } else {
            Some("this execution exceeded the hang timeout, although another one completed")
        }
    }

    /// Splits `batch` into the verdicts that the lease can decide, and the executions of the others.
    fn apply_fence(&self, id: LeaseId, held_seeds: &SeedSet, batch: Batch) -> (Option<Batch>, Vec<(u64, Execution)>) {
        let (result_set, seeds) = (self.get_set(id.result_set_id), batch.list_seeds());
        let mut accepted_seeds = seeds.intersection(held_seeds);
        for seed in result_set.list_open_seeds(&accepted_seeds) {
            let open_seed = &result_set.open_seeds[&seed];
            if open_seed.changed_at_token >= id.fencing_token || open_seed.has_verdict() {
                accepted_seeds.remove(seed);
            }
        }
        if accepted_seeds == seeds {
            return ((!seeds.is_empty()).then_some(batch), Vec::new());
        }
        let decode_passes = if accepted_seeds.is_empty() {
            EncodedPasses::decode_without_statistics
        } else {
            EncodedPasses::decode_verdicts
        };
        // The seeds of undecodable passes run again.
        let verdicts = batch.decode_with(decode_passes).unwrap_or(batch.failures).into_iter();
        let (accepted, rejected): (Vec<_>, _) =
            verdicts.unique_by(|verdict| verdict.seed).partition(|verdict| accepted_seeds.contains(verdict.seed));
        let executions = rejected.into_iter().map(|verdict| (verdict.seed, Execution::from_rejected_verdict(verdict)));
        ((!accepted.is_empty()).then(|| Batch::new(accepted)), executions.collect())
    }

    fn accept_batch(&mut self, set_id: ResultSetId, token: u64, worker_name: &str, batch: Batch) {
        let (result_set, seeds) = (self.get_set_mut(set_id), batch.list_seeds());
        result_set.leases.get_mut(&token).expect("the lease is current").seeds.remove_set(&seeds);
        let failure_seconds: f64 = batch.failures.iter().map(|verdict| verdict.outcome.wall_seconds).sum();
        result_set.run_times.add_executions(seeds.count_seeds(), batch.pass_seconds.sum + failure_seconds);
        result_set.run_times.failure_count += batch.failures.len() as u64;
        result_set.run_times.passes.add_distribution(&batch.pass_seconds);
        let open_seeds = result_set.list_open_seeds(&seeds);
        let closed_seeds = Vec::from_iter(open_seeds.into_iter().map(|seed| (seed, result_set.close_seed(seed))));
        self.attribute_verdicts(set_id, worker_name, &batch, &closed_seeds);
        let executions = closed_seeds.into_iter().flat_map(|(_, open_seed)| open_seed.executions);
        self.effects.obsolete_executions.extend(executions.filter(|execution| {
            execution.bundle_key.is_some()
                && batch.failures.iter().all(|verdict| verdict.bundle_key != execution.bundle_key)
        }));
        self.count_verdicts(set_id, &batch, worker_name);
        self.effects.batches.push(AcceptedBatch { result_set_id: set_id, batch });
    }

    /// The worker has received every lease before `request`, so it has released what the request does not name.
    fn release_unheld_seeds(&mut self, request: &ExchangeRequest) {
        let (now_ms, name) = (self.state.clock.now_ms, &request.worker.name);
        if self.state.workers[name].leases.is_empty() {
            return;
        }
        let mut leases = self.list_worker_leases(&self.state.workers[name]);
        leases.retain(|&(set_id, token)| {
            let lease = &self.get_set(set_id).leases[&token];
            let is_same_lease = |held: &&HeldLease| (held.id.fencing_token, held.id.nonce) == (token, lease.nonce);
            let Some(held) = request.held_leases.iter().find(is_same_lease).filter(|_| !request.is_exiting) else {
                self.get_set_mut(set_id).end_lease(token, now_ms);
                return false;
            };
            let released_seeds = lease.seeds.difference(&held.seeds);
            if !released_seeds.is_empty() {
                self.get_set_mut(set_id).release_seeds(token, &released_seeds, now_ms);
            }
            let run_times = &self.get_set(set_id).run_times;
            if run_times.count == 0 && held.longest_run_time > run_times.lower_bound {
                self.get_set_mut(set_id).run_times.lower_bound = held.longest_run_time;
            }
            true
        });
        self.state.workers.get_mut(name).expect("the worker is registered").leases = leases;
    }
}
