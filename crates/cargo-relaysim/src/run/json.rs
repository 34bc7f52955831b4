//! The lines of `--message-format json`.

use relaysim_format::{BuildId, Distribution, FailureCause, RunCounters, ShardCount, ShardProfile, TraceHash};
use relaysim_report::NotRunSeed;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "a line is serialized at once and never stored")]
pub enum JsonLine<'a> {
    Verdict {
        test: &'a str,
        #[serde(skip_serializing_if = "Option::is_none")]
        target: Option<String>,
        seed: u64,
        status: &'static str,
        trace_hash: TraceHash,
        shard_count: ShardCount,
        #[serde(skip_serializing_if = "Option::is_none")]
        one_shard_hash: Option<TraceHash>,
        #[serde(skip_serializing_if = "Option::is_none")]
        shard_profile: Option<&'a ShardProfile>,
        wall_seconds: f64,
        total_wall_seconds: f64,
        worker: &'a str,
        #[serde(skip_serializing_if = "Option::is_none")]
        compared_worker: Option<&'a str>,
        end_time_ns: u64,
        #[serde(flatten)]
        counters: &'a RunCounters,
        fault_count: u64,
        unfired_fault_count: u64,
        #[serde(skip_serializing_if = "BTreeMap::is_empty")]
        markers: &'a BTreeMap<String, u64>,
        #[serde(skip_serializing_if = "BTreeMap::is_empty")]
        values: &'a BTreeMap<String, Distribution>,
        /// Whether two executions were compared.
        verified: bool,
        /// Whether an earlier command committed the verdict.
        resumed: bool,
        build_id: BuildId,
        #[serde(skip_serializing_if = "<[String]>::is_empty")]
        missing_guard_layers: &'a [String],
        #[serde(flatten)]
        failure: Option<&'a FailureCause>,
        #[serde(skip_serializing_if = "Option::is_none")]
        cause_id: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        bundle: Option<String>,
    },
    NotRun {
        test: &'a str,
        #[serde(flatten)]
        seed: &'a NotRunSeed,
    },
}
