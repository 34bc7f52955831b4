//! Turns the run's process into a snapshot, which forks on request. journal/snapshots.md has the design.
//!
//! Only the guard's own system call instruction can fork, and a fork inherits every layer of the guard.

use crate::memory::{heap_transfer, heaps, owners};
use crate::sys::kernel::{self, call_kernel};
use crate::sys::stdio::{RealStream, abandon_attempt, write_stdout};
use crate::traps::watchdog;
use std::ffi::c_int;
use std::io::{self, Read};

const DEBUGGER_POLL_INTERVAL: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 10_000_000 };

/// Forks for each socket that arrives on standard input, and writes the fork's process ID, or 0, to standard output.
/// A byte without a socket moves the heaps to standard output, and each later fork first reads them from its socket.
///
/// Returns only in a fork, whose standard input and output are its socket, and whose watchdog is stopped.
pub fn serve_forks() {
    watchdog::stop_timer();
    fork_on_request().unwrap_or_else(|error| abandon_attempt("serve a snapshot", &error));
}

fn fork_on_request() -> io::Result<()> {
    let parent_id = get_parent_id()?;
    exit_with_parent(parent_id)?;
    let mut has_exported_heaps = false;
    loop {
        let Some(socket) = receive_descriptor()? else {
            // SAFETY: this loop does not allocate, the watchdog is stopped, and a fork imports the heaps before it returns.
            unsafe { heap_transfer::export_heaps(RealStream(libc::STDOUT_FILENO)) }?;
            has_exported_heaps = true;
            continue;
        };
        // SAFETY: no argument is a pointer. The only other thread is idle and holds no lock.
        unsafe {
            // With `CLONE_PARENT`, the runner can reap a fork that outlives its snapshot.
            let fork_id = call_kernel(libc::SYS_clone, [(libc::CLONE_PARENT | libc::SIGCHLD) as usize]);
            if let Ok(0) = fork_id {
                // A debugger's Ctrl-C must not reach the snapshots.
                call_kernel(libc::SYS_setsid, [])?;
                call_kernel(libc::SYS_dup3, [socket, libc::STDIN_FILENO as usize])?;
                call_kernel(libc::SYS_dup3, [socket, libc::STDOUT_FILENO as usize])?;
                call_kernel(libc::SYS_close, [socket])?;
                exit_with_parent(parent_id)?;
                if has_exported_heaps {
                    // The runner repeats the exported chunks.
                    heap_transfer::import_heaps(RealStream(libc::STDIN_FILENO))?;
                }
                return Ok(());
            }
            call_kernel(libc::SYS_close, [socket])?;
            write_stdout(&(fork_id.unwrap_or(0) as u32).to_le_bytes());
        }
    }
}

fn get_parent_id() -> io::Result<usize> {
    // SAFETY: `getppid` takes no argument.
    unsafe { call_kernel(libc::SYS_getppid, []) }
}

/// A fork lacks the main thread, which otherwise ends the process with its runner.
pub(crate) fn exit_with_parent(parent_id: usize) -> io::Result<()> {
    // SAFETY: no argument is a pointer.
    unsafe { call_kernel(libc::SYS_prctl, [libc::PR_SET_PDEATHSIG as usize, libc::SIGKILL as usize]) }?;
    if get_parent_id()? == parent_id { Ok(()) } else { kernel::exit(0) }
}

/// Returns `None` for a byte without a descriptor, and exits at the end of standard input.
fn receive_descriptor() -> io::Result<Option<usize>> {
    #[repr(C)]
    struct ControlMessage {
        header: libc::cmsghdr,
        descriptor: c_int,
    }
    let mut byte = 0_u8;
    let mut vector = libc::iovec { iov_base: (&raw mut byte).cast(), iov_len: 1 };
    // SAFETY: zeros are valid for both structures, and the buffers of `message` outlive the call.
    unsafe {
        let (mut message, mut control): (libc::msghdr, ControlMessage) = std::mem::zeroed();
        (message.msg_iov, message.msg_iovlen) = (&raw mut vector, 1);
        (message.msg_control, message.msg_controllen) = ((&raw mut control).cast(), size_of::<ControlMessage>());
        if call_kernel(libc::SYS_recvmsg, [libc::STDIN_FILENO as usize, &raw mut message as usize])? == 0 {
            kernel::exit(0);
        }
        Ok((control.header.cmsg_type == libc::SCM_RIGHTS).then_some(control.descriptor as usize))
    }
}

/// Copies the run heap into huge pages, because a write splits a shared one. A refusal costs only speed.
pub fn restore_huge_pages() {
    const HUGE_PAGE_SIZE: usize = 2 << 20;
    let heap = heaps::borrow_run_heap(|heap| heap.get_mapped_range());
    let heap = heap.start..heap.start + heap.len().min(heaps::get_memory_limit());
    for range in [owners::locate_table(heap.clone()), heap] {
        // One call for the whole range would end at the first page that the kernel refuses.
        for index in range.start.div_ceil(HUGE_PAGE_SIZE)..range.end / HUGE_PAGE_SIZE {
            let arguments = [index * HUGE_PAGE_SIZE, HUGE_PAGE_SIZE, libc::MADV_COLLAPSE as usize];
            // SAFETY: `MADV_COLLAPSE` does not change the contents of memory.
            let _ = unsafe { call_kernel(libc::SYS_madvise, arguments) };
        }
    }
}

/// Lets a debugger of the same user attach, although it is no ancestor. Without Yama, the call fails and is unnecessary.
pub fn allow_debugger() {
    // SAFETY: no argument is a pointer.
    let _ = unsafe { call_kernel(libc::SYS_prctl, [libc::PR_SET_PTRACER as usize, libc::PR_SET_PTRACER_ANY as usize]) };
}

/// Returns the real ID of the process.
pub fn get_process_id() -> u32 {
    // SAFETY: `getpid` takes no argument.
    unsafe { call_kernel(libc::SYS_getpid, []) }.expect("getpid cannot fail") as u32
}

/// Returns once a debugger has attached to the process and continued it.
pub fn wait_for_debugger() {
    while !has_debugger().unwrap_or_else(|error| abandon_attempt("read /proc/self/status", &error)) {
        // SAFETY: the interval is a constant.
        let _ = unsafe { call_kernel(libc::SYS_nanosleep, [std::ptr::from_ref(&DEBUGGER_POLL_INTERVAL) as usize]) };
    }
}

fn has_debugger() -> io::Result<bool> {
    let mut status = Vec::new();
    // SAFETY: the path is a C string, and only this function uses the descriptor.
    unsafe {
        let file = call_kernel(libc::SYS_openat, [libc::AT_FDCWD as usize, c"/proc/self/status".as_ptr() as usize])?;
        RealStream(file as c_int).read_to_end(&mut status)?;
        call_kernel(libc::SYS_close, [file])?;
    }
    Ok(!String::from_utf8_lossy(&status).contains("\nTracerPid:\t0\n"))
}
