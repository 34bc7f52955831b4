//! The promises, and the pure functions that check them.

mod clients;
mod endings;
mod executions;
pub(crate) mod fairness;
mod fencing;
pub(crate) mod hangs;
mod isolation;
mod mismatches;
mod quarantine;
mod reads;
mod storage;
mod verdicts;

use crate::Evidence;
use crate::leases::index_exchanges;
use crate::timeline::Timeline;

/// A statement of the farm's documentation. docs/farm-check.md has the full wording.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    /// Every execution and verdict has the result and the trace hash of the reference campaign.
    Determinism,
    /// Every campaign ends by a documented rule. A finished one has its canary's bundle, and for each seed a verdict, a
    /// run timeout or a usage error.
    Completeness,
    /// No seed has two verdicts, even in overlapping campaigns, and no campaign acknowledges two.
    Uniqueness,
    /// A verdict that was acknowledged to a worker is the final one, unless an overlapping campaign was first.
    Durability,
    /// Every verdict is a result that a worker sent and the ledger did not reject.
    Provenance,
    /// A failure or a sampled pass is decided only after two executions.
    Verification,
    /// Fencing tokens increase, and a lease is accepted once, from its holder, while it is current.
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
    /// A worker is quarantined if it fails or is contradicted on 10 consecutive seeds, and never without a cause.
    Quarantine,
    /// An idle core goes to the command with the fewest leases, and to its campaign with the fewest.
    Fairness,
    /// Each client's exit code is the highest that the final states of its campaigns imply.
    ExitCode,
    /// A run timeout is reported only after its duration. Neither it nor a usage error is retried.
    RunTimeout,
    /// A seed without a verdict shows the failure that a worker saved for it, with a bundle that downloads.
    UnconfirmedFailure,
    /// A lease has the timeouts of its campaign's request, and no request with other options joins an active campaign.
    Options,
    /// Two live processes never work under one name.
    WorkerName,
    /// A campaign reports a mismatch exactly if a worker sent an execution that differs from the verdict.
    Mismatch,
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

/// Checks every promise. An error means that a message does not have the expected fields.
pub fn find_violations(evidence: &Evidence) -> anyhow::Result<Vec<Violation>> {
    let histories = index_exchanges(&evidence.calls)?;
    let mut violations = Violations::default();
    let timeline = Timeline::new(evidence);
    executions::check_executions(evidence, &histories, &mut violations);
    fencing::check_receipts(evidence, &histories, &mut violations);
    for ((id, seed), history) in &histories {
        let subject = format!("campaign {id} seed {seed}");
        executions::check_attributions(&subject, history, &mut violations);
        fencing::check_leases(&subject, history, &mut violations);
        endings::check_run_timeouts(&subject, history, &timeline, &mut violations);
        hangs::check_hangs(evidence, &subject, history, &mut violations);
    }
    for campaign in &evidence.campaigns {
        verdicts::check_campaign(&evidence.campaigns, campaign, &histories, &mut violations);
        fencing::check_concurrent_verdicts(evidence, campaign, &histories, &mut violations);
        endings::check_ending(evidence, campaign, &histories, &mut violations);
        endings::check_retries(evidence, campaign, &histories, &mut violations);
        isolation::check_options(evidence, campaign, &histories, &mut violations);
        mismatches::check_mismatches(evidence, campaign, &histories, &mut violations);
        quarantine::check_quarantines(evidence, campaign, &histories, &mut violations);
        reads::check_reads(evidence, campaign, &histories, &mut violations)?;
    }
    fairness::check_choices(evidence, &histories, &mut violations);
    isolation::check_worker_names(evidence, &timeline, &mut violations);
    clients::check_clients(evidence, &histories, &mut violations);
    storage::check_objects(evidence, &histories, &mut violations);
    storage::check_removals(evidence, &mut violations);
    Ok(violations.0)
}
