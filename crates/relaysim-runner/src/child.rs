//! A child process whose three pipes one thread serves.

use crate::RunTimeout;
use crate::process_tree::{find_stopped_descendant, is_tree_sleeping, sum_cpu_time, sum_descendant_cpu_time};
use relaysim_format::ShardCount;
use relaysim_format::protocol::PREAMBLE;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process_group, waitid};
use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdout, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

const CANCELLATION_POLL_INTERVAL: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };
/// A child that is stopped for this many consecutive polls, which is 10 s, counts as lost.
const MAX_STOPPED_POLL_COUNT: u32 = 200;
/// A check for a stopped child takes the core of a shard, for which all others then wait. So it is made once a second.
const POLLS_PER_STOP_CHECK: u32 = 20;
const CPU_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The CPU time after the first interruption at which a run is killed, because it does not handle the signal.
const INTERRUPTION_TIMEOUT: Duration = Duration::from_secs(2);
/// The time beyond the run timeout for which a wrapper can sleep before or after its run, as in a queue.
const WRAPPER_TIMEOUT: Duration = Duration::from_mins(10);
/// A wrapper that mostly sleeps for this many checks, which is 10 s, has started the run outside its process tree.
const MAX_SLEEPING_CHECK_COUNT: u32 = 200;
const STDERR_TAIL_BYTES: usize = 4096;
const SPAWN_RETRY_COUNT: u32 = 500;
const SPAWN_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// A flag that kills the executions that were started with it. Clones share the flag.
#[derive(Clone, Debug, Default)]
pub struct Cancellation(Arc<AtomicBool>, Option<Instant>);

impl Cancellation {
    /// Creates a flag that is not set.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sets the flag.
    pub fn cancel(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    /// Returns a clone that is also cancelled from `deadline` on.
    pub fn with_deadline(&self, deadline: Option<Instant>) -> Self {
        Self(self.0.clone(), deadline)
    }

    /// Returns whether the flag is set or the deadline has passed.
    pub fn is_cancelled(&self) -> bool {
        self.0.load(Ordering::Relaxed) || self.1.is_some_and(|deadline| Instant::now() >= deadline)
    }
}

/// A child with three pipes. Dropping it kills its process group.
#[derive(Debug)]
pub(crate) struct ChildGroup {
    child: Child,
    stdout: ChildStdout,
    /// A fork server keeps its standard input, and its own CPU time is that of earlier runs.
    is_fork_server: bool,
    is_reaped: bool,
}

impl ChildGroup {
    pub(crate) fn spawn(command: &mut Command, is_fork_server: bool) -> io::Result<Self> {
        // A separate process group keeps the terminal's signals away from the run, and includes a wrapper's children.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).process_group(0);
        let mut child = spawn_with_retry(command)?;
        let stdout = child.stdout.take().expect("stdout is piped");
        let group = Self { child, stdout, is_fork_server, is_reaped: false };
        rustix::io::ioctl_fionbio(group.child.stdin.as_ref().expect("stdin is piped"), true)?;
        Ok(group)
    }

    fn get_id(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    fn send_signal(&self, signal: Signal) {
        // The call fails only if the group has already exited.
        let _ = kill_process_group(self.get_id(), signal);
    }
}

impl Drop for ChildGroup {
    fn drop(&mut self) {
        if !self.is_reaped {
            self.send_signal(Signal::KILL);
            let _ = self.child.wait();
        }
    }
}

/// Reads the standard output of one run, and meanwhile writes its input and drains its standard error.
pub(crate) struct SupervisedChild<'a> {
    group: &'a mut ChildGroup,
    pending_input: &'a [u8],
    shard_count: ShardCount,
    stderr_tail: Vec<u8>,
    cancellation: &'a Cancellation,
    run_timeout: &'a RunTimeout,
    start_time: Instant,
    /// The instant from which wall time counts towards `run_timeout`.
    wall_start_time: Instant,
    /// The end of the output so far, until that has contained the preamble, which a run writes as soon as it starts.
    banner_tail: Option<Vec<u8>>,
    next_cpu_check_time: Instant,
    /// The CPU time at which the run was first interrupted.
    interruption_cpu_time: Option<Duration>,
    sleeping_check_count: u32,
}

impl<'a> SupervisedChild<'a> {
    pub(crate) fn new(
        group: &'a mut ChildGroup,
        input: &'a [u8],
        shard_count: ShardCount,
        cancellation: &'a Cancellation,
        run_timeout: &'a RunTimeout,
    ) -> io::Result<Self> {
        let (start_time, has_started) = (Instant::now(), group.is_fork_server);
        let mut supervised = Self {
            group,
            pending_input: input,
            shard_count,
            stderr_tail: Vec::new(),
            cancellation,
            run_timeout,
            start_time,
            wall_start_time: if has_started { start_time } else { start_time + WRAPPER_TIMEOUT },
            banner_tail: (!has_started).then(Vec::new),
            next_cpu_check_time: start_time,
            interruption_cpu_time: None,
            sleeping_check_count: 0,
        };
        supervised.write_input().map(|()| supervised)
    }

    /// Waits for the end of the output and the process. Returns the exit status and the end of standard error.
    pub(crate) fn wait_for_exit(mut self) -> io::Result<(ExitStatus, String)> {
        self.wall_start_time = Instant::now() + WRAPPER_TIMEOUT;
        if self.read(&mut [0])? != 0 {
            self.group.send_signal(Signal::KILL);
        }
        let status = self.group.child.wait()?;
        self.group.is_reaped = true;
        Ok((status, String::from_utf8_lossy(&self.stderr_tail).trim().to_owned()))
    }

    pub(crate) fn has_timed_out(&self) -> bool {
        self.interruption_cpu_time.is_some()
    }

    /// Makes a run that has exceeded `run_timeout` write its summary and exit.
    fn enforce_run_timeout(&mut self) -> io::Result<()> {
        let (now, timeout) = (Instant::now(), self.run_timeout.get_duration());
        // A shard has one thread, so its CPU time does not exceed its wall time.
        if now - self.start_time < timeout || now < self.next_cpu_check_time {
            return Ok(());
        }
        self.next_cpu_check_time = now + CPU_CHECK_INTERVAL;
        let child = self.group.get_id();
        let cpu_time = if self.group.is_fork_server { sum_descendant_cpu_time(child) } else { sum_cpu_time(child) };
        let cpu_time = cpu_time / self.shard_count.get() as u32;
        if cpu_time >= timeout {
            if cpu_time > *self.interruption_cpu_time.get_or_insert(cpu_time) + INTERRUPTION_TIMEOUT {
                return Err(io::ErrorKind::TimedOut.into());
            }
            self.group.send_signal(Signal::URG);
        }
        let is_overdue = now - self.wall_start_time >= timeout && is_tree_sleeping(child);
        self.sleeping_check_count = self.sleeping_check_count.saturating_add_signed(if is_overdue { 1 } else { -1 });
        if self.sleeping_check_count > MAX_SLEEPING_CHECK_COUNT {
            self.interruption_cpu_time = Some(cpu_time);
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(())
    }

    /// A stopped run uses no CPU time, so its own watchdog never fires. A wrapper can start the run as a descendant.
    fn is_stopped(&self) -> io::Result<bool> {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let child = self.group.get_id();
        Ok(waitid(WaitId::Pid(child), options)?.is_some_and(|status| status.stopped())
            || find_stopped_descendant(child).is_some())
    }

    /// Returns the readiness of standard input, output and error.
    fn poll_pipes(&self) -> io::Result<[bool; 3]> {
        let stdin = self.group.child.stdin.as_ref().filter(|_| !self.pending_input.is_empty());
        let pipes = [
            stdin.map(|pipe| PollFd::new(pipe, PollFlags::OUT)),
            Some(PollFd::new(&self.group.stdout, PollFlags::IN)),
            self.group.child.stderr.as_ref().map(|pipe| PollFd::new(pipe, PollFlags::IN)),
        ];
        // An allocation here would cost 2% of the CLI's time per short seed. A repeated pipe has no effect.
        let is_open = pipes.each_ref().map(Option::is_some);
        let mut pipes = pipes.map(|pipe| pipe.unwrap_or_else(|| PollFd::new(&self.group.stdout, PollFlags::IN)));
        rustix::io::retry_on_intr(|| poll(&mut pipes, Some(&CANCELLATION_POLL_INTERVAL)))?;
        Ok(std::array::from_fn(|index| is_open[index] && !pipes[index].revents().is_empty()))
    }

    fn write_input(&mut self) -> io::Result<()> {
        let Some(stdin) = &mut self.group.child.stdin else { return Ok(()) };
        match stdin.write(self.pending_input) {
            Ok(length) => self.pending_input = &self.pending_input[length..],
            // The exit status explains why the child did not read its input.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => self.pending_input = &[],
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
        if self.pending_input.is_empty() && !self.group.is_fork_server {
            self.group.child.stdin = None;
        }
        Ok(())
    }

    fn read_stdout(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.group.stdout.read(buffer)?;
        if let Some(tail) = &mut self.banner_tail {
            tail.extend(&buffer[..length]);
            if tail.windows(PREAMBLE.len()).any(|bytes| bytes == PREAMBLE.as_bytes()) {
                (self.wall_start_time, self.banner_tail) = (Instant::now(), None);
            } else {
                tail.drain(..tail.len().saturating_sub(PREAMBLE.len()));
            }
        }
        Ok(length)
    }

    fn read_stderr(&mut self) -> io::Result<()> {
        let Some(stderr) = &mut self.group.child.stderr else { return Ok(()) };
        let mut buffer = [0; STDERR_TAIL_BYTES];
        match stderr.read(&mut buffer)? {
            0 => self.group.child.stderr = None,
            length => self.stderr_tail.extend(&buffer[..length]),
        }
        self.stderr_tail.drain(..self.stderr_tail.len().saturating_sub(STDERR_TAIL_BYTES));
        Ok(())
    }
}

impl Read for SupervisedChild<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (mut idle_poll_count, mut stopped_poll_count) = (0_u32, 0);
        while !self.cancellation.is_cancelled() {
            if stopped_poll_count == MAX_STOPPED_POLL_COUNT {
                return Err(io::Error::other("a signal stopped the process, and it was not continued"));
            }
            self.enforce_run_timeout()?;
            match self.poll_pipes()? {
                [true, _, _] => self.write_input()?,
                [_, _, true] => self.read_stderr()?,
                [_, true, _] => return self.read_stdout(buffer),
                _ => {
                    idle_poll_count += 1;
                    if stopped_poll_count > 0 || idle_poll_count.is_multiple_of(POLLS_PER_STOP_CHECK) {
                        stopped_poll_count = if self.is_stopped()? { stopped_poll_count + 1 } else { 0 };
                    }
                }
            }
        }
        Err(io::Error::other("the execution was cancelled"))
    }
}

/// A child that another thread is starting holds a copy of every descriptor until its `exec`. If one of them is a
/// build that was just written, executing that build fails with `ETXTBSY` until then.
pub(crate) fn spawn_with_retry(command: &mut Command) -> io::Result<Child> {
    for _ in 0..SPAWN_RETRY_COUNT {
        match command.spawn() {
            Err(error) if error.kind() == io::ErrorKind::ExecutableFileBusy => std::thread::sleep(SPAWN_RETRY_INTERVAL),
            result => return result,
        }
    }
    command.spawn()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silent_runner_times_out_after_the_wrapper_timeout() {
        let (cancellation, run_timeout) = (Cancellation::new(), RunTimeout::new(Duration::from_secs(1)));
        let mut group = ChildGroup::spawn(Command::new("sleep").arg("400"), false).unwrap();
        let mut child = SupervisedChild::new(&mut group, &[], ShardCount::ONE, &cancellation, &run_timeout).unwrap();
        // This skips the wait of 10 minutes.
        child.wall_start_time -= WRAPPER_TIMEOUT;
        assert_eq!(child.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert!(child.has_timed_out());
    }
}
