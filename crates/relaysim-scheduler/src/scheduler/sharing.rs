//! The division of the cores among campaigns, and the size of their leases.

use super::result_set::LeaseRecord;
use super::result_set::RunTimes;
use super::{ResultSet, Scheduler};
use crate::seed_set::{count_range, to_range};
use crate::{CampaignId, ExchangeRequest, Requirement, ResultSetId, get_machine_name};
use itertools::Itertools;
use relaysim_format::BuildId;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

/// The work of one core in a lease, apart from the start and the end of a campaign.
const MAX_LEASE_WORK: Duration = Duration::from_secs(10);
/// Towards the end of a campaign, leases shrink to this, or to `MIN_LEASE_WORK_PER_CORE` for each live core.
const MIN_LEASE_WORK: Duration = Duration::from_millis(50);
/// Limits the exchanges at the end of a campaign to 10,000 per second.
const MIN_LEASE_WORK_PER_CORE: Duration = Duration::from_micros(100);
const MAX_LEASE_SEED_COUNT: u64 = 10_000;
/// A worker downloads a build only for this multiple of the download's time in work.
const MIN_WORK_PER_DOWNLOAD: f64 = 2.0;
/// A lease that pays for a download has at most this multiple of the executions that have ended.
const MAX_EXTRAPOLATION_FACTOR: u64 = 16;
/// This many machines get a campaign's seeds even so, because verification and quarantines need several.
const MIN_MACHINE_COUNT: usize = 8;
/// A worker keeps the bundles of short sampled passes in memory, so a lease has at most about this many.
const MAX_SAMPLED_SEED_COUNT: u64 = 40;
/// A failure waits for its upload, and its second execution for a free core, so a lease has at most about this many.
const MAX_FAILED_SEED_COUNT: u64 = 8;
/// The run time that is assumed until an execution has taken longer.
const INITIAL_RUN_TIME: Duration = Duration::from_millis(10);
/// A straggler is older than this plus 1.5 times its expected duration.
const STRAGGLER_MARGIN_MS: i64 = 2000;
const MAX_HOLDER_COUNT: usize = 3;
/// The limit on the seeds of a campaign that one transaction considers for a duplicate lease.
const MAX_DUPLICABLE_SEED_COUNT: usize = 4096;

/// The command of the work that nobody waits for. Its leases are not preempted either, so while another
/// command is active it also leaves the idle cores to that one's second executions and duplicates.
pub const BACKGROUND_COMMAND_ID: u32 = 0;
/// It then gets the live cores divided by this, or one of several.
pub const BACKGROUND_DIVISOR: u32 = 8;

/// An active campaign during one grant.
pub(super) struct Share {
    pub set_id: ResultSetId,
    pub campaign_id: CampaignId,
    pub seeds: RangeInclusive<u64>,
    build_id: BuildId,
    command_index: usize,
    is_canary: bool,
    core_count: u64,
    /// Up to `MIN_MACHINE_COUNT` of the machines with its leases.
    machine_names: Vec<String>,
    /// Whether it had a queued or an unissued seed when that was last checked.
    pub has_waiting_seed: bool,
    /// Leased seeds that an idle core can run too, each with its newest lease.
    pub duplicable_seeds: Vec<(u64, u64)>,
    /// The duplicate leases that are stragglers themselves.
    pub slow_duplicates: Vec<u64>,
}

struct Command {
    priority: u32,
    is_background: bool,
    /// The lowest ID of its campaigns.
    first_id: i64,
    core_count: u64,
    /// Breaking ties at random serves every command even if there are fewer workers.
    tie_breaker: u32,
}

/// The active campaigns during one grant.
pub(super) struct Shares {
    pub shares: Vec<Share>,
    commands: Vec<Command>,
    pub live_worker_count: u32,
    live_core_count: u32,
    /// That of the largest live worker.
    pub max_core_count: u32,
}

impl Share {
    fn add_lease(&mut self, lease: &LeaseRecord) {
        self.core_count += u64::from(lease.core_count);
        if self.machine_names.len() < MIN_MACHINE_COUNT {
            let machine_name = get_machine_name(&lease.worker);
            self.machine_names
                .extend(self.machine_names.iter().all(|name| name != machine_name).then(|| machine_name.into()));
        }
    }

    pub fn update_waiting_seeds(&mut self, result_set: &ResultSet) {
        self.has_waiting_seed = result_set.issued_seeds.list_gaps(&self.seeds).next().is_some()
            || result_set.queue.range(self.seeds.clone()).next().is_some();
    }

    fn count_waiting_seeds(&self, result_set: &ResultSet) -> f64 {
        let unissued_count: f64 =
            result_set.issued_seeds.list_gaps(&self.seeds).map(|gap| count_range(&gap) as f64).sum();
        unissued_count + result_set.queue.len() as f64
    }

    /// Returns the number of cores that each have enough of the remaining work to pay for a download.
    fn count_useful_cores(&self, result_set: &ResultSet) -> f64 {
        let run_times = &result_set.run_times;
        let run_time = run_times.compute_mean().unwrap_or(run_times.lower_bound.max(INITIAL_RUN_TIME));
        let core_seconds =
            self.count_waiting_seeds(result_set) * run_time.as_secs_f64() * f64::from(result_set.options.shard_count);
        core_seconds / (MIN_WORK_PER_DOWNLOAD * result_set.options.download_time.as_secs_f64()).max(f64::MIN_POSITIVE)
    }

    /// Returns whether the sender of `request` has the build, or should download it.
    pub fn accepts_worker(&self, result_set: &ResultSet, request: &ExchangeRequest) -> bool {
        self.machine_names.len() < MIN_MACHINE_COUNT
            || request.cached_builds.contains(&result_set.options.build_id)
            || result_set.run_times.compute_mean().unwrap_or(result_set.run_times.lower_bound).as_secs_f64()
                >= MIN_WORK_PER_DOWNLOAD * result_set.options.download_time.as_secs_f64()
            || self.count_useful_cores(result_set) > self.core_count as f64
    }
}

impl Shares {
    /// Returns the indexes of the shares that satisfy `predicate`, in the order of their claims to the next core: in the
    /// command with the fewest cores for its priority, the campaign with the fewest. A build that `request` has breaks a tie of commands.
    pub fn rank_shares(&self, request: &ExchangeRequest, predicate: impl Fn(&Share) -> bool) -> Vec<usize> {
        let is_eligible = |share: &Share| predicate(share) && !self.has_reached_limit(share);
        let mut shares = Vec::from_iter(self.shares.iter().enumerate().filter(|(_, share)| is_eligible(share)));
        let mut needs_download = vec![true; self.commands.len()];
        for (_, share) in shares.iter().filter(|(_, share)| request.cached_builds.contains(&share.build_id)) {
            needs_download[share.command_index] = false;
        }
        shares.sort_by_cached_key(|(_, share)| {
            let command = &self.commands[share.command_index];
            let weighted_count = (command.core_count << 32) / u64::from(command.priority);
            (
                weighted_count,
                needs_download[share.command_index],
                !share.is_canary,
                command.tie_breaker,
                share.core_count,
            )
        });
        if let Some(oldest_index) = self.find_displaced_command() {
            let is_later = |(_, share): &(usize, &Share)| {
                self.commands[share.command_index].priority <= self.commands[oldest_index].priority
            };
            let start_index = shares.iter().position(is_later).unwrap_or(0);
            shares[start_index..].sort_by_key(|(_, share)| share.command_index != oldest_index);
        }
        shares.into_iter().map(|(index, _)| index).collect()
    }

    fn has_reached_limit(&self, share: &Share) -> bool {
        let command = &self.commands[share.command_index];
        let limit = (self.live_core_count / BACKGROUND_DIVISOR).max(u32::from(self.live_core_count > 1));
        command.is_background && self.commands.len() > 1 && command.core_count >= limit.into()
    }

    /// Returns the index of the oldest command, if that has fewer cores than the later ones without a higher priority
    /// together. It then precedes them all, so that no number of pull requests takes over half of the night's workers.
    fn find_displaced_command(&self) -> Option<usize> {
        let commands = self.commands.iter().enumerate().filter(|(_, command)| !command.is_background);
        let (oldest_index, oldest) = commands.clone().min_by_key(|(_, command)| command.first_id)?;
        let later_commands = commands
            .map(|(_, other)| other)
            .filter(|other| other.first_id != oldest.first_id && other.priority <= oldest.priority);
        (oldest.core_count < later_commands.map(|other| other.core_count).sum()).then_some(oldest_index)
    }

    pub fn add_lease(&mut self, index: usize, lease: &LeaseRecord) {
        self.shares[index].add_lease(lease);
        self.commands[self.shares[index].command_index].core_count += u64::from(lease.core_count);
    }

    /// Returns the number of seeds for one core of the sender of `request`.
    pub fn compute_lease_size(&self, index: usize, result_set: &ResultSet, request: &ExchangeRequest) -> u64 {
        let Some(mean_seconds) = result_set.run_times.compute_mean().map(|mean| mean.as_secs_f64()) else { return 1 };
        let (share, own_core_count) = (&self.shares[index], request.worker.core_count.max(1));
        let live_core_count = if request.worker.scope.is_some() { own_core_count } else { self.live_core_count };
        let core_count = share.count_useful_cores(result_set).min(live_core_count.into()).max(own_core_count.into());
        let core_count = core_count.max(share.core_count as f64) / f64::from(result_set.options.shard_count);
        // With half of an equal part, the leases end at nearly the same time.
        let part_size = share.count_waiting_seeds(result_set) / (2.0 * core_count.max(1.0));
        // A client reads trials in order, so a long lease would delay all later results.
        let part_size = if result_set.options.has_trials() { 0.0 } else { part_size };
        let min_work = MIN_LEASE_WORK.max(MIN_LEASE_WORK_PER_CORE * live_core_count);
        let size =
            part_size.max(min_work.as_secs_f64() / mean_seconds).min(MAX_LEASE_WORK.as_secs_f64() / mean_seconds);
        let verification_ppm = result_set.options.verification_rate.map_or(0, |rate| rate.parts_per_million);
        let max_size =
            (MAX_SAMPLED_SEED_COUNT * 1_000_000 / u64::from(verification_ppm.max(1))).min(MAX_LEASE_SEED_COUNT);
        let RunTimes { count, failure_count, .. } = result_set.run_times;
        let max_size = max_size.min(MAX_FAILED_SEED_COUNT * count / failure_count.max(1));
        // With other commands, the worker's next lease can need another build, so this one must pay for its download.
        let needs_download = self.commands.len() > 1 && !request.cached_builds.contains(&result_set.options.build_id);
        let download_work = result_set.options.download_time.mul_f64(MIN_WORK_PER_DOWNLOAD).min(MAX_LEASE_WORK);
        let min_size =
            if needs_download { download_work.as_secs_f64() / mean_seconds / f64::from(own_core_count) } else { 0.0 };
        // The mean of few executions is uncertain.
        (size as u64).min(count).max((min_size as u64).min(MAX_EXTRAPOLATION_FACTOR * count)).min(max_size).max(1)
    }
}

impl Scheduler {
    pub(super) fn compute_shares(&mut self) -> Shares {
        let (mut shares, mut commands, mut command_indexes) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (set_id, result_set) in self.state.result_sets.iter() {
            let first_index = shares.len();
            for (campaign_id, campaign) in result_set.list_active_campaigns() {
                let command_index = *command_indexes.entry(campaign.options.command_id).or_insert_with(|| {
                    let priority = campaign.options.priority.get();
                    commands.push(Command {
                        priority,
                        is_background: campaign.options.command_id == i64::from(BACKGROUND_COMMAND_ID),
                        first_id: i64::MAX,
                        core_count: 0,
                        tie_breaker: self.random.u32(..),
                    });
                    commands.len() - 1
                });
                commands[command_index].first_id = commands[command_index].first_id.min(campaign_id.0.abs());
                let mut share = Share {
                    set_id: *set_id,
                    campaign_id,
                    seeds: to_range(campaign.options.seeds),
                    build_id: result_set.options.build_id,
                    command_index,
                    is_canary: campaign.options.canary_of.is_some(),
                    core_count: 0,
                    machine_names: Vec::new(),
                    has_waiting_seed: false,
                    duplicable_seeds: Vec::new(),
                    slow_duplicates: Vec::new(),
                };
                share.update_waiting_seeds(result_set);
                shares.push(share);
            }
            let mean_ms = result_set.run_times.compute_mean().map(|mean| mean.as_secs_f64() * 1e3);
            for (token, lease) in result_set.leases.iter() {
                let own_shares = &mut shares[first_index..];
                let Some(share) = own_shares.iter_mut().find(|share| share.campaign_id == lease.campaign_id) else {
                    continue;
                };
                share.add_lease(lease);
                commands[share.command_index].core_count += u64::from(lease.core_count);
                // Without an execution that has ended, no lease is a straggler.
                let is_straggler = mean_ms.or(share.is_canary.then_some(0.0)).is_some_and(|mean_ms| {
                    let age_ms = self.state.clock.now_ms - lease.granted_at_ms - STRAGGLER_MARGIN_MS;
                    age_ms as f64 > 1.5 * mean_ms * lease.planned_count as f64
                });
                if is_straggler && lease.is_duplicate && !lease.seeds.is_empty() {
                    share.slow_duplicates.push(*token);
                }
                if is_straggler || lease.planned_count == 1 {
                    add_duplicable_seeds(share, result_set, (*token, lease), is_straggler);
                }
            }
        }
        self.random.shuffle(&mut shares);
        let mut shares = Shares { shares, commands, live_worker_count: 0, live_core_count: 0, max_core_count: 0 };
        let workers =
            self.state.workers.values().filter(|worker| self.is_live(worker) && worker.description.scope.is_none());
        let has_several_hosts = !workers.clone().map(|worker| worker.description.host_id).all_equal();
        for worker in workers {
            shares.live_worker_count += 1;
            shares.live_core_count = shares.live_core_count.saturating_add(worker.description.core_count);
            shares.max_core_count = shares.max_core_count.max(worker.description.core_count);
        }
        self.has_several_hosts = has_several_hosts;
        shares
    }
}

/// Adds the seeds of a straggler, and a sampled seed whose second execution has not started.
fn add_duplicable_seeds(
    share: &mut Share,
    result_set: &ResultSet,
    (token, lease): (u64, &LeaseRecord),
    is_straggler: bool,
) {
    let is_duplicable = |seed: &u64| {
        let is_sampled = || result_set.options.get_requirement(*seed) == Requirement::ConfirmAll;
        let Some(open_seed) = result_set.open_seeds.get(seed) else { return is_straggler || is_sampled() };
        let is_first_execution = open_seed.holders.len() == 1 && open_seed.executions.is_empty();
        open_seed.holders.last() == Some(&token)
            && open_seed.holders.len() < MAX_HOLDER_COUNT
            && !open_seed.get_attempts().has_repeated_failures()
            && (is_straggler || (is_first_execution && is_sampled()))
    };
    let available_count = MAX_DUPLICABLE_SEED_COUNT - share.duplicable_seeds.len();
    share
        .duplicable_seeds
        .extend(lease.seeds.iter().filter(is_duplicable).take(available_count).map(|seed| (seed, token)));
}
