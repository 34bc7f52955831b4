//! Forks the shards of a run.
//!
//! A shard inherits every layer of the guard. Its standard output is a pipe to the supervisor, and it dies with that.

use crate::memory::address_space::{SHARD_MEMORY, map_shared_range};
use crate::shard_phases;
use crate::snapshot::exit_with_parent;
use crate::sys::kernel::{self, call_kernel};
use crate::sys::stdio::{ABANDONED_EXIT_CODE, RealStream, abandon_attempt};
use crate::traps::watchdog;
use std::ffi::c_int;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

const PIPE_SIZE: usize = 1 << 20;

/// The role of a process after [`fork_shards`].
pub enum ForkedProcess {
    /// A shard, with its index and the addresses of the zeroed memory that all shards share.
    Shard(usize, Range<usize>),
    /// The original process, whose run has ended.
    Supervisor(ShardProcesses),
}

/// The supervisor's children, by shard.
pub struct ShardProcesses {
    process_ids: Vec<usize>,
    /// The descriptor of a pipe that has ended is negative.
    pipes: Vec<libc::pollfd>,
}

/// Returns in this process and in `count` copies of it. Call it on the side heap.
pub fn fork_shards(count: usize) -> ForkedProcess {
    watchdog::stop_timer();
    start_processes(count).unwrap_or_else(|error| abandon_attempt("start the shards", &error))
}

fn start_processes(count: usize) -> io::Result<ForkedProcess> {
    crate::shard_wait::select_wait_policy(count);
    let mut processes = ShardProcesses { process_ids: Vec::new(), pipes: Vec::new() };
    map_shared_range(SHARD_MEMORY)?;
    // SAFETY: `pipe` outlives its call. The only other thread is idle and holds no lock.
    unsafe {
        let supervisor_id = call_kernel(libc::SYS_getpid, [])?;
        for index in 0..count {
            let mut pipe: [c_int; 2] = [0; 2];
            call_kernel(libc::SYS_pipe2, [pipe.as_mut_ptr() as usize, 0])?;
            let writer = pipe[1] as usize;
            // A refusal costs only speed.
            let _ = call_kernel(libc::SYS_fcntl, [writer, libc::F_SETPIPE_SZ as usize, PIPE_SIZE]);
            let process_id = call_kernel(libc::SYS_clone, [libc::SIGCHLD as usize])?;
            if process_id == 0 {
                call_kernel(libc::SYS_dup3, [writer, libc::STDOUT_FILENO as usize])?;
                exit_with_parent(supervisor_id)?;
                watchdog::resume_timer();
                shard_phases::SHARD_INDEX.store(index, Relaxed);
                return Ok(ForkedProcess::Shard(index, SHARD_MEMORY.start..crate::shard_prefault::REQUEST_ADDRESS));
            }
            call_kernel(libc::SYS_close, [writer])?;
            processes.process_ids.push(process_id);
            processes.pipes.push(libc::pollfd { fd: pipe[0], events: libc::POLLIN, revents: 0 });
        }
    }
    Ok(ForkedProcess::Supervisor(processes))
}

impl ShardProcesses {
    /// Waits for output, and passes each shard's to `on_output`, or an empty slice at its end.
    pub fn read_output(&mut self, buffer: &mut [u8], mut on_output: impl FnMut(usize, &[u8])) {
        // SAFETY: `pipes` is writable for its length.
        match unsafe { call_kernel(libc::SYS_ppoll, [self.pipes.as_mut_ptr() as usize, self.pipes.len()]) } {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return,
            result => result.unwrap_or_else(|error| abandon_attempt("wait for the shards", &error)),
        };
        for (shard, pipe) in self.pipes.iter_mut().enumerate().filter(|(_, pipe)| pipe.revents != 0) {
            let length = RealStream(pipe.fd).read(buffer);
            let length = length.unwrap_or_else(|error| abandon_attempt("read the output of a shard", &error));
            pipe.fd = if length == 0 { -1 } else { pipe.fd };
            on_output(shard, &buffer[..length]);
        }
    }

    /// Kills the shards that still run, and waits until none is left.
    pub fn end_processes(&mut self) {
        // SAFETY: no argument is a pointer, and an identifier is not reused before its `wait4`.
        unsafe {
            self.process_ids.iter().for_each(|&id| _ = call_kernel(libc::SYS_kill, [id, libc::SIGKILL as usize]));
            self.process_ids.drain(..).for_each(|id| _ = call_kernel(libc::SYS_wait4, [id]));
        }
    }

    /// Ends the attempt without a verdict, because `shard` has ended without its result.
    pub fn abandon_attempt(&mut self, shard: usize) -> ! {
        self.end_processes();
        let _ = writeln!(RealStream(libc::STDERR_FILENO), "relaysim: shard {shard} ended without a result");
        kernel::exit(ABANDONED_EXIT_CODE)
    }
}
