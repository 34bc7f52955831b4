//! Machine code that executes one x86-64 instruction with the current process's copy of a section.
//!
//! An instruction with a 32-bit operand has room for a jump to its stub. A stub changes no flag, no other register and no
//! stack, so it can replace an instruction anywhere.

use iced_x86::{
    Code, ConstantOffsets, Encoder, FlowControl, IcedError, Instruction, InstructionInfoFactory, MemoryOperand,
    Mnemonic, OpKind, Register,
};
use relaysim_format::stub_layout::{ADDRESS_SLOT_OFFSET, SPILL_OFFSETS, STUB_SIZE, STUB_TRAILER_OFFSET};

const JUMP_LENGTH: usize = 5;
const BREAKPOINT_OPCODE: u8 = 0xcc;
/// The 64-bit instructions with a 32-bit immediate, each with its counterpart for a register.
const REGISTER_FORMS: [(&[Code], Code); 9] = {
    use Code::*;
    [
        (&[Mov_r32_imm32, Mov_r64_imm64, Mov_rm64_imm32], Mov_rm64_r64),
        (&[Add_rm64_imm32, Add_RAX_imm32], Add_rm64_r64),
        (&[Sub_rm64_imm32, Sub_RAX_imm32], Sub_rm64_r64),
        (&[Cmp_rm64_imm32, Cmp_RAX_imm32], Cmp_rm64_r64),
        (&[And_rm64_imm32, And_RAX_imm32], And_rm64_r64),
        (&[Or_rm64_imm32, Or_RAX_imm32], Or_rm64_r64),
        (&[Xor_rm64_imm32, Xor_RAX_imm32], Xor_rm64_r64),
        (&[Test_rm64_imm32, Test_RAX_imm32], Test_rm64_r64),
        (&[Pushq_imm32], Push_r64),
    ]
};

/// An instruction that refers to a section.
pub(super) struct Site {
    instruction: Instruction,
    operand: Operand,
    /// The distance of the operand's address from the start of the section.
    offset: i64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operand {
    Displacement,
    Immediate,
    GotEntry,
}

/// The addresses with which a stub is assembled.
#[derive(Clone, Copy)]
pub(super) struct StubContext {
    pub stub_address: u64,
    /// The guard's variables: the address of the current table, followed by the slots of `stub_layout`.
    pub state_address: u64,
    /// The index of the section in each process's table.
    pub section_index: u32,
}

impl Site {
    /// `field_address` is inside `instruction`, whose fields have `offsets`. `got_value` is the word that the field
    /// addresses, if that is an entry of the GOT. Returns `None` if no stub can replace the instruction.
    pub(super) fn new(
        (instruction, offsets): (Instruction, ConstantOffsets),
        field_address: u64,
        section_address: u64,
        got_value: Option<u64>,
    ) -> Option<Self> {
        let field_offset = (field_address - instruction.ip()) as usize;
        let (operand, address) = if offsets.has_displacement() && offsets.displacement_offset() == field_offset {
            let is_narrow =
                [instruction.memory_base(), instruction.memory_index()].iter().any(|register| register.is_gpr32())
                    || instruction.mnemonic() == Mnemonic::Lea && instruction.code() != Code::Lea_r64_m;
            if is_narrow || matches!(instruction.segment_prefix(), Register::FS | Register::GS) {
                return None;
            }
            got_value.map_or((Operand::Displacement, instruction.memory_displacement64()), |value| {
                (Operand::GotEntry, value)
            })
        } else if offsets.has_immediate() && offsets.immediate_offset() == field_offset {
            find_register_form(instruction.code())?;
            (Operand::Immediate, instruction.try_immediate(instruction.op_count() - 1).ok()?)
        } else {
            return None;
        };
        let offset = i32::try_from(address.wrapping_sub(section_address) as i64).ok()?.into();
        // A call would leave an address on the stack that the unwinder does not know.
        (instruction.flow_control() == FlowControl::Next).then_some(Self { instruction, operand, offset })
    }

    pub(super) fn get_address(&self) -> u64 {
        self.instruction.ip()
    }

    /// Whether the instruction produces the address, instead of accessing it.
    pub(super) fn is_address_taken(&self) -> bool {
        self.operand != Operand::Displacement || self.instruction.mnemonic() == Mnemonic::Lea
    }

    /// Returns the bytes that replace the instruction.
    pub(super) fn encode_jump(&self, stub_address: u64) -> Vec<u8> {
        let distance = stub_address.wrapping_sub(self.instruction.ip() + JUMP_LENGTH as u64) as u32;
        let mut bytes = [&[0xe9][..], &distance.to_le_bytes()].concat();
        // No-ops, so that a decoder finds the next instruction.
        bytes.resize(self.instruction.len(), 0x90);
        bytes
    }

    /// Returns the [`STUB_SIZE`] bytes of the stub.
    pub(super) fn encode_stub(&self, context: StubContext) -> Option<Vec<u8>> {
        let locate_state = |offset: usize| {
            MemoryOperand::with_base_displ(Register::RIP, (context.state_address + offset as u64) as i64)
        };
        let entry = MemoryOperand::with_base_displ(Register::RCX, 8 * i64::from(context.section_index));
        let prologue = [
            Instruction::with2(Code::Mov_rm64_r64, locate_state(SPILL_OFFSETS[0]), Register::RCX),
            Instruction::with2(Code::Mov_r64_rm64, Register::RCX, locate_state(0)),
            Instruction::with2(Code::Mov_r64_rm64, Register::RCX, entry),
        ];
        let mut bytes = encode_instructions(prologue, context.stub_address)?;
        // `jrcxz` skips the body if the table has no address yet.
        let body_address = context.stub_address + bytes.len() as u64 + 2;
        let body = encode_instructions(self.list_body(locate_state)?, body_address)?;
        bytes.extend([0xe3, body.len() as u8].into_iter().chain(body));
        let trap = [
            Instruction::with2(Code::Mov_r64_rm64, Register::RCX, locate_state(SPILL_OFFSETS[0])),
            Ok(Instruction::with(Code::Ud2)),
        ];
        bytes.extend(encode_instructions(trap, context.stub_address + bytes.len() as u64)?);
        (bytes.len() <= STUB_TRAILER_OFFSET).then_some(())?;
        bytes.resize(STUB_TRAILER_OFFSET, BREAKPOINT_OPCODE);
        bytes.extend([self.instruction.next_ip32(), context.section_index].into_iter().flat_map(u32::to_le_bytes));
        debug_assert_eq!(bytes.len(), STUB_SIZE);
        Some(bytes)
    }

    /// Lists the instructions that run with the address of the copy in RCX, and with RCX's own value in its slot.
    fn list_body(&self, locate_state: impl Fn(usize) -> MemoryOperand) -> Option<Vec<Result<Instruction, IcedError>>> {
        use Register::{R8, RCX, RDI, RDX, RSI};
        let mut factory = InstructionInfoFactory::new();
        let used_registers = factory.info(&self.instruction).used_registers();
        let address_registers = [self.instruction.memory_base(), self.instruction.memory_index()];
        let used_registers = used_registers.iter().map(|used| used.register()).chain(address_registers);
        let is_free = |register: &Register| used_registers.clone().all(|used| used.full_register() != *register);
        let scratch = [RCX, RSI, RDI, RDX, R8].into_iter().find(is_free)?;
        let restore = |register, index: usize| {
            Instruction::with2(Code::Mov_r64_rm64, register, locate_state(SPILL_OFFSETS[index]))
        };
        let add_to_scratch = |operand| Instruction::with2(Code::Lea_r64_m, scratch, operand);
        let mut body = Vec::new();
        if scratch != RCX {
            body.push(Instruction::with2(Code::Mov_rm64_r64, locate_state(SPILL_OFFSETS[1]), scratch));
            body.extend([Instruction::with2(Code::Mov_r64_rm64, scratch, RCX), restore(RCX, 0)]);
        }
        if self.operand != Operand::Displacement && self.offset != 0 {
            body.push(add_to_scratch(MemoryOperand::with_base_displ(scratch, self.offset)));
        }
        let mut instruction = self.instruction;
        match self.operand {
            Operand::Displacement => {
                if let base = instruction.memory_base()
                    && base.is_gpr64()
                {
                    body.push(add_to_scratch(MemoryOperand::with_base_index(base, scratch)));
                }
                instruction.set_memory_base(scratch);
                instruction.set_memory_displacement64(self.offset as u64);
                instruction.set_memory_displ_size(1);
            }
            Operand::Immediate => {
                let last_index = instruction.op_count() - 1;
                instruction.set_code(find_register_form(instruction.code())?);
                instruction.set_op_kind(last_index, OpKind::Register);
                instruction.set_op_register(last_index, scratch);
                if instruction.op0_kind() == OpKind::Register {
                    instruction.set_op0_register(instruction.op0_register().full_register());
                }
            }
            Operand::GotEntry => {
                let slot = locate_state(ADDRESS_SLOT_OFFSET);
                body.push(Instruction::with2(Code::Mov_rm64_r64, slot, scratch));
                instruction.set_memory_displacement64(slot.displacement as u64);
            }
        }
        body.extend([Ok(instruction), restore(scratch, usize::from(scratch != RCX))]);
        body.push(Instruction::with_branch(Code::Jmp_rel32_64, self.instruction.next_ip()));
        Some(body)
    }
}

fn find_register_form(code: Code) -> Option<Code> {
    REGISTER_FORMS.iter().find(|(codes, _)| codes.contains(&code)).map(|&(_, form)| form)
}

fn encode_instructions(
    instructions: impl IntoIterator<Item = Result<Instruction, IcedError>>,
    mut address: u64,
) -> Option<Vec<u8>> {
    let mut encoder = Encoder::new(64);
    for instruction in instructions {
        address += encoder.encode(&instruction.ok()?, address).ok()? as u64;
    }
    Some(encoder.take_buffer())
}
