//! Machine code that executes one x86-64 instruction with the current process's copy of a section.
//!
//! An instruction with a 32-bit operand has room for a jump to its stub. A stub changes no flag, no other register and no
//! stack, so it can replace an instruction anywhere.

use iced_x86::{
    Code, ConstantOffsets, Encoder, FlowControl, IcedError, Instruction, InstructionInfoFactory, MemoryOperand,
    Mnemonic, OpKind, Register,
};
use relaysim_format::stub_layout::{ADDRESS_SLOT_OFFSET, SPILL_OFFSETS, STUB_SIZE, STUB_TRAILER_OFFSET};

pub(super) const JUMP_LENGTH: usize = 5;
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

pub(super) type Assembly = Vec<Result<Instruction, IcedError>>;

/// An instruction that refers to a section.
pub(super) struct Site {
    pub instruction: Instruction,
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

impl StubContext {
    /// Returns the context of the stub that follows `code`.
    pub(super) fn append_to(self, code: &[u8]) -> Self {
        Self { stub_address: self.stub_address + code.len() as u64, ..self }
    }

    /// Returns the operand for the guard's variable at `offset`.
    pub(super) fn locate_state(self, offset: usize) -> MemoryOperand {
        MemoryOperand::with_base_displ(Register::RIP, (self.state_address + offset as u64) as i64)
    }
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

    /// Whether a register selects the accessed element, as in a table.
    pub(super) fn is_indexed(&self) -> bool {
        self.operand == Operand::Displacement
            && (self.instruction.memory_base().is_gpr64() || self.instruction.memory_index() != Register::None)
    }

    /// Whether the instruction produces the address, instead of accessing it.
    pub(super) fn is_address_taken(&self) -> bool {
        self.operand != Operand::Displacement || self.instruction.mnemonic() == Mnemonic::Lea
    }

    /// Returns the bytes that replace the instruction.
    pub(super) fn encode_jump(&self, stub_address: u64) -> Vec<u8> {
        encode_jump(self.instruction.ip(), stub_address, self.instruction.len())
    }

    /// Returns the [`STUB_SIZE`] bytes of the stub.
    pub(super) fn encode_stub(&self, context: StubContext) -> Option<Vec<u8>> {
        let locate_state = |offset| context.locate_state(offset);
        let entry = MemoryOperand::with_base_displ(Register::RCX, 8 * i64::from(context.section_index));
        let prologue = [
            Instruction::with2(Code::Mov_rm64_r64, locate_state(SPILL_OFFSETS[0]), Register::RCX),
            Instruction::with2(Code::Mov_r64_rm64, Register::RCX, locate_state(0)),
            Instruction::with2(Code::Mov_r64_rm64, Register::RCX, entry),
        ];
        let mut bytes = encode_instructions(prologue, context.stub_address)?;
        // `jrcxz` skips the body if the table has no address yet.
        let body_address = context.stub_address + bytes.len() as u64 + 2;
        let body = encode_instructions(self.list_body(context)?, body_address)?;
        bytes.extend([0xe3, body.len() as u8].into_iter().chain(body));
        let trap = [
            Instruction::with2(Code::Mov_r64_rm64, Register::RCX, locate_state(SPILL_OFFSETS[0])),
            Ok(Instruction::with(Code::Ud2)),
        ];
        bytes.extend(encode_instructions(trap, context.stub_address + bytes.len() as u64)?);
        add_trailer(bytes, self.instruction.next_ip(), context.section_index)
    }

    /// Lists the instructions that run with the address of the copy in RCX, and with RCX's own value in its slot.
    fn list_body(&self, context: StubContext) -> Option<Assembly> {
        use Register::{R8, RCX, RDI, RDX, RSI};
        let used_registers = list_used_registers(&self.instruction);
        let scratch = [RCX, RSI, RDI, RDX, R8].into_iter().find(|register| !used_registers.contains(register))?;
        let [rcx_slot, scratch_slot] =
            [0, usize::from(scratch != RCX)].map(|index| context.locate_state(SPILL_OFFSETS[index]));
        let mut body = Vec::new();
        if scratch != RCX {
            body.push(Instruction::with2(Code::Mov_rm64_r64, scratch_slot, scratch));
            body.push(Instruction::with2(Code::Mov_r64_rm64, scratch, RCX));
            body.push(Instruction::with2(Code::Mov_r64_rm64, RCX, rcx_slot));
        }
        body.extend(self.replace_operand(scratch, scratch, context));
        body.push(Instruction::with2(Code::Mov_r64_rm64, scratch, scratch_slot));
        body.push(Instruction::with_branch(Code::Jmp_rel32_64, self.instruction.next_ip()));
        Some(body)
    }

    /// Returns the equivalent of the instruction for a copy whose address is in `copy`. It can overwrite `scratch`.
    pub(super) fn replace_operand(&self, copy: Register, scratch: Register, context: StubContext) -> Assembly {
        let (mut instruction, mut assembly, mut address) = (self.instruction, Vec::new(), copy);
        let (base, index) = (instruction.memory_base(), instruction.memory_index());
        let sum = match self.operand {
            Operand::Displacement if base.is_gpr64() && (index != Register::None || base == Register::RSP) => {
                Some(MemoryOperand::with_base_index(base, copy))
            }
            Operand::Displacement => None,
            _ => (self.offset != 0).then(|| MemoryOperand::with_base_displ(copy, self.offset)),
        };
        if let Some(sum) = sum {
            assembly.push(Instruction::with2(Code::Lea_r64_m, scratch, sum));
            address = scratch;
        }
        match self.operand {
            Operand::Displacement => {
                if base.is_gpr64() && sum.is_none() {
                    instruction.set_memory_index(base);
                    instruction.set_memory_index_scale(1);
                }
                instruction.set_memory_base(address);
                instruction.set_memory_displacement64(self.offset as u64);
                instruction.set_memory_displ_size(1);
            }
            Operand::Immediate => {
                let last_index = instruction.op_count() - 1;
                instruction.set_code(find_register_form(instruction.code()).expect("Site::new has found the form"));
                instruction.set_op_kind(last_index, OpKind::Register);
                instruction.set_op_register(last_index, address);
                if instruction.op0_kind() == OpKind::Register {
                    instruction.set_op0_register(instruction.op0_register().full_register());
                }
            }
            Operand::GotEntry => {
                let slot = context.locate_state(ADDRESS_SLOT_OFFSET);
                assembly.push(Instruction::with2(Code::Mov_rm64_r64, slot, address));
                instruction.set_memory_displacement64(slot.displacement as u64);
            }
        }
        assembly.push(Ok(instruction));
        assembly
    }
}

/// Lists the whole register for each part of one that `instruction` names or implies.
pub(super) fn list_used_registers(instruction: &Instruction) -> Vec<Register> {
    let mut factory = InstructionInfoFactory::new();
    let registers = factory.info(instruction).used_registers().iter().map(|used| used.register());
    registers.chain([instruction.memory_base(), instruction.memory_index()]).map(Register::full_register).collect()
}

fn find_register_form(code: Code) -> Option<Code> {
    REGISTER_FORMS.iter().find(|(codes, _)| codes.contains(&code)).map(|&(_, form)| form)
}

/// Returns a jump at `address` to `target_address`, padded to `length` bytes so that a decoder finds the next instruction.
pub(crate) fn encode_jump(address: u64, target_address: u64, length: usize) -> Vec<u8> {
    const NOP_OPCODE: u8 = 0x90;
    let distance = target_address.wrapping_sub(address + JUMP_LENGTH as u64) as u32;
    let mut bytes = [&[0xe9][..], &distance.to_le_bytes()].concat();
    bytes.resize(length, NOP_OPCODE);
    bytes
}

/// Extends `code` to [`STUB_SIZE`] bytes. Returns `None` if it is too long.
pub(crate) fn add_trailer(mut code: Vec<u8>, next_address: u64, section_index: u32) -> Option<Vec<u8>> {
    (code.len() <= STUB_TRAILER_OFFSET).then_some(())?;
    code.resize(STUB_TRAILER_OFFSET, BREAKPOINT_OPCODE);
    code.extend([next_address as u32, section_index].into_iter().flat_map(u32::to_le_bytes));
    debug_assert_eq!(code.len(), STUB_SIZE);
    Some(code)
}

pub(crate) fn encode_instructions(
    instructions: impl IntoIterator<Item = Result<Instruction, IcedError>>,
    mut address: u64,
) -> Option<Vec<u8>> {
    let mut encoder = Encoder::new(64);
    for instruction in instructions {
        address += encoder.encode(&instruction.ok()?, address).ok()? as u64;
    }
    Some(encoder.take_buffer())
}
