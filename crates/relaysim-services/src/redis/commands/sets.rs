//! Commands for sets.

use std::hash::{BuildHasher, RandomState};

use bytes::Bytes;

use super::keys::ScanOptions;
use super::{Command, DatabaseHandler};
use crate::redis::arguments::{Arguments, parse_integer};
use crate::redis::database::{Database, Set};
use crate::redis::reply::{CommandResult, Reply};

pub(super) const COMMANDS: &[Command<DatabaseHandler>] = &[
    ("sadd", -3, |database, mut arguments| add_members(database, arguments.take_bytes()?, arguments.remaining)),
    ("scard", 2, |database, mut arguments| database.read_value(arguments.take_bytes()?, |set: &Set| set.len().into())),
    ("sdiff", -2, |database, keys| combine_sets(database, keys, |set, other| &set - other)),
    ("sinter", -2, |database, keys| combine_sets(database, keys, |set, other| &set & other)),
    ("sismember", 3, check_membership),
    ("smembers", 2, |database, mut arguments| database.read_value(arguments.take_bytes()?, list_members)),
    ("smismember", -3, check_membership),
    ("spop", -2, pop_members),
    ("srandmember", -2, draw_members),
    ("srem", -3, |database, mut arguments| {
        remove_members(database, arguments.take_bytes()?, arguments.remaining, "srem")
    }),
    ("sscan", -3, scan_members),
    ("sunion", -2, |database, keys| combine_sets(database, keys, |set, other| &set | other)),
];

/// Redis keeps a small set of integers sorted, and another small set in the order of insertion.
fn list_members(set: &Set) -> Reply {
    let mut members = Vec::from_iter(set);
    if members.iter().all(|member| parse_integer(member).is_some()) {
        members.sort_by_cached_key(|member| parse_integer(member));
    }
    Reply::Set(members.into_iter().map(Reply::from).collect())
}

fn add_members(database: &mut Database, key: &Bytes, members: &[Bytes]) -> CommandResult {
    database.update_value(key, "sadd", |set: &mut Set| {
        let count = members.iter().filter(|&member| set.insert(member.clone())).count();
        Ok((count.into(), count > 0))
    })
}

fn remove_members(database: &mut Database, key: &Bytes, members: &[Bytes], event: &'static str) -> CommandResult {
    database.update_value(key, event, |set: &mut Set| {
        let count = members.iter().filter(|&member| set.shift_remove(member)).count();
        Ok((count.into(), count > 0))
    })
}

fn check_membership(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    database.read_value(arguments.take_bytes()?, |set: &Set| {
        let mut results = arguments.remaining.iter().map(|member| set.contains(member));
        if arguments.command == "sismember" { results.next().into() } else { results.collect() }
    })
}

fn combine_sets(database: &mut Database, mut keys: Arguments, combine: fn(Set, &Set) -> Set) -> CommandResult {
    let first_set = database.read_value(keys.take_bytes()?, Set::clone)?;
    let mut other_keys = keys.remaining.iter();
    Ok(list_members(&other_keys.try_fold(first_set, |set, key| database.read_value(key, |other| combine(set, other)))?))
}

/// Returns `count` distinct members, or `-count` with repetitions. The hasher's keys follow the seed of the run.
fn select_members(set: &Set, count: i64) -> Vec<Bytes> {
    let (hasher, length) = (RandomState::new(), count.unsigned_abs() as usize);
    if count < 0 && !set.is_empty() {
        return (0..length).map(|index| set[hasher.hash_one(index) as usize % set.len()].clone()).collect();
    }
    let mut members = Vec::from_iter(set);
    members.sort_by_cached_key(|member| hasher.hash_one(member));
    members.into_iter().take(length).cloned().collect()
}

fn draw_members(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, count) = (arguments.take_bytes()?, arguments.take_optional_integer()?);
    let members = database.read_value(key, |set| select_members(set, count.unwrap_or(1)))?;
    Ok(if count.is_some() { members.into_iter().collect() } else { members.first().into() })
}

fn pop_members(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, count) = (arguments.take_bytes()?, arguments.take_optional_count()?);
    let members = database.read_value(key, |set| select_members(set, count.unwrap_or(1)))?;
    remove_members(database, key, &members, "spop")?;
    Ok(if count.is_some() { Reply::Set(members.iter().map(Reply::from).collect()) } else { members.first().into() })
}

fn scan_members(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, options) = (arguments.take_bytes()?, ScanOptions::parse(arguments)?);
    database.read_value(key, |set: &Set| options.scan_collection(set.iter().map(|member| (member, None))))
}
