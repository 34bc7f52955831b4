//! Farms of separate processes on loopback.

mod access;
mod commands;
mod faults;
pub mod fixture;
mod history;
mod pages;
#[path = "../../../../relaysim-farm/tests/ledger/postgresql.rs"]
mod postgresql;
mod replicated;
mod resumption;
mod stack;
