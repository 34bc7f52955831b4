//! The kind, message and remedy of each denied operation.

use crate::failure::fail_run;
use crate::memory::heaps::can_suspend_stack;
use relaysim_format::{Failure, FailureKind};
use std::fmt::Display;

/// A class of operations that end the run.
#[derive(Clone, Copy)]
pub enum Escape {
    Socket,
    Clock,
    HardwareClock,
    Sleep,
    ThreadSleep,
    BlockingWait,
    UnsupportedWait,
    NameLookup,
    Thread,
    File,
    InputWrite,
    Descriptor,
    FileFeature,
    FileLimit,
    Process,
    Pipe,
    Exit,
    ProgramFailure,
    Abort,
    Polling,
    SystemCall,
    #[cfg(target_arch = "x86_64")]
    InexactInstruction,
}

impl Escape {
    /// Ends the run. `operation` is the subject of the message.
    #[inline(always)]
    pub fn report(self, operation: impl Display) -> ! {
        self.report_call(None, operation)
    }

    /// Returns the `errno` that the test has set for the call `name`, or ends the run.
    #[cold]
    pub fn deny_call(self, name: &str, operation: impl Display) -> std::ffi::c_int {
        let errno = crate::state::get_active_hooks().and_then(|hooks| (hooks.find_call_error)(name));
        // The other classes have a better remedy.
        let can_fail = matches!(self, Self::SystemCall | Self::FileFeature | Self::HardwareClock | Self::Process);
        errno.unwrap_or_else(|| self.report_call(can_fail.then_some(name), operation))
    }

    #[cold]
    #[inline(never)]
    fn report_call(self, failable_name: Option<&str>, operation: impl Display) -> ! {
        // After an exit, production does drop the tasks, so their escapes are real.
        if let Some(hooks) = crate::state::get_active_hooks()
            && (matches!(self, Self::Abort | Self::Exit | Self::BlockingWait)
                || can_suspend_stack() && (hooks.is_killed)())
        {
            (hooks.abandon_dead_destructor)();
        }
        let (kind, effect, help) = self.get_description();
        fail_run(|| {
            let offer = failable_name.map(|name| {
                format!("if the caller handles an error, call sim.fail_call({name:?}, libc::ENOSYS); otherwise ")
            });
            Failure::new(kind, format!("{operation} {effect}")).with_help(offer.unwrap_or_default() + help)
        })
    }

    fn get_description(self) -> (FailureKind, &'static str, &'static str) {
        use FailureKind::*;
        match self {
            Self::Socket => (
                RealSocket,
                "used a real socket",
                "call sim.virtualize_std(), which simulates the sockets of std, mio and the libc crate; those of C code \
                 and of raw system calls are never simulated (see docs/std.md)",
            ),
            Self::Clock => (
                RealClock,
                "read the real clock",
                "call sim.virtualize_std(), or sim.virtualize_std_clocks() to simulate only std::time",
            ),
            Self::HardwareClock => {
                (RealClock, "read a real clock that cannot be virtualized", "use tokio::time::Instant")
            }
            Self::Sleep => (RealClock, "waited in real time", "use tokio::time::sleep or tokio::time::timeout"),
            Self::ThreadSleep => (
                RealClock,
                "waited in real time",
                "call sim.virtualize_std(), after which a host's sleeps and timed waits take virtual time",
            ),
            Self::BlockingWait => (
                Deadlock,
                "blocked the only thread of the simulation",
                "the set-up function, invariants, packet filters and wakers cannot wait; use try_lock, or release the \
                 lock before `.await`",
            ),
            Self::UnsupportedWait => (
                Unsupported,
                "cannot be simulated",
                "wait with a lock of std::sync, or with tokio::sync and its blocking methods (see docs/hosts.md)",
            ),
            Self::NameLookup => (
                RealNameLookup,
                "used the real resolver",
                "call sim.virtualize_std(), which simulates std::net::ToSocketAddrs; replace a direct call of the C \
                 resolver with that trait",
            ),
            Self::Thread => (
                UnmanagedThread,
                "started a thread",
                "call sim.virtualize_std(), which simulates std::thread; replace a direct call of pthread_create with \
                 std::thread::spawn",
            ),
            Self::File => (
                RealFile,
                "used a real file",
                "call sim.virtualize_std(), which gives each host a file system, or declare an input file with \
                 #[relaysim::test(files = [\"PATH\"])]",
            ),
            Self::InputWrite => (
                RealFile,
                "would change a declared input file",
                "call sim.virtualize_std(), which gives each host a copy",
            ),
            Self::Descriptor => (
                RealFile,
                "used a real file",
                "standard input, inherited descriptors and the calls inside a shared glibc are never simulated; \
                 open a file of sim.write_file, or link statically",
            ),
            Self::FileFeature => (
                Unsupported,
                "is not part of the simulated file system",
                "use read and write, or exclude the call with #[cfg(not(relaysim))] (see docs/files.md)",
            ),
            Self::FileLimit => (
                Unsupported,
                "exceeds the size of the simulated file systems",
                "make the hosts store less data, in fewer files (see docs/files.md)",
            ),
            Self::Process => {
                (RealProcess, "started or signalled a real process", "model the program with sim.add_host")
            }
            Self::Pipe => (
                RealProcess,
                "created a pipe for a real process",
                "replace std::process::Command with sim.add_host, and std::io::pipe with UnixStream::pair; \
                 sim.virtualize_std() simulates that and the pipes of the libc crate",
            ),
            Self::Exit => (
                ProcessExit,
                "ended the process of the whole simulation",
                "return from the host's future, or run the binary with sim.add_program",
            ),
            Self::ProgramFailure => (
                ProcessExit,
                "ended the program with an error",
                "its last output usually names the cause; if a service manager restarts it, call Program::restart_on_exit",
            ),
            Self::Abort => (Crash, "aborted the process", "the run's last output usually names the cause"),
            #[cfg(target_arch = "x86_64")]
            Self::InexactInstruction => (
                Unsupported,
                "has a result that differs between processors",
                "in C code, call exp, log or pow instead of a `long double` function such as expl, logl or powl",
            ),
            Self::Polling => (
                RealSyscall,
                "called the real kernel",
                "call sim.virtualize_std(), which simulates it for mio and the libc crate, but not for C code",
            ),
            Self::SystemCall => (RealSyscall, "called the real kernel", "exclude the call with #[cfg(not(relaysim))]"),
        }
    }
}
