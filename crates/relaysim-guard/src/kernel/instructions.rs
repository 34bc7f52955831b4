//! Traps the x86-64 instructions that read the machine without libc: `syscall`, `cpuid`, `rdtsc` and `rdtscp`.
//!
//! The build stores their addresses in [`SITES`] after linking. Arming replaces the first byte of each with an invalid
//! opcode, which raises `SIGILL` on every processor and emulator. glibc starts up before that, on the real CPU.

use super::raw::{call_kernel, get_allowed_address};
use super::registers;
use crate::policy::escape::Escape;
use crate::policy::system_call::emulate_system_call;
use libc::{PROT_EXEC, PROT_READ, PROT_WRITE, REG_RAX, REG_RBX, REG_RCX, REG_RDX, REG_RIP, mcontext_t};
use std::hint::black_box;
use std::io;

/// `push es`, which 64-bit mode lacks.
const INVALID_OPCODE: u8 = 0x06;
const SYSCALL_SECOND_BYTE: u8 = 0x05;
const CPUID_SECOND_BYTE: u8 = 0xa2;
/// The length of `syscall` and of `cpuid`.
const INSTRUCTION_LENGTH: usize = 2;
const PAGE_SIZE: usize = 4096;

/// Sorted addresses, followed by zeros.
#[used]
#[unsafe(link_section = ".relaysim_sites")]
static SITES: [u32; 4096] = [0; 4096];

fn get_sites() -> &'static [u32] {
    // The compiler must not use the initializer.
    let sites = black_box(&SITES);
    &sites[..sites.partition_point(|&address| address != 0)]
}

/// No other thread may execute a listed instruction afterwards, and the signal handlers must be installed.
pub fn arm_traps() -> io::Result<()> {
    let sites = get_sites();
    let (Some(&first), Some(&last)) = (sites.first(), sites.last()) else { return Ok(()) };
    let start = first as usize / PAGE_SIZE * PAGE_SIZE;
    let length = last as usize + 1 - start;
    // SAFETY: the range stays executable code. Each site starts an instruction that `emulate_instruction` handles.
    unsafe {
        call_kernel(libc::SYS_mprotect, [start, length, (PROT_READ | PROT_WRITE | PROT_EXEC) as usize])?;
        for address in sites.iter().map(|&address| address as usize) {
            if address + INSTRUCTION_LENGTH != get_allowed_address() {
                (address as *mut u8).write_volatile(INVALID_OPCODE);
            }
        }
        call_kernel(libc::SYS_mprotect, [start, length, (PROT_READ | PROT_EXEC) as usize]).map(drop)
    }
}

/// Executes the instruction that raised `SIGILL`. Returns false if the run's processor lacks it too.
pub fn emulate_instruction(registers: &mut mcontext_t) -> bool {
    let address = registers.gregs[REG_RIP as usize] as usize;
    if get_sites().binary_search_by_key(&address, |&site| site as usize).is_err() {
        return super::aes_emulation::emulate_instruction(registers);
    }
    // SAFETY: each listed instruction has at least two bytes.
    match unsafe { (address as *const u8).add(1).read() } {
        SYSCALL_SECOND_BYTE => {
            let (number, arguments) = registers::read_system_call(registers);
            // SAFETY: the interrupted code passed these arguments to the kernel.
            let result = unsafe { emulate_system_call(number, arguments) };
            registers::set_system_call_result(registers, super::signals::encode_result(result));
        }
        CPUID_SECOND_BYTE => {
            let [leaf, subleaf] = [REG_RAX, REG_RCX].map(|index| registers.gregs[index as usize] as u32);
            for (index, value) in [REG_RAX, REG_RBX, REG_RCX, REG_RDX].into_iter().zip(describe_cpu(leaf, subleaf)) {
                registers.gregs[index as usize] = value.into();
            }
        }
        _ => Escape::HardwareClock.report("a timestamp counter instruction"),
    }
    registers.gregs[REG_RIP as usize] += INSTRUCTION_LENGTH as i64;
    true
}

/// Sets the given bit for each feature that the build enables.
macro_rules! encode_features {
    ($($feature:literal = $bit:literal),+) => { 0 $(| (cfg!(target_feature = $feature) as u32) << $bit)+ };
}

/// Returns EAX, EBX, ECX and EDX of a processor that has AES-NI and the build's features, but no `rdrand` or `rdseed`.
fn describe_cpu(leaf: u32, subleaf: u32) -> [u32; 4] {
    const FAMILY_6: u32 = 6 << 8;
    /// One logical processor, with cache lines of 64 bytes.
    const TOPOLOGY: u32 = 1 << 16 | 8 << 8;
    /// FPU, CX8, CMOV, MMX, FXSR, SSE and SSE2.
    const BASELINE: u32 = 1 | 1 << 8 | 1 << 15 | 0xf << 23;
    /// PCLMULQDQ and AES-NI, and SSE3, SSSE3 and SSE4.1, without which libraries do not use them.
    const CRYPTOGRAPHY: u32 = 1 << 1 | 1 << 25 | 1 | 1 << 9 | 1 << 19;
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
        (7, 0) => [0, encode_features! { "bmi1" = 3, "avx2" = 5, "bmi2" = 8, "adx" = 19, "sha" = 29 }, 0, 0],
        (0x8000_0000, _) => [0x8000_0001, 0, 0, 0],
        (0x8000_0001, _) => [0, 0, encode_features! { "lzcnt" = 5 }, EXTENDED_BASELINE],
        _ => [0; 4],
    }
}
