//! Commands for strings and counters.

use bytes::Bytes;

use super::keys::TimeFormat;
use super::{Command, DatabaseHandler};
use crate::redis::arguments::{Arguments, SYNTAX_ERROR, create_arity_error, parse_integer};
use crate::redis::database::{Database, Entry, Value};
use crate::redis::notifications::EventClass;
use crate::redis::reply::{CommandResult, OK, Reply, reject};

pub(super) const COMMANDS: &[Command<DatabaseHandler>] = &[
    ("append", 3, append_string),
    ("decr", 2, increment_counter),
    ("decrby", 3, increment_counter),
    ("delex", -2, delete_conditionally),
    ("get", 2, |database, mut arguments| Ok(get_string(database, arguments.take_bytes()?)?.into())),
    ("getdel", 2, take_string),
    ("getex", -2, get_and_set_deadline),
    ("getset", 3, replace_string),
    ("incr", 2, increment_counter),
    ("incrby", 3, increment_counter),
    ("mget", -2, |database, keys| Ok(keys.remaining.iter().map(|key| get_string(database, key).ok()?).collect())),
    ("mset", -3, set_strings),
    ("msetnx", -3, set_strings),
    ("psetex", 4, |database, arguments| set_with_lifetime(database, arguments, TimeFormat::MILLISECONDS)),
    ("set", -3, set_string),
    ("setex", 4, |database, arguments| set_with_lifetime(database, arguments, TimeFormat::SECONDS)),
    ("setnx", 3, set_strings),
    ("strlen", 2, |database, mut arguments| Ok(database.read_value(arguments.take_bytes()?, Bytes::len)?.into())),
];

fn get_string(database: &mut Database, key: &Bytes) -> CommandResult<Option<Bytes>> {
    Ok(database.find_value::<Bytes>(key)?.cloned())
}

fn store_string(database: &mut Database, key: &Bytes, value: &Bytes, deadline_ms: Option<i64>) {
    database.insert_entry(key, Entry { value: Value::String(value.clone()), deadline_ms });
    database.record_event(EventClass::String, "set", key);
}

fn store_expiring_string(database: &mut Database, key: &Bytes, value: &Bytes, deadline_ms: i64) {
    if deadline_ms <= database.now_ms {
        database.delete_key(key);
    } else {
        store_string(database, key, value, Some(deadline_ms));
        database.record_event(EventClass::Generic, "expire", key);
    }
}

/// The options of `SET` and `GETEX`. Each keyword comes with its argument.
#[derive(Default)]
struct Options<'a> {
    condition: Option<(String, &'a [Bytes])>,
    expiry: Option<(String, &'a [Bytes])>,
    returns_old_value: bool,
}

impl<'a> Options<'a> {
    fn parse(arguments: &mut Arguments<'a>) -> CommandResult<Self> {
        let mut options = Self::default();
        while let Some(keyword) = arguments.take_keyword() {
            let (option, argument_count) = match (keyword.as_str(), arguments.command) {
                ("get", "set") => {
                    options.returns_old_value = true;
                    continue;
                }
                ("nx" | "xx", "set") => (&mut options.condition, 0),
                ("ifeq" | "ifne", "set") => (&mut options.condition, 1),
                ("keepttl", "set") | ("persist", "getex") => (&mut options.expiry, 0),
                ("ex" | "px" | "exat" | "pxat", _) => (&mut options.expiry, 1),
                _ => return arguments.refuse_option(&keyword),
            };
            if let Some((previous, _)) = option.as_ref().filter(|(previous, _)| *previous != keyword) {
                // Redis accepts some of these combinations, without documenting their meaning.
                let compares_value = previous.starts_with("if") || keyword.starts_with("if");
                return if compares_value { arguments.refuse_option("two conditions") } else { reject(SYNTAX_ERROR) };
            }
            *option = Some((keyword, arguments.remaining.split_off(..argument_count).ok_or(SYNTAX_ERROR)?));
        }
        Ok(options)
    }

    fn parse_deadline_ms(&self, database: &Database, command: &'static str) -> CommandResult<Option<i64>> {
        let Some((keyword, remaining @ [_])) = &self.expiry else { return Ok(None) };
        let format = match keyword.as_str() {
            "ex" => TimeFormat::SECONDS,
            "px" => TimeFormat::MILLISECONDS,
            "exat" => TimeFormat::UNIX_SECONDS,
            _ => TimeFormat::UNIX_MILLISECONDS,
        };
        format.take_deadline_ms(database, &mut Arguments { command, remaining }, 1).map(Some)
    }
}

fn set_string(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, value) = (arguments.take_bytes()?, arguments.take_bytes()?);
    let options = Options::parse(&mut arguments)?;
    let deadline_ms = options.parse_deadline_ms(database, arguments.command)?;
    let old_value = options.returns_old_value.then(|| get_string(database, key)).transpose()?;
    let is_allowed = match &options.condition {
        None => true,
        Some((keyword, [operand])) => (get_string(database, key)?.as_ref() == Some(operand)) == (keyword == "ifeq"),
        Some((keyword, _)) => database.get_entry(key).is_some() == (keyword == "xx"),
    };
    match deadline_ms {
        _ if !is_allowed => {}
        Some(deadline_ms) => store_expiring_string(database, key, value, deadline_ms),
        None => store_string(database, key, value, options.expiry.and_then(|_| database.get_entry(key)?.deadline_ms)),
    }
    Ok(old_value.map_or(is_allowed.then_some(OK).into(), Reply::from))
}

fn set_with_lifetime(database: &mut Database, mut arguments: Arguments, format: TimeFormat) -> CommandResult {
    let (key, deadline_ms) = (arguments.take_bytes()?, format.take_deadline_ms(database, &mut arguments, 1)?);
    store_expiring_string(database, key, arguments.take_bytes()?, deadline_ms);
    Ok(OK)
}

fn set_strings(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (pairs, replaces_keys) = (arguments.take_pairs()?, arguments.command == "mset");
    let is_allowed = replaces_keys || pairs.iter().all(|[key, _]| database.get_entry(key).is_none());
    if is_allowed {
        pairs.iter().for_each(|[key, value]| store_string(database, key, value, None));
    }
    Ok(if replaces_keys { OK } else { is_allowed.into() })
}

fn replace_string(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let key = arguments.take_bytes()?;
    let old_value = get_string(database, key)?;
    store_string(database, key, arguments.take_bytes()?, None);
    Ok(old_value.into())
}

fn take_string(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let key = arguments.take_bytes()?;
    Ok(get_string(database, key)?.inspect(|_| _ = database.delete_key(key)).into())
}

fn get_and_set_deadline(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, options) = (arguments.take_bytes()?, Options::parse(&mut arguments)?);
    let value = get_string(database, key)?;
    if value.is_some() && options.expiry.is_some() {
        database.set_deadline(key, options.parse_deadline_ms(database, arguments.command)?);
    }
    Ok(value.into())
}

fn delete_conditionally(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let key = arguments.take_bytes()?;
    let is_allowed = match (arguments.take_keyword().as_deref(), arguments.remaining) {
        (None, _) => true,
        (Some(keyword @ ("ifeq" | "ifne")), [operand]) => {
            let value =
                get_string(database, key).or(reject("Key should be of string type if conditions are specified"));
            (value?.as_ref() == Some(operand)) == (keyword == "ifeq")
        }
        (Some(keyword), [_]) => return arguments.refuse_option(keyword),
        _ => return Err(create_arity_error(arguments.command)),
    };
    Ok((is_allowed && database.delete_key(key)).into())
}

fn append_string(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, suffix) = (arguments.take_bytes()?, arguments.take_bytes()?);
    database.update_value(key, "append", |value: &mut Bytes| {
        let mut buffer = Vec::from(std::mem::take(value));
        buffer.extend_from_slice(suffix);
        *value = buffer.into();
        Ok((value.len().into(), true))
    })
}

/// Returns the sum of `increment` and `value`, which is 0 if it is missing.
pub(super) fn add_to_counter(value: Option<&Bytes>, increment: i64, type_error: &str) -> CommandResult<i64> {
    let counter = value.map_or(Some(0), |value| parse_integer(value)).ok_or(type_error)?;
    Ok(counter.checked_add(increment).ok_or("increment or decrement would overflow")?)
}

fn increment_counter(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let key = arguments.take_bytes()?;
    let amount = if arguments.remaining.is_empty() { 1 } else { arguments.take_integer()? };
    let increment = if arguments.command.starts_with("incr") {
        amount
    } else {
        amount.checked_neg().ok_or("decrement would overflow")?
    };
    let sum =
        add_to_counter(get_string(database, key)?.as_ref(), increment, "value is not an integer or out of range")?;
    database.update_value(key, "incrby", |value: &mut Bytes| {
        *value = sum.to_string().into();
        Ok((sum.into(), true))
    })
}
