//! The state of a connection.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use tokio::sync::Notify;

use super::transactions::Transaction;
use crate::redis::reply::Reply;

/// The hard limit of the default `client-output-buffer-limit pubsub`.
const SUBSCRIBER_OUTPUT_LIMIT_BYTES: usize = 32 << 20;

pub(in crate::redis) type ClientId = i64;

#[derive(Default)]
pub(in crate::redis) struct Client {
    pub output: BytesMut,
    /// Signals that `output` has grown.
    pub output_event: Rc<Notify>,
    /// The connection ends when `output` has been sent.
    pub is_closing: bool,
    pub(super) is_subscriber: bool,
    pub(super) is_resp3: bool,
    pub(super) is_authenticated: bool,
    pub(super) name: Option<Bytes>,
    pub(super) database_index: usize,
    pub(super) transaction: Option<Transaction>,
    /// Whether a key has changed since its `WATCH`.
    pub(super) has_changed_key: bool,
}

impl Client {
    pub(super) fn send_reply(&mut self, reply: Reply) {
        reply.encode(self.is_resp3, &mut self.output);
        self.output_event.notify_one();
    }

    /// `taken_length` is the unsent part of what the connection has taken from `output`.
    pub fn exceeds_output_limit(&self, taken_length: usize) -> bool {
        self.is_subscriber && self.output.len() + taken_length >= SUBSCRIBER_OUTPUT_LIMIT_BYTES
    }
}

/// Which clients have registered for which subjects.
#[derive(Default)]
pub(super) struct Registry<T> {
    clients: BTreeMap<T, BTreeSet<ClientId>>,
    subjects: BTreeMap<ClientId, BTreeSet<T>>,
}

fn remove_pair<K: Ord, V: Ord>(map: &mut BTreeMap<K, BTreeSet<V>>, key: &K, value: &V) {
    if map.get_mut(key).is_some_and(|values| values.remove(value) && values.is_empty()) {
        map.remove(key);
    }
}

impl<T: Clone + Ord> Registry<T> {
    pub fn insert(&mut self, id: ClientId, subject: &T) {
        self.clients.entry(subject.clone()).or_default().insert(id);
        self.subjects.entry(id).or_default().insert(subject.clone());
    }

    pub fn remove(&mut self, id: ClientId, subject: &T) {
        remove_pair(&mut self.clients, subject, &id);
        remove_pair(&mut self.subjects, &id, subject);
    }

    pub fn remove_client(&mut self, id: ClientId) {
        self.list_subjects(id).iter().for_each(|subject| self.remove(id, subject));
    }

    pub fn list_clients(&self, subject: &T) -> Vec<ClientId> {
        self.clients.get(subject).into_iter().flatten().copied().collect()
    }

    pub fn list_subjects(&self, id: ClientId) -> Vec<T> {
        self.subjects.get(&id).into_iter().flatten().cloned().collect()
    }

    pub fn count_subjects(&self, id: ClientId) -> usize {
        self.subjects.get(&id).map_or(0, BTreeSet::len)
    }

    pub fn iterate_all_subjects(&self) -> impl Iterator<Item = &T> {
        self.clients.keys()
    }
}
