//! The run's thread. The main thread's stack and thread-local storage are at random addresses, so it only waits.

use super::address_space::{READ_WRITE, STACK, map_range};
use crate::sys::kernel::call_kernel;
use crate::sys::stdio::abandon_attempt;
use crate::sys::stdio::exit_with_runner;
use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::{io, ptr};

/// Set when the main thread has left glibc, whose system call instructions the run's thread replaces with traps.
static mut IS_MAIN_THREAD_IDLE: bool = false;

type StartRoutine = extern "C" fn(*mut c_void) -> *mut c_void;
type CreateThread =
    unsafe extern "C" fn(*mut libc::pthread_t, *const libc::pthread_attr_t, StartRoutine, *mut c_void) -> c_int;

/// Returns glibc's `pthread_create`, which the guard's symbol of that name hides.
#[cfg(target_feature = "crt-static")]
fn find_real_pthread_create() -> CreateThread {
    unsafe extern "C" {
        fn __pthread_create_2_1(
            thread: *mut libc::pthread_t,
            attributes: *const libc::pthread_attr_t,
            start_routine: StartRoutine,
            argument: *mut c_void,
        ) -> c_int;
    }
    __pthread_create_2_1
}

#[cfg(not(target_feature = "crt-static"))]
fn find_real_pthread_create() -> CreateThread {
    // SAFETY: glibc defines the symbol with this signature.
    unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"pthread_create".as_ptr())) }
}

/// Runs `body`, which must end the process, on a thread whose stack is [`STACK`].
pub fn run_on_fixed_stack<F: FnOnce() + Send>(body: F) -> ! {
    /// Clears the registers that the thread has inherited, because callees save them on the stack.
    #[unsafe(naked)]
    extern "C" fn enter_thread<F: FnOnce()>(body: *mut c_void) -> *mut c_void {
        #[cfg(target_arch = "x86_64")]
        std::arch::naked_asm!(
            ".cfi_startproc",
            ".cfi_undefined rip",
            ".irp register, eax, ebx, ebp, r12d, r13d, r14d, r15d",
            r"xor \register, \register",
            ".endr",
            "push rax",
            "call {function}",
            "ud2",
            ".cfi_endproc",
            function = sym start_thread::<F>,
        );
        #[cfg(target_arch = "aarch64")]
        std::arch::naked_asm!("b {function}", function = sym start_thread::<F>);
    }

    extern "C" fn start_thread<F: FnOnce()>(body: *mut c_void) -> *mut c_void {
        // SAFETY: a byte is read in one access. `sched_yield` takes no argument. The build lowers atomic operations.
        unsafe {
            while !(&raw const IS_MAIN_THREAD_IDLE).read_volatile() {
                let _ = call_kernel(libc::SYS_sched_yield, []);
            }
        }
        // SAFETY: `body` is the box that the main thread released below.
        let body = unsafe { Box::from_raw(body.cast::<F>()) };
        body();
        ptr::null_mut()
    }

    map_range(STACK, READ_WRITE).unwrap_or_else(|error| abandon_attempt("map the stack", &error));
    let body = Box::into_raw(Box::new(body));
    let mut attributes = MaybeUninit::uninit();
    let mut thread = 0;
    // SAFETY: `attributes` is initialized before its use, and `STACK` is mapped and unused.
    unsafe {
        libc::pthread_attr_init(attributes.as_mut_ptr());
        libc::pthread_attr_setstack(attributes.as_mut_ptr(), STACK.start as *mut c_void, STACK.len());
        match find_real_pthread_create()(&mut thread, attributes.as_ptr(), enter_thread::<F>, body.cast()) {
            0 => {
                (&raw mut IS_MAIN_THREAD_IDLE).write_volatile(true);
                exit_with_runner()
            }
            code => abandon_attempt("start the run's thread", &io::Error::from_raw_os_error(code)),
        }
    }
}

/// Clears 64 KiB of the running stack below the caller's frame.
#[inline(never)]
pub fn clear_stack_below() {
    std::hint::black_box(&mut [0_u8; 64 << 10]);
}
