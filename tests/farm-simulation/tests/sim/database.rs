//! What survives every fault: the ledger, the store, and the history for the checker.

use crate::program::HANG_TIMEOUT;
use crate::scenario::Submission;
use crate::worker::DOWNLOAD_TIME;
use relaysim_campaign::CampaignSpec;
use relaysim_campaign::protocol::ReportedFailure;
use relaysim_farm_check::{Entry, Request, Response};
use relaysim_scheduler::*;
use serde::Serialize;
use serde_json::value::to_raw_value;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

pub struct Database {
    pub ledger: MemoryLedger,
    pub specs: BTreeMap<ResultSetId, CampaignSpec>,
    pub bundles: BTreeMap<String, Vec<u8>>,
    pub history: Vec<Entry>,
    /// The error of the ledger's clock.
    pub clock_offset_ms: i64,
    has_planted_bug: bool,
}

fn get_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().expect("the clock is not stepped").as_millis() as u64
}

impl Database {
    pub fn new(policy: LeasePolicy, has_planted_bug: bool) -> Self {
        let (specs, bundles, history, clock_offset_ms) = Default::default();
        Self { ledger: MemoryLedger::new(policy, 0), specs, bundles, history, clock_offset_ms, has_planted_bug }
    }

    fn get_ledger_time_ms(&self) -> i64 {
        get_time_ms() as i64 + self.clock_offset_ms
    }

    pub fn has_active_campaign(&self) -> bool {
        !self.ledger.scheduler().find_active_campaigns(|_, _| true).is_empty()
    }

    /// Returns the index of the entry.
    pub fn record_request(&mut self, request_line: &str, body: &impl Serialize, uploaded_failure: Value) -> usize {
        let (index, (method, target)) = (self.history.len(), request_line.split_once(' ').expect("it has a path"));
        self.history.push(Entry::Request(Request {
            index,
            method: method.into(),
            target: target.into(),
            client: None,
            idempotency_key: Some(index.to_string()),
            uploaded_failure,
            body: to_raw_value(body).expect("it is valid JSON"),
        }));
        index
    }

    pub fn record_response(&mut self, request_index: usize, body: &impl Serialize) {
        let (index, body) = (self.history.len(), to_raw_value(body).expect("it is valid JSON"));
        self.history.push(Entry::Response(Response {
            index,
            request_index,
            time_ms: get_time_ms(),
            status: 200,
            body,
        }));
    }

    /// Starts the campaign and its canary, and records the calls of a client.
    pub fn submit_campaign(&mut self, submission: &Submission) {
        let &Submission { id, result_set_id, program, seeds, priority, max_failure_count, .. } = submission;
        let (spec, canary_id) = (program.create_spec(false), CampaignId(-id.0));
        let verification_rate = format!("{}%", submission.verification_percent).parse().ok();
        let index = self.record_request(&format!("PUT /api/builds/{}", spec.build_id), &"", Value::Null);
        self.record_response(index, &());
        let body = json!({
            "spec": spec,
            "verification_rate": verification_rate,
            "hang_timeout": HANG_TIMEOUT,
            "priority": priority,
            "max_failure_count": max_failure_count,
        });
        let index = self.record_request("POST /api/campaigns", &body, Value::Null);
        let options = CampaignOptions { priority, max_failure_count, ..CampaignOptions::new(id, seeds) };
        let canary_options = CampaignOptions {
            priority,
            canary_of: Some((result_set_id, id)),
            ..CampaignOptions::new(id, "0".parse().expect("it is a seed"))
        };
        for (set_id, spec, campaign) in [
            (result_set_id, spec, (id, options)),
            (ResultSetId(canary_id.0), program.create_spec(true), (canary_id, canary_options)),
        ] {
            let set_options = ResultSetOptions {
                spec_digest: spec.compute_digest(),
                build_id: spec.build_id,
                download_time: DOWNLOAD_TIME,
                // The spec has one shard, because the comparison with one shard needs a real build.
                shard_count: if set_id == result_set_id { submission.shard_count } else { 1 },
                verification_rate,
                hang_timeout: HANG_TIMEOUT,
                run_timeout: None,
            };
            self.specs.insert(set_id, spec);
            self.ledger.start_campaign(self.get_ledger_time_ms(), (set_id, set_options), campaign);
            // The verdicts of an overlapping campaign can reach its limit on failures at once.
            if self.ledger.scheduler().get_result_set(set_id).is_none_or(|set| {
                set.list_campaigns().any(|(other_id, other)| other_id == id && other.state != CampaignState::Active)
            }) {
                break;
            }
        }
        self.record_response(index, &json!({ "submission": { "id": id, "campaign_id": result_set_id } }));
    }

    pub fn exchange_leases(&mut self, requests: Vec<ExchangeRequest>) -> Vec<ExchangeResponse> {
        let copies = self.has_planted_bug.then(|| requests.clone());
        let mut responses = self.ledger.exchange_leases(self.get_ledger_time_ms(), requests);
        for (request, response) in copies.into_iter().flatten().zip(&mut responses) {
            self.bypass_fence(request, response);
        }
        self.delete_obsolete_bundles();
        responses
    }

    /// The planted bug: a batch of an expired lease is accepted if none of its seeds has a verdict yet.
    fn bypass_fence(&mut self, request: ExchangeRequest, response: &mut ExchangeResponse) {
        for Report { lease_id, batch, .. } in request.reports {
            let (Some(batch), result_set_id) = (batch, lease_id.result_set_id) else { continue };
            let (seeds, verdicts) = (batch.list_seeds(), self.ledger.list_verdicts(result_set_id));
            if verdicts.iter().all(|verdict| !seeds.contains(verdict.seed)) {
                response.revoked_seeds.retain(|(id, _)| *id != lease_id);
                self.ledger.batches.push(AcceptedBatch { result_set_id, batch });
            }
        }
    }

    pub fn record_failure(
        &mut self,
        ReportedFailure { task_id: TaskId { lease_id, seed }, execution }: ReportedFailure,
    ) {
        let record_execution = |scheduler: &mut Scheduler| scheduler.record_execution(lease_id, seed, execution);
        self.ledger.run_transaction(self.get_ledger_time_ms(), [lease_id.result_set_id], record_execution);
        self.delete_obsolete_bundles();
    }

    fn delete_obsolete_bundles(&mut self) {
        for key in std::mem::take(&mut self.ledger.obsolete_bundle_keys) {
            let is_named = self.ledger.mismatches.values().any(|mismatch| mismatch.bundle_key.as_ref() == Some(&key));
            if key.starts_with("provisional/") && !is_named {
                self.bundles.remove(&key);
            }
        }
    }
}
