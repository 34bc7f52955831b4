//! Sockets and name lookup on the simulated network.

/// Defines `async_io` on a socket type that has a `ready` method. The method `$record_read` sees the result of a read.
#[cfg(feature = "net")]
macro_rules! define_async_io {
    ($($record_read:ident)?) => {
        /// As in tokio, the readiness for an error lasts until an operation with that interest would block.
        fn run_io<R>(&self, interest: Interest, operation: impl FnOnce() -> io::Result<R>) -> io::Result<R> {
            let result = operation();
            $(let result = if interest.is_readable() { self.$record_read(result) } else { result };)?
            result.inspect_err(|error| {
                if interest.is_error() && error.kind() == io::ErrorKind::WouldBlock {
                    self.socket.clear_error_readiness();
                }
            })
        }

        /// Calls `operation` each time the socket is ready for `interest`, until it does not return `WouldBlock`.
        pub async fn async_io<R>(
            &self,
            interest: Interest,
            mut operation: impl FnMut() -> io::Result<R>,
        ) -> io::Result<R> {
            loop {
                let readiness = self.ready(interest).await?;
                match self.run_io(interest, &mut operation) {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                    result => return result,
                }
                // The socket can still be ready, as after a peek. tokio clears every readiness but that of a close.
                if !readiness.is_read_closed() && !readiness.is_write_closed() {
                    crate::net::descriptor::wait_for_event(self, interest).await;
                }
            }
        }
    };
}

#[cfg_attr(not(feature = "net"), allow(dead_code))]
mod address;
#[cfg(feature = "net")]
mod descriptor;
#[cfg(feature = "net")]
mod registration;
#[cfg(feature = "net")]
pub mod tcp;
#[cfg(feature = "net")]
mod udp;

pub use address::ToSocketAddrs;
#[cfg(feature = "net")]
pub use {
    address::lookup_host,
    real::net::{UnixDatagram, UnixListener, UnixSocket, UnixStream, unix},
    tcp::{TcpListener, TcpSocket, TcpStream},
    udp::UdpSocket,
};
