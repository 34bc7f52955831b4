//! Conversions between socket handles and file descriptors.

use super::tcp::{TcpSocket, with_live_owner};
use super::udp::UdpSocket;
use crate::executor::IncarnationId;
use crate::network::{
    DescriptionId, DescriptorSettings, Device, Errno, FIRST_DESCRIPTOR, OwnedDescriptor, ReferenceKind, SocketKey,
    TcpReadiness,
};
use crate::outcome::fail_run;
use crate::task::can_block;
use crate::timed_wait::wait_for_next_tick;
use crate::world::{with_idle_world, with_world};
use relaysim_model::{Failure, FailureKind};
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
    #[inline]
    pub fn find(descriptor: RawFd) -> Option<Self> {
        Self::create_reference(descriptor, ReferenceKind::Temporary)
    }

    /// As [`Self::find`], and later calls succeed while the socket has any descriptor. An epoll registration lasts that long.
    pub fn find_registered(descriptor: RawFd) -> Option<Self> {
        Self::create_reference(descriptor, ReferenceKind::Registered)
    }

    /// Takes over the reference that an owned `descriptor` holds. Dropping the result closes `descriptor`.
    pub fn from_descriptor(descriptor: RawFd) -> Option<Self> {
        Self::create_reference(descriptor, ReferenceKind::Owned)
    }

    #[inline]
    fn create_reference(descriptor: RawFd, kind: ReferenceKind) -> Option<Self> {
        if descriptor < FIRST_DESCRIPTOR {
            return None;
        }
        let (key, owner, owned) =
            with_idle_world(|world| world.network.create_reference(&mut world.executor, descriptor, kind))??;
        Some(match key {
            SocketKey::Udp(id) => Self::Udp(UdpSocket { id, owner, descriptor: owned }),
            SocketKey::Tcp(id) => Self::Tcp(TcpSocket { id, owner, descriptor: owned }),
        })
    }

    /// Converts this reference to an owned descriptor.
    pub fn into_descriptor(self) -> RawFd {
        match &*std::mem::ManuallyDrop::new(self) {
            Self::Udp(socket) => socket.get_descriptor(),
            Self::Tcp(socket) => socket.get_descriptor(),
        }
    }

    /// As [`Self::into_descriptor`], for `dup`. The result is a new number, which counts towards the limit.
    pub fn into_duplicate(self) -> std::io::Result<RawFd> {
        let id = self.get_description_id();
        let duplicate = with_world(|world| {
            world.network.descriptors.duplicate_descriptor(&mut world.network.hosts, &world.executor, id)
        })?;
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
        if let (SocketKey::Tcp(id), Some(device)) = (key, device)
            && with_live_owner(owner, |world| world.network.is_peer_on_other_device(id, device))?
        {
            let message = "SO_BINDTODEVICE moved a TCP connection to a device that does not reach its peer";
            fail_run(Failure::new(FailureKind::Unsupported, message).with_help("bind the device before `connect`"));
        }
        with_live_owner(owner, |world| match key {
            SocketKey::Udp(id) => world.network.udp.bind_device(&mut world.network.hosts, id, device),
            SocketKey::Tcp(id) => world.network.tcp.bind_device(&mut world.network.hosts, id, device),
        })?;
        Ok(())
    }

    /// Returns what `poll` would report. Unlike tokio, it reports an error only while that is pending.
    pub fn get_readiness(&self) -> TcpReadiness {
        let (key, owner) = self.get_identity();
        with_live_owner(owner, |world| world.network.get_socket_readiness(key)).unwrap_or_default()
    }

    /// Waits for the loopback packets that the caller has just sent to this socket, which Linux would have delivered.
    ///
    /// Returns whether there was one. Async code never waits, because that would block its runtime.
    pub fn wait_for_own_packets(&self) -> bool {
        let (key, owner) = self.get_identity();
        can_block()
            && with_live_owner(owner, |world| world.network.awaits_current_poll(&world.timeline, key)) == Ok(true)
            && wait_for_next_tick()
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

    #[inline]
    fn get_identity(&self) -> (SocketKey, IncarnationId) {
        match self {
            Self::Udp(socket) => (SocketKey::Udp(socket.id), socket.owner),
            Self::Tcp(socket) => (SocketKey::Tcp(socket.id), socket.owner),
        }
    }

    #[inline]
    pub(super) fn get_description_id(&self) -> DescriptionId {
        let (key, owner) = self.get_identity();
        let (Self::Udp(UdpSocket { descriptor, .. }) | Self::Tcp(TcpSocket { descriptor, .. })) = *self;
        with_world(|world| {
            world.network.descriptors.get_description_id(
                &mut world.network.hosts,
                &world.executor,
                key,
                owner,
                descriptor,
            )
        })
    }

    /// Calls `access`, which must not use sockets, with the settings that all references share.
    #[inline]
    pub fn with_settings<T>(&self, access: impl FnOnce(&mut DescriptorSettings) -> T) -> T {
        let id = self.get_description_id();
        with_world(|world| access(world.network.descriptors.get_descriptor_settings(id)))
    }
}

impl UdpSocket {
    /// Returns a descriptor that is valid at least as long as this value.
    pub fn get_descriptor(&self) -> RawFd {
        get_or_create_descriptor(self.descriptor, SocketKey::Udp(self.id), self.owner)
    }
}

impl TcpSocket {
    /// Returns a descriptor that is valid at least as long as this value.
    pub fn get_descriptor(&self) -> RawFd {
        get_or_create_descriptor(self.descriptor, SocketKey::Tcp(self.id), self.owner)
    }
}

/// A socket value of either protocol.
pub trait SocketHandle {
    /// Returns the argument of [`Socket::from_descriptor`], or 0 if that has not created this value.
    fn get_adopted_descriptor(&self) -> RawFd;
}

impl SocketHandle for UdpSocket {
    #[inline(always)]
    fn get_adopted_descriptor(&self) -> RawFd {
        self.descriptor.get_number().unwrap_or(0)
    }
}

impl SocketHandle for TcpSocket {
    #[inline(always)]
    fn get_adopted_descriptor(&self) -> RawFd {
        self.descriptor.get_number().unwrap_or(0)
    }
}

/// Returns a number in `LOCAL_DESCRIPTORS` that the current host has not used. It does not depend on other hosts.
pub fn allocate_local_descriptor() -> RawFd {
    with_world(|world| {
        world.network.descriptors.allocate_local_descriptor(&mut world.network.hosts, world.executor.get_current_host())
    })
}

fn get_or_create_descriptor(owned: OwnedDescriptor, key: SocketKey, owner: IncarnationId) -> RawFd {
    owned.get_number().unwrap_or_else(|| {
        with_world(|world| {
            let id = world.network.descriptors.get_description_id(
                &mut world.network.hosts,
                &world.executor,
                key,
                owner,
                owned,
            );
            world.network.descriptors.get_original_number(id)
        })
    })
}
