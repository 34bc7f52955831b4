//! Functions that end the run. They ignore their arguments, so one signature serves all of them.

use crate::policy::escape::Escape;

macro_rules! deny_functions {
    ($($escape:ident: $($name:ident),+;)+) => {$($(
        #[unsafe(export_name = concat!("__relaysim_deny_", stringify!($name)))]
        extern "C" fn $name() -> ! {
            Escape::$escape.report(concat!(stringify!($name), "()"))
        }
        // The code under test can define the name too. Link-time optimization rejects a second function, but lets one
        // replace an alias.
        std::arch::global_asm!(concat!(".globl ", stringify!($name), "\n.set ", stringify!($name), ", {}"), sym $name);
    )+)+};
}

deny_functions! {
    Socket: socket, socketpair, bind, connect, listen, accept, accept4, send, sendto, sendmsg, sendmmsg, recv, recvfrom,
        recvmsg, recvmmsg, if_nameindex;
    NameLookup: getaddrinfo, getnameinfo, gethostbyname, gethostbyname_r, gethostbyname2, gethostbyname2_r,
        gethostbyaddr, gethostbyaddr_r, res_query, res_nquery, res_search, res_nsearch;
    Sleep: sleep, usleep, alarm, setitimer, timer_create;
    HardwareClock: clock, times, getrusage, adjtimex;
    Thread: pthread_create, thrd_create, clone;
    Process: fork, vfork, posix_spawn, posix_spawnp, pidfd_spawnp, system, popen, execv, execve, execvp, kill;
    Pipe: pipe, pipe2;
    FileFeature: mkfifo, mkfifoat, mknod, mknodat, freopen, freopen64, seekdir, telldir, readdir_r, readdir64_r;
    Exit: pthread_exit;
    Abort: raise;
    Polling: epoll_create, epoll_create1, eventfd, poll, timerfd_create;
    SystemCall: epoll_ctl, epoll_wait, inotify_init1, signalfd, ppoll, select, pselect;
}
