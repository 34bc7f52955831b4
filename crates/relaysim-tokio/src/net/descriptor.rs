//! Conversions between simulated sockets, their descriptors and the `std::net` types that carry a descriptor.
#![allow(unsafe_code)]

use real::io::Interest;
use relaysim_core::net::Socket;
use relaysim_model::{Failure, FailureKind};
use std::future::poll_fn;
use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, IntoRawFd, RawFd};
use std::task::Poll;
use std::{io, net};

use super::registration::Registered;
use super::{TcpListener, TcpSocket, TcpStream, UdpSocket};

/// Takes the core socket of `$protocol` that `$descriptor` names, for a value of the type `$name`.
macro_rules! take_socket {
    ($descriptor:expr, $protocol:ident, $name:ident) => {{
        let descriptor = $descriptor;
        match Socket::from_descriptor(descriptor) {
            Some(Socket::$protocol(socket)) => socket,
            _ => reject_descriptor(descriptor, stringify!($name)),
        }
    }};
}

macro_rules! define_descriptor_access {
    ($($name:ident),*) => {$(
        impl AsRawFd for $name {
            fn as_raw_fd(&self) -> RawFd {
                self.socket.get_descriptor()
            }
        }

        impl AsFd for $name {
            fn as_fd(&self) -> BorrowedFd<'_> {
                // SAFETY: the descriptor is valid as long as `self`.
                unsafe { BorrowedFd::borrow_raw(self.as_raw_fd()) }
            }
        }
    )*};
}

define_descriptor_access!(UdpSocket, TcpListener, TcpStream, TcpSocket);

macro_rules! define_std_conversions {
    ($($name:ident: $protocol:ident $(.$initialize:ident())?),*) => {$(
        impl $name {
            /// Takes over a socket that `socket2` or [`Self::into_std`] created.
            #[track_caller]
            pub fn from_std(socket: net::$name) -> io::Result<Self> {
                let socket = take_socket!(socket.into_raw_fd(), $protocol, $name);
                let socket = Self { socket: Registered::new(socket)?$(.$initialize())? };
                reject_blocking_socket(&socket);
                Ok(socket)
            }

            /// Converts to a value that can be configured, cloned and converted back. I/O on it ends the run.
            pub fn into_std(self) -> io::Result<net::$name> {
                // SAFETY: the descriptor owns its reference to the socket.
                Ok(unsafe { net::$name::from_raw_fd(ManuallyDrop::new(self).as_raw_fd()) })
            }
        }

        impl TryFrom<net::$name> for $name {
            type Error = io::Error;

            #[track_caller]
            fn try_from(socket: net::$name) -> io::Result<Self> {
                Self::from_std(socket)
            }
        }
    )*};
}

define_std_conversions!(UdpSocket: Udp.clear_readiness(), TcpListener: Tcp, TcpStream: Tcp);

macro_rules! define_device_access {
    ($($name:ident),*) => {$(
        impl $name {
            /// Returns `SO_BINDTODEVICE`.
            pub fn device(&self) -> io::Result<Option<Vec<u8>>> {
                Ok(get_socket(self).with_settings(|settings| settings.device.clone()))
            }

            /// Sets `SO_BINDTODEVICE` to `lo` or `eth0`.
            pub fn bind_device(&self, interface: Option<&[u8]>) -> io::Result<()> {
                get_socket(self).bind_device(interface.unwrap_or_default())
            }
        }
    )*};
}

define_device_access!(UdpSocket, TcpSocket);

/// Panics as a debug build of tokio does.
#[track_caller]
fn reject_blocking_socket(socket: &impl AsRawFd) {
    assert!(
        cfg!(any(not(tokio_since_1_44), tokio_allow_from_blocking_fd))
            || !get_socket(socket).with_settings(|settings| settings.is_blocking),
        "from_std was called with a blocking socket; call set_nonblocking(true) first"
    );
}

fn get_socket(socket: &impl AsRawFd) -> Socket {
    Socket::find(socket.as_raw_fd()).expect("the descriptor of a socket was closed while the socket owned it")
}

/// Waits for the next event of `socket` for `interest`, or for another wake of the task.
pub(super) async fn wait_for_event(socket: &impl AsRawFd, interest: Interest) {
    let mut is_watching = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut is_watching, true) {
            return Poll::Ready(());
        }
        // An error or a close wakes both directions.
        for is_writer in [interest.is_writable(), interest.is_writable() && !interest.is_readable()] {
            get_socket(socket).watch_readiness(is_writer, cx.waker());
        }
        Poll::Pending
    })
    .await;
}

impl TcpSocket {
    /// Takes over an unconnected socket that `socket2` created.
    #[track_caller]
    pub fn from_std_stream(socket: net::TcpStream) -> Self {
        // SAFETY: `socket` gives up the descriptor.
        unsafe { Self::from_raw_fd(socket.into_raw_fd()) }
    }
}

impl FromRawFd for TcpSocket {
    #[track_caller]
    unsafe fn from_raw_fd(descriptor: RawFd) -> Self {
        Self { socket: take_socket!(descriptor, Tcp, TcpSocket) }
    }
}

impl IntoRawFd for TcpSocket {
    fn into_raw_fd(self) -> RawFd {
        ManuallyDrop::new(self).as_raw_fd()
    }
}

#[track_caller]
fn reject_descriptor(descriptor: RawFd, type_name: &str) -> ! {
    relaysim_core::fail_run(
        Failure::new(FailureKind::RealSocket, format!("file descriptor {descriptor} is not a simulated {type_name}"))
            .with_help("create the socket with tokio::net or socket2, inside a host or client")
            .with_location(std::panic::Location::caller()),
    )
}
