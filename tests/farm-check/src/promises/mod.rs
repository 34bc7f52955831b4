//! The promises, and the pure functions that check them.

mod clients;
mod diagnoses;
pub(crate) mod diagnosis_share;
mod distrust;
mod endings;
mod executions;
pub(crate) mod fairness;
mod fencing;
mod hangs;
mod isolation;
mod mismatches;
mod quarantine;
mod reads;
mod storage;
mod trials;
mod verdicts;

use crate::index::{Index, ResultSet, SeedHistory};
use crate::{Campaign, Evidence};

/// A statement of the farm's documentation. docs/farm-check.md has the full wording.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    /// Every execution and verdict has the result and the trace hash of the reference campaign, or else of the others.
    Determinism,
    /// Every campaign ends by a documented rule. A finished one has its canary's bundle, and for each seed a verdict, a
    /// run timeout or a usage error.
    Completeness,
    /// No seed has two verdicts, even in overlapping campaigns, and no two are acknowledged.
    Uniqueness,
    /// A verdict that was acknowledged to a worker is the final one.
    Durability,
    /// Every verdict is a result that a worker sent and the ledger did not reject, and every execution in a lease was sent.
    Provenance,
    /// A failure or a sampled pass is decided only after two executions.
    Verification,
    /// Fencing tokens increase, a seed of a lease is accepted once, from its holder, while it is current, and no
    /// verdict ignores an earlier execution.
    Fencing,
    /// One idempotency key has one receipt, and no seed runs for a campaign without a receipt.
    Idempotency,
    /// Every page of verdicts is the part of the final list that follows its cursor.
    Immutability,
    /// A read includes what was acknowledged before it, and nothing that was not yet sent.
    Freshness,
    /// Each client prints exactly the final verdicts in order, and the abandoned seeds.
    ClientOutput,
    /// A build is saved before its submission, and a bundle before the result that names it.
    SaveOrder,
    /// Every reported bundle and build downloads unchanged, and replays with the verdict's hash.
    Replay,
    /// A campaign disappears only after a request to prune it, and with failures only if that request includes them.
    Retention,
    /// A hang is reported only after its timeout, and never overrules a completed execution.
    Hang,
    /// A worker that fails on 10 consecutive seeds is quarantined, and so is a machine that is contradicted on them. None is
    /// quarantined without a cause.
    Quarantine,
    /// A core goes to the command with the fewest cores for its priority, and to its campaign with the fewest. New seeds
    /// start in ascending order.
    Fairness,
    /// Each client's exit code is the highest that the final states of its campaigns imply.
    ExitCode,
    /// A run timeout is reported only after its duration. Neither it nor a usage error is retried.
    RunTimeout,
    /// A seed without a verdict shows the failure that a worker saved for it, with a bundle that downloads.
    UnconfirmedFailure,
    /// A lease has the seeds, timeouts and sample of its campaign's request, and no request with other options joins an active campaign.
    Options,
    /// Two live processes never work under one name.
    WorkerName,
    /// A campaign reports a mismatch exactly if a worker sent an execution that differs from the verdict.
    Mismatch,
    /// A list of trials shares no result set, is not listed, and runs no trial again to compare it.
    Trial,
    /// Each cause of a campaign that asked for it gets one diagnosis. That ends, and keeps the findings that a worker
    /// sent, with their objects.
    Diagnosis,
    /// Beside an active campaign, all diagnoses get at most an eighth of the cores, and a worker plans at most one.
    DiagnosisShare,
}

/// Evidence against a promise.
#[derive(Clone, Debug)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The values that contradict it, with their indexes in the history.
    pub message: String,
}

#[derive(Default)]
struct Violations(Vec<Violation>);

impl Violations {
    fn check_promise(&mut self, promise: Promise, is_satisfied: bool, format_message: impl FnOnce() -> String) {
        self.0.extend((!is_satisfied).then(|| Violation { promise, message: format_message() }));
    }
}

/// Checks every promise. Its time grows with the size of the evidence, times a logarithm.
pub fn find_violations(evidence: &Evidence) -> anyhow::Result<Vec<Violation>> {
    let (index, mut violations) = (&Index::new(evidence)?, Violations::default());
    fencing::check_receipts(index, &mut violations);
    fencing::check_tokens(index, &mut violations);
    let reference = executions::index_reference(evidence);
    for (&id, result_set) in &index.result_sets {
        let checker = SeedChecker::new(index, id, &mut violations);
        let mut checker = SeedChecker { reference: checker.find_reference(&reference), ..checker };
        result_set.list_seeds().for_each(|history| checker.check_seed(history));
    }
    trials::check_lists(index, &mut violations)?;
    for campaign in &evidence.campaigns {
        executions::check_campaign(index, campaign, &reference, &mut violations);
        verdicts::check_campaign(index, campaign, &mut violations);
        endings::check_ending(index, campaign, &mut violations);
        isolation::check_options(index, campaign, &mut violations);
        mismatches::check_mismatches(index, campaign, &mut violations);
        quarantine::check_quarantines(index, campaign, &mut violations);
        reads::check_reads(index, campaign, &mut violations)?;
    }
    diagnoses::check_diagnoses(index, &mut violations);
    diagnosis_share::check_share(index, &mut violations);
    fairness::check_choices(index, &mut violations);
    isolation::check_worker_names(index, &mut violations);
    clients::check_clients(index, &mut violations);
    storage::check_objects(index, &mut violations);
    storage::check_removals(index, &mut violations);
    Ok(violations.0)
}

/// The checks of one seed's leases and results.
struct SeedChecker<'a> {
    index: &'a Index<'a>,
    result_set_id: i64,
    /// Those of the result set.
    campaigns: Vec<&'a Campaign>,
    distrust: distrust::Distrust<'a>,
    /// The result sets with the same spec, including this one.
    spec_sets: Vec<&'a ResultSet<'a>>,
    /// `None` for a canary or a nondeterministic test.
    reference: Option<&'a executions::SeedReference<'a>>,
    violations: &'a mut Violations,
}

impl<'a> SeedChecker<'a> {
    fn new(index: &'a Index<'a>, result_set_id: i64, violations: &'a mut Violations) -> Self {
        let campaigns = Vec::from_iter(index.list_campaigns(result_set_id));
        let distrust = distrust::Distrust::new(index, result_set_id);
        let own_set = || vec![index.get_result_set(result_set_id)];
        let spec_sets = campaigns.first().map_or_else(own_set, |campaign| index.list_spec_sets(campaign));
        Self { index, result_set_id, campaigns, distrust, spec_sets, reference: None, violations }
    }

    fn check_seed(&mut self, history: SeedHistory) {
        self.check_leased_executions(history);
        self.check_holder_count(history);
        self.check_verdict_count(history);
        for result in history.results {
            self.check_attribution(history, result);
            self.check_determinism(result);
            self.check_fence(history, result);
            self.check_hang(history, result);
            self.check_abandonment(history, result);
        }
    }

    fn check_promise(
        &mut self,
        promise: Promise,
        seed: u64,
        is_satisfied: bool,
        format_message: impl FnOnce() -> String,
    ) {
        let id = self.result_set_id;
        self.violations
            .check_promise(promise, is_satisfied, || format!("result set {id} seed {seed}: {}", format_message()));
    }
}
