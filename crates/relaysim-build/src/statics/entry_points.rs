//! The entry points of the programs in an executable.

use std::io;

use object::{Object, ObjectSymbol};

use super::names::RustName;
use crate::programs::linked_crates::LinkedCrates;

pub(super) struct EntryPoint<'a> {
    pub address: usize,
    /// The hash of the binary's own crate.
    pub crate_hash: Option<&'a str>,
    pub linked_crates: Option<&'a LinkedCrates>,
}

pub(super) fn list_entry_points<'a>(
    file: &object::File<'a>,
    programs: &'a [LinkedCrates],
) -> io::Result<Vec<EntryPoint<'a>>> {
    let functions = file.symbols().filter_map(|symbol| Some((symbol.name().ok()?, symbol.address() as usize)));
    let is_entry_point = |symbol: &str| symbol.contains("5Entry8run_main") && symbol.contains("__relaysim_program");
    let describe_entry_point = |(symbol, address)| {
        let mut linked_crates = None;
        for program in programs {
            linked_crates = program.has_entry_point(symbol)?.then_some(program).or(linked_crates);
        }
        Ok(EntryPoint { address, crate_hash: RustName::parse(symbol).map(|name| name.crate_hash), linked_crates })
    };
    functions.filter(|function| is_entry_point(function.0)).map(describe_entry_point).collect()
}
