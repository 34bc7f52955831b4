//! The TOML form of a fault schedule: one `[[fault]]` table per fault.

use crate::{FaultSchedule, ScheduledFault};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use toml::{Spanned, Table, Value};

const VERSION: u32 = 1;
const DURATION_KEYS: &[&str] = &["at", "duration", "delay", "offset", "trigger_delay", "trigger_deadline"];
const TRIGGER_OPTION_KEYS: &[&str] = &["trigger_host", "occurrence", "trigger_delay", "trigger_deadline"];

/// An invalid schedule file.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{line}:{column}: {message}")]
pub struct ScheduleError {
    /// The line of the error, from 1.
    pub line: usize,
    /// The column of the error in characters, from 1.
    pub column: usize,
    /// The cause.
    pub message: String,
}

type FaultTable = Spanned<BTreeMap<Spanned<String>, Value>>;
/// A byte offset in the file, and the cause of the error there.
type OffsetError = (usize, String);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InputDocument {
    #[serde(alias = "Version", alias = "VERSION")]
    version: Option<Spanned<u32>>,
    #[serde(default, alias = "Fault", alias = "FAULT")]
    fault: Vec<FaultTable>,
}

#[derive(Serialize)]
struct OutputDocument<'a> {
    version: u32,
    // `fault = []` would conflict with a `[[fault]]` table that a user appends.
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    fault: &'a [ScheduledFault],
}

/// Returns the text of a schedule file.
pub fn format_schedule(schedule: &FaultSchedule) -> String {
    toml::to_string(&OutputDocument { version: VERSION, fault: &schedule.faults })
        .expect("every field of a fault has a TOML representation")
}

/// Parses the text of a schedule file. Keys, kinds and duration units are case-insensitive.
pub fn parse_schedule(text: &str) -> Result<FaultSchedule, ScheduleError> {
    parse_schedule_with_lines(text).map(|(schedule, _)| schedule)
}

/// As [`parse_schedule`], and also returns the line of each fault's table, from 1.
pub fn parse_schedule_with_lines(text: &str) -> Result<(FaultSchedule, Vec<usize>), ScheduleError> {
    parse_document(text).map_err(|(offset, message)| {
        let prefix = &text[..text.floor_char_boundary(offset)];
        let column = prefix.chars().rev().take_while(|&character| character != '\n').count() + 1;
        ScheduleError { line: prefix.matches('\n').count() + 1, column, message }
    })
}

fn parse_document(text: &str) -> Result<(FaultSchedule, Vec<usize>), OffsetError> {
    let document: InputDocument =
        toml::from_str(text).map_err(|error| (error.span().map_or(0, |span| span.start), error.message().into()))?;
    if let Some(version) = document.version.filter(|version| *version.get_ref() != VERSION) {
        let message = format!("unsupported version {}; this release reads version {VERSION}", version.get_ref());
        return Err((version.span().start, message));
    }
    let faults = document.fault.iter().map(parse_fault).collect::<Result<_, _>>()?;
    let newline_offsets = Vec::from_iter(memchr::memchr_iter(b'\n', text.as_bytes()));
    let find_line = |table: &FaultTable| newline_offsets.partition_point(|&offset| offset < table.span().start) + 1;
    Ok((FaultSchedule { faults }, document.fault.iter().map(find_line).collect()))
}

fn parse_fault(table: &FaultTable) -> Result<ScheduledFault, OffsetError> {
    let mut normalized = Table::new();
    for (key, value) in table.get_ref() {
        let name = key.get_ref().to_lowercase();
        let value = normalize_value(&name, value)
            .map_err(|cause| (key.span().start, format!("invalid `{name}` {value}: {cause}")))?;
        if normalized.insert(name.clone(), value).is_some() {
            return Err((key.span().start, format!("duplicate key `{name}`")));
        }
    }
    if normalized.get("kind").and_then(Value::as_str) == Some("signal") {
        normalized.entry("duration").or_insert("0s".into());
    }
    let fault: ScheduledFault = normalized.clone().try_into().map_err(|error: toml::de::Error| {
        (
            table.span().start,
            format!("{}, in the fault with the keys [{}]", error.message(), join_keys(normalized.keys())),
        )
    })?;

    // serde cannot deny unknown fields beside flattened ones, so the parsed fault supplies the known keys.
    let fields = serde_json::json!(fault);
    let fields = fields.as_object().expect("a fault serializes as a map");
    let Some(key) = table.get_ref().keys().find(|key| !fields.contains_key(&key.get_ref().to_lowercase())) else {
        return Ok(fault);
    };
    let message = match key.get_ref().to_lowercase().as_str() {
        "on_marker" | "on_log" => "a fault cannot have both `on_marker` and `on_log`".to_owned(),
        name if TRIGGER_OPTION_KEYS.contains(&name) => format!("`{name}` requires `on_marker` or `on_log`"),
        _ => format!("unknown key `{}`, expected one of {}", key.get_ref(), join_keys(fields.keys())),
    };
    Err((key.span().start, message))
}

/// Checks a value while its position is known; serde loses positions in flattened fields.
fn normalize_value(key: &str, value: &Value) -> Result<Value, String> {
    match (key, value) {
        ("kind" | "signal" | "direction", Value::String(kind)) => Ok(kind.to_lowercase().into()),
        (_, Value::String(text)) if DURATION_KEYS.contains(&key) => {
            let text = text.to_lowercase();
            humantime::parse_duration(&text).map_err(|error| error.to_string())?;
            Ok(text.into())
        }
        _ if DURATION_KEYS.contains(&key) => {
            Err("expected a string with a unit, such as \"1.5s\" or \"1500 ms\"".into())
        }
        ("probability", Value::Float(0.0..=1.0) | Value::Integer(0..=1)) => Ok(value.clone()),
        ("probability", _) => Err("expected a number from 0 to 1".into()),
        ("occurrence", Value::Integer(1..=0xffff_ffff)) => Ok(value.clone()),
        ("occurrence", _) => Err(format!("expected an integer from 1 to {}", u32::MAX)),
        ("on_marker" | "on_log" | "trigger_host", _) if !value.is_str() => Err("expected a string".into()),
        _ => Ok(value.clone()),
    }
}

fn join_keys<'a>(keys: impl Iterator<Item = &'a String>) -> String {
    keys.map(|key| format!("`{key}`")).collect::<Vec<_>>().join(", ")
}
