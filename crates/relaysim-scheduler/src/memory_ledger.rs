//! The model of a ledger: the scheduler's transaction, over tables in memory.

use crate::seed_set::to_range;
use crate::{
    AcceptedBatch, Campaign, CampaignId, CampaignOptions, CampaignStatus, ExchangeRequest, ExchangeResponse,
    LeasePolicy, ResultSet, ResultSetId, ResultSetOptions, Scheduler, SeedSet, VerdictMismatch, VerdictQuery,
    decode_record, encode_record,
};
use relaysim_format::Verdict;
use std::borrow::Cow;
use std::collections::BTreeMap;

/// A ledger whose transactions all commit, for tests and simulations.
pub struct MemoryLedger {
    scheduler: Scheduler,
    policy: LeasePolicy,
    /// A snapshot, and the changes since.
    log: Vec<Vec<u8>>,
    log_bytes: usize,
    inactive_result_sets: BTreeMap<ResultSetId, Vec<u8>>,
    /// The batches, in commit order.
    pub batches: Vec<AcceptedBatch>,
    /// By result set and seed.
    pub mismatches: BTreeMap<(ResultSetId, u64), VerdictMismatch>,
    /// The keys of the bundles that the caller can delete.
    pub obsolete_bundle_keys: Vec<String>,
    /// The number of transactions that changed anything.
    pub write_count: u64,
}

impl MemoryLedger {
    /// Creates an empty ledger.
    pub fn new(policy: LeasePolicy, random_seed: u64) -> Self {
        let (log, log_bytes, inactive_result_sets, batches, mismatches, obsolete_bundle_keys, write_count) =
            Default::default();
        let scheduler = Scheduler::new(policy, random_seed);
        Self {
            scheduler,
            policy,
            log,
            log_bytes,
            inactive_result_sets,
            batches,
            mismatches,
            obsolete_bundle_keys,
            write_count,
        }
    }

    /// The scheduler after the last transaction.
    pub fn scheduler(&self) -> &Scheduler {
        &self.scheduler
    }

    /// Replaces the scheduler with one that has read the log, as a restarted or another coordinator does.
    ///
    /// # Panics
    ///
    /// If the log lacks a change.
    pub fn restart_coordinator(&mut self, random_seed: u64) {
        let mut scheduler = Scheduler::new(self.policy, random_seed);
        self.log.iter().for_each(|changes| scheduler.apply_changes(changes).expect("the log is intact"));
        assert!(
            scheduler.has_equal_state(&self.scheduler),
            "the log gives {scheduler:#?}, expected {:#?}",
            self.scheduler
        );
        self.scheduler = scheduler;
    }

    /// Commits `operation` at `now_ms`. It can use the active result sets, and those of `set_ids`.
    pub fn run_transaction<T>(
        &mut self,
        now_ms: i64,
        set_ids: impl IntoIterator<Item = ResultSetId>,
        operation: impl FnOnce(&mut Scheduler) -> T,
    ) -> T {
        self.begin_transaction(now_ms, set_ids);
        let result = operation(&mut self.scheduler);
        self.commit_transaction();
        result
    }

    /// Serves `requests` in one transaction.
    pub fn exchange_leases(&mut self, now_ms: i64, requests: Vec<ExchangeRequest>) -> Vec<ExchangeResponse> {
        let reports = requests.iter().flat_map(|request| &request.reports);
        self.begin_transaction(now_ms, reports.map(|report| report.lease_id.result_set_id));
        let requests = self.scheduler.record_requests(requests);
        self.apply_effects();
        let responses = self.scheduler.grant_leases(requests);
        self.commit_transaction();
        responses
    }

    /// Starts or resumes the campaign `id`. It creates the result set `set_id` if that does not exist.
    pub fn start_campaign(
        &mut self,
        now_ms: i64,
        (set_id, set_options): (ResultSetId, ResultSetOptions),
        (id, options): (CampaignId, CampaignOptions),
    ) {
        let mut campaign = Campaign::new(options);
        let seeds = to_range(campaign.options.seeds);
        for verdict in self.list_verdicts(set_id).into_iter().filter(|verdict| seeds.contains(&verdict.seed)) {
            match &verdict.outcome.failure {
                Some(failure) => campaign.add_failure(failure),
                None => campaign.passed_count += 1,
            }
        }
        self.run_transaction(now_ms, [set_id], |scheduler| {
            if scheduler.get_result_set(set_id).is_none() {
                scheduler.insert_result_set(set_id, ResultSet::new(set_options.clone(), SeedSet::default()));
            }
            scheduler.start_campaign(set_id, set_options, id, campaign);
        });
    }

    /// Returns an active or inactive result set.
    pub fn read_result_set(&self, set_id: ResultSetId) -> Option<Cow<'_, ResultSet>> {
        let decode_set = || Some(decode_record(self.inactive_result_sets.get(&set_id)?).expect("the record is intact"));
        self.scheduler.get_result_set(set_id).map(Cow::Borrowed).or_else(|| decode_set().map(Cow::Owned))
    }

    /// Returns a campaign and its status.
    pub fn read_campaign(&self, set_id: ResultSetId, id: CampaignId) -> Option<(Campaign, CampaignStatus)> {
        let result_set = self.read_result_set(set_id)?;
        let (_, campaign) = result_set.list_campaigns().find(|(other_id, _)| *other_id == id)?;
        Some((campaign.clone(), self.scheduler.compute_status(&result_set, id)))
    }

    /// Returns the verdicts of a result set, in commit order.
    pub fn list_verdicts(&self, set_id: ResultSetId) -> Vec<Verdict> {
        self.find_verdicts(set_id, |_| true)
    }

    fn find_verdicts(&self, set_id: ResultSetId, predicate: impl Fn(&crate::Batch) -> bool) -> Vec<Verdict> {
        let batches =
            self.batches.iter().filter(|accepted| accepted.result_set_id == set_id && predicate(&accepted.batch));
        batches.flat_map(|accepted| accepted.batch.decode_verdicts().expect("the batch is intact")).collect()
    }

    fn begin_transaction(&mut self, now_ms: i64, set_ids: impl IntoIterator<Item = ResultSetId>) {
        self.scheduler.set_time(now_ms);
        for set_id in set_ids {
            if let Some(bytes) = self.inactive_result_sets.remove(&set_id) {
                self.scheduler.insert_result_set(set_id, decode_record(&bytes).expect("the record is intact"));
            }
        }
    }

    fn apply_effects(&mut self) {
        loop {
            let effects = self.scheduler.take_effects();
            self.batches.extend(effects.batches);
            self.obsolete_bundle_keys
                .extend(effects.obsolete_executions.into_iter().filter_map(|execution| execution.bundle_key));
            for (set_id, mismatch) in effects.mismatches {
                let key = (set_id, mismatch.seed);
                if self.mismatches.get(&key).is_none_or(|first| first.bundle_key.is_none()) {
                    self.mismatches.insert(key, mismatch);
                }
            }
            if effects.queries.is_empty() {
                return;
            }
            for query in effects.queries {
                let verdicts = match &query {
                    VerdictQuery::Seeds(set_id, seeds) => {
                        self.find_verdicts(*set_id, |batch| !batch.list_seeds().intersection(seeds).is_empty())
                    }
                    VerdictQuery::UnverifiedPasses(set_id, name) => {
                        self.find_verdicts(*set_id, |batch| batch.unverified_machines.contains(name))
                    }
                };
                self.scheduler.compare_verdicts(&query, verdicts);
            }
        }
    }

    fn commit_transaction(&mut self) {
        self.apply_effects();
        for (set_id, result_set) in self.scheduler.take_inactive_result_sets() {
            self.inactive_result_sets.insert(set_id, encode_record(&result_set));
        }
        let Some(changes) = self.scheduler.take_changes() else { return };
        (self.write_count, self.log_bytes) = (self.write_count + 1, self.log_bytes + changes.len());
        self.log.push(changes);
        if self.log_bytes > crate::MAX_LOG_GROWTH_FACTOR * self.log[0].len() {
            (self.log, self.log_bytes) = (vec![self.scheduler.take_snapshot()], 0);
        }
    }
}
