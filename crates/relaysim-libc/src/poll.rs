//! `epoll`, `poll` and `eventfd`.

use crate::descriptor::{Direction, Restart, Target, is_simulated};
use crate::errors::{convert_result, create_error, fail_unsupported};
use crate::local::{EventCounter, LocalFile, OpenFile, Waiters, find_file, list_files, open_file, with_local_file};
use libc::*;
use relaysim_core::net::Socket;
use relaysim_core::signal::block_interruptibly;
use std::any::Any;
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::io;
use std::rc::{Rc, Weak};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Wake, Waker};
use std::time::Duration;

/// The descriptors that may be ready, in the order of their events.
#[derive(Default)]
struct ReadyQueue {
    descriptors: Mutex<VecDeque<c_int>>,
    waiters: Waiters,
}

impl ReadyQueue {
    fn lock_descriptors(&self) -> MutexGuard<'_, VecDeque<c_int>> {
        self.descriptors.lock().expect("no holder of the lock panics")
    }
}

/// The waker of one registered descriptor.
struct QueueEntry {
    descriptor: c_int,
    is_queued: AtomicBool,
    queue: Arc<ReadyQueue>,
}

impl Wake for QueueEntry {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Relaxed) {
            self.queue.lock_descriptors().push_back(self.descriptor);
        }
        self.queue.waiters.wake_all();
    }
}

struct Registration {
    /// Zero after the event of an `EPOLLONESHOT` registration.
    interest: c_int,
    token: u64,
    entry: Arc<QueueEntry>,
    waker: Waker,
    /// A duplicate keeps the registration of a local file after its descriptor has been closed.
    local_file: Weak<OpenFile>,
}

impl Registration {
    fn find_target(&self) -> Option<Target> {
        self.local_file
            .upgrade()
            .map(Target::Local)
            .or_else(|| Socket::find_registered(self.entry.descriptor).map(Target::Network))
    }
}

/// Invariant: each registered descriptor is in the queue, or its next event wakes its entry.
#[derive(Default)]
struct Epoll {
    registrations: RefCell<BTreeMap<c_int, Registration>>,
    queue: Arc<ReadyQueue>,
}

impl Epoll {
    fn register_descriptor(&self, descriptor: c_int, event: epoll_event) {
        let mut registrations = self.registrations.borrow_mut();
        let registration = registrations.entry(descriptor).or_insert_with(|| {
            let entry = Arc::new(QueueEntry { descriptor, is_queued: false.into(), queue: self.queue.clone() });
            // This keeps the number known after its close.
            drop(Socket::find_registered(descriptor));
            let local_file = find_file(descriptor).as_ref().map(Rc::downgrade).unwrap_or_default();
            Registration { interest: 0, token: 0, waker: entry.clone().into(), entry, local_file }
        });
        (registration.interest, registration.token) = (event.events.cast_signed() | EPOLLERR | EPOLLHUP, event.u64);
        registration.waker.wake_by_ref();
    }

    /// Returns the event of `descriptor`, which has just left the queue.
    fn take_event(&self, descriptor: c_int) -> Option<epoll_event> {
        let mut registrations = self.registrations.borrow_mut();
        // A close wakes the entry, and ends the registration.
        let Some(target) = registrations.get(&descriptor)?.find_target() else {
            return registrations.remove(&descriptor).and(None);
        };
        let Registration { interest, token, entry, waker, .. } = registrations.get_mut(&descriptor)?;
        entry.is_queued.swap(false, Relaxed).then_some(())?;
        target.watch_events(*interest, waker);
        let events = Some(target.get_events() & *interest).filter(|&events| events != 0)?;
        if *interest & EPOLLONESHOT != 0 {
            *interest = 0;
        } else if *interest & EPOLLET == 0 {
            waker.wake_by_ref();
        }
        Some(epoll_event { events: events.cast_unsigned(), u64: *token })
    }

    fn take_events(&self, capacity: usize) -> io::Result<Vec<epoll_event>> {
        let queued_count = self.queue.lock_descriptors().len();
        let descriptors = (0..queued_count).map_while(|_| self.queue.lock_descriptors().pop_front());
        let events = Vec::from_iter(descriptors.filter_map(|descriptor| self.take_event(descriptor)).take(capacity));
        if events.is_empty() { create_error(EAGAIN) } else { Ok(events) }
    }
}

impl LocalFile for Epoll {
    fn get_events(&self) -> c_int {
        let get_events = |descriptor| {
            let registrations = self.registrations.borrow();
            let registration = registrations.get(&descriptor)?;
            Some(registration.find_target()?.get_events() & registration.interest)
        };
        while let Some(descriptor) = { self.queue.lock_descriptors().front().copied() } {
            if get_events(descriptor).is_some_and(|events| events != 0) {
                return EPOLLIN;
            }
            self.queue.lock_descriptors().pop_front();
            self.take_event(descriptor);
        }
        0
    }

    fn get_waiters(&self) -> &Waiters {
        &self.queue.waiters
    }
}

/// A negative timeout is infinite.
fn convert_timeout(timeout_ms: c_int) -> Option<Duration> {
    timeout_ms.try_into().ok().map(Duration::from_millis)
}

/// Wakes `waker` at the next event that can make `descriptor` readable.
pub fn watch_descriptor(descriptor: c_int, waker: &Waker) {
    Target::find(descriptor).inspect(|target| target.watch_events(EPOLLIN, waker));
}

/// Makes every waiter of an epoll instance of the process repeat its attempt, because its runtime may have shut down.
pub fn wake_epoll_waiters() {
    let instances = list_files().into_iter().filter(|local| (&*local.file as &dyn Any).is::<Epoll>());
    instances.for_each(|local| local.file.get_waiters().wake_all());
}

/// `eventfd(2)`.
pub unsafe fn eventfd(count: c_uint, flags: c_int) -> c_int {
    open_file(Rc::new(EventCounter::new(count.into(), flags & EFD_SEMAPHORE != 0)), flags)
}

/// `epoll_create(2)`.
pub unsafe fn epoll_create(_size: c_int) -> c_int {
    open_file(Rc::<Epoll>::default(), 0)
}

/// `epoll_create1(2)`.
pub unsafe fn epoll_create1(_flags: c_int) -> c_int {
    open_file(Rc::<Epoll>::default(), 0)
}

/// `epoll_ctl(2)`.
pub unsafe fn epoll_ctl(descriptor: c_int, operation: c_int, target: c_int, event: *mut epoll_event) -> c_int {
    with_local_file(descriptor, |_, epoll: &Epoll| {
        // Linux returns this error for a regular file.
        if is_simulated(target) { Target::require(target) } else { create_error(EPERM) }?;
        let is_registered = epoll.registrations.borrow().contains_key(&target);
        match (operation, is_registered) {
            // SAFETY: the caller guarantees the event.
            (EPOLL_CTL_ADD, false) | (EPOLL_CTL_MOD, true) => epoll.register_descriptor(target, unsafe { *event }),
            (EPOLL_CTL_DEL, true) => drop(epoll.registrations.borrow_mut().remove(&target)),
            (EPOLL_CTL_ADD, true) => return create_error(EEXIST),
            (EPOLL_CTL_MOD | EPOLL_CTL_DEL, false) => return create_error(ENOENT),
            _ => return create_error(EINVAL),
        }
        Ok(0)
    })
}

/// `epoll_wait(2)`.
pub unsafe fn epoll_wait(descriptor: c_int, output: *mut epoll_event, capacity: c_int, timeout_ms: c_int) -> c_int {
    with_local_file(descriptor, |file, epoll: &Epoll| {
        let target = Target::Local(file.clone());
        let take_events = || if capacity > 0 { epoll.take_events(capacity as usize) } else { create_error(EINVAL) };
        let events = target.retry_operation(Direction::Read, convert_timeout(timeout_ms), Restart::Never, take_events);
        let events = events.transpose()?.unwrap_or_default();
        // SAFETY: the caller guarantees `capacity` events at `output`.
        unsafe { output.copy_from_nonoverlapping(events.as_ptr(), events.len()) };
        Ok(events.len() as c_int)
    })
}

/// `poll(2)`.
pub unsafe fn poll(entries: *mut pollfd, count: nfds_t, timeout_ms: c_int) -> c_int {
    if !relaysim_core::process::is_std_virtualized() {
        // SAFETY: both functions have the same contract.
        return unsafe { libc::poll(entries, count, timeout_ms) };
    }
    // SAFETY: the caller guarantees `count` entries.
    let entries = if count == 0 { &mut [] } else { unsafe { std::slice::from_raw_parts_mut(entries, count as usize) } };
    let attempts = poll_fn(|context| {
        for pollfd { fd: descriptor, events: interest, revents: events } in entries.iter_mut() {
            *events = match Target::find(*descriptor) {
                Some(target) => {
                    target.watch_events((*interest).into(), context.waker());
                    target.get_events() as c_short & (*interest | POLLERR | POLLHUP)
                }
                None if *descriptor < 0 => 0,
                None if is_simulated(*descriptor) => POLLNVAL,
                None => fail_unsupported(format_args!("poll() of file descriptor {descriptor}")),
            };
        }
        match entries.iter().filter(|entry| entry.revents != 0).count() {
            0 => Poll::Pending,
            ready_count => Poll::Ready(ready_count as c_int),
        }
    });
    let result = block_interruptibly(attempts, convert_timeout(timeout_ms), false);
    convert_result(result.map(Option::unwrap_or_default).or_else(|_| create_error(EINTR)))
}
