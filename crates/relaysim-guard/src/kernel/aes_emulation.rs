//! Executes AES-NI and `pclmulqdq` on a processor that lacks them, so that `cpuid` can report them on every machine.
//!
//! Without them, QUIC takes twice as long (journal/quic-speed.md). Each emulated instruction costs a signal.

use crate::failure::abandon_attempt;
use libc::*;
use std::{array, io};

/// The bytes of an XMM register. AES reads them as a 4x4 matrix in column-major order.
type Block = [u8; 16];

/// Indices into `gregs`, in the order of the instruction encoding.
const GENERAL_REGISTERS: [c_int; 16] = [
    REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI, REG_R8, REG_R9, REG_R10, REG_R11, REG_R12,
    REG_R13, REG_R14, REG_R15,
];

/// The first rows of the MixColumns matrix and of its inverse (FIPS 197).
const MIX_FACTORS: [u8; 4] = [2, 3, 1, 1];
const INVERSE_MIX_FACTORS: [u8; 4] = [14, 11, 13, 9];

/// The S-box and its inverse.
static S_BOXES: [[u8; 256]; 2] = {
    let mut boxes = [[0x63; 256], [0; 256]];
    // 3 generates the multiplicative group, and 0xf6 is its inverse.
    let (mut input, mut inverse, mut exponent) = (1, 1u8, 0);
    while exponent < 255 {
        let pair = inverse.rotate_left(1) ^ inverse.rotate_left(2);
        let output = inverse ^ pair ^ pair.rotate_left(2) ^ 0x63;
        (boxes[0][input as usize], boxes[1][output as usize]) = (output, input);
        (input, inverse, exponent) = (multiply_in_field(input, 3), multiply_in_field(inverse, 0xf6), exponent + 1);
    }
    boxes
};

const fn multiply_in_field(mut left: u8, mut right: u8) -> u8 {
    let mut product = 0;
    while right != 0 {
        product ^= left * (right & 1);
        (left, right) = (left << 1 ^ ((left >> 7) * 0x1b), right >> 1);
    }
    product
}

fn mix_columns(state: Block, factors: [u8; 4]) -> Block {
    array::from_fn(|index| {
        let get_term = |offset: usize| multiply_in_field(state[index / 4 * 4 + (index + offset) % 4], factors[offset]);
        (0..4).fold(0, |sum, offset| sum ^ get_term(offset))
    })
}

/// Returns the new value of `destination`. `opcode` is the two bytes after `0x0f`.
fn execute_operation(opcode: [u8; 2], destination: Block, source: Block, immediate: u8) -> Option<Block> {
    // SubBytes and ShiftRows, or their inverses. Row `r` is rotated by `r` columns, to the left or to the right.
    let substitute_bytes = |s_box: &[u8; 256], stride: usize| -> Block {
        array::from_fn(|index| s_box[usize::from(destination[index * stride % 16])])
    };
    let add_round_key = |state: Block| array::from_fn(|index| state[index] ^ source[index]);
    Some(match opcode {
        // aesimc, aesenc, aesenclast, aesdec and aesdeclast.
        [0x38, 0xdb] => mix_columns(source, INVERSE_MIX_FACTORS),
        [0x38, 0xdc] => add_round_key(mix_columns(substitute_bytes(&S_BOXES[0], 5), MIX_FACTORS)),
        [0x38, 0xdd] => add_round_key(substitute_bytes(&S_BOXES[0], 5)),
        [0x38, 0xde] => add_round_key(mix_columns(substitute_bytes(&S_BOXES[1], 13), INVERSE_MIX_FACTORS)),
        [0x38, 0xdf] => add_round_key(substitute_bytes(&S_BOXES[1], 13)),
        // aeskeygenassist: each half holds SubWord of its upper word, and then that value rotated, plus `immediate`.
        [0x3a, 0xdf] => array::from_fn(|index| {
            let byte = source[index / 8 * 8 + 4 + (index + index / 4 % 2) % 4];
            S_BOXES[0][usize::from(byte)] ^ if index % 8 == 4 { immediate } else { 0 }
        }),
        // pclmulqdq.
        [0x3a, 0x44] => {
            let select_half = |block, selector: u8| (u128::from_le_bytes(block) >> (64 * (selector & 1))) as u64;
            let (left, right) = (select_half(destination, immediate), select_half(source, immediate >> 4));
            let set_bits = (0..64).filter(|bit| right >> bit & 1 == 1);
            set_bits.fold(0, |product, bit| product ^ u128::from(left) << bit).to_le_bytes()
        }
        _ => return None,
    })
}

/// Reads the bytes of one instruction.
struct Decoder<'a> {
    registers: &'a mcontext_t,
    address: usize,
    rex_prefix: u8,
}

impl Decoder<'_> {
    fn read_bytes<const LENGTH: usize>(&mut self) -> [u8; LENGTH] {
        self.address += LENGTH;
        // SAFETY: the processor fetched the instruction, and callers read only bytes that the earlier ones require.
        unsafe { ((self.address - LENGTH) as *const [u8; LENGTH]).read() }
    }

    /// Combines the low three bits of `field` with bit `rex_bit` of the REX prefix.
    fn get_register_index(&self, field: u8, rex_bit: u8) -> usize {
        usize::from(field & 7 | (self.rex_prefix >> rex_bit & 1) << 3)
    }

    fn get_register(&self, index: usize) -> i64 {
        self.registers.gregs[GENERAL_REGISTERS[index] as usize]
    }

    /// Reads the SIB byte and displacement that follow `mod_rm`, and returns the effective address.
    fn read_memory_operand(&mut self, mod_rm: u8, immediate_length: usize) -> usize {
        let (mode, has_sib) = (mod_rm >> 6, mod_rm & 7 == 4);
        let [base_field] = if has_sib { self.read_bytes() } else { [mod_rm] };
        let has_base_register = mode != 0 || base_field & 7 != 5;
        let displacement = match mode {
            0 if has_base_register => 0,
            1 => i8::from_le_bytes(self.read_bytes()).into(),
            _ => i32::from_le_bytes(self.read_bytes()).into(),
        };
        let base = match (has_base_register, has_sib) {
            (true, _) => self.get_register(self.get_register_index(base_field, 0)),
            (false, true) => 0,
            (false, false) => (self.address + immediate_length) as i64,
        };
        let index = self.get_register_index(base_field >> 3, 1);
        let scaled_index = if has_sib && index != 4 { self.get_register(index) << (base_field >> 6) } else { 0 };
        base.wrapping_add(scaled_index).wrapping_add(displacement) as usize
    }
}

/// Executes the instruction that raised `SIGILL`. Returns false if `cpuid` does not report it on every machine.
pub fn emulate_instruction(registers: &mut mcontext_t) -> bool {
    let mut decoder = Decoder { registers, address: registers.gregs[REG_RIP as usize] as usize, rex_prefix: 0 };
    let (mut segment_base, mut address_mask) = (0usize, usize::MAX);
    loop {
        match decoder.read_bytes() {
            [0x0f] => break,
            // The mandatory prefix, and segments whose base is 0.
            [0x66 | 0x26 | 0x2e | 0x36 | 0x3e] => {}
            // SAFETY: the first word of the FS segment holds its base.
            [0x64] => unsafe { std::arch::asm!("mov {}, fs:0", out(reg) segment_base) },
            [0x67] => address_mask = u32::MAX as usize,
            [prefix @ 0x40..=0x4f] => decoder.rex_prefix = prefix,
            _ => return false,
        }
    }
    let [opcode_map @ (0x38 | 0x3a)] = decoder.read_bytes() else { return false };
    let opcode = [opcode_map, decoder.read_bytes::<1>()[0]];
    if matches!(opcode, [0x38, ..=0x41] | [0x3a, 0x08..=0x42]) {
        let error = io::ErrorKind::Unsupported.into();
        abandon_attempt("execute SSSE3 or SSE4.1 on this CPU without --runner \"qemu-x86_64 -cpu max\"", &error);
    }
    // SAFETY: the kernel saved the vector registers in the signal frame, from which it restores them.
    let vectors = unsafe { &mut *(&raw mut (*decoder.registers.fpregs)._xmm).cast::<[Block; 16]>() };
    let ([mod_rm], has_immediate) = (decoder.read_bytes(), opcode_map == 0x3a);
    let source = if mod_rm >> 6 == 3 {
        vectors[decoder.get_register_index(mod_rm, 0)]
    } else {
        let offset = decoder.read_memory_operand(mod_rm, has_immediate.into()) & address_mask;
        // SAFETY: the interrupted code reads this address, and an invalid one raises the same fault here.
        unsafe { (segment_base.wrapping_add(offset) as *const Block).read_volatile() }
    };
    let [immediate] = if has_immediate { decoder.read_bytes() } else { [0] };
    let destination = &mut vectors[decoder.get_register_index(mod_rm >> 3, 2)];
    let Some(result) = execute_operation(opcode, *destination, source, immediate) else { return false };
    *destination = result;
    registers.gregs[REG_RIP as usize] = decoder.address as i64;
    true
}
