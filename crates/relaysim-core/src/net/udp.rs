//! The handle of a UDP socket: its addresses and options.

use crate::executor::IncarnationId;
use crate::network::{Errno, MulticastInterface, OwnedDescriptor, SocketId, SocketKey, SocketOption};
use crate::outcome::reject_usage;
use crate::ownership::with_owner;
use crate::world::{World, update_world, with_world};
use std::fmt::Debug;
use std::hint::cold_path;
use std::io;
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::panic::Location;

/// A non-blocking UDP socket of the incarnation that created it. Errors are Linux's.
///
/// [Example](../../relaysim/runtime/index.html#datagrams-timers-and-randomness).
#[derive(Debug)]
pub struct UdpSocket {
    pub(super) id: SocketId,
    pub(super) owner: IncarnationId,
    pub(super) descriptor: OwnedDescriptor,
}

impl UdpSocket {
    /// Creates an unbound socket on the current host. Connecting or sending binds it to an ephemeral port.
    #[track_caller]
    pub fn new(is_ipv6: bool) -> io::Result<Self> {
        let owner = with_world(|world| world.executor.get_current_incarnation());
        if owner == IncarnationId::NONE {
            reject_usage(Location::caller(), "the set-up function bound a socket; bind it inside a host or client");
        }
        let id =
            with_world(|world| world.network.udp.create_socket(&mut world.network.hosts, &world.executor, is_ipv6))?;
        Ok(Self { id, owner, descriptor: OwnedDescriptor::ORIGINAL })
    }

    /// Creates a socket and binds it.
    #[track_caller]
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Self::new(address.is_ipv6())?;
        socket.bind_to(address)?;
        Ok(socket)
    }

    /// Binds an unbound socket. Port 0 selects an ephemeral port.
    pub fn bind_to(&self, address: SocketAddr) -> io::Result<()> {
        Ok(self.with_open_socket(|world| {
            world.network.bind_udp_address(&mut world.timeline, &mut world.executor, self.id, address)
        })??)
    }

    /// Runs `operation`, unless this is `Drop` code of a dead process, whose sockets are already closed.
    #[inline(always)]
    pub(super) fn with_open_socket<T>(&self, operation: impl FnOnce(&mut World) -> T) -> Result<T, Errno> {
        with_owner(
            self.owner,
            "UDP socket",
            #[inline(always)]
            |world| {
                if world.network.udp.get_owner(self.id) == self.owner {
                    Ok(operation(world))
                } else {
                    cold_path();
                    Err(Errno::NotConnected)
                }
            },
        )
    }

    /// The bound address, or the source address that `connect` chose.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.with_open_socket(|world| world.network.udp.get_local_address(&world.network.addresses, self.id))?)
    }

    /// The address that was passed to `connect`.
    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        self.with_open_socket(|world| world.network.udp.get_peer_address(&world.network.addresses, self.id))?
    }

    /// Sets the default destination, and accepts datagrams only from it. A wildcard becomes the source address.
    pub fn connect(&self, peer: SocketAddr) -> io::Result<()> {
        self.with_open_socket(|world| {
            world.network.connect_udp_socket(&mut world.timeline, &mut world.executor, self.id, peer)
        })?
    }

    /// Returns and clears the pending error, as `SO_ERROR` does.
    pub fn take_error(&self) -> io::Result<Option<io::Error>> {
        Ok(self.with_open_socket(|world| world.network.udp.take_error(self.id))?.map(Into::into))
    }

    /// `connect` with `AF_UNSPEC`: forgets the peer, and the address and port unless `bind` named them.
    pub fn disconnect(&self) -> io::Result<()> {
        Ok(self.with_open_socket(|world| world.network.udp.disconnect_socket(&mut world.network.hosts, self.id))?)
    }

    /// `shutdown`. Later sends fail with `EPIPE`, even if this call fails. Receiving is not affected.
    pub fn shutdown(&self, direction: Shutdown) -> io::Result<()> {
        self.with_open_socket(|world| world.network.udp.shut_down_socket(self.id, direction))?
    }

    /// `getsockopt`.
    pub fn get_option(&self, option: SocketOption) -> io::Result<u32> {
        self.with_open_socket(|world| world.network.udp.get_supported_option(self.id, option))?
    }

    /// `SO_ATTACH_REUSEPORT_CBPF`.
    #[doc(hidden)]
    pub fn attach_reuse_program(&self, program: &[super::BpfInstruction]) -> io::Result<()> {
        Ok(self.with_open_socket(|world| {
            world.network.udp.attach_reuse_program(&mut world.network.hosts, self.id, program.to_vec())
        })??)
    }

    /// Starts to count the datagrams that do not fit the receive buffer.
    #[doc(hidden)]
    pub fn count_drops(&self) -> io::Result<()> {
        Ok(self.with_open_socket(|world| world.network.udp.count_drops(self.id))?)
    }

    /// Follows a receive, and returns that count at the arrival of its datagram.
    #[doc(hidden)]
    pub fn take_drop_count(&self) -> io::Result<u32> {
        Ok(self.with_open_socket(|world| world.network.udp.take_drop_count(self.id))?)
    }

    /// `IP_MTU`: the MTU towards the peer, as far as the host knows it.
    pub fn get_path_mtu(&self) -> io::Result<u16> {
        Ok(self.with_open_socket(|world| world.network.get_known_mtu(world.timeline.clock.now_ns(), self.id))??)
    }

    /// `setsockopt`.
    pub fn set_option(&self, option: SocketOption, value: u32) -> io::Result<()> {
        Ok(self.with_open_socket(|world| world.network.set_udp_option(self.id, option, value))??)
    }

    /// Whether a caller that can do without it gets `option`, which is `SegmentSize` or `ReceiveOffload`.
    pub fn probe_offload(&self, option: SocketOption) -> bool {
        let result =
            self.with_open_socket(|world| world.network.udp.probe_offload(&mut world.network.hosts, self.id, option));
        result == Ok(true)
    }

    /// `IP_ADD_MEMBERSHIP` or `IPV6_ADD_MEMBERSHIP`.
    pub fn join_multicast(&self, group: IpAddr, interface: MulticastInterface) -> io::Result<()> {
        self.set_membership(group, interface, true)
    }

    /// `IP_DROP_MEMBERSHIP` or `IPV6_DROP_MEMBERSHIP`.
    pub fn leave_multicast(&self, group: IpAddr, interface: MulticastInterface) -> io::Result<()> {
        self.set_membership(group, interface, false)
    }

    fn set_membership(&self, group: IpAddr, interface: MulticastInterface, is_member: bool) -> io::Result<()> {
        self.with_open_socket(|world| {
            Ok(world.network.set_multicast_membership(&mut world.timeline, self.id, group, interface, is_member)?)
        })?
    }
}

impl Drop for UdpSocket {
    fn drop(&mut self) {
        let Self { id, owner, descriptor } = *self;
        update_world(move |world| {
            world
                .network
                .descriptors
                .release_socket(&mut world.network.hosts, &world.executor, SocketKey::Udp(id), owner, descriptor)
                .then(|| world.network.udp.close_socket(&mut world.network.hosts, &mut world.executor, id))
        });
    }
}
