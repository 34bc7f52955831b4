//! Copies of a finished build whose instructions can log their memory accesses (journal/access-history.md).
//!
//! In the copy for training, all instructions of Rust functions can log. Its run selects some of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Cursor, Write};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use iced_x86::{Instruction, Mnemonic};
use object::elf::{PF_R, PF_X, PT_LOAD, PT_NOTE};
use object::read::elf::{ElfFile64, FileHeader, ProgramHeader};
use object::{Architecture, LittleEndian, Object, ObjectSection, ObjectSegment, ObjectSymbol, SectionKind};
use relaysim_format::RunSpec;
use relaysim_format::shared_libraries::{append_libraries, read_libraries};
use relaysim_format::stub_layout::{CodePatch, STUB_SIZE};

use super::access_stubs::{ByteFlags, LogAddresses, can_access_heap, decode_function, encode_stub, find_windows};
use crate::error::{BuildError, IoContext};
use crate::filesystem::{edit_executable, hash_to_file_name};
use crate::statics::stubs::{add_trailer, encode_jump};

const STUB_SECTION: &str = ".relaysim_stubs";
/// The value of each byte of [`STUB_SECTION`] that no stub uses.
const UNUSED_STUB_BYTE: u8 = 6;
const HEADER_SECTION: &str = ".relaysim_access_patches";
/// The tables of the addresses that the guard modifies for other purposes.
const TRAP_SECTION: &str = ".relaysim_sites";
const PREFETCH_SECTION: &str = ".relaysim_prefetch_sites";
/// Parts of the names of functions that read the log, or that a signal handler executes before it saves a stub's registers.
const UNLOGGED_NAMES: [&str; 5] = ["access_history", "access_record", "access_training", "access_log", "_guard5traps"];
const EDGE_GUARD_SECTION: &str = "__sancov_guards";
const PAGE_SIZE: usize = 4096;

/// Returns the path in `directory` that caches the sites that `spec` selects in the build at `path`.
pub fn locate_selected_sites(directory: &Path, path: &Path, spec: &RunSpec) -> Result<PathBuf, BuildError> {
    let key = (fs::read(path).with_path("read", path)?, serde_json::to_string(spec).expect("its keys are strings"));
    Ok(directory.join(hash_to_file_name(key)).with_extension("sites"))
}

/// Writes the copy for training beside the build at `path`. Returns `None` unless that is for x86-64, and has no edge guards.
///
/// A run of the copy has no verdict. It sends the indices of the selected sites as its profile.
pub fn write_site_training_build(path: &Path) -> Result<Option<PathBuf>, BuildError> {
    let write_build = || {
        let contents = create_training_build(&fs::read(path)?)?;
        contents.map(|contents| write_copy(path, "training", &contents)).transpose()
    };
    write_build().with_path("add the stubs that log accesses to", path)
}

/// Writes a copy of the build at `path` in which the sites with `site_indices` can log, and returns its path.
pub fn write_logging_build(path: &Path, site_indices: &BTreeSet<u32>) -> Result<PathBuf, BuildError> {
    let write_build = || write_copy(path, "logging", &create_logging_build(&fs::read(path)?, site_indices)?);
    write_build().with_path("add the stubs that log accesses to", path)
}

fn write_copy(path: &Path, extension: &str, contents: &[u8]) -> io::Result<PathBuf> {
    // The rename leaves a hard link to an earlier copy unchanged.
    let [temporary_path, path] = ["unfinished", extension].map(|extension| path.with_extension(extension));
    fs::File::options().write(true).create(true).truncate(true).mode(0o755).open(&temporary_path)?;
    edit_executable(&temporary_path, |file| file.write_all(contents))?;
    fs::rename(temporary_path, &path).map(|()| path)
}

/// The stubs need tens of megabytes, so they get a new segment, which the unwinder does not know.
fn create_training_build(contents: &[u8]) -> io::Result<Option<Vec<u8>>> {
    let file = object::File::parse(contents).map_err(io::Error::other)?;
    // Branches of the history are inlined into the user's crates, where their guards would become automatic triggers.
    if file.architecture() != Architecture::X86_64 || file.section_by_name(EDGE_GUARD_SECTION).is_some() {
        return Ok(None);
    }
    // The cache model must see the prefetches, so they can be moved, and keep their hint.
    let (code, mut output) = (Code::read_code(contents, &[TRAP_SECTION])?, contents.to_vec());
    output[code.locate_section(PREFETCH_SECTION)?.1].fill(0);
    let end_address = code.file.segments().map(|segment| segment.address() + segment.size()).max().unwrap_or(0);
    let address = end_address.next_multiple_of(PAGE_SIZE as u64);
    let (segment, header) = code.create_stubs(address, usize::MAX, None)?;
    output[code.locate_section(HEADER_SECTION)?.1].copy_from_slice(&header);

    let headers = code.file.elf_program_headers();
    let index = headers.iter().rposition(|header| [PT_NOTE, PT_LOAD].contains(&header.p_type(LittleEndian)));
    let index = index.filter(|&index| headers[index].p_type(LittleEndian) == PT_NOTE);
    let index = index.ok_or_else(|| io::Error::other("no PT_NOTE header follows the PT_LOAD headers"))?;
    output.resize(output.len().next_multiple_of(PAGE_SIZE), 0);
    let (kind, size) = (u64::from(PT_LOAD.0) | u64::from(PF_R.0 | PF_X.0) << 32, segment.len() as u64);
    let header = [kind, output.len() as u64, address, address, size, size, PAGE_SIZE as u64].map(u64::to_le_bytes);
    let offset = code.file.elf_header().e_phoff(LittleEndian) as usize + index * size_of_val(&header);
    output[offset..][..size_of_val(&header)].copy_from_slice(header.as_flattened());
    output.extend(segment);
    // The index of the libraries must be at the end of the file.
    let libraries = read_libraries(&mut Cursor::new(contents))?;
    if !libraries.is_empty() {
        append_libraries(&mut output, &libraries);
    }
    Ok(Some(output))
}

/// The stubs follow those of the statics, and so have their unwind information.
fn create_logging_build(contents: &[u8], site_indices: &BTreeSet<u32>) -> io::Result<Vec<u8>> {
    let (code, mut output) = (Code::read_code(contents, &[TRAP_SECTION, PREFETCH_SECTION])?, contents.to_vec());
    let (address, range) = code.locate_section(STUB_SECTION)?;
    let used_size = contents[range.clone()].iter().rposition(|&byte| byte != UNUSED_STUB_BYTE).unwrap_or(0) + 1;
    let offset = used_size.next_multiple_of(STUB_SIZE);
    let max_stub_count = (range.len() - offset) / (STUB_SIZE + size_of::<CodePatch>());
    let (stubs, header) = code.create_stubs(address + offset as u64, max_stub_count, Some(site_indices))?;
    output[range.start + offset..][..stubs.len()].copy_from_slice(&stubs);
    output[code.locate_section(HEADER_SECTION)?.1].copy_from_slice(&header);
    Ok(output)
}

/// The Rust functions of an executable.
struct Code<'a> {
    file: ElfFile64<'a, LittleEndian>,
    /// The bytes of each function that can log, by its address.
    functions: BTreeMap<u64, &'a [u8]>,
    start_address: u64,
    /// For each byte from `start_address` to the end of the last function.
    flags: Vec<ByteFlags>,
}

impl<'a> Code<'a> {
    /// `patch_sections` are tables of the addresses of instructions that must not move.
    fn read_code(contents: &'a [u8], patch_sections: &[&str]) -> io::Result<Self> {
        let file = ElfFile64::parse(contents).map_err(io::Error::other)?;
        let (mut functions, mut unlogged_addresses, mut targets) = (BTreeMap::new(), Vec::new(), Vec::new());
        for symbol in file.symbols() {
            let section = symbol.section_index().and_then(|index| file.section_by_index(index).ok());
            let Some(section) = section.filter(|section| section.kind() == SectionKind::Text) else { continue };
            let (name, address) = (symbol.name().unwrap_or_default(), symbol.address());
            targets.push(address);
            if let Ok(Some(bytes @ [_, ..])) = section.data_range(address, symbol.size())
                && section.name() != Ok(STUB_SECTION)
            {
                functions.insert(address, bytes);
                let is_logged = name.starts_with("_R") && !UNLOGGED_NAMES.iter().any(|part| name.contains(part));
                unlogged_addresses.extend((!is_logged).then_some(address));
            }
        }
        let start_address = functions.first_key_value().map_or(0, |(&address, _)| address);
        let end_address = functions.last_key_value().map_or(0, |(address, bytes)| address + bytes.len() as u64);
        let flags = vec![ByteFlags::default(); (end_address - start_address) as usize];
        let mut code = Self { file, functions, start_address, flags };
        code.list_branch_targets(&mut targets)?;
        for address in targets {
            code.get_flags_mut(address).into_iter().for_each(|flags| flags.is_target = true);
        }
        for name in patch_sections {
            for &address in contents[code.locate_section(name)?.1].as_chunks().0 {
                let flags = code.get_flags_mut(u32::from_le_bytes(address).into());
                flags.into_iter().for_each(|flags| flags.is_patched = true);
            }
        }
        unlogged_addresses.iter().for_each(|address| _ = code.functions.remove(address));
        Ok(code)
    }

    fn get_flags_mut(&mut self, address: u64) -> Option<&mut ByteFlags> {
        self.flags.get_mut(address.wrapping_sub(self.start_address) as usize)
    }

    /// Returns the address of a section, and its range in the file.
    fn locate_section(&self, name: &str) -> io::Result<(u64, Range<usize>)> {
        let location = self.file.section_by_name(name).and_then(|section| {
            section.file_range().map(|(offset, size)| (section.address(), offset as usize..(offset + size) as usize))
        });
        location.ok_or_else(|| io::Error::other(format!("the executable has no section {name}")))
    }

    /// Adds a superset of the addresses at which a direct branch, a jump table or a stub of the statics continues.
    fn list_branch_targets(&self, targets: &mut Vec<u64>) -> io::Result<()> {
        let read_section = |name| self.locate_section(name).map(|(address, range)| (address, &self.file.data()[range]));
        let ((data_address, data), (stub_address, stubs)) = (read_section(".rodata")?, read_section(STUB_SECTION)?);
        let is_code = |address: &u64| address.wrapping_sub(self.start_address) < self.flags.len() as u64;
        let add_offset = |base: u64, offset: &[u8; 4]| base.wrapping_add_signed(i32::from_le_bytes(*offset).into());
        for instruction in self.functions.iter().flat_map(|(&address, bytes)| decode_function(bytes, address)) {
            let (operand, last_index) = (instruction.memory_displacement64(), instruction.op_count().saturating_sub(1));
            let immediate = instruction.try_immediate(last_index).unwrap_or(0);
            targets.extend([instruction.near_branch_target(), operand, immediate].into_iter().filter(is_code));
            // The jump tables of position-independent code, such as std's, hold offsets from their own address.
            if instruction.mnemonic() == Mnemonic::Lea {
                let table = data.get(operand.wrapping_sub(data_address) as usize..).unwrap_or_default();
                targets
                    .extend(table.as_chunks().0.iter().map(|offset| add_offset(operand, offset)).take_while(is_code));
            }
        }
        targets.extend(data.array_windows().copied().map(u64::from_le_bytes).filter(is_code));
        let jumps = (stub_address + 4..).zip(stubs.array_windows());
        targets.extend(jumps.map(|(next_address, offset)| add_offset(next_address, offset)).filter(is_code));
        Ok(())
    }

    /// Returns the stubs and the patches for `address`, and the guard's header. All sites log unless `selection` is given.
    ///
    /// The index of a site is its position among the instructions that can access the heap, from 1.
    fn create_stubs(
        &self,
        address: u64,
        max_stub_count: usize,
        selection: Option<&BTreeSet<u32>>,
    ) -> io::Result<(Vec<u8>, Vec<u8>)> {
        let locate_symbol = |name| {
            let symbol = self.file.symbol_by_name(name);
            symbol.map(|symbol| symbol.address()).ok_or_else(|| io::Error::other(format!("there is no symbol {name}")))
        };
        let addresses = LogAddresses {
            log: locate_symbol("relaysim_access_log")?,
            stub_state: locate_symbol("RELAYSIM_STUB_STATE")?,
        };
        let (mut stubs, mut patches, mut site_count) = (Vec::new(), Vec::new(), 1);
        for (&function_address, bytes) in &self.functions {
            let (instructions, mut sites) = (decode_function(bytes, function_address), BTreeMap::new());
            for instruction in instructions.iter().filter(|instruction| can_access_heap(instruction)) {
                if selection.is_none_or(|indices| indices.contains(&site_count)) {
                    let is_prefetch = matches!(instruction.mnemonic(), Mnemonic::Prefetcht0 | Mnemonic::Prefetchw);
                    sites.insert(instruction.ip(), if is_prefetch { 0 } else { site_count });
                }
                site_count += 1;
            }
            let find_site_index = |instruction: &Instruction| sites.get(&instruction.ip()).copied();
            let get_flags = |address| self.flags[(address - self.start_address) as usize];
            for window in find_windows(&instructions, get_flags, |instruction| find_site_index(instruction).is_some()) {
                let (window, stub_address) = (&instructions[window], address + stubs.len() as u64);
                // A stub with a trailer has room for one site.
                let first_site = window.iter().find(|instruction| find_site_index(instruction).is_some());
                let is_logged = |instruction: &Instruction| selection.is_none() || Some(instruction) == first_site;
                let stub = encode_stub(window, stub_address, addresses, |instruction| {
                    find_site_index(instruction).filter(|_| is_logged(instruction))
                });
                let stub = match first_site.filter(|_| selection.is_some()) {
                    Some(site) => stub.and_then(|stub| add_trailer(stub, site.next_ip(), 0)),
                    None => stub,
                };
                let Some(stub) = stub.filter(|_| patches.len() < max_stub_count) else { continue };
                let jump = encode_jump(window[0].ip(), stub_address, CodePatch::LENGTH);
                let [original, jump] = [&bytes[(window[0].ip() - function_address) as usize..], &jump]
                    .map(|bytes| *bytes.first_chunk().expect("a window has room for a jump"));
                patches.push(CodePatch { address: window[0].ip32(), original, jump });
                stubs.extend(stub);
            }
        }
        stubs.resize(stubs.len().next_multiple_of(align_of::<CodePatch>()), 0);
        let training_site_count = if selection.is_none() { site_count } else { 0 };
        let header = [address as u32 + stubs.len() as u32, patches.len() as u32, training_site_count];
        stubs.extend(patches.iter().flat_map(CodePatch::to_bytes));
        Ok((stubs, header.map(u32::to_le_bytes).concat()))
    }
}
