//! Stubs that call a string function of glibc, and then clear the scratch registers.
//!
//! The variant for each CPU leaves other values in them. Compiled code stores such registers as padding or as unused
//! variadic arguments, where code under test can read them as uninitialized memory.

use relaysim_format::ResolverKind;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const STUB_SIZE: usize = 16;
const STUB_COUNT: usize = 128;
/// The first stubs also clear the frame of the variant.
const FRAMED_STUB_COUNT: usize = 16;
/// `strstr` has a table of 2 KiB.
const MAX_FRAME_SIZE: usize = 3 << 10;

static VARIANTS: [AtomicUsize; STUB_COUNT] = [const { AtomicUsize::new(0) }; STUB_COUNT];

#[derive(Default)]
pub struct StubTable {
    /// By the address of a resolver.
    indices: BTreeMap<usize, usize>,
    framed_count: usize,
    leaf_count: usize,
}

impl StubTable {
    /// Returns the address of the stub that calls `variant`. It depends only on the order of the resolvers.
    pub fn wrap_variant(&mut self, resolver_address: usize, variant: usize, kind: ResolverKind) -> usize {
        let (count, mut indices) = match kind {
            ResolverKind::FramedStringFunction => (&mut self.framed_count, 0..FRAMED_STUB_COUNT),
            _ => (&mut self.leaf_count, FRAMED_STUB_COUNT..STUB_COUNT),
        };
        let index = *self.indices.entry(resolver_address).or_insert_with(|| {
            *count += 1;
            indices.nth(*count - 1).expect("there are more stubs than string functions")
        });
        VARIANTS[index].store(variant, Relaxed);
        (call_variants as *const ()).addr().next_multiple_of(STUB_SIZE) + index * STUB_SIZE
    }
}

/// Holds all stubs. No string function has an argument on the stack, or a result outside `rax`.
#[unsafe(naked)]
unsafe extern "C" fn call_variants() {
    std::arch::naked_asm!(
        ".cfi_startproc",
        ".set .Lstub_index, 0",
        ".rept {stub_count}",
        ".balign {stub_size}",
        "sub rsp, 8",
        ".cfi_def_cfa_offset 16",
        "call qword ptr [rip + {variants} + 8 * .Lstub_index]",
        ".if .Lstub_index < {framed_stub_count}",
        "jmp 2f",
        ".else",
        "jmp 3f",
        ".endif",
        ".cfi_def_cfa_offset 8",
        ".set .Lstub_index, .Lstub_index + 1",
        ".endr",
        ".cfi_def_cfa_offset 16",
        "2: mov rdx, rax",
        "lea rdi, [rsp - {frame_size}]",
        "mov ecx, {frame_size}",
        "xor eax, eax",
        "rep stosb",
        "mov rax, rdx",
        "3: add rsp, 8",
        ".cfi_def_cfa_offset 8",
        ".irp register, ecx, edx, esi, edi, r8d, r9d, r10d, r11d",
        r"xor \register, \register",
        ".endr",
        ".irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15",
        r"xorps xmm\index, xmm\index",
        ".endr",
        "ret",
        ".cfi_endproc",
        stub_count = const STUB_COUNT,
        stub_size = const STUB_SIZE,
        framed_stub_count = const FRAMED_STUB_COUNT,
        frame_size = const MAX_FRAME_SIZE,
        variants = sym VARIANTS,
    );
}
