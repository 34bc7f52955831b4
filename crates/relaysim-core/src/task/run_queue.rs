//! The seeded order in which runnable tasks are polled.
//!
//! Memory can be prefetched only for a task that is known in advance. Such tasks wait in `ordered`, whose next entries
//! are made final in batches. The others wait in `unordered`, from which each step can draw any.
//!
//! An instant that starts with few tasks, and a seeded part of the others, wakes into `unordered`, so any runnable task
//! can be next. The remaining instants wake into `ordered`, and so run in waves (journal/run-queue.md). In a wave,
//! groups of adjacent hosts take turns in a seeded order, and the tasks of each group are shuffled.

use crate::Rng;
use std::hint::select_unpredictable;

/// Among up to this many runnable tasks, the draw is uniform.
const MAX_UNIFORM_LENGTH: usize = 8;
/// Prefetches that are issued together overlap their page walks.
const BATCH_LENGTH: usize = 8;
/// The final entries that remain when the next batch is made final.
const MIN_LOOKAHEAD: usize = 3;
/// One busy instant in this many wakes into `unordered`.
const UNORDERED_INSTANT_INTERVAL: u64 = 16;

const GROUP_COUNT: usize = 64;

/// An entry that stores the group of hosts with which it runs.
pub(super) trait GroupedEntry: Copy {
    fn get_group(self) -> u8;
    fn with_group(self, group: u8) -> Self;
}

pub(super) struct RunQueue<T> {
    ordered: Vec<T>,
    /// The entries of `ordered` before this index have been removed.
    next_index: usize,
    /// Until `next_index` reaches this, a step needs no random draw unless `unordered` has entries.
    draw_index: usize,
    /// The entries of `ordered` before this index are final.
    final_end: usize,
    /// The entries of `ordered` before this index have been shuffled.
    shuffled_end: usize,
    unordered: Vec<T>,
    /// The length of `unordered` before the last poll.
    previous_unordered_length: usize,
    pushes_ordered: bool,
    rng: Rng,
}

impl<T: GroupedEntry> RunQueue<T> {
    pub(super) fn new(rng: Rng) -> Self {
        let (ordered, unordered, next_index, draw_index, final_end, previous_unordered_length) = Default::default();
        Self {
            ordered,
            next_index,
            draw_index,
            final_end,
            shuffled_end: 0,
            unordered,
            previous_unordered_length,
            pushes_ordered: false,
            rng,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.next_index == self.ordered.len() && self.unordered.is_empty()
    }

    #[inline(always)]
    pub(super) fn push(&mut self, entry: T) {
        if self.pushes_ordered { self.ordered.push(entry) } else { self.unordered.push(entry) }
    }

    /// Orders the entries that were pushed since the queue was last empty. They must be in one group.
    ///
    /// `get_host_index` returns a number below `host_count`, or any number for a task that has ended.
    pub(super) fn start_instant(&mut self, rng: Rng, host_count: usize, get_host_index: impl Fn(T) -> usize) {
        self.ordered.clear();
        (self.next_index, self.draw_index, self.final_end, self.shuffled_end, self.rng) = (0, 0, 0, 0, rng);
        self.pushes_ordered =
            self.unordered.len() > MAX_UNIFORM_LENGTH && self.rng.draw_below(UNORDERED_INSTANT_INTERVAL) > 0;
        if self.pushes_ordered && host_count > 1 {
            self.sort_by_group(host_count, get_host_index);
        } else if self.unordered.len() > 1 {
            std::mem::swap(&mut self.ordered, &mut self.unordered);
        }
    }

    /// Moves `unordered` to `ordered` with a counting sort. Adjacent hosts usually run the same code.
    #[inline(never)]
    fn sort_by_group(&mut self, host_count: usize, get_host_index: impl Fn(T) -> usize) {
        let ([offset, mask, ..], scale) = (self.rng.next_u64().to_le_bytes(), (GROUP_COUNT << 32) / host_count);
        let mut positions = [0_u32; GROUP_COUNT];
        for entry in &mut self.unordered {
            let group =
                usize::from(((get_host_index(*entry).wrapping_mul(scale) >> 32) as u8).wrapping_add(offset) ^ mask)
                    % GROUP_COUNT;
            *entry = entry.with_group(group as u8);
            positions[group] += 1;
        }
        positions.iter_mut().fold(0, |start, position| start + std::mem::replace(position, start));
        self.ordered.extend_from_slice(&self.unordered);
        for entry in self.unordered.drain(..) {
            let position = &mut positions[usize::from(entry.get_group()) % GROUP_COUNT];
            self.ordered[*position as usize] = entry;
            *position += 1;
        }
    }

    /// Removes the next entry. Passes entries that will follow soon to `prefetch`.
    #[inline(always)]
    pub(super) fn pop(&mut self, prefetch: impl FnMut(&[T])) -> Option<T> {
        if self.next_index >= self.draw_index || !self.unordered.is_empty() {
            if self.next_index == self.ordered.len() && self.unordered.len() <= 1 {
                (self.pushes_ordered, self.previous_unordered_length) = (false, 0);
                return self.unordered.pop();
            }
            if let Some(index) = self.draw_step(prefetch) {
                self.previous_unordered_length -= 1;
                return Some(self.unordered.swap_remove(index));
            }
        }
        let entry = *self.ordered.get(self.next_index)?;
        self.next_index += 1;
        Some(entry)
    }

    /// Returns the index of the next entry, if that is in `unordered`.
    #[inline(never)]
    fn draw_step(&mut self, mut prefetch: impl FnMut(&[T])) -> Option<usize> {
        let ordered_length = self.ordered.len() - self.next_index;
        if self.next_index >= self.draw_index {
            if self.final_end == self.shuffled_end {
                self.shuffle_new_entries();
            }
            let batch = self.final_end..self.shuffled_end.min(self.final_end + BATCH_LENGTH);
            (self.final_end, self.draw_index) =
                (batch.end, batch.end.saturating_sub(MIN_LOOKAHEAD).max(self.next_index + 1));
            prefetch(&self.ordered[batch]);
        }
        if self.unordered.is_empty() {
            return None;
        }
        if let Some(entry) = self.unordered.get(self.previous_unordered_length.wrapping_sub(1)) {
            prefetch(std::slice::from_ref(entry));
        }
        self.previous_unordered_length = self.unordered.len();
        let total_weight = self.unordered.len() + ordered_length.min(MAX_UNIFORM_LENGTH);
        Some(self.rng.draw_below(total_weight as u64) as usize).filter(|&index| index < self.unordered.len())
    }

    /// Tasks with the same wake depth in this instant stay together, because they run similar code.
    fn shuffle_new_entries(&mut self) {
        self.shuffled_end = self.ordered.len();
        let entries = &mut self.ordered[self.final_end..];
        let (mut previous_group, mut group_length) = (0, 0);
        for index in 0..entries.len() {
            let group = entries[index].get_group();
            group_length =
                select_unpredictable(std::mem::replace(&mut previous_group, group) == group, group_length + 1, 1);
            entries.swap(index, index - self.rng.draw_below(group_length) as usize);
        }
    }

    /// Frees the removed entries, so that an instant of any length needs memory only for its runnable tasks.
    pub(super) fn compact(&mut self) {
        if self.next_index > self.ordered.len() / 2 {
            let removed_count = std::mem::take(&mut self.next_index);
            self.ordered.drain(..removed_count);
            for index in [&mut self.draw_index, &mut self.final_end, &mut self.shuffled_end] {
                *index -= removed_count;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    impl GroupedEntry for (usize, u8) {
        fn get_group(self) -> u8 {
            self.1
        }

        fn with_group(self, group: u8) -> Self {
            (self.0, group)
        }
    }

    const HOST_COUNT: usize = 10;

    /// Runs tasks `0..task_count`. Task `n` is on host `n % HOST_COUNT`, and wakes task `task_count + n` if `n` is below
    /// `waker_count`.
    fn draw_order(seed: u64, task_count: usize, waker_count: usize) -> Vec<usize> {
        let mut queue = RunQueue::new(Rng::from_name(0, "unused"));
        (0..task_count).for_each(|task| queue.push((task, 0)));
        queue.start_instant(Rng::from_name(seed, "order"), HOST_COUNT, |(task, _)| task % HOST_COUNT);
        Vec::from_iter(std::iter::from_fn(|| {
            queue.compact();
            let (task, group) = queue.pop(|_| {})?;
            if task < waker_count {
                queue.push((task_count + task, group));
            }
            Some(task)
        }))
    }

    /// Counts the relative orders of `tasks` in 6,000 busy instants.
    fn count_orders(tasks: &[usize]) -> Vec<u32> {
        let mut counts = BTreeMap::new();
        for seed in 0..6_000 {
            let order = Vec::from_iter(draw_order(seed, 50, 50).into_iter().filter(|task| tasks.contains(task)));
            *counts.entry(order).or_insert(0) += 1;
        }
        counts.into_values().collect()
    }

    #[test]
    fn tasks_of_one_host_and_wave_run_in_uniform_order() {
        for counts in [count_orders(&[0, 10, 20]), count_orders(&[53, 63, 93])] {
            assert!(counts.len() == 6 && counts.iter().all(|count| count.abs_diff(1_000) < 120), "{counts:?}");
        }
    }

    #[test]
    fn hosts_take_turns_in_every_order() {
        let (pair_counts, triple_counts) = (count_orders(&[50, 51]), count_orders(&[50, 51, 52]));
        assert!(pair_counts[0].abs_diff(3_000) < 200, "{pair_counts:?}");
        assert!(triple_counts.len() == 6 && triple_counts.iter().all(|&count| count > 500), "{triple_counts:?}");
    }

    #[test]
    fn few_tasks_run_in_uniform_order() {
        let mut counts = BTreeMap::new();
        (0..8_000).for_each(|seed| *counts.entry(draw_order(seed, 2, 1)).or_insert(0_u32) += 1);
        assert_eq!(counts.len(), 3);
        for (order, expected) in [([0, 1, 2], 2_000), ([0, 2, 1], 2_000), ([1, 0, 2], 4_000)] {
            assert!(counts[&order[..]].abs_diff(expected) < 200, "{counts:?}");
        }
    }

    #[test]
    fn busy_instant_runs_each_task_once_and_reverses_every_race() {
        let (mut immediate_count, mut overtake_count, mut reversal_count) = (0, 0, 0);
        for seed in 0..20_000 {
            let mut order = draw_order(seed, 50, 50);
            let [first, second, first_woken, second_woken] =
                [0, 1, 50, 51].map(|task| order.iter().position(|&other| other == task).unwrap());
            immediate_count += u32::from(first_woken == first + 1);
            overtake_count += u32::from(first_woken < second);
            reversal_count += u32::from((first < second) != (first_woken < second_woken));
            order.sort_unstable();
            assert!(order.into_iter().eq(0..100));
        }
        let counts = [immediate_count, overtake_count, reversal_count];
        assert!(immediate_count > 40 && overtake_count > 300 && reversal_count > 8_000, "{counts:?}");
    }
}
