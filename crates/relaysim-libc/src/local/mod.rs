//! The descriptors that never reach the network, and each process's table of them.
//!
//! A host has one process, so every file here ends with the incarnation that opened it.

mod charges;
mod event_counter;
pub(crate) mod inotify;
mod netlink;
mod pipe;
mod route_messages;
pub(crate) mod timer;
mod unix;

pub(crate) use event_counter::EventCounter;
pub(crate) use netlink::NetlinkSocket;
pub(crate) use pipe::PipeEnd;
pub(crate) use unix::UnixSocket;

use crate::errors::{convert_result, create_error};
use libc::{EBADF, EINVAL, ENOTSOCK, EOPNOTSUPP, O_NONBLOCK, c_int};
use relaysim_core::net::{DescriptorSettings, LOCAL_DESCRIPTORS, ReceiveMode, Socket, allocate_local_descriptor};
use relaysim_core::process::get_kernel_state;
use std::any::Any;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{IoSlice, Result};
use std::net::Shutdown;
use std::ops::Range;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Wake, Waker};

pub(crate) const DESCRIPTORS: Range<c_int> = LOCAL_DESCRIPTORS;
/// Linux's `net.core.wmem_default`.
pub(crate) const BUFFER_SIZE: usize = 212_992;

/// The wakers that wait for any change of a file. As a waker, it wakes them.
#[derive(Default)]
pub(crate) struct Waiters(Mutex<Vec<Waker>>);

impl Waiters {
    fn lock_wakers(&self) -> MutexGuard<'_, Vec<Waker>> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub(crate) fn add_waker(&self, waker: &Waker) {
        if !self.lock_wakers().iter().any(|other_waker| other_waker.will_wake(waker)) {
            self.lock_wakers().push(waker.clone());
        }
    }

    pub(crate) fn wake_all(&self) {
        let wakers = std::mem::take(&mut *self.lock_wakers());
        wakers.into_iter().for_each(Waker::wake);
    }
}

impl Wake for Waiters {
    fn wake(self: Arc<Self>) {
        self.wake_all();
    }
}

/// A datagram, or a part of a stream. `source` is a `sockaddr`.
#[derive(Clone, Default)]
pub(crate) struct Message {
    pub(crate) payload: Vec<u8>,
    pub(crate) source: Vec<u8>,
}

/// The non-blocking operations of a file. A name is the bytes of a `sockaddr`.
pub(crate) trait LocalFile: Any {
    /// Returns the `EPOLL*` flags that hold now.
    fn get_events(&self) -> c_int;

    fn get_waiters(&self) -> &Waiters;

    /// Returns the further waiters that only new room for writing wakes.
    fn get_writers(&self) -> &Waiters {
        self.get_waiters()
    }

    /// Follows each non-blocking send that has failed.
    fn schedule_write_event(&self) {}

    /// Returns the `S_IFMT` bits and the `O_ACCMODE` bits.
    fn get_mode(&self) -> (libc::mode_t, c_int) {
        (self.get_kind().map_or(0, |_| libc::S_IFSOCK), libc::O_RDWR)
    }

    /// An empty `destination` is the peer.
    fn send_data(&self, _buffers: &[IoSlice<'_>], _destination: &[u8]) -> Result<usize> {
        create_error(EINVAL)
    }

    /// Only a datagram can be longer than `capacity`.
    fn receive_data(&self, _capacity: usize, _mode: ReceiveMode) -> Result<Message> {
        create_error(EINVAL)
    }

    /// `size` is the value that `SO_SNDBUF` returns.
    fn set_send_buffer_size(&self, _size: usize) {}

    /// Returns and clears `SO_ERROR`.
    fn take_error(&self) -> c_int {
        0
    }

    /// Returns the domain and the type of a socket.
    fn get_kind(&self) -> Result<(c_int, c_int)> {
        create_error(ENOTSOCK)
    }

    fn get_name(&self) -> Result<Vec<u8>> {
        create_error(ENOTSOCK)
    }

    fn get_peer_name(&self) -> Result<Vec<u8>> {
        create_error(ENOTSOCK)
    }

    fn bind_to(&self, _name: &[u8]) -> Result<()> {
        create_error(ENOTSOCK)
    }

    fn connect_to(&self, _name: &[u8]) -> Result<()> {
        create_error(ENOTSOCK)
    }

    fn start_listening(&self, _backlog: u32) -> Result<()> {
        self.get_kind().and(create_error(EOPNOTSUPP))
    }

    fn accept_connection(&self) -> Result<Rc<dyn LocalFile>> {
        self.get_kind().and(create_error(EOPNOTSUPP))
    }

    fn shut_down(&self, _direction: Shutdown) -> Result<()> {
        self.get_kind().and(create_error(EOPNOTSUPP))
    }

    /// `NETLINK_ADD_MEMBERSHIP`.
    fn join_group(&self, _group: u32) -> Result<()> {
        self.get_kind().and(create_error(EOPNOTSUPP))
    }
}

/// What a descriptor and its duplicates share.
pub(crate) struct OpenFile {
    pub(crate) file: Rc<dyn LocalFile>,
    pub(crate) settings: RefCell<DescriptorSettings>,
}

#[derive(Default)]
pub(crate) struct ProcessTables {
    descriptors: RefCell<BTreeMap<c_int, Rc<OpenFile>>>,
    unix_names: unix::NameTable,
    inotify_instances: RefCell<Vec<std::rc::Weak<inotify::Inotify>>>,
    pub(crate) signal_actions: ActionTable,
    pub(crate) chained_handlers: ChainedHandlers,
    pub(crate) handled_signals: HandledSignals,
}

pub(crate) fn get_tables() -> Rc<ProcessTables> {
    get_kernel_state().expect("a local file exists only during a run")
}

/// Returns a descriptor for `file`. The flag for a non-blocking file is equal in every call that creates one.
pub(crate) fn open_file(file: Rc<dyn LocalFile>, flags: c_int) -> c_int {
    let settings = DescriptorSettings { is_blocking: flags & O_NONBLOCK == 0, ..DescriptorSettings::default() };
    add_descriptor(Rc::new(OpenFile { file, settings: settings.into() }))
}

pub(crate) fn add_descriptor(file: Rc<OpenFile>) -> c_int {
    // A later process gets other numbers, so a descriptor that outlives its process names nothing.
    let descriptor = allocate_local_descriptor();
    get_tables().descriptors.borrow_mut().insert(descriptor, file);
    descriptor
}

fn find_tables(descriptor: c_int) -> Option<Rc<ProcessTables>> {
    DESCRIPTORS.contains(&descriptor).then(get_kernel_state)?
}

pub(crate) fn list_files() -> Vec<Rc<OpenFile>> {
    get_tables().descriptors.borrow().values().cloned().collect()
}

pub(crate) fn find_file(descriptor: c_int) -> Option<Rc<OpenFile>> {
    find_tables(descriptor)?.descriptors.borrow().get(&descriptor).cloned()
}

/// Calls `operation` with the `File` that `descriptor` names, and converts the result to libc's convention.
/// A descriptor of another type gives `EINVAL`.
pub(crate) fn with_local_file<File: LocalFile>(
    descriptor: c_int,
    operation: impl FnOnce(&Rc<OpenFile>, &File) -> Result<c_int>,
) -> c_int {
    convert_result(match find_file(descriptor) {
        Some(local) => (&*local.file as &dyn Any)
            .downcast_ref()
            .map_or_else(|| create_error(EINVAL), |file| operation(&local, file)),
        None => create_error(Socket::find(descriptor).map_or(EBADF, |_| EINVAL)),
    })
}

pub(crate) fn take_file(descriptor: c_int) -> Option<Rc<OpenFile>> {
    find_tables(descriptor)?.descriptors.borrow_mut().remove(&descriptor)
}

/// Concatenates the first `max_length` bytes of `buffers`.
fn gather_bytes(buffers: &[IoSlice<'_>], max_length: usize) -> Vec<u8> {
    buffers.iter().fold(Vec::new(), |mut bytes, buffer| {
        bytes.extend_from_slice(&buffer[..buffer.len().min(max_length - bytes.len())]);
        bytes
    })
}

/// Returns the union of the flags whose condition is true.
pub(crate) fn combine_events<const COUNT: usize>(conditions: [(c_int, bool); COUNT]) -> c_int {
    conditions.into_iter().filter(|&(_, is_set)| is_set).fold(0, |events, (flag, _)| events | flag)
}

/// The action of each signal for which the process has a listening task.
type ActionTable = RefCell<BTreeMap<c_int, libc::sigaction>>;

/// The signals whose action a thread has run itself, so that the listening task must not.
type HandledSignals = RefCell<BTreeSet<c_int>>;

/// For each signal that tokio listens for, the handler that was installed before its own.
type ChainedHandlers = RefCell<BTreeMap<c_int, libc::sighandler_t>>;
