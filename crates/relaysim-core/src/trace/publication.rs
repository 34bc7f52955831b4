//! Calls `Trace::publish_last_record` so that the caller's stack and registers do not show whether it was called.
//!
//! A capture publishes every event, and a campaign one in 128. Code under test that sends uninitialized memory, such as
//! the padding of a struct, must get the same bytes in both.
#![expect(unsafe_code)]

use super::Trace;
use std::arch::{asm, naked_asm};
use std::mem::offset_of;

#[inline(always)]
pub(super) fn publish_if_due(trace: &mut Trace, [first_part, second_part]: [&[u8]; 2]) {
    // SAFETY: `switch_stack` preserves every general register, and the others that a function can change are declared.
    // The branch is inside the block, so the compiler cannot spill in only one of its arms.
    unsafe {
        asm!(
            "lea r12, [rsp - 8]",
            "mov r11, [r12]",
            "cmp {event_count}, [rdi + {publish_count_offset}]",
            "jne 2f",
            "call {function}",
            // The return address has overwritten this word.
            "mov [r12], r11",
            "2:",
            event_count = in(reg) trace.event_count,
            publish_count_offset = const offset_of!(Trace, publish_count),
            function = sym switch_stack,
            in("rdi") trace,
            in("rsi") first_part.as_ptr(), in("rdx") first_part.len(),
            in("rcx") second_part.as_ptr(), in("r8") second_part.len(),
            out("r11") _, out("r12") _,
            out("xmm0") _, out("xmm1") _, out("xmm2") _, out("xmm3") _, out("xmm4") _, out("xmm5") _, out("xmm6") _,
            out("xmm7") _, out("xmm8") _, out("xmm9") _, out("xmm10") _, out("xmm11") _, out("xmm12") _, out("xmm13") _,
            out("xmm14") _, out("xmm15") _, out("xmm16") _, out("xmm17") _, out("xmm18") _, out("xmm19") _,
            out("xmm20") _, out("xmm21") _, out("xmm22") _, out("xmm23") _, out("xmm24") _, out("xmm25") _,
            out("xmm26") _, out("xmm27") _, out("xmm28") _, out("xmm29") _, out("xmm30") _, out("xmm31") _,
            out("k1") _, out("k2") _, out("k3") _, out("k4") _, out("k5") _, out("k6") _, out("k7") _,
        );
    }
}

/// Calls [`publish_record`] on the publication stack, if there is one. `r12` must equal the stack pointer.
#[unsafe(naked)]
unsafe extern "C" fn switch_stack() {
    naked_asm!(
        ".cfi_startproc",
        ".cfi_def_cfa r12, 8",
        "cmp qword ptr [rdi + {stack_offset}], 0",
        "cmovne rsp, [rdi + {stack_offset}]",
        "and rsp, -16",
        ".irp register, rax, rcx, rdx, rsi, rdi, r8, r9, r10, r11",
        r"push \register",
        ".endr",
        "sub rsp, 520",
        "fxsave64 [rsp]",
        "call {function}",
        "fxrstor64 [rsp]",
        "add rsp, 520",
        ".irp register, r11, r10, r9, r8, rdi, rsi, rdx, rcx, rax",
        r"pop \register",
        ".endr",
        "mov rsp, r12",
        "ret",
        ".cfi_endproc",
        stack_offset = const offset_of!(Trace, publication_stack_end),
        function = sym publish_record,
    );
}

unsafe extern "C" fn publish_record(
    trace: &mut Trace,
    first_start: *const u8,
    first_length: usize,
    second_start: *const u8,
    second_length: usize,
) {
    use std::slice::from_raw_parts;
    // SAFETY: `publish_if_due` has split two slices that outlive this call.
    unsafe {
        trace
            .publish_last_record(from_raw_parts(first_start, first_length), from_raw_parts(second_start, second_length))
    }
}
