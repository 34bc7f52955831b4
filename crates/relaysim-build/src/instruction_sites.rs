//! Finds the x86-64 instructions whose results depend on the machine, and stores their addresses for the guard.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;

use gimli::{BaseAddresses, CieOrFde, EhFrame, UnwindSection};
use iced_x86::{Code, Decoder, DecoderOptions, Instruction, Mnemonic};
use object::{Architecture, Object, ObjectSection, ObjectSymbol, SectionKind, SymbolKind};

use crate::error::{BuildError, IoContext};

/// The guard's array of sorted 32-bit addresses.
const TABLE_SECTION: &str = ".relaysim_sites";
/// The guard's array of the sorted addresses of the ModR/M byte of each `prefetcht0` in Rust code.
const PREFETCH_SECTION: &str = ".relaysim_prefetch_sites";
/// The instructions that the guard's `emulate_instruction` handles.
const TRAPPED_MNEMONICS: &[Mnemonic] = {
    use Mnemonic::*;
    &[
        Syscall, Cpuid, Xgetbv, Rdtsc, Rdtscp, Rdpru, Rdrand, Rdseed, Rdpid, Rcpps, Rcpss, Rsqrtps, Rsqrtss, Vrcpps,
        Vrcpss, Vrsqrtps, Vrsqrtss, F2xm1, Fyl2x, Fyl2xp1, Fsin, Fcos, Fsincos, Fptan, Fpatan, Pause,
    ]
};
/// The start of the names of glibc's functions that format a floating-point number, and can execute `tzcnt` on 0.
const FLOAT_FORMATTER_PREFIX: &str = "__printf_fp";
/// glibc's return from a signal handler, which the guard's own handler needs.
const SIGNAL_RETURN_SYMBOL: &str = "__restore_rt";
/// glibc's functions that take the jitter of an adaptive mutex from the low bits of `rdtsc`. Their aliases start with `_`.
const MUTEX_FUNCTIONS: [&str; 2] = ["pthread_mutex_lock", "pthread_mutex_cond_lock"];
const TWO_BYTE_NOP: [u8; 2] = [0x66, 0x90];
/// `mov al, 0`, which like `rdtsc` changes no flag.
const CLEAR_LOW_BYTE: [u8; 2] = [0xb0, 0];

/// The file offset of an instruction, and its replacement.
type Replacement = (u64, [u8; 2]);

/// Fills the guard's table of instructions in the executable at `path`, and replaces those that need no trap. A second call changes nothing.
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
    if !contents[offset as usize..].starts_with(&[0; 4]) {
        return Ok(());
    }
    let (sites, replacements) = find_sites(&executable);
    let [table, prefetch_table] = sites.map(|sites| Vec::from_iter(sites.into_iter().flat_map(u32::to_le_bytes)));
    crate::filesystem::edit_executable(path, |file| {
        replacements.into_iter().try_for_each(|(offset, bytes)| file.write_all_at(&bytes, offset))
    })?;
    if let Some((offset, size)) = executable.section_by_name(PREFETCH_SECTION).and_then(|section| section.file_range())
    {
        crate::filesystem::patch_executable(path, offset, &prefetch_table[..prefetch_table.len().min(size as usize)])?;
    }
    if table.len() as u64 > size {
        return Err(io::Error::other(format!("{} instructions exceed the limit of {}", table.len() / 4, size / 4)));
    }
    crate::filesystem::patch_executable(path, offset, &table)
}

/// Returns the sorted offsets of the trapped instructions of a shared `library`.
///
/// The library may be stripped, so its unwind table lists the functions. If `is_libc`, the result includes each `tzcnt`
/// outside the vectorized string functions.
pub(crate) fn find_library_sites(library: &[u8], is_libc: bool) -> io::Result<Vec<u32>> {
    use Mnemonic::{Kmovd, Kmovq, Pmovmskb, Vpmovmskb};
    let (file, mut sites) = (object::File::parse(library).map_err(io::Error::other)?, BTreeSet::new());
    let (Some(code), Some(frames), Architecture::X86_64) =
        (file.section_by_name(".text"), file.section_by_name(".eh_frame"), file.architecture())
    else {
        return Ok(Vec::new());
    };
    let bases = BaseAddresses::default().set_eh_frame(frames.address());
    let frames = EhFrame::new(frames.data().map_err(io::Error::other)?, gimli::LittleEndian);
    let mut entries = frames.entries(&bases);
    while let Some(entry) = entries.next().map_err(io::Error::other)? {
        let CieOrFde::Fde(function) = entry else { continue };
        let function = function.parse(EhFrame::cie_from_offset).map_err(io::Error::other)?;
        if !function.is_signal_trampoline() {
            let (mut zero_counts, mut is_vectorized) = (Vec::new(), false);
            decode_function(&code, function.initial_address(), function.len(), |instruction| {
                if is_trapped(instruction) {
                    sites.insert(instruction.ip32());
                } else if is_libc {
                    zero_counts.extend(is_zero_count(instruction).then_some(instruction.ip32()));
                    is_vectorized |= matches!(instruction.mnemonic(), Pmovmskb | Vpmovmskb | Kmovd | Kmovq);
                }
            });
            sites.extend(zero_counts.into_iter().filter(|_| !is_vectorized));
        }
    }
    Ok(sites.into_iter().collect())
}

pub(crate) fn is_trapped(instruction: &Instruction) -> bool {
    static IS_TRAPPED: LazyLock<Vec<bool>> =
        LazyLock::new(|| Mnemonic::values().map(|mnemonic| TRAPPED_MNEMONICS.contains(&mnemonic)).collect());
    IS_TRAPPED[instruction.mnemonic() as usize]
}

/// Whether `instruction` is a `tzcnt` of 64 bits, which the guard traps only on a processor without BMI1.
fn is_zero_count(instruction: &Instruction) -> bool {
    instruction.code() == Code::Tzcnt_r64_rm64
}

fn decode_function(section: &object::Section<'_, '_>, address: u64, size: u64, mut visit: impl FnMut(&Instruction)) {
    let code = section.data_range(address, size).ok().flatten().unwrap_or_default();
    // An invalid instruction marks the end, or a table of constants in hand-written assembly.
    let mut decoder = Decoder::with_ip(64, code, address, DecoderOptions::NONE);
    let mut instruction = decoder.decode();
    while !instruction.is_invalid() {
        visit(&instruction);
        decoder.decode_out(&mut instruction);
    }
}

/// Assembly can export a function without a type, and the cold part of one that a profile has split has none either.
fn is_function(symbol: &object::Symbol<'_, '_>) -> bool {
    symbol.kind() == SymbolKind::Text
        || symbol.kind() == SymbolKind::Unknown && symbol.is_global()
        || symbol.name().is_ok_and(|name| name.ends_with(".cold"))
}

/// Returns the address of the ModR/M byte of `instruction`, if that is a `prefetcht0` in `section`.
fn locate_prefetch_operand(section: &object::Section<'_, '_>, instruction: &Instruction) -> Option<u32> {
    const OPCODE: [u8; 2] = [0x0f, 0x18];
    if instruction.mnemonic() != Mnemonic::Prefetcht0 {
        return None;
    }
    let bytes = section.data_range(instruction.ip(), instruction.len() as u64).ok()??;
    Some(instruction.ip32() + (bytes.windows(2).position(|pair| pair == OPCODE)? + OPCODE.len()) as u32)
}

/// Returns the sorted entries of [`TABLE_SECTION`] and of [`PREFETCH_SECTION`], and the instructions to replace.
///
/// Decodes from each function's symbol to its end or the next symbol. A label in assembly can precede a table of
/// constants, so it is decoded only if other code continues at it or branches to it.
fn find_sites(executable: &object::File<'_>) -> ([Vec<u32>; 2], Vec<Replacement>) {
    use Mnemonic::{Hlt, Int3, Jmp, Nop, Ret, Ud2};
    let (mut sites, mut prefetch_sites, mut replacements) = (Vec::new(), Vec::new(), Vec::new());
    for section in executable.sections().filter(|section| section.kind() == SectionKind::Text) {
        let symbols = executable.symbols().filter(|symbol| symbol.section_index() == Some(section.index()));
        let mut symbols = Vec::from_iter(symbols);
        symbols.sort_by_cached_key(|symbol| (symbol.address(), !is_function(symbol)));
        symbols.dedup_by_key(|symbol| symbol.address());
        let ends = symbols.iter().skip(1).map(ObjectSymbol::address).chain([section.address() + section.size()]);
        let (mut rust_addresses, mut mutex_addresses) = (BTreeSet::new(), BTreeSet::new());
        // Both hold the address and the size of ranges that have not been decoded.
        let (mut code_ranges, mut labels) = (Vec::new(), BTreeMap::new());
        for (symbol, end) in symbols.iter().zip(ends).filter(|(symbol, _)| symbol.name() != Ok(SIGNAL_RETURN_SYMBOL)) {
            let size = (end - symbol.address()).min(if symbol.size() == 0 { u64::MAX } else { symbol.size() });
            if is_function(symbol) {
                code_ranges.push((symbol.address(), size));
                rust_addresses
                    .extend(symbol.name().is_ok_and(|name| name.starts_with("_R")).then_some(symbol.address()));
                if symbol.name().is_ok_and(|name| MUTEX_FUNCTIONS.contains(&name.trim_start_matches('_'))) {
                    mutex_addresses.insert(symbol.address());
                }
                if symbol.name().is_ok_and(|name| name.starts_with(FLOAT_FORMATTER_PREFIX)) {
                    decode_function(&section, symbol.address(), size, |instruction| {
                        sites.extend(is_zero_count(instruction).then_some(instruction.ip32()));
                    });
                }
            } else if symbol.kind() == SymbolKind::Unknown {
                labels.insert(symbol.address(), size);
            }
        }
        while let Some((address, size)) = code_ranges.pop() {
            let (mut can_continue, mut end, is_rust) = (true, address, rust_addresses.contains(&address));
            decode_function(&section, address, size, |instruction| {
                prefetch_sites.extend(locate_prefetch_operand(&section, instruction).filter(|_| is_rust));
                let replacement = match instruction.code() {
                    // No other thread runs during a spin loop, so its `pause` only takes time.
                    Code::Pause if is_rust => Some(TWO_BYTE_NOP),
                    Code::Rdtsc if mutex_addresses.contains(&address) => Some(CLEAR_LOW_BYTE),
                    _ => None,
                };
                if let Some(bytes) = replacement {
                    let range = section.file_range().filter(|_| instruction.len() == bytes.len());
                    replacements.extend(range.map(|(start, _)| (start + instruction.ip() - section.address(), bytes)));
                } else if is_trapped(instruction) {
                    sites.push(instruction.ip32());
                } else if let target @ 1.. = instruction.near_branch_target() {
                    code_ranges.extend(labels.remove_entry(&target));
                }
                if instruction.mnemonic() != Nop {
                    can_continue = !matches!(instruction.mnemonic(), Hlt | Int3 | Jmp | Ret | Ud2);
                }
                end = instruction.next_ip();
            });
            code_ranges.extend(can_continue.then(|| labels.remove_entry(&end)).flatten());
        }
    }
    sites.sort_unstable();
    prefetch_sites.sort_unstable();
    ([sites, prefetch_sites], replacements)
}
