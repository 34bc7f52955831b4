//! Tests of the runner and of the file formats that it stores. Shell scripts take the role of builds.

mod bundle;
mod execution;
mod report;
mod sample;
mod schedule;
mod storage;
