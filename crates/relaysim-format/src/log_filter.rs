//! Which `tracing` and `log` events and spans an execution prints.

use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::str::FromStr;

/// The most verbose level that a directive enables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::EnumString)]
#[serde(rename_all = "snake_case")]
#[strum(ascii_case_insensitive)]
#[expect(missing_docs, reason = "these are the levels of `tracing`")]
pub enum LogLevel {
    Off,
    Error,
    Warn,
    Info,
    Debug,
    Trace,
}

/// The level of the targets with a prefix. Its text form is `LEVEL` or `TARGET=LEVEL`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogDirective {
    /// The names of the hosts to which it applies, or `None` for all hosts and the set-up function.
    pub hosts: Option<Vec<String>>,
    /// The start of a target, which is usually a module path.
    pub target_prefix: String,
    /// The level.
    pub level: LogLevel,
    /// The virtual times at which it applies to events. It applies to spans at all times.
    pub times_ns: Range<u64>,
}

impl FromStr for LogDirective {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (target_prefix, level) = text.split_once('=').unwrap_or(("", text));
        let level = level.trim().parse().map_err(|_| {
            format!("{:?} is not a log level; expected off, error, warn, info, debug or trace", level.trim())
        })?;
        Ok(Self { hosts: None, target_prefix: target_prefix.trim().into(), level, times_ns: 0..u64::MAX })
    }
}

/// The default enables nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogFilter {
    /// The matching directive with the longest target prefix applies, and the last among equals.
    pub directives: Vec<LogDirective>,
    /// Enables only this many log statements, in the order of their first use. Replay bisects with it.
    pub max_statement_count: Option<usize>,
    /// Omits an event whose message the host's own subscriber or logger has just printed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub omits_printed_events: bool,
}

impl LogFilter {
    /// The default.
    pub const OFF: Self = Self { directives: Vec::new(), max_statement_count: None, omits_printed_events: false };

    /// Returns the most verbose level of any directive.
    pub fn get_max_level(&self) -> LogLevel {
        self.directives.iter().map(|directive| directive.level).max().unwrap_or(LogLevel::Off)
    }

    /// Returns the level of `target` on `host`. For a span, `time_ns` is `None`.
    pub fn find_level(&self, target: &str, host: &str, time_ns: Option<u64>) -> LogLevel {
        // The set-up function can move its spans into any host.
        let is_set_up_span = host.is_empty() && time_ns.is_none();
        let matches = self.directives.iter().filter(|directive| {
            time_ns.is_none_or(|time_ns| directive.times_ns.contains(&time_ns))
                && target.starts_with(&directive.target_prefix)
                && directive.hosts.as_ref().is_none_or(|hosts| is_set_up_span || hosts.iter().any(|name| name == host))
        });
        matches.max_by_key(|directive| directive.target_prefix.len()).map_or(LogLevel::Off, |directive| directive.level)
    }
}

impl FromStr for LogFilter {
    type Err = String;

    /// Parses comma-separated directives, such as `info,relay::session=trace`.
    fn from_str(text: &str) -> Result<Self, String> {
        let directives = text.split(',').filter(|directive| !directive.trim().is_empty()).map(str::parse);
        Ok(Self {
            directives: directives.collect::<Result<_, _>>()?,
            max_statement_count: None,
            omits_printed_events: false,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_matching_prefix_applies() {
        let mut filter: LogFilter = "relay::session = TRACE, warn,quinn=off,".parse().unwrap();
        filter.directives[0].hosts = Some(vec!["edge".into()]);
        filter.directives[0].times_ns = 10..20;
        assert_eq!(filter.find_level("relay::session", "edge", Some(10)), LogLevel::Trace);
        assert_eq!(filter.find_level("relay::session", "edge", None), LogLevel::Trace);
        assert_eq!(filter.find_level("relay::session", "edge", Some(20)), LogLevel::Warn);
        assert_eq!(filter.find_level("relay::session", "origin", Some(10)), LogLevel::Warn);
        assert_eq!(filter.find_level("quinn::endpoint", "edge", Some(10)), LogLevel::Off);
        assert!("relay".parse::<LogFilter>().unwrap_err().starts_with("\"relay\" is not a log level"));
    }
}
