//! The leases and results in a history, by result set and seed. Building it sorts them once, and a lookup is a binary search.

use crate::timeline::Timeline;
use crate::{
    AttemptError, Call, Campaign, Evidence, Exchange, ExchangeRequest, Execution, Lease, LeaseId, Name, Outcome, Page,
    Request, Response, SeedSet, Verdict,
};
use anyhow::{Result, ensure};
use itertools::Itertools;
use serde_json::Value;
use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

const MAX_LEASE_SEED_COUNT: usize = 1_000_000;

/// A worker's request, which the worker or the proxy can have sent several times.
pub(crate) struct Message<'a> {
    pub body: &'a ExchangeRequest,
    /// The index of its first copy.
    pub send_index: usize,
    /// The index of its first response, by which it was committed.
    pub commit_index: Option<usize>,
    /// Only the response to the copy that was committed names the rejected results. `None` if that one can be missing.
    revoked_seeds: Option<Vec<&'a (LeaseId, SeedSet)>>,
    copies: Vec<&'a Exchange>,
}

impl Message<'_> {
    /// Returns whether it can have got a lease that no response has, because that had expired before any was sent.
    pub fn can_have_unknown_lease(&self, timeline: &Timeline) -> bool {
        let send_time_ms = timeline.get_time_ms(self.send_index);
        self.commit_index.is_none()
            || (self.copies.iter().any(|call| call.response.is_none())
                && self.copies.iter().flat_map(|call| &call.response).all(|response| {
                    let min_interval_ms = response.body.lease_duration.as_millis() as u64 / 2;
                    response.body.leases.is_empty() && response.time_ms >= send_time_ms + min_interval_ms
                }))
    }
}

/// A lease in a response. The responses to the copies of a request can repeat it.
#[derive(Clone, Copy)]
pub(crate) struct Grant<'a> {
    pub lease: &'a Lease,
    pub request: &'a ExchangeRequest,
    pub send_index: usize,
    pub response_index: usize,
}

impl<'a> Grant<'a> {
    pub fn get_token(&self) -> u64 {
        self.lease.id.fencing_token
    }

    pub fn get_executions(&self, seed: u64) -> &'a [Execution] {
        self.lease.executions.get(&seed).map_or(&[], Vec::as_slice)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Content<'a> {
    Verdict(&'a Verdict),
    Execution(&'a Execution),
    Error(&'a AttemptError),
}

/// Whether the ledger found the lease of a result current.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Acceptance {
    Accepted,
    Rejected,
    Unknown,
    /// The result came with the upload of its bundle, which ends no lease.
    Upload,
}

/// What a worker sent about one seed.
pub(crate) struct SeedResult<'a> {
    pub seed: u64,
    pub lease_id: &'a LeaseId,
    pub sender: Name,
    pub content: Content<'a>,
    pub send_index: usize,
    pub commit_index: Option<usize>,
    pub acceptance: Acceptance,
}

impl<'a> SeedResult<'a> {
    pub fn get_verdict(&self) -> Option<&'a Verdict> {
        if let Content::Verdict(verdict) = self.content { Some(verdict) } else { None }
    }

    /// Returns its verdict, unless the ledger rejected that.
    pub fn get_possible_verdict(&self) -> Option<&'a Verdict> {
        self.get_verdict().filter(|_| self.can_be_accepted())
    }

    pub fn get_error(&self) -> Option<&'a AttemptError> {
        if let Content::Error(error) = self.content { Some(error) } else { None }
    }

    pub fn get_outcome(&self) -> Option<&'a Outcome> {
        match self.content {
            Content::Verdict(Verdict { outcome, .. }) | Content::Execution(Execution { outcome, .. }) => Some(outcome),
            Content::Error(_) => None,
        }
    }

    pub fn get_bundle_key(&self) -> Option<Name> {
        match self.content {
            Content::Verdict(Verdict { bundle_key, .. }) | Content::Execution(Execution { bundle_key, .. }) => {
                *bundle_key
            }
            Content::Error(_) => None,
        }
    }

    /// Returns the reason of an error that ends the seed without a verdict.
    pub fn get_abandonment_reason(&self) -> Option<&'static str> {
        match self.get_error()? {
            AttemptError::Failed(_) => None,
            AttemptError::UsageError(_) => Some("usage_error"),
            AttemptError::RunTimeout { .. } => Some("run_timeout"),
        }
    }

    pub fn can_be_accepted(&self) -> bool {
        matches!(self.acceptance, Acceptance::Accepted | Acceptance::Unknown)
    }

    /// Returns the index of the response that acknowledged its lease as current.
    pub fn get_acceptance_index(&self) -> Option<usize> {
        self.commit_index.filter(|_| self.acceptance == Acceptance::Accepted)
    }

    pub fn is_accepted_before(&self, index: usize) -> bool {
        self.acceptance == Acceptance::Accepted && self.is_committed_before(index)
    }

    pub fn is_committed_before(&self, index: usize) -> bool {
        self.commit_index.is_some_and(|commit_index| commit_index < index)
    }
}

/// The entries of one seed in one result set, in request order.
#[derive(Clone, Copy)]
pub(crate) struct SeedHistory<'a> {
    pub seed: u64,
    leased_seeds: &'a [(u64, Grant<'a>)],
    pub results: &'a [SeedResult<'a>],
}

impl<'a> SeedHistory<'a> {
    pub fn list_grants(self) -> impl Iterator<Item = &'a Grant<'a>> + Clone {
        self.leased_seeds.iter().map(|(_, grant)| grant)
    }

    /// Returns the copies of the lease of `result` that its sender can have received before.
    pub fn list_own_grants(self, result: &'a SeedResult) -> impl Iterator<Item = &'a Grant<'a>> + Clone {
        self.list_grants()
            .filter(|grant| grant.lease.id == *result.lease_id && grant.response_index < result.send_index)
    }

    /// Returns the earlier executions that the sender of `result` knew.
    pub fn list_leased_executions(self, result: &'a SeedResult) -> impl Iterator<Item = &'a Execution> + Clone {
        self.list_own_grants(result).flat_map(move |grant| grant.get_executions(self.seed))
    }
}

#[derive(Default)]
pub(crate) struct ResultSet<'a> {
    /// One copy of each lease, by fencing token.
    pub grants: Vec<Grant<'a>>,
    leased_seeds: Vec<(u64, Grant<'a>)>,
    results: Vec<SeedResult<'a>>,
}

/// Returns the part of `entries`, which are sorted by `get_seed`, that belongs to `seeds`.
fn select_seeds<T>(entries: &[T], seeds: RangeInclusive<u64>, get_seed: impl Fn(&T) -> u64) -> &[T] {
    let entries = &entries[entries.partition_point(|entry| get_seed(entry) < *seeds.start())..];
    // Most seeds have few entries, which a scan finds with fewer cache misses.
    let count = match seeds.start() == seeds.end() {
        true => entries.iter().take_while(|entry| get_seed(entry) == *seeds.end()).count(),
        false => entries.partition_point(|entry| get_seed(entry) <= *seeds.end()),
    };
    &entries[..count]
}

impl<'a> ResultSet<'a> {
    pub fn has_trials(&self) -> bool {
        self.grants.first().is_some_and(|grant| grant.lease.options.has_trials())
    }

    pub fn get_seed(&self, seed: u64) -> SeedHistory<'_> {
        let leased_seeds = select_seeds(&self.leased_seeds, seed..=seed, |entry| entry.0);
        SeedHistory { seed, leased_seeds, results: self.get_results(seed..=seed) }
    }

    /// Returns the seeds that have a lease or a result, in ascending order.
    pub fn list_seeds(&self) -> impl Iterator<Item = SeedHistory<'_>> {
        let seeds = self.leased_seeds.iter().map(|entry| entry.0).merge(self.results.iter().map(|result| result.seed));
        seeds.dedup().map(|seed| self.get_seed(seed))
    }

    pub fn get_results(&self, seeds: RangeInclusive<u64>) -> &[SeedResult<'a>] {
        select_seeds(&self.results, seeds, |result| result.seed)
    }

    pub fn get_all_results(&self) -> &[SeedResult<'a>] {
        &self.results
    }
}

/// The evidence, prepared for the checks.
pub(crate) struct Index<'a> {
    pub evidence: &'a Evidence,
    pub timeline: Timeline,
    /// In the order of their first copies.
    pub messages: Vec<Message<'a>>,
    pub result_sets: BTreeMap<i64, ResultSet<'a>>,
    /// By fencing token: the seeds that a response said its lease no longer has, with the index of that.
    pub revocations: HashMap<u64, Vec<(usize, &'a SeedSet)>>,
    /// By fencing token: the index of the last request whose result the lease was still current for.
    pub last_use_indexes: HashMap<u64, usize>,
    /// By campaign: its acknowledged submissions.
    submissions: HashMap<i64, Vec<(&'a Request, &'a Response)>>,
    /// By path, without the query.
    calls: HashMap<&'a str, Vec<&'a Call>>,
    pages: HashMap<&'a str, Vec<&'a Call<Value, Page>>>,
    empty_set: ResultSet<'a>,
}

impl<'a> Index<'a> {
    pub fn new(evidence: &'a Evidence) -> Result<Self> {
        let (history, (result_sets, revocations, last_use_indexes, empty_set)) =
            (&evidence.history, Default::default());
        let get_id = |(_, response): &(&Request, &Response)| response.body["submission"]["id"].as_i64().unwrap_or(0);
        let submissions = history.list_submissions().into_group_map_by(get_id);
        let (timeline, messages) = (Timeline::new(history), Vec::new());
        let calls = history.calls.iter().into_group_map_by(|call| call.get_path());
        let pages = history.pages.iter().into_group_map_by(|call| call.get_path());
        let mut index = Self {
            evidence,
            timeline,
            messages,
            result_sets,
            revocations,
            last_use_indexes,
            submissions,
            calls,
            pages,
            empty_set,
        };
        for message in group_copies(&history.exchanges) {
            index.add_grants(&message)?;
            index.add_results(&message);
            index.messages.push(message);
        }
        for call in &history.uploads {
            let Some(failure) = &call.request.body.1 else { continue };
            index.result_sets.entry(failure.lease_id.result_set_id).or_default().results.push(SeedResult {
                seed: failure.seed,
                lease_id: &failure.lease_id,
                sender: failure.execution.outcome.worker,
                content: Content::Execution(&failure.execution),
                send_index: call.request.index,
                commit_index: call.response.as_ref().map(|response| response.index),
                acceptance: Acceptance::Upload,
            });
        }
        for ResultSet { grants, leased_seeds, results } in index.result_sets.values_mut() {
            grants.sort_by_key(|grant| (grant.get_token(), grant.send_index, grant.response_index));
            grants.dedup_by_key(|grant| (grant.lease.id, grant.send_index));
            leased_seeds.sort_unstable_by_key(|(seed, grant)| (*seed, grant.send_index, grant.get_token()));
            results.sort_unstable_by_key(|result| (result.seed, result.send_index));
        }
        Ok(index)
    }

    fn add_grants(&mut self, &Message { body: request, send_index, ref copies, .. }: &Message<'a>) -> Result<()> {
        for response in copies.iter().flat_map(|call| &call.response) {
            for lease in &response.body.leases {
                let is_valid = lease.seeds.iter().nth(MAX_LEASE_SEED_COUNT).is_none();
                ensure!(is_valid, "response {} has a lease of over {MAX_LEASE_SEED_COUNT} seeds", response.index);
                let grant = Grant { lease, request, send_index, response_index: response.index };
                let result_set = self.result_sets.entry(lease.id.result_set_id).or_default();
                result_set.grants.push(grant);
                result_set.leased_seeds.extend(lease.seeds.iter().map(|seed| (seed, grant)));
            }
        }
        Ok(())
    }

    fn add_results(&mut self, message: &Message<'a>) {
        let &Message { body, send_index, commit_index, ref revoked_seeds, ref copies } = message;
        // A later response can be that to an obsolete copy, which revokes everything.
        for response in
            copies.iter().flat_map(|call| &call.response).filter(|response| Some(response.index) == commit_index)
        {
            for (id, seeds) in &response.body.revoked_seeds {
                self.revocations.entry(id.fencing_token).or_default().push((response.index, seeds));
            }
        }
        // A shutdown ends attempts, which counts against neither the worker nor the seed.
        let is_counted =
            |(_, error): &&(u64, AttemptError)| !(body.is_exiting && matches!(error, AttemptError::Failed(_)));
        for report in &body.reports {
            let (lease_id, sender) = (&report.lease_id, body.worker.name);
            let contents = (report.batch.0.iter().map(|verdict| (verdict.seed, Content::Verdict(verdict))))
                .chain(report.executions.iter().map(|(seed, execution)| (*seed, Content::Execution(execution))))
                .chain(report.errors.iter().filter(is_counted).map(|(seed, error)| (*seed, Content::Error(error))));
            let (results, mut is_used) =
                (&mut self.result_sets.entry(lease_id.result_set_id).or_default().results, false);
            for (seed, content) in contents {
                let acceptance = match revoked_seeds {
                    None => Acceptance::Unknown,
                    Some(list) if list.iter().any(|(id, seeds)| id == lease_id && seeds.contains(seed)) => {
                        Acceptance::Rejected
                    }
                    Some(_) => Acceptance::Accepted,
                };
                is_used |= acceptance == Acceptance::Accepted;
                results.push(SeedResult { seed, lease_id, sender, content, send_index, commit_index, acceptance });
            }
            self.last_use_indexes.extend(is_used.then_some((lease_id.fencing_token, send_index)));
        }
    }

    pub fn get_result_set(&self, id: i64) -> &ResultSet<'a> {
        self.result_sets.get(&id).unwrap_or(&self.empty_set)
    }

    /// Returns the calls of `path` in request order, apart from exchanges, uploads and pages.
    pub fn get_calls(&self, path: &str) -> &[&'a Call] {
        self.calls.get(path).map_or(&[], Vec::as_slice)
    }

    /// Returns the reads of the verdicts of campaign `id` in request order.
    pub fn get_pages(&self, id: i64) -> &[&'a Call<Value, Page>] {
        self.pages.get(&*format!("/api/campaigns/{id}/verdicts")).map_or(&[], Vec::as_slice)
    }

    /// Returns the requests to cancel the campaign, the list or the diagnosis `id`.
    pub fn get_cancellations(&self, id: i64) -> &[&'a Call] {
        self.get_calls(&format!("/api/campaigns/{id}/cancel"))
    }

    /// Returns the only seed of the canary of `campaign`.
    pub fn get_canary(&self, campaign: &Campaign) -> SeedHistory<'_> {
        self.get_result_set(-campaign.id).get_seed(0)
    }

    /// Returns the campaigns of the result set `id`.
    pub fn list_campaigns(&self, id: i64) -> impl Iterator<Item = &'a Campaign> + Clone + use<'a> {
        self.evidence.campaigns.iter().filter(move |campaign| campaign.result_set_id == id)
    }

    /// Returns the result sets with the spec of `campaign`. A failure in one is compared with the verdicts of all.
    pub fn list_spec_sets(&self, campaign: &Campaign) -> Vec<&ResultSet<'a>> {
        let campaigns = self.evidence.campaigns.iter().filter(|other| other.spec == campaign.spec);
        campaigns.map(|other| other.result_set_id).unique().map(|id| self.get_result_set(id)).collect()
    }

    /// Returns the acknowledged submissions of campaign `id`.
    pub fn get_submissions(&self, id: i64) -> &[(&'a Request, &'a Response)] {
        self.submissions.get(&id).map_or(&[], Vec::as_slice)
    }

    pub fn is_resubmitted(&self, id: i64) -> bool {
        !self.get_submissions(id).iter().map(|(request, _)| &request.idempotency_key).all_equal()
    }

    /// Returns the index of the first request for `campaign`, whether or not that got an answer.
    pub fn find_submission_index(&self, campaign: &Campaign) -> usize {
        self.get_submissions(campaign.id).first().map_or(0, |(request, _)| self.find_first_copy_index(request))
    }

    /// Returns the index of the first request with the idempotency key of `submission`.
    pub fn find_first_copy_index(&self, submission: &Request) -> usize {
        let mut requests = self.get_calls(&submission.target).iter().map(|call| &call.request);
        requests.find(|request| request.idempotency_key == submission.idempotency_key).unwrap_or(submission).index
    }

    pub fn has_reached_failure_limit(&self, campaign: &Campaign) -> bool {
        const MIN_VERDICT_COUNT_FOR_RATE: usize = 100_000;
        let failure_counts = campaign.verdicts.iter().scan(0, |count, verdict| {
            *count += usize::from(verdict.is_failure());
            Some(*count)
        });
        self.get_submissions(campaign.id).iter().any(|(request, _)| match request.body["max_failure_count"].as_u64() {
            Some(limit) => failure_counts.clone().any(|count| count as u64 >= limit),
            None => (1..)
                .zip(failure_counts.clone())
                .skip(MIN_VERDICT_COUNT_FOR_RATE - 1)
                .any(|(total, count)| count > total / 2),
        })
    }
}

fn group_copies(exchanges: &[Exchange]) -> Vec<Message<'_>> {
    let get_process = |call: &&Exchange| (call.request.body.worker.name, call.request.body.worker.session_id);
    let mut messages = Vec::new();
    for calls in exchanges.iter().into_group_map_by(get_process).into_values() {
        let groups = calls.into_iter().into_group_map_by(|call| call.request.body.sequence);
        // A request that arrives after a later one of its process is ignored.
        let mut next_send_index = usize::MAX;
        for (_, copies) in groups.into_iter().sorted_by_key(|(sequence, _)| std::cmp::Reverse(*sequence)) {
            let Request { index: send_index, ref body, .. } = copies[0].request;
            let responses = copies.iter().flat_map(|call| &call.response);
            let commit_index = responses.map(|response| response.index).min().filter(|index| *index < next_send_index);
            let early_copies = copies.iter().filter(|call| Some(call.request.index) < commit_index);
            let responses = early_copies.map(|call| Some(&call.response.as_ref()?.body)).collect::<Option<Vec<_>>>();
            let revoked_seeds = responses
                .filter(|responses| responses.iter().map(|response| response.is_name_taken).all_equal_value().is_ok())
                .map(|responses| responses.into_iter().flat_map(|response| &response.revoked_seeds).collect());
            messages.push(Message { body, send_index, commit_index, revoked_seeds, copies });
            next_send_index = next_send_index.min(send_index);
        }
    }
    messages.sort_by_key(|message| message.send_index);
    messages
}
