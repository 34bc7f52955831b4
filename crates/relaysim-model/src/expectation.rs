//! What a campaign must do in at least one seed, if its passes are to mean anything.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A test that declares faults expects one to fire, and expects the event that each trigger selects to occur.
///
/// Each key is the message for a campaign that does not meet the expectation. Its value is whether a run met it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expectations(pub BTreeMap<String, bool>);

impl Expectations {
    /// The number of passing seeds from which an unmet expectation is an error. Below it, it is a warning.
    pub const MIN_SEED_COUNT: u64 = 100;

    /// Whether the test expects nothing.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the expectations of another run, and marks those that it met.
    pub fn add_run(&mut self, other: &Self) {
        for (message, is_met) in &other.0 {
            *self.0.entry(message.clone()).or_default() |= is_met;
        }
    }

    /// Lists the message of each expectation that no run met.
    pub fn list_unmet(&self) -> Vec<String> {
        self.0.iter().filter(|(_, is_met)| !**is_met).map(|(message, _)| message.clone()).collect()
    }

    /// Whether an otherwise successful campaign with `passed_count` seeds is a usage error.
    pub fn is_vacuous(&self, passed_count: u64) -> bool {
        passed_count >= Self::MIN_SEED_COUNT && self.0.values().any(|is_met| !is_met)
    }
}
