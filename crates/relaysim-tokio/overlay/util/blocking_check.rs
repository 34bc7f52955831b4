//! Keeps tokio's check of the sockets that `from_std` receives, although tokio is compiled without debug assertions.

#[track_caller]
pub(crate) fn check_socket_for_blocking(socket: &impl std::os::fd::AsFd) -> std::io::Result<()> {
    assert!(
        cfg!(tokio_allow_from_blocking_fd) || socket2::SockRef::from(socket).nonblocking()?,
        "from_std was called with a blocking socket; call set_nonblocking(true) first"
    );
    Ok(())
}
