//! Every AES-NI instruction and `pclmulqdq`, in every addressing mode, and one SSSE3 instruction.

use std::arch::asm;
use std::arch::x86_64::__cpuid;

static STATIC_KEY: u128 = 0x2b7e_1516_28ae_d2a6_abf7_1588_09cf_4f3c;

/// Returns a value that depends on the result of each instruction. It panics unless `cpuid` reports them.
pub fn execute_aes_instructions() -> u128 {
    const AES_AND_PCLMULQDQ: u32 = 1 << 25 | 1 << 1;
    assert_eq!(__cpuid(1).ecx & AES_AND_PCLMULQDQ, AES_AND_PCLMULQDQ);
    let keys: [u128; 32] = std::array::from_fn(|index| STATIC_KEY.wrapping_pow(index as u32 + 1));
    let mut state = 1u128;
    // 256 iterations use each entry of both S-boxes about 32 times.
    for _ in 0..256 {
        unsafe {
            asm!(
                "movdqa xmm1, [rdi]",
                "aesenc xmm1, [rsi]",
                "aesenclast xmm1, [r13 - 16]",
                "aeskeygenassist xmm9, xmm1, 0x1b",
                "pxor xmm9, xmm1",
                "palignr xmm9, xmm9, 3",
                "aesdec xmm9, [rsi + 4 * r12 + 256]",
                "aesdeclast xmm9, [rip + {key}]",
                "aesimc xmm1, xmm9",
                "aesenc xmm1, [1 * r13 + 32]",
                "pclmulqdq xmm9, [rip + {key}], 0x10",
                "pxor xmm1, xmm9",
                "pclmulqdq xmm9, xmm1, 0x01",
                "sub rsp, 16",
                "movdqa [rsp], xmm9",
                "aesenc xmm1, [rsp]",
                "add rsp, 16",
                "sub rsi, fs:0",
                "aesenc xmm1, fs:[rsi + 48]",
                "movdqa [rdi], xmm1",
                key = sym STATIC_KEY,
                in("rdi") &raw mut state,
                inout("rsi") keys.as_ptr() => _,
                in("r12") 8usize,
                in("r13") keys.as_ptr().add(4),
                out("xmm1") _,
                out("xmm9") _,
            );
        }
    }
    state
}
