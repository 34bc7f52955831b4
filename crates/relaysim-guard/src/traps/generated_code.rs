//! Finds the trapped instructions in code that is generated during the run, which the build cannot list.
//!
//! The first fetch from a page faults. If the page lacks the bytes of every trapped opcode, it runs natively until it is
//! written. Otherwise those bytes can also be an operand, so the processor steps through the page with the trap flag.

use super::instructions::emulate_site;
use super::reciprocals::{RCP_OPCODE, RSQRT_OPCODE};
use crate::memory::address_space::MAPPINGS;
use crate::memory::code_pages::{CodePages, edit_code_pages, release_code_pages};
use crate::sys::decoder::Decoder;
use libc::{PROT_EXEC, PROT_WRITE, REG_EFL, REG_RIP, mcontext_t};
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

const PAGE_SIZE: usize = 4096;
const MAX_INSTRUCTION_LENGTH: usize = 15;
const ESCAPE_OPCODE: u8 = 0x0f;
const TRAP_FLAG: i64 = 1 << 8;
/// A step takes microseconds. After this many signals without a trapped instruction, all generated code runs natively.
const MAX_SIGNAL_COUNT: u32 = 250_000;

static SIGNAL_COUNT: AtomicU32 = AtomicU32::new(0);
static TOTAL_SIGNAL_COUNT: AtomicU64 = AtomicU64::new(0);
/// The pages that have their requested protection while the trap flag is set.
static STEPPED_PAGES: Mutex<Vec<Range<usize>>> = Mutex::new(Vec::new());

fn edit_pages(edit: impl FnOnce(&mut CodePages, &mut Vec<Range<usize>>) -> bool) -> bool {
    edit_code_pages(|pages| STEPPED_PAGES.try_lock().is_ok_and(|mut stepped| edit(pages, &mut stepped))) == Some(true)
}

/// Whether an instruction is trapped, given its byte after [`ESCAPE_OPCODE`]. `read_next_byte` returns `None` if unknown.
fn is_trapped(opcode: u8, read_next_byte: impl FnOnce() -> Option<u8>) -> bool {
    match opcode {
        // `syscall`, `rdtsc` and `cpuid`.
        0x05 | 0x31 | 0xa2 | RCP_OPCODE | RSQRT_OPCODE => true,
        // `xgetbv`, `rdtscp` and `rdpru`.
        0x01 => read_next_byte().is_none_or(|byte| matches!(byte, 0xd0 | 0xf9 | 0xfd)),
        // `rdrand`, `rdseed` and `rdpid`.
        0xc7 => read_next_byte().is_none_or(|byte| byte >= 0xf0),
        _ => false,
    }
}

fn may_hold_trapped_instruction(page: &Range<usize>) -> bool {
    // SAFETY: a page of generated code is always readable.
    let code = unsafe { std::slice::from_raw_parts(page.start as *const u8, page.len()) };
    (0..code.len())
        .filter(|&index| code[index] == ESCAPE_OPCODE)
        .any(|index| code.get(index + 1).is_none_or(|&opcode| is_trapped(opcode, || code.get(index + 2).copied())))
}

/// Returns whether the access to `address` can be repeated.
pub fn handle_fault(address: usize, registers: &mut mcontext_t) -> bool {
    let instruction_address = registers.gregs[REG_RIP as usize] as usize;
    let page = address / PAGE_SIZE * PAGE_SIZE..(address | (PAGE_SIZE - 1)).saturating_add(1);
    let is_in_page = (page.start.saturating_sub(MAX_INSTRUCTION_LENGTH - 1)..page.end).contains(&instruction_address);
    let mut needs_steps = false;
    let is_handled = MAPPINGS.contains(&address)
        && edit_pages(|pages, stepped_pages| {
            // Only a write faults on a verified page, and only a fetch or a forbidden write on another.
            let is_write = pages.is_verified(page.clone());
            if !pages.contains_page(page.clone()) || stepped_pages.contains(&page) || !(is_write || is_in_page) {
                return false;
            }
            needs_steps = is_in_page && (is_write || may_hold_trapped_instruction(&page));
            stepped_pages.extend(needs_steps.then(|| page.clone()));
            let protection = if is_write { PROT_WRITE } else { PROT_EXEC };
            pages.protect_page(page, if needs_steps { PROT_WRITE | PROT_EXEC } else { protection });
            true
        });
    if is_handled && count_signal(registers) && needs_steps {
        prepare_step(registers);
    }
    is_handled
}

/// Returns whether the trap flag of this module has caused the `SIGTRAP`.
pub fn handle_step(registers: &mut mcontext_t) -> bool {
    let (address, mut is_in_page) = (registers.gregs[REG_RIP as usize] as usize, false);
    let is_stepping = edit_pages(|_, stepped_pages| {
        is_in_page = stepped_pages.iter().any(|page| page.contains(&address));
        !stepped_pages.is_empty()
    });
    if is_stepping && count_signal(registers) {
        if is_in_page { prepare_step(registers) } else { stop_stepping(registers) }
    }
    // Code that has saved the flags on a stepped page can restore them elsewhere.
    let is_flag_restored = !is_stepping && registers.gregs[REG_EFL as usize] & TRAP_FLAG != 0;
    if is_flag_restored {
        stop_stepping(registers);
    }
    is_stepping || is_flag_restored
}

/// Returns false if this signal exceeds [`MAX_SIGNAL_COUNT`].
fn count_signal(registers: &mut mcontext_t) -> bool {
    // An endless loop around a trapped instruction resets `SIGNAL_COUNT` for ever, and must still be a hang.
    if TOTAL_SIGNAL_COUNT.fetch_add(1, Relaxed) < 2 * u64::from(MAX_SIGNAL_COUNT) {
        crate::state::report_progress();
    }
    let is_within_limit = SIGNAL_COUNT.fetch_add(1, Relaxed) < MAX_SIGNAL_COUNT;
    if !is_within_limit {
        stop_stepping(registers);
        release_code_pages();
    }
    is_within_limit
}

/// Emulates the next instruction if it is trapped, and otherwise lets the processor execute only that one.
fn prepare_step(registers: &mut mcontext_t) {
    let mut decoder = Decoder::new(registers, None);
    if decoder.opcode == ESCAPE_OPCODE && is_trapped(decoder.read_byte(), || Some(decoder.read_byte())) {
        // A system call can change the pages, or switch to another thread.
        stop_stepping(registers);
        SIGNAL_COUNT.store(0, Relaxed);
        emulate_site(Decoder::new(registers, None));
    } else {
        registers.gregs[REG_EFL as usize] |= TRAP_FLAG;
    }
}

fn stop_stepping(registers: &mut mcontext_t) {
    registers.gregs[REG_EFL as usize] &= !TRAP_FLAG;
    edit_pages(|pages, stepped_pages| {
        stepped_pages.drain(..).for_each(|page| pages.protect_page(page, PROT_WRITE));
        true
    });
}
