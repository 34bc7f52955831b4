//! Finds the x86-64 instructions that read the machine, and stores their addresses in the executable for the guard.

use std::fs;
use std::io;
use std::path::Path;

use iced_x86::{Code, Decoder, DecoderOptions};
use object::{Architecture, Object, ObjectSection, ObjectSymbol, SectionKind};

use crate::error::{BuildError, IoContext};

/// The guard's array of sorted 32-bit addresses.
const TABLE_SECTION: &str = ".relaysim_sites";
const TRAPPED_INSTRUCTIONS: [(Code, &[u8]); 4] = [
    (Code::Syscall, &[0x0f, 0x05]),
    (Code::Cpuid, &[0x0f, 0xa2]),
    (Code::Rdtsc, &[0x0f, 0x31]),
    (Code::Rdtscp, &[0x0f, 0x01, 0xf9]),
];
/// glibc's return from a signal handler, which the guard's own handler needs.
const SIGNAL_RETURN_SYMBOL: &str = "__restore_rt";

/// Fills the guard's table of instructions in the executable at `path`. A second call changes nothing.
pub fn record_instruction_sites(path: &Path) -> Result<(), BuildError> {
    write_table(path).with_path("record the instruction addresses of", path)
}

fn write_table(path: &Path) -> io::Result<()> {
    let contents = fs::read(path)?;
    let executable = object::File::parse(&*contents).map_err(io::Error::other)?;
    if executable.architecture() != Architecture::X86_64 {
        return Ok(());
    }
    let range = executable.section_by_name(TABLE_SECTION).and_then(|section| section.file_range());
    let (offset, size) = range.filter(|_| executable.symbols().next().is_some()).ok_or_else(|| {
        io::Error::other(format!("its symbols or its section {TABLE_SECTION} are missing; do not strip the build"))
    })?;
    let table: Vec<u8> = find_sites(&executable).into_iter().flat_map(u32::to_le_bytes).collect();
    if table.len() as u64 > size {
        return Err(io::Error::other(format!("{} instructions exceed the limit of {}", table.len() / 4, size / 4)));
    }
    if contents[offset as usize..].starts_with(&table) {
        return Ok(());
    }
    crate::filesystem::patch_executable(path, offset, &table)
}

/// Searches for the opcodes, and confirms each match by decoding from the preceding symbol.
fn find_sites(executable: &object::File<'_>) -> Vec<u32> {
    let mut sites = Vec::new();
    for section in executable.sections().filter(|section| section.kind() == SectionKind::Text) {
        let code = section.data().unwrap_or_default();
        let symbols = executable.symbols().filter(|symbol| symbol.section_index() == Some(section.index()));
        let mut symbols: Vec<_> =
            symbols.map(|symbol| ((symbol.address() - section.address()) as usize, symbol)).collect();
        symbols.sort_unstable_by_key(|(offset, _)| *offset);
        for (expected_code, opcode) in TRAPPED_INSTRUCTIONS {
            for offset in memchr::memmem::find_iter(code, opcode) {
                let preceding_symbols = &symbols[..symbols.partition_point(|(start, _)| *start <= offset)];
                let Some((start, symbol)) = preceding_symbols.last() else { continue };
                let decoder = Decoder::with_ip(64, &code[*start..], *start as u64, DecoderOptions::NONE);
                // An invalid instruction marks a table of constants in hand-written assembly.
                let mut instructions = decoder.into_iter().take_while(|instruction| !instruction.is_invalid());
                let instruction = instructions.find(|instruction| instruction.ip() >= offset as u64);
                let is_code = symbol.kind() == object::SymbolKind::Text
                    && (symbol.size() == 0 || offset < start + symbol.size() as usize);
                if instruction.is_some_and(|found| found.ip() == offset as u64 && found.code() == expected_code)
                    && is_code
                    && symbol.name() != Ok(SIGNAL_RETURN_SYMBOL)
                {
                    sites.push((section.address() + offset as u64) as u32);
                }
            }
        }
    }
    sites.sort_unstable();
    sites
}
