//! An interpreter of classic BPF, whose packet is the payload of a datagram.

const MAX_INSTRUCTION_COUNT: usize = 4096;
const MEMORY_WORD_COUNT: usize = 16;

// The classes of instructions.
const LOAD: u16 = 0;
const LOAD_INDEX: u16 = 1;
const STORE: u16 = 2;
const STORE_INDEX: u16 = 3;
const ARITHMETIC: u16 = 4;
const JUMP: u16 = 5;
const RETURN: u16 = 6;
const TRANSFER: u16 = 7;

// The modes of loads.
const IMMEDIATE: u16 = 0x00;
const ABSOLUTE: u16 = 0x20;
const INDIRECT: u16 = 0x40;
const MEMORY: u16 = 0x60;
const LENGTH: u16 = 0x80;
/// Four times the low nibble of a byte. The size is part of this code.
const HEADER_LENGTH: u16 = 0xb0;

/// Selects the index register as the operand of arithmetic or a jump.
const INDEX_SOURCE: u16 = 0x08;

/// A `sock_filter`.
#[doc(hidden)]
#[derive(Clone, Copy, Debug)]
pub struct BpfInstruction {
    pub code: u16,
    /// The number of instructions to skip if the condition is false, and if it is true.
    pub jumps: [u8; 2],
    pub operand: u32,
}

impl BpfInstruction {
    /// False for a load at a negative offset, which selects a header or ancillary data.
    pub fn is_simulated(self) -> bool {
        let is_packet_load = self.code & 7 <= LOAD_INDEX && matches!(self.code & 0xe0, ABSOLUTE | INDIRECT | 0xa0);
        !is_packet_load || self.operand.cast_signed() >= 0
    }

    /// `later_count` instructions follow it.
    fn is_valid(self, later_count: usize) -> bool {
        let Self { code, jumps, operand } = self;
        match (code & 7, code & !7) {
            (LOAD | LOAD_INDEX, IMMEDIATE | LENGTH) | (LOAD_INDEX, HEADER_LENGTH) => true,
            (LOAD | LOAD_INDEX, MEMORY) | (STORE | STORE_INDEX, 0) => (operand as usize) < MEMORY_WORD_COUNT,
            (LOAD, mode) => matches!(mode & !0x18, ABSOLUTE | INDIRECT) && mode & 0x18 != 0x18,
            // Division and remainder, and then the shifts, by a constant.
            (ARITHMETIC, 0x30 | 0x90) => operand != 0,
            (ARITHMETIC, 0x60 | 0x70) => operand < u32::BITS,
            (ARITHMETIC, operation) => operation < 0xb0 && operation != 0x80 | INDEX_SOURCE,
            (JUMP, 0) => (operand as usize) < later_count,
            (JUMP, 0x10..0x50) => jumps.iter().all(|&count| usize::from(count) < later_count),
            (RETURN, 0 | 0x10) | (TRANSFER, 0 | 0x80) => true,
            _ => false,
        }
    }
}

pub(super) fn is_valid_program(program: &[BpfInstruction]) -> bool {
    program.len() <= MAX_INSTRUCTION_COUNT
        && program.last().is_some_and(|instruction| instruction.code & 7 == RETURN)
        && program.iter().rev().enumerate().all(|(later_count, instruction)| instruction.is_valid(later_count))
}

/// Runs a valid program. A load beyond the packet or a division by zero returns `None`, which Linux treats as 0.
pub(super) fn run_program(mut program: &[BpfInstruction], packet: &[u8]) -> Option<u32> {
    let (mut accumulator, mut index, mut memory) = (0_u32, 0_u32, [0; MEMORY_WORD_COUNT]);
    loop {
        let &BpfInstruction { code, jumps, operand } = program.split_off_first()?;
        let load_bytes = |offset: u32| {
            let bytes = packet.get(offset as usize..)?.get(..4 >> (code >> 3 & 3))?;
            Some(bytes.iter().fold(0, |value, &byte| value << 8 | u32::from(byte)))
        };
        let load_value = || match code & 0xe0 {
            IMMEDIATE => Some(operand),
            ABSOLUTE => load_bytes(operand),
            INDIRECT => load_bytes(index.wrapping_add(operand)),
            MEMORY => Some(memory[operand as usize]),
            LENGTH => Some(packet.len() as u32),
            _ => Some(4 * (load_bytes(operand)? & 0xf)),
        };
        let source = if code & INDEX_SOURCE == 0 { operand } else { index };
        match (code & 7, code >> 4) {
            (LOAD, _) => accumulator = load_value()?,
            (LOAD_INDEX, _) => index = load_value()?,
            (STORE, _) => memory[operand as usize] = accumulator,
            (STORE_INDEX, _) => memory[operand as usize] = index,
            (ARITHMETIC, operation) => {
                accumulator = match operation {
                    0 => accumulator.wrapping_add(source),
                    1 => accumulator.wrapping_sub(source),
                    2 => accumulator.wrapping_mul(source),
                    3 => accumulator.checked_div(source)?,
                    4 => accumulator | source,
                    5 => accumulator & source,
                    6 => accumulator.wrapping_shl(source),
                    7 => accumulator.wrapping_shr(source),
                    8 => accumulator.wrapping_neg(),
                    9 => accumulator.checked_rem(source)?,
                    _ => accumulator ^ source,
                }
            }
            (JUMP, 0) => program = &program[operand as usize..],
            (JUMP, condition) => {
                let results =
                    [accumulator == source, accumulator > source, accumulator >= source, accumulator & source != 0];
                program = &program[jumps[usize::from(results[usize::from(condition) - 1])].into()..];
            }
            (RETURN, register) => return Some(if register == 0 { operand } else { accumulator }),
            (_, 0) => index = accumulator,
            _ => accumulator = index,
        }
    }
}
