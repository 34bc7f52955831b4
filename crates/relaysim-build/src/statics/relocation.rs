//! Rewrites an x86-64 executable so that each process can have its statics at its own addresses.
//!
//! The unit is an input section: a Rust static, the variables of a C file, or a constant that points to either. A section
//! is relocatable if every reference to it is a pointer in another such section, or an instruction that a stub can replace.
//! Any other stays at its linked address, and so does everything that it points to. See journal/relocated-statics.md.

use std::collections::{BTreeMap, BTreeSet};

use iced_x86::{ConstantOffsets, Decoder, DecoderOptions, Instruction, Mnemonic};
use object::{Object, ObjectSection, ObjectSymbol};
use relaysim_format::stub_layout::{STUB_SIZE, locate_first_stub};
use relaysim_format::{RelocatableSection, StaticClass, StaticTable};

use super::initializers::{list_initializers, redirect_function};
use super::link_graph::{DataSection, LinkGraph, ReferenceKind, mark_reachable};
use super::loops::{LoopCopy, Sites, find_loop};
use super::stubs::{Site, StubContext};
use crate::instruction_sites::is_trapped;

/// The guard defines both. The first holds the linked address of each section, followed by the stubs.
const STUB_SECTION: &str = ".relaysim_stubs";
const STATE_SYMBOL: &str = "RELAYSIM_STUB_STATE";

/// Bytes for the executable, at an offset in its file.
pub(super) type Patch = (usize, Vec<u8>);

/// Fills `table.relocatable_sections`, and returns the patches that `file` needs for them.
pub(super) fn relocate_sections(file: &object::File<'_>, mut graph: LinkGraph, table: &mut StaticTable) -> Vec<Patch> {
    let state_symbol = file.symbols().find(|symbol| symbol.name() == Ok(STATE_SYMBOL));
    let (Some(stub_section), Some(state_symbol)) = (file.section_by_name(STUB_SECTION), state_symbol) else {
        return Vec::new();
    };
    let context =
        StubContext { stub_address: stub_section.address(), state_address: state_symbol.address(), section_index: 0 };
    let mut is_fixed = Vec::from_iter(graph.sections.iter().map(|section| !has_isolated_variables(section, table)));
    // A shared library finds a variable of C by its name.
    for symbol in file.dynamic_symbols().filter(|symbol| !symbol.name().is_ok_and(|name| name.starts_with("_R"))) {
        graph.find_section(symbol.address()).into_iter().for_each(|index| is_fixed[index] = true);
    }
    let sites = decode_sites(file, &graph, context, &mut is_fixed);
    let mut site_counts = vec![0; graph.sections.len()];
    sites.values().for_each(|&(_, index)| site_counts[index] += 1);
    let initializer_addresses = list_initializers(file);
    let mut end_offset = locate_first_stub(graph.sections.len()) + initializer_addresses.len() * STUB_SIZE;
    for (is_fixed, site_count) in is_fixed.iter_mut().zip(site_counts).filter(|(is_fixed, _)| !**is_fixed) {
        *is_fixed = end_offset + site_count * STUB_SIZE > stub_section.size() as usize;
        end_offset += if *is_fixed { 0 } else { site_count * STUB_SIZE };
    }
    let addresses = Vec::from_iter(graph.sections.iter().map(|section| section.address));
    remove_fixed_sections(&mut graph, is_fixed);
    let renumber_site =
        |(address, (site, index)): (_, (_, usize))| Some((address, (site, graph.find_section(addresses[index])?)));
    let sites = Sites::from_iter(sites.into_iter().filter_map(renumber_site));
    table.relocatable_sections = describe_sections(file, &graph);

    let mut stubs = Vec::from_iter(graph.sections.iter().flat_map(|section| section.address.to_le_bytes()));
    stubs.resize(locate_first_stub(graph.sections.len()), 0);
    let (mut stub_addresses, mut patches) = (BTreeMap::new(), Vec::new());
    for (&address, (site, index)) in &sites {
        let context = StubContext { section_index: *index as u32, ..context.append_to(&stubs) };
        stubs.extend(site.encode_stub(context).expect("decode_sites has encoded the longest form of each stub"));
        stub_addresses.insert(address, context.stub_address);
        table.relocatable_sections[*index].is_address_taken |= site.is_address_taken();
    }
    for address in initializer_addresses {
        if let Some((jump, stub)) = redirect_function(read_contents(file, address), address, context.append_to(&stubs))
        {
            patches.extend(find_file_offset(file, address).map(|offset| (offset, jump)));
            stubs.extend(stub);
        }
    }
    let mut copied_addresses = BTreeSet::new();
    for (&address, _) in sites.iter().filter(|(_, (site, _))| site.is_indexed()) {
        let source_address =
            graph.references[graph.references.partition_point(|reference| reference.address < address)].source_address;
        if !copied_addresses.contains(&address)
            && let Some(instructions) = find_loop(read_contents(file, source_address), source_address, address)
            && let Some((code, entry_addresses)) =
                copy_loop(&instructions, &sites, &stub_addresses, context.append_to(&stubs))
            && stubs.len() + code.len() <= stub_section.size() as usize
        {
            stubs.extend(code);
            // A site of an inner loop keeps its entry.
            stub_addresses.extend(entry_addresses.into_iter().filter(|&(address, _)| copied_addresses.insert(address)));
        }
    }
    for (address, (site, _)) in &sites {
        patches
            .extend(find_file_offset(file, *address).map(|offset| (offset, site.encode_jump(stub_addresses[address]))));
    }
    patches.extend(find_file_offset(file, stub_section.address()).map(|offset| (offset, stubs)));
    patches
}

/// Returns the code of a copy of the loop `instructions` and of its entries, and the entry's address for each indexed site.
fn copy_loop(
    instructions: &[Instruction],
    sites: &Sites,
    stub_addresses: &BTreeMap<u64, u64>,
    context: StubContext,
) -> Option<(Vec<u8>, BTreeMap<u64, u64>)> {
    let copy = LoopCopy::new(instructions, sites, context)?;
    let (mut code, mut entry_addresses) = (copy.code.clone(), BTreeMap::new());
    for (site, _) in
        instructions.iter().filter_map(|instruction| sites.get(&instruction.ip())).filter(|(site, _)| site.is_indexed())
    {
        let (address, context) = (site.instruction.ip(), context.append_to(&code));
        entry_addresses.insert(address, context.stub_address);
        code.extend(copy.encode_entry(site, stub_addresses[&address], context)?);
    }
    Some((code, entry_addresses))
}

/// Whether `section` is a constant, or holds only variables of which each process starts with its own copy.
fn has_isolated_variables(section: &DataSection, table: &StaticTable) -> bool {
    let addresses = section.address as usize..(section.address + section.size) as usize;
    let symbols = &table.statics[..table.statics.partition_point(|symbol| symbol.address < addresses.end)];
    let symbols = &symbols[symbols.partition_point(|symbol| symbol.address < addresses.start)..];
    // A variable that is aligned to a page is probably passed to `mprotect`.
    section.is_constant
        || (section.alignment as usize) < table.page_size
            && symbols.last().is_some_and(|symbol| symbol.address + symbol.size == addresses.end)
            && symbols.iter().all(|symbol| !matches!(symbol.class, StaticClass::Shared | StaticClass::Inherited))
}

/// Returns each instruction that refers to a section, with the index of that. Marks the targets of any other reference.
fn decode_sites(file: &object::File<'_>, graph: &LinkGraph, context: StubContext, is_fixed: &mut [bool]) -> Sites {
    let mut sites = Sites::new();
    for references in graph.references.chunk_by(|first, second| first.source_address == second.source_address) {
        let source_address = references[0].source_address;
        let code = read_contents(file, source_address);
        let mut decoder = Decoder::with_ip(64, code, source_address, DecoderOptions::NONE);
        let (mut current, mut previous_target) = ((Instruction::default(), ConstantOffsets::default()), None);
        for reference in references {
            let index = reference.target_index;
            if !matches!(reference.kind, ReferenceKind::Operand | ReferenceKind::GotOperand) {
                is_fixed[index] |=
                    reference.kind == ReferenceKind::Fixed || graph.find_section(reference.address).is_none();
                continue;
            }
            while decoder.ip() <= reference.address && decoder.can_decode() {
                let instruction = decoder.decode();
                (current, previous_target) = ((instruction, decoder.get_constant_offsets(&instruction)), None);
            }
            // A stub replaces one operand.
            if let Some(previous_index) = previous_target.replace(index) {
                (is_fixed[previous_index], is_fixed[index]) = (true, true);
            }
            // The guard edits the bytes of a prefetch, whose address does not matter.
            if current.0.mnemonic() == Mnemonic::Prefetcht0 {
                continue;
            }
            let read_got_entry = || read_contents(file, current.0.memory_displacement64()).first_chunk().copied();
            let got_value = (reference.kind == ReferenceKind::GotOperand).then(read_got_entry).flatten();
            let site =
                Site::new(current, reference.address, graph.sections[index].address, got_value.map(u64::from_le_bytes));
            let longest_context = StubContext { section_index: u16::MAX.into(), ..context };
            match site.filter(|site| !is_trapped(&current.0) && site.encode_stub(longest_context).is_some()) {
                Some(site) => _ = sites.insert(site.instruction.ip(), (site, index)),
                None => is_fixed[index] = true,
            }
        }
    }
    sites
}

/// Removes the sections for which `is_fixed` is true, what they point to, and the constants that then need no copy.
fn remove_fixed_sections(graph: &mut LinkGraph, mut is_fixed: Vec<bool>) {
    let mut target_indices = vec![Vec::new(); graph.sections.len()];
    for reference in &graph.references {
        graph
            .find_section(reference.address)
            .into_iter()
            .for_each(|index| target_indices[index].push(reference.target_index));
    }
    mark_reachable(&mut is_fixed, &target_indices);
    graph.retain_sections(&Vec::from_iter(is_fixed.iter().map(|is_fixed| !is_fixed)));
    graph.remove_independent_constants();
}

fn describe_sections(file: &object::File<'_>, graph: &LinkGraph) -> Vec<RelocatableSection> {
    let pointers = graph.references.iter().filter(|reference| reference.kind == ReferenceKind::Pointer);
    let pointed_indices = BTreeSet::from_iter(pointers.clone().map(|pointer| pointer.target_index));
    let mut sections = Vec::from_iter(graph.sections.iter().enumerate().map(|(index, section)| RelocatableSection {
        address: section.address as usize,
        size: section.size as usize,
        alignment: section.alignment as usize,
        is_zeroed: find_file_offset(file, section.address).is_none(),
        is_address_taken: pointed_indices.contains(&index),
        pointers: Vec::new(),
    }));
    for pointer in pointers {
        let section =
            &mut sections[graph.find_section(pointer.address).expect("any other pointer has fixed its target")];
        section.pointers.push((pointer.address as usize - section.address, pointer.target_index));
    }
    sections
}

/// Returns the bytes from `address` to the end of its output section.
fn read_contents<'a>(file: &object::File<'a>, address: u64) -> &'a [u8] {
    let read_section = |section: object::Section<'a, '_>| {
        let offset = address.checked_sub(section.address()).filter(|_| section.address() != 0)?;
        section.data().ok()?.get(offset as usize..).filter(|bytes| !bytes.is_empty())
    };
    file.sections().find_map(read_section).unwrap_or_default()
}

fn find_file_offset(file: &object::File<'_>, address: u64) -> Option<usize> {
    file.sections().filter(|section| section.address() != 0).find_map(|section| {
        let ((file_offset, size), offset) = (section.file_range()?, address.checked_sub(section.address())?);
        (offset < size).then_some((file_offset + offset) as usize)
    })
}
