//! Behaviour of the core through its public API, in-process and without the guard.

mod executor;
mod links;
mod network;
mod restarts;
mod scenario;
mod usage;
