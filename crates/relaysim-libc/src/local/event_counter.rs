//! The file of `eventfd`.

use super::combine_events;
use super::{LocalFile, Message, Waiters, gather_bytes};
use crate::errors::create_error;
use libc::{EAGAIN, EINVAL, EPOLLIN, EPOLLOUT, c_int};
use relaysim_core::net::ReceiveMode;
use std::cell::Cell;
use std::io::{IoSlice, Result};

const MAX_COUNT: u64 = u64::MAX - 1;
const VALUE_LENGTH: usize = size_of::<u64>();

pub(crate) struct EventCounter {
    count: Cell<u64>,
    is_semaphore: bool,
    waiters: Waiters,
}

impl EventCounter {
    pub(crate) fn new(count: u64, is_semaphore: bool) -> Self {
        Self { count: count.into(), is_semaphore, waiters: Waiters::default() }
    }

    fn set_count(&self, count: u64) {
        self.count.set(count);
        self.waiters.wake_all();
    }
}

impl LocalFile for EventCounter {
    fn get_events(&self) -> c_int {
        combine_events([(EPOLLIN, self.count.get() > 0), (EPOLLOUT, self.count.get() < MAX_COUNT)])
    }

    fn get_waiters(&self) -> &Waiters {
        &self.waiters
    }

    fn send_data(&self, buffers: &[IoSlice<'_>], _: &[u8]) -> Result<usize> {
        match gather_bytes(buffers, VALUE_LENGTH).try_into().map(u64::from_ne_bytes) {
            Ok(u64::MAX) | Err(_) => return create_error(EINVAL),
            Ok(value) if value > MAX_COUNT - self.count.get() => return create_error(EAGAIN),
            Ok(value) => self.set_count(self.count.get() + value),
        }
        Ok(VALUE_LENGTH)
    }

    fn receive_data(&self, capacity: usize, mode: ReceiveMode) -> Result<Message> {
        let value = match self.count.get() {
            _ if capacity < VALUE_LENGTH || matches!(mode, ReceiveMode::Peek) => return create_error(EINVAL),
            0 => return create_error(EAGAIN),
            _ if self.is_semaphore => 1,
            count => count,
        };
        self.set_count(self.count.get() - value);
        Ok(Message { payload: value.to_ne_bytes().into(), source: Vec::new() })
    }
}
