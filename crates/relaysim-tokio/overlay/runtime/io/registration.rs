//! The readiness behind tokio's own `AsyncFd`, Unix sockets and pipes.
//!
//! No I/O driver runs. Each registration has a simulated epoll instance, whose events it takes when it is polled.

use super::ReadyEvent;
use crate::io::{Interest, Ready};
use relaysim_core::task::{poll_budget, ReadReadiness, TaskGroup};
use std::future::poll_fn;
use std::io::{self, ErrorKind::WouldBlock};
use std::os::fd::AsRawFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

/// The build makes the callers of [`Registration`] use this type as `scheduler::Handle`.
pub(crate) struct Handle(io::Result<TaskGroup>);

impl Handle {
    #[track_caller]
    pub(crate) fn current() -> Self {
        let group = TaskGroup::require_io();
        relaysim_libc::require_virtual_std("tokio::io::unix::AsyncFd is not simulated by default");
        Self(group)
    }
}

#[derive(Debug)]
pub(crate) struct Registration {
    group: TaskGroup,
    state: Mutex<State>,
    read_readiness: ReadReadiness,
    reader: Arc<LatestWaker>,
    writer: Arc<LatestWaker>,
}

/// Wakes the latest caller of the `poll_*` methods of one direction.
#[derive(Debug, Default)]
struct LatestWaker(Mutex<Option<Waker>>);

impl LatestWaker {
    fn replace_waker(&self, waker: Option<Waker>) -> Option<Waker> {
        std::mem::replace(&mut self.0.lock().expect("no holder of the lock panics"), waker)
    }
}

impl Wake for LatestWaker {
    fn wake(self: Arc<Self>) {
        self.replace_waker(None).into_iter().for_each(Waker::wake);
    }
}

/// `None` for the asynchronous methods, all of whose callers are woken.
type WakerSlot<'a> = Option<&'a Arc<LatestWaker>>;

#[derive(Debug)]
struct State {
    poll: mio::Poll,
    events: mio::Events,
    ready: Ready,
    event_count: u64,
}

impl State {
    fn create_event(&self, interest: Interest) -> ReadyEvent {
        ReadyEvent { tick: self.event_count as _, ready: self.ready.intersection(interest), is_shutdown: false }
    }
}

impl Registration {
    pub(crate) fn new_with_interest_and_handle(
        source: &mut impl mio::event::Source,
        interest: Interest,
        handle: Handle,
    ) -> io::Result<Self> {
        let (group, poll) = (handle.0?, mio::Poll::new()?);
        group.set_close_callback(relaysim_libc::wake_epoll_waiters);
        poll.registry().register(source, mio::Token(0), interest.to_mio())?;
        let state = State { poll, events: mio::Events::with_capacity(1), ready: Ready::EMPTY, event_count: 0 };
        let read_readiness = ReadReadiness::default();
        Ok(Self { group, state: state.into(), read_readiness, reader: Arc::default(), writer: Arc::default() })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    pub(crate) fn deregister(&mut self, source: &mut impl mio::event::Source) -> io::Result<()> {
        self.lock_state().poll.registry().deregister(source)
    }

    fn update_readiness(&self, interest: Interest) -> io::Result<ReadyEvent> {
        self.group.check_open()?;
        let state = &mut *self.lock_state();
        state.poll.poll(&mut state.events, Some(Duration::ZERO))?;
        for event in &state.events {
            state.ready |= Ready::from_mio(event);
            state.event_count += 1;
        }
        Ok(state.create_event(interest))
    }

    /// A later event keeps the readiness, and a closed direction stays closed.
    pub(crate) fn clear_readiness(&self, event: ReadyEvent) {
        let state = &mut *self.lock_state();
        if state.create_event(Interest::READABLE).tick == event.tick {
            state.ready = state.ready - (event.ready - Ready::READ_CLOSED - Ready::WRITE_CLOSED);
        }
    }

    /// The first poll already finds the actual readiness.
    pub(crate) fn assume_ready(&self, _: Ready) {}

    fn poll_ready(&self, cx: &mut Context<'_>, interest: Interest, slot: WakerSlot<'_>) -> Poll<io::Result<ReadyEvent>> {
        let address = self as *const Self as usize + usize::from(interest.is_writable());
        self.read_readiness.reset_turn(self.group);
        self.group.poll_with_driver(address, cx, |cx| self.poll_event(cx, interest, slot))
    }

    fn poll_event(&self, cx: &mut Context<'_>, interest: Interest, slot: WakerSlot<'_>) -> Poll<io::Result<ReadyEvent>> {
        let is_cached = !self.lock_state().create_event(interest).ready.is_empty();
        let event = self.update_readiness(interest)?;
        if event.ready.is_empty() {
            let mut waker = cx.waker().clone();
            if let Some(slot) = slot {
                slot.replace_waker(Some(std::mem::replace(&mut waker, slot.clone().into())));
            }
            relaysim_libc::watch_descriptor(self.lock_state().poll.as_raw_fd(), &waker);
            return Poll::Pending;
        }
        if !is_cached {
            self.group.record_omitted_turn();
        }
        poll_budget(cx).map(|()| Ok(event))
    }

    pub(crate) fn poll_read_ready(&self, cx: &mut Context<'_>) -> Poll<io::Result<ReadyEvent>> {
        self.poll_ready(cx, Interest::READABLE, Some(&self.reader))
    }

    pub(crate) fn poll_write_ready(&self, cx: &mut Context<'_>) -> Poll<io::Result<ReadyEvent>> {
        self.poll_ready(cx, Interest::WRITABLE, Some(&self.writer))
    }

    pub(crate) async fn readiness(&self, interest: Interest) -> io::Result<ReadyEvent> {
        poll_fn(|cx| self.poll_ready(cx, interest, None)).await
    }

    fn poll_io<R>(
        &self,
        cx: &mut Context<'_>,
        interest: Interest,
        slot: WakerSlot<'_>,
        mut operation: impl FnMut() -> io::Result<R>,
    ) -> Poll<io::Result<R>> {
        loop {
            let event = std::task::ready!(self.poll_ready(cx, interest, slot))?;
            match operation() {
                Err(error) if error.kind() == WouldBlock => self.clear_readiness(event),
                result => return Poll::Ready(result),
            }
        }
    }

    pub(crate) fn poll_read_io<R>(
        &self,
        cx: &mut Context<'_>,
        operation: impl FnMut() -> io::Result<R>,
    ) -> Poll<io::Result<R>> {
        self.poll_io(cx, Interest::READABLE, Some(&self.reader), operation)
    }

    pub(crate) fn poll_write_io<R>(
        &self,
        cx: &mut Context<'_>,
        operation: impl FnMut() -> io::Result<R>,
    ) -> Poll<io::Result<R>> {
        self.poll_io(cx, Interest::WRITABLE, Some(&self.writer), operation)
    }

    pub(crate) async fn async_io<R>(
        &self,
        interest: Interest,
        mut operation: impl FnMut() -> io::Result<R>,
    ) -> io::Result<R> {
        poll_fn(|cx| self.poll_io(cx, interest, None, &mut operation)).await
    }

    pub(crate) fn try_io<R>(&self, interest: Interest, operation: impl FnOnce() -> io::Result<R>) -> io::Result<R> {
        if interest == Interest::READABLE {
            return self.read_readiness.try_read(self.group, || self.call_if_ready(interest, operation));
        }
        self.call_if_ready(interest, operation)
    }

    fn call_if_ready<R>(&self, interest: Interest, operation: impl FnOnce() -> io::Result<R>) -> io::Result<R> {
        let event = self.update_readiness(interest)?;
        let result = if event.ready.is_empty() { Err(WouldBlock.into()) } else { operation() };
        if result.as_ref().is_err_and(|error| error.kind() == WouldBlock) {
            self.clear_readiness(event);
        }
        result
    }
}
