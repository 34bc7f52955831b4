//! The entries of `linkme` slices that each program has. The linker builds one section for all of them.

use std::collections::BTreeMap;
use std::io;

use object::{Object, ObjectSection, ObjectSymbol};
use relaysim_format::{ProgramSlice, StaticTable};

use super::entry_points::{EntryPoint, list_entry_points};
use super::names::RustName;
use crate::programs::linked_crates::LinkedCrates;

/// `probe/source_edits.rs` adds this variable to linkme.
const SELECTOR_SYMBOL: &str = "relaysim_slice_selector";

/// Fills `program_slices` and `slice_selector_address` of `table`.
pub(super) fn assign_entries(
    file: &object::File<'_>,
    programs: &[LinkedCrates],
    table: &mut StaticTable,
) -> io::Result<()> {
    let is_slice = |name: &str| name.starts_with("linkme_");
    let sections = Vec::from_iter(file.sections().filter(|section| section.name().is_ok_and(is_slice)));
    if programs.is_empty() {
        return Ok(());
    }
    table.slice_selector_address = file.symbol_by_name(SELECTOR_SYMBOL).map(|symbol| symbol.address() as usize);
    let entry_points = list_entry_points(file, programs)?;
    for section in sections {
        // The symbols and addresses of the entries, by the hash and name of their crate.
        let mut crates = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for symbol in file.symbols().filter(|symbol| symbol.section_index() == Some(section.index())) {
            let (text, start) = (symbol.name().unwrap_or_default(), symbol.address() as usize);
            if let Some(name) = RustName::parse(text).filter(|_| symbol.size() > 0) {
                crates
                    .entry((name.crate_hash, name.crate_name))
                    .or_default()
                    .extend([(text, start..start + symbol.size() as usize)]);
            }
        }
        let section_name = section.name().unwrap_or_default();
        let all_symbols = Vec::from_iter(crates.values().flat_map(|(symbols, _)| symbols).copied());
        // linkme makes the linked section writable. The entries have one type, so one read-only entry shows that all are.
        let mut is_constant = false;
        for (program, (_, crate_name)) in
            programs.iter().flat_map(|program| crates.keys().map(move |key| (program, key)))
        {
            is_constant = is_constant || program.has_read_only_section(crate_name, section_name)?;
        }
        let range = section.address() as usize..(section.address() + section.size()) as usize;
        for &EntryPoint { address: entry_address, crate_hash: own_hash, linked_crates } in &entry_points {
            let Some(linked_crates) = linked_crates else { continue };
            let mut omitted_ranges = Vec::new();
            for (&(crate_hash, crate_name), (symbols, ranges)) in &crates {
                if Some(crate_hash) != own_hash && !linked_crates.has_crate(crate_name, symbols)? {
                    omitted_ranges.extend(ranges);
                }
            }
            omitted_ranges.sort_by_key(|omitted| omitted.start);
            let starts = [range.start].into_iter().chain(omitted_ranges.iter().map(|omitted| omitted.end));
            let ends = omitted_ranges.iter().map(|omitted| omitted.start).chain([range.end]);
            let parts = Vec::from_iter(starts.zip(ends).map(|(start, end)| start..end).filter(|part| !part.is_empty()));
            // Joining the parts copies them, which would detach an entry from its static.
            let can_copy = || io::Result::Ok(is_constant && !linked_crates.uses_address(section_name, &all_symbols)?);
            if !omitted_ranges.is_empty() && (parts.len() < 2 || can_copy()?) {
                table.program_slices.push(ProgramSlice { entry_address, section: range.clone(), parts });
            }
        }
    }
    Ok(())
}
