//! Commands for sorted sets.

use std::ops::{Bound, RangeBounds};

use bytes::Bytes;

use super::keys::ScanOptions;
use super::{Command, DatabaseHandler};
use crate::redis::arguments::{Arguments, SYNTAX_ERROR, parse_float};
use crate::redis::database::{Database, SortedSet};
use crate::redis::reply::{CommandResult, Reply, format_double, reject};

pub(super) const COMMANDS: &[Command<DatabaseHandler>] = &[
    ("zadd", -4, add_members),
    ("zcard", 2, |database, mut arguments| Ok(database.read_value(arguments.take_bytes()?, SortedSet::len)?.into())),
    ("zcount", 4, count_range),
    ("zincrby", 4, add_members),
    ("zmscore", -3, get_scores),
    ("zpopmax", -2, pop_members),
    ("zpopmin", -2, pop_members),
    ("zrange", -4, list_range),
    ("zrangebyscore", -4, list_range),
    ("zrank", -3, find_rank),
    ("zrem", -3, |database, mut arguments| {
        remove_members(database, arguments.take_bytes()?, arguments.remaining, "zrem")
    }),
    ("zremrangebyrank", 4, remove_range),
    ("zremrangebyscore", 4, remove_range),
    ("zrevrange", -4, list_range),
    ("zrevrangebyscore", -4, list_range),
    ("zrevrank", -3, find_rank),
    ("zscan", -3, scan_members),
    ("zscore", 3, get_scores),
];

fn add_members(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, mut flags) = (arguments.take_bytes()?, [false; 6]);
    while let Some(index) = ["nx", "xx", "gt", "lt", "ch", "incr"].iter().position(|name| arguments.take_flag(name)) {
        flags[index] = true;
    }
    let [only_adds, only_updates, only_raises, only_lowers, counts_changes, is_increment] = flags;
    let is_increment = is_increment || arguments.command == "zincrby";
    let pairs = arguments.take_pairs().ok().filter(|pairs| !pairs.is_empty()).ok_or(SYNTAX_ERROR)?;
    if only_adds && only_updates {
        return reject("XX and NX options at the same time are not compatible");
    } else if only_adds && (only_raises || only_lowers) || only_raises && only_lowers {
        return reject("GT, LT, and/or NX options at the same time are not compatible");
    } else if is_increment && pairs.len() > 1 {
        return reject("INCR option supports a single increment-element pair");
    }
    let scores = pairs.iter().map(|pair| Arguments { remaining: pair, ..arguments }.take_float());
    let scores = scores.collect::<CommandResult<Vec<_>>>()?;
    database.update_value(key, if is_increment { "zincr" } else { "zadd" }, |set: &mut SortedSet| {
        let (old_length, mut change_count, mut last_score) = (set.len(), 0, None);
        for ([_, member], operand) in pairs.iter().zip(scores) {
            let old_score = set.get_score(member);
            let score = old_score.filter(|_| is_increment).map_or(operand, |old_score| old_score + operand);
            match old_score {
                None if only_updates => continue,
                Some(_) if only_adds => continue,
                _ if score.is_nan() => return reject("resulting score is not a number (NaN)"),
                Some(old_score) if only_raises && score <= old_score || only_lowers && score >= old_score => continue,
                Some(old_score) if score == old_score => {}
                _ => set.insert(member, score),
            }
            change_count += usize::from(old_score != Some(score));
            last_score = Some(score);
        }
        let count = if counts_changes { change_count } else { set.len() - old_length };
        Ok((if is_increment { last_score.into() } else { count.into() }, change_count > 0))
    })
}

fn get_scores(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    database.read_value(arguments.take_bytes()?, |set: &SortedSet| {
        let mut scores = arguments.remaining.iter().map(|member| set.get_score(member));
        if arguments.command == "zscore" { scores.next().into() } else { scores.collect() }
    })
}

fn iterate_members(set: &SortedSet, is_reversed: bool) -> Box<dyn Iterator<Item = (&Bytes, f64)> + '_> {
    if is_reversed { Box::new(set.iter().rev()) } else { Box::new(set.iter()) }
}

fn find_rank(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, member, has_score) = (arguments.take_bytes()?, arguments.take_bytes()?, arguments.take_flag("withscore"));
    arguments.expect_end()?;
    database.read_value(key, |set| {
        let rank = iterate_members(set, arguments.command == "zrevrank").position(|(other, _)| other == member);
        match rank {
            Some(rank) if has_score => Reply::Array(vec![rank.into(), set.get_score(member).into()]),
            None if has_score => Reply::NullArray,
            _ => rank.into(),
        }
    })
}

enum Range {
    /// The first and the last rank. A negative one counts from the end.
    Ranks(i64, i64),
    Scores(Bound<f64>, Bound<f64>),
}

impl Range {
    fn parse(arguments: &mut Arguments, uses_scores: bool, is_reversed: bool) -> CommandResult<Self> {
        if !uses_scores {
            return Ok(Self::Ranks(arguments.take_integer()?, arguments.take_integer()?));
        }
        let mut take_bound = || -> CommandResult<_> {
            // Unlike a score, a bound can be empty, start with spaces, underflow and overflow.
            let parse_bound =
                |text: &[u8]| if text.is_empty() { Ok(Some(0.0)) } else { parse_float(text.trim_ascii_start()) };
            let bound = match &arguments.take_bytes()?[..] {
                [b'(', score @ ..] => parse_bound(score)?.map(Bound::Excluded),
                score => parse_bound(score)?.map(Bound::Included),
            };
            Ok(bound.ok_or("min or max is not a float")?)
        };
        let (first, last) = (take_bound()?, take_bound()?);
        Ok(if is_reversed { Self::Scores(last, first) } else { Self::Scores(first, last) })
    }

    fn select_members<'a>(
        &self,
        set: &'a SortedSet,
        is_reversed: bool,
    ) -> Box<dyn Iterator<Item = (&'a Bytes, f64)> + 'a> {
        let members = iterate_members(set, is_reversed);
        match *self {
            Self::Ranks(first, last) => {
                let resolve = |rank: i64| if rank < 0 { rank + set.len() as i64 } else { rank };
                let [start, end] = [resolve(first), resolve(last).saturating_add(1)].map(|rank| rank.max(0) as usize);
                Box::new(members.take(end).skip(start))
            }
            Self::Scores(minimum, maximum) => {
                Box::new(members.filter(move |(_, score)| (minimum, maximum).contains(score)))
            }
        }
    }
}

fn convert_to_pairs<'a>(members: impl Iterator<Item = (&'a Bytes, f64)>) -> Vec<[Reply; 2]> {
    members.map(|(member, score)| [member.into(), score.into()]).collect()
}

fn list_range(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, command) = (arguments.take_bytes()?, arguments.command);
    let (mut uses_scores, mut is_reversed) = (command.ends_with("byscore"), command.starts_with("zrev"));
    let (mut has_scores, mut offset, mut count) = (false, 0, -1);
    let mut options = Arguments { remaining: &arguments.remaining[2..], command };
    while let Some(option) = options.take_keyword() {
        match option.as_str() {
            "withscores" => has_scores = true,
            "limit" if options.remaining.len() >= 2 => {
                (offset, count) = (options.take_integer()?, options.take_integer()?)
            }
            "byscore" if command == "zrange" && !uses_scores => uses_scores = true,
            "rev" if command == "zrange" && !is_reversed => is_reversed = true,
            "limit" | "byscore" | "rev" => return reject(SYNTAX_ERROR),
            _ => return options.refuse_option(&option),
        }
    }
    if !uses_scores && count != -1 {
        return reject("syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX");
    }
    let range = Range::parse(&mut arguments, uses_scores, is_reversed)?;
    let [offset, count] = [offset * i64::from(uses_scores), count].map(|value| value.try_into().unwrap_or(usize::MAX));
    database.read_value(key, |set| {
        let members = range.select_members(set, is_reversed).skip(offset).take(count);
        if has_scores { Reply::Pairs(convert_to_pairs(members)) } else { members.map(|(member, _)| member).collect() }
    })
}

fn count_range(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, range) = (arguments.take_bytes()?, Range::parse(&mut arguments, true, false)?);
    database.read_value(key, |set| range.select_members(set, false).count().into())
}

fn remove_members(database: &mut Database, key: &Bytes, members: &[Bytes], event: &'static str) -> CommandResult {
    database.update_value(key, event, |set: &mut SortedSet| {
        let count = members.iter().filter(|member| set.remove(member)).count();
        Ok((count.into(), count > 0))
    })
}

fn remove_range(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let uses_scores = arguments.command.ends_with("byscore");
    let (key, range) = (arguments.take_bytes()?, Range::parse(&mut arguments, uses_scores, false)?);
    let list_members = |set: &_| Vec::from_iter(range.select_members(set, false).map(|(member, _)| member.clone()));
    let members = database.read_value(key, list_members)?;
    remove_members(database, key, &members, arguments.command)
}

fn pop_members(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, count) = (arguments.take_bytes()?, arguments.take_optional_count()?);
    let (members, pairs) = database.read_value(key, |set| {
        let select = || iterate_members(set, arguments.command == "zpopmax").take(count.unwrap_or(1) as usize);
        (Vec::from_iter(select().map(|(member, _)| member.clone())), convert_to_pairs(select()))
    })?;
    remove_members(database, key, &members, arguments.command)?;
    Ok(if count.is_some() { Reply::Pairs(pairs) } else { Reply::Array(pairs.into_flattened()) })
}

fn scan_members(database: &mut Database, mut arguments: Arguments) -> CommandResult {
    let (key, options) = (arguments.take_bytes()?, ScanOptions::parse(arguments)?);
    database.read_value(key, |set: &SortedSet| {
        options.scan_collection(set.iter().map(|(member, score)| (member, Some(format_double(score).into()))))
    })
}
