//! The leases and results in the history's exchanges, by campaign and seed.

use crate::{Call, Campaign, Request, Response};
use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::Value;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Deserialize)]
struct LeaseId {
    submission_id: i64,
    seed: u64,
    fencing_token: i64,
}

/// A lease that a coordinator sent.
pub(crate) struct Grant<'a> {
    pub token: i64,
    pub worker: &'a Value,
    pub lease: &'a Value,
    pub request_index: usize,
    pub response_index: usize,
    /// The index of the last request that found the lease current, or else `request_index`.
    pub renewal_index: usize,
    pub duration: Duration,
}

/// A result that a worker sent.
pub(crate) struct Report<'a> {
    pub token: i64,
    pub worker: &'a Value,
    pub lease_id: &'a Value,
    pub result: &'a Value,
    pub request_index: usize,
    /// The index of the response that acknowledged it as current.
    pub acceptance_index: Option<usize>,
    /// The index of the successful response, whether or not its lease was current.
    pub response_index: Option<usize>,
    /// Whether the response named its lease as stale.
    pub is_rejected: bool,
    /// Whether it was in the last request of its worker's process.
    pub is_exiting: bool,
}

impl Report<'_> {
    /// Returns the outcome if the attempt completed an execution.
    pub fn get_outcome(&self) -> Option<&Value> {
        self.result.get("verdict").or(self.result.get("provisional")).map(|result| &result["outcome"])
    }

    /// Like [`Self::get_outcome`], but also for an attempt that failed after its execution.
    pub fn get_execution(&self) -> Option<&Value> {
        self.get_outcome().or_else(|| self.result.pointer("/unsaved/outcome"))
    }

    /// Returns whether the result ends the seed without a verdict.
    pub fn abandons_seed(&self) -> bool {
        ["run_timeout", "usage_error"].iter().any(|name| self.result.get(name).is_some())
    }

    pub fn is_accepted_before(&self, index: usize) -> bool {
        self.acceptance_index.is_some_and(|acceptance_index| acceptance_index < index)
    }
}

/// All lists are in request order.
#[derive(Default)]
pub(crate) struct SeedHistory<'a> {
    pub grants: Vec<Grant<'a>>,
    pub reports: Vec<Report<'a>>,
    /// The failures that uploads of bundles reported. They end no lease.
    pub uploads: Vec<Report<'a>>,
}

impl<'a> SeedHistory<'a> {
    /// Returns the reports and the uploads, except those whose lease also reported its execution without a bundle.
    pub fn list_executions(&self) -> impl Iterator<Item = &Report<'a>> {
        let is_unsaved =
            |token| self.reports.iter().any(|report| report.token == token && report.result["unsaved"].is_object());
        self.reports.iter().chain(self.uploads.iter().filter(move |upload| !is_unsaved(upload.token)))
    }

    /// Returns the grants that precede `request` and whose result was sent and accepted after `response`.
    pub fn list_held_grants(&self, request: &Request, response: &Response) -> impl Iterator<Item = &Grant<'a>> {
        self.grants.iter().filter(|grant| {
            let mut reports = self.reports.iter().filter(|report| report.acceptance_index.is_some());
            grant.response_index < request.index
                && reports.any(|report| report.token == grant.token && report.request_index > response.index)
        })
    }
}

pub(crate) type SeedHistories<'a> = BTreeMap<(i64, u64), SeedHistory<'a>>;

/// Returns the seeds of campaign `id` with their histories, in ascending order.
pub(crate) fn list_seed_histories<'a>(
    histories: &'a SeedHistories<'a>,
    id: i64,
) -> impl Iterator<Item = (u64, &'a SeedHistory<'a>)> {
    histories.range((id, 0)..=(id, u64::MAX)).map(|((_, seed), history)| (*seed, history))
}

/// Returns the histories of `seed` in all of `campaigns` that share the verdicts of `campaign`.
pub(crate) fn list_shared_histories<'a>(
    histories: &'a SeedHistories<'a>,
    campaigns: &[Campaign],
    campaign: &Campaign,
    seed: u64,
) -> Vec<&'a SeedHistory<'a>> {
    let sharing_campaigns = campaigns.iter().filter(|other| other.shared_id == campaign.shared_id);
    sharing_campaigns.filter_map(|other| histories.get(&(other.id, seed))).collect()
}

pub(crate) fn index_exchanges(calls: &[Call]) -> Result<SeedHistories<'_>> {
    let mut histories = SeedHistories::new();
    for call in calls.iter().filter(|call| call.request.target == "/api/exchange") {
        index_exchange(call, &mut histories)
            .with_context(|| format!("exchange {} is malformed", call.request.index))?;
    }
    for call in calls.iter().filter(|call| !call.request.uploaded_failure.is_null()) {
        index_upload(call, &mut histories).with_context(|| format!("upload {} is malformed", call.request.index))?;
    }
    Ok(histories)
}

fn index_upload<'a>(call: &'a Call, histories: &mut SeedHistories<'a>) -> Result<()> {
    let [lease_id, result] = ["lease_id", "result"].map(|field| &call.request.uploaded_failure[field]);
    let LeaseId { submission_id, seed, fencing_token: token } = LeaseId::deserialize(lease_id)?;
    histories.entry((submission_id, seed)).or_default().uploads.push(Report {
        token,
        worker: &result["provisional"]["outcome"]["worker"],
        lease_id,
        result,
        request_index: call.request.index,
        acceptance_index: None,
        response_index: call.match_success("PUT", &call.request.target).map(|(_, response)| response.index),
        is_rejected: false,
        is_exiting: false,
    });
    Ok(())
}

fn index_exchange<'a>(call: &'a Call, histories: &mut SeedHistories<'a>) -> Result<()> {
    let (worker, request_index) = (&call.request.body["worker"], call.request.index);
    let response = call.match_success("POST", "/api/exchange").map(|(_, response)| response);
    let mut stale_leases: &[Value] = &[];
    if let Some(response) = response {
        stale_leases = get_array(&response.body, "stale_leases")?;
        let held_ids = call.request.body["held_leases"].as_array().into_iter().flatten();
        let ended_ids = get_array(&call.request.body, "results")?.iter().map(|pair| &pair[0]);
        for id in held_ids.chain(ended_ids).filter(|id| !stale_leases.contains(id)) {
            let LeaseId { submission_id, seed, fencing_token } = LeaseId::deserialize(id)?;
            let grants = histories.get_mut(&(submission_id, seed)).into_iter().flat_map(|history| &mut history.grants);
            grants.filter(|grant| grant.token == fencing_token).for_each(|grant| grant.renewal_index = request_index);
        }
        let duration = parse_duration(&response.body["lease_duration"]).unwrap_or_default();
        for lease in get_array(&response.body, "leases")? {
            let LeaseId { submission_id, seed, fencing_token: token } = LeaseId::deserialize(&lease["id"])?;
            let grant = Grant {
                token,
                worker,
                lease,
                request_index,
                response_index: response.index,
                renewal_index: request_index,
                duration,
            };
            histories.entry((submission_id, seed)).or_default().grants.push(grant);
        }
    }
    for pair in get_array(&call.request.body, "results")? {
        let LeaseId { submission_id, seed, fencing_token: token } = LeaseId::deserialize(&pair[0])?;
        let is_rejected = stale_leases.contains(&pair[0]);
        let acceptance_index = response.filter(|_| !is_rejected).map(|response| response.index);
        let report = Report {
            token,
            worker,
            lease_id: &pair[0],
            result: &pair[1],
            request_index,
            acceptance_index,
            response_index: response.map(|response| response.index),
            is_rejected,
            is_exiting: call.request.body["is_exiting"] == true,
        };
        histories.entry((submission_id, seed)).or_default().reports.push(report);
    }
    Ok(())
}

pub(crate) fn parse_duration(value: &Value) -> Option<Duration> {
    Duration::deserialize(value).ok()
}

pub(crate) fn get_array<'a>(object: &'a Value, field: &str) -> Result<&'a [Value]> {
    Ok(object[field].as_array().with_context(|| format!("field {field} is not an array"))?)
}
