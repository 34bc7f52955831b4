//! Graceful shutdown on a signal.

use rustix::process::{Signal, getpid, kill_process};
use std::time::Duration;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Returns a token that `SIGINT` or `SIGTERM` cancels.
pub fn listen_for_shutdown() -> std::io::Result<CancellationToken> {
    let shutdown = CancellationToken::new();
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let (mut signals, shutdown) = (signal(kind)?, shutdown.clone());
        tokio::spawn(async move {
            signals.recv().await;
            shutdown.cancel();
        });
    }
    Ok(shutdown)
}

/// Makes Ctrl-Z stop the process only between write transactions, which block the other commands in `directory`.
pub fn defer_suspension(directory: relaysim_campaign::OutputDirectory) -> std::io::Result<()> {
    let mut requests = signal(SignalKind::from_raw(Signal::TSTP.as_raw()))?;
    let mut continuations = signal(SignalKind::from_raw(Signal::CONT.as_raw()))?;
    tokio::spawn(async move {
        while requests.recv().await.is_some() {
            let _guard = directory.pause_writes().await;
            // Another thread can receive the signal, so only a later SIGCONT shows that this one has stopped.
            let _ = tokio::time::timeout(Duration::ZERO, continuations.recv()).await;
            if kill_process(getpid(), Signal::STOP).is_ok() {
                continuations.recv().await;
            }
        }
    });
    Ok(())
}
