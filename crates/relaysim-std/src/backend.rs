//! The interface between this crate and the simulator.

pub(crate) mod held_locks;

use std::alloc::GlobalAlloc;
use std::any::Any;
use std::io::{IoSlice, IoSliceMut, Result};
use std::net::SocketAddr;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::SocketAddr as UnixAddress;
use std::panic::{Location, PanicHookInfo};
use std::sync::{Arc, OnceLock};
use std::thread::Thread;
use std::time::Duration;

pub use crate::allocator::UnpreemptedAllocator;
pub use crate::core_facade::__relaysim::*;
pub use held_locks::{HELD_LOCKS, LOCK_COUNT_SHIFT, add_held_lock, remove_held_lock};
pub use std::thread::current as get_real_thread;

static BACKEND: OnceLock<&'static dyn Backend> = OnceLock::new();
static ALLOCATOR_HOOK: OnceLock<fn(&'static dyn GlobalAlloc)> = OnceLock::new();

/// Sets the backend of all processes, and the function that [`register_allocator`] calls. Later calls have no effect.
pub fn install_backend(backend: &'static dyn Backend, allocator_hook: fn(&'static dyn GlobalAlloc)) {
    BACKEND.get_or_init(|| backend);
    ALLOCATOR_HOOK.get_or_init(|| allocator_hook);
}

/// Reports the static that a `#[global_allocator]` of the workspace declares.
pub fn register_allocator(allocator: &'static dyn GlobalAlloc) {
    ALLOCATOR_HOOK.get().inspect(|hook| hook(allocator));
}

pub(crate) fn get_installed_backend() -> Option<&'static dyn Backend> {
    BACKEND.get().copied()
}

/// Returns `None` unless the test has called `Sim::virtualize_std`.
pub(crate) fn get_backend() -> Option<&'static dyn Backend> {
    get_installed_backend().filter(|backend| backend.is_enabled())
}

/// The address of a socket of any family.
#[derive(Clone, Debug)]
pub enum Address {
    /// IPv4 or IPv6.
    Internet(SocketAddr),
    /// A path, an abstract name or no name.
    Unix(UnixAddress),
}

impl Address {
    pub(crate) fn into_internet(self) -> SocketAddr {
        let Self::Internet(address) = self else { panic!("{self:?} is not an IP address") };
        address
    }

    pub(crate) fn into_unix(self) -> UnixAddress {
        let Self::Unix(address) = self else { panic!("{self:?} is not the address of a Unix socket") };
        address
    }
}

/// `SOCK_STREAM` or `SOCK_DGRAM`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SocketType {
    /// `SOCK_STREAM`.
    Stream,
    /// `SOCK_DGRAM`.
    Datagram,
}

/// A started thread.
pub struct SpawnedThread {
    /// The result of [`get_real_thread`] in the thread.
    pub thread: Thread,
    /// Waits until the thread and the destructors of its thread-locals have ended.
    pub wait_for_exit: Box<dyn FnOnce() + Send + Sync>,
}

/// The simulated operations. Those on a blocking socket wait in virtual time.
pub trait Backend: Sync {
    /// Whether the test has called `Sim::virtualize_std`.
    fn is_enabled(&self) -> bool;
    /// Resolves `name`.
    fn lookup_host(&self, name: &str, port: u16) -> Result<Vec<SocketAddr>>;
    /// Creates a blocking socket of the family of `address`.
    fn create_socket(&self, address: &Address, socket_type: SocketType) -> Result<OwnedFd>;
    /// Creates a socket that is bound to `address`. A stream socket listens.
    fn bind_socket(&self, address: &Address, socket_type: SocketType) -> Result<OwnedFd>;
    /// Creates two connected Unix sockets.
    fn create_pair(&self, socket_type: SocketType) -> Result<[OwnedFd; 2]>;
    /// Fails with `TimedOut` if the handshake takes longer than `timeout`.
    fn connect_socket(&self, socket: BorrowedFd<'_>, peer: &Address, timeout: Option<Duration>) -> Result<()>;
    /// Returns the next connection and the address of its peer.
    fn accept_connection(&self, listener: BorrowedFd<'_>) -> Result<(OwnedFd, Address)>;
    /// Sends `buffers` to `destination`, or else to the peer.
    fn send_data(
        &self,
        socket: BorrowedFd<'_>,
        buffers: &[IoSlice<'_>],
        destination: Option<&Address>,
    ) -> Result<usize>;
    /// Returns the received length, and the source of a datagram. With `is_peek`, the data stays in the queue.
    fn receive_data(
        &self,
        socket: BorrowedFd<'_>,
        buffers: &mut [IoSliceMut<'_>],
        is_peek: bool,
    ) -> Result<(usize, Address)>;
    /// Calls `main` on a managed thread whose stack has at least `stack_size` bytes.
    fn spawn_thread(
        &self,
        main: Box<dyn FnOnce()>,
        name: Option<Arc<str>>,
        stack_size: usize,
        location: &'static Location<'static>,
    ) -> Result<SpawnedThread>;
    /// Returns the name that its builder or its runtime has given the caller's thread.
    fn find_thread_name(&self) -> Option<Arc<str>>;
    /// Returns the name of the caller's thread, if that is the main thread or a worker of a host's own runtime.
    fn find_default_thread_name(&self) -> Option<&'static str>;
    /// Treats the panic of a managed thread as that of a task.
    fn report_panic(&self, payload: &(dyn Any + Send));
    /// Adds `change` to the number of `catch_unwind` calls on the caller's stack.
    fn change_catch_depth(&self, change: i32);
    /// Records the panic that `info` describes, and passes it to `hook`.
    fn call_panic_hook(&self, hook: &dyn Fn(&PanicHookInfo<'_>), info: &PanicHookInfo<'_>);
    /// Marks the caller's next wait for a futex as that of a condition variable.
    fn expect_condition_wait(&self);
    /// Lets the seed select the next thread or task.
    fn yield_thread(&self);
}
