//! Serves or denies a system call. libc's symbols, `libc::syscall` and the `SIGSYS` handler all lead here.
#![allow(non_upper_case_globals, reason = "libc names the constants")]

use super::arguments::{locate_buffer, write_result};
use super::clock::{read_clock, sleep_thread};
use super::escape::Escape;
use super::resource_limits::{get_resource_limit, replace_resource_limit};
use super::{CallResult, files, futex, identity, mappings};
use crate::{entropy, state};
use libc::*;

/// The size of the kernel's `struct sigaction`.
const KERNEL_SIGACTION_SIZE: usize = 32;

const PR_GET_AUXV: c_int = 0x4155_5856;

/// Returns a reproducible result for the system call `number`, or ends the run.
///
/// The upper half of an `int` argument is unspecified, and so are the arguments that `number` does not take.
///
/// # Safety
/// `arguments` must be valid for the system call `number`.
#[inline(always)]
pub unsafe fn emulate_system_call<const COUNT: usize>(number: c_long, arguments: [usize; COUNT]) -> CallResult {
    let get_argument = |index: usize| *arguments.get(index).unwrap_or(&0);
    match number {
        // Only these calls have more than four arguments that matter.
        SYS_mmap => mappings::create_mapping(std::array::from_fn(get_argument)),
        // SAFETY: the caller guarantees the arguments.
        SYS_statx => unsafe { serve_call(number, [0, 1, 4, 2].map(get_argument)) },
        // SAFETY: the caller guarantees the arguments.
        _ => unsafe { serve_frequent_call(number, std::array::from_fn(get_argument)) },
    }
}

/// Serves the calls of threads that wait, for whose stacks the large frame of [`serve_call`] would be further cache misses.
#[inline(always)]
unsafe fn serve_frequent_call(number: c_long, arguments: [usize; 4]) -> CallResult {
    let [first, second, third, fourth] = arguments;
    // SAFETY: each arm accesses only the memory that the kernel would access for `number`.
    unsafe {
        match number {
            SYS_clock_gettime => {
                let time = read_clock(first as clockid_t);
                crate::state::get_active_hooks().inspect(|hooks| (hooks.on_clock_read)());
                write_result(second, timespec { tv_sec: time.as_secs() as i64, tv_nsec: time.subsec_nanos().into() })
            }
            SYS_nanosleep => emulate_sleep(first, second),
            SYS_clock_nanosleep if second as c_int == 0 => emulate_sleep(third, fourth),
            SYS_futex => futex::emulate_futex(first, second as c_int, third as u32, fourth as _),
            _ => serve_call(number, arguments),
        }
    }
}

#[inline(never)]
unsafe fn serve_call(number: c_long, arguments: [usize; 4]) -> CallResult {
    let [first, second, third, fourth] = arguments;
    // SAFETY: each arm accesses only the memory that the kernel would access for `number`.
    unsafe {
        match number {
            SYS_getrandom => {
                entropy::serve_getrandom(&mut *locate_buffer(first, second), third as u32);
                Ok(second)
            }
            SYS_gettimeofday => {
                let time = read_clock(CLOCK_REALTIME);
                write_result(first, timeval { tv_sec: time.as_secs() as i64, tv_usec: time.subsec_micros().into() })
            }
            SYS_clock_getres => write_result(second, timespec { tv_sec: 0, tv_nsec: 1 }),

            SYS_getpid | SYS_gettid => Ok(identity::get_process_id()),
            SYS_getppid => Ok(identity::PARENT_PROCESS_ID),
            SYS_getuid | SYS_geteuid | SYS_getgid | SYS_getegid => Ok(identity::USER_ID),
            SYS_uname => write_result(first, identity::describe_system()),
            SYS_sysinfo => write_result(first, identity::describe_memory()),
            SYS_getrusage if !(RUSAGE_CHILDREN..=RUSAGE_THREAD).contains(&(first as c_int)) => Err(EINVAL),
            SYS_getrusage => write_result(second, identity::describe_usage(first as c_int)),
            SYS_prlimit64 => match (third as *const rlimit).as_ref() {
                Some(&limit) => write_result(fourth, replace_resource_limit(second as u32, limit)?),
                None => write_result(fourth, get_resource_limit(second as u32)),
            },
            SYS_prctl if first as c_int == PR_GET_AUXV => {
                let size = size_of_val(&identity::AUXILIARY_VECTOR);
                (second as *mut u8).copy_from(identity::AUXILIARY_VECTOR.as_ptr().cast(), size.min(third));
                Ok(size)
            }
            // libcap's constructor counts the capabilities with it.
            SYS_prctl if first as c_int == PR_CAPBSET_READ => Err(EINVAL),
            // A shared libc's own calls of `abort` bypass the guard's symbol.
            SYS_tgkill if third as c_int == SIGABRT => super::exit::abort_process(),
            SYS_getcpu => write_result(first, 0u32).and(write_result(second, 0u32)),
            SYS_sched_getaffinity if second / size_of::<u64>() < identity::list_affinity_words().len() => Err(EINVAL),
            SYS_sched_getaffinity => identity::list_affinity_words()
                .try_fold(0, |size, word| write_result(third + size, word).and(Ok(size + size_of::<u64>()))),

            SYS_munmap | SYS_mprotect | SYS_msync => mappings::change_mapping(number, arguments),
            SYS_madvise if third as c_int == MADV_DONTNEED => mappings::change_mapping(number, arguments),
            SYS_mlock if get_resource_limit(RLIMIT_MEMLOCK).rlim_cur == 0 => Err(EPERM),
            SYS_mlock if get_resource_limit(RLIMIT_MEMLOCK).rlim_cur < second as u64 => Err(ENOMEM),
            SYS_madvise | SYS_mlock | SYS_munlock => Ok(0),
            SYS_sched_yield => {
                crate::state::get_active_hooks().inspect(|hooks| (hooks.on_spin_hint)());
                Ok(0)
            }
            // As on a kernel that was built without it.
            SYS_membarrier => Err(ENOSYS),

            // No signal is ever delivered to the code under test, and it must not displace the guard's handlers.
            SYS_rt_sigaction => write_result(third, [0u8; KERNEL_SIGACTION_SIZE]),
            SYS_sigaltstack => write_result(second, [0, SS_DISABLE as usize, 0]),
            SYS_rt_sigprocmask => write_result(third, 0u64),

            // Older kernels and container sandboxes lack these, so callers fall back to `openat` and `epoll`.
            SYS_openat2 | SYS_io_uring_setup
                if state::get_active_hooks().is_some_and(|hooks| (hooks.is_std_virtualized)()) =>
            {
                Err(ENOSYS)
            }

            SYS_exit | SYS_exit_group => super::exit::exit_process(first as c_int),
            _ => files::emulate_file_call(number, arguments).unwrap_or_else(|| {
                Err(classify_denied_call(number).deny_call(get_call_name(number), SystemCallName(number)))
            }),
        }
    }
}

/// Both arguments are the address of a `timespec`. `remainder_output` may be null.
unsafe fn emulate_sleep(duration: usize, remainder_output: usize) -> CallResult {
    // SAFETY: the caller guarantees both addresses.
    unsafe {
        let remainder = sleep_thread((duration as *const timespec).read());
        let output = timespec { tv_sec: remainder.as_secs() as i64, tv_nsec: remainder.subsec_nanos().into() };
        if remainder.is_zero() { Ok(0) } else { write_result(remainder_output, output).and(Err(EINTR)) }
    }
}

/// Handles a system call instruction that seccomp trapped, such as one in the loader or in generated code.
///
/// Without seccomp, as under an emulator, the instruction reaches the kernel. So a run may continue only if the
/// kernel's result is as reproducible as the emulated one.
///
/// # Safety
/// `arguments` must be valid for the system call `number`.
pub unsafe fn emulate_trapped_call(number: c_long, arguments: [usize; 6]) -> CallResult {
    // SAFETY: the caller guarantees the arguments.
    let result = unsafe { emulate_system_call(number, arguments) };
    match number {
        SYS_futex | SYS_sched_yield | SYS_rt_sigprocmask | SYS_mprotect | SYS_madvise => result,
        SYS_write | SYS_writev if arguments[0] as c_int == STDERR_FILENO => result,
        _ => classify_denied_call(number)
            .report(format_args!("{}, which bypassed the libc symbol,", SystemCallName(number))),
    }
}

fn get_call_name(number: c_long) -> &'static str {
    syscalls::Sysno::new(number as usize).map_or("unknown", |call| call.name())
}

struct SystemCallName(c_long);

impl std::fmt::Display for SystemCallName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "system call {} ({})", self.0, get_call_name(self.0))
    }
}

fn classify_denied_call(number: c_long) -> Escape {
    match number {
        SYS_socket | SYS_socketpair | SYS_bind | SYS_connect | SYS_listen | SYS_accept | SYS_accept4 | SYS_sendto
        | SYS_sendmsg | SYS_sendmmsg | SYS_recvfrom | SYS_recvmsg | SYS_recvmmsg => Escape::Socket,
        SYS_clock_nanosleep | SYS_timerfd_create | SYS_timer_create | SYS_setitimer => Escape::Sleep,
        SYS_clock_gettime | SYS_gettimeofday | SYS_times | SYS_adjtimex => Escape::HardwareClock,
        SYS_clone | SYS_clone3 => Escape::Thread,
        SYS_execve | SYS_execveat | SYS_kill | SYS_tkill | SYS_tgkill => Escape::Process,
        SYS_openat2 => Escape::File,
        SYS_mknodat => Escape::FileFeature,
        SYS_openat | SYS_newfstatat | SYS_faccessat | SYS_faccessat2 | SYS_getcwd => Escape::Descriptor,
        #[cfg(target_arch = "x86_64")]
        SYS_time => Escape::HardwareClock,
        #[cfg(target_arch = "x86_64")]
        SYS_fork | SYS_vfork => Escape::Process,
        _ => Escape::SystemCall,
    }
}
