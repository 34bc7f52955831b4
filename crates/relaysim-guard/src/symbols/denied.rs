//! Functions that end the run, unless the test makes them fail. They ignore their arguments, so one signature serves all of them.

use super::emulated::set_errno;
use crate::policy::escape::Escape;

/// What a function returns for an error.
#[derive(Clone, Copy)]
enum ErrorResult {
    MinusOne,
    Null,
    /// The value of `errno`.
    Number,
    /// `EAI_SYSTEM`.
    SystemError,
    /// It cannot fail, or not without writing to an argument.
    Never,
}

#[inline(always)]
fn deny_function(escape: Escape, result: ErrorResult, name: &str, operation: &str) -> isize {
    let fail_call = || {
        let errno = escape.deny_call(name, operation);
        set_errno(errno);
        errno as isize
    };
    match result {
        ErrorResult::MinusOne => (fail_call(), -1).1,
        ErrorResult::Null => (fail_call(), 0).1,
        ErrorResult::Number => fail_call(),
        ErrorResult::SystemError => (fail_call(), libc::EAI_SYSTEM as isize).1,
        ErrorResult::Never => escape.report(operation),
    }
}

macro_rules! deny_functions {
    ($($escape:ident, $result:ident: $($name:ident),+;)+) => {$($(
        #[unsafe(export_name = concat!("__relaysim_deny_", stringify!($name)))]
        extern "C" fn $name() -> isize {
            deny_function(Escape::$escape, ErrorResult::$result, stringify!($name), concat!(stringify!($name), "()"))
        }
        // The code under test can define the name too. Link-time optimization rejects a second function, but lets one
        // replace an alias. It also warns if a global alias has the name of std's weak reference.
        std::arch::global_asm!(
            concat!(".ifc ", stringify!($name), ",pidfd_spawnp\n.weak ", stringify!($name)),
            concat!(".else\n.globl ", stringify!($name), "\n.endif"),
            concat!(".set ", stringify!($name), ", {}"),
            sym $name
        );
    )+)+};
}

deny_functions! {
    Socket, MinusOne: socket, socketpair, bind, connect, listen, accept, accept4, send, sendto, sendmsg, sendmmsg, recv,
        recvfrom, recvmsg, recvmmsg;
    Socket, Null: if_nameindex;
    NameLookup, SystemError: getaddrinfo, getnameinfo;
    NameLookup, Null: gethostbyname, gethostbyname2, gethostbyaddr;
    NameLookup, Never: gethostbyname_r, gethostbyname2_r, gethostbyaddr_r;
    NameLookup, MinusOne: res_query, res_nquery, res_search, res_nsearch;
    Sleep, Never: sleep, alarm;
    Sleep, MinusOne: usleep, setitimer, timer_create;
    HardwareClock, MinusOne: clock, times, adjtimex;
    Thread, Number: pthread_create;
    Thread, Never: thrd_create;
    Thread, MinusOne: clone;
    Process, MinusOne: fork, vfork, system, execv, execve, execvp, kill;
    Process, Number: posix_spawn, posix_spawnp, pidfd_spawnp;
    Process, Null: popen;
    Pipe, MinusOne: pipe, pipe2;
    FileFeature, MinusOne: mkfifo, mkfifoat, mknod, mknodat, telldir;
    FileFeature, Null: freopen, freopen64;
    FileFeature, Never: seekdir;
    FileFeature, Number: readdir_r, readdir64_r;
    Exit, Never: pthread_exit;
    Abort, Never: raise;
    Polling, MinusOne: epoll_create, epoll_create1, eventfd, poll, timerfd_create;
    SystemCall, MinusOne: epoll_ctl, epoll_wait, signalfd, ppoll, select, pselect;
}
