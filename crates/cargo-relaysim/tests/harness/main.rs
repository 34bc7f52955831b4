//! Tests of the harness inside a run, and of `relaysim replay`, on one shadow build of `fixtures/harness`.

mod edge_guards;
mod environments;
mod escapes;
mod fixture;
mod fork_server;
mod invalid_input;
mod logging;
mod memory;
mod nondeterminism;
mod panics;
mod promises;
mod protocol;
mod replay;
mod replay_gate;
mod shards;
mod shared_state;
