//! Commands for hashes. Fields keep the order of their insertion, as those of a small hash do in Redis.

use super::keys::ScanOptions;
use super::strings::add_to_counter;
use super::{Command, DatabaseHandler};
use crate::redis::arguments::Arguments;
use crate::redis::database::{Database, Hash};
use crate::redis::reply::{CommandResult, OK, Reply};
use bytes::Bytes;

pub(super) const COMMANDS: &[Command<DatabaseHandler>] = &[
    ("hdel", -3, delete_fields),
    ("hexists", 3, |database, arguments| read_hash(database, arguments, |hash, rest| hash.contains_key(&rest[0]))),
    ("hget", 3, |database, arguments| read_hash(database, arguments, |hash, rest| hash.get(&rest[0]).cloned())),
    ("hgetall", 2, |database, arguments| read_hash(database, arguments, |hash, _| convert_to_map(hash))),
    ("hincrby", 4, increment_field),
    ("hkeys", 2, |database, arguments| read_hash(database, arguments, |hash, _| Reply::from_iter(hash.keys()))),
    ("hlen", 2, |database, arguments| read_hash(database, arguments, |hash, _| hash.len())),
    ("hmget", -3, |database, arguments| read_hash(database, arguments, list_values)),
    ("hmset", -4, |database, arguments| set_fields(database, arguments).and(Ok(OK))),
    ("hscan", -3, scan_fields),
    ("hset", -4, set_fields),
    ("hsetnx", 4, add_field),
    ("hvals", 2, |database, arguments| read_hash(database, arguments, |hash, _| Reply::from_iter(hash.values()))),
];

/// Calls `read` with the hash of the first argument, and with the other arguments.
fn read_hash<R: Into<Reply>>(
    database: &mut Database,
    mut arguments: Arguments,
    read: fn(&Hash, &[Bytes]) -> R,
) -> CommandResult {
    database.read_value(arguments.take_bytes()?, |hash| read(hash, arguments.remaining).into())
}

fn convert_to_map(hash: &Hash) -> Reply {
    Reply::Map(hash.iter().map(|(field, value)| [field.into(), value.into()]).collect())
}

fn list_values(hash: &Hash, fields: &[Bytes]) -> Reply {
    fields.iter().map(|field| hash.get(field)).collect()
}

fn set_fields(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, pairs) = (arguments.take_bytes()?, arguments.take_pairs()?);
    database.update_value(key, "hset", |hash: &mut Hash| {
        let added_pairs = pairs.iter().filter(|[field, value]| hash.insert(field.clone(), value.clone()).is_none());
        Ok((added_pairs.count().into(), true))
    })
}

fn add_field(database: &mut Database, arguments: Arguments) -> CommandResult {
    let (key, field) = (&arguments.remaining[0], &arguments.remaining[1]);
    let exists = database.read_value(key, |hash: &Hash| hash.contains_key(field))?;
    if exists { Ok(false.into()) } else { set_fields(database, arguments) }
}

fn delete_fields(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    database.update_value(arguments.take_bytes()?, "hdel", |hash: &mut Hash| {
        let count = arguments.remaining.iter().filter_map(|field| hash.shift_remove(field)).count();
        Ok((count.into(), count > 0))
    })
}

fn increment_field(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, field, increment) = (arguments.take_bytes()?, arguments.take_bytes()?, arguments.take_integer()?);
    database.update_value(key, "hincrby", |hash: &mut Hash| {
        let sum = add_to_counter(hash.get(field), increment, "hash value is not an integer")?;
        hash.insert(field.clone(), sum.to_string().into());
        Ok((sum.into(), true))
    })
}

fn scan_fields(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, options) = (arguments.take_bytes()?, ScanOptions::parse(arguments)?);
    database.read_value(key, |hash: &Hash| {
        options.scan_collection(hash.iter().map(|(field, value)| (field, Some(value.clone()))))
    })
}
