//! What survives every fault: the ledger, the store, and the history for the checker.

use crate::program::HANG_TIMEOUT;
use crate::scenario::{Submission, TrialList};
use crate::worker::DOWNLOAD_TIME;
use relaysim_campaign::protocol::ReportedFailure;
use relaysim_campaign::{CampaignSpec, EncodedTrial, TrialRequest};
use relaysim_farm_check::{Entry, Request, Response};
use relaysim_runner::Trial;
use relaysim_scheduler::*;
use serde::Serialize;
use serde_json::value::to_raw_value;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::{Duration, UNIX_EPOCH};

pub struct Database {
    pub ledger: MemoryLedger,
    pub specs: BTreeMap<ResultSetId, CampaignSpec>,
    trials: BTreeMap<ResultSetId, Vec<EncodedTrial>>,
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
        let (specs, trials, bundles, history, clock_offset_ms) = Default::default();
        Self { ledger: MemoryLedger::new(policy, 0), specs, trials, bundles, history, clock_offset_ms, has_planted_bug }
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

    pub fn submit_trials(&mut self, &TrialList { id, program, ref seeds, .. }: &TrialList) {
        let create_trial = |seed: &u64| {
            let trial = json!({ "seed": seed, "cutoff": Duration::from_secs(1) });
            serde_json::from_value::<Trial>(trial).expect("the other fields are optional")
        };
        let trials = Vec::from_iter(seeds.iter().map(create_trial));
        let request = TrialRequest::new(program.create_spec(false), &trials, HANG_TIMEOUT, NonZeroU32::MIN);
        let index = self.record_request("POST /api/trials", &request, Value::Null);
        let (campaign, set_id) = (request.to_campaign_request().expect("it has trials"), ResultSetId(id.0));
        let set_options = ResultSetOptions {
            spec_digest: campaign.spec.compute_digest(),
            build_id: campaign.spec.build_id,
            download_time: DOWNLOAD_TIME,
            verification_rate: None,
            hang_timeout: HANG_TIMEOUT,
            ..Default::default()
        };
        self.specs.insert(set_id, campaign.spec);
        self.trials.insert(set_id, request.trials);
        let options = CampaignOptions::new(id, campaign.seeds);
        self.ledger.start_campaign(self.get_ledger_time_ms(), (set_id, set_options), (id, options));
        self.record_response(index, &json!({ "submission": { "id": id, "campaign_id": set_id } }));
    }

    pub fn cancel_trials(&mut self, id: CampaignId) {
        let index = self.record_request(&format!("POST /api/campaigns/{}/cancel", id.0), &(), Value::Null);
        self.ledger.run_transaction(self.get_ledger_time_ms(), [], |scheduler| {
            scheduler.stop_campaign(ResultSetId(id.0), id, CampaignState::Cancelled, None);
        });
        self.record_response(index, &());
    }

    /// A ledger deletes the trials of a list that has stopped.
    pub fn read_trial(&self, spec_digest: &str, index: u64) -> Option<&EncodedTrial> {
        let is_active =
            |id| self.ledger.scheduler().get_result_set(id).is_some_and(|set| set.options().spec_digest == spec_digest);
        self.trials.iter().find(|(id, _)| is_active(**id))?.1.get(index as usize)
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
