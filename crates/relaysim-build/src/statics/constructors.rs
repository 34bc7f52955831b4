//! The constructors that are written in Rust, and the programs that they belong to.

use std::collections::BTreeMap;
use std::io;

use object::{Object, ObjectSection};
use relaysim_format::StaticTable;

use super::entry_points::{EntryPoint, list_entry_points};
use super::names::RustName;
use crate::programs::linked_crates::LinkedCrates;

pub(super) fn list_rust_constructors(file: &object::File<'_>) -> Vec<usize> {
    let entries = file.section_by_name(".init_array").and_then(|section| section.data().ok()).unwrap_or_default();
    let symbols = file.symbol_map();
    let is_code_under_test = |&address: &u64| {
        let name = symbols.before(address).and_then(|symbol| RustName::parse(symbol.name()));
        name.is_some_and(|name| !["relaysim::harness::", "std::"].iter().any(|prefix| name.path.starts_with(prefix)))
    };
    let addresses = entries.as_chunks().0.iter().copied().map(u64::from_le_bytes);
    addresses.filter(is_code_under_test).map(|address| address as usize).collect()
}

/// Fills `program_constructors` and `omitted_constructors` of `table`.
pub(super) fn assign_constructors(
    file: &object::File<'_>,
    programs: &[LinkedCrates],
    table: &mut StaticTable,
) -> io::Result<()> {
    if programs.is_empty() {
        return Ok(());
    }
    // The symbols and addresses of the constructors, by the hash and name of their crate.
    let (symbols, mut crates) = (file.symbol_map(), BTreeMap::<_, (Vec<_>, Vec<_>)>::new());
    for &address in &table.rust_constructors {
        let symbol = symbols.before(address as u64).map_or("", |symbol| symbol.name());
        if let Some(name) = RustName::parse(symbol) {
            crates.entry((name.crate_hash, name.crate_name)).or_default().extend([(symbol, address)]);
        }
    }
    // The optimizer merges equal functions, whose symbol then names only one of their crates.
    let is_unique = |address: &&usize| table.rust_constructors.iter().filter(|other| other == address).count() == 1;
    for EntryPoint { address: entry_address, crate_hash: own_hash, linked_crates } in list_entry_points(file, programs)?
    {
        for (&(crate_hash, crate_name), (symbols, addresses)) in &crates {
            let create_pair = |&address: &usize| (entry_address, address);
            if Some(crate_hash) == own_hash {
                table.program_constructors.extend(addresses.iter().map(create_pair));
            } else if let Some(linked_crates) = linked_crates
                && !linked_crates.has_crate(crate_name, symbols)?
            {
                table.omitted_constructors.extend(addresses.iter().filter(is_unique).map(create_pair));
            }
        }
    }
    Ok(())
}
