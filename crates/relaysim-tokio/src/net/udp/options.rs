//! Socket options, with Linux's defaults and ranges. They can be read back, and do not affect delivery.

use super::UdpSocket;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8};

/// Defines the storage, getter and setter of each option. `$convert` validates the setter's argument.
macro_rules! define_options {
    ($($label:literal: $getter:ident, $setter:ident($value:ty), $storage:ident = $default:expr, $convert:expr;)*) => {
        pub(super) struct SocketOptions {
            $($getter: $storage,)*
        }

        impl Default for SocketOptions {
            fn default() -> Self {
                Self { $($getter: $storage::new($default),)* }
            }
        }

        impl UdpSocket {$(
            #[doc = concat!("Returns `", $label, "`.")]
            pub fn $getter(&self) -> io::Result<$value> {
                Ok(self.options.$getter.load(Relaxed).into())
            }

            #[doc = concat!("Sets `", $label, "`.")]
            pub fn $setter(&self, value: $value) -> io::Result<()> {
                $convert(value).map(|stored| self.options.$getter.store(stored, Relaxed))
            }
        )*}
    };
}

define_options! {
    "SO_BROADCAST": broadcast, set_broadcast(bool), AtomicBool = false, Ok;
    "IP_MULTICAST_LOOP": multicast_loop_v4, set_multicast_loop_v4(bool), AtomicBool = true, Ok;
    "IPV6_MULTICAST_LOOP": multicast_loop_v6, set_multicast_loop_v6(bool), AtomicBool = true, Ok;
    "IP_MULTICAST_TTL": multicast_ttl_v4, set_multicast_ttl_v4(u32), AtomicU8 = 1, |ttl| convert_to_byte(ttl, 0, 1);
    "IP_TTL": ttl, set_ttl(u32), AtomicU8 = 64, |ttl| convert_to_byte(ttl, 1, 64);
    "IP_TOS": tos_v4, set_tos_v4(u32), AtomicU8 = 0, |tos| Ok(tos as u8);
    "IPV6_TCLASS": tclass_v6, set_tclass_v6(u32), AtomicU8 = 0, |class| convert_to_byte(class, 0, 0);
}

/// Accepts `minimum..=255`. The kernel reads `value` as signed, and -1 selects `default`.
fn convert_to_byte(value: u32, minimum: u8, default: u8) -> io::Result<u8> {
    match u8::try_from(value) {
        Ok(byte) if byte >= minimum => Ok(byte),
        _ if value.cast_signed() == -1 => Ok(default),
        _ => Err(io::Error::from_raw_os_error(libc::EINVAL)),
    }
}

impl UdpSocket {
    /// The earlier name of [`Self::tos_v4`].
    pub fn tos(&self) -> io::Result<u32> {
        self.tos_v4()
    }

    /// The earlier name of [`Self::set_tos_v4`].
    pub fn set_tos(&self, value: u32) -> io::Result<()> {
        self.set_tos_v4(value)
    }

    /// Returns `SO_BINDTODEVICE`, which is never set.
    pub fn device(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(None)
    }

    define_unsupported! { "net::UdpSocket":
        fn bind_device(&self, interface: Option<&[u8]>) -> io::Result<()>;
        fn join_multicast_v4(&self, group: Ipv4Addr, interface: Ipv4Addr) -> io::Result<()>;
        fn join_multicast_v6(&self, group: &Ipv6Addr, interface: u32) -> io::Result<()>;
        fn leave_multicast_v4(&self, group: Ipv4Addr, interface: Ipv4Addr) -> io::Result<()>;
        fn leave_multicast_v6(&self, group: &Ipv6Addr, interface: u32) -> io::Result<()>;
    }
}
