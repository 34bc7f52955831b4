//! Copies a small loop that indexes a relocatable section, so that its iterations do not jump to stubs.
//!
//! The copy keeps the address of each section in a register that the loop does not use. It restores those registers and
//! continues in the original code at each branch out of the loop, and before each instruction that it cannot execute.

use std::collections::{BTreeMap, BTreeSet};

use iced_x86::{Code, Decoder, DecoderOptions, FlowControl, Instruction, MemoryOperand, Register};
use relaysim_format::stub_layout::{SPILL_OFFSETS, STUB_SIZE, STUB_TRAILER_OFFSET};

use super::stubs::{Assembly, Site, StubContext, add_trailer, encode_instructions, list_used_registers};
use crate::instruction_sites::is_trapped;

/// In bytes. The stubs' share of a longer loop is small.
const MAX_LOOP_SIZE: u64 = 512;
/// One slot is for RCX, and one for the register in which an operand is computed.
const MAX_SECTION_COUNT: usize = SPILL_OFFSETS.len() - 2;
/// RSP and RBP are missing, because the unwinder needs them.
const SPARE_REGISTERS: [Register; 14] = {
    use Register::*;
    [RSI, RDI, RDX, RCX, RAX, R8, R9, R10, R11, RBX, R12, R13, R14, R15]
};
const SHORT_JUMP_OPCODE: u8 = 0xeb;
const JRCXZ_OPCODE: u8 = 0xe3;

/// The sites of an executable by address, each with the index of its section.
pub(super) type Sites = BTreeMap<u64, (Site, usize)>;

pub(super) struct LoopCopy {
    /// A multiple of [`STUB_SIZE`] bytes.
    pub code: Vec<u8>,
    /// By the address of each original instruction, that of its copy.
    labels: BTreeMap<u64, u64>,
    section_indices: Vec<usize>,
    /// One for each section, and a scratch register.
    registers: Vec<Register>,
}

/// Returns the instructions of the innermost small loop around `site_address` in the function `code` at `code_address`.
pub(super) fn find_loop(code: &[u8], code_address: u64, site_address: u64) -> Option<Vec<Instruction>> {
    let decoder = Decoder::with_ip(64, code, code_address, DecoderOptions::NONE).into_iter();
    let decoder =
        decoder.take_while(|instruction| !instruction.is_invalid() && instruction.ip() < site_address + MAX_LOOP_SIZE);
    let mut instructions =
        Vec::from_iter(decoder.filter(|instruction| instruction.ip() + MAX_LOOP_SIZE > site_address));
    let branch = *instructions.iter().find(|instruction| {
        let target = instruction.near_branch_target();
        is_direct_jump(instruction)
            && target <= site_address
            && site_address < instruction.ip()
            && instruction.ip() - target < MAX_LOOP_SIZE
    })?;
    instructions.retain(|instruction| (branch.near_branch_target()..=branch.ip()).contains(&instruction.ip()));
    Some(instructions)
}

fn is_direct_jump(instruction: &Instruction) -> bool {
    instruction.is_jcc_short_or_near() || instruction.is_jmp_short_or_near()
}

fn can_copy(instruction: &Instruction) -> bool {
    is_direct_jump(instruction) || instruction.flow_control() == FlowControl::Next && !is_trapped(instruction)
}

impl LoopCopy {
    /// Assembles a copy of `instructions` at `context.stub_address`. Returns `None` if they leave too few registers.
    pub(super) fn new(instructions: &[Instruction], sites: &Sites, context: StubContext) -> Option<Self> {
        let section_indices = instructions.iter().filter_map(|instruction| Some(sites.get(&instruction.ip())?.1));
        let section_indices = Vec::from_iter(BTreeSet::from_iter(section_indices));
        let used_registers = BTreeSet::from_iter(
            instructions.iter().filter(|instruction| can_copy(instruction)).flat_map(list_used_registers),
        );
        let registers = SPARE_REGISTERS.into_iter().filter(|register| !used_registers.contains(register));
        let registers = Vec::from_iter(registers.take(section_indices.len() + 1));
        (section_indices.len() <= MAX_SECTION_COUNT && registers.len() > section_indices.len()).then_some(())?;
        let mut copy = Self { code: Vec::new(), labels: BTreeMap::new(), section_indices, registers };
        // Every branch has a 32-bit distance, so the first pass gives the final labels.
        for _ in 0..2 {
            (copy.code, copy.labels) = copy.assemble_code(instructions, sites, context)?;
        }
        Some(copy)
    }

    fn assemble_code(
        &self,
        instructions: &[Instruction],
        sites: &Sites,
        context: StubContext,
    ) -> Option<(Vec<u8>, BTreeMap<u64, u64>)> {
        let leave_copy = |address| {
            let restore =
                |(&register, &offset)| Instruction::with2(Code::Mov_r64_rm64, register, context.locate_state(offset));
            let restorations = self.registers.iter().zip(&SPILL_OFFSETS[1..]).map(restore);
            Assembly::from_iter(restorations.chain([Instruction::with_branch(Code::Jmp_rel32_64, address)]))
        };
        let mut parts = Vec::from_iter(instructions.iter().map(|&(mut instruction)| {
            let assembly = if let Some((site, section_index)) = sites.get(&instruction.ip()) {
                let position = self.section_indices.binary_search(section_index).expect("the section has a register");
                site.replace_operand(self.registers[position], self.registers[self.section_indices.len()], context)
            } else if is_direct_jump(&instruction) {
                let target = instruction.near_branch_target();
                instruction.as_near_branch();
                instruction.set_near_branch64(self.labels.get(&target).copied().unwrap_or(target));
                vec![Ok(instruction)]
            } else if can_copy(&instruction) {
                vec![Ok(instruction)]
            } else {
                leave_copy(instruction.ip())
            };
            (instruction.ip(), assembly)
        }));
        let end_address = instructions.last()?.next_ip();
        let targets =
            instructions.iter().filter(|instruction| is_direct_jump(instruction)).map(Instruction::near_branch_target);
        let is_outside = |&address: &u64| instructions.binary_search_by_key(&address, Instruction::ip).is_err();
        let exits = BTreeSet::from_iter(targets.filter(|&address| address != end_address).filter(is_outside));
        parts.extend([end_address].into_iter().chain(exits).map(|address| (address, leave_copy(address))));

        // The unwinder takes the whole copy for a call at the end of the loop.
        let (mut code, mut stub, mut labels) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (original_address, assembly) in parts {
            let length = encode_instructions(assembly.clone(), context.stub_address)?.len();
            if stub.len() + length + 2 > STUB_TRAILER_OFFSET {
                stub.extend([SHORT_JUMP_OPCODE, (STUB_SIZE - stub.len() - 2) as u8]);
                code.extend(add_trailer(std::mem::take(&mut stub), end_address, 0)?);
            }
            let address = context.stub_address + (code.len() + stub.len()) as u64;
            labels.insert(original_address, address);
            stub.extend(encode_instructions(assembly, address)?);
        }
        code.extend(add_trailer(stub, end_address, 0)?);
        Some((code, labels))
    }

    /// Returns the stub that enters the copy at `site`. It continues at `fallback_address` while a table entry is 0.
    pub(super) fn encode_entry(&self, site: &Site, fallback_address: u64, context: StubContext) -> Option<Vec<u8>> {
        let load_entry = |register, section_index: usize| {
            let entry = MemoryOperand::with_base_displ(register, 8 * section_index as i64);
            [context.locate_state(0), entry].map(|operand| Instruction::with2(Code::Mov_r64_rm64, register, operand))
        };
        let save = |register, offset| Instruction::with2(Code::Mov_rm64_r64, context.locate_state(offset), register);
        let restore_rcx = Instruction::with2(Code::Mov_r64_rm64, Register::RCX, context.locate_state(SPILL_OFFSETS[0]));
        let (mut code, mut branch_ends) = (Vec::new(), Vec::new());
        let append = |code: &mut Vec<u8>, assembly: Assembly| {
            encode_instructions(assembly, context.stub_address + code.len() as u64).map(|bytes| code.extend(bytes))
        };
        append(&mut code, vec![save(Register::RCX, SPILL_OFFSETS[0])])?;
        for &section_index in &self.section_indices {
            append(&mut code, load_entry(Register::RCX, section_index).into())?;
            code.extend([JRCXZ_OPCODE, 0]);
            branch_ends.push(code.len());
        }
        let mut assembly = vec![restore_rcx.clone()];
        assembly
            .extend(self.registers.iter().zip(&SPILL_OFFSETS[1..]).map(|(&register, &offset)| save(register, offset)));
        assembly.extend(
            self.registers
                .iter()
                .zip(&self.section_indices)
                .flat_map(|(&register, &index)| load_entry(register, index)),
        );
        assembly.push(Instruction::with_branch(Code::Jmp_rel32_64, *self.labels.get(&site.instruction.ip())?));
        append(&mut code, assembly)?;
        for branch_end in branch_ends {
            code[branch_end - 1] = (code.len() - branch_end) as u8;
        }
        append(&mut code, vec![restore_rcx, Instruction::with_branch(Code::Jmp_rel32_64, fallback_address)])?;
        add_trailer(code, site.instruction.next_ip(), 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CODE_ADDRESS: u64 = 0x40_0000;
    const TABLE_ADDRESS: u64 = 0x50_0000;

    #[test]
    fn copy_of_a_loop_branches_to_itself_and_addresses_the_section_by_a_register() {
        // `xor edx, edx`, then `add al, [TABLE + rdx]; inc rdx; cmp rdx, rsi; jb` back, then `ret`.
        let code = [0x31, 0xd2, 0x02, 0x82, 0, 0, 0x50, 0, 0x48, 0xff, 0xc2, 0x48, 0x39, 0xf2, 0x72, 0xf2, 0xc3];
        let mut decoder = Decoder::with_ip(64, &code[2..], CODE_ADDRESS + 2, DecoderOptions::NONE);
        let instruction = decoder.decode();
        let decoded_site = (instruction, decoder.get_constant_offsets(&instruction));
        let site = Site::new(decoded_site, CODE_ADDRESS + 4, TABLE_ADDRESS, None).unwrap();
        let instructions = find_loop(&code, CODE_ADDRESS, instruction.ip()).unwrap();
        assert_eq!(instructions.len(), 4);

        let context = StubContext { stub_address: 0x60_0000, state_address: 0x70_0000, section_index: 0 };
        let copy = LoopCopy::new(&instructions, &Sites::from([(instruction.ip(), (site, 7))]), context).unwrap();
        assert_eq!(copy.registers, [Register::RDI, Register::RCX]);
        let copied = Vec::from_iter(Decoder::with_ip(64, &copy.code, context.stub_address, DecoderOptions::NONE));
        assert_eq!((copied[0].memory_base(), copied[0].memory_index()), (Register::RDI, Register::RDX));
        assert_eq!(copied[3].near_branch_target(), context.stub_address);
        assert_eq!(copied[6].near_branch_target(), CODE_ADDRESS + 16);
        assert!(find_loop(&code[..8], CODE_ADDRESS, instruction.ip()).is_none());
    }
}
