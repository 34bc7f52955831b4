//! Signal handlers. They run on an alternate stack, so they also work after a stack overflow.

use super::layers::{SECCOMP_LAYER, TSC_LAYER, VDSO_LAYER, find_vdso};
use super::watchdog;
use crate::failure::{fail_run, with_trapping_layer};
use crate::isolation;
use crate::memory::address_space::{MAPPINGS, READ_WRITE, RUN_HEAP, SIGNAL_STACK, STACK_GUARD, map_range};
use crate::policy::escape::Escape;
use crate::policy::system_call::emulate_trapped_call;
use crate::sys::kernel::call_kernel;
use crate::sys::registers;
use crate::sys::stdio::abandon_attempt;
use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};
use relaysim_format::{Failure, FailureKind};
use std::ffi::c_int;
use std::io;

/// Linux's default `mmap_min_addr`. An access below it has followed a null pointer.
const MIN_VALID_ADDRESS: usize = 1 << 16;
const FATAL_SIGNALS: [(c_int, &str); 6] = [
    (SIGSEGV, "segmentation fault (SIGSEGV)"),
    (SIGBUS, "bus error (SIGBUS)"),
    (SIGILL, "illegal instruction (SIGILL)"),
    (SIGFPE, "arithmetic exception (SIGFPE)"),
    (SIGTRAP, "trap instruction (SIGTRAP)"),
    (SIGABRT, "abort (SIGABRT)"),
];

unsafe extern "C" {
    /// glibc's `sigaction`, which the guard's symbol of that name hides.
    fn __sigaction(signal: c_int, action: *const libc::sigaction, old_action: *mut libc::sigaction) -> c_int;
}

/// Blocks the watchdog's signals on the current thread, so that the kernel delivers them to the run's thread.
pub fn block_watchdog_signal() {
    set_signal_mask(1 << (watchdog::SIGNAL - 1) | 1 << (watchdog::INTERRUPTION_SIGNAL - 1));
}

fn set_signal_mask(mask: u64) {
    let arguments = [libc::SIG_SETMASK as usize, &raw const mask as usize, 0, size_of_val(&mask)];
    // SAFETY: `mask` has the layout of the kernel's signal set.
    unsafe { call_kernel(libc::SYS_rt_sigprocmask, arguments) }.expect("the signal mask is valid");
}

/// Installs the handlers and the alternate stack, and unblocks all signals on the current thread.
pub fn install_handlers() -> io::Result<()> {
    map_range(SIGNAL_STACK, READ_WRITE)?;
    let stack = libc::stack_t { ss_sp: SIGNAL_STACK.start as *mut _, ss_flags: 0, ss_size: SIGNAL_STACK.len() };
    // SAFETY: the stack stays mapped.
    unsafe { call_kernel(libc::SYS_sigaltstack, [&raw const stack as usize]) }?;
    let other_signals = [SIGSYS, watchdog::SIGNAL, watchdog::INTERRUPTION_SIGNAL];
    FATAL_SIGNALS.map(|(signal, _)| signal).into_iter().chain(other_signals).try_for_each(install_handler)?;
    set_signal_mask(0);
    Ok(())
}

fn install_handler(signal: c_int) -> io::Result<()> {
    // SAFETY: a zeroed `sigaction` is valid, and the handler has the `SA_SIGINFO` signature.
    let result = unsafe {
        let action = libc::sigaction {
            sa_sigaction: enter_handler as *const () as usize,
            // `SA_NODEFER` lets the guard handle a fault of the unwinder, and a system call of a hook.
            sa_flags: libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART | libc::SA_NODEFER,
            ..std::mem::zeroed()
        };
        __sigaction(signal, &action, std::ptr::null_mut())
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Calls [`handle_signal`] with an aligned stack, which qemu-user 7.2 does not provide on x86-64.
#[unsafe(naked)]
unsafe extern "C" fn enter_handler() {
    #[cfg(target_arch = "x86_64")]
    crate::sys::trampoline::naked_asm_with_frame!("and rsp, -16", "call {function}", function = sym handle_signal);
    #[cfg(target_arch = "aarch64")]
    std::arch::naked_asm!("b {handler}", handler = sym handle_signal);
}

extern "C" fn handle_signal(signal: c_int, info: &libc::siginfo_t, context: &mut libc::ucontext_t) {
    isolation::preserve_stub_slots(|| dispatch_signal(signal, info, &mut context.uc_mcontext));
}

#[inline(always)]
fn dispatch_signal(signal: c_int, info: &libc::siginfo_t, registers: &mut libc::mcontext_t) {
    if signal == watchdog::SIGNAL {
        watchdog::check_progress();
    } else if signal == watchdog::INTERRUPTION_SIGNAL {
        watchdog::interrupt_run();
    } else if info.si_code <= libc::SI_USER {
        // The policy denies `kill`, so another process sent this signal. That must not decide a verdict.
        crate::sys::kernel::exit(128 + signal);
    } else if signal == SIGSYS {
        let (number, arguments) = registers::read_system_call(registers);
        // SAFETY: the interrupted code passed these arguments to the kernel.
        let result = with_trapping_layer(SECCOMP_LAYER, || unsafe { emulate_trapped_call(number, arguments) });
        registers::set_system_call_result(registers, encode_result(result));
    } else {
        #[cfg(target_arch = "x86_64")]
        if match signal {
            SIGILL => isolation::handle_stub_trap(registers) || super::instructions::emulate_instruction(registers),
            // A breakpoint instruction has `SI_KERNEL`.
            SIGTRAP => info.si_code != libc::SI_KERNEL && super::generated_code::handle_step(registers),
            _ => false,
        } {
            return;
        }
        if signal == SIGSEGV {
            // SAFETY: the kernel sets `si_addr` for `SIGSEGV`.
            if handle_page_fault(unsafe { info.si_addr() }.addr(), registers) {
                return;
            }
            report_known_fault(info, registers);
        }
        // SAFETY: the kernel sets `si_addr` for `SIGBUS`.
        let is_swappable = || (RUN_HEAP.start..MAPPINGS.end).contains(&unsafe { info.si_addr() }.addr());
        if signal == SIGBUS && info.si_code == libc::BUS_ADRERR && is_swappable() {
            abandon_attempt("read a page from its swap file", &io::ErrorKind::InvalidData.into());
        }
        relaysim_report_fatal_signal(signal);
    }
}

/// Returns whether the access to `address` can be repeated.
fn handle_page_fault(address: usize, registers: &mut libc::mcontext_t) -> bool {
    if isolation::handle_thread_local_fault(address) || crate::shared_state::handle_fault(address) {
        return true;
    }
    // The pager makes a static writable before its code is inspected. A write to a verified page can be the pager's own.
    #[cfg(target_arch = "x86_64")]
    return !crate::memory::code_pages::is_verified_address(address) && isolation::handle_fault(address, registers)
        || super::generated_code::handle_fault(address, registers);
    #[cfg(not(target_arch = "x86_64"))]
    isolation::handle_fault(address, registers)
}

/// A debugger stops here, because it passes on the signals that the guard handles.
// SAFETY: the prefix keeps the symbol distinct from those of other crates.
#[unsafe(no_mangle)]
#[inline(never)]
extern "C" fn relaysim_report_fatal_signal(signal: c_int) -> ! {
    let entry = FATAL_SIGNALS.iter().find(|(fatal_signal, _)| *fatal_signal == signal);
    fail_run(|| Failure::new(FailureKind::Crash, entry.map_or("fatal signal", |(_, description)| description)))
}

/// Converts to the kernel's convention of a negative `errno`.
pub fn encode_result(result: crate::policy::CallResult) -> isize {
    result.map_or_else(|code| -code as isize, |value| value as isize)
}

/// Ends the run if a segmentation fault is a stack overflow, a foreign reference or a trapped clock read.
fn report_known_fault(info: &libc::siginfo_t, registers: &libc::mcontext_t) {
    // SAFETY: the kernel sets `si_addr` for `SIGSEGV`.
    let address = unsafe { info.si_addr() }.addr();
    // The stack of a coroutine has its own guard page, which stack probes reach within one page.
    if STACK_GUARD.contains(&address) || address.abs_diff(registers::read_stack_pointer(registers)) <= 4096 {
        report_stack_overflow();
    }
    if address < MIN_VALID_ADDRESS
        && let Some(failure) = isolation::describe_foreign_reference()
    {
        fail_run(|| failure);
    }
    if find_vdso().contains(&address) {
        with_trapping_layer(VDSO_LAYER, || Escape::HardwareClock.report("a direct call into the vDSO"));
    }
    // SAFETY: `SI_KERNEL` excludes a page fault, so the processor fetched the instruction.
    if info.si_code == libc::SI_KERNEL && unsafe { registers::is_timestamp_read(registers) } {
        with_trapping_layer(TSC_LAYER, || Escape::HardwareClock.report("a timestamp counter instruction"));
    }
}

fn report_stack_overflow() -> ! {
    fail_run(|| {
        Failure::new(FailureKind::Crash, "stack overflow")
            .with_help("look for unbounded recursion, or move large values to the heap")
    })
}
