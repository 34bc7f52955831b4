//! The symbols that `libc_suffix.rs` declares. Each calls its simulated function, or else the guard's, which ends the run.

use crate::descriptor::is_simulated;
use crate::signals::{self, is_deliverable};
use libc::{
    addrinfo, c_char, c_int, c_long, c_uint, c_void, epoll_event, itimerspec, mmsghdr, msghdr, nfds_t, pollfd,
    sigset_t, sockaddr, socklen_t, timespec,
};
use relaysim_core::process::{get_process_index, is_std_virtualized};

macro_rules! export_function {
    ($module:ident::$name:ident($($parameter:ident: $type:ty),*) -> $output:ty, $is_served:expr) => {
        #[unsafe(export_name = concat!("relaysim_", stringify!($name)))]
        unsafe extern "C" fn $name($($parameter: $type),*) -> $output {
            unsafe extern "C" {
                fn $name($($parameter: $type),*) -> $output;
            }

            // The declaration and the definition must have one type.
            let _ = [libc::$name, self::$name];
            // SAFETY: the three functions have the same contract.
            unsafe { if $is_served { $module::$name($($parameter),*) } else { $name($($parameter),*) } }
        }
    };
}

/// A function of the second group has a descriptor as its first parameter.
macro_rules! export_functions {
    (
        after_virtualize_std { $($name:ident $parameters:tt -> $output:ty;)* }
        on_simulated_descriptor { $($operation:ident($($other_parameters:tt)*) -> $result:ty;)* }
    ) => {
        $(export_function!(crate::$name $parameters -> $output, is_std_virtualized());)*
        $(export_function!(crate::$operation(descriptor: c_int, $($other_parameters)*) -> $result, is_simulated(descriptor));)*
    };
}

export_functions! {
    after_virtualize_std {
        socket(domain: c_int, socket_type: c_int, protocol: c_int) -> c_int;
        socketpair(domain: c_int, socket_type: c_int, protocol: c_int, output: *mut c_int) -> c_int;
        getaddrinfo(name: *const c_char, port: *const c_char, hints: *const addrinfo, output: *mut *mut addrinfo)
            -> c_int;
        pipe(output: *mut c_int) -> c_int;
        pipe2(output: *mut c_int, flags: c_int) -> c_int;
        eventfd(count: c_uint, flags: c_int) -> c_int;
        epoll_create(size: c_int) -> c_int;
        epoll_create1(flags: c_int) -> c_int;
        timerfd_create(clock: c_int, flags: c_int) -> c_int;
        poll(entries: *mut pollfd, count: nfds_t, timeout_ms: c_int) -> c_int;
    }
    on_simulated_descriptor {
        epoll_ctl(operation: c_int, target: c_int, event: *mut epoll_event) -> c_int;
        epoll_wait(events: *mut epoll_event, capacity: c_int, timeout_ms: c_int) -> c_int;
        timerfd_settime(flags: c_int, setting: *const itimerspec, output: *mut itimerspec) -> c_int;
        timerfd_gettime(output: *mut itimerspec) -> c_int;
        bind(address: *const sockaddr, length: socklen_t) -> c_int;
        connect(address: *const sockaddr, length: socklen_t) -> c_int;
        listen(backlog: c_int) -> c_int;
        accept(address: *mut sockaddr, length: *mut socklen_t) -> c_int;
        accept4(address: *mut sockaddr, length: *mut socklen_t, flags: c_int) -> c_int;
        send(payload: *const c_void, length: usize, flags: c_int) -> isize;
        sendto(payload: *const c_void, length: usize, flags: c_int, peer: *const sockaddr, size: u32) -> isize;
        sendmsg(header: *const msghdr, flags: c_int) -> isize;
        sendmmsg(headers: *mut mmsghdr, count: c_uint, flags: c_int) -> c_int;
        recv(output: *mut c_void, length: usize, flags: c_int) -> isize;
        recvfrom(output: *mut c_void, length: usize, flags: c_int, peer: *mut sockaddr, size: *mut u32) -> isize;
        recvmsg(header: *mut msghdr, flags: c_int) -> isize;
        recvmmsg(headers: *mut mmsghdr, count: c_uint, flags: c_int, timeout: *mut timespec) -> c_int;
    }
}

export_function!(signals::raise(number: c_int) -> c_int, is_deliverable(number));
export_function!(
    signals::pthread_sigmask(operation: c_int, set: *const sigset_t, output: *mut sigset_t) -> c_int,
    get_process_index() != 0
);
export_function!(
    signals::sigprocmask(operation: c_int, set: *const sigset_t, output: *mut sigset_t) -> c_int,
    get_process_index() != 0
);
export_function!(signals::signal(number: c_int, handler: usize) -> usize, is_deliverable(number));
export_function!(
    signals::sigaction(number: c_int, action: *const libc::sigaction, output: *mut libc::sigaction) -> c_int,
    is_deliverable(number)
);

#[unsafe(export_name = "relaysim_atexit")]
extern "C" fn atexit(handler: extern "C" fn()) -> c_int {
    relaysim_core::process::add_exit_handler(handler);
    0
}

/// Serves the calls that crates make through `libc::syscall`, because an old glibc lacks their functions.
#[unsafe(export_name = "relaysim_syscall")]
unsafe extern "C" fn dispatch_system_call(
    number: c_long,
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
    sixth: usize,
) -> c_long {
    unsafe extern "C" {
        fn syscall(number: c_long, ...) -> c_long;
    }

    // SAFETY: each function has the contract of its system call.
    c_long::from(unsafe {
        match number {
            libc::SYS_accept4 => accept4(first as _, second as _, third as _, fourth as _),
            libc::SYS_epoll_create1 => epoll_create1(first as _),
            libc::SYS_eventfd2 => eventfd(first as _, second as _),
            libc::SYS_pipe2 => pipe2(first as _, second as _),
            libc::SYS_recvmmsg => recvmmsg(first as _, second as _, third as _, fourth as _, fifth as _),
            libc::SYS_sendmmsg => sendmmsg(first as _, second as _, third as _, fourth as _),
            libc::SYS_timerfd_create => timerfd_create(first as _, second as _),
            libc::SYS_timerfd_gettime => timerfd_gettime(first as _, second as _),
            libc::SYS_timerfd_settime => timerfd_settime(first as _, second as _, third as _, fourth as _),
            _ => return syscall(number, first, second, third, fourth, fifth, sixth),
        }
    })
}
