//! Numbers and counts in the text of reports.

use relaysim_runner::format_count;

/// Formats `value` with its whole integer part, and at least three significant digits.
pub(crate) fn format_number(value: f64) -> String {
    match value.abs() {
        0.0 => "0".to_owned(),
        1e-6..100.0 => format!("{value:.2e}").parse().unwrap_or(value).to_string(),
        100.0..1e15 => format!("{value:.0}"),
        _ => format!("{value:.2e}"),
    }
}

/// Formats `fraction` as a percentage.
pub(crate) fn format_rate(fraction: f64) -> String {
    format_number(100.0 * fraction) + "%"
}

/// Formats `count` with thousands separators and the noun "seed".
pub fn format_seed_count(count: impl Into<u128>) -> String {
    let count = count.into();
    match u64::try_from(count) {
        Ok(1) => "1 seed".to_owned(),
        Ok(count) => format!("{} seeds", format_count(count)),
        Err(_) => format!("{count} seeds"),
    }
}
