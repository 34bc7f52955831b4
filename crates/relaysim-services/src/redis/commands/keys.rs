//! Commands for keys of any type.

use bytes::Bytes;

use super::{Command, DatabaseHandler};
use crate::redis::arguments::{Arguments, SYNTAX_ERROR};
use crate::redis::database::Database;
use crate::redis::glob::matches_pattern;
use crate::redis::notifications::EventClass;
use crate::redis::reply::{CommandResult, OK, Reply, reject};

const DEFAULT_SCAN_COUNT: usize = 10;

pub(super) const COMMANDS: &[Command<DatabaseHandler>] = &[
    ("dbsize", 1, |database, _| Ok(database.count_keys().into())),
    ("del", -2, delete_keys),
    ("exists", -2, count_existing_keys),
    ("expire", -3, |database, arguments| set_deadline(database, arguments, TimeFormat::SECONDS)),
    ("expireat", -3, |database, arguments| set_deadline(database, arguments, TimeFormat::UNIX_SECONDS)),
    ("expiretime", 2, |database, arguments| get_deadline(database, arguments, TimeFormat::UNIX_SECONDS)),
    ("flushdb", -1, flush_database),
    ("keys", 2, list_keys),
    ("persist", 2, |database, mut arguments| Ok(database.set_deadline(arguments.take_bytes()?, None).into())),
    ("pexpire", -3, |database, arguments| set_deadline(database, arguments, TimeFormat::MILLISECONDS)),
    ("pexpireat", -3, |database, arguments| set_deadline(database, arguments, TimeFormat::UNIX_MILLISECONDS)),
    ("pexpiretime", 2, |database, arguments| get_deadline(database, arguments, TimeFormat::UNIX_MILLISECONDS)),
    ("pttl", 2, |database, arguments| get_deadline(database, arguments, TimeFormat::MILLISECONDS)),
    ("rename", 3, rename_key),
    ("renamenx", 3, rename_key),
    ("scan", -2, scan_keys),
    ("touch", -2, count_existing_keys),
    ("ttl", 2, |database, arguments| get_deadline(database, arguments, TimeFormat::SECONDS)),
    ("type", 2, get_type),
    ("unlink", -2, delete_keys),
];

#[derive(Clone, Copy, PartialEq)]
pub(super) struct TimeFormat {
    unit_ms: i64,
    is_relative: bool,
}

impl TimeFormat {
    pub const SECONDS: Self = Self { unit_ms: 1000, is_relative: true };
    pub const MILLISECONDS: Self = Self { unit_ms: 1, is_relative: true };
    pub const UNIX_SECONDS: Self = Self { unit_ms: 1000, is_relative: false };
    pub const UNIX_MILLISECONDS: Self = Self { unit_ms: 1, is_relative: false };

    fn get_origin_ms(self, database: &Database) -> i64 {
        if self.is_relative { database.now_ms } else { 0 }
    }

    /// Takes a time of at least `minimum`, and returns it as a deadline.
    pub fn take_deadline_ms(self, database: &Database, arguments: &mut Arguments, minimum: i64) -> CommandResult<i64> {
        let time_ms = Some(arguments.take_integer()?).filter(|&time| time >= minimum);
        match time_ms.and_then(|time| time.checked_mul(self.unit_ms)?.checked_add(self.get_origin_ms(database))) {
            Some(deadline_ms) => Ok(deadline_ms),
            None => reject(format!("invalid expire time in '{}' command", arguments.command)),
        }
    }
}

fn delete_keys(database: &mut Database, arguments: Arguments) -> CommandResult {
    Ok(arguments.remaining.iter().filter(|key| database.delete_key(key)).count().into())
}

fn count_existing_keys(database: &mut Database, arguments: Arguments) -> CommandResult {
    Ok(arguments.remaining.iter().filter_map(|key| database.get_entry(key)).count().into())
}

fn get_type(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    Ok(Reply::Status(database.get_entry(arguments.take_bytes()?).map_or("none", |entry| entry.value.get_type_name())))
}

pub(in crate::redis) fn flush_database(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let _ = arguments.take_flag("async") || arguments.take_flag("sync");
    arguments.expect_end()?;
    database.delete_all_keys();
    Ok(OK)
}

fn get_deadline(database: &mut Database, mut arguments: Arguments, format: TimeFormat) -> CommandResult {
    let convert = |deadline_ms: i64| {
        let time_ms = deadline_ms - format.get_origin_ms(database);
        time_ms / format.unit_ms + i64::from(2 * (time_ms % format.unit_ms) >= format.unit_ms)
    };
    Ok(database.get_entry(arguments.take_bytes()?).map_or(-2, |entry| entry.deadline_ms.map_or(-1, convert)).into())
}

fn set_deadline(database: &mut Database, mut arguments: Arguments, format: TimeFormat) -> CommandResult {
    let key = arguments.take_bytes()?;
    let (mut options, mut conditions) = (Arguments { remaining: &arguments.remaining[1..], ..arguments }, [false; 4]);
    while let Some(option) = options.take_keyword() {
        match ["nx", "xx", "gt", "lt"].iter().position(|name| *name == option) {
            Some(index) => conditions[index] = true,
            None => return options.refuse_option(&option),
        }
    }
    let [requires_none, requires_some, requires_later, requires_earlier] = conditions;
    if requires_none && (requires_some || requires_later || requires_earlier) {
        return reject("NX and XX, GT or LT options at the same time are not compatible");
    } else if requires_later && requires_earlier {
        return reject("GT and LT options at the same time are not compatible");
    }
    let deadline_ms = format.take_deadline_ms(database, &mut arguments, i64::MIN)?;
    let is_allowed = match database.get_entry(key).and_then(|entry| entry.deadline_ms) {
        None => !requires_some && !requires_later,
        Some(old_ms) => {
            !(requires_none || requires_later && deadline_ms <= old_ms || requires_earlier && deadline_ms >= old_ms)
        }
    };
    Ok((is_allowed && database.set_deadline(key, Some(deadline_ms))).into())
}

fn rename_key(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (source, destination) = (arguments.take_bytes()?, arguments.take_bytes()?);
    let replaces_key = arguments.command == "rename";
    database.get_entry(source).ok_or("no such key")?;
    let is_renamed = source != destination && (replaces_key || database.get_entry(destination).is_none());
    if is_renamed && let Some(entry) = database.remove_entry(source) {
        database.insert_entry(destination, entry);
        database.record_event(EventClass::Generic, "rename_from", source);
        database.record_event(EventClass::Generic, "rename_to", destination);
    }
    Ok(if replaces_key { OK } else { is_renamed.into() })
}

fn list_keys(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let pattern = arguments.take_bytes()?;
    Ok(database.scan_entries(0).map(|(_, key, _)| key).filter(|key| matches_pattern(pattern, key)).collect())
}

pub(super) struct ScanOptions {
    cursor: u64,
    pattern: Bytes,
    count: usize,
    type_name: Option<String>,
    pub has_values: bool,
}

impl ScanOptions {
    pub fn parse(mut arguments: Arguments) -> CommandResult<Self> {
        let cursor = arguments.take_keyword().and_then(|text| text.parse().ok()).ok_or("invalid cursor")?;
        let mut options =
            Self { cursor, pattern: "*".into(), count: DEFAULT_SCAN_COUNT, type_name: None, has_values: true };
        while let Some(option) = arguments.take_keyword() {
            match (option.as_str(), arguments.command) {
                ("match", _) => options.pattern = arguments.take_bytes()?.clone(),
                ("count", _) => {
                    let count = usize::try_from(arguments.take_integer()?).ok();
                    options.count = count.filter(|&count| count > 0).ok_or(SYNTAX_ERROR)?;
                }
                ("type", "scan") => options.type_name = Some(arguments.take_keyword().ok_or(SYNTAX_ERROR)?),
                ("novalues", "hscan") => options.has_values = false,
                _ => return arguments.refuse_option(&option),
            }
        }
        Ok(options)
    }

    /// Returns a whole collection as one page, as Redis does with a small one.
    pub fn scan_collection<'a>(&self, elements: impl Iterator<Item = (&'a Bytes, Option<Bytes>)>) -> Reply {
        let matches = elements.filter(|(name, _)| matches_pattern(&self.pattern, name));
        let items = matches.flat_map(|(name, value)| [Some(name.clone()), value.filter(|_| self.has_values)]).flatten();
        Reply::Array(vec!["0".into(), items.collect()])
    }
}

fn scan_keys(database: &mut Database, arguments: Arguments) -> CommandResult {
    let options = ScanOptions::parse(arguments)?;
    let mut entries = database.scan_entries(options.cursor);
    let keys = entries.by_ref().take(options.count).filter_map(|(_, key, entry)| {
        let has_type = options.type_name.as_ref().is_none_or(|name| name == entry.value.get_type_name());
        (has_type && matches_pattern(&options.pattern, key)).then_some(key)
    });
    let page = keys.collect();
    let cursor = entries.next().map_or(0, |(cursor, ..)| cursor);
    Ok(Reply::Array(vec![Reply::Bulk(cursor.to_string().into()), page]))
}
