//! The `SO_REUSEPORT` groups in which a program selects the receiver.

use super::bpf::{BpfInstruction, is_valid_program, run_program};
use super::{SocketId, UdpTable};
use crate::network::errno::Errno;
use crate::network::host::HostTable;

pub(super) struct SteeredGroup {
    program: Vec<BpfInstruction>,
    /// In the order of their `bind` calls. As on Linux, the last takes the index of one that leaves. It is not empty.
    members: Vec<SocketId>,
}

impl UdpTable {
    fn is_in_same_group(&self, first: SocketId, second: SocketId) -> bool {
        let [first, second] = [first, second].map(|socket| self.socket(socket));
        (first.local_port, first.local, first.reuse_options[1])
            == (second.local_port, second.local, second.reuse_options[1])
    }

    /// `SO_ATTACH_REUSEPORT_CBPF`.
    pub(crate) fn attach_reuse_program(
        &self,
        hosts: &mut HostTable,
        socket: SocketId,
        program: Vec<BpfInstruction>,
    ) -> Result<(), Errno> {
        let state = self.socket(socket);
        if !state.reuse_options[1] || !is_valid_program(&program) {
            return Err(Errno::InvalidArgument);
        }
        let (host, sockets) = (state.host, hosts.get_host(state.host).udp.ports.sockets.get_sockets(state.local_port));
        let mut members = Vec::from_iter(sockets.iter().copied().filter(|&other| self.is_in_same_group(socket, other)));
        members.extend(members.is_empty().then_some(socket));
        let groups = &mut hosts.get_host_mut(host).udp.steered_groups;
        match groups.iter_mut().find(|group| group.members.contains(&socket)) {
            Some(group) => group.program = program,
            None => groups.push(SteeredGroup { program, members }),
        }
        Ok(())
    }

    /// Follows the `bind` of `socket`. If its port has a group with a program, that replaces its own.
    pub(super) fn join_steered_group(&self, hosts: &mut HostTable, socket: SocketId) {
        let host = self.socket(socket).host;
        let mut members = hosts.get_host(host).udp.steered_groups.iter().map(|group| group.members[0]);
        if let Some(member) = members.find(|&member| member != socket && self.is_in_same_group(socket, member)) {
            self.leave_steered_group(hosts, socket);
            let groups = hosts.get_host_mut(host).udp.steered_groups.iter_mut();
            groups.filter(|group| group.members[0] == member).for_each(|group| group.members.push(socket));
        }
    }

    pub(super) fn leave_steered_group(&self, hosts: &mut HostTable, socket: SocketId) {
        hosts.get_host_mut(self.socket(socket).host).udp.steered_groups.retain_mut(|group| {
            group.members.iter().position(|&member| member == socket).map(|index| group.members.swap_remove(index));
            !group.members.is_empty()
        });
    }

    /// Returns the socket that the program of the group of `member` selects, unless it has none or its result is no index.
    pub(super) fn steer_datagram(&self, hosts: &HostTable, member: SocketId, payload: &[u8]) -> Option<SocketId> {
        let groups = &hosts.get_host(self.socket(member).host).udp.steered_groups;
        let group = groups.iter().find(|group| group.members.contains(&member))?;
        group.members.get(run_program(&group.program, payload).unwrap_or(0) as usize).copied()
    }
}
