//! The section and the variables of the stubs, through which the build lets instructions reach relocated statics.
//!
//! A stub looks up its section in the current table. If the entry is 0 it raises `SIGILL`, which unlike a call leaves no
//! trace on the stack: a log statement can cause the first use of a section, and must not change the run.

use crate::memory::access_log::without_access_log;
use relaysim_format::stub_layout::{SLOT_COUNT, STUB_SIZE, STUB_TRAILER_OFFSET};

const SECTION_SIZE: usize = 1 << 20;

// The unwinder and debuggers see a stub as a call that has pushed nothing, and returns to the address in its trailer.
#[cfg(target_arch = "x86_64")]
std::arch::global_asm!(
    ".pushsection .relaysim_stubs, \"ax\"",
    ".balign {stub_size}",
    ".globl relaysim_static_stubs",
    ".type relaysim_static_stubs, @function",
    "relaysim_static_stubs:",
    ".cfi_startproc simple",
    ".cfi_def_cfa rsp, 0",
    // DW_CFA_val_expression for RIP: breg16 0, const1s -STUB_SIZE, and, plus_uconst STUB_TRAILER_OFFSET, deref_size 4.
    ".cfi_escape 0x16, 16, 9, 0x80, 0, 0x09, 256 - {stub_size}, 0x1a, 0x23, {trailer_offset}, 0x94, 4",
    // An invalid opcode, at which the build stops decoding.
    ".fill {section_size}, 1, 6",
    ".cfi_endproc",
    ".size relaysim_static_stubs, {section_size}",
    ".popsection",
    ".pushsection .data.relaysim_stub_state, \"aw\"",
    ".balign 64",
    ".globl RELAYSIM_STUB_STATE",
    "RELAYSIM_STUB_STATE: .quad relaysim_static_stubs",
    ".zero 8 * {slot_count}",
    ".quad {initializer_hook}",
    ".popsection",
    stub_size = const STUB_SIZE,
    trailer_offset = const STUB_TRAILER_OFFSET,
    section_size = const SECTION_SIZE,
    slot_count = const SLOT_COUNT,
    initializer_hook = sym call_initializer,
);

#[repr(C)]
struct StubState {
    /// It starts as the table of linked addresses at the start of the section.
    table_address: usize,
    slots: [usize; SLOT_COUNT],
}

#[cfg(target_arch = "x86_64")]
unsafe extern "C" {
    static mut RELAYSIM_STUB_STATE: StubState;
    safe static relaysim_static_stubs: [u8; SECTION_SIZE];
}

#[cfg(not(target_arch = "x86_64"))]
static mut RELAYSIM_STUB_STATE: StubState = StubState { table_address: 0, slots: [0; _] };

/// # Safety
/// `table_address` must stay the address of a word for each relocatable section, which is 0 or leads to a valid copy.
#[inline(always)]
pub(super) unsafe fn select_table(table_address: usize) {
    // SAFETY: one thread executes.
    unsafe { (&raw mut RELAYSIM_STUB_STATE.table_address).write_volatile(table_address) };
}

#[inline(always)]
pub(super) fn get_table_address() -> usize {
    // SAFETY: one thread executes.
    unsafe { (&raw const RELAYSIM_STUB_STATE.table_address).read_volatile() }
}

/// Replaces a function such as std's `Once::call`, whose arguments are in registers. Its stub has stored its body's address.
#[cfg(target_arch = "x86_64")]
unsafe extern "C-unwind" fn call_initializer(
    rdi: usize,
    rsi: usize,
    rdx: usize,
    rcx: usize,
    r8: usize,
    r9: usize,
) -> usize {
    type Body = unsafe extern "C-unwind" fn(usize, usize, usize, usize, usize, usize) -> usize;
    // SAFETY: no other stub has run since, and the body gets the registers of its caller.
    unsafe {
        let slot = (&raw const RELAYSIM_STUB_STATE).byte_add(relaysim_format::stub_layout::ADDRESS_SLOT_OFFSET);
        let body = slot.cast::<Body>().read_volatile();
        super::lazy_guard::observe_initializer(rdi, || body(rdi, rsi, rdx, rcx, r8, r9))
    }
}

/// Calls `handle_signal`, which may execute stubs although it has interrupted one.
#[inline]
pub(crate) fn preserve_stub_slots<T>(handle_signal: impl FnOnce() -> T) -> T {
    // SAFETY: one thread executes, and only stubs use the slots.
    unsafe {
        let slots = &raw mut RELAYSIM_STUB_STATE.slots;
        let (values, output) = (slots.read_volatile(), without_access_log(handle_signal));
        slots.write_volatile(values);
        output
    }
}

/// If a stub has raised `SIGILL`, makes it start again, and returns the index of its section.
#[cfg(target_arch = "x86_64")]
pub(super) fn restart_stub(registers: &mut libc::mcontext_t) -> Option<usize> {
    const UD2: [u8; 2] = [0x0f, 0x0b];
    let instruction_pointer = &mut registers.gregs[libc::REG_RIP as usize];
    let offset = (*instruction_pointer as usize).wrapping_sub(relaysim_static_stubs.as_ptr().addr());
    // The replaced instruction can be one that the processor lacks.
    relaysim_static_stubs.get(offset..).filter(|code| code.starts_with(&UD2))?;
    *instruction_pointer -= (offset % STUB_SIZE) as i64;
    let trailer = &relaysim_static_stubs[offset / STUB_SIZE * STUB_SIZE + STUB_TRAILER_OFFSET..];
    Some(u32::from_le_bytes(trailer.as_chunks().0[1]) as usize)
}
