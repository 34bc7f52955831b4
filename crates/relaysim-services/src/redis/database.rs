//! The keys of one database.
//!
//! Invariant: the server calls [`Database::set_time`] before each command, so a command sees no expired key.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use bytes::Bytes;
use indexmap::{IndexMap, IndexSet};
use ordered_float::OrderedFloat;

use super::notifications::{EventClass, KeyEvent};
use super::reply::{CommandError, CommandResult};

/// The defaults of `zset-max-listpack-entries` and `zset-max-listpack-value`.
const MAX_LISTPACK_LENGTH: usize = 128;
const MAX_LISTPACK_MEMBER_LENGTH: usize = 64;

pub(super) type Hash = IndexMap<Bytes, Bytes>;
pub(super) type Set = IndexSet<Bytes>;

#[derive(Clone, Default)]
pub(super) struct SortedSet {
    scores: BTreeMap<Bytes, f64>,
    order: BTreeSet<(OrderedFloat<f64>, Bytes)>,
    /// Whether Redis would have converted the set from a listpack, which stores -0 as 0.
    is_skiplist: bool,
}

impl SortedSet {
    pub fn len(&self) -> usize {
        self.scores.len()
    }

    pub fn get_score(&self, member: &Bytes) -> Option<f64> {
        self.scores.get(member).copied()
    }

    pub fn insert(&mut self, member: &Bytes, score: f64) {
        self.remove(member);
        self.is_skiplist |= self.len() >= MAX_LISTPACK_LENGTH || member.len() > MAX_LISTPACK_MEMBER_LENGTH;
        let score = if self.is_skiplist { score } else { score + 0.0 };
        self.scores.insert(member.clone(), score);
        self.order.insert((score.into(), member.clone()));
    }

    pub fn remove(&mut self, member: &Bytes) -> bool {
        self.scores.remove_entry(member).is_some_and(|(member, score)| self.order.remove(&(score.into(), member)))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&Bytes, f64)> {
        self.order.iter().map(|(score, member)| (member, score.0))
    }
}

/// A type of value.
pub(super) trait Typed: Default {
    const CLASS: EventClass;
    fn downcast(value: &mut Value) -> Option<&mut Self>;
    fn into_value(self) -> Value;
}

macro_rules! define_values {
    ($($variant:ident($type:ty) = $name:literal),*) => {
        #[derive(Clone)]
        pub(super) enum Value { $($variant($type)),* }

        impl Value {
            pub fn get_type_name(&self) -> &'static str {
                match self { $(Self::$variant(_) => $name),* }
            }

            fn count_elements(&self) -> usize {
                match self { $(Self::$variant(value) => value.len()),* }
            }
        }

        $(impl Typed for $type {
            const CLASS: EventClass = EventClass::$variant;

            fn downcast(value: &mut Value) -> Option<&mut Self> {
                if let Value::$variant(value) = value { Some(value) } else { None }
            }

            fn into_value(self) -> Value {
                Value::$variant(self)
            }
        })*
    };
}

define_values!(String(Bytes) = "string", Hash(Hash) = "hash", Set(Set) = "set", SortedSet(SortedSet) = "zset");

#[derive(Clone)]
pub(super) struct Entry {
    pub value: Value,
    /// The last millisecond of the wall clock in which the key exists.
    pub deadline_ms: Option<i64>,
}

#[derive(Clone, Default)]
pub(super) struct Database {
    /// Ordered by the cursor of `SCAN`, which no insertion changes.
    entries: BTreeMap<(u64, Bytes), Entry>,
    deadlines: BTreeSet<(i64, Bytes)>,
    pub now_ms: i64,
    /// The changes that the server has not yet published.
    pub events: Vec<KeyEvent>,
}

fn locate_key(key: &Bytes) -> (u64, Bytes) {
    // A cursor of 0 ends a scan, and some clients parse cursors as signed numbers.
    (BuildHasherDefault::<DefaultHasher>::default().hash_one(key) >> 1 | 1, key.clone())
}

impl Database {
    /// Also deletes the keys that have expired.
    pub fn set_time(&mut self, now_ms: i64) {
        self.now_ms = now_ms;
        while let Some((_, key)) = self.deadlines.first().filter(|(deadline_ms, _)| *deadline_ms < now_ms).cloned() {
            self.remove_entry(&key);
            self.record_event(EventClass::Expired, "expired", &key);
        }
    }

    pub fn record_event(&mut self, class: EventClass, name: &'static str, key: &Bytes) {
        self.events.push(KeyEvent { class, name, key: key.clone() });
    }

    pub fn count_keys(&self) -> usize {
        self.entries.len()
    }

    /// Returns each key from `cursor` on, with its own cursor.
    pub fn scan_entries(&self, cursor: u64) -> impl Iterator<Item = (u64, &Bytes, &Entry)> {
        self.entries.range((cursor, Bytes::new())..).map(|((cursor, key), entry)| (*cursor, key, entry))
    }

    pub fn get_entry(&self, key: &Bytes) -> Option<&Entry> {
        self.entries.get(&locate_key(key))
    }

    pub fn insert_entry(&mut self, key: &Bytes, entry: Entry) {
        self.remove_entry(key);
        self.deadlines.extend(entry.deadline_ms.map(|deadline_ms| (deadline_ms, key.clone())));
        self.entries.insert(locate_key(key), entry);
    }

    pub fn remove_entry(&mut self, key: &Bytes) -> Option<Entry> {
        let entry = self.entries.remove(&locate_key(key))?;
        if let Some(deadline_ms) = entry.deadline_ms {
            self.deadlines.remove(&(deadline_ms, key.clone()));
        }
        Some(entry)
    }

    /// Returns whether `key` existed.
    pub fn delete_key(&mut self, key: &Bytes) -> bool {
        self.remove_entry(key).inspect(|_| self.record_event(EventClass::Generic, "del", key)).is_some()
    }

    pub fn delete_all_keys(&mut self) {
        self.deadlines.clear();
        for (_, key) in std::mem::take(&mut self.entries).keys() {
            self.record_event(EventClass::Unpublished, "flush", key);
        }
    }

    /// Returns whether the deadline of `key` has been set or removed. One that has passed deletes the key.
    pub fn set_deadline(&mut self, key: &Bytes, deadline_ms: Option<i64>) -> bool {
        if deadline_ms.is_some_and(|deadline_ms| deadline_ms <= self.now_ms) {
            return self.delete_key(key);
        }
        let Some(entry) = self.remove_entry(key) else { return false };
        let is_changed = deadline_ms.or(entry.deadline_ms).is_some();
        self.insert_entry(key, Entry { deadline_ms, ..entry });
        if is_changed {
            self.record_event(EventClass::Generic, if deadline_ms.is_some() { "expire" } else { "persist" }, key);
        }
        is_changed
    }

    pub fn find_value<T: Typed>(&mut self, key: &Bytes) -> CommandResult<Option<&mut T>> {
        const MESSAGE: &str = "WRONGTYPE Operation against a key holding the wrong kind of value";
        let entry = self.entries.get_mut(&locate_key(key));
        entry
            .map(|entry| T::downcast(&mut entry.value).ok_or_else(|| CommandError::Rejected(MESSAGE.into())))
            .transpose()
    }

    /// Calls `read` with an empty value if `key` is missing.
    pub fn read_value<T: Typed, R>(&mut self, key: &Bytes, read: impl FnOnce(&T) -> R) -> CommandResult<R> {
        Ok(read(self.find_value(key)?.unwrap_or(&mut T::default())))
    }

    /// Calls `update`, which returns its result and whether it has changed the value. It must not fail after a change.
    ///
    /// A missing key has an empty value, and a collection that becomes empty is deleted.
    pub fn update_value<T: Typed, R>(
        &mut self,
        key: &Bytes,
        event_name: &'static str,
        update: impl FnOnce(&mut T) -> CommandResult<(R, bool)>,
    ) -> CommandResult<R> {
        let mut new_value = None;
        let (result, is_changed) = update(self.find_value(key)?.unwrap_or_else(|| new_value.insert(T::default())))?;
        if is_changed {
            if let Some(value) = new_value {
                self.insert_entry(key, Entry { value: value.into_value(), deadline_ms: None });
            }
            self.record_event(T::CLASS, event_name, key);
            if T::CLASS != EventClass::String && self.entries[&locate_key(key)].value.count_elements() == 0 {
                self.delete_key(key);
            }
        }
        Ok(result)
    }
}
