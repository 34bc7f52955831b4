//! Each form of x86-64 instruction that refers to a static gives the process's copy, and keeps the other registers.
#![cfg(target_arch = "x86_64")]

use crate::scenario::add_servers;
use relaysim::Sim;
use std::arch::asm;
use std::hint::black_box;

static mut WORDS: [u64; 200] = [0; _];
static mut BYTES: [u8; 16] = [1; _];

#[relaysim::test]
fn operands_lead_to_the_copy_of_the_process(sim: &mut Sim) {
    sim.isolate_statics("*::WORDS");
    add_servers(sim, |number| unsafe {
        let (address, mut stored_address) = (black_box(&raw mut WORDS).addr(), 0);
        let (mut rcx, mut is_carry_kept, mut is_equal) = (3_usize, 0_u8, 0_u8);
        let (loaded_address, pushed_address, difference, got_address): (usize, usize, usize, usize);
        asm!(
            "stc",
            "inc qword ptr [{words} - 8000 + rcx * 8 + rdx]",
            "setc {is_carry_kept}",
            "mov {loaded:e}, offset {words} + 16",
            "mov qword ptr [{stored}], offset {words}",
            "push offset {words} + 8",
            "pop {pushed}",
            "cmp {pushed}, offset {words} + 8",
            "sete {is_equal}",
            "mov {difference}, {loaded}",
            "sub {difference}, offset {words}",
            "mov {got}, qword ptr [rip + {words}@GOTPCREL]",
            "add rcx, qword ptr [rip + {words} + 24]",
            words = sym WORDS,
            stored = in(reg) &raw mut stored_address,
            loaded = out(reg) loaded_address,
            pushed = out(reg) pushed_address,
            difference = out(reg) difference,
            got = out(reg) got_address,
            is_carry_kept = inout(reg_byte) is_carry_kept,
            is_equal = inout(reg_byte) is_equal,
            inout("rcx") rcx,
            in("rdx") 8000,
        );
        assert_eq!([loaded_address - 16, stored_address, pushed_address - 8, got_address], [address; 4]);
        assert_eq!((rcx, difference, is_carry_kept, is_equal), (3 + number as usize, 16, 1, 1));
    });
}

/// The loop is longer than a stub, and has two tables, a call and two exits.
#[relaysim::test]
fn loop_over_tables_keeps_its_registers(sim: &mut Sim) {
    sim.isolate_statics("*::WORDS, *::BYTES");
    add_servers(sim, |number| unsafe {
        let limit = u64::from(8 + number % 2 * 100);
        let (mut sum, mut index, mut call_count, mut spare_values) = (0_u64, 0_u64, 0_u64, [11_u64, 12, 13]);
        asm!(
            "jmp 2f",
            "5: inc r9",
            "ret",
            "2: movzx r8d, byte ptr [{bytes} + rdx]",
            ".rept 12",
            "add qword ptr [{words} + r8 + rdx * 8 + 79], 1",
            ".endr",
            "add rax, qword ptr [{words} + 80 + rdx * 8]",
            "cmp rdx, 4",
            "jne 3f",
            "call 5b",
            "3: inc rdx",
            "cmp rdx, r10",
            "je 4f",
            "cmp rdx, 16",
            "jb 2b",
            "add rax, 1000000",
            "4:",
            words = sym WORDS,
            bytes = sym BYTES,
            inout("rax") sum,
            inout("rdx") index,
            inout("r9") call_count,
            in("r10") limit,
            inout("rsi") spare_values[0],
            inout("rdi") spare_values[1],
            inout("rcx") spare_values[2],
            out("r8") _,
        );
        let [call_number, odd_call_count] = [number, number.div_ceil(2)].map(u64::from);
        let expected_sum = 8 * 12 * call_number + call_number % 2 * (8 * 12 * odd_call_count + 1_000_000);
        assert_eq!((sum, index, call_count, spare_values), (expected_sum, limit.min(16), 1, [11, 12, 13]));
    });
}
