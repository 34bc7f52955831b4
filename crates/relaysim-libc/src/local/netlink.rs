//! A `NETLINK_ROUTE` socket, which reads the host's interfaces, addresses and routes, and reports address changes.

use super::combine_events;
use super::route_messages::{HEADER_LENGTH, Reply, answer_request, describe_address};
use super::{LocalFile, Message, Waiters, gather_bytes};
use crate::errors::create_error;
use libc::*;
use relaysim_core::net::ReceiveMode;
use relaysim_core::process::{list_host_addresses, watch_host_addresses};
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io::{IoSlice, Result};
use std::net::IpAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Waker;

pub(crate) struct NetlinkSocket {
    port: Cell<u32>,
    /// Bit 0 is group 1.
    groups: Cell<u32>,
    datagrams: RefCell<VecDeque<Vec<u8>>>,
    /// The host's addresses at the last comparison.
    known_addresses: RefCell<Vec<IpAddr>>,
    waiters: Arc<Waiters>,
    address_waker: Waker,
}

/// Returns a `sockaddr_nl`. Port 0 is the kernel.
fn format_name(port: u32, groups: u32) -> Vec<u8> {
    [&(AF_NETLINK as sa_family_t).to_ne_bytes()[..], &[0; 2], &port.to_ne_bytes(), &groups.to_ne_bytes()].concat()
}

impl NetlinkSocket {
    pub(crate) fn new() -> Rc<Self> {
        let waiters = Arc::<Waiters>::default();
        Rc::new(Self {
            port: std::process::id().into(),
            groups: 0.into(),
            datagrams: RefCell::default(),
            known_addresses: list_host_addresses().into(),
            address_waker: waiters.clone().into(),
            waiters,
        })
    }

    /// Queues `replies` as one datagram.
    fn queue_replies(&self, replies: &[Reply], flags: c_int, sequence_number: u32, port: u32) {
        let mut datagram = Vec::new();
        for Reply { message_type, body } in replies {
            datagram.extend(((HEADER_LENGTH + body.len()) as u32).to_ne_bytes());
            datagram.extend([*message_type, flags as u16].map(u16::to_ne_bytes).as_flattened());
            datagram.extend([sequence_number, port].map(u32::to_ne_bytes).as_flattened());
            datagram.extend(body);
        }
        self.datagrams.borrow_mut().extend(Some(datagram).filter(|datagram| !datagram.is_empty()));
    }

    fn handle_request(&self, header: &nlmsghdr, request: &[u8]) {
        let has_flags = |flags: c_int| c_int::from(header.nlmsg_flags) & flags != 0;
        let queue = |replies: &[Reply], flags| self.queue_replies(replies, flags, header.nlmsg_seq, self.port.get());
        let queue_status = |errno: c_int| {
            let body = [&(-errno).to_ne_bytes(), &request[..HEADER_LENGTH]].concat();
            queue(&[Reply { message_type: NLMSG_ERROR as u16, body }], 0);
        };
        match answer_request(header.nlmsg_type, has_flags(NLM_F_DUMP), &request[HEADER_LENGTH..]) {
            Ok(replies) if has_flags(NLM_F_DUMP) => {
                queue(&replies, NLM_F_MULTI);
                queue(&[Reply { message_type: NLMSG_DONE as u16, body: vec![0; 4] }], NLM_F_MULTI);
            }
            Ok(replies) => {
                queue(&replies, 0);
                if has_flags(NLM_F_ACK) {
                    queue_status(0);
                }
            }
            Err(errno) => queue_status(errno),
        }
    }

    /// Queues a message for each address of a joined group that the host has lost or gained.
    fn queue_address_changes(&self) {
        let addresses = list_host_addresses();
        let known_addresses = self.known_addresses.replace(addresses.clone());
        for (message_type, present, absent) in
            [(RTM_DELADDR, &known_addresses, &addresses), (RTM_NEWADDR, &addresses, &known_addresses)]
        {
            for &ip in present.iter().filter(|ip| !absent.contains(ip)) {
                let group = if ip.is_ipv4() { RTMGRP_IPV4_IFADDR } else { RTMGRP_IPV6_IFADDR };
                if self.groups.get() & group as u32 != 0 {
                    self.queue_replies(&[Reply { message_type, ..describe_address(ip) }], 0, 0, 0);
                }
            }
        }
        if self.groups.get() != 0 {
            watch_host_addresses(&self.address_waker);
        }
    }

    fn set_groups(&self, groups: u32) {
        self.queue_address_changes();
        self.groups.set(groups);
        self.queue_address_changes();
    }
}

impl LocalFile for NetlinkSocket {
    fn get_events(&self) -> c_int {
        self.queue_address_changes();
        combine_events([(EPOLLIN, !self.datagrams.borrow().is_empty()), (EPOLLOUT, true)])
    }

    fn get_waiters(&self) -> &Waiters {
        &self.waiters
    }

    fn send_data(&self, buffers: &[IoSlice<'_>], _: &[u8]) -> Result<usize> {
        let datagram = gather_bytes(buffers, usize::MAX);
        let mut remainder = &datagram[..];
        while remainder.len() >= HEADER_LENGTH {
            // SAFETY: the length was checked, and the header consists of integers.
            let header = unsafe { remainder.as_ptr().cast::<nlmsghdr>().read_unaligned() };
            let length = header.nlmsg_len as usize;
            // Linux also ignores the rest of a malformed datagram.
            let Some(request) = remainder.get(..length).filter(|_| length >= HEADER_LENGTH) else { break };
            self.handle_request(&header, request);
            remainder = remainder.get(length.next_multiple_of(4)..).unwrap_or_default();
        }
        self.waiters.wake_all();
        Ok(datagram.len())
    }

    fn receive_data(&self, _: usize, mode: ReceiveMode) -> Result<Message> {
        self.queue_address_changes();
        let payload = match mode {
            ReceiveMode::Consume => self.datagrams.borrow_mut().pop_front(),
            ReceiveMode::Peek => self.datagrams.borrow().front().cloned(),
        };
        payload.map_or_else(|| create_error(EAGAIN), |payload| Ok(Message { payload, source: format_name(0, 0) }))
    }

    fn get_kind(&self) -> Result<(c_int, c_int)> {
        Ok((AF_NETLINK, SOCK_RAW))
    }

    fn get_name(&self) -> Result<Vec<u8>> {
        Ok(format_name(self.port.get(), self.groups.get()))
    }

    fn get_peer_name(&self) -> Result<Vec<u8>> {
        Ok(format_name(0, 0))
    }

    fn bind_to(&self, name: &[u8]) -> Result<()> {
        let &[_, port, groups, ..] = name.as_chunks().0 else { return create_error(EINVAL) };
        if port != [0; 4] {
            self.port.set(u32::from_ne_bytes(port));
        }
        self.set_groups(u32::from_ne_bytes(groups));
        Ok(())
    }

    fn connect_to(&self, _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn join_group(&self, group: u32) -> Result<()> {
        self.set_groups(self.groups.get() | 1_u32.unbounded_shl(group.wrapping_sub(1)));
        Ok(())
    }
}
