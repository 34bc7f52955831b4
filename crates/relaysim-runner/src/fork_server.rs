//! The processes that fork once for each run of a build.

use crate::child::ChildGroup;
use crate::launcher::Launcher;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

/// A process whose fork waits for a request. Dropping it kills both.
#[derive(Debug)]
pub(crate) struct ForkServer {
    pub group: ChildGroup,
    /// Keeps the files of its shared libraries.
    pub _launcher: Arc<OnceLock<Launcher>>,
}

/// The idle fork servers of one file, which must not change meanwhile. Clones share them, and the last one ends them.
#[derive(Clone, Debug, Default)]
pub struct ForkServerPool(Arc<PoolState>);

#[derive(Debug, Default)]
struct PoolState {
    servers: Mutex<Vec<ForkServer>>,
    is_unsupported: OnceLock<()>,
}

impl ForkServerPool {
    fn lock_servers(&self) -> MutexGuard<'_, Vec<ForkServer>> {
        self.0.servers.lock().expect("no holder of the lock panics")
    }

    /// Returns an idle server, or else the result of `start_server`. After one `None`, it starts no other.
    pub(crate) fn take_server(&self, start_server: impl FnOnce() -> Option<ForkServer>) -> Option<ForkServer> {
        let idle_server = self.lock_servers().pop();
        let server = idle_server.or_else(|| self.0.is_unsupported.get().is_none().then(start_server)?);
        if server.is_none() {
            self.0.is_unsupported.get_or_init(|| ());
        }
        server
    }

    pub(crate) fn return_server(&self, server: ForkServer) {
        self.lock_servers().push(server);
    }
}
