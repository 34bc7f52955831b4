//! Traps the x86-64 instructions whose results depend on the machine, such as `syscall`, `cpuid` and `rdrand`.
//!
//! The build stores their addresses in a table after linking. Arming replaces the first byte of each with an invalid
//! opcode, which raises `SIGILL` on every processor and emulator. glibc starts up before that, on the real CPU.

use super::reciprocals::{RCP_OPCODE, RSQRT_OPCODE, emulate_reciprocal};
use super::suspension::{defer_futex_wait, defer_spin_hint};
use crate::entropy::fill_entropy;
use crate::failure::fail_run;
use crate::policy::escape::Escape;
use crate::policy::system_call::emulate_system_call;
use crate::sys::code::edit_code;
use crate::sys::decoder::{Decoder, Operand};
use crate::sys::kernel::get_allowed_address;
use crate::sys::loaded_objects::get_objects;
use crate::sys::registers;
use libc::{REG_EFL, REG_RAX, REG_RBX, REG_RCX, REG_RDX, REG_RIP, mcontext_t};
use relaysim_format::{Failure, FailureKind, StaticTable};
use std::arch::x86_64::{__cpuid, __cpuid_count};
use std::io;
use std::sync::OnceLock;

/// `push es`, which 64-bit mode lacks.
const INVALID_OPCODE: u8 = 0x06;
const SYSCALL_LENGTH: usize = 2;
pub(super) const X87_OPCODE: u8 = 0xd9;
const PAUSE_OPCODE: u8 = 0x90;
const TZCNT_OPCODE: u8 = 0xbc;
const CARRY_FLAG: i64 = 1;
const ZERO_FLAG: i64 = 1 << 6;
const MAX_SITE_COUNT: usize = 16 << 10;

// Sorted addresses, followed by zeros.
crate::declare_patched_static!(RELAYSIM_SITES: [u32; MAX_SITE_COUNT], ".relaysim_sites");

/// The address and the original first byte of each site of the executable and its libraries, sorted.
static SITES: OnceLock<Vec<(usize, u8)>> = OnceLock::new();

/// No other thread may execute a listed instruction afterwards, and the signal handlers must be installed.
pub fn arm_traps(table: Option<&StaticTable>) -> io::Result<()> {
    let executable_sites = (0, &RELAYSIM_SITES[..RELAYSIM_SITES.partition_point(|&address| address != 0)]);
    let library_sites = get_objects().iter().filter_map(|object| {
        Some((object.base_address, table?.library_sites.get(object.name.to_str().ok()?)?.as_slice()))
    });
    let object_sites = Vec::from_iter(library_sites.chain([executable_sites]).map(|(base_address, offsets)| {
        let addresses = offsets.iter().map(|&offset| base_address + offset as usize);
        Vec::from_iter(addresses.filter(|address| address + SYSCALL_LENGTH != get_allowed_address()))
    }));
    // SAFETY: each site is readable code.
    let read_site = |&address: &usize| (address, unsafe { (address as *const u8).read_volatile() });
    let mut sites = Vec::from_iter(object_sites.iter().flatten().map(read_site));
    sites.sort();
    SITES.get_or_init(|| sites);
    let has_bmi1 = __cpuid(0).eax >= 7 && __cpuid_count(7, 0).ebx & 1 << 3 != 0;
    for addresses in object_sites.iter().filter(|addresses| !addresses.is_empty()) {
        // SAFETY: the code is writable. Each site starts an instruction that `emulate_instruction` handles.
        edit_code(addresses[0]..addresses[addresses.len() - 1] + 1, || unsafe {
            let trapped_addresses = addresses.iter().filter(|&&address| !(has_bmi1 && is_zero_count(address)));
            trapped_addresses.for_each(|&address| (address as *mut u8).write_volatile(INVALID_OPCODE));
        })?;
    }
    for &(address, _) in table.iter().flat_map(|table| &table.ambiguous_functions) {
        // SAFETY: the code is writable, and a call of the function ends the run.
        edit_code(address..address + 1, || unsafe { (address as *mut u8).write_volatile(INVALID_OPCODE) })?;
    }
    Ok(())
}

/// Whether the site at `address` is a `tzcnt` of 64 bits.
fn is_zero_count(address: usize) -> bool {
    // SAFETY: a site is an instruction, and a byte is read only if the bytes before it are an incomplete one.
    let read_byte = |offset: usize| unsafe { ((address + offset) as *const u8).read_volatile() };
    read_byte(0) == 0xf3 && read_byte(1) & 0xf8 == 0x48 && read_byte(3) == TZCNT_OPCODE
}

/// Whether the site at `address`, whose original first byte is `first_byte`, is a `syscall`.
fn is_system_call(address: usize, first_byte: u8) -> bool {
    // SAFETY: a site has at least two bytes.
    [first_byte, unsafe { ((address + 1) as *const u8).read_volatile() }] == [0x0f, 0x05]
}

fn reject_ambiguous_function(address: usize) {
    let table = crate::state::get_options().and_then(|options| options.static_table);
    if let Some((_, name)) = table.iter().flat_map(|table| &table.ambiguous_functions).find(|entry| entry.0 == address)
    {
        fail_run(|| {
            let message = format!(
                "two packages define the symbol `{name}` differently, and all programs would call one of the two"
            );
            Failure::new(FailureKind::Unsupported, message).with_help("rename it in one package")
        });
    }
}

/// Executes the instruction that raised `SIGILL`. Returns false if the run's processor lacks it too.
pub fn emulate_instruction(registers: &mut mcontext_t) -> bool {
    let address = registers.gregs[REG_RIP as usize] as usize;
    reject_ambiguous_function(address);
    let sites = SITES.get().map_or(&[][..], Vec::as_slice);
    let Ok(index) = sites.binary_search_by_key(&address, |site| site.0) else {
        return super::missing_extensions::emulate_instruction(Decoder::new(registers, None));
    };
    let decoder = Decoder::new(registers, Some(sites[index].1));
    if decoder.opcode == PAUSE_OPCODE {
        decoder.finish_instruction();
        defer_spin_hint(registers);
    } else if !(is_system_call(address, sites[index].1)
        && defer_futex_wait(decoder.registers, address + SYSCALL_LENGTH))
    {
        emulate_site(decoder);
    }
    true
}

/// Executes a trapped instruction, or ends the run.
pub(super) fn emulate_site(mut decoder: Decoder<'_>) {
    if decoder.opcode == X87_OPCODE {
        Escape::InexactInstruction.report("a transcendental x87 instruction");
    }
    match decoder.read_byte() {
        0x05 => {
            let (number, arguments) = registers::read_system_call(decoder.registers);
            // SAFETY: the interrupted code passed these arguments to the kernel.
            let result = unsafe { emulate_system_call(number, arguments) };
            registers::set_system_call_result(decoder.registers, super::signals::encode_result(result));
        }
        0xa2 => {
            let registers = &mut decoder.registers.gregs;
            let [leaf, subleaf] = [REG_RAX, REG_RCX].map(|index| registers[index as usize] as u32);
            for (index, value) in [REG_RAX, REG_RBX, REG_RCX, REG_RDX].into_iter().zip(describe_cpu(leaf, subleaf)) {
                registers[index as usize] = value.into();
            }
        }
        0xc7 => emulate_random_read(&mut decoder),
        TZCNT_OPCODE => emulate_zero_count(&mut decoder),
        opcode @ (RCP_OPCODE | RSQRT_OPCODE) => emulate_reciprocal(&mut decoder, opcode),
        // `xgetbv` reports the x87 and SSE state, and that of AVX if `cpuid` does.
        0x01 if decoder.read_byte() == 0xd0 => {
            decoder.registers.gregs[REG_RAX as usize] = if cfg!(target_feature = "avx") { 0b111 } else { 0b11 };
            decoder.registers.gregs[REG_RDX as usize] = 0;
        }
        // glibc reads the counter only for the jitter of an adaptive mutex. The build replaces that read in a static glibc.
        0x31 if is_in_shared_libc(decoder.registers.gregs[REG_RIP as usize] as usize) => {
            [REG_RAX, REG_RDX].into_iter().for_each(|index| decoder.registers.gregs[index as usize] = 0);
        }
        _ => Escape::HardwareClock.report("a timestamp counter instruction"),
    }
    decoder.finish_instruction();
}

fn is_in_shared_libc(address: usize) -> bool {
    let objects = get_objects().iter().filter(|object| object.get_stem() == "libc");
    objects.flat_map(|object| object.list_segments(libc::PT_LOAD, libc::PF_X)).any(|range| range.contains(&address))
}

/// Executes a `tzcnt` of 64 bits. Without BMI1 it would be `bsf`, which has another result for 0.
fn emulate_zero_count(decoder: &mut Decoder<'_>) {
    let (destination_index, operand) = decoder.read_operands(0);
    let source = match operand {
        Operand::Register(index) => *decoder.get_register(index),
        // SAFETY: the interrupted code reads this address, and an invalid one raises the same fault here.
        Operand::Memory(address) => unsafe { (address as *const i64).read_unaligned() },
    };
    *decoder.get_register(destination_index) = source.trailing_zeros().into();
    let flags = &mut decoder.registers.gregs[REG_EFL as usize];
    *flags &= !(CARRY_FLAG | ZERO_FLAG);
    *flags |= if source == 0 { CARRY_FLAG } else { (source & 1) * ZERO_FLAG };
}

/// Executes `rdrand` or `rdseed` from seeded entropy, or `rdpid` as processor 0. They have one opcode.
fn emulate_random_read(decoder: &mut Decoder<'_>) {
    /// CF, PF, AF, ZF, SF and OF.
    const STATUS_FLAGS: i64 = 0x8d5;
    const REX_W_BIT: u8 = 8;
    let (_, Operand::Register(index)) = decoder.read_operands(0) else { unreachable!("the operand is a register") };
    let (random_mask, preserved_mask) = match decoder.mandatory_prefix {
        0xf3 => return *decoder.get_register(index) = 0,
        _ if decoder.rex_prefix & REX_W_BIT != 0 => (!0, 0),
        0x66 => (0xffff, !0xffff),
        _ => (0xffff_ffff, 0),
    };
    let mut bytes = [0; 8];
    fill_entropy(&mut bytes);
    let register = decoder.get_register(index);
    *register = *register & preserved_mask | i64::from_le_bytes(bytes) & random_mask;
    let flags = &mut decoder.registers.gregs[REG_EFL as usize];
    *flags = *flags & !STATUS_FLAGS | CARRY_FLAG;
}

/// Sets the given bit for each feature that the build enables.
macro_rules! encode_features {
    ($($feature:literal = $bit:literal),+) => { 0 $(| (cfg!(target_feature = $feature) as u32) << $bit)+ };
}

/// Returns EAX, EBX, ECX and EDX of a processor that has AES-NI, SHA-NI and the build's features, but no `rdrand`.
fn describe_cpu(leaf: u32, subleaf: u32) -> [u32; 4] {
    const FAMILY_6: u32 = 6 << 8;
    /// One logical processor, with cache lines of 64 bytes.
    const TOPOLOGY: u32 = 1 << 16 | 8 << 8;
    /// FPU, CX8, CMOV, MMX, FXSR, SSE and SSE2.
    const BASELINE: u32 = 1 | 1 << 8 | 1 << 15 | 0xf << 23;
    /// PCLMULQDQ and AES-NI, and SSE3, SSSE3 and SSE4.1, without which libraries do not use them.
    const CRYPTOGRAPHY: u32 = 1 << 1 | 1 << 25 | 1 | 1 << 9 | 1 << 19;
    const SHA_NI: u32 = 1 << 29;
    /// SYSCALL, NX and long mode.
    const EXTENDED_BASELINE: u32 = 1 << 11 | 1 << 20 | 1 << 29;
    match (leaf, subleaf) {
        (0, _) => [7, u32::from_le_bytes(*b"Genu"), u32::from_le_bytes(*b"ntel"), u32::from_le_bytes(*b"ineI")],
        (1, _) => {
            let features = encode_features! {
                "fma" = 12, "cmpxchg16b" = 13, "sse4.2" = 20, "movbe" = 22, "popcnt" = 23,
                "avx" = 26, "avx" = 27, "avx" = 28, "f16c" = 29
            };
            [FAMILY_6, TOPOLOGY, CRYPTOGRAPHY | features, BASELINE]
        }
        (7, 0) => [0, SHA_NI | encode_features! { "bmi1" = 3, "avx2" = 5, "bmi2" = 8, "adx" = 19 }, 0, 0],
        (0x8000_0000, _) => [0x8000_0001, 0, 0, 0],
        (0x8000_0001, _) => [0, 0, encode_features! { "lzcnt" = 5 }, EXTENDED_BASELINE],
        _ => [0; 4],
    }
}
