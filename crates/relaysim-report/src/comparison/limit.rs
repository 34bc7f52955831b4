//! The limits of `--max-increase` and `--max-decrease`.

use super::{ValueComparison, list_statistic_names};
use serde::Serialize;

/// A change that equals the limit must not exceed it by this relative error of its computation.
const ROUNDING_TOLERANCE: f64 = 1e-9;

/// Which change a limit restricts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Direction {
    /// The new value is higher.
    Increase,
    /// The new value is lower.
    Decrease,
}

/// The largest accepted change of a statistic.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Limit {
    /// The argument of `record_value`.
    pub name: String,
    /// `count`, `mean` or a percentile.
    pub statistic: &'static str,
    /// Which change it restricts.
    pub direction: Direction,
    /// In the unit of the value, or a fraction of the old one.
    pub amount: f64,
    /// Whether `amount` is a fraction.
    pub is_relative: bool,
}

/// What the confidence interval says about a limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LimitStatus {
    /// The whole interval is within the limit.
    Met,
    /// The interval contains the limit.
    Undecided,
    /// The whole interval is beyond the limit.
    Exceeded,
    /// Too few compared seeds have the value in one of the builds.
    NotCompared,
    /// No compared seed has a value with this name.
    UnknownValue,
}

/// A checked limit.
#[derive(Clone, Debug, Serialize)]
pub struct LimitResult {
    /// The limit.
    #[serde(flatten)]
    pub limit: Limit,
    /// The result of its check.
    pub status: LimitStatus,
}

impl Limit {
    /// Parses `NAME.STATISTIC=AMOUNT`, where the amount can end with `%`.
    pub fn parse_text(text: &str, direction: Direction) -> Result<Self, String> {
        let parts = text.rsplit_once('=').and_then(|(key, amount)| Some((key.rsplit_once('.')?, amount.trim())));
        let ((name, statistic), amount) = parts.ok_or("expected NAME.STATISTIC=AMOUNT, such as stall_ms.p90=10%")?;
        let statistic =
            list_statistic_names().find(|other| other.eq_ignore_ascii_case(statistic.trim())).ok_or_else(|| {
                format!(
                    "the statistic is {statistic:?}, expected one of {}",
                    Vec::from_iter(list_statistic_names()).join(", ")
                )
            })?;
        let (number, is_relative) = amount.strip_suffix('%').map_or((amount, false), |number| (number.trim(), true));
        let number = number.parse().ok().filter(|number: &f64| number.is_finite() && *number >= 0.0);
        let number =
            number.ok_or_else(|| format!("the amount is {amount:?}, expected a number from 0, with or without %"))?;
        let amount = if is_relative { number / 100.0 } else { number };
        Ok(Self { name: name.trim().into(), statistic, direction, amount, is_relative })
    }

    pub(super) fn check_values(&self, values: &[ValueComparison]) -> LimitResult {
        let value = values.iter().find(|value| value.name == self.name);
        let status = match value.map(|value| value.changes.get(self.statistic)) {
            None => LimitStatus::UnknownValue,
            Some(None) => LimitStatus::NotCompared,
            Some(Some(change)) => {
                let estimate = if self.is_relative { change.relative_difference } else { change.difference };
                let [lower, upper] = match self.direction {
                    Direction::Increase => [estimate.lower, estimate.upper],
                    Direction::Decrease => [-estimate.upper, -estimate.lower],
                };
                let amount = self.amount + ROUNDING_TOLERANCE * if self.is_relative { 1.0 } else { change.old.abs() };
                match (lower > amount, upper <= amount) {
                    (true, _) => LimitStatus::Exceeded,
                    (_, true) => LimitStatus::Met,
                    _ => LimitStatus::Undecided,
                }
            }
        };
        LimitResult { limit: self.clone(), status }
    }
}
