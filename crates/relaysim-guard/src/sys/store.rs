//! Emulates an x86-64 `mov` to memory after it has faulted. The build lowers the atomic operations of locks to such stores.

use super::decoder::{Decoder, Operand};
use std::ops::Range;

const REX_W_BIT: u8 = 8;

pub struct Store<'a> {
    /// The addresses that the instruction writes.
    pub range: Range<usize>,
    value: i64,
    decoder: Decoder<'a>,
}

impl<'a> Store<'a> {
    /// Returns `None` for any other instruction.
    pub fn decode_instruction(registers: &'a mut libc::mcontext_t) -> Option<Self> {
        let mut decoder = Decoder::new(registers, None);
        let size = match decoder.opcode {
            0x88 | 0xc6 => 1,
            0x89 | 0xc7 if decoder.rex_prefix & REX_W_BIT != 0 => 8,
            0x89 | 0xc7 if decoder.mandatory_prefix == 0 => 4,
            _ => return None,
        };
        let immediate_length = if decoder.opcode >= 0xc6 { size.min(4) } else { 0 };
        let (register_index, Operand::Memory(address)) = decoder.read_operands(immediate_length) else { return None };
        let value = if immediate_length > 0 {
            let mut bytes = [0; 4];
            bytes[..immediate_length].fill_with(|| decoder.read_byte());
            i32::from_le_bytes(bytes).into()
        } else if size == 1 && decoder.rex_prefix == 0 && register_index >= 4 {
            // AH, CH, DH or BH.
            *decoder.get_register(register_index - 4) >> 8
        } else {
            *decoder.get_register(register_index)
        };
        Some(Self { range: address..address + size, value, decoder })
    }

    /// Lets the interrupted code continue after the instruction.
    ///
    /// # Safety
    /// `self.range` must be writable.
    pub unsafe fn execute_instruction(self) {
        // SAFETY: the caller guarantees the range, which has at most 8 bytes.
        unsafe { (self.range.start as *mut u8).copy_from(self.value.to_le_bytes().as_ptr(), self.range.len()) };
        self.decoder.finish_instruction();
    }
}
