//! The storage of a channel's messages, for one thread. Capacity, waking and closing remain tokio's own code.
//!
//! tokio's lock-free list spreads a nearly empty channel over two large blocks. Here the oldest message is stored in
//! the channel itself, and only a backlog allocates (journal/channel-storage.md).
#![allow(dead_code)]

use super::block::Read;
use std::cell::Cell;
use std::collections::VecDeque;
use std::fmt;
use std::marker::PhantomData;

/// Holds the whole queue, because the receiver passes it to each of its operations.
pub(crate) struct Tx<T> {
    /// If set, it precedes the backlog.
    first_message: Cell<Option<T>>,
    #[allow(clippy::box_collection)]
    backlog: Cell<Option<Box<VecDeque<T>>>>,
    message_count: Cell<usize>,
    is_closed: Cell<bool>,
}

/// The pointer gives it the automatic traits of tokio's type.
pub(crate) struct Rx<T>(PhantomData<*mut T>);

pub(crate) enum TryPopResult<T> {
    Ok(T),
    Empty,
    Closed,
    /// Needs a second thread.
    Busy,
}

pub(crate) fn channel<T>() -> (Tx<T>, Rx<T>) {
    let (first_message, backlog, message_count, is_closed) = Default::default();
    (Tx { first_message, backlog, message_count, is_closed }, Rx(PhantomData))
}

impl<T> Tx<T> {
    #[inline]
    pub(crate) fn push(&self, message: T) {
        if self.message_count.replace(self.message_count.get() + 1) == 0 {
            // The previous value is `None`.
            std::mem::forget(self.first_message.replace(Some(message)));
        } else {
            self.update_backlog(|backlog| backlog.push_back(message));
        }
    }

    pub(crate) fn close(&self) {
        self.is_closed.set(true);
    }

    #[inline(never)]
    fn update_backlog<R>(&self, update: impl FnOnce(&mut VecDeque<T>) -> R) -> R {
        let mut backlog = self.backlog.take().unwrap_or_default();
        let output = update(&mut backlog);
        self.backlog.set(Some(backlog).filter(|backlog| !backlog.is_empty()));
        output
    }
}

impl<T> Rx<T> {
    pub(crate) fn is_empty(&self, queue: &Tx<T>) -> bool {
        self.len(queue) == 0
    }

    pub(crate) fn len(&self, queue: &Tx<T>) -> usize {
        queue.message_count.get()
    }

    #[inline]
    pub(crate) fn pop(&mut self, queue: &Tx<T>) -> Option<Read<T>> {
        if self.is_empty(queue) {
            return queue.is_closed.get().then(|| Read::Closed);
        }
        queue.message_count.set(queue.message_count.get() - 1);
        queue.first_message.take().or_else(|| queue.update_backlog(VecDeque::pop_front)).map(Read::Value)
    }

    pub(crate) fn try_pop(&mut self, queue: &Tx<T>) -> TryPopResult<T> {
        match self.pop(queue) {
            Some(Read::Value(message)) => TryPopResult::Ok(message),
            Some(Read::Closed) => TryPopResult::Closed,
            None => TryPopResult::Empty,
        }
    }

    /// Dropping the queue frees its memory.
    pub(super) unsafe fn free_blocks(&mut self) {}
}

impl<T> fmt::Debug for Tx<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Tx").field("message_count", &self.message_count.get()).finish_non_exhaustive()
    }
}

impl<T> fmt::Debug for Rx<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Rx")
    }
}
