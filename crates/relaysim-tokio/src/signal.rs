//! Signals, which the `stop` and `signal` faults send.

use std::io;

/// Waits for `SIGINT`.
pub async fn ctrl_c() -> io::Result<()> {
    unix::signal(unix::SignalKind::interrupt())?.recv().await;
    Ok(())
}

/// Listeners for any Unix signal.
pub mod unix {
    pub use real::signal::unix::SignalKind;
    use relaysim_core::signal::SignalListener;
    use relaysim_core::task::TaskGroup;
    use std::io;
    use std::task::{Context, Poll};

    const MAX_SIGNAL_NUMBER: i32 = 64;
    /// tokio installs no handler for these.
    const FORBIDDEN_SIGNALS: [i32; 5] = [libc::SIGKILL, libc::SIGSTOP, libc::SIGILL, libc::SIGFPE, libc::SIGSEGV];

    /// A listener for one kind of signal.
    #[derive(Debug)]
    pub struct Signal {
        listener: SignalListener,
        group: TaskGroup,
    }

    /// Creates a listener. From then on, that signal no longer ends the process.
    #[track_caller]
    pub fn signal(kind: SignalKind) -> io::Result<Signal> {
        let group = TaskGroup::require_io()?;
        let signal_number = kind.as_raw_value();
        if !(1..=MAX_SIGNAL_NUMBER).contains(&signal_number) || FORBIDDEN_SIGNALS.contains(&signal_number) {
            return Err(io::Error::other(format!("signal {signal_number} cannot have a listener")));
        }
        Ok(Signal { listener: SignalListener::new(signal_number), group })
    }

    impl Signal {
        /// Waits for the next signal.
        pub async fn recv(&mut self) -> Option<()> {
            std::future::poll_fn(|cx| self.poll_recv(cx)).await
        }

        /// The polling form of [`Self::recv`].
        pub fn poll_recv(&mut self, cx: &mut Context<'_>) -> Poll<Option<()>> {
            // In tokio, the driver of any runtime notifies the listeners of all.
            if !self.group.is_only_io_group() || self.group.is_closed() {
                return self.listener.poll_receive(cx).map(Some);
            }
            let address = std::ptr::from_ref(self).addr();
            let result = std::task::ready!(
                self.group.poll_with_driver(address, cx, |cx| self.listener.poll_receive(cx).map(Ok))
            );
            self.group.record_omitted_turn();
            Poll::Ready(result.ok())
        }
    }
}
