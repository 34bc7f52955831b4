//! The unsynced changes of a host's directories.
//!
//! Each change is atomic, and reaches the disk only after its dependencies. Those are the earlier changes of the same
//! directories, and what keeps a moved file reachable. Other directories are independent.

use super::{Entry, Inode, draw_surviving_count};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// Older changes can be merged.
pub(super) const MAX_SEPARATE_CHANGE_COUNT: usize = 4096;

/// Increases with time. An ID that the log lacks imposes no order.
type ChangeId = usize;
/// The inode number of a directory, and a name in it.
type EntryKey = (u64, Vec<u8>);

fn get_key(entry: &Entry) -> EntryKey {
    (entry.directory.number, entry.name.clone())
}

/// The change of one entry.
struct Update {
    /// Has the inode from before the change.
    previous_entry: Entry,
    inode_number: Option<u64>,
}

#[derive(Default)]
struct Change {
    /// Latest first.
    updates: Vec<Update>,
    dependencies: Vec<ChangeId>,
}

impl Change {
    /// Keeps only the net effect on each entry, which frees the files that were created and removed.
    fn combine_updates(&mut self) {
        if self.updates.len() < 2 {
            return;
        }
        let mut updates = BTreeMap::<_, Update>::new();
        for mut update in self.updates.drain(..) {
            let key = get_key(&update.previous_entry);
            update.inode_number = updates.get(&key).unwrap_or(&update).inode_number;
            updates.insert(key, update);
        }
        let has_effect =
            |update: &Update| update.previous_entry.inode.as_ref().map(|inode| inode.number) != update.inode_number;
        self.updates = updates.into_values().filter(has_effect).collect();
        self.updates.shrink_to_fit();
    }
}

#[derive(Default)]
pub struct ChangeLog {
    changes: BTreeMap<ChangeId, Change>,
    next_id: ChangeId,
    next_merge_id: ChangeId,
    /// By the number of a linked directory: the latest change of its entries, its creation, and its latest rename.
    latest_changes: BTreeMap<u64, ChangeId>,
    creations: BTreeMap<u64, ChangeId>,
    renames: BTreeMap<u64, ChangeId>,
    /// The latest removal of each entry.
    removals: BTreeMap<EntryKey, ChangeId>,
}

impl ChangeLog {
    /// Sets each of `entries`, which are one entry, or the source and the destination of a rename.
    pub(super) fn apply_change(&mut self, entries: &[Entry]) {
        let (mut change, mut directories) = (Change::default(), BTreeSet::new());
        let mut removed_directory = None;
        for entry in entries {
            let inode = entry.directory.replace_entry(&entry.name, entry.inode.clone());
            let is_source = entries.len() == 2 && entry.inode.is_none();
            removed_directory =
                inode.as_ref().filter(|inode| inode.is_directory() && !is_source).map(|inode| inode.number);
            directories.extend(removed_directory.into_iter().chain([entry.directory.number]));
            let inode_number = entry.inode.as_ref().map(|inode| inode.number);
            change.updates.insert(0, Update { previous_entry: Entry { inode, ..entry.clone() }, inode_number });
        }
        // Otherwise a file could survive only in a lost directory, or a directory could become its own ancestor.
        if let [source, destination] = entries
            && !Rc::ptr_eq(&source.directory, &destination.directory)
        {
            for ancestor in destination.directory.iterate_ancestors() {
                change.dependencies.extend(self.renames.get(&ancestor.number).or(self.creations.get(&ancestor.number)));
            }
        }
        match entries {
            // A separate change, so that a sync of the new directory does not sync the other entries of its parent.
            [entry @ Entry { inode: Some(inode), .. }] if inode.is_directory() => {
                let dependencies = [self.removals.get(&get_key(entry)), self.creations.get(&entry.directory.number)];
                let dependencies = dependencies.into_iter().flatten().copied().collect();
                let updates = std::mem::take(&mut change.updates);
                let id = self.insert_change(Change { updates, dependencies });
                self.creations.insert(inode.number, id);
                change.dependencies.push(id);
            }
            [_, Entry { inode: Some(inode), .. }] if inode.is_directory() => {
                self.renames.insert(inode.number, self.next_id);
            }
            _ => {}
        }
        change
            .dependencies
            .extend(directories.iter().filter_map(|&number| self.latest_changes.insert(number, self.next_id)));
        self.insert_change(change);
        if let Some(number) = removed_directory {
            _ = self.get_directory_indexes().map(|index| index.remove(&number));
        }
        if self.next_id >= self.next_merge_id {
            self.merge_old_changes(MAX_SEPARATE_CHANGE_COUNT);
        }
    }

    fn get_directory_indexes(&mut self) -> [&mut BTreeMap<u64, ChangeId>; 3] {
        [&mut self.latest_changes, &mut self.creations, &mut self.renames]
    }

    fn insert_change(&mut self, change: Change) -> ChangeId {
        self.store_change(self.next_id, change);
        self.next_id += 1;
        self.next_id - 1
    }

    fn store_change(&mut self, id: ChangeId, change: Change) {
        let removals = change.updates.iter().filter(|update| update.inode_number.is_none());
        self.removals.extend(removals.map(|update| (get_key(&update.previous_entry), id)));
        self.changes.insert(id, change);
    }

    /// Counts how many of `indexed_ids`, at which syncs start, depend on each change.
    ///
    /// The result has only the changes with several dependents that are not indexed, and all that depend on those.
    fn count_dependent_syncs(&self, indexed_ids: &BTreeSet<ChangeId>) -> BTreeMap<ChangeId, u32> {
        let mut dependent_counts = BTreeMap::<ChangeId, usize>::new();
        for change in self.changes.values() {
            BTreeSet::from_iter(&change.dependencies)
                .iter()
                .for_each(|&&id| *dependent_counts.entry(id).or_default() += 1);
        }
        let (mut indices, mut dependencies, mut starts) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (&id, change) in &self.changes {
            let dependency_indices =
                Vec::from_iter(change.dependencies.iter().filter_map(|id| indices.get(id).copied()));
            let is_indexed = indexed_ids.contains(&id);
            if !dependency_indices.is_empty() || !is_indexed && dependent_counts.get(&id) > Some(&1) {
                starts.extend(is_indexed.then_some(dependencies.len()));
                indices.insert(id, dependencies.len());
                dependencies.push(dependency_indices);
            }
        }
        // One pass per 128 syncs needs only a mask per change.
        let (mut masks, mut counts) = (vec![0_u128; dependencies.len()], vec![0; dependencies.len()]);
        for batch in starts.chunks(u128::BITS as usize) {
            batch.iter().enumerate().for_each(|(bit, &index)| masks[index] = 1 << bit);
            for index in (0..=batch[batch.len() - 1]).rev() {
                if let mask @ 1.. = std::mem::take(&mut masks[index]) {
                    counts[index] += mask.count_ones();
                    dependencies[index].iter().for_each(|&index: &usize| masks[index] |= mask);
                }
            }
        }
        indices.into_keys().zip(counts).collect()
    }

    /// Merges changes that no sync can separate, apart from the latest `separate_count`.
    pub fn merge_old_changes(&mut self, separate_count: usize) {
        let end_id = self.next_id.saturating_sub(separate_count);
        let indexes = self.get_directory_indexes();
        let indexed_ids = BTreeSet::from_iter(indexes.iter().flat_map(|index| index.values().copied()));
        let mut dependents = BTreeMap::<ChangeId, BTreeSet<ChangeId>>::new();
        let sync_counts = self.count_dependent_syncs(&indexed_ids);
        let (mut merged_changes, mut target_ids) = (BTreeMap::<ChangeId, Change>::new(), BTreeMap::new());
        for (id, change) in std::mem::take(&mut self.changes).into_iter().rev() {
            let dependent_ids = dependents.remove(&id).unwrap_or_default();
            // Each sync that stores a dependent also stores this change, so equal counts mean the same syncs.
            let is_inseparable = |&&first_id: &&ChangeId| {
                first_id < end_id
                    && !indexed_ids.contains(&id)
                    && (dependent_ids.len() == 1 || sync_counts.get(&first_id) == sync_counts.get(&id))
            };
            let target_id = dependent_ids.first().filter(is_inseparable).copied().unwrap_or(id);
            target_ids.insert(id, target_id);
            change.dependencies.iter().for_each(|&id| _ = dependents.entry(id).or_default().insert(target_id));
            let target = merged_changes.entry(target_id).or_default();
            target.updates.extend(change.updates);
            target.dependencies.extend(change.dependencies);
        }
        let mut update_count = 0_usize;
        self.removals.clear();
        for (id, mut change) in merged_changes {
            change.combine_updates();
            let dependencies = change.dependencies.iter().filter_map(|id| target_ids.get(id).copied());
            change.dependencies = BTreeSet::from_iter(dependencies).range(..id).copied().collect();
            update_count += change.updates.len();
            self.store_change(id, change);
        }
        for index in [&mut self.latest_changes, &mut self.creations, &mut self.renames] {
            index.retain(|_, id| self.changes.contains_key(id));
        }
        self.next_merge_id =
            self.next_id + update_count.saturating_sub(MAX_SEPARATE_CHANGE_COUNT).max(MAX_SEPARATE_CHANGE_COUNT / 2);
    }

    /// Syncs the entries of `directory` and, as ext4, XFS and Btrfs do, the creation of it and of its ancestors.
    pub(super) fn sync_directory(&mut self, directory: &Rc<Inode>) {
        let creations = directory.iterate_ancestors().filter_map(|ancestor| self.creations.get(&ancestor.number));
        let mut ids = Vec::from_iter(creations.chain(self.latest_changes.get(&directory.number)).copied());
        while let Some(id) = ids.pop() {
            ids.extend(self.changes.remove(&id).into_iter().flat_map(|change| change.dependencies));
        }
    }

    /// Undoes the latest changes of each directory and their dependents. Returns the affected paths.
    pub(super) fn lose_power(self, rng: &mut fastrand::Rng) -> BTreeSet<Vec<u8>> {
        let mut ids_by_directory = BTreeMap::<_, Vec<_>>::new();
        for (&id, change) in &self.changes {
            if let Some(update) = change.updates.first() {
                ids_by_directory.entry(update.previous_entry.directory.number).or_default().push(id);
            }
        }
        let mut lost_ids = BTreeSet::<ChangeId>::new();
        ids_by_directory.values().for_each(|ids| lost_ids.extend(&ids[draw_surviving_count(rng, ids.len())..]));
        for (&id, change) in &self.changes {
            if change.dependencies.iter().any(|id| lost_ids.contains(id)) {
                lost_ids.insert(id);
            }
        }
        let entries =
            lost_ids.iter().rev().flat_map(|id| &self.changes[id].updates).map(|update| &update.previous_entry);
        // The parents of directories can form a cycle until all entries have been restored.
        let paths = entries.clone().map(|entry| entry.directory.get_child_path(&entry.name)).collect();
        entries.for_each(|entry| _ = entry.directory.replace_entry(&entry.name, entry.inode.clone()));
        paths
    }
}
