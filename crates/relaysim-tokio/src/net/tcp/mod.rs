//! TCP sockets, and the halves of a stream.

/// Defines the getter and the setter of each option, on a type with a `socket` field.
macro_rules! define_tcp_options {
    (@convert bool) => { |value| value != 0 };
    (@convert u32) => { std::convert::identity };
    ($($label:literal: $getter:ident, $setter:ident($value:tt) = $option:ident;)*) => {$(
        #[doc = concat!("Returns `", $label, "`.")]
        pub fn $getter(&self) -> std::io::Result<$value> {
            self.socket.get_option(relaysim_core::net::TcpOption::$option).map(define_tcp_options!(@convert $value))
        }

        #[doc = concat!("Sets `", $label, "`.")]
        pub fn $setter(&self, value: $value) -> std::io::Result<()> {
            self.socket.set_option(relaysim_core::net::TcpOption::$option, value.into())
        }
    )*};
}

/// Defines the methods that [`TcpSocket`] and [`TcpStream`] share.
macro_rules! define_connection_options {
    () => {
        define_tcp_options! { "TCP_NODELAY": nodelay, set_nodelay(bool) = NoDelay; }

        /// Returns `SO_LINGER`.
        pub fn linger(&self) -> std::io::Result<Option<std::time::Duration>> {
            self.socket.linger()
        }

        /// Sets `SO_LINGER`. With a non-zero `duration`, dropping the socket blocks its thread, as on Linux.
        pub fn set_linger(&self, duration: Option<std::time::Duration>) -> std::io::Result<()> {
            self.socket.set_linger(duration)
        }

        /// Makes a close discard the send buffer and reset the connection.
        pub fn set_zero_linger(&self) -> std::io::Result<()> {
            self.set_linger(Some(std::time::Duration::ZERO))
        }
    };
}

/// Implements what a socket has in every state.
macro_rules! implement_socket_queries {
    ($($socket:ty),*) => {$(
        impl $socket {
            /// Returns the bound address.
            pub fn local_addr(&self) -> std::io::Result<std::net::SocketAddr> {
                self.socket.local_addr()
            }

            /// Returns and clears `SO_ERROR`.
            pub fn take_error(&self) -> std::io::Result<Option<std::io::Error>> {
                self.socket.take_error()
            }
        }
    )*};
}

mod halves;
mod listener;
mod socket;
mod stream;

pub use halves::{OwnedReadHalf, OwnedWriteHalf, ReadHalf, ReuniteError, WriteHalf};
pub use {listener::TcpListener, socket::TcpSocket, stream::TcpStream};

implement_socket_queries!(TcpListener, TcpSocket, TcpStream);
