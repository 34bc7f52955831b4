//! What the facade of `std` calls after `Sim::virtualize_std`.

use crate::address::{read_address, write_address};
use crate::descriptor::{Direction, Restart, Target};
use crate::options::set_option;
use crate::socket::{accept, bind, connect_target, listen, socket, socketpair};
use crate::transfer::{create_header, receive_datagram, receive_message, send_message};
pub use facade::PreemptionPause;
use facade::{Address, Backend, SocketType, SpawnedThread};
use libc::*;
use relaysim_core::net::{QueuedReader, ReceiveMode, Socket};
use relaysim_core::{PreemptionPoints, preemption_points, process};
#[cfg(any(not(relaysim), relaysim_facade_sources))]
use relaysim_std::__relaysim as facade;
#[cfg(all(relaysim, not(relaysim_facade_sources)))]
use std::__relaysim as facade;
use std::any::Any;
use std::ffi::OsStr;
use std::io::{Error, ErrorKind, IoSlice, IoSliceMut, Result};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::SocketAddr as UnixAddress;
use std::panic::{Location, PanicHookInfo};
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicUsize};
use std::time::Duration;

/// The backlog that std passes for a TCP listener. That of a Unix listener is the maximum.
const TCP_BACKLOG: c_int = 128;
const UNIX_FAMILY: [u8; 2] = (AF_UNIX as sa_family_t).to_ne_bytes();

/// Connects the facade of `std` to the simulator. `allocator_hook` receives each allocator of the workspace.
pub fn install_std_backend(allocator_hook: fn(&'static dyn std::alloc::GlobalAlloc)) {
    facade::install_backend(&Simulator, allocator_hook);
}

/// Connects the locks and atomics of the code under test to the simulator.
pub fn install_preemption_points() -> PreemptionPoints {
    const { assert!(facade::COUNTDOWN_COUNT == PreemptionPoints::COUNTDOWN_COUNT) };
    const { assert!(facade::COUNTDOWN_STRIDE == PreemptionPoints::COUNTDOWN_STRIDE) };
    const { assert!(facade::LOCK_COUNT_SHIFT == PreemptionPoints::LOCK_COUNT_SHIFT) };
    let handlers = facade::Handlers {
        handle_point: preemption_points::handle_preemption_point,
        handle_spin: preemption_points::handle_spin,
        handle_dependency_read: preemption_points::count_read,
    };
    // SAFETY: only the harness calls this function, and the core stores only addresses of its countdowns.
    let countdowns = unsafe { facade::install_handlers(handlers) };
    // SAFETY: all are statics, and the facade's atomics are transparent wrappers of the real ones.
    unsafe {
        PreemptionPoints {
            countdowns: AtomicPtr::from_ptr(countdowns.as_ptr()),
            held_locks: AtomicUsize::from_ptr(facade::HELD_LOCKS.as_ptr()),
            has_preempted_thread: AtomicBool::from_ptr(facade::HAS_PREEMPTED_THREAD.as_ptr()),
        }
    }
}

/// A `sockaddr` of any family.
struct EncodedAddress {
    bytes: [u8; size_of::<sockaddr_storage>()],
    length: socklen_t,
}

impl EncodedAddress {
    const OUTPUT: Self = Self { bytes: [0; _], length: size_of::<sockaddr_storage>() as socklen_t };
    const NONE: Self = Self { length: 0, ..Self::OUTPUT };

    fn new(address: &Address) -> Self {
        let mut encoded = Self::OUTPUT;
        match address {
            // SAFETY: `length` is that of the buffer.
            Address::Internet(address) => unsafe { write_address(*address, encoded.as_mut_ptr(), &mut encoded.length) },
            Address::Unix(address) => {
                let path = address.as_pathname().map(|path| path.as_os_str().as_bytes().to_vec());
                let path = path.or_else(|| Some([&[0], address.as_abstract_name()?].concat())).unwrap_or_default();
                let bytes = [&UNIX_FAMILY[..], &path].concat();
                encoded.bytes[..bytes.len()].copy_from_slice(&bytes);
                encoded.length = bytes.len() as socklen_t;
            }
        }
        encoded
    }

    fn as_mut_ptr(&mut self) -> *mut sockaddr {
        self.bytes.as_mut_ptr().cast()
    }

    fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length as usize]
    }

    fn decode_address(mut self) -> Result<Address> {
        let path = if self.length == 0 { Some(&[][..]) } else { self.as_bytes().strip_prefix(&UNIX_FAMILY) };
        match path {
            Some([0, name @ ..]) => UnixAddress::from_abstract_name(name).map(Address::Unix),
            Some([path @ .., 0] | path) => UnixAddress::from_pathname(OsStr::from_bytes(path)).map(Address::Unix),
            // SAFETY: `length` is at most that of the buffer.
            None => unsafe { read_address(self.as_mut_ptr(), self.length) }.map(Address::Internet),
        }
    }
}

fn check_result(result: c_int) -> Result<c_int> {
    if result == -1 { Err(Error::last_os_error()) } else { Ok(result) }
}

fn convert_type(socket_type: SocketType) -> c_int {
    match socket_type {
        SocketType::Stream => SOCK_STREAM,
        SocketType::Datagram => SOCK_DGRAM,
    }
}

#[inline(never)]
fn send_buffers(target: &Target, buffers: &[IoSlice<'_>], destination: Option<&Address>) -> Result<usize> {
    let mut name = destination.map_or(EncodedAddress::NONE, EncodedAddress::new);
    // SAFETY: `IoSlice` has the layout of `iovec`, and the header points only to `buffers` and `name`.
    unsafe {
        let header = create_header(&*(ptr::from_ref(buffers) as *const [iovec]), name.as_mut_ptr(), name.length);
        send_message(target, &header, 0)
    }
}

#[inline(never)]
fn receive_buffers(target: &Target, buffers: &mut [IoSliceMut<'_>], flags: c_int) -> Result<(usize, Address)> {
    buffers.first().inspect(|buffer| QueuedReader::announce_buffer(buffer.as_ptr()));
    let mut name = EncodedAddress::OUTPUT;
    // SAFETY: `IoSliceMut` has the layout of `iovec`, and the header points only to `buffers` and `name`.
    let (length, name_length) = unsafe {
        let buffers = &*(ptr::from_ref(buffers) as *const [iovec]);
        let mut header = create_header(buffers, name.as_mut_ptr(), name.length);
        (receive_message(target, &mut header, flags)?, header.msg_namelen)
    };
    Ok((length, EncodedAddress { length: name_length, ..name }.decode_address()?))
}

#[cold]
#[inline(never)]
fn create_unnamed_address() -> Result<Address> {
    EncodedAddress::NONE.decode_address()
}

struct Simulator;

impl Backend for Simulator {
    fn is_enabled(&self) -> bool {
        process::is_std_virtualized()
    }

    fn lookup_host(&self, name: &str, port: u16) -> Result<Vec<SocketAddr>> {
        crate::lookup::lookup_host(name, port)
    }

    fn create_socket(&self, address: &Address, socket_type: SocketType) -> Result<OwnedFd> {
        let domain = match address {
            Address::Internet(address) if address.is_ipv4() => AF_INET,
            Address::Internet(_) => AF_INET6,
            Address::Unix(_) => AF_UNIX,
        };
        // SAFETY: the call takes no pointer, and its result is an owned descriptor.
        unsafe { Ok(OwnedFd::from_raw_fd(check_result(socket(domain, convert_type(socket_type), 0))?)) }
    }

    fn bind_socket(&self, address: &Address, socket_type: SocketType) -> Result<OwnedFd> {
        let (socket, mut name) = (self.create_socket(address, socket_type)?, EncodedAddress::new(address));
        let is_tcp = socket_type == SocketType::Stream && matches!(address, Address::Internet(_));
        if is_tcp {
            set_option(&Target::require(socket.as_raw_fd())?, (SOL_SOCKET, SO_REUSEADDR), &1_u32.to_ne_bytes())?;
        }
        // SAFETY: the pointer and the length are those of `name`.
        check_result(unsafe { bind(socket.as_raw_fd(), name.as_mut_ptr(), name.length) })?;
        if socket_type == SocketType::Stream {
            // SAFETY: the call takes no pointer.
            check_result(unsafe { listen(socket.as_raw_fd(), if is_tcp { TCP_BACKLOG } else { SOMAXCONN }) })?;
        }
        Ok(socket)
    }

    fn create_pair(&self, socket_type: SocketType) -> Result<[OwnedFd; 2]> {
        let mut descriptors = [0; 2];
        // SAFETY: the call writes two owned descriptors.
        unsafe {
            check_result(socketpair(AF_UNIX, convert_type(socket_type), 0, descriptors.as_mut_ptr()))?;
            Ok(descriptors.map(|descriptor| OwnedFd::from_raw_fd(descriptor)))
        }
    }

    fn connect_socket(&self, socket: BorrowedFd<'_>, peer: &Address, timeout: Option<Duration>) -> Result<()> {
        match connect_target(
            &Target::require(socket.as_raw_fd())?,
            EncodedAddress::new(peer).as_bytes(),
            timeout,
            Restart::Always,
        ) {
            Err(error) if error.raw_os_error() == Some(EINPROGRESS) => {
                Err(Error::new(ErrorKind::TimedOut, "connection timed out"))
            }
            result => result,
        }
    }

    fn accept_connection(&self, listener: BorrowedFd<'_>) -> Result<(OwnedFd, Address)> {
        let mut peer = EncodedAddress::OUTPUT;
        loop {
            // SAFETY: the pointer and the length are those of `peer`.
            match check_result(unsafe { accept(listener.as_raw_fd(), peer.as_mut_ptr(), &mut peer.length) }) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                // SAFETY: the result is an owned descriptor.
                result => return Ok((unsafe { OwnedFd::from_raw_fd(result?) }, peer.decode_address()?)),
            }
        }
    }

    fn send_data(
        &self,
        socket: BorrowedFd<'_>,
        buffers: &[IoSlice<'_>],
        destination: Option<&Address>,
    ) -> Result<usize> {
        let target = Target::require(socket.as_raw_fd())?;
        let (socket, payload, destination) = match (&target, buffers, destination) {
            (Target::Network(Socket::Udp(socket)), [payload], None) => (socket, payload, None),
            (Target::Network(Socket::Udp(socket)), [payload], Some(&Address::Internet(address))) => {
                (socket, payload, Some(address))
            }
            _ => return send_buffers(&target, buffers, destination),
        };
        target.call_blocking(Direction::Write, 0, || socket.try_send(payload, destination))
    }

    fn receive_data(
        &self,
        socket: BorrowedFd<'_>,
        buffers: &mut [IoSliceMut<'_>],
        is_peek: bool,
    ) -> Result<(usize, Address)> {
        let target = Target::require(socket.as_raw_fd())?;
        let (Target::Network(Socket::Udp(socket)), [buffer]) = (&target, &mut *buffers) else {
            return receive_buffers(&target, buffers, if is_peek { MSG_PEEK } else { 0 });
        };
        match receive_datagram(&target, socket, buffer, if is_peek { ReceiveMode::Peek } else { ReceiveMode::Consume })?
        {
            (length, Some(source)) => Ok((length, Address::Internet(source))),
            (length, None) => create_unnamed_address().map(|address| (length, address)),
        }
    }

    fn spawn_thread(
        &self,
        main: Box<dyn FnOnce()>,
        name: Option<Arc<str>>,
        stack_size: usize,
        location: &'static Location<'static>,
    ) -> Result<SpawnedThread> {
        let mut limit = rlimit { rlim_cur: RLIM_INFINITY, rlim_max: RLIM_INFINITY };
        // SAFETY: the pointer is that of a local variable.
        unsafe { getrlimit(RLIMIT_NPROC, &mut limit) };
        if process::count_threads() as u64 >= limit.rlim_cur {
            return Err(Error::from_raw_os_error(EAGAIN));
        }
        let initialize = || {
            name.into_iter().for_each(relaysim_core::task::set_thread_name);
            facade::get_real_thread()
        };
        let (thread, task) = process::spawn_thread(initialize, main, stack_size, location);
        Ok(SpawnedThread { thread, wait_for_exit: Box::new(|| _ = process::block_thread(task, None)) })
    }

    fn find_thread_name(&self) -> Option<Arc<str>> {
        relaysim_core::task::find_thread_name()
    }

    fn find_default_thread_name(&self) -> Option<&'static str> {
        if process::is_main_thread() { Some("main") } else { relaysim_core::task::find_default_thread_name() }
    }

    fn report_panic(&self, payload: &(dyn Any + Send)) {
        process::report_thread_panic(payload);
    }

    fn change_catch_depth(&self, change: i32) {
        process::change_catch_depth(change);
    }

    fn call_panic_hook(&self, hook: &dyn Fn(&PanicHookInfo<'_>), info: &PanicHookInfo<'_>) {
        process::call_panic_hook(hook, info);
    }

    fn expect_condition_wait(&self) {
        process::expect_condition_wait();
    }

    fn yield_thread(&self) {
        process::yield_thread();
    }
}
