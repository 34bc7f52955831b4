//! The file of `inotify_init`. The guard's file systems resolve the paths, and report the operations on watched inodes.

use super::combine_events;
use super::{LocalFile, Message, Waiters, get_tables, open_file, with_local_file};
use crate::errors::{create_error, get_errno};
use libc::*;
use relaysim_core::net::ReceiveMode;
use relaysim_model::{FileEvent, InotifyCall};
use std::cell::{Cell, RefCell};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, IoSlice};
use std::rc::{Rc, Weak};

/// Linux's `fs.inotify.max_user_instances` and `max_queued_events`.
const MAX_INSTANCE_COUNT: usize = 128;
const MAX_QUEUE_LENGTH: usize = 16_384;
/// Older versions of the libc crate lack these.
const IN_EXCL_UNLINK: u32 = 0x0400_0000;
const IN_MASK_CREATE: u32 = 0x1000_0000;
const IN_MASK_ADD: u32 = 0x2000_0000;
const UNDEFINED_BITS: u32 = 0x08ff_1000;
const OVERFLOW_WATCH_DESCRIPTOR: c_int = -1;

struct Watch {
    descriptor: c_int,
    mask: u32,
}

#[derive(Default)]
pub(super) struct Inotify {
    /// By inode number.
    watches: RefCell<BTreeMap<u64, Watch>>,
    last_watch_descriptor: Cell<c_int>,
    /// Each is an `inotify_event` with its name.
    records: RefCell<VecDeque<Vec<u8>>>,
    has_queued_overflow: Cell<bool>,
    waiters: Waiters,
}

/// Serves `call` for the current process. The error is an `errno` value.
pub fn manage_inotify(call: InotifyCall<'_>) -> Result<usize, c_int> {
    let list_instances = || {
        let tables = get_tables();
        tables.inotify_instances.borrow_mut().retain(|instance| instance.strong_count() > 0);
        Vec::from_iter(tables.inotify_instances.borrow().iter().filter_map(Weak::upgrade))
    };
    let result = match call {
        InotifyCall::Create { flags } if flags & !(IN_CLOEXEC | IN_NONBLOCK) != 0 => return Err(EINVAL),
        InotifyCall::Create { .. } if list_instances().len() >= MAX_INSTANCE_COUNT => return Err(EMFILE),
        InotifyCall::Create { flags } => {
            let instance = Rc::<Inotify>::default();
            get_tables().inotify_instances.borrow_mut().push(Rc::downgrade(&instance));
            open_file(instance, flags)
        }
        InotifyCall::AddWatch { descriptor, inode_number, mask } => {
            with_local_file(descriptor, |_, instance: &Inotify| instance.add_watch(inode_number, mask))
        }
        InotifyCall::RemoveWatch { descriptor, watch_descriptor } => {
            with_local_file(descriptor, |_, instance: &Inotify| instance.remove_watch(watch_descriptor))
        }
        InotifyCall::Report(event) => {
            list_instances().iter().for_each(|instance| instance.report_event(event));
            0
        }
    };
    usize::try_from(result).map_err(|_| get_errno(io::Error::last_os_error()))
}

fn encode_record(watch_descriptor: c_int, mask: u32, cookie: u32, name: &[u8]) -> Vec<u8> {
    const HEADER_LENGTH: usize = size_of::<inotify_event>();
    let padded_length = if name.is_empty() { 0 } else { (name.len() + 1).next_multiple_of(HEADER_LENGTH) };
    let header = [watch_descriptor.cast_unsigned(), mask, cookie, padded_length as u32].map(u32::to_ne_bytes);
    let mut record = [header.as_flattened(), name].concat();
    record.resize(HEADER_LENGTH + padded_length, 0);
    record
}

fn encode_overflow() -> Vec<u8> {
    encode_record(OVERFLOW_WATCH_DESCRIPTOR, IN_Q_OVERFLOW, 0, b"")
}

impl Inotify {
    fn add_watch(&self, inode_number: Result<u64, c_int>, mask: u32) -> io::Result<c_int> {
        if mask == 0 || mask & UNDEFINED_BITS != 0 || mask & IN_MASK_ADD != 0 && mask & IN_MASK_CREATE != 0 {
            return create_error(EINVAL);
        }
        match self.watches.borrow_mut().entry(inode_number.or_else(create_error)?) {
            Entry::Occupied(_) if mask & IN_MASK_CREATE != 0 => create_error(EEXIST),
            Entry::Occupied(entry) => {
                let watch = entry.into_mut();
                watch.mask = if mask & IN_MASK_ADD == 0 { mask } else { mask | watch.mask };
                Ok(watch.descriptor)
            }
            Entry::Vacant(entry) => {
                self.last_watch_descriptor.update(|descriptor| descriptor + 1);
                Ok(entry.insert(Watch { descriptor: self.last_watch_descriptor.get(), mask }).descriptor)
            }
        }
    }

    fn remove_watch(&self, descriptor: c_int) -> io::Result<c_int> {
        if self.watches.borrow_mut().extract_if(.., |_, watch| watch.descriptor == descriptor).next().is_none() {
            return create_error(EINVAL);
        }
        self.queue_record(encode_record(descriptor, IN_IGNORED, 0, b""));
        Ok(0)
    }

    fn report_event(&self, event: &FileEvent) {
        let watch = self.watches.borrow().get(&event.inode_number).map(|watch| (watch.descriptor, watch.mask));
        let Some((descriptor, mask)) = watch else { return };
        let is_selected = event.mask & mask & IN_ALL_EVENTS != 0 && event.mask & mask & IN_EXCL_UNLINK == 0;
        if is_selected {
            let name = event.name.split(|&byte| byte == 0).next().unwrap_or_default();
            self.queue_record(encode_record(descriptor, event.mask & !IN_EXCL_UNLINK, event.cookie, name));
        }
        if event.mask == IN_DELETE_SELF || is_selected && mask & IN_ONESHOT != 0 {
            _ = self.remove_watch(descriptor);
        }
    }

    /// A record that equals the last one is merged with it.
    fn queue_record(&self, record: Vec<u8>) {
        let mut records = self.records.borrow_mut();
        if records.len() < MAX_QUEUE_LENGTH {
            if records.back() == Some(&record) {
                return;
            }
            records.push_back(record);
        } else if !self.has_queued_overflow.replace(true) {
            records.push_back(encode_overflow());
        }
        drop(records);
        self.waiters.wake_all();
    }
}

impl LocalFile for Inotify {
    fn get_events(&self) -> c_int {
        combine_events([(EPOLLIN, !self.records.borrow().is_empty())])
    }

    fn get_waiters(&self) -> &Waiters {
        &self.waiters
    }

    fn get_mode(&self) -> (mode_t, c_int) {
        (0, O_RDONLY)
    }

    fn send_data(&self, _: &[IoSlice<'_>], _: &[u8]) -> io::Result<usize> {
        create_error(EBADF)
    }

    fn receive_data(&self, capacity: usize, mode: ReceiveMode) -> io::Result<Message> {
        let (mut records, mut message, mut record_count) = (self.records.borrow_mut(), Message::default(), 0);
        while let Some(record) =
            records.get(record_count).filter(|record| message.payload.len() + record.len() <= capacity)
        {
            message.payload.extend(record);
            record_count += 1;
        }
        if record_count == 0 {
            return create_error(if records.is_empty() { EAGAIN } else { EINVAL });
        }
        if matches!(mode, ReceiveMode::Consume) {
            let overflow_record = encode_overflow();
            let has_read_overflow = records.drain(..record_count).any(|record| record == overflow_record);
            self.has_queued_overflow.update(|is_queued| is_queued && !has_read_overflow);
        }
        Ok(message)
    }
}
