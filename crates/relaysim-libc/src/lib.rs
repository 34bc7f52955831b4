//! The socket and descriptor functions of libc, over simulated sockets.
//!
//! Three kinds of callers reach them, each through a substitution at compile time:
//!
//! - socket2, quinn-udp and its forks are compiled with this crate as their `libc`, which it re-exports.
//! - Every other user of the `libc` crate calls `exports`, because of `libc_suffix.rs`.
//! - The facade of `std` calls `std_backend`.
//!
//! No C symbol is replaced, so the same functions still end the run when C code calls them.
#![cfg(target_os = "linux")]
#![allow(clippy::missing_safety_doc, reason = "each function has the contract of its namesake in libc")]
#![allow(non_upper_case_globals, reason = "libc names the numbers of system calls")]

mod address;
mod control;
mod descriptor;
mod errors;
mod exports;
mod local;
mod lookup;
mod management;
mod memory;
mod option_names;
mod options;
mod poll;
mod signals;
mod socket;
mod statistics;
mod std_backend;
mod transfer;

// An item that this crate defines takes precedence over a glob import of the same name.
pub use errors::require_virtual_std;
pub use libc::*;
pub use local::inotify::manage_inotify;
pub use local::timer::{timerfd_create, timerfd_gettime, timerfd_settime};
pub use lookup::getaddrinfo;
pub use management::manage_descriptor;
pub use options::{getsockopt, setsockopt};
pub use poll::{
    epoll_create, epoll_create1, epoll_ctl, epoll_wait, eventfd, poll, wake_epoll_waiters, watch_descriptor,
};
pub use signals::{manage_signals, raise_signal, wait_for_signal_handler};
pub use socket::{accept, accept4, bind, connect, getpeername, getsockname, listen, shutdown};
pub use socket::{pipe, pipe2, socket, socketpair};
pub use std_backend::{PreemptionPause, install_preemption_points, install_std_backend};
pub use transfer::{recv, recvfrom, recvmmsg, recvmsg, send, sendmmsg, sendmsg, sendto};
