//! Tests of the harness inside a run, and of `relaysim replay`, on one shadow build of `fixtures/harness`.

mod fixture;
mod protocol;
mod replay;
