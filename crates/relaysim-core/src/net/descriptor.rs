//! Conversions between socket handles and file descriptors.

use super::tcp::{TcpSocket, with_live_owner};
use super::udp::UdpSocket;
use crate::network::{DescriptorSettings, Device, Errno, FIRST_DESCRIPTOR, SocketKey, TcpReadiness};
use crate::world::{with_idle_world, with_world};
use std::fmt::Debug;
use std::os::fd::RawFd;
use std::task::Waker;

/// A reference to a socket of either protocol.
#[derive(Debug)]
pub enum Socket {
    /// A datagram socket.
    Udp(UdpSocket),
    /// A stream socket.
    Tcp(TcpSocket),
}

impl Socket {
    /// Returns a new reference to the socket that `descriptor` names, if it names one.
    pub fn find(descriptor: RawFd) -> Option<Self> {
        Self::create_reference(descriptor, 1)
    }

    /// Takes over the reference that an owned `descriptor` holds. Dropping the result closes `descriptor`.
    pub fn from_descriptor(descriptor: RawFd) -> Option<Self> {
        Self::create_reference(descriptor, 0)
    }

    fn create_reference(descriptor: RawFd, added_count: u32) -> Option<Self> {
        if descriptor < FIRST_DESCRIPTOR {
            return None;
        }
        let (key, owner) = with_idle_world(|world| world.network.descriptors.add_references(descriptor, added_count))??;
        Some(match key {
            SocketKey::Udp(id) => Self::Udp(UdpSocket { id, owner }),
            SocketKey::Tcp(id) => Self::Tcp(TcpSocket { id, owner }),
        })
    }

    /// Converts this reference to an owned descriptor.
    pub fn into_descriptor(self) -> RawFd {
        std::mem::ManuallyDrop::new(self).get_descriptor()
    }

    /// As [`Self::into_descriptor`], for `dup`. The result is a new number, which counts towards the limit.
    pub fn into_duplicate(self) -> std::io::Result<RawFd> {
        let descriptor = self.get_descriptor();
        let duplicate = with_world(|world| world.network.duplicate_descriptor(&world.executor, descriptor))?;
        std::mem::forget(self);
        Ok(duplicate)
    }

    /// Sets `SO_BINDTODEVICE`. An empty `name` clears it.
    pub fn bind_device(&self, name: &[u8]) -> std::io::Result<()> {
        let name = name.split(|&byte| byte == 0).next().unwrap_or_default();
        let device = match name {
            b"" => None,
            b"lo" => Some(Device::Loopback),
            b"eth0" => Some(Device::Ethernet),
            _ => return Err(Errno::NoDevice.into()),
        };
        self.with_settings(|settings| settings.device = device.map(|_| name.to_vec()));
        let (key, owner) = self.get_identity();
        with_live_owner(owner, |world| match key {
            SocketKey::Udp(id) => world.network.bind_udp_device(id, device),
            SocketKey::Tcp(id) => world.network.bind_tcp_device(id, device),
        })?;
        Ok(())
    }

    /// Returns what `poll` would report. Unlike tokio, it reports an error only while that is pending.
    pub fn get_readiness(&self) -> TcpReadiness {
        let (key, owner) = self.get_identity();
        with_live_owner(owner, |world| world.network.get_socket_readiness(key)).unwrap_or_default()
    }

    /// Wakes `waker` at the next event for a writer, or else for a reader, even if the socket is already ready.
    pub fn watch_readiness(&self, is_writer: bool, waker: &Waker) {
        let (key, owner) = self.get_identity();
        _ = with_live_owner(owner, |world| {
            world.network.get_socket_waiters(key, is_writer).register(&mut world.executor, waker)
        });
    }

    /// Makes every reader that waits repeat its attempt.
    pub fn wake_readers(&self) {
        let (key, owner) = self.get_identity();
        _ = with_live_owner(owner, |world| world.network.get_socket_waiters(key, false).wake_all(&mut world.executor));
    }

    fn get_identity(&self) -> (SocketKey, crate::executor::IncarnationId) {
        match self {
            Self::Udp(socket) => (SocketKey::Udp(socket.id), socket.owner),
            Self::Tcp(socket) => (SocketKey::Tcp(socket.id), socket.owner),
        }
    }

    fn get_descriptor(&self) -> RawFd {
        match self {
            Self::Udp(socket) => socket.get_descriptor(),
            Self::Tcp(socket) => socket.get_descriptor(),
        }
    }

    /// Calls `access`, which must not use sockets, with the settings that all references share.
    pub fn with_settings<T>(&self, access: impl FnOnce(&mut DescriptorSettings) -> T) -> T {
        let descriptor = self.get_descriptor();
        with_world(|world| access(world.network.descriptors.get_settings_mut(descriptor)))
    }
}

impl UdpSocket {
    /// Returns a descriptor that is valid at least as long as this value.
    pub fn get_descriptor(&self) -> RawFd {
        with_world(|world| world.network.descriptors.get_or_create(SocketKey::Udp(self.id), self.owner))
    }
}

impl TcpSocket {
    /// Returns a descriptor that is valid at least as long as this value.
    pub fn get_descriptor(&self) -> RawFd {
        with_world(|world| world.network.descriptors.get_or_create(SocketKey::Tcp(self.id), self.owner))
    }
}
