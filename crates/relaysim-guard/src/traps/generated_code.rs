//! Finds the trapped instructions in code that is generated during the run, which the build cannot list.
//!
//! The first fetch from a page faults. If the page lacks the bytes of every trapped opcode, it runs natively until it is
//! written. Otherwise those bytes can also be an operand, so the processor steps through the page with the trap flag.
//! Once that has taken too many steps, a linear disassembly of the page decides. A page that must stay writable for the
//! guard, such as one of the run's stack, is always stepped.

use super::instructions::{X87_OPCODE, emulate_site};
use super::reciprocals::{RCP_OPCODE, RSQRT_OPCODE};
use crate::failure::fail_run;
use crate::memory::code_pages::{CodePages, PAGE_SIZE, edit_code_pages, has_executable_page};
use crate::sys::decoder::Decoder;
use crate::sys::instruction_length::{ESCAPE_OPCODE, measure_instruction};
use libc::{PROT_EXEC, PROT_WRITE, REG_EFL, REG_RIP, mcontext_t};
use relaysim_format::{Failure, FailureKind};
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

const MAX_INSTRUCTION_LENGTH: usize = 15;
const TRAP_FLAG: i64 = 1 << 8;
/// A step takes microseconds.
const MAX_STEP_COUNT: u32 = 250_000;
/// In one poll. The time of a signal is the guard's, so it never counts towards a hang.
const MAX_SIGNAL_COUNT: u64 = 1_000_000;

/// The steps since the last trapped instruction.
static STEP_COUNT: AtomicU32 = AtomicU32::new(0);
/// The signals since [`Hooks::get_progress`](crate::Hooks) first returned `POLL_PROGRESS`.
static SIGNAL_COUNT: AtomicU64 = AtomicU64::new(0);
static POLL_PROGRESS: AtomicU64 = AtomicU64::new(0);
/// The pages that have their requested protection while the trap flag is set.
static STEPPED_PAGES: Mutex<Vec<SteppedPage>> = Mutex::new(Vec::new());

struct SteppedPage {
    range: Range<usize>,
    /// The page is open for one instruction, which writes to it.
    is_single_step: bool,
}

fn edit_pages(edit: impl FnOnce(&mut CodePages, &mut Vec<SteppedPage>) -> bool) -> bool {
    edit_code_pages(|pages| STEPPED_PAGES.try_lock().is_ok_and(|mut stepped| edit(pages, &mut stepped))) == Some(true)
}

/// Whether an instruction is trapped, given its last opcode byte. `read_next_byte` returns `None` if unknown.
fn is_trapped(is_escaped: bool, opcode: u8, read_next_byte: impl FnOnce() -> Option<u8>) -> bool {
    match (is_escaped, opcode) {
        // `syscall`, `rdtsc` and `cpuid`.
        (true, 0x05 | 0x31 | 0xa2 | RCP_OPCODE | RSQRT_OPCODE) => true,
        // `xgetbv`, `rdtscp` and `rdpru`.
        (true, 0x01) => read_next_byte().is_none_or(|byte| matches!(byte, 0xd0 | 0xf9 | 0xfd)),
        // `rdrand`, `rdseed` and `rdpid`.
        (true, 0xc7) => read_next_byte().is_none_or(|byte| byte >= 0xf0),
        // The transcendental functions.
        (false, X87_OPCODE) => {
            read_next_byte().is_none_or(|byte| matches!(byte, 0xf0..=0xf3 | 0xf9 | 0xfb | 0xfe | 0xff))
        }
        _ => false,
    }
}

fn read_code(range: Range<usize>) -> &'static [u8] {
    // SAFETY: a page of generated code is always readable.
    unsafe { std::slice::from_raw_parts(range.start as *const u8, range.len()) }
}

/// Whether `code`, or an instruction that continues after it, has the bytes of a trapped opcode.
fn has_trapped_bytes(code: &[u8]) -> bool {
    let is_reciprocal =
        |index: usize| code.get(index).is_none_or(|&opcode| matches!(opcode, RCP_OPCODE | RSQRT_OPCODE));
    code.iter().enumerate().any(|(index, &byte)| {
        let read_byte = |distance: usize| code.get(index + distance).copied();
        match byte {
            ESCAPE_OPCODE => read_byte(1).is_none_or(|opcode| is_trapped(true, opcode, || read_byte(2))),
            X87_OPCODE => is_trapped(false, byte, || read_byte(1)),
            // The prefixes of VEX.
            0xc5 => is_reciprocal(index + 2),
            0xc4 => read_byte(1).is_none_or(|selector| selector & 0x1f == 1) && is_reciprocal(index + 3),
            _ => false,
        }
    })
}

/// Whether a linear disassembly of `page`, from its start or from `entry_address`, finds a trapped instruction.
fn has_trapped_instruction(pages: &CodePages, page: &Range<usize>, entry_address: usize) -> bool {
    let end = page.end + if pages.contains_page(page.end..page.end + PAGE_SIZE) { MAX_INSTRUCTION_LENGTH } else { 0 };
    let list_instructions = |start: usize| {
        let measure = move |address| Some((address, measure_instruction(read_code(address..end))?));
        let instructions =
            std::iter::successors(measure(start), move |(address, layout)| measure(address + layout.length));
        instructions.take_while(|(address, _)| *address < page.end)
    };
    list_instructions(page.start).chain(list_instructions(entry_address)).any(|(address, layout)| {
        let code = read_code(address + layout.opcode_offset..address + layout.length);
        layout.opcode_map < 2 && is_trapped(layout.opcode_map == 1, code[0], || code.get(1).copied())
    })
}

/// Whether the processor must step through `page`, which it enters at `entry_address`.
fn needs_steps(pages: &CodePages, page: &Range<usize>, entry_address: usize) -> bool {
    if !pages.can_verify_page(page.clone()) {
        STEP_COUNT.store(0, Relaxed);
        return true;
    }
    if !has_trapped_bytes(read_code(page.clone())) {
        return false;
    }
    if STEP_COUNT.load(Relaxed) >= MAX_STEP_COUNT && has_trapped_instruction(pages, page, entry_address) {
        STEP_COUNT.store(0, Relaxed);
    }
    STEP_COUNT.load(Relaxed) < MAX_STEP_COUNT
}

/// Returns whether the access to `address` can be repeated.
pub fn handle_fault(address: usize, registers: &mut mcontext_t) -> bool {
    let instruction_address = registers.gregs[REG_RIP as usize] as usize;
    let page = address / PAGE_SIZE * PAGE_SIZE..(address | (PAGE_SIZE - 1)).saturating_add(1);
    let is_in_page = (page.start.saturating_sub(MAX_INSTRUCTION_LENGTH - 1)..page.end).contains(&instruction_address);
    let mut is_stepped = false;
    let is_handled = has_executable_page()
        && edit_pages(|pages, stepped_pages| {
            // Only a write faults on a verified page, and only a fetch or a forbidden write on another.
            let is_write = pages.is_verified(page.clone());
            let is_open = stepped_pages.iter().any(|stepped| stepped.range == page);
            if !pages.contains_page(page.clone()) || is_open || !(is_write || is_in_page) {
                return false;
            }
            is_stepped = is_in_page && (is_write || needs_steps(pages, &page, instruction_address));
            stepped_pages.extend(is_stepped.then(|| SteppedPage { range: page.clone(), is_single_step: is_write }));
            let protection = if is_write { PROT_WRITE } else { PROT_EXEC };
            pages.protect_page(page, if is_stepped { PROT_WRITE | PROT_EXEC } else { protection });
            true
        });
    if is_handled {
        count_signal();
    }
    if is_stepped {
        prepare_step(registers);
    }
    is_handled
}

/// Returns whether the trap flag of this module has caused the `SIGTRAP`.
pub fn handle_step(registers: &mut mcontext_t) -> bool {
    let address = registers.gregs[REG_RIP as usize] as usize;
    let (mut continues, mut unguarded_location) = (false, None);
    let is_stepping = edit_pages(|pages, stepped_pages| {
        if let Some(page) = stepped_pages.iter().find(|page| page.range.contains(&address) && !page.is_single_step) {
            continues = STEP_COUNT.fetch_add(1, Relaxed) + 1 < MAX_STEP_COUNT;
            if !continues && !pages.can_verify_page(page.range.clone()) {
                unguarded_location = Some("on a stack, in a thread-local or in other memory that the simulator writes");
            } else if !continues && has_trapped_instruction(pages, &page.range, address) {
                unguarded_location = Some("on a page with one that depends on the machine, such as cpuid");
            }
        }
        !stepped_pages.is_empty()
    });
    if let Some(location) = unguarded_location {
        fail_run(|| {
            let message = format!("generated code ran over {MAX_STEP_COUNT} instructions {location}");
            Failure::new(FailureKind::Unsupported, message).with_help("turn the JIT off under cfg(relaysim)")
        });
    }
    // Code that has saved the flags on a stepped page can restore them elsewhere.
    let is_handled = is_stepping || registers.gregs[REG_EFL as usize] & TRAP_FLAG != 0;
    if is_handled {
        count_signal();
        if continues { prepare_step(registers) } else { stop_stepping(registers) }
    }
    is_handled
}

fn count_signal() {
    crate::state::report_progress();
    let Some(progress) = crate::state::get_active_hooks().map(|hooks| (hooks.get_progress)()) else { return };
    if POLL_PROGRESS.swap(progress, Relaxed) != progress {
        SIGNAL_COUNT.store(0, Relaxed);
    }
    if SIGNAL_COUNT.fetch_add(1, Relaxed) == MAX_SIGNAL_COUNT {
        fail_run(|| {
            let message = format!(
                "one poll made the guard inspect generated code over {MAX_SIGNAL_COUNT} times, \
                 by writing to a page that it executes or by running an instruction such as cpuid there"
            );
            Failure::new(FailureKind::Unsupported, message)
                .with_help("keep the data on a page of its own, or turn the JIT off under cfg(relaysim)")
        });
    }
}

/// Emulates the next instruction if it is trapped, and otherwise lets the processor execute only that one.
fn prepare_step(registers: &mut mcontext_t) {
    let mut decoder = Decoder::new(registers, None);
    let is_escaped = decoder.opcode == ESCAPE_OPCODE;
    let opcode = if is_escaped { decoder.read_byte() } else { decoder.opcode };
    if is_trapped(is_escaped, opcode, || Some(decoder.read_byte())) {
        // A system call can change the pages, or switch to another thread.
        stop_stepping(registers);
        STEP_COUNT.store(0, Relaxed);
        emulate_site(Decoder::new(registers, None));
    } else {
        registers.gregs[REG_EFL as usize] |= TRAP_FLAG;
    }
}

fn stop_stepping(registers: &mut mcontext_t) {
    registers.gregs[REG_EFL as usize] &= !TRAP_FLAG;
    edit_pages(|pages, stepped_pages| {
        stepped_pages.drain(..).for_each(|page| pages.protect_page(page.range, PROT_WRITE));
        true
    });
}
