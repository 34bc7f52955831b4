//! The scheduler's guarantees, on the model of a ledger.

mod abandonment;
mod batches;
mod canary;
mod contention;
mod executions;
mod faults;
mod fencing;
mod fixture;
mod quarantine;
mod resolution;
mod scheduling;
