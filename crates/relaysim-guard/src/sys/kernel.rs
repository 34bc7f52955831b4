//! The only system call instruction that the seccomp filter allows.

use std::arch::naked_asm;
use std::ffi::c_long;
use std::io;

/// The offset in [`execute_system_call`] of the instruction after the system call, which is what seccomp sees.
const RETURN_OFFSET: usize = if cfg!(target_arch = "x86_64") { 10 } else { 8 };

unsafe extern "C" {
    /// glibc's `getauxval`, which the guard's symbol of that name hides.
    pub safe fn __getauxval(key: u64) -> u64;
}

/// The number comes last, so that the arguments are already in the kernel's registers.
#[unsafe(naked)]
pub unsafe extern "C" fn execute_system_call(
    _: usize,
    _: usize,
    _: usize,
    _: usize,
    _: usize,
    _: usize,
    _: c_long,
) -> isize {
    #[cfg(target_arch = "x86_64")]
    naked_asm!(".cfi_startproc", "mov rax, [rsp + 8]", "mov r10, rcx", "syscall", "ret", ".cfi_endproc");
    #[cfg(target_arch = "aarch64")]
    naked_asm!(".cfi_startproc", "mov x8, x6", "svc 0", "ret", ".cfi_endproc");
}

/// Returns the instruction pointer that the kernel sees during [`call_kernel`].
pub fn get_allowed_address() -> usize {
    execute_system_call as *const () as usize + RETURN_OFFSET
}

/// Makes a real system call. Missing arguments are zero.
///
/// # Safety
/// `arguments` must be valid for the system call `number`.
pub unsafe fn call_kernel<const COUNT: usize>(number: c_long, arguments: [usize; COUNT]) -> io::Result<usize> {
    let [first, second, third, fourth, fifth, sixth] = std::array::from_fn(|index| *arguments.get(index).unwrap_or(&0));
    // SAFETY: the caller guarantees the arguments.
    match unsafe { execute_system_call(first, second, third, fourth, fifth, sixth, number) } {
        result @ -4095..0 => Err(io::Error::from_raw_os_error(-result as i32)),
        result => Ok(result as usize),
    }
}

/// Ends the process at once, without running destructors.
pub fn exit(code: i32) -> ! {
    loop {
        // SAFETY: `exit_group` takes no pointer.
        let _ = unsafe { call_kernel(libc::SYS_exit_group, [code as usize]) };
    }
}
