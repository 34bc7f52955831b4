//! turmoil-net's sockets and tokio's timers, and tasks that belong to a host.

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::task::{AbortHandle, JoinHandle};
pub use tokio::time::{Instant, interval_at, sleep, sleep_until, timeout};
use turmoil_net::HostId;
pub use turmoil_net::shim::tokio::net::{TcpListener, TcpStream, UdpSocket};

pub use crate::quic_runtime::bind_quic_endpoint;

pub const SOCKET_CALL_DELAY_NS: u64 = 0;

#[derive(Clone, Copy)]
pub struct Host {
    pub id: HostId,
    pub is_restartable: bool,
}

thread_local! {
    static CURRENT_HOST: Cell<Option<Host>> = const { Cell::new(None) };
    static RESTARTABLE_TASKS: RefCell<Vec<AbortHandle>> = const { RefCell::new(Vec::new()) };
}

pin_project_lite::pin_project! {
    /// Selects its host before each poll, and before the drop that closes its sockets.
    struct HostTask<F> {
        host: Host,
        #[pin]
        future: F,
    }

    impl<F> PinnedDrop for HostTask<F> {
        fn drop(this: Pin<&mut Self>) {
            turmoil_net::set_current(this.host.id);
        }
    }
}

impl<F: Future> Future for HostTask<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        CURRENT_HOST.set(Some(self.host));
        turmoil_net::set_current(self.host.id);
        self.project().future.poll(context)
    }
}

pub fn spawn_on_host(host: Host, future: impl Future<Output = ()> + 'static) -> JoinHandle<()> {
    let handle = tokio::task::spawn_local(HostTask { host, future });
    if host.is_restartable {
        RESTARTABLE_TASKS.with_borrow_mut(|tasks| tasks.push(handle.abort_handle()));
    }
    handle
}

pub fn spawn(future: impl Future<Output = ()> + 'static) {
    spawn_on_host(CURRENT_HOST.get().expect("spawn was called outside a host's task"), future);
}

pub fn abort_restartable_tasks() {
    RESTARTABLE_TASKS.take().iter().for_each(AbortHandle::abort);
}
