//! Stubs that log the address of an instruction's memory operand, and then execute it (journal/access-history.md).
//!
//! The code of the executable stays unchanged. The guard replaces the start of a window of instructions by a jump to its
//! stub while it logs. A stub changes no flag, register or stack.

use iced_x86::{Code, Decoder, DecoderOptions, FlowControl, Instruction, MemoryOperand, Mnemonic, OpKind, Register};
use relaysim_format::stub_layout::{ACCESS_ENTRIES_OFFSET, ACCESS_ENTRY_SIZE, CodePatch, SPILL_OFFSETS};
use std::ops::Range;

use crate::statics::stubs::encode_instructions;

/// What the build knows about a byte of code.
#[derive(Clone, Copy, Default)]
pub(super) struct ByteFlags {
    /// Execution can continue here other than from the preceding instruction.
    pub is_target: bool,
    /// The guard modifies this byte for another purpose.
    pub is_patched: bool,
}

/// The addresses of the guard's variables.
#[derive(Clone, Copy)]
pub(super) struct LogAddresses {
    pub log: u64,
    pub stub_state: u64,
}

pub(super) fn decode_function(code: &[u8], address: u64) -> Vec<Instruction> {
    let decoder = Decoder::with_ip(64, code, address, DecoderOptions::NONE);
    decoder.into_iter().take_while(|instruction| !instruction.is_invalid()).collect()
}

/// Whether `instruction` has a memory operand that can be on the heap.
pub(super) fn can_access_heap(instruction: &Instruction) -> bool {
    let (base, index) = (instruction.memory_base(), instruction.memory_index());
    instruction.op_kinds().any(|kind| kind == OpKind::Memory)
        && !matches!(instruction.mnemonic(), Mnemonic::Lea | Mnemonic::Nop)
        && base.is_gpr64()
        && base != Register::RSP
        && (index == Register::None || index.is_gpr64())
        && instruction.segment_prefix() == Register::None
}

fn is_direct_branch(instruction: &Instruction) -> bool {
    instruction.is_jcc_short_or_near() || instruction.is_jmp_short_or_near()
}

/// Returns disjoint ranges of `instructions`, each with room for a jump, that contain most of those that are logged.
///
/// Only the first instruction of a range is the target of a branch, and only the last one is a branch. A landing pad is
/// no listed target, but it never follows an instruction that continues, except padding.
pub(super) fn find_windows(
    instructions: &[Instruction],
    get_flags: impl Fn(u64) -> ByteFlags,
    is_logged: impl Fn(&Instruction) -> bool,
) -> Vec<Range<usize>> {
    // The unwinder assumes that a stub has the stack pointer of its continuation.
    let is_movable = |instruction: &Instruction| {
        instruction.flow_control() == FlowControl::Next
            && instruction.mnemonic() != Mnemonic::Nop
            && !instruction.is_stack_instruction()
            && (0..instruction.op_count()).all(|index| instruction.op_register(index) != Register::RSP)
            && !(instruction.ip()..instruction.next_ip()).any(|address| get_flags(address).is_patched)
    };
    let can_join_previous = |index: usize| {
        index.checked_sub(1).zip(instructions.get(index)).is_some_and(|(previous_index, instruction)| {
            !get_flags(instruction.ip()).is_target
                && is_movable(&instructions[previous_index])
                && (is_movable(instruction) || is_direct_branch(instruction))
        })
    };
    let is_short = |window: &Range<usize>| {
        instructions[window.end - 1].next_ip() - instructions[window.start].ip() < CodePatch::LENGTH as u64
    };
    let mut windows = Vec::<Range<usize>>::new();
    for (index, instruction) in instructions.iter().enumerate() {
        let (mut window, previous_end) = (index..index + 1, windows.last().map_or(0, |window| window.end));
        if index < previous_end || !is_logged(instruction) || !is_movable(instruction) {
            continue;
        }
        while is_short(&window) && can_join_previous(window.end) {
            window.end += 1;
        }
        while is_short(&window) && can_join_previous(window.start) {
            window.start = windows.pop_if(|last| last.end == window.start).map_or(window.start - 1, |last| last.start);
        }
        windows.extend((!is_short(&window)).then_some(window));
    }
    windows
}

/// Returns the code at `stub_address` that replaces `window`. It logs each instruction that has a site index.
pub(super) fn encode_stub(
    window: &[Instruction],
    stub_address: u64,
    addresses: LogAddresses,
    find_site_index: impl Fn(&Instruction) -> Option<u32>,
) -> Option<Vec<u8>> {
    use Register::{CX, ECX, RAX, RCX, RIP};
    let locate_variable = |address: u64| MemoryOperand::with_base_displ(RIP, address as i64);
    let [rax_slot, rcx_slot] = [0, 1].map(|index| locate_variable(addresses.stub_state + SPILL_OFFSETS[index] as u64));
    // The cursor has already passed the entry.
    let locate_field = |offset: usize| {
        let address = addresses.log as i64 + (ACCESS_ENTRIES_OFFSET + offset) as i64 - ACCESS_ENTRY_SIZE as i64;
        MemoryOperand::with_index_scale_displ_size(RCX, 8, address, 8)
    };
    let mut assembly = Vec::new();
    for mut instruction in window.iter().copied() {
        if let Some(site_index) = find_site_index(&instruction) {
            let operand = MemoryOperand::with_base_index_scale_displ_size(
                instruction.memory_base(),
                instruction.memory_index(),
                instruction.memory_index_scale(),
                instruction.memory_displacement64() as i64,
                1,
            );
            let next_cursor = MemoryOperand::with_base_displ(RCX, (ACCESS_ENTRY_SIZE / 8) as i64);
            assembly.extend([
                Instruction::with2(Code::Mov_rm64_r64, rax_slot, RAX),
                Instruction::with2(Code::Mov_rm64_r64, rcx_slot, RCX),
                Instruction::with2(Code::Lea_r64_m, RAX, operand),
                Instruction::with2(Code::Movzx_r32_rm16, ECX, locate_variable(addresses.log)),
                Instruction::with2(Code::Lea_r32_m, ECX, next_cursor),
                Instruction::with2(Code::Mov_rm16_r16, locate_variable(addresses.log), CX),
                Instruction::with2(Code::Mov_rm64_r64, locate_field(0), RAX),
                Instruction::with2(Code::Mov_rm32_imm32, locate_field(size_of::<u64>()), site_index),
                Instruction::with2(Code::Mov_r64_rm64, RAX, rax_slot),
                Instruction::with2(Code::Mov_r64_rm64, RCX, rcx_slot),
            ]);
        }
        instruction.as_near_branch();
        assembly.push(Ok(instruction));
    }
    assembly.push(Instruction::with_branch(Code::Jmp_rel32_64, window.last()?.next_ip()));
    encode_instructions(assembly, stub_address)
}
