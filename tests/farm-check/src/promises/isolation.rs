//! Clients and workers that must not affect each other.

use super::{Promise, Violations};
use crate::index::Index;
use crate::{Campaign, Lease};
use itertools::Itertools;
use serde_json::{Value, json};
use std::collections::HashMap;

/// Checks the leases of `campaign`, and each request that joined it or its result set while it had a lease.
pub(super) fn check_options(index: &Index, campaign: &Campaign, violations: &mut Violations) {
    let own_submissions = index.get_submissions(campaign.id);
    let grants = index.get_result_set(campaign.result_set_id).grants.iter();
    let grants = grants.filter(|grant| grant.lease.campaign_id == campaign.id).collect_vec();
    for other in index.list_campaigns(campaign.result_set_id) {
        let fields =
            &["hang_timeout", "run_timeout", "max_failure_count"][..if other.id == campaign.id { 3 } else { 2 }];
        for (request, response) in index.get_submissions(other.id) {
            let is_active = grants.iter().any(|grant| {
                grant.response_index < request.index
                    && index.last_use_indexes.get(&grant.get_token()) > Some(&response.index)
            });
            // The response to the request that activated the campaign can be lost, so its retry can be the first receipt.
            let mut earlier_requests =
                own_submissions.iter().map(|(own, _)| own).filter(|own| own.index < request.index).peekable();
            let is_equal = earlier_requests.peek().is_none()
                || earlier_requests.any(|own| fields.iter().all(|field| own.body[field] == request.body[field]));
            violations.check_promise(Promise::Options, is_equal || !is_active, || {
                format!("request {} joined the active campaign {} with other {fields:?}", request.index, campaign.id)
            });
        }
    }
    for Lease { id, options, seeds, .. } in grants.iter().map(|grant| grant.lease) {
        let has_options = |body: &Value| {
            let rate = options.verification_rate.map(|rate| rate.parts_per_million);
            (&body["hang_timeout"], &body["run_timeout"]) == (&json!(options.hang_timeout), &json!(options.run_timeout))
                && body["verification_rate"]["parts_per_million"].as_u64() <= rate
                && body["spec"]["build_id"] == *options.build_id
        };
        let has_seeds =
            seeds.0.iter().all(|(first, last)| campaign.seeds.contains(first) && campaign.seeds.contains(last));
        let is_requested = has_seeds && own_submissions.iter().any(|(request, _)| has_options(&request.body));
        violations.check_promise(Promise::Options, is_requested, || {
            format!("no request for campaign {} has the {seeds:?} and {options:?} of {id:?}", campaign.id)
        });
    }
}

pub(super) fn check_worker_names(index: &Index, violations: &mut Violations) {
    let exchanges = index.evidence.history.exchanges.iter();
    let exit_requests = exchanges.clone().map(|call| &call.request).filter(|request| request.body.is_exiting);
    let exit_indexes =
        exit_requests.map(|request| (request.body.worker.session_id, request.index)).into_grouping_map().min();
    let mut requests = exchanges.clone().map(|call| &call.request).peekable();
    let exchanges = exchanges.filter_map(|call| Some((&call.request, call.response.as_ref()?)));
    let exchanges = exchanges.filter(|(_, response)| !response.body.is_name_taken);
    // A request that can have followed a later one of its process, answered or not, is no heartbeat.
    let mut sequences = HashMap::new();
    let exchanges = exchanges.sorted_by_key(|(_, response)| response.index).filter(|(request, response)| {
        while let Some(sent) = requests.next_if(|sent| sent.index < response.index) {
            let sequence = sequences.entry(sent.body.worker.session_id).or_insert(0);
            *sequence = sent.body.sequence.max(*sequence);
        }
        sequences.get(&request.body.worker.session_id) == Some(&request.body.sequence)
    });
    let exchanges = exchanges.sorted_by_key(|(request, _)| request.index);
    for (worker, exchanges) in exchanges.into_group_map_by(|(request, _)| request.body.worker.name) {
        // A request is compared with the preceding one, and with the last that was answered before it was sent.
        let pairs = (1..exchanges.len()).flat_map(|later_index| {
            let (earlier_exchanges, later) = (&exchanges[..later_index], exchanges[later_index]);
            let answered_index = earlier_exchanges.iter().rposition(|(_, response)| response.index < later.0.index);
            let indices = [later_index - 1].into_iter().chain(answered_index).dedup();
            indices.map(move |earlier_index| (earlier_exchanges[earlier_index], later))
        });
        for ((earlier, earlier_response), (later, response)) in pairs {
            let session_ids = [earlier, later].map(|request| request.body.worker.session_id);
            // The stored heartbeat of an idle worker can be half a lease duration old.
            let min_interval_ms = response.body.lease_duration.as_millis() as u64 / 2;
            // The earlier request can be committed after the process of the later one has exited.
            let end_index = response.index.max(earlier_response.index);
            let is_valid = session_ids[0] == session_ids[1]
                || response.time_ms.max(earlier_response.time_ms)
                    >= index.timeline.get_time_ms(earlier.index) + min_interval_ms
                || session_ids.iter().any(|id| exit_indexes.get(id).is_some_and(|exit_index| *exit_index < end_index));
            violations.check_promise(Promise::WorkerName, is_valid, || {
                format!("two live processes had the name {worker} in requests {} and {}", earlier.index, later.index)
            });
        }
    }
}
