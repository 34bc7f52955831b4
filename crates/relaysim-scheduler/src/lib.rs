//! The leases and batches of relaysim campaigns. Nothing here does I/O, reads a clock or draws entropy.
//!
//! A *result set* has at most one verdict for each seed of one spec, and a *campaign* requests a range of them. Each
//! seed of a result set is in one of four states:
//!
//! | State | Record |
//! | --- | --- |
//! | Unissued | None |
//! | In a range | The [`Lease`] that contains it |
//! | Open | Its set of [`Execution`]s, and its failed attempts. Most seeds skip this state |
//! | Decided | Its verdict, in exactly one [`Batch`] |
//!
//! [`resolve_seed`] takes a set of executions to a verdict, a mismatch or the next execution. A worker applies it, and
//! reports through its [`WorkerState`]. The [`Scheduler`] accepts a verdict only from a current lease that knew all
//! executions of the seed. It treats any other result as one more execution, so none is lost.
//!
//! A ledger stores the scheduler's changes and [`Effects`] in one transaction. [`MemoryLedger`] is the model of that.
#![forbid(unsafe_code)]

mod batch;
mod encoding;
mod memory_ledger;
mod protocol;
mod scheduler;
mod seed_set;
mod tracked_map;
mod worker;

pub use batch::{Batch, EncodedPasses, PassEncoder};
pub use encoding::{DecodeError, base64_text, count_json_bytes, decode_record, encode_record};
pub use memory_ledger::MemoryLedger;
pub use protocol::{
    AttemptError, CampaignId, ExchangeRequest, ExchangeResponse, HeldLease, Lease, LeaseId, Report, ResultSetId,
    ResultSetOptions, WorkerDescription, format_unique_name,
};
pub use relaysim_runner::verdict_policy::{
    Execution, NextExecution, PrefixCheck, Requirement, Resolution, VerdictMismatch, find_mismatch, get_machine_name,
    resolve_seed,
};
pub use scheduler::{
    AcceptedBatch, BACKGROUND_COMMAND_ID, BACKGROUND_DIVISOR, Campaign, CampaignOptions, CampaignState, CampaignStatus,
    Effects, LeasePolicy, QuarantinedWorker, RecordedRequests, ResultSet, RunningSeed, Scheduler, VerdictQuery,
    WorkerActivity, WorkerStatus,
};
pub use seed_set::SeedSet;
pub use worker::{Task, TaskId, TaskResult, WorkerState};

/// A ledger replaces its log with a snapshot once the changes have this multiple of the last snapshot's size.
pub const MAX_LOG_GROWTH_FACTOR: usize = 3;
