// A simulation build appends this text to the root of the `libc` crate. Its imports take precedence over the root's glob
// imports, so Rust callers reach `src/exports.rs`, and C callers still reach the guard.

pub use crate::relaysim::{
    accept, accept4, atexit, bind, connect, epoll_create, epoll_create1, epoll_ctl, epoll_wait, eventfd, getaddrinfo, listen,
    pipe, pipe2, poll, pthread_sigmask, raise, recv, recvfrom, recvmmsg, recvmsg, send, sendmmsg, sendmsg, sendto,
    sigaction, signal, sigprocmask, socket, socketpair, syscall, timerfd_create, timerfd_gettime, timerfd_settime,
};

mod relaysim {
    use crate::{
        addrinfo, c_char, c_int, c_long, c_uint, c_void, epoll_event, itimerspec, mmsghdr, msghdr, nfds_t, pollfd,
        sigset_t, sockaddr, socklen_t, timespec,
    };

    unsafe extern "C" {
        #[link_name = "relaysim_socket"]
        pub fn socket(domain: c_int, socket_type: c_int, protocol: c_int) -> c_int;
        #[link_name = "relaysim_socketpair"]
        pub fn socketpair(domain: c_int, socket_type: c_int, protocol: c_int, output: *mut c_int) -> c_int;
        #[link_name = "relaysim_pipe"]
        pub fn pipe(output: *mut c_int) -> c_int;
        #[link_name = "relaysim_pipe2"]
        pub fn pipe2(output: *mut c_int, flags: c_int) -> c_int;
        #[link_name = "relaysim_eventfd"]
        pub fn eventfd(count: c_uint, flags: c_int) -> c_int;
        #[link_name = "relaysim_epoll_create"]
        pub fn epoll_create(size: c_int) -> c_int;
        #[link_name = "relaysim_epoll_create1"]
        pub fn epoll_create1(flags: c_int) -> c_int;
        #[link_name = "relaysim_timerfd_create"]
        pub fn timerfd_create(clock: c_int, flags: c_int) -> c_int;
        #[link_name = "relaysim_timerfd_settime"]
        pub fn timerfd_settime(timer: c_int, flags: c_int, setting: *const itimerspec, output: *mut itimerspec) -> c_int;
        #[link_name = "relaysim_timerfd_gettime"]
        pub fn timerfd_gettime(timer: c_int, output: *mut itimerspec) -> c_int;
        #[link_name = "relaysim_syscall"]
        pub fn syscall(number: c_long, ...) -> c_long;
        #[link_name = "relaysim_poll"]
        pub fn poll(entries: *mut pollfd, count: nfds_t, timeout_ms: c_int) -> c_int;
        #[link_name = "relaysim_epoll_ctl"]
        pub fn epoll_ctl(descriptor: c_int, operation: c_int, target: c_int, event: *mut epoll_event) -> c_int;
        #[link_name = "relaysim_epoll_wait"]
        pub fn epoll_wait(descriptor: c_int, events: *mut epoll_event, capacity: c_int, timeout_ms: c_int) -> c_int;
        #[link_name = "relaysim_bind"]
        pub fn bind(descriptor: c_int, address: *const sockaddr, length: socklen_t) -> c_int;
        #[link_name = "relaysim_connect"]
        pub fn connect(descriptor: c_int, address: *const sockaddr, length: socklen_t) -> c_int;
        #[link_name = "relaysim_listen"]
        pub fn listen(descriptor: c_int, backlog: c_int) -> c_int;
        #[link_name = "relaysim_accept"]
        pub fn accept(descriptor: c_int, address: *mut sockaddr, length: *mut socklen_t) -> c_int;
        #[link_name = "relaysim_accept4"]
        pub fn accept4(descriptor: c_int, address: *mut sockaddr, length: *mut socklen_t, flags: c_int) -> c_int;
        #[link_name = "relaysim_send"]
        pub fn send(descriptor: c_int, payload: *const c_void, length: usize, flags: c_int) -> isize;
        #[link_name = "relaysim_sendto"]
        pub fn sendto(
            descriptor: c_int,
            payload: *const c_void,
            length: usize,
            flags: c_int,
            peer: *const sockaddr,
            size: u32,
        ) -> isize;
        #[link_name = "relaysim_sendmsg"]
        pub fn sendmsg(descriptor: c_int, header: *const msghdr, flags: c_int) -> isize;
        #[link_name = "relaysim_sendmmsg"]
        pub fn sendmmsg(descriptor: c_int, headers: *mut mmsghdr, count: c_uint, flags: c_int) -> c_int;
        #[link_name = "relaysim_recv"]
        pub fn recv(descriptor: c_int, output: *mut c_void, length: usize, flags: c_int) -> isize;
        #[link_name = "relaysim_recvfrom"]
        pub fn recvfrom(
            descriptor: c_int,
            output: *mut c_void,
            length: usize,
            flags: c_int,
            peer: *mut sockaddr,
            size: *mut u32,
        ) -> isize;
        #[link_name = "relaysim_recvmsg"]
        pub fn recvmsg(descriptor: c_int, header: *mut msghdr, flags: c_int) -> isize;
        #[link_name = "relaysim_recvmmsg"]
        pub fn recvmmsg(
            descriptor: c_int,
            headers: *mut mmsghdr,
            count: c_uint,
            flags: c_int,
            timeout: *mut timespec,
        ) -> c_int;
        #[link_name = "relaysim_signal"]
        pub fn signal(number: c_int, handler: usize) -> usize;
        #[link_name = "relaysim_sigaction"]
        pub fn sigaction(number: c_int, action: *const crate::sigaction, output: *mut crate::sigaction) -> c_int;
        #[link_name = "relaysim_atexit"]
        pub fn atexit(handler: extern "C" fn()) -> c_int;
        #[link_name = "relaysim_raise"]
        pub fn raise(number: c_int) -> c_int;
        #[link_name = "relaysim_pthread_sigmask"]
        pub fn pthread_sigmask(operation: c_int, set: *const sigset_t, output: *mut sigset_t) -> c_int;
        #[link_name = "relaysim_sigprocmask"]
        pub fn sigprocmask(operation: c_int, set: *const sigset_t, output: *mut sigset_t) -> c_int;
        #[link_name = "relaysim_getaddrinfo"]
        pub fn getaddrinfo(
            name: *const c_char,
            port: *const c_char,
            hints: *const addrinfo,
            output: *mut *mut addrinfo,
        ) -> c_int;
    }
}

// A loop on one of these may wait for a preempted thread, so each failure is a spin hint.
macro_rules! define_non_blocking_locks {
    ($($name:ident($lock_type:ident);)*) => {$(
        #[inline]
        pub unsafe extern "C" fn $name(lock: *mut $lock_type) -> c_int {
            unsafe extern "C" {
                fn $name(lock: *mut $lock_type) -> c_int;
            }
            let result = unsafe { $name(lock) };
            if result != 0 {
                ::core::hint::spin_loop();
            }
            result
        }
    )*};
}

define_non_blocking_locks! {
    pthread_mutex_trylock(pthread_mutex_t);
    pthread_rwlock_tryrdlock(pthread_rwlock_t);
    pthread_rwlock_trywrlock(pthread_rwlock_t);
    pthread_spin_trylock(pthread_spinlock_t);
    sem_trywait(sem_t);
}
