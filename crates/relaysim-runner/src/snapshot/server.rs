//! Shares a [`SnapshotSet`] with the other processes of its user.
//!
//! On each connection the server sends the catalog and its shared files. The client can then send the index of a
//! snapshot, and receives the process ID and the socket of a fork, which lives until the connection closes.

use super::heap_store::HeapStore;
use super::set::SnapshotSet;
use crate::resumed_run::{ResumedRun, read_integer};
use crate::snapshot_socket::{get_socket_directory, get_socket_path, send_descriptor};
use relaysim_format::{Bundle, encode_json};
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

/// The listening socket for one bundle. Dropping it removes the socket and kills the snapshots.
pub struct SnapshotServer {
    path: PathBuf,
    snapshots: Arc<Mutex<SnapshotSet>>,
    _lock: File,
}

impl SnapshotServer {
    /// Reserves `bundle`. Clients find the server only after [`start_serving`](Self::start_serving).
    pub fn reserve_bundle(bundle: &Bundle) -> io::Result<Self> {
        let directory = get_socket_directory();
        DirBuilder::new().mode(0o700).recursive(true).create(&directory)?;
        let path = get_socket_path(&directory, bundle)?;
        let lock = File::create(path.with_extension("lock"))?;
        lock.try_lock().map_err(|_| io::Error::new(io::ErrorKind::AddrInUse, "another process has it open"))?;
        // A server that was killed has left its socket.
        let _ = fs::remove_file(&path);
        Ok(Self { path, snapshots: Arc::new(Mutex::new(SnapshotSet::new(0))), _lock: lock })
    }

    /// Serves clients on other threads. `on_fork` receives the virtual time of each snapshot that a client uses.
    pub fn start_serving(
        &self,
        mut snapshots: SnapshotSet,
        shared_files: Vec<File>,
        on_fork: fn(u64),
    ) -> io::Result<()> {
        let listener = UnixListener::bind(&self.path)?;
        fs::set_permissions(&self.path, Permissions::from_mode(0o600))?;
        let greeting = encode_json(&(&snapshots.catalog, shared_files.len()))?;
        let heaps = std::mem::take(&mut snapshots.heaps);
        *self.snapshots.lock().unwrap_or_else(PoisonError::into_inner) = snapshots;
        let service = Arc::new(Service { greeting, shared_files, snapshots: self.snapshots.clone(), heaps, on_fork });
        std::thread::Builder::new().spawn(move || {
            for connection in listener.incoming().flatten() {
                let service = service.clone();
                // After any error the connection closes, and the client runs from the start.
                let _ = std::thread::Builder::new().spawn(move || service.serve_client(&connection));
            }
        })?;
        Ok(())
    }
}

impl Drop for SnapshotServer {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
        let _ = fs::remove_file(self.path.with_extension("lock"));
        self.snapshots.lock().unwrap_or_else(PoisonError::into_inner).processes.clear();
    }
}

struct Service {
    greeting: Vec<u8>,
    shared_files: Vec<File>,
    snapshots: Arc<Mutex<SnapshotSet>>,
    /// Outside the lock, so that forks receive them concurrently.
    heaps: HeapStore,
    on_fork: fn(u64),
}

impl Service {
    fn serve_client(&self, mut connection: &UnixStream) -> io::Result<()> {
        connection.write_all(&(self.greeting.len() as u32).to_le_bytes())?;
        connection.write_all(&self.greeting)?;
        self.shared_files.iter().try_for_each(|file| send_descriptor(connection, file))?;

        let index = read_integer(connection)? as usize;
        let mut snapshots = self.snapshots.lock().unwrap_or_else(PoisonError::into_inner);
        let ResumedRun { socket, process_id, _owner } = snapshots.fork_snapshot(index)?;
        (self.on_fork)(snapshots.catalog.entries[index].state.time_ns);
        drop(snapshots);
        self.heaps.write_image(index, &socket)?;
        connection.write_all(&process_id.to_le_bytes())?;
        send_descriptor(connection, socket)?;
        io::copy(&mut connection, &mut io::sink()).map(drop)
    }
}
