//! The assignment of seeds to cores: queued seeds first, then unissued ones in ascending order. Cores that are still
//! idle then get work that shortens a campaign's tail.

use super::result_set::{LeaseRecord, ResultSet};
use super::sharing::{Share, Shares};
use super::workers::RequestKind;
use super::{RecordedRequests, Scheduler};
use crate::seed_set::count_range;
use crate::{ExchangeRequest, ExchangeResponse, Lease, LeaseId, Requirement, ResultSetId, SeedSet};
use itertools::{Itertools, izip};
use std::time::Duration;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Each round of a search waits for the polls of the idle workers.
const MIN_TRIAL_POLL_INTERVAL: Duration = Duration::from_millis(40);
/// The time after a list of trials within which its search usually submits the next.
const TRIAL_PLANNING_TIME_MS: i64 = 2000;
/// Limits the polls of all idle workers together to 1,000 per second.
const POLL_INTERVAL_PER_WORKER: Duration = Duration::from_millis(1);
const MIN_BATCH_INTERVAL: Duration = Duration::from_secs(1);
/// Limits the batches that are sent before the end of their leases to 100 per second.
const BATCH_INTERVAL_PER_WORKER: Duration = Duration::from_millis(10);
/// Longer runs go only to a core that is idle.
const MAX_PREFETCHED_RUN_TIME: Duration = Duration::from_millis(500);
/// The limit on the queued seeds of a campaign that one core passes over.
const MAX_SKIPPED_SEED_COUNT: usize = 512;

/// The kinds of work, in the order in which a core gets them.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Work {
    Waiting,
    /// Queued seeds that have waited too long for a more suitable worker.
    Overdue,
    Duplicates,
}

impl Scheduler {
    /// Ends the leases of lost workers and the campaigns that are complete, and answers the requests.
    pub fn grant_leases(&mut self, recorded: RecordedRequests) -> Vec<ExchangeResponse> {
        let RecordedRequests { requests, kinds, mut responses } = recorded;
        self.expire_workers(&requests);
        self.abort_campaigns_without_workers();
        self.finish_campaigns();
        let mut shares = self.compute_shares();
        if shares.shares.iter().any(|share| self.get_set(share.set_id).options.has_trials()) {
            self.last_trial_time_ms = Some(self.state.clock.now_ms);
        }
        self.revoke_slow_duplicates(&shares);
        let mut new_requests = requests.iter().zip(&kinds).filter(|(_, kind)| **kind == RequestKind::New).collect_vec();
        for work in [Work::Waiting, Work::Overdue, Work::Duplicates] {
            new_requests.retain(|(request, _)| self.grant_work(request, &mut shares, work));
        }
        for (request, kind, response) in izip!(&requests, kinds, &mut responses) {
            self.complete_response(request, kind, response);
            self.set_intervals(response, shares.live_worker_count);
            response.has_active_campaign = shares.shares.iter().any(|share| is_in_scope(request, share));
        }
        responses
    }

    pub(super) fn set_intervals(&self, response: &mut ExchangeResponse, live_worker_count: u32) {
        response.lease_duration = self.policy.lease_duration;
        let expects_trials =
            self.last_trial_time_ms.is_some_and(|time_ms| self.state.clock.now_ms < time_ms + TRIAL_PLANNING_TIME_MS);
        let min_poll_interval = if expects_trials { MIN_TRIAL_POLL_INTERVAL } else { MIN_POLL_INTERVAL };
        response.poll_interval = min_poll_interval.max(POLL_INTERVAL_PER_WORKER * live_worker_count);
        response.batch_interval = MIN_BATCH_INTERVAL.max(BATCH_INTERVAL_PER_WORKER * live_worker_count);
    }

    /// If a duplicate is a straggler too, the seed is slow and not its worker. So it yields to seeds that wait.
    fn revoke_slow_duplicates(&mut self, Shares { shares, .. }: &Shares) {
        if !shares.iter().any(|share| share.has_waiting_seed) {
            return;
        }
        for (set_id, token) in
            shares.iter().flat_map(|share| share.slow_duplicates.iter().map(|token| (share.set_id, *token)))
        {
            let (now_ms, result_set) = (self.state.clock.now_ms, self.get_set(set_id));
            let seeds = result_set.leases[&token].seeds.iter();
            let seeds = SeedSet::from_iter(seeds.filter(|seed| result_set.open_seeds[seed].holders[0] != token));
            if !seeds.is_empty() {
                self.get_set_mut(set_id).release_seeds(token, &seeds, now_ms);
            }
        }
    }

    /// Returns the leases that the last request of `worker_name` got.
    fn list_new_leases(&self, request: &ExchangeRequest) -> impl Iterator<Item = (ResultSetId, u64, &LeaseRecord)> {
        let worker = self.state.workers.get(&request.worker.name).filter(|worker| worker.sequence == request.sequence);
        let leases = worker
            .into_iter()
            .flat_map(|worker| worker.leases.iter().filter(|(_, token)| *token > worker.request_token));
        leases.filter_map(|&(set_id, token)| Some((set_id, token, self.get_result_set(set_id)?.leases.get(&token)?)))
    }

    /// Returns whether the worker's remaining cores can get other work.
    fn grant_work(&mut self, request: &ExchangeRequest, shares: &mut Shares, work: Work) -> bool {
        let mut used_count: u32 = self.list_new_leases(request).map(|(.., lease)| lease.core_count).sum();
        let prefetch_count = if work == Work::Waiting { request.prefetch_core_count } else { 0 };
        let core_limit = request.idle_core_count.saturating_add(prefetch_count).min(request.worker.core_count);
        let has_work = |share: &Share| {
            let has_work =
                if work == Work::Duplicates { !share.duplicable_seeds.is_empty() } else { share.has_waiting_seed };
            has_work && is_in_scope(request, share)
        };
        let mut ranking = None;
        while used_count < core_limit && !request.is_exiting {
            let Some(index) = ranking.get_or_insert_with(|| shares.rank_shares(request, has_work).into_iter()).next()
            else {
                break;
            };
            let (share, result_set) = (&shares.shares[index], self.get_set(shares.shares[index].set_id));
            let core_count = result_set.options.shard_count.min(request.worker.core_count);
            if (request.worker.scope.is_none()
                && core_count < result_set.options.shard_count.min(shares.max_core_count)
                && core_count < self.find_min_core_count(share.set_id))
                || (core_count == 0 && self.holds_coreless_lease(request))
                || request.stalled_builds.contains(&result_set.options.build_id)
                || self.get_health_set(share.set_id).is_quarantined(&request.worker.name)
                || (work == Work::Waiting && !share.accepts_worker(result_set, request))
            {
                continue;
            }
            let size = shares.compute_lease_size(index, result_set, request);
            let is_short = result_set.run_times.compute_mean().is_some_and(|mean| mean <= MAX_PREFETCHED_RUN_TIME);
            let has_cores = used_count + core_count <= if is_short { core_limit } else { request.idle_core_count };
            let seed_sets = match work {
                Work::Duplicates if has_cores => {
                    vec![self.take_duplicable_seeds(request, &mut shares.shares[index], size)]
                }
                Work::Duplicates => Vec::new(),
                _ => self.select_waiting_seeds(request, share, size, work == Work::Overdue),
            };
            let seed_sets = Vec::from_iter(seed_sets.into_iter().filter(|seeds| !seeds.is_empty()));
            if seed_sets.is_empty() {
                continue;
            }
            // Other work would keep the worker from ever having enough idle cores for the campaign whose turn it is.
            if !has_cores {
                return false;
            }
            let (last_index, mut planned_count) = (seed_sets.len() - 1, 0);
            for (set_index, seeds) in seed_sets.into_iter().enumerate() {
                planned_count += seeds.count_seeds();
                let lease = LeaseRecord {
                    nonce: self.random.u32(..),
                    campaign_id: shares.shares[index].campaign_id,
                    worker: request.worker.name.clone(),
                    bounds: seeds.get_bounds().expect("the set is not empty"),
                    seeds,
                    granted_at_ms: self.state.clock.now_ms,
                    planned_count,
                    core_count: if set_index == last_index { core_count } else { 0 },
                    is_duplicate: work == Work::Duplicates,
                };
                shares.add_lease(index, &lease);
                self.insert_lease(request, &mut shares.shares[index], lease);
            }
            (used_count, ranking) = (used_count + core_count, None);
        }
        true
    }

    /// Returns up to `size` seeds: queued ones, and a range of unissued ones.
    fn select_waiting_seeds(
        &self,
        request: &ExchangeRequest,
        share: &Share,
        size: u64,
        is_overdue: bool,
    ) -> Vec<SeedSet> {
        let (result_set, worker) = (self.get_set(share.set_id), &self.state.workers[&request.worker.name]);
        let (mut queued_seeds, mut skipped_count) = (Vec::new(), 0);
        for (seed, retry_at_ms) in result_set.queue.range(share.seeds.clone()) {
            let open_seed = &result_set.open_seeds[seed];
            // One such seed per worker keeps a seed that kills workers from using up the attempts of others.
            let is_isolated = open_seed.get_attempts().has_repeated_failures() && request.worker.scope.is_none();
            if *retry_at_ms <= self.state.clock.now_ms
                && (!is_overdue || self.is_overdue(open_seed))
                && !(is_isolated && (!queued_seeds.is_empty() || self.holds_failing_seed(request)))
                && self.is_suitable(share.set_id, *seed, worker, is_overdue)
            {
                queued_seeds.push(*seed);
                if is_isolated || queued_seeds.len() as u64 == size {
                    return vec![queued_seeds.into_iter().collect()];
                }
            } else if skipped_count == MAX_SKIPPED_SEED_COUNT {
                break;
            } else {
                skipped_count += 1;
            }
        }
        let range = result_set.issued_seeds.list_gaps(&share.seeds).next().filter(|_| !is_overdue).map(|gap| {
            let lost_size = result_set.lost_ranges.get(gap.start()).copied().unwrap_or(u64::MAX);
            let size = (size - queued_seeds.len() as u64).min(lost_size).min(count_range(&gap));
            SeedSet::from(*gap.start()..=gap.start() + (size - 1))
        });
        vec![queued_seeds.into_iter().collect(), range.unwrap_or_default()]
    }

    /// Such a task still executes its build at times, so a worker gets only one.
    fn holds_coreless_lease(&self, request: &ExchangeRequest) -> bool {
        let leases = self.list_worker_leases(&self.state.workers[&request.worker.name]);
        leases.into_iter().any(|(set_id, _)| self.get_set(set_id).options.shard_count == 0)
    }

    fn holds_failing_seed(&self, request: &ExchangeRequest) -> bool {
        self.list_worker_leases(&self.state.workers[&request.worker.name]).into_iter().any(|(set_id, token)| {
            let result_set = self.get_set(set_id);
            let open_seeds = result_set.list_open_seeds(&result_set.leases[&token].seeds);
            open_seeds.iter().any(|seed| result_set.open_seeds[seed].get_attempts().has_repeated_failures())
        })
    }

    /// Opens and returns up to `size` seeds that other leases contain.
    fn take_duplicable_seeds(&mut self, request: &ExchangeRequest, share: &mut Share, size: u64) -> SeedSet {
        let (mut seeds, mut seed_count, mut skipped_count) = (SeedSet::default(), 0, 0);
        share.duplicable_seeds.retain(|&(seed, token)| {
            if seed_count == size || skipped_count == MAX_SKIPPED_SEED_COUNT {
                return true;
            }
            let result_set = self.get_set(share.set_id);
            if !result_set.leases[&token].seeds.contains(seed) {
                return false;
            }
            if !result_set.open_seeds.contains_key(&seed) {
                self.get_set_mut(share.set_id).open_leased_seed(seed, token);
            }
            let (result_set, worker) = (self.get_set(share.set_id), &self.state.workers[&request.worker.name]);
            let is_holder = |token| result_set.leases[token].worker == request.worker.name;
            let open_seed = &result_set.open_seeds[&seed];
            let is_second_execution = open_seed.holders.len() == 1
                && open_seed.executions.is_empty()
                && result_set.options.get_requirement(seed) == Requirement::ConfirmAll;
            let is_taken = (is_second_execution || !open_seed.holders.iter().any(is_holder))
                && self.is_suitable(share.set_id, seed, worker, false);
            if is_taken {
                seeds.insert(seed);
                seed_count += 1;
            } else {
                skipped_count += 1;
            }
            !is_taken
        });
        seeds
    }

    fn insert_lease(&mut self, request: &ExchangeRequest, share: &mut Share, lease: LeaseRecord) {
        let token = self.state.clock.last_fencing_token + 1;
        self.update_worker(request).leases.push((share.set_id, token));
        self.state.clock.last_fencing_token = token;
        let result_set = self.get_set_mut(share.set_id);
        for seed in result_set.list_open_seeds(&lease.seeds) {
            result_set.open_seeds.get_mut(&seed).expect("the seed is open").holders.push(token);
            result_set.queue.remove(&seed);
        }
        result_set.issued_seeds.insert_set(&lease.seeds);
        lease.seeds.list_ranges().for_each(|range| result_set.lost_ranges.remove(range));
        result_set.leases.insert(token, lease);
        share.update_waiting_seeds(result_set);
    }

    fn complete_response(&self, request: &ExchangeRequest, kind: RequestKind, response: &mut ExchangeResponse) {
        let is_current = matches!(kind, RequestKind::New | RequestKind::Repeated);
        for held in &request.held_leases {
            let seeds = self.get_held_seeds(held.id, &request.worker.name).filter(|_| is_current);
            let revoked_seeds = seeds.map_or_else(|| held.seeds.clone(), |seeds| held.seeds.difference(seeds));
            response.revoked_seeds.extend((!revoked_seeds.is_empty()).then_some((held.id, revoked_seeds)));
        }
        let leases = self.list_new_leases(request).filter(|(.., lease)| is_current && !lease.seeds.is_empty());
        response.leases = leases.map(|(id, token, lease)| self.get_set(id).describe_lease(id, token, lease)).collect();
        let lease_ids =
            request.held_leases.iter().map(|held| held.id).chain(response.leases.iter().map(|lease| lease.id));
        let set_ids = lease_ids.map(|id| id.result_set_id).sorted().dedup();
        let find_timeout = |id| Some((id, self.get_result_set(id)?.run_times.compute_default_timeout()));
        response.default_run_timeouts = set_ids.filter_map(find_timeout).collect();
    }
}

fn is_in_scope(request: &ExchangeRequest, share: &Share) -> bool {
    request.worker.scope.is_none_or(|id| id == share.campaign_id)
}

impl ResultSet {
    fn describe_lease(&self, result_set_id: ResultSetId, fencing_token: u64, lease: &LeaseRecord) -> Lease {
        let executions = self
            .list_open_seeds(&lease.seeds)
            .into_iter()
            .map(|seed| (seed, self.open_seeds[&seed].executions.clone()));
        let first_seeds = self.campaigns.values().map(|campaign| campaign.options.seeds.first());
        Lease {
            id: LeaseId {
                fencing_token,
                nonce: lease.nonce,
                result_set_id,
                spec_checksum: self.options.compute_spec_checksum(),
            },
            campaign_id: lease.campaign_id,
            options: self.options.clone(),
            seeds: lease.seeds.clone(),
            first_seeds: first_seeds.filter(|&seed| lease.seeds.contains(seed)).collect(),
            executions: executions.filter(|(_, executions)| !executions.is_empty()).collect(),
            is_duplicate: lease.is_duplicate,
            mean_run_time: self.run_times.compute_mean(),
        }
    }
}
