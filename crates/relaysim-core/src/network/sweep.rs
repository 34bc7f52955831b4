//! Removal of expired entries from hash tables, in amortized constant time.

use rustc_hash::FxHashMap;
use std::hash::Hash;

/// Precedes an insertion. If `table` is full, removes the entries that `is_live` rejects.
///
/// `table` then grows only if at least half of its entries are live. Its readers must treat an expired entry as an absent
/// one, so that the time of a sweep has no effect.
#[inline]
pub(super) fn sweep_if_full<K: Eq + Hash, V>(table: &mut FxHashMap<K, V>, is_live: impl FnMut(&K, &mut V) -> bool) {
    if table.len() == table.capacity() {
        std::hint::cold_path();
        table.retain(is_live);
        table.reserve(table.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capacity_and_work_depend_only_on_the_live_entries() {
        let (mut table, mut visit_count) = (FxHashMap::default(), 0);
        for key in 0..100_000 {
            sweep_if_full(&mut table, |&old_key, ()| {
                visit_count += 1;
                old_key + 100 > key
            });
            table.insert(key, ());
        }
        assert!((99_900..100_000).all(|key| table.contains_key(&key)));
        assert!(table.capacity() < 500 && visit_count < 300_000, "{} {visit_count}", table.capacity());
    }
}
