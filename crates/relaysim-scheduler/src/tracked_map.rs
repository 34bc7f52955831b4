//! A map that records which of its keys have changed.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

/// It serializes as its changes: a list of keys, each with its value or `null`. It deserializes with the same changes.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct TrackedMap<K, V> {
    entries: BTreeMap<K, V>,
    changed_keys: BTreeSet<K>,
}

impl<K, V> Default for TrackedMap<K, V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), changed_keys: BTreeSet::new() }
    }
}

impl<K, V> Deref for TrackedMap<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.entries
    }
}

impl<K: Ord + Clone, V> TrackedMap<K, V> {
    pub fn get_mut<Q: Ord + ToOwned<Owned = K> + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        let value = self.entries.get_mut(key)?;
        if !self.changed_keys.contains(key) {
            self.changed_keys.insert(key.to_owned());
        }
        Some(value)
    }

    pub fn get_or_insert_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.changed_keys.insert(key.clone());
        self.entries.entry(key).or_default()
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.changed_keys.insert(key.clone());
        self.entries.insert(key, value);
    }

    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        let (key, value) = self.entries.remove_entry(key)?;
        self.changed_keys.insert(key);
        Some(value)
    }

    /// Returns the keys of the entries that satisfy `predicate`.
    pub fn find_keys(&self, mut predicate: impl FnMut(&V) -> bool) -> Vec<K> {
        self.entries.iter().filter(|(_, value)| predicate(value)).map(|(key, _)| key.clone()).collect()
    }

    pub fn has_changes(&self) -> bool {
        !self.changed_keys.is_empty()
    }

    /// Iterates over the changed entries that still exist.
    pub fn list_changes(&self) -> impl Iterator<Item = (&K, &V)> {
        self.changed_keys.iter().filter_map(|key| self.entries.get_key_value(key))
    }

    /// Makes its changes those from an empty map. `mark_value` does the same for a nested map.
    pub fn mark_all(&mut self, mark_value: impl FnMut(&mut V)) {
        self.changed_keys = self.entries.keys().cloned().collect();
        self.entries.values_mut().for_each(mark_value);
    }

    /// Forgets its changes. `clear_value` does the same for a nested map.
    pub fn clear_changes(&mut self, mut clear_value: impl FnMut(&mut V)) {
        for key in std::mem::take(&mut self.changed_keys) {
            self.entries.get_mut(&key).into_iter().for_each(&mut clear_value);
        }
    }

    /// Applies the changes of `other` without recording them. `merge_value` combines an old and a new value.
    pub fn apply_changes(&mut self, mut other: Self, mut merge_value: impl FnMut(Option<V>, V) -> V) {
        for key in other.changed_keys {
            let old_value = self.entries.remove(&key);
            if let Some(value) = other.entries.remove(&key) {
                self.entries.insert(key, merge_value(old_value, value));
            }
        }
    }
}

impl<K: Ord + Serialize, V: Serialize> Serialize for TrackedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.changed_keys.iter().map(|key| (key, self.entries.get(key))))
    }
}

impl<'de, K: Ord + Clone + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for TrackedMap<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let changes = Vec::<(K, Option<V>)>::deserialize(deserializer)?;
        Ok(Self {
            changed_keys: changes.iter().map(|(key, _)| key.clone()).collect(),
            entries: changes.into_iter().filter_map(|(key, value)| Some((key, value?))).collect(),
        })
    }
}
