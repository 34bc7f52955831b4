//! The choice of a campaign for a core.
//!
//! The history does not show when a lease expires, nor the leases of an unanswered request. So a lower bound on the
//! chosen command's cores is compared with an upper bound on those of each command that had unleased seeds. Within
//! one command, campaigns are compared.

use super::{Promise, Violations};
use crate::Campaign;
use crate::index::{Grant, Index, ResultSet};
use itertools::Itertools;
use std::collections::{HashMap, HashSet};

/// A campaign with leases on fewer machines accepts any worker.
const MIN_MACHINE_COUNT: usize = 8;
/// So does one whose mean run takes this multiple of a download.
const MIN_WORK_PER_DOWNLOAD: f64 = 2.0;

/// A lease, and another campaign that could have had its core.
#[derive(Debug)]
pub(crate) struct Choice {
    response_index: usize,
    /// Each pair has the value of the chosen campaign, and that of the other one.
    campaign_ids: [i64; 2],
    /// A lower and an upper bound.
    core_counts: [u64; 2],
    priorities: [u64; 2],
}

pub(super) fn check_choices(index: &Index, violations: &mut Violations) {
    let shares = list_shares(index);
    for share in &shares {
        share.segments.iter().for_each(|segment| check_seed_order(index, share, segment, violations));
    }
    visit_choices(index, &shares, |choice| {
        let Choice { response_index, campaign_ids: [chosen_id, other_id], core_counts, priorities } = choice;
        violations.check_promise(Promise::Fairness, core_counts[0] * priorities[1] <= core_counts[1] * priorities[0], || {
            format!(
                "response {response_index} prefers campaign {chosen_id} to campaign {other_id}. Their shares have at least \
                 and at most {core_counts:?} cores, and the priorities {priorities:?}"
            )
        });
    });
}

pub(crate) fn count_choices(index: &Index) -> usize {
    let mut count = 0;
    visit_choices(index, &list_shares(index), |_| count += 1);
    count
}

/// The intervals of history indexes in which leases had cores, as the sorted starts and ends of each core's.
pub(super) struct Intervals([Vec<usize>; 2]);

impl Intervals {
    /// A lease has one core for each shard, but no more than its worker has.
    pub fn new<'a>(leases: impl Iterator<Item = (&'a Grant<'a>, (usize, usize))>) -> Self {
        let intervals = leases.flat_map(|(grant, interval)| {
            std::iter::repeat_n(interval, grant.lease.options.shard_count.min(grant.request.worker.core_count) as usize)
        });
        let (starts, ends): (Vec<_>, Vec<_>) = intervals.unzip();
        Self([starts, ends].map(|indexes| indexes.into_iter().sorted().collect()))
    }

    /// Returns the number that start before `start_limit`, less the number that end before `end_limit`.
    pub fn count_open(&self, start_limit: usize, end_limit: usize) -> u64 {
        let Self([starts, ends]) = self;
        starts
            .partition_point(|index| *index < start_limit)
            .saturating_sub(ends.partition_point(|index| *index < end_limit)) as u64
    }
}

/// A maximal range of seeds that the same campaigns have. Whichever of them gets a core takes its lowest unissued seed.
struct Segment<'a> {
    /// The index of the first request for any of those campaigns.
    start_index: usize,
    /// By seed, the leases that were the first of a seed.
    new_seeds: Vec<(u64, &'a Grant<'a>)>,
}

/// The cores of one campaign over time.
struct Share<'a> {
    campaign: &'a Campaign,
    submission_index: usize,
    receipt_index: usize,
    priority: u64,
    /// Empty if it was submitted twice.
    segments: Vec<Segment<'a>>,
    /// The number of machines with any of its leases.
    machine_count: usize,
    /// The index from which each known run of its result set pays for a download.
    long_run_index: Option<usize>,
    /// The times in which a lease certainly counted for a core.
    certain_leases: Intervals,
    /// The times in which a lease can have counted.
    possible_leases: Intervals,
    /// The same for its canary, and for the rechecks of its command if it is the first of that.
    possible_other_leases: Intervals,
}

/// Returns, by fencing token, the index of the response by which a holder had returned its lease.
pub(crate) fn find_lease_ends(index: &Index) -> HashMap<u64, usize> {
    let grants = index.result_sets.values().flat_map(|result_set| &result_set.grants);
    let mut grants_by_request = grants.into_group_map_by(|grant| grant.send_index);
    let (mut end_indexes, mut held_grants) = (HashMap::new(), HashMap::<_, Vec<&Grant>>::new());
    for message in &index.messages {
        let grants = held_grants.entry((message.body.worker.name, message.body.worker.session_id)).or_default();
        if let Some(commit_index) = message.commit_index {
            let held_tokens =
                HashSet::<_>::from_iter(message.body.held_leases.iter().map(|held| held.id.fencing_token));
            let is_returned = |grant: &mut &Grant| {
                grant.response_index < message.send_index && !held_tokens.contains(&grant.get_token())
            };
            end_indexes.extend(grants.extract_if(.., is_returned).map(|grant| (grant.get_token(), commit_index)));
        }
        grants.extend(grants_by_request.remove(&message.send_index).unwrap_or_default());
    }
    end_indexes
}

fn list_segments<'a>(index: &'a Index, campaign: &Campaign) -> Vec<Segment<'a>> {
    let (result_set, siblings) =
        (index.get_result_set(campaign.result_set_id), index.list_campaigns(campaign.result_set_id).collect_vec());
    let bounds = siblings.iter().flat_map(|other| [Some(*other.seeds.start()), other.seeds.end().checked_add(1)]);
    let bounds = bounds.flatten().sorted().collect_vec();
    let histories = result_set.list_seeds().filter(|history| campaign.seeds.contains(&history.seed));
    let first_grants = histories
        .filter_map(|history| Some((history.seed, history.list_grants().min_by_key(|grant| grant.get_token())?)));
    let chunks = first_grants.chunk_by(|(seed, _)| bounds.partition_point(|bound| bound <= seed));
    let segments = chunks.into_iter().map(|(_, chunk)| {
        let new_seeds = chunk.dedup_by(|first, second| first.1.get_token() == second.1.get_token()).collect_vec();
        let owners = siblings.iter().filter(|other| other.seeds.contains(&new_seeds[0].0));
        Segment { start_index: owners.map(|other| index.find_submission_index(other)).min().unwrap_or(0), new_seeds }
    });
    segments.collect()
}

fn find_long_run_index(result_set: &ResultSet) -> Option<usize> {
    let download_time = result_set.grants.iter().map(|grant| grant.lease.options.download_time).max()?;
    let results = result_set.get_all_results().iter().filter_map(|result| Some((result, result.get_outcome()?)));
    let min_seconds = MIN_WORK_PER_DOWNLOAD * download_time.as_secs_f64();
    results.clone().all(|(_, outcome)| outcome.wall_seconds > min_seconds).then_some(())?;
    results.filter_map(|(result, _)| result.get_acceptance_index()).min()
}

fn get_widest_interval<'a>(end_indexes: &HashMap<u64, usize>, grant: &'a Grant) -> (&'a Grant<'a>, (usize, usize)) {
    (grant, (grant.send_index, end_indexes.get(&grant.get_token()).copied().unwrap_or(usize::MAX)))
}

fn list_shares<'a>(index: &'a Index) -> Vec<Share<'a>> {
    let end_indexes = find_lease_ends(index);
    let get_widest_interval = |grant| get_widest_interval(&end_indexes, grant);
    let create_share = |campaign: &'a Campaign| {
        let (result_set, (request, response)) =
            (index.get_result_set(campaign.result_set_id), index.get_submissions(campaign.id).first()?);
        let grants = result_set.grants.iter().filter(|grant| grant.lease.campaign_id == campaign.id);
        // A core can get two leases at once, and only the last one counts for it.
        let last_grants = grants.clone().rev().unique_by(|grant| grant.send_index);
        let is_in_command = |other: &&Campaign| other.status["command_id"] == campaign.status["command_id"];
        let is_first = index.evidence.campaigns.iter().find(is_in_command)?.id == campaign.id;
        let rechecks = index.evidence.trial_lists.iter().filter(|list| is_first && is_in_command(list));
        let other_sets = rechecks.map(|list| list.result_set_id).chain([-campaign.id]);
        Some(Share {
            campaign,
            submission_index: index.find_submission_index(campaign),
            receipt_index: response.index,
            priority: request.body["priority"].as_u64().unwrap_or(1),
            segments: if index.is_resubmitted(campaign.id) { Vec::new() } else { list_segments(index, campaign) },
            machine_count: grants.clone().map(|grant| grant.request.worker.name.get_machine()).unique().count(),
            long_run_index: find_long_run_index(result_set),
            certain_leases: Intervals::new(last_grants.filter_map(|grant| {
                Some((grant, (grant.response_index, *index.last_use_indexes.get(&grant.get_token())?)))
            })),
            possible_leases: Intervals::new(grants.map(get_widest_interval)),
            possible_other_leases: Intervals::new(
                other_sets.flat_map(|id| &index.get_result_set(id).grants).map(get_widest_interval),
            ),
        })
    };
    index.evidence.campaigns.iter().filter_map(create_share).collect()
}

/// Checks that a seed's first lease precedes that of each higher seed, unless an unanswered exchange can have had it.
fn check_seed_order(index: &Index, share: &Share, segment: &Segment, violations: &mut Violations) {
    for (&(seed, grant), &(higher_seed, higher_grant)) in segment.new_seeds.iter().tuple_windows() {
        let is_valid = grant.get_token() < higher_grant.get_token()
            || index.timeline.count_unknown_cores(segment.start_index, higher_grant.response_index) > 0;
        violations.check_promise(Promise::Fairness, is_valid, || {
            format!("campaign {} leased seed {higher_seed} before seed {seed}", share.campaign.id)
        });
    }
}

impl Share<'_> {
    /// Returns whether the campaign was certainly active, with an unleased seed in `segment`, throughout the exchange of `grant`.
    fn has_unleased_seed(&self, index: &Index, Segment { start_index, new_seeds }: &Segment, grant: &Grant) -> bool {
        let offset = new_seeds.partition_point(|(_, new)| new.send_index < grant.response_index);
        let Some((_, next)) = new_seeds.get(offset).filter(|(_, next)| {
            next.send_index > grant.response_index
                && (next.lease.campaign_id == self.campaign.id || self.campaign.status["state"] == "finished")
        }) else {
            return false;
        };
        let previous_index = new_seeds[..offset].last().map_or(*start_index, |(_, previous)| previous.send_index);
        let [start_ms, end_ms] = [previous_index, next.response_index].map(|entry| index.timeline.get_time_ms(entry));
        // An unknown lease of that seed must have expired since. A stored heartbeat can be a quarter of a lease duration
        // old, and a step of the ledger's clock can use up half of one.
        self.receipt_index < grant.send_index
            && (end_ms < start_ms + index.timeline.lease_duration_ms / 4
                || index.timeline.count_unknown_cores(previous_index, grant.response_index) == 0)
    }

    /// Returns whether the worker of `grant` has the build, or certainly should download it.
    fn accepts_worker(&self, index: &Index, grant: &Grant) -> bool {
        let Some(options) = self.segments.first().map(|segment| &segment.new_seeds[0].1.lease.options) else {
            return false;
        };
        let worker = grant.request.worker.name;
        let lease_count = self.possible_leases.count_open(grant.response_index, grant.send_index);
        let max_machine_count = lease_count.min(self.machine_count as u64)
            + index.timeline.count_unknown_cores(self.submission_index, grant.response_index);
        options.shard_count <= 1
            && (grant.request.cached_builds.contains(&options.build_id)
                || max_machine_count < MIN_MACHINE_COUNT as u64
                || self.long_run_index.is_some_and(|long_run_index| long_run_index < grant.send_index))
            && !grant.request.stalled_builds.contains(&options.build_id)
            && self.campaign.list_quarantined_names().all(|name| ![&worker, worker.get_machine()].contains(&name))
    }
}

/// The cores of all lists of trials over time, apart from those of diagnoses.
struct TrialCores {
    possible_leases: Intervals,
    /// For each submitted list, the indexes between which it can have been active.
    active_intervals: Vec<(usize, usize)>,
}

impl TrialCores {
    fn new(index: &Index) -> Self {
        let history = &index.evidence.history;
        let inactive_pages = history.pages.iter().filter_map(|call| {
            let response = call.response.as_ref().filter(|response| response.body.progress["state"] != "active")?;
            Some((call.get_path().strip_suffix("/verdicts")?, response.index))
        });
        let cancellations = (history.calls.iter())
            .filter_map(|call| Some((call.get_path().strip_suffix("/cancel")?, call.response.as_ref()?.index)));
        let stop_indexes = inactive_pages.chain(cancellations).into_grouping_map().min();
        let find_stop = |id: i64| stop_indexes.get(&*format!("/api/campaigns/{id}")).copied().unwrap_or(usize::MAX);
        let (end_indexes, result_sets) = (find_lease_ends(index), index.result_sets.values());
        let background_ids = index.evidence.trial_lists.iter().filter(|list| list.is_background()).map(|list| list.id);
        let background_ids = HashSet::<_>::from_iter(background_ids);
        let grants = result_sets.filter(|set| set.has_trials()).flat_map(|set| &set.grants);
        let leases = grants.filter(|grant| !background_ids.contains(&grant.lease.campaign_id)).map(|grant| {
            let (_, (start, end)) = get_widest_interval(&end_indexes, grant);
            (grant, (start, end.min(find_stop(grant.lease.campaign_id))))
        });
        let active_intervals = history.list_trial_submissions().filter_map(|(request, response)| {
            let id = response.body["submission"]["id"].as_i64().filter(|id| !background_ids.contains(id))?;
            Some((index.find_first_copy_index(request), find_stop(id)))
        });
        Self { possible_leases: Intervals::new(leases), active_intervals: active_intervals.collect() }
    }

    /// Returns an upper bound for the time of the exchange of `grant`.
    fn count_max_cores(&self, index: &Index, &Grant { send_index, response_index, .. }: &Grant) -> u64 {
        let lists = self.active_intervals.iter().filter(|(start, end)| *start < response_index && *end > send_index);
        let start_index = lists.map(|(start, _)| *start).min();
        self.possible_leases.count_open(response_index, send_index)
            + start_index.map_or(0, |start_index| index.timeline.count_unknown_cores(start_index, response_index))
    }
}

fn visit_choices(index: &Index, shares: &[Share], mut visit_choice: impl FnMut(Choice)) {
    let commands = shares.iter().into_group_map_by(|share| share.campaign.status["command_id"].as_i64());
    let get_command = |share: &Share| &commands[&share.campaign.status["command_id"].as_i64()];
    // A repeated command takes over the campaigns of the earlier one.
    let is_stable = |share: &&Share| get_command(share).iter().all(|member| !index.is_resubmitted(member.campaign.id));
    let stable_shares = shares.iter().filter(is_stable).collect_vec();
    let grants = index.result_sets.values().flat_map(|result_set| &result_set.grants);
    let trial_cores = TrialCores::new(index);
    for grant in grants.sorted_by_key(|grant| grant.get_token()).unique_by(|grant| grant.send_index) {
        let Some(chosen) = stable_shares.iter().find(|share| share.campaign.id == grant.lease.campaign_id) else {
            continue;
        };
        let (send_index, response_index) = (grant.send_index, grant.response_index);
        for other in stable_shares.iter().filter(|other| other.campaign.id != chosen.campaign.id) {
            let has_unleased_seed = other.segments.iter().any(|segment| other.has_unleased_seed(index, segment, grant));
            if !has_unleased_seed || !other.accepts_worker(index, grant) {
                continue;
            }
            let is_one_command = chosen.campaign.status["command_id"] == other.campaign.status["command_id"];
            let [chosen_members, other_members] = [chosen, other]
                .map(|share| if is_one_command { std::slice::from_ref(share) } else { get_command(share) });
            let count_max_cores = |share: &&Share| {
                let other_count = share.possible_other_leases.count_open(response_index, send_index);
                share.possible_leases.count_open(response_index, send_index)
                    + if is_one_command { 0 } else { other_count }
            };
            let chosen_count =
                chosen_members.iter().map(|share| share.certain_leases.count_open(send_index, response_index)).sum();
            // The oldest command precedes the later ones without a higher priority until it has their cores together.
            if !is_one_command && chosen_members.iter().any(|share| share.campaign.id < other.campaign.id) {
                let later_commands = commands.values().filter(|members| {
                    members[0].campaign.status["command_id"] != chosen.campaign.status["command_id"]
                        && members
                            .iter()
                            .any(|share| chosen_members.iter().any(|own| own.campaign.id < share.campaign.id))
                        && members.iter().any(|share| share.priority <= chosen.priority || !is_stable(share))
                });
                let counts = Vec::from_iter(later_commands.map(|members| {
                    let start_index = members.iter().map(|share| share.submission_index).min().unwrap_or(0);
                    let unknown_count =
                        index.timeline.count_unknown_cores(start_index.min(response_index), response_index);
                    members.iter().map(count_max_cores).sum::<u64>() + unknown_count
                }));
                // Each list of trials is a command too.
                let trial_count = trial_cores.count_max_cores(index, grant);
                if chosen_count < counts.iter().sum::<u64>() + trial_count {
                    continue;
                }
            }
            let start_index = other_members.iter().map(|share| share.submission_index).min().unwrap_or(0);
            visit_choice(Choice {
                response_index,
                campaign_ids: [chosen.campaign.id, other.campaign.id],
                core_counts: [
                    chosen_count,
                    other_members.iter().map(count_max_cores).sum::<u64>()
                        + index.timeline.count_unknown_cores(start_index, response_index),
                ],
                priorities: [chosen.priority, other.priority],
            });
        }
    }
}
