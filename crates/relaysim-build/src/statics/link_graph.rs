//! The references to each writable input section of an x86-64 executable, from lld's link map and the object files.
//!
//! The executable alone is not enough: an operand such as `TABLE - 8000` can lie in another variable, and an address looks
//! like an integer. A relocation has the addend, so the linked value gives the target exactly.

use std::collections::{BTreeMap, HashMap};
use std::error::Error;
use std::io::Write;
use std::path::Path;
use std::{fs, io};

use object::elf::{self, FileHeader64};
use object::read::archive::ArchiveFile;
use object::read::elf::{FileHeader, Rela, SectionHeader, Sym};
use object::{LittleEndian, Object, ObjectSection, SectionIndex, SymbolIndex};
use serde::{Deserialize, Serialize};

use super::PAGED_SECTION_NAMES;

/// The file that replaces the linker's inputs, which are large. Change the name with the format of [`LinkGraph`].
const CACHE_FILE: &str = "graph-1.json";
const CONSTANT_SECTION_NAMES: [&str; 3] = [".rodata", ".data.rel.ro", ".relaysim_constants"];

/// The variables, the constants from which pointers lead to one, and every reference to either.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct LinkGraph {
    /// Sorted by address.
    pub sections: Vec<DataSection>,
    pub references: Vec<Reference>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct DataSection {
    pub address: u64,
    pub size: u64,
    pub alignment: u64,
    pub is_constant: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Reference {
    /// The address of the field that the linker has filled.
    pub address: u64,
    /// The start of the input section that contains the field.
    pub source_address: u64,
    /// An index into [`LinkGraph::sections`].
    pub target_index: usize,
    pub kind: ReferenceKind,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ReferenceKind {
    /// A 64-bit address in data.
    Pointer,
    /// An immediate or a displacement of an instruction.
    Operand,
    /// The displacement of an entry of the GOT, which holds the address.
    GotOperand,
    /// A field that cannot hold or produce a 64-bit address.
    Fixed,
}

type GraphResult<T> = Result<T, Box<dyn Error>>;

/// A line of the link map.
struct InputSection<'a> {
    name: &'a str,
    address: u64,
    size: u64,
}

/// By the path of a file, and then by the name of its member, or by "" if the file is no archive.
type InputSections<'a> = BTreeMap<&'a str, HashMap<&'a str, Vec<InputSection<'a>>>>;

impl LinkGraph {
    /// Reads what `probe/linker.rs` has kept in `directory` for `executable`. The graph is empty unless it is complete.
    pub(super) fn load_graph(directory: &Path, executable: &object::File<'_>) -> io::Result<Self> {
        let cache_path = directory.join(CACHE_FILE);
        if let Some(graph) = fs::read(&cache_path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok()) {
            return Ok(graph);
        }
        let Ok(map) = fs::read(directory.join("map")) else { return Ok(Self::default()) };
        let graph = read_graph(&String::from_utf8_lossy(&map), directory, executable).unwrap_or_else(|error| {
            let _ = writeln!(io::stderr(), "note: each switch between hosts will copy their statics, because {error}");
            Self::default()
        });
        fs::write(&cache_path, serde_json::to_vec(&graph)?)?;
        for entry in fs::read_dir(directory)? {
            Some(entry?.path()).filter(|path| *path != cache_path).map(fs::remove_file).transpose()?;
        }
        Ok(graph)
    }

    pub(super) fn find_section(&self, address: u64) -> Option<usize> {
        let index = self.sections.partition_point(|section| section.address <= address).checked_sub(1)?;
        (address - self.sections[index].address < self.sections[index].size).then_some(index)
    }

    /// Keeps the sections for which `is_kept` is true, and the references to them.
    pub(super) fn retain_sections(&mut self, is_kept: &[bool]) {
        let new_indices = Vec::from_iter(
            is_kept.iter().scan(0, |count, &is_kept| Some(std::mem::replace(count, *count + usize::from(is_kept)))),
        );
        self.references.retain(|reference| is_kept[reference.target_index]);
        self.references.iter_mut().for_each(|reference| reference.target_index = new_indices[reference.target_index]);
        let mut flags = is_kept.iter();
        self.sections.retain(|_| flags.next() == Some(&true));
    }

    /// Removes each constant from which no chain of references leads to a variable.
    pub(super) fn remove_independent_constants(&mut self) {
        let mut source_indices = vec![Vec::new(); self.sections.len()];
        for reference in &self.references {
            source_indices[reference.target_index].extend(self.find_section(reference.address));
        }
        let mut is_kept = Vec::from_iter(self.sections.iter().map(|section| !section.is_constant));
        mark_reachable(&mut is_kept, &source_indices);
        self.retain_sections(&is_kept);
    }
}

/// Marks every index that `edges` lead to from a marked one.
pub(super) fn mark_reachable(is_marked: &mut [bool], edges: &[Vec<usize>]) {
    let mut pending_indices = Vec::from_iter((0..is_marked.len()).filter(|&index| is_marked[index]));
    while let Some(index) = pending_indices.pop() {
        pending_indices.extend(edges[index].iter().filter(|&&next| !std::mem::replace(&mut is_marked[next], true)));
    }
}

/// Returns `None` if `map` is not in lld's format.
fn parse_map(map: &str) -> Option<(Vec<DataSection>, InputSections<'_>)> {
    const INPUT_INDENT: &str = "        ";
    let (header, lines) = map.split_once('\n')?;
    header.split_whitespace().eq(["VMA", "LMA", "Size", "Align", "Out", "In", "Symbol"]).then_some(())?;
    let (mut data_sections, mut input_sections, mut output_name) = (Vec::new(), InputSections::new(), "");
    for mut line in lines.lines() {
        let mut read_field = || {
            let field;
            (field, line) = line.trim_ascii_start().split_once(' ')?;
            Some(field)
        };
        let [address, _, size, _] = [read_field()?, read_field()?, read_field()?, read_field()?];
        let Some(entry) = line.strip_prefix(INPUT_INDENT) else {
            output_name = if address == "0" { "" } else { line };
            continue;
        };
        // The other lines are symbols, commands of the linker script, and sections that are not loaded.
        if entry.starts_with(' ') || ["", ".eh_frame"].contains(&output_name) {
            continue;
        }
        let Some((file, name)) = entry.strip_suffix(')').and_then(|entry| entry.rsplit_once(":(")) else { continue };
        let [address, size] = [u64::from_str_radix(address, 16).ok()?, u64::from_str_radix(size, 16).ok()?];
        if file == "<internal>" || size == 0 || name == "COMMON" {
            continue;
        }
        let is_constant = CONSTANT_SECTION_NAMES.contains(&output_name);
        if is_constant || PAGED_SECTION_NAMES.contains(&output_name) {
            data_sections.push(DataSection { address, size, alignment: 1, is_constant });
        }
        let (path, member) = file.strip_suffix(')').and_then(|file| file.rsplit_once('(')).unwrap_or((file, ""));
        input_sections.entry(path).or_default().entry(member).or_default().push(InputSection { name, address, size });
    }
    data_sections.sort_by_key(|section| section.address);
    Some((data_sections, input_sections))
}

fn read_graph(map: &str, directory: &Path, executable: &object::File<'_>) -> GraphResult<LinkGraph> {
    let (sections, input_sections) = parse_map(map).ok_or("the linker is not lld")?;
    let loaded_sections = executable.sections().filter(|section| section.address() != 0);
    let mut reader = ReferenceReader {
        graph: LinkGraph { sections, references: Vec::new() },
        contents: loaded_sections.filter_map(|section| Some((section.address(), section.data().ok()?))).collect(),
        got: executable.section_by_name(".got").map_or(0..0, |got| got.address()..got.address() + got.size()),
    };
    reader.contents.retain(|(_, bytes)| !bytes.is_empty());
    reader.contents.sort_by_key(|&(address, _)| address);
    for (path, members) in &input_sections {
        reader.read_file(Path::new(path), directory, members).map_err(|error| format!("of {path}: {error}"))?;
    }
    let mut graph = reader.graph;
    graph.remove_independent_constants();
    graph.references.sort_by_key(|reference| reference.address);
    Ok(graph)
}

struct ReferenceReader<'a> {
    graph: LinkGraph,
    /// The address and the bytes of each loaded section of the executable, sorted.
    contents: Vec<(u64, &'a [u8])>,
    got: std::ops::Range<u64>,
}

impl ReferenceReader<'_> {
    fn read_bytes<const LENGTH: usize>(&self, address: u64) -> Option<[u8; LENGTH]> {
        let (start, bytes) = self.contents[self.contents.partition_point(|entry| entry.0 <= address).checked_sub(1)?];
        bytes.get((address - start) as usize..)?.first_chunk().copied()
    }

    /// Adds the references of the object file or archive at `path`, or of its hard link in `directory`.
    fn read_file(
        &mut self,
        path: &Path,
        directory: &Path,
        members: &HashMap<&str, Vec<InputSection<'_>>>,
    ) -> GraphResult<()> {
        let contents = fs::read(directory.join(path.file_name().unwrap_or_default())).or_else(|_| fs::read(path))?;
        if let Some(sections) = members.get("") {
            return self.read_object(&contents, &path.to_string_lossy(), sections);
        }
        let mut read_count = 0;
        for member in ArchiveFile::parse(&*contents)?.members() {
            let member = member?;
            if let Some((name, sections)) = members.get_key_value(&*String::from_utf8_lossy(member.name())) {
                self.read_object(member.data(&*contents)?, name, sections)?;
                read_count += 1;
            }
        }
        if read_count == members.len() { Ok(()) } else { Err("two members have one name".into()) }
    }

    /// Adds the references of the `linked_sections` of the object file `file_name`, whose contents are `data`.
    fn read_object(&mut self, data: &[u8], file_name: &str, linked_sections: &[InputSection<'_>]) -> GraphResult<()> {
        let endian = LittleEndian;
        // A member of an archive need not be aligned.
        let aligned_copy = (!data.as_ptr().addr().is_multiple_of(8)).then(|| data.to_vec());
        let data = aligned_copy.as_deref().unwrap_or(data);
        let sections = FileHeader64::<LittleEndian>::parse(data)?.sections(endian, data)?;
        let symbols = sections.symbols(endian, data, elf::SHT_SYMTAB)?;
        // A C compiler may compute with the lower half of an absolute address, which rustc's LLVM does not.
        let is_rust = file_name.ends_with(".rcgu.o");
        // By name and size, the addresses in the map and the indices in the file.
        let mut groups = HashMap::<_, (Vec<u64>, Vec<usize>)>::new();
        for section in linked_sections {
            groups.entry((section.name.as_bytes(), section.size)).or_default().0.push(section.address);
        }
        let mut can_be_target = Vec::new();
        for (index, header) in sections.iter().enumerate() {
            let name = sections.section_name(endian, header)?;
            groups.entry((name, header.sh_size(endian))).and_modify(|(_, indices)| indices.push(index));
            // The linker rearranges the contents of a mergeable section, so the addend would not lead to the target.
            can_be_target.push(
                [&b".data"[..], b".bss", b".rodata"].iter().any(|prefix| name.starts_with(prefix))
                    && !has_flag(header, elf::SHF_MERGE.0),
            );
        }
        // An address is unknown if the linker has discarded another section of that name and size.
        let mut addresses = vec![None; sections.len()];
        for (group_addresses, indices) in groups.values() {
            for (position, &index) in indices.iter().enumerate() {
                addresses[index] = Some((group_addresses.len() == indices.len()).then(|| group_addresses[position]));
                let alignment = sections.section(SectionIndex(index))?.sh_addralign(endian);
                // The map has the alignment of the linker script.
                for &address in group_addresses.iter().filter(|_| can_be_target[index]) {
                    if let Some(section) = self.graph.find_section(address).map(|index| &mut self.graph.sections[index])
                    {
                        section.alignment = section.alignment.max(alignment);
                    }
                }
            }
        }
        for header in sections.iter() {
            let Some((relocations, _)) = header.rela(endian, data)? else { continue };
            let source = sections.section(header.info_link(endian))?;
            let Some(source_address) = addresses[header.info_link(endian).0] else { continue };
            let is_code = has_flag(source, elf::SHF_EXECINSTR.0);
            for relocation in relocations {
                let symbol_index = SymbolIndex(relocation.r_sym(endian, false) as usize);
                let Ok(symbol) = symbols.symbol(symbol_index) else { continue };
                let section_index = symbols.symbol_section(endian, symbol, symbol_index)?;
                // Another file can replace a weak definition.
                if section_index.is_some_and(|index| can_be_target.get(index.0) == Some(&false))
                    && (!symbol.is_weak() || symbol.st_type() == elf::STT_FUNC)
                {
                    continue;
                }
                let source_address = source_address.ok_or("two sections have one name and size")?;
                let address = source_address + relocation.r_offset(endian);
                let Some((target_address, mut kind)) = self.resolve_relocation(relocation, address, is_code, is_rust)
                else {
                    return Err(format!("the relocation type {:?} is unknown", relocation.r_type(endian, false)).into());
                };
                let Some(target_index) = self.graph.find_section(target_address) else { continue };
                if section_index.is_none() && is_end_symbol(symbol.name(endian, symbols.strings())?) {
                    kind = ReferenceKind::Fixed;
                }
                self.graph.references.push(Reference { address, source_address, target_index, kind });
            }
        }
        Ok(())
    }

    /// Returns the address of the symbol of the `relocation` at `address`, or `None` if its type is unknown.
    fn resolve_relocation(
        &self,
        relocation: &elf::Rela64<LittleEndian>,
        address: u64,
        is_code: bool,
        is_rust: bool,
    ) -> Option<(u64, ReferenceKind)> {
        use ReferenceKind::{Fixed, GotOperand, Operand, Pointer};
        /// The `mod` and `r/m` fields of a ModR/M byte that select an address relative to RIP.
        const RIP_RELATIVE: (u8, u8) = (0xc7, 0x05);
        let addend = relocation.r_addend(LittleEndian) as u64;
        let read_field = || self.read_bytes(address).map(|bytes| i32::from_le_bytes(bytes) as u64);
        let read_word = |address| self.read_bytes(address).map(u64::from_le_bytes);
        let resolve_relative = || Some(address.wrapping_add(read_field()?).wrapping_sub(addend));
        let operand_kind = if is_code { Operand } else { Fixed };
        Some(match relocation.r_type(LittleEndian, false) {
            elf::R_X86_64_64 => (read_word(address)?.wrapping_sub(addend), if is_code { Operand } else { Pointer }),
            elf::R_X86_64_32 | elf::R_X86_64_32S => {
                (read_field()?.wrapping_sub(addend), if is_rust { operand_kind } else { Fixed })
            }
            elf::R_X86_64_PC32 | elf::R_X86_64_PLT32 => (resolve_relative()?, operand_kind),
            elf::R_X86_64_GOTPCREL | elf::R_X86_64_GOTPCRELX | elf::R_X86_64_REX_GOTPCRELX => {
                match resolve_relative()? {
                    // The linker has replaced the load by an immediate, or the indirect call by a direct one.
                    _ if is_code && self.read_bytes::<1>(address - 1)?[0] & RIP_RELATIVE.0 != RIP_RELATIVE.1 => {
                        let is_branch = matches!(self.read_bytes::<2>(address - 2)?, [0x67, 0xe8] | [0xe9, _]);
                        (if is_branch { 0 } else { read_field()? }, Operand)
                    }
                    entry if self.got.contains(&entry) => (read_word(entry)?, if is_code { GotOperand } else { Fixed }),
                    target => (target, operand_kind),
                }
            }
            elf::R_X86_64_NONE
            | elf::R_X86_64_DTPOFF64
            | elf::R_X86_64_TPOFF64
            | elf::R_X86_64_TLSGD
            | elf::R_X86_64_TLSLD
            | elf::R_X86_64_DTPOFF32
            | elf::R_X86_64_GOTTPOFF
            | elf::R_X86_64_TPOFF32
            | elf::R_X86_64_GOTPC32_TLSDESC
            | elf::R_X86_64_TLSDESC_CALL => (0, Fixed),
            elf::R_X86_64_PC64 => (address.wrapping_add(read_word(address)?).wrapping_sub(addend), Fixed),
            _ => return None,
        })
    }
}

fn has_flag(header: &elf::SectionHeader64<LittleEndian>, mask: u64) -> bool {
    header.sh_flags(LittleEndian).0 & mask != 0
}

/// Whether the linker may have defined `name` as the end of a section, which can be the start of the next one.
fn is_end_symbol(name: &[u8]) -> bool {
    name.starts_with(b"__stop_") || name.ends_with(b"_end") || [&b"_edata"[..], b"__bss_start"].contains(&name)
}
