//! Resumes runs from the snapshots of another process.

use crate::resumed_run::{REPLY_TIMEOUT, ResumedRun, read_integer};
use crate::snapshot_socket::{get_socket_directory, get_socket_path, receive_descriptor};
use relaysim_format::{Bundle, RequiredOutput, RunRequest, SnapshotCatalog, decode_json};
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

/// The snapshots that a [`SnapshotServer`](crate::SnapshotServer) in another process has of a bundle.
#[derive(Debug)]
pub struct SnapshotClient {
    path: PathBuf,
}

impl SnapshotClient {
    /// Returns `None` unless a server has created its socket.
    pub fn find_server(bundle: &Bundle) -> Option<Self> {
        get_socket_path(&get_socket_directory(), bundle).ok().filter(|path| path.exists()).map(|path| Self { path })
    }

    fn open_connection(&self) -> io::Result<(UnixStream, SnapshotCatalog, Vec<File>)> {
        let mut connection = UnixStream::connect(&self.path)?;
        connection.set_read_timeout(Some(REPLY_TIMEOUT))?;
        let mut greeting = vec![0; read_integer(&connection)? as usize];
        connection.read_exact(&mut greeting)?;
        let (catalog, file_count): (_, usize) = decode_json(&greeting)?;
        let files =
            (0..file_count).map(|_| receive_descriptor(&connection).map(File::from)).collect::<io::Result<_>>()?;
        Ok((connection, catalog, files))
    }

    /// Returns the server's `shared_files`, whose offsets all clients share.
    pub fn receive_shared_files(&self) -> Option<Vec<File>> {
        self.open_connection().ok().map(|(.., files)| files)
    }

    /// Forks the latest snapshot that can serve `request`, if there is one.
    pub fn resume_run(&self, request: &RunRequest, output: &RequiredOutput) -> Option<ResumedRun> {
        let (mut connection, catalog, _) = self.open_connection().ok()?;
        connection.write_all(&(catalog.find_snapshot(request, output)? as u32).to_le_bytes()).ok()?;
        let process_id = read_integer(&connection).ok()? as i32;
        let socket = receive_descriptor(&connection).ok()?.into();
        Some(ResumedRun { socket, process_id, _owner: Box::new(connection) })
    }
}
