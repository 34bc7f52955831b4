//! The socket of a snapshot server: its path, and the transfer of descriptors.

use relaysim_format::{BuildId, Bundle, encode_json};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use std::fs;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(1));

pub(crate) fn send_descriptor(socket: &UnixStream, descriptor: impl AsFd) -> io::Result<()> {
    let (mut space, descriptors) = ([MaybeUninit::uninit(); CONTROL_BYTES], [descriptor.as_fd()]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
    Ok(())
}

pub(crate) fn receive_descriptor(socket: &UnixStream) -> io::Result<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::empty())?;
    let descriptor = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    let descriptor = descriptor.ok_or(io::ErrorKind::UnexpectedEof)?;
    rustix::io::fcntl_setfd(&descriptor, rustix::io::FdFlags::CLOEXEC)?;
    Ok(descriptor)
}

/// It is independent of `TMPDIR`, which can differ between terminals and exceed the length of a socket's path.
pub(crate) fn get_socket_directory() -> PathBuf {
    format!("/tmp/relaysim-open-{}", rustix::process::geteuid().as_raw()).into()
}

/// Every copy of a bundle has the same path. Fails unless `directory` is private.
pub(crate) fn get_socket_path(directory: &Path, bundle: &Bundle) -> io::Result<PathBuf> {
    let metadata = fs::symlink_metadata(directory)?;
    if !metadata.is_dir() || metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o077 != 0 {
        let message = format!("{} must be a directory of this user with mode 700", directory.display());
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    let key = encode_json(&(env!("CARGO_PKG_VERSION"), bundle.build_id, &bundle.spec, bundle.summary.trace_hash))?;
    Ok(directory.join(format!("{:.32}", BuildId::compute(&key))))
}
