//! The commands that read or change one database. Their checks have the order of Redis, which decides the error.

mod hashes;
mod keys;
mod sets;
mod sorted_sets;
mod strings;

use super::arguments::Arguments;
use super::database::Database;
use super::reply::CommandResult;

pub(super) use keys::flush_database;

/// The name, the arity as `COMMAND INFO` gives it, and the implementation. A negative arity is a minimum.
pub(super) type Command<H> = (&'static str, i8, H);

pub(super) type DatabaseHandler = fn(&mut Database, Arguments<'_>) -> CommandResult;

pub(super) fn find_command(name: &str) -> Option<Command<DatabaseHandler>> {
    let tables = [keys::COMMANDS, strings::COMMANDS, hashes::COMMANDS, sets::COMMANDS, sorted_sets::COMMANDS];
    tables.into_iter().flatten().find(|command| command.0 == name).copied()
}
