//! The changes of keys, and which of them `notify-keyspace-events` publishes.

use bytes::Bytes;

use super::reply::{CommandError, CommandResult, reject};

/// The flags that `A` stands for, in the order in which Redis prints them.
const CLASS_FLAGS: &str = "g$lshzxetda";

/// Each value is the class's flag.
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(u8)]
pub(super) enum EventClass {
    Generic = b'g',
    String = b'$',
    Set = b's',
    Hash = b'h',
    SortedSet = b'z',
    Expired = b'x',
    /// A change that only `WATCH` observes.
    Unpublished = 0,
}

#[derive(Clone, Debug)]
pub(super) struct KeyEvent {
    pub class: EventClass,
    pub name: &'static str,
    pub key: Bytes,
}

#[derive(Clone, Debug, Default)]
pub(super) struct EventFilter(String);

impl EventFilter {
    pub fn parse(flags: &[u8]) -> CommandResult<Self> {
        let flags = String::from_utf8_lossy(flags).replace('A', CLASS_FLAGS);
        match flags.chars().find(|&flag| !CLASS_FLAGS.contains(flag) && !"KE".contains(flag)) {
            None => Ok(Self(flags)),
            Some(flag) if flag.is_ascii_alphabetic() => {
                Err(CommandError::Unsupported(format!("notify-keyspace-events with the flag {flag}")))
            }
            Some(flag) => reject(format!("CONFIG SET failed: invalid event class character {flag:?}")),
        }
    }

    pub fn format_flags(&self) -> String {
        let flags = CLASS_FLAGS.chars().chain(['K', 'E']).filter(|&flag| self.0.contains(flag));
        String::from_iter(flags).replace(CLASS_FLAGS, "A")
    }

    /// Returns the channels and messages for `event`.
    pub fn list_messages(&self, database_index: usize, event: &KeyEvent) -> Vec<[Bytes; 2]> {
        let name = Bytes::from(event.name);
        let candidates = [('K', "keyspace", &event.key, &name), ('E', "keyevent", &name, &event.key)].into_iter();
        candidates
            .filter(|(flag, ..)| self.0.contains(*flag) && self.0.contains(char::from(event.class as u8)))
            .map(|(_, kind, subject, message)| {
                [[format!("__{kind}@{database_index}__:").as_bytes(), subject].concat().into(), message.clone()]
            })
            .collect()
    }
}
