//! Durations on the command line. As in a schedule file, units are case-insensitive.

use humantime::{Duration, DurationError};

pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    text.to_lowercase().parse()
}

pub fn parse_nanoseconds(text: &str) -> Result<u64, DurationError> {
    Ok(parse_duration(text)?.as_nanos().try_into().unwrap_or(u64::MAX))
}
