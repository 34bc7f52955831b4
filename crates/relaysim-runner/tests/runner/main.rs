//! Tests of the runner and of the file formats that it stores. Shell scripts take the role of builds.

mod bundle;
mod compatibility;
mod decoders;
mod execution;
mod export;
mod report;
mod sample;
mod schedule;
mod storage;
