//! The text form of a comparison.

use super::{ComparisonReport, Limit, LimitResult, LimitStatus, PerBuild, ValueComparison, list_statistic_names};
use crate::variation::{Change, Estimate, MIN_SEED_COUNT};
use crate::{format_number, format_rate, format_seed_count};
use std::fmt::{self, Display, Formatter};

const MAX_LISTED_SEED_COUNT: usize = 5;

impl Display for ComparisonReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (totals, PerBuild { old, new }) = (&self.totals, self.build_id);
        writeln!(
            formatter,
            "{}: build {old:.12} to {new:.12}, {} compared with equal faults ({} with equal traces)",
            self.test,
            format_seed_count(totals.compared_seed_count),
            totals.equal_hash_count
        )?;
        for (side, runs) in [("old", &self.failed_runs.old), ("new", &self.failed_runs.new)] {
            if !runs.is_empty() {
                let count = format_seed_count(runs.len() as u64);
                writeln!(formatter, "  not compared: {count} failed in the {side} build")?;
            }
            for run in runs.iter().take(MAX_LISTED_SEED_COUNT) {
                let message = run.message.lines().next().unwrap_or_default();
                writeln!(
                    formatter,
                    "    seed {}: error[{}]: {message}\n      bundle: {}",
                    run.seed, run.kind, run.bundle
                )?;
            }
        }
        if let Some(first_seed) = totals.seeds_with_unequal_faults.first() {
            writeln!(
                formatter,
                "  warning: the builds fired different numbers of faults in {}, such as seed {first_seed}. Of {} faults, \
                 {} never fired in the new build, and {} in the old one",
                format_seed_count(totals.seeds_with_unequal_faults.len() as u64),
                totals.fault_count,
                totals.unfired_fault_count.new,
                totals.unfired_fault_count.old
            )?;
        }
        if let Some(message) = &self.rejection_message {
            writeln!(
                formatter,
                "  note: the old build drew all faults, because it rejects those of the new one: {message}"
            )?;
        }
        match &self.values[..] {
            [] => writeln!(formatter, "  no compared seed called relaysim::record_value")?,
            values => {
                values.iter().try_for_each(|value| value.fmt(formatter))?;
                let level = format_rate(self.confidence_level);
                writeln!(
                    formatter,
                    "\nAll intervals hold together with {level} confidence. * marks a change beyond chance."
                )?;
            }
        }
        self.limits.iter().try_for_each(|result| writeln!(formatter, "{result}"))
    }
}

impl Display for ValueComparison {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "\n{}", self.name)?;
        for (name, change) in list_statistic_names().filter_map(|name| Some((name, self.changes.get(name)?))) {
            let Change { old, new, difference, relative_difference } = *change;
            let (Estimate { value, lower, upper }, unit) =
                if old == 0.0 { (difference, "") } else { (relative_difference, "%") };
            let numbers @ [_, lower, upper] =
                [value, lower, upper].map(|number| if old == 0.0 { number } else { (number * 1e6).round() / 1e4 });
            let mark = if lower > 0.0 || upper < 0.0 { " *" } else { "" };
            let [value, lower, upper] =
                numbers.map(|number| format!("{}{}{unit}", if number > 0.0 { "+" } else { "" }, format_number(number)));
            let [old, new] = [old, new].map(format_number);
            writeln!(formatter, "  {name:5} {old:>9} -> {new:<9} {value:>8} ({lower} to {upper}){mark}")?;
        }
        let PerBuild { old, new } = self.seed_count;
        if old.min(new) < MIN_SEED_COUNT {
            writeln!(
                formatter,
                "  not compared: each build needs {MIN_SEED_COUNT} seeds with this value; the old has {old}, the new {new}"
            )?;
        }
        for (description, PerBuild { old, new }) in [
            ("seeds with this value in only one build", self.exclusive_seed_count),
            ("infinite values and NaNs, which are left out", self.non_finite_count),
        ] {
            if old + new > 0 {
                writeln!(formatter, "  note: {description}: {old} in the old, {new} in the new")?;
            }
        }
        Ok(())
    }
}

impl Display for LimitResult {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Limit { name, statistic, direction, amount, is_relative } = &self.limit;
        let amount = if *is_relative { format_rate(*amount) } else { amount.to_string() };
        let status = match self.status {
            LimitStatus::Met => "met",
            LimitStatus::Undecided => {
                "undecided, because the interval contains it; more seeds narrow that, down to the histograms' resolution"
            }
            LimitStatus::Exceeded => "EXCEEDED",
            LimitStatus::NotCompared => "cannot be checked, because too few seeds have the value",
            LimitStatus::UnknownValue => "cannot be checked, because no compared seed has a value with this name",
        };
        write!(formatter, "--max-{direction} {name}.{statistic}={amount}: {status}")
    }
}
