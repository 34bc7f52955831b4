//! Signals. No fault sends one, so a listener waits for as long as its process lives.

use std::io;

/// Waits for `SIGINT`.
pub async fn ctrl_c() -> io::Result<()> {
    unix::signal(unix::SignalKind::interrupt())?.recv().await;
    Ok(())
}

/// Listeners for any Unix signal.
pub mod unix {
    pub use real::signal::unix::SignalKind;
    use std::task::{Context, Poll};

    /// A listener for one kind of signal.
    #[derive(Debug)]
    pub struct Signal(());

    /// Creates a listener.
    pub fn signal(_kind: SignalKind) -> std::io::Result<Signal> {
        Ok(Signal(()))
    }

    impl Signal {
        /// Waits for the next signal.
        pub async fn recv(&mut self) -> Option<()> {
            std::future::poll_fn(|cx| self.poll_recv(cx)).await
        }

        /// The polling form of [`Self::recv`].
        pub fn poll_recv(&mut self, _cx: &mut Context<'_>) -> Poll<Option<()>> {
            Poll::Pending
        }
    }
}
