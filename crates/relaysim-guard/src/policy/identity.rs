//! The machine that the code under test sees.

use crate::state;
use std::ffi::c_char;

/// That of the set-up function. Each incarnation has a greater one.
const FIRST_PROCESS_ID: usize = 1000;
/// Linux's greatest `pid_max`.
const PROCESS_ID_LIMIT: usize = 1 << 22;
pub const PARENT_PROCESS_ID: usize = 1;
/// Also the group ID.
pub const USER_ID: usize = 1000;
pub const MEMORY_SIZE_BYTES: u64 = 16 << 30;

/// Returns the result of `sysinfo`, which glibc's `qsort` calls. The load is zero, and so is the uptime without virtual clocks.
pub fn describe_memory() -> libc::sysinfo {
    // SAFETY: `sysinfo` consists of integers.
    let mut info: libc::sysinfo = unsafe { std::mem::zeroed() };
    (info.totalram, info.freeram, info.mem_unit, info.procs) = (MEMORY_SIZE_BYTES, MEMORY_SIZE_BYTES, 1, 1);
    let reading = state::get_active_hooks().and_then(|hooks| (hooks.read_clocks)());
    info.uptime = reading.map_or(0, |reading| reading.boot_ns.div_ceil(1_000_000_000) as _);
    info
}

/// Returns the result of `getrusage`. It has only the user time of the process, which is the sum of its costs.
pub fn describe_usage(target: libc::c_int) -> libc::rusage {
    // SAFETY: `rusage` consists of integers.
    let mut usage: libc::rusage = unsafe { std::mem::zeroed() };
    let hooks = state::get_active_hooks().filter(|_| target == libc::RUSAGE_SELF);
    let time_us = hooks.map_or(0, |hooks| (hooks.get_cpu_time_ns)()) / 1000;
    usage.ru_utime = libc::timeval { tv_sec: (time_us / 1_000_000) as _, tv_usec: (time_us % 1_000_000) as _ };
    usage
}

pub fn get_core_count() -> usize {
    state::get_active_hooks().and_then(|hooks| (hooks.find_core_count)()).unwrap_or(1)
}

/// Returns the words of the mask of `sched_getaffinity`.
pub fn list_affinity_words() -> impl ExactSizeIterator<Item = u64> {
    let core_count = get_core_count();
    (0..core_count).step_by(64).map(move |first_core| u64::MAX >> (first_core + 64).saturating_sub(core_count))
}

pub fn get_process_id() -> usize {
    state::HAS_READ_PROCESS_STATE.replace(true);
    let index = state::get_active_hooks().map_or(0, |hooks| (hooks.get_process_index)());
    FIRST_PROCESS_ID + index % (PROCESS_ID_LIMIT - FIRST_PROCESS_ID)
}

/// Returns the result of `uname`, with the current simulated host's name.
pub fn describe_system() -> libc::utsname {
    // SAFETY: `utsname` consists of character arrays.
    let mut system: libc::utsname = unsafe { std::mem::zeroed() };
    system.sysname = encode_field("Linux");
    system.nodename = encode_field("relaysim");
    system.release = encode_field("6.1.0");
    system.version = encode_field("relaysim");
    system.machine = encode_field(std::env::consts::ARCH);
    if let Some(hooks) = state::get_active_hooks() {
        (hooks.with_host_name)(&mut |name| system.nodename = encode_field(name));
    }
    system
}

/// Returns `text` as a C string, truncated to Linux's limit of 64 bytes.
fn encode_field(text: &str) -> [c_char; 65] {
    let mut field = [0; 65];
    field[..64].iter_mut().zip(text.bytes()).for_each(|(character, byte)| *character = byte as c_char);
    field
}

/// The entries of the auxiliary vector that describe the machine. There is no vDSO, so clocks are read by system call.
pub const AUXILIARY_VECTOR: [[u64; 2]; 8] = [
    [libc::AT_PAGESZ, if cfg!(target_arch = "aarch64") { 64 << 10 } else { 4 << 10 }],
    [libc::AT_CLKTCK, 100],
    // FP and ASIMD on AArch64; glibc's bit for x86-64 otherwise.
    [libc::AT_HWCAP, if cfg!(target_arch = "aarch64") { 0b11 } else { 0b10 }],
    [libc::AT_UID, USER_ID as u64],
    [libc::AT_EUID, USER_ID as u64],
    [libc::AT_GID, USER_ID as u64],
    [libc::AT_EGID, USER_ID as u64],
    [libc::AT_NULL, 0],
];
