//! Farms of separate processes on loopback.

mod abandonment;
mod access;
mod commands;
mod damaged_ledger;
mod default_tls;
mod diagnosis;
mod faults;
mod findings;
pub mod fixture;
mod history;
mod ledger_connections;
mod mismatches;
mod pages;
#[path = "../../../../relaysim-campaign/tests/ledger/postgresql.rs"]
mod postgresql;
mod proxies;
mod replicated;
mod resumption;
mod retention;
mod servers;
mod several_tests;
mod stack;
mod stores;
mod trials;
mod workers;
