//! Redirects the functions that initialize a lazy static to the guard, which must tell that from a later modification.

use iced_x86::{Code, Decoder, DecoderOptions, Instruction, Mnemonic, Register};
use object::{Object, ObjectSymbol, SymbolKind};
use relaysim_format::stub_layout::{ADDRESS_SLOT_OFFSET, INITIALIZER_HOOK_OFFSET, STUB_SIZE};

use super::names::RustName;
use super::stubs::{JUMP_LENGTH, StubContext, add_trailer, encode_instructions, encode_jump};

/// The first argument of each points into the static. Each has a part of its mangled name, which is faster to search for.
const FUNCTIONS: [(&str, &str); 3] = [
    ("4Once4call", "std::sys::sync::once::futex::Once::call"),
    ("18initialize_or_wait", "once_cell::imp::initialize_or_wait"),
    ("16initialize_inner", "once_cell::imp::initialize_inner"),
];

/// Lists the addresses of the functions that `LazyLock`, `OnceLock`, `lazy_static` and `once_cell` call.
pub(super) fn list_initializers(file: &object::File<'_>) -> Vec<u64> {
    let is_initializer = |name: &str| {
        FUNCTIONS
            .iter()
            .any(|(part, path)| name.contains(part) && RustName::parse(name).is_some_and(|name| name.path == *path))
    };
    let symbols =
        file.symbols().filter(|symbol| symbol.kind() == SymbolKind::Text && symbol.name().is_ok_and(is_initializer));
    let mut addresses = Vec::from_iter(symbols.map(|symbol| symbol.address()));
    addresses.sort_unstable();
    addresses.dedup();
    addresses
}

/// Returns the bytes that replace the start of the function `code` at `address`, and their stub.
///
/// The stub passes the guard the address of the replaced instructions, which must be a prologue that no branch enters.
pub(super) fn redirect_function(code: &[u8], address: u64, context: StubContext) -> Option<(Vec<u8>, Vec<u8>)> {
    let mut decoder = Decoder::with_ip(64, code, address, DecoderOptions::NONE);
    while decoder.position() < JUMP_LENGTH {
        let instruction = decoder.decode();
        let is_prologue = instruction.code() == Code::Push_r64
            || instruction.mnemonic() == Mnemonic::Sub && instruction.op0_register() == Register::RSP
            || instruction.mnemonic() == Mnemonic::Mov && instruction.op1_register() == Register::RSP
            || instruction.code() == Code::Mov_rm64_r64 && instruction.memory_base() == Register::RSP;
        is_prologue.then_some(())?;
    }
    let (prologue, prologue_address) = (&code[..decoder.position()], context.stub_address + STUB_SIZE as u64 / 2);
    let entry = [
        Instruction::with2(Code::Mov_rm64_imm32, context.locate_state(ADDRESS_SLOT_OFFSET), prologue_address as i32),
        Instruction::with1(Code::Jmp_rm64, context.locate_state(INITIALIZER_HOOK_OFFSET)),
    ];
    let mut stub = encode_instructions(entry, context.stub_address)?;
    stub.resize(STUB_SIZE / 2, 0);
    stub.extend(prologue);
    stub.extend(encode_jump(prologue_address + prologue.len() as u64, decoder.ip(), JUMP_LENGTH));
    Some((encode_jump(address, context.stub_address, prologue.len()), add_trailer(stub, decoder.ip(), 0)?))
}
