//! The `std` that quinn-udp 0.5 is compiled against.
//!
//! That series binds a `std::net::UdpSocket` only to detect segmentation offload, and takes an error for its absence.

pub use std::*;

pub mod net {
    pub use std::net::*;

    pub enum UdpSocket {}

    impl UdpSocket {
        pub fn bind<A>(_address: A) -> std::io::Result<std::net::UdpSocket> {
            Err(std::io::ErrorKind::Unsupported.into())
        }
    }
}
