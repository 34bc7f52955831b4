//! Functions whose arguments the policy examines.
//!
//! On x86-64 and AArch64 Linux, integer and pointer arguments are passed in the same registers whether or not a
//! function is variadic, and a callee may declare more of them than the caller passes.

use crate::entropy;
use crate::policy::system_call::emulate_system_call;
use crate::policy::{CallResult, identity};
use std::ffi::{c_char, c_int, c_long};

/// Arguments of `sysconf` that the libc crate lacks.
const SC_MINSIGSTKSZ: c_int = 249;
const SC_SIGSTKSZ: c_int = 250;

pub fn set_errno(code: c_int) {
    // SAFETY: glibc returns the address of the current thread's `errno`.
    unsafe { libc::__errno_location().write(code) }
}

/// Converts to libc's convention of -1 and `errno`.
pub fn convert_result(result: CallResult) -> isize {
    result.inspect_err(|&code| set_errno(code)).map_or(-1, |value| value as isize)
}

/// Defines functions that take the arguments of a system call.
macro_rules! forward_functions {
    ($($number:ident: $($name:ident),+;)+) => {$($(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(first: usize, second: usize, third: usize, fourth: usize) -> isize {
            // SAFETY: the function's contract is that of the system call. The policy reads at most four arguments.
            convert_result(unsafe { emulate_system_call(libc::$number, [first, second, third, fourth]) })
        }
    )+)+};
}

forward_functions! {
    SYS_getrandom: getrandom, arc4random_buf;
    SYS_clock_gettime: clock_gettime, __clock_gettime;
    SYS_clock_getres: clock_getres;
    SYS_gettimeofday: gettimeofday;
    SYS_nanosleep: nanosleep;
    SYS_getpid: getpid, gettid;
    SYS_getppid: getppid;
    SYS_getuid: getuid, geteuid, getgid, getegid;
    SYS_uname: uname;
    SYS_sysinfo: sysinfo;
    SYS_getrusage: getrusage;
    SYS_prlimit64: prlimit, prlimit64;
    SYS_getcpu: getcpu;
    SYS_sched_yield: sched_yield;
    SYS_msync: msync;
    SYS_munmap: munmap;
    SYS_mprotect: mprotect;
    SYS_madvise: madvise;
    SYS_mlock: mlock;
    SYS_munlock: munlock;
    SYS_exit_group: quick_exit, _exit, _Exit;
}

/// Defines functions whose first argument is a descriptor, which may name a simulated socket.
macro_rules! forward_descriptor_functions {
    ($($number:ident: $($name:ident),+;)+) => {$($(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(first: usize, second: usize, third: usize, fourth: usize, fifth: usize) -> isize {
            // SAFETY: the function's contract is that of the system call.
            convert_result(unsafe {
                crate::state::get_active_hooks()
                    .and_then(|hooks| (hooks.manage_descriptor)(libc::$number, [first, second, third, fourth, fifth]))
                    .unwrap_or_else(|| emulate_system_call(libc::$number, [first, second, third, fourth]))
            })
        }
    )+)+};
}

forward_descriptor_functions! {
    SYS_read: read;
    SYS_readv: readv;
    SYS_write: write;
    SYS_writev: writev;
    SYS_dup: dup;
    SYS_close: close;
    SYS_fcntl: fcntl, fcntl64;
    SYS_ioctl: ioctl;
    SYS_getsockname: getsockname;
    SYS_getpeername: getpeername;
    SYS_getsockopt: getsockopt;
    SYS_setsockopt: setsockopt;
    SYS_shutdown: shutdown;
}

#[unsafe(no_mangle)]
extern "C" fn getauxval(key: u64) -> u64 {
    static RANDOM_BYTES: std::sync::OnceLock<[u32; 4]> = std::sync::OnceLock::new();
    match key {
        // These describe the executable.
        libc::AT_PHDR | libc::AT_PHENT | libc::AT_PHNUM | libc::AT_ENTRY => crate::sys::kernel::__getauxval(key),
        libc::AT_RANDOM => RANDOM_BYTES.get_or_init(|| [(); 4].map(|()| arc4random())).as_ptr() as u64,
        libc::AT_EXECFN => c"relaysim".as_ptr() as u64,
        _ => identity::AUXILIARY_VECTOR.iter().find(|entry| entry[0] == key).map_or(0, |entry| entry[1]),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
    sixth: usize,
) -> isize {
    // SAFETY: the arguments are valid for `number`.
    convert_result(unsafe { emulate_system_call(number, [first, second, third, fourth, fifth, sixth]) })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn statx(directory: usize, path: usize, flags: usize, mask: usize, output: usize) -> isize {
    // SAFETY: the function's contract is that of the system call.
    convert_result(unsafe { emulate_system_call(libc::SYS_statx, [directory, path, flags, mask, output]) })
}

/// It returns the error instead of setting `errno`.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(clock: usize, flags: usize, duration: usize, remainder: usize) -> c_int {
    // SAFETY: the function's arguments are those of the system call.
    unsafe { emulate_system_call(libc::SYS_clock_nanosleep, [clock, flags, duration, remainder]) }.err().unwrap_or(0)
}

#[unsafe(no_mangle)]
extern "C" fn exit(code: c_int) -> ! {
    crate::state::get_active_hooks().inspect(|hooks| (hooks.run_exit_handlers)());
    crate::policy::exit::exit_process(code)
}

#[unsafe(no_mangle)]
extern "C" fn abort() -> ! {
    crate::policy::exit::abort_process()
}

#[unsafe(no_mangle)]
extern "C" fn isatty() -> c_int {
    set_errno(libc::ENOTTY);
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getentropy(buffer: usize, length: usize) -> c_int {
    // SAFETY: `buffer` is writable for `length` bytes.
    unsafe { getrandom(buffer, length, 0, 0) };
    0
}

#[unsafe(no_mangle)]
extern "C" fn arc4random() -> u32 {
    let mut bytes = [0; 4];
    entropy::fill_entropy(&mut bytes);
    u32::from_le_bytes(bytes)
}

#[unsafe(no_mangle)]
extern "C" fn arc4random_uniform(upper_bound: u32) -> u32 {
    fastrand::Rng::with_seed(arc4random().into()).u32(..upper_bound.max(1))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn time(output: *mut libc::time_t) -> libc::time_t {
    let mut now = libc::timeval { tv_sec: 0, tv_usec: 0 };
    // SAFETY: `now` is writable, and so is `output` unless it is null.
    unsafe {
        gettimeofday(&raw mut now as usize, 0, 0, 0);
        if !output.is_null() {
            output.write(now.tv_sec);
        }
    }
    now.tv_sec
}

#[unsafe(no_mangle)]
unsafe extern "C" fn gethostname(buffer: *mut c_char, length: usize) -> isize {
    let name = identity::describe_system().nodename;
    let size = name.iter().take_while(|&&character| character != 0).count() + 1;
    // SAFETY: `buffer` is writable for `length` bytes.
    unsafe { buffer.copy_from_nonoverlapping(name.as_ptr(), size.min(length)) };
    convert_result(if size <= length { Ok(0) } else { Err(libc::ENAMETOOLONG) })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sched_getaffinity(_process_id: c_int, size: usize, mask: *mut u8) -> isize {
    // SAFETY: `mask` is writable for `size` bytes.
    unsafe {
        mask.write_bytes(0, size);
        convert_result(emulate_system_call(libc::SYS_sched_getaffinity, [0, size, mask as usize])).min(0)
    }
}

/// Defines the functions that have one of the two pointers of `prlimit`.
macro_rules! define_limit_functions {
    ($($getter:ident, $setter:ident;)+) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $getter(resource: usize, output: usize) -> isize {
            // SAFETY: `output` points to an `rlimit`.
            unsafe { prlimit(0, resource, 0, output) }
        }

        #[unsafe(no_mangle)]
        unsafe extern "C" fn $setter(resource: usize, limit: usize) -> isize {
            // SAFETY: `limit` points to an `rlimit`.
            unsafe { prlimit(0, resource, limit, 0) }
        }
    )+};
}

define_limit_functions! {
    getrlimit, setrlimit;
    getrlimit64, setrlimit64;
}

#[unsafe(no_mangle)]
extern "C" fn sched_getcpu() -> c_int {
    0
}

#[unsafe(no_mangle)]
extern "C" fn get_nprocs() -> c_int {
    identity::get_core_count() as c_int
}

#[unsafe(no_mangle)]
extern "C" fn sysconf(name: c_int) -> c_long {
    unsafe extern "C" {
        safe fn __sysconf(name: c_int) -> c_long;
    }
    match name {
        libc::_SC_NPROCESSORS_CONF | libc::_SC_NPROCESSORS_ONLN => get_nprocs().into(),
        libc::_SC_PHYS_PAGES | libc::_SC_AVPHYS_PAGES => (identity::MEMORY_SIZE_BYTES / 4096) as c_long,
        libc::_SC_OPEN_MAX => {
            crate::policy::resource_limits::get_resource_limit(libc::RLIMIT_NOFILE).rlim_cur as c_long
        }
        // glibc derives these from the size of the CPU's registers.
        SC_MINSIGSTKSZ | SC_SIGSTKSZ | libc::_SC_THREAD_STACK_MIN => 128 << 10,
        // glibc returns 0 for a cache parameter that it does not know.
        libc::_SC_LEVEL1_ICACHE_SIZE..=libc::_SC_LEVEL4_CACHE_LINESIZE => 0,
        _ => __sysconf(name),
    }
}
