//! A run's process whose standard input and output are one Unix socket.

use crate::child::spawn_with_retry;
use crate::execution::{Ending, read_frames};
use crate::snapshot_socket::send_descriptor;
use crate::{AttemptError, Cancellation};
use relaysim_format::RunRequest;
use relaysim_format::protocol::{self, Frame};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::sync::mpsc::{self, Sender};
use std::time::Duration;

const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A snapshot or a server that is silent for this long has been stopped, and the run starts without it.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(30);

/// A child of this process. Dropping it kills the child.
#[derive(Debug)]
struct ChildGuard(Pid);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = kill_process(self.0, Signal::KILL);
        let _ = rustix::io::retry_on_intr(|| waitpid(Some(self.0), WaitOptions::empty()));
    }
}

/// A process that waits for a request on `socket`, and answers there. Dropping it kills the process.
#[derive(Debug)]
pub struct ResumedRun {
    /// Both directions of the run protocol.
    pub socket: UnixStream,
    /// What a debugger can attach to.
    pub process_id: i32,
    /// A `ChildGuard`, or the connection to the server that has one.
    pub(crate) _owner: Box<dyn std::fmt::Debug + Send + Sync>,
}

impl ResumedRun {
    pub(crate) fn spawn_process(mut command: Command) -> io::Result<Self> {
        let (socket, peer) = UnixStream::pair()?;
        command.stdin(OwnedFd::from(peer.try_clone()?)).stdout(OwnedFd::from(peer)).stderr(Stdio::null());
        command.process_group(0);
        Ok(Self::from_child(socket, Pid::from_child(&spawn_on_permanent_thread(command)?)))
    }

    fn from_child(socket: UnixStream, child: Pid) -> Self {
        Self { socket, process_id: child.as_raw_pid(), _owner: Box::new(ChildGuard(child)) }
    }

    /// The process must have paused.
    pub(crate) fn fork_process(&mut self) -> io::Result<Self> {
        let (socket, peer) = UnixStream::pair()?;
        self.socket.set_read_timeout(Some(REPLY_TIMEOUT))?;
        send_descriptor(&self.socket, peer)?;
        // A late reply must not be taken for that of the next request.
        let reply = read_integer(&self.socket).inspect_err(|_| _ = self.socket.shutdown(std::net::Shutdown::Both))?;
        let child =
            Pid::from_raw(reply as i32).ok_or_else(|| io::Error::other("the kernel refused to fork the run"))?;
        Ok(Self::from_child(socket, child))
    }

    /// The process must have paused. Each later fork needs the returned stream on its socket before its request.
    pub(crate) fn export_heaps(&mut self) -> io::Result<impl Read> {
        self.socket.set_read_timeout(Some(REPLY_TIMEOUT))?;
        self.socket.write_all(&[0])?;
        Ok(&self.socket)
    }

    pub(crate) fn execute_request(
        &self,
        request: &RunRequest,
        cancellation: &Cancellation,
        on_frame: &mut dyn FnMut(&Frame<'_>),
    ) -> Result<Ending, AttemptError> {
        let result = protocol::write_request(&mut &self.socket, request)
            .and_then(|()| self.socket.set_read_timeout(Some(CANCELLATION_POLL_INTERVAL)))
            .and_then(|()| read_frames(CancellableReader { socket: &self.socket, cancellation }, on_frame));
        result.map_err(|error| {
            if cancellation.is_cancelled() { AttemptError::Cancelled } else { AttemptError::Snapshot(error) }
        })
    }

    /// Returns the process's share of the memory that it maps, and the size of its page tables.
    pub(crate) fn measure_memory(&self) -> io::Result<u64> {
        let read_file = |name| std::fs::read_to_string(format!("/proc/{}/{name}", self.process_id));
        let text = read_file("smaps_rollup").or_else(|_| read_file("smaps"))? + &read_file("status")?;
        let fields = text.lines().filter_map(|line| line.strip_suffix(" kB")?.split_once(':'));
        let sizes = fields.filter(|(name, _)| ["Pss", "SwapPss", "VmPTE"].contains(name));
        Ok(sizes.filter_map(|(_, size_kib)| size_kib.trim().parse::<u64>().ok()).sum::<u64>() << 10)
    }
}

/// The kernel kills a snapshot and its forks when the thread that has spawned it ends.
fn spawn_on_permanent_thread(command: Command) -> io::Result<Child> {
    type SpawnRequest = (Command, Sender<io::Result<Child>>);
    static REQUESTS: LazyLock<Sender<SpawnRequest>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::channel::<SpawnRequest>();
        std::thread::spawn(move || {
            requests.iter().for_each(|(mut command, reply)| _ = reply.send(spawn_with_retry(&mut command)))
        });
        sender
    });
    let (sender, reply) = mpsc::channel();
    REQUESTS.send((command, sender)).expect("the thread never ends");
    reply.recv().expect("the thread answers each request")
}

pub(crate) fn read_integer(mut socket: &UnixStream) -> io::Result<u32> {
    let mut bytes = [0; 4];
    socket.read_exact(&mut bytes)?;
    Ok(u32::from_le_bytes(bytes))
}

struct CancellableReader<'a> {
    socket: &'a UnixStream,
    cancellation: &'a Cancellation,
}

impl Read for CancellableReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while !self.cancellation.is_cancelled() {
            match self.socket.read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return result,
            }
        }
        Err(io::Error::other(AttemptError::Cancelled))
    }
}

/// 1 GiB.
pub const DEFAULT_SNAPSHOT_MEMORY_BYTES: u64 = 1 << 30;
