//! Edits of real evidence. Appended leases and results belong to the first campaign.

use relaysim_farm_check::*;
use serde_json::{Value, json};
use std::time::Duration;

pub const FAILING_SEED: u64 = 50;
pub const PASSING_SEED: u64 = 51;
/// No campaign has this seed, or a higher one.
pub const NEW_SEED: u64 = 1000;
pub const WORKER: &str = "appended";

#[derive(Clone)]
pub enum Content {
    Verdict(Verdict),
    Execution(Execution),
    Error(AttemptError),
}

pub fn create_error() -> Content {
    Content::Error(AttemptError::Failed("disk error".into()))
}

pub fn create_failure(kind: &str) -> Option<Box<Failure>> {
    Some(Failure { kind: kind.into(), ..Failure::default() }.into())
}

/// Returns a pass of `worker`.
pub fn create_execution(worker: &str) -> Execution {
    Execution { outcome: Outcome { worker: worker.into(), ..Outcome::default() }, ..Execution::default() }
}

pub fn create_verdict(Execution { outcome, .. }: Execution) -> Verdict {
    Verdict { outcome, ..Verdict::default() }
}

pub fn create_quarantine(machine: &str) -> Value {
    json!([{ "worker": machine, "last_error": "two executions of the seed differ: ..." }])
}

pub fn set_mismatch(verdict: &mut Verdict, compared_worker: &str) {
    verdict.outcome.summary.failure = create_failure("nondeterminism");
    verdict.compared_worker = Some(compared_worker.into());
}

pub fn get_failure(evidence: &mut Evidence) -> &mut Verdict {
    evidence.campaigns[0].verdicts.iter_mut().find(|verdict| verdict.seed == FAILING_SEED).unwrap()
}

pub fn list_reports(evidence: &mut Evidence) -> impl Iterator<Item = &mut Report> {
    evidence.history.exchanges.iter_mut().flat_map(|call| &mut call.request.body.reports)
}

pub fn list_leases(evidence: &mut Evidence) -> impl Iterator<Item = &mut Lease> {
    let responses = evidence.history.exchanges.iter_mut().flat_map(|call| &mut call.response);
    responses.flat_map(|response| &mut response.body.leases)
}

pub fn get_sent_failure(evidence: &mut Evidence) -> &mut Verdict {
    let verdict = get_failure(evidence).clone();
    list_reports(evidence).flat_map(|report| &mut report.batch.0).find(|sent| **sent == verdict).unwrap()
}

pub fn get_lines(evidence: &mut Evidence) -> &mut Vec<Line> {
    evidence.client_outputs.values_mut().next().unwrap()
}

pub fn get_line_verdict(line: &mut Line) -> &mut Verdict {
    let LineContent::Verdict(verdict) = &mut line.content else { panic!("seed {} has not run", line.seed) };
    verdict
}

pub fn get_status(evidence: &mut Evidence) -> &mut Value {
    let path = format!("/api/campaigns/{}", evidence.campaigns[0].id);
    let call = evidence.history.calls.iter_mut().find(|call| call.match_success("GET", &path).is_some());
    &mut call.unwrap().response.as_mut().unwrap().body
}

pub fn list_submissions(evidence: &mut Evidence) -> impl Iterator<Item = &mut Call> {
    evidence.history.calls.iter_mut().filter(|call| call.match_success("POST", "/api/campaigns").is_some())
}

pub fn abandon_failing_seed(evidence: &mut Evidence, reason: &str) {
    evidence.campaigns[0].verdicts.retain(|verdict| verdict.seed != FAILING_SEED);
    evidence.campaigns[0].status["abandoned_seeds"] = json!([{ "seed": FAILING_SEED, "reason": reason }]);
}

pub fn delay_uploads(evidence: &mut Evidence, path_prefix: &str) {
    let calls = evidence.history.uploads.iter_mut().filter(|call| call.request.target.starts_with(path_prefix));
    calls.flat_map(|call| &mut call.response).for_each(|response| response.index = usize::MAX);
}

/// Returns a call that follows all others by 100 s, which is too long for an unanswered one to matter.
fn create_call<RequestBody: Default, ResponseBody: Default>(
    Evidence { history, .. }: &Evidence,
    request_line: &str,
    (request_body, response_body): (RequestBody, ResponseBody),
) -> Call<RequestBody, ResponseBody> {
    let index = 2 * (history.exchanges.len() + history.pages.len() + history.uploads.len() + history.calls.len());
    let responses = history.exchanges.iter().flat_map(|call| &call.response);
    let real_responses = responses.filter(|response| response.body.lease_duration < LEASE_DURATION);
    let time_ms = real_responses.map(|response| response.time_ms).max().unwrap() + 100_000;
    let (method, target) = request_line.split_once(' ').map(|(method, path)| (method.into(), path.into())).unwrap();
    let idempotency_key = Some(index.to_string());
    Call {
        request: Request { index, method, target, idempotency_key, body: request_body, ..Request::default() },
        response: Some(Response { index: index + 1, request_index: index, time_ms, status: 200, body: response_body }),
    }
}

/// That of the appended exchanges, which exceeds the real one.
const LEASE_DURATION: Duration = Duration::from_secs(30);

pub fn append_call<'a>(evidence: &'a mut Evidence, request_line: &str, bodies: (Value, Value)) -> &'a mut Call {
    let call = create_call(evidence, request_line, bodies);
    evidence.history.calls.push_mut(call)
}

pub fn append_page(evidence: &mut Evidence, campaign_id: i64, page: Page) -> &mut Call<Value, Page> {
    let call = create_call(evidence, &format!("GET /api/campaigns/{campaign_id}/verdicts"), (Value::Null, page));
    evidence.history.pages.push_mut(call)
}

pub fn append_client_read(evidence: &mut Evidence, status: Value) {
    let request_line = format!("GET /api/campaigns/{}", evidence.campaigns[0].id);
    append_call(evidence, &request_line, (Value::Null, status)).request.client = Some("client-0".into());
}

pub fn append_exchange<'a>(evidence: &'a mut Evidence, worker: &str) -> &'a mut Exchange {
    let request = ExchangeRequest {
        worker: Worker { name: worker.into(), session_id: 0, core_count: 1 },
        sequence: evidence.history.exchanges.len() as u64,
        idle_core_count: 1,
        cached_builds: vec![evidence.campaigns[0].spec["build_id"].as_str().unwrap().into()],
        ..ExchangeRequest::default()
    };
    let response = ExchangeResponse { lease_duration: LEASE_DURATION, ..ExchangeResponse::default() };
    let call = create_call(evidence, "POST /api/exchange", (request, response));
    evidence.history.exchanges.push_mut(call)
}

/// Its token exceeds all earlier ones.
pub fn append_lease<'a>(evidence: &'a mut Evidence, worker: &str, seed: u64) -> &'a mut Lease {
    let campaign_id = evidence.campaigns[0].id;
    let fencing_token = list_leases(evidence).map(|lease| lease.id.fencing_token).max().unwrap() + 10;
    let Lease { id, options, .. } =
        list_leases(evidence).find(|lease| lease.campaign_id == campaign_id).unwrap().clone();
    let (id, seeds) = (LeaseId { fencing_token, ..id }, SeedSet(vec![(seed, seed)]));
    let response = append_exchange(evidence, worker).response.as_mut().unwrap();
    response.body.leases.push_mut(Lease { id, campaign_id, options, seeds, ..Lease::default() })
}

pub fn append_duplicate(evidence: &mut Evidence, worker: &str) -> LeaseId {
    let lease = append_lease(evidence, worker, NEW_SEED);
    lease.is_duplicate = true;
    lease.id
}

/// The ledger accepts it, unless the caller adds `seed` to the returned revocations.
pub fn append_result<'a>(
    evidence: &'a mut Evidence,
    worker: &str,
    (lease_id, seed): (LeaseId, u64),
    content: Content,
) -> &'a mut Vec<(LeaseId, SeedSet)> {
    let mut report = Report { lease_id, ..Report::default() };
    match content {
        Content::Verdict(verdict) => report.batch.0.push(Verdict { seed, ..verdict }),
        Content::Execution(execution) => report.executions.push((seed, execution)),
        Content::Error(error) => report.errors.push((seed, error)),
    }
    let call = append_exchange(evidence, worker);
    call.request.body.reports.push(report);
    &mut call.response.as_mut().unwrap().body.revoked_seeds
}

/// Leases `seed` to `worker`, and ends that lease with `content`.
pub fn append_attempt(evidence: &mut Evidence, worker: &str, seed: u64, content: Content) {
    let id = append_lease(evidence, worker, seed).id;
    append_result(evidence, worker, (id, seed), content);
}

/// Leases `seed_count` new seeds one at a time, and then ends each with `content`.
pub fn append_attempts(evidence: &mut Evidence, seed_count: u64, content: Content) {
    let tasks =
        Vec::from_iter((NEW_SEED..NEW_SEED + seed_count).map(|seed| (append_lease(evidence, WORKER, seed).id, seed)));
    tasks.into_iter().for_each(|task| _ = append_result(evidence, WORKER, task, content.clone()));
}

/// Appends a faulty worker's execution, and another worker's verdict with its outcome after `edit_verdict`.
pub fn append_rerun(evidence: &mut Evidence, edit_verdict: fn(&mut Verdict)) {
    evidence.faulty_workers.push("faulty".into());
    let (seed, execution) = (2 * NEW_SEED, create_execution("faulty"));
    append_attempt(evidence, "faulty", seed, Content::Execution(execution.clone()));
    let lease = append_lease(evidence, WORKER, seed);
    lease.executions.insert(seed, vec![execution.clone()]);
    let (id, mut verdict) = (lease.id, create_verdict(execution));
    edit_verdict(&mut verdict);
    append_result(evidence, WORKER, (id, seed), Content::Verdict(verdict));
}

/// Appends a pass of the failing seed, on a lease that has ended.
pub fn append_late_pass(evidence: &mut Evidence) {
    let (id, mut verdict) = (append_lease(evidence, WORKER, FAILING_SEED).id, get_failure(evidence).clone());
    verdict.outcome.summary.failure = None;
    append_result(evidence, WORKER, (id, FAILING_SEED), Content::Verdict(verdict))
        .push((id, SeedSet(vec![(0, u64::MAX)])));
}

pub fn show_conflict(evidence: &mut Evidence, seed: u64) {
    let conflicts = json!([{ "seed": seed, "bundle_key": get_failure(evidence).bundle_key.as_deref() }]);
    let result_set_id = evidence.campaigns[0].result_set_id;
    for campaign in evidence.campaigns.iter_mut().filter(|campaign| campaign.result_set_id == result_set_id) {
        campaign.status["verdict_conflicts"] = conflicts.clone();
    }
}

/// Appends a late pass after all clients have exited, and shows its mismatch.
pub fn append_conflict(evidence: &mut Evidence) {
    append_late_pass(evidence);
    show_conflict(evidence, FAILING_SEED);
}

/// Appends the acknowledged upload of a failure of a seed that has passed, without a result.
pub fn append_uploaded_failure(evidence: &mut Evidence) {
    let mut failures = evidence.history.uploads.iter().flat_map(|call| &call.request.body.1);
    let failure = failures.find(|failure| failure.seed == FAILING_SEED).unwrap().clone();
    let failure =
        UploadedFailure { lease_id: append_lease(evidence, WORKER, PASSING_SEED).id, seed: PASSING_SEED, ..failure };
    let call = create_call(evidence, "PUT /bundles/appended", ((Name::default(), Some(failure)), Value::Null));
    evidence.history.uploads.push(call);
}

/// Appends an unanswered upload, a repeated request, and a result that names the upload's bundle. With `is_leased`, the
/// second response to that request names the bundle too.
pub fn append_unanswered_upload(evidence: &mut Evidence, is_leased: bool) {
    let execution = Execution { bundle_key: Some("appended".into()), ..create_execution("other") };
    let mut lease = append_lease(evidence, WORKER, NEW_SEED).clone();
    let failure = UploadedFailure { lease_id: lease.id, seed: NEW_SEED, execution: execution.clone() };
    let call = create_call(evidence, "PUT /bundles/appended", ((Name::default(), Some(failure)), Value::Null));
    evidence.history.uploads.push(Call { response: None, ..call });
    lease.executions.extend(is_leased.then(|| (NEW_SEED, vec![execution.clone()])));
    let repeated = append_exchange(evidence, WORKER);
    repeated.request.body.sequence -= 1;
    repeated.response.as_mut().unwrap().body.leases.push(lease.clone());
    append_result(evidence, WORKER, (lease.id, NEW_SEED), Content::Execution(execution));
}

/// Lets `worker` fail on ten seeds, each of which has failed on another worker first.
pub fn append_retries(evidence: &mut Evidence, worker: &str) {
    for seed in NEW_SEED..NEW_SEED + 10 {
        for worker in [&format!("first-{seed}"), worker] {
            append_attempt(evidence, worker, seed, create_error());
        }
    }
}

/// Appends eleven comparisons of [`WORKER`], of which only that with `confirmation_index` is no mismatch. The two other
/// workers are two machines, or two processes of one.
pub fn append_comparisons(evidence: &mut Evidence, confirmation_index: u64, has_two_machines: bool) {
    for index in 0..11 {
        let other_worker = format!("other{}{}", if has_two_machines { '-' } else { '~' }, index % 2);
        let (seed, execution) = (NEW_SEED + index, create_execution(&other_worker));
        append_attempt(evidence, &other_worker, seed, Content::Execution(execution.clone()));
        let mut verdict = Verdict { compared_worker: Some(WORKER.into()), ..create_verdict(execution) };
        if index != confirmation_index {
            set_mismatch(&mut verdict, WORKER);
        }
        append_attempt(evidence, WORKER, seed, Content::Verdict(verdict));
    }
}

/// Like [`append_comparisons`], in a nondeterministic test that then quarantines the worker.
pub fn append_contradicted_worker(evidence: &mut Evidence, confirmation_index: u64, has_two_machines: bool) {
    append_comparisons(evidence, confirmation_index, has_two_machines);
    evidence.nondeterministic_test = evidence.campaigns[0].spec["test"].as_str().map(String::from);
    evidence.campaigns[0].status["quarantined_workers"] = create_quarantine(WORKER);
}

/// Appends a campaign in the command of the first one, and returns it.
pub fn append_campaign(evidence: &mut Evidence, priority: u32) -> &mut Campaign {
    let id = i64::MAX - evidence.campaigns.len() as i64;
    let bodies = (json!({ "priority": priority }), json!({ "submission": { "id": id } }));
    append_call(evidence, "POST /api/campaigns", bodies);
    let campaign = Campaign { id, result_set_id: id, ..evidence.campaigns[0].clone() };
    evidence.campaigns.push_mut(campaign)
}

/// Leases `seed` of the last campaign.
pub fn append_lease_of_last_campaign(evidence: &mut Evidence, seed: u64) -> LeaseId {
    let id = evidence.campaigns.last().unwrap().id;
    let lease = append_lease(evidence, "other", seed);
    (lease.campaign_id, lease.id.result_set_id) = (id, id);
    lease.id
}

/// Appends two campaigns. The second one has `priority`, and gets `lease_count` cores before the first gets any.
pub fn append_starved_campaign(evidence: &mut Evidence, is_one_command: bool, lease_count: u64, priority: u32) {
    append_exchange(evidence, WORKER);
    append_campaign(evidence, 1).status["command_id"] = (-1).into();
    append_campaign(evidence, priority).status["command_id"] = if is_one_command { -1 } else { -2 }.into();
    let last_index = evidence.campaigns.len() - 1;
    // The starved campaign has one core throughout.
    evidence.campaigns.swap(last_index - 1, last_index);
    let first_id = append_lease_of_last_campaign(evidence, 0);
    evidence.campaigns.swap(last_index - 1, last_index);
    let tasks = Vec::from_iter((0..lease_count).map(|seed| (append_lease_of_last_campaign(evidence, seed), seed)));
    tasks.into_iter().for_each(|task| _ = append_result(evidence, "other", task, create_error()));
    evidence.campaigns.swap(last_index - 1, last_index);
    append_lease_of_last_campaign(evidence, 1);
    for call in evidence.history.exchanges.iter_mut().filter(|call| *call.request.body.worker.name == *"other") {
        call.request.body.held_leases.push(HeldLease { id: first_id });
    }
}
