//! Stubs that call a string function of glibc, and then clear the scratch registers.
//!
//! The variant for each CPU leaves other values in them. Compiled code stores such registers as padding or as unused
//! variadic arguments, where code under test can read them as uninitialized memory.

use relaysim_format::ResolverKind;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const STUB_SIZE: usize = 32;
const STUB_COUNT: usize = 128;
/// The first stubs also clear the frame of the variant.
const FRAMED_STUB_COUNT: usize = 16;
/// The next stubs copy up to 64 bytes themselves, which takes less time than clearing the registers.
const COPY_STUB_END: usize = FRAMED_STUB_COUNT + 8;
/// `strstr` has a table of 2 KiB.
const MAX_FRAME_SIZE: usize = 3 << 10;

static VARIANTS: [AtomicUsize; STUB_COUNT] = [const { AtomicUsize::new(0) }; STUB_COUNT];

#[derive(Default)]
pub struct StubTable {
    /// By the address of a resolver.
    indices: BTreeMap<usize, usize>,
    framed_count: usize,
    copy_count: usize,
    leaf_count: usize,
}

impl StubTable {
    /// Returns the address of the stub that calls `variant`. It depends only on the order of the resolvers.
    pub fn wrap_variant(&mut self, resolver_address: usize, variant: usize, kind: ResolverKind) -> usize {
        let (count, mut indices) = match kind {
            ResolverKind::FramedStringFunction => (&mut self.framed_count, 0..FRAMED_STUB_COUNT),
            ResolverKind::CopyFunction => (&mut self.copy_count, FRAMED_STUB_COUNT..COPY_STUB_END),
            _ => (&mut self.leaf_count, COPY_STUB_END..STUB_COUNT),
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
        ".if .Lstub_index >= {framed_stub_count} && .Lstub_index < {copy_stub_end}",
        "cmp rdx, 64",
        "jbe 4f",
        ".endif",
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
        // Each case loads both ends before it stores, so the ranges can overlap.
        ".balign {stub_size}",
        "4: mov rax, rdi",
        "cmp edx, 16",
        "jb 6f",
        "movups xmm0, [rsi]",
        "movups xmm1, [rsi + rdx - 16]",
        "cmp edx, 32",
        "jbe 5f",
        "movups xmm2, [rsi + 16]",
        "movups xmm3, [rsi + rdx - 32]",
        "movups [rdi + 16], xmm2",
        "movups [rdi + rdx - 32], xmm3",
        "5: movups [rdi], xmm0",
        "movups [rdi + rdx - 16], xmm1",
        "ret",
        "6: cmp edx, 4",
        "jb 8f",
        "cmp edx, 8",
        "jb 7f",
        "mov rcx, [rsi]",
        "mov rsi, [rsi + rdx - 8]",
        "mov [rdi], rcx",
        "mov [rdi + rdx - 8], rsi",
        "ret",
        "7: mov ecx, [rsi]",
        "mov esi, [rsi + rdx - 4]",
        "mov [rdi], ecx",
        "mov [rdi + rdx - 4], esi",
        "ret",
        "8: test edx, edx",
        "jz 9f",
        "mov r8d, edx",
        "shr r8d",
        "movzx ecx, byte ptr [rsi]",
        "movzx r9d, byte ptr [rsi + r8]",
        "movzx esi, byte ptr [rsi + rdx - 1]",
        "mov [rdi], cl",
        "mov [rdi + r8], r9b",
        "mov [rdi + rdx - 1], sil",
        "9: ret",
        ".cfi_endproc",
        stub_count = const STUB_COUNT,
        stub_size = const STUB_SIZE,
        framed_stub_count = const FRAMED_STUB_COUNT,
        copy_stub_end = const COPY_STUB_END,
        frame_size = const MAX_FRAME_SIZE,
        variants = sym VARIANTS,
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_stub_equals_memmove_for_each_length_and_overlap() {
        type Copy = unsafe extern "C" fn(*mut u8, *const u8, usize) -> *mut u8;
        let address =
            StubTable::default().wrap_variant(1, libc::memmove as *const () as usize, ResolverKind::CopyFunction);
        // SAFETY: the stub has the signature of its variant.
        let copy_bytes = unsafe { std::mem::transmute::<usize, Copy>(address) };
        for (length, target_index) in (0..80).flat_map(|length| (0..170).map(move |index| (length, index))) {
            let mut expected: [u8; 256] = std::array::from_fn(|index| index as u8);
            let mut actual = expected;
            expected.copy_within(85..85 + length, target_index);
            let start = actual.as_mut_ptr();
            // SAFETY: both ranges are inside `actual`.
            unsafe { assert_eq!(copy_bytes(start.add(target_index), start.add(85), length), start.add(target_index)) };
            assert_eq!(actual, expected, "{length} bytes to index {target_index}");
        }
    }
}
