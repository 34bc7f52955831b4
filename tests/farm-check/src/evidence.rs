//! Everything that the promises are checked against.

use crate::{History, Line, Verdict};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::PathBuf;

/// Returns the items of a JSON array, and none for another value.
pub(crate) fn list_items(value: &Value) -> std::slice::Iter<'_, Value> {
    value.as_array().map(|items| items.iter()).unwrap_or_default()
}

/// The final state of a campaign that the farm acknowledged.
#[derive(Clone, Debug)]
pub struct Campaign {
    /// The ID in its receipt.
    pub id: i64,
    /// Campaigns with the same value here share their verdicts.
    pub result_set_id: i64,
    /// The submitted build, test, parameters and schedule.
    pub spec: Value,
    /// The submitted seeds.
    pub seeds: RangeInclusive<u64>,
    /// The answer to `GET /api/campaigns/ID`.
    pub status: Value,
    /// All verdicts, in commit order.
    pub verdicts: Vec<Verdict>,
    /// Whether the farm no longer has it. `status` and `verdicts` are then those that clients read.
    pub is_removed: bool,
}

impl Campaign {
    /// Returns whether it is a list or a job within the share of all diagnoses.
    pub fn is_background(&self) -> bool {
        self.status["command_id"] == 0 && self.spec["trials_digest"].is_string()
    }

    /// Returns the ID of the diagnosis whose job it is.
    pub fn get_diagnosis_id(&self) -> Option<i64> {
        self.spec["trials_digest"].as_str()?.strip_prefix("diagnosis-")?.parse().ok()
    }

    fn list_quarantines(&self) -> impl Iterator<Item = &Value> {
        list_items(&self.status["quarantined_workers"])
    }

    pub(crate) fn list_quarantined_names(&self) -> impl Iterator<Item = &str> {
        self.list_quarantines().filter_map(|entry| entry["worker"].as_str())
    }

    /// Returns the machines that it has quarantined for mismatches.
    pub(crate) fn list_distrusted_machines(&self) -> impl Iterator<Item = &str> {
        let is_mismatch = |error: &str| error.starts_with("two executions of the seed differ");
        let entries =
            self.list_quarantines().filter(move |entry| entry["last_error"].as_str().is_some_and(is_mismatch));
        entries.filter_map(|entry| entry["worker"].as_str())
    }

    pub(crate) fn list_abandoned_seeds(&self) -> impl Iterator<Item = &Value> {
        list_items(&self.status["abandoned_seeds"])
    }

    pub(crate) fn list_conflicts(&self) -> impl Iterator<Item = &Value> {
        list_items(&self.status["verdict_conflicts"])
    }

    /// Returns the keys of the canary's bundle and of every failure's, confirmed or not.
    pub fn list_bundle_keys(&self) -> impl Iterator<Item = &str> {
        let keys = self.list_abandoned_seeds().map(|entry| &entry["unconfirmed_failure"]["bundle"]);
        let keys = keys.chain(self.list_conflicts().map(|conflict| &conflict["bundle_key"]));
        let keys = keys.chain([&self.status["canary_bundle_key"]]).filter_map(Value::as_str);
        self.verdicts.iter().filter_map(|verdict| verdict.bundle_key.as_deref()).chain(keys)
    }
}

/// The input of [`find_violations`](crate::find_violations). An `Err` holds the reason why a download or replay failed.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    /// The history.
    pub history: History,
    /// The lines of the reference campaign.
    pub reference: Vec<Line>,
    /// A test whose executions may differ, and which therefore has no reference.
    pub nondeterministic_test: Option<String>,
    /// The machines that were set up to report wrong outcomes.
    pub faulty_workers: Vec<String>,
    /// The lines that each client printed.
    pub client_outputs: BTreeMap<PathBuf, Vec<Line>>,
    /// The exit code of each client that recorded one, by the path of its output.
    pub exit_codes: BTreeMap<PathBuf, i32>,
    /// The acknowledged submissions.
    pub campaigns: Vec<Campaign>,
    /// The lists of trials and the jobs of diagnoses that have a receipt or a lease, if the farm still has them. Their
    /// seeds are indexes.
    pub trial_lists: Vec<Campaign>,
    /// The answer to `GET /api/diagnoses/ID` for each diagnosis that the history or a campaign names, or `None` if the
    /// farm no longer has it.
    pub diagnoses: BTreeMap<i64, Option<Value>>,
    /// The rechecks that campaigns have run for earlier diagnoses, from `GET /api/history/ID`.
    pub rechecks: Vec<Value>,
    /// The digest of each downloaded and decompressed build, by build ID.
    pub build_digests: BTreeMap<String, Result<String, String>>,
    /// The digest of each downloaded bundle or capture, by key.
    pub bundle_digests: BTreeMap<String, Result<String, String>>,
    /// The exit status and the output of `relaysim replay`, by bundle digest.
    pub replay_outputs: BTreeMap<String, Result<String, String>>,
    /// The digests of the bundles outside the sample of replays.
    pub unreplayed_digests: BTreeSet<String>,
}

impl Evidence {
    pub(crate) fn is_faulty(&self, machine: &str) -> bool {
        self.faulty_workers.iter().any(|name| name == machine)
    }

    pub(crate) fn is_deterministic(&self, campaign: &Campaign) -> bool {
        campaign.spec["test"].as_str() != self.nondeterministic_test.as_deref()
    }

    /// Returns whether the bundle with `key` downloaded, or went with its pruned `campaign`.
    pub(crate) fn has_bundle(&self, campaign: &Campaign, key: &str) -> bool {
        campaign.is_removed || self.bundle_digests.get(key).is_some_and(Result::is_ok)
    }
}
