//! Finds the length and the opcode of an x86-64 instruction. It does not check that the instruction is valid.

/// The escape byte of the two-byte opcodes.
pub const ESCAPE_OPCODE: u8 = 0x0f;

pub struct InstructionLayout {
    pub length: usize,
    /// 0 for the one-byte opcodes, and 1 to 3 for those after `0f`, `0f 38` and `0f 3a`.
    pub opcode_map: u8,
    /// The offset of the last opcode byte.
    pub opcode_offset: usize,
}

/// Returns `None` if the instruction does not end within `code`.
pub fn measure_instruction(code: &[u8]) -> Option<InstructionLayout> {
    let is_prefix =
        |byte: &&u8| matches!(byte, 0x26 | 0x2e | 0x36 | 0x3e | 0x40..=0x4f | 0x64..=0x67 | 0xf0 | 0xf2 | 0xf3);
    let (prefixes, rest) = code.split_at(code.iter().take_while(is_prefix).count());
    let (opcode_map, escape_length) = match *rest {
        [ESCAPE_OPCODE, 0x38, ..] => (2, 2),
        [ESCAPE_OPCODE, 0x3a, ..] => (3, 2),
        [ESCAPE_OPCODE, ..] => (1, 1),
        // The prefixes VEX and EVEX.
        [0xc5, ..] => (1, 2),
        [0xc4, selector, ..] => (selector & 0x1f, 3),
        [0x62, selector, ..] => (selector & 7, 4),
        _ => (0, 0),
    };
    let opcode_offset = prefixes.len() + escape_length;
    let (&opcode, operands) = code.get(opcode_offset..)?.split_first()?;
    let operand_length = if has_mod_rm(opcode_map, opcode) { measure_mod_rm(operands)? } else { 0 };
    let immediate_length = match (opcode_map, opcode) {
        // Only `test` has an immediate in this group.
        (0, 0xf6 | 0xf7) if operands[0] >> 3 & 7 >= 2 => 0,
        (0, _) => measure_one_byte_immediate(opcode, prefixes),
        (1, 0x0f | 0x70..=0x73 | 0xa4 | 0xac | 0xba | 0xc2 | 0xc4..=0xc6) | (3, _) => 1,
        (1, 0x80..=0x8f) => 4,
        _ => 0,
    };
    let length = opcode_offset + 1 + operand_length + immediate_length;
    (length <= code.len()).then_some(InstructionLayout { length, opcode_map, opcode_offset })
}

fn has_mod_rm(opcode_map: u8, opcode: u8) -> bool {
    match (opcode_map, opcode) {
        (0, ..0x40) => opcode & 7 < 4,
        (0, 0x63 | 0x69 | 0x6b | 0x80..=0x8f | 0xc0 | 0xc1 | 0xc6 | 0xc7 | 0xd0..=0xd3 | 0xd8..=0xdf) => true,
        (0, _) => matches!(opcode, 0xf6 | 0xf7 | 0xfe | 0xff),
        (1, 0x05..=0x0b | 0x0e | 0x30..=0x37 | 0x77 | 0x80..=0x8f | 0xa0..=0xa2 | 0xa8..=0xaa | 0xc8..=0xcf) => false,
        _ => true,
    }
}

/// Includes the SIB byte and the displacement.
fn measure_mod_rm(operands: &[u8]) -> Option<usize> {
    let (mode, selector) = operands.first().map(|mod_rm| (mod_rm >> 6, mod_rm & 7))?;
    let has_sib = mode != 3 && selector == 4;
    let base = if has_sib { operands.get(1)? & 7 } else { selector };
    let displacement_length = match (mode, base) {
        (0, 5) | (2, _) => 4,
        (1, _) => 1,
        _ => 0,
    };
    Some(1 + usize::from(has_sib) + displacement_length)
}

fn measure_one_byte_immediate(opcode: u8, prefixes: &[u8]) -> usize {
    let has_rex_w = matches!(prefixes.last(), Some(0x48..=0x4f));
    let word_length = if prefixes.contains(&0x66) && !has_rex_w { 2 } else { 4 };
    match opcode {
        ..0x40 => [0, 0, 0, 0, 1, word_length, 0, 0][usize::from(opcode & 7)],
        0xa0..=0xa3 if prefixes.contains(&0x67) => 4,
        0xa0..=0xa3 => 8,
        0xb8..=0xbf if has_rex_w => 8,
        0x68 | 0x69 | 0x81 | 0xa9 | 0xb8..=0xbf | 0xc7 | 0xf7 => word_length,
        0x6a
        | 0x6b
        | 0x70..=0x80
        | 0x83
        | 0xa8
        | 0xb0..=0xb7
        | 0xc0
        | 0xc1
        | 0xc6
        | 0xcd
        | 0xe0..=0xe7
        | 0xeb
        | 0xf6 => 1,
        0xc2 | 0xca => 2,
        0xc8 => 3,
        0xe8 | 0xe9 => 4,
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sys::loaded_objects::read_objects;
    use iced_x86::{Decoder, DecoderOptions};

    #[test]
    fn lengths_equal_those_of_a_disassembler_for_the_code_of_this_process() {
        let mut instruction_count = 0;
        for range in read_objects().iter().flat_map(|object| object.list_segments(libc::PT_LOAD, libc::PF_X)) {
            // SAFETY: the loader has mapped the segment.
            let code = unsafe { std::slice::from_raw_parts(range.start as *const u8, range.len()) };
            for instruction in Decoder::new(64, code, DecoderOptions::NONE).iter().filter(|entry| !entry.is_invalid()) {
                let bytes = &code[instruction.ip() as usize..][..instruction.len()];
                assert_eq!(measure_instruction(bytes).map(|layout| layout.length), Some(bytes.len()), "{bytes:x?}");
                assert!(measure_instruction(&bytes[..bytes.len() - 1]).is_none(), "{bytes:x?}");
                instruction_count += 1;
            }
        }
        assert!(instruction_count > 100_000);
    }
}
