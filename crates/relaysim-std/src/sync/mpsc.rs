//! As in std. The simulator cannot see the atomics of the real channel, so a non-blocking receive gives a spin hint.

use std::sync::mpsc as real;
pub use std::sync::mpsc::*;
use std::time::Duration;
use std::{fmt, ops};

/// As in std.
#[must_use]
pub fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let (sender, receiver) = real::channel();
    (sender, Receiver(receiver))
}

/// As in std.
#[must_use]
pub fn sync_channel<T>(bound: usize) -> (SyncSender<T>, Receiver<T>) {
    let (sender, receiver) = real::sync_channel(bound);
    (sender, Receiver(receiver))
}

/// As in std.
pub struct Receiver<T>(real::Receiver<T>);

impl<T> Receiver<T> {
    /// As in std.
    pub fn try_recv(&self) -> Result<T, TryRecvError> {
        self.0.try_recv().inspect_err(|_| crate::hint::spin_loop())
    }

    /// As in std.
    pub fn try_iter(&self) -> TryIter<'_, T> {
        crate::hint::spin_loop();
        self.0.try_iter()
    }

    /// As in std.
    pub fn recv(&self) -> Result<T, RecvError> {
        self.0.recv()
    }

    /// As in std.
    pub fn recv_timeout(&self, timeout: Duration) -> Result<T, RecvTimeoutError> {
        self.0.recv_timeout(timeout)
    }

    /// As in std.
    pub fn iter(&self) -> Iter<'_, T> {
        self.0.iter()
    }
}

impl<'a, T> IntoIterator for &'a Receiver<T> {
    type Item = T;
    type IntoIter = Iter<'a, T>;

    fn into_iter(self) -> Iter<'a, T> {
        self.0.iter()
    }
}

impl<T> IntoIterator for Receiver<T> {
    type Item = T;
    type IntoIter = IntoIter<T>;

    fn into_iter(self) -> IntoIter<T> {
        self.0.into_iter()
    }
}

/// For later additions.
impl<T> ops::Deref for Receiver<T> {
    type Target = real::Receiver<T>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T> fmt::Debug for Receiver<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
