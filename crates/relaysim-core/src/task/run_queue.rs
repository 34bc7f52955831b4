//! The seeded order in which runnable tasks are polled.
//!
//! Memory can be prefetched only for a task that is known in advance. Such tasks wait in `ordered`, whose next entries
//! are made final in batches. The others wait in `unordered`, from which each step can draw any.
//!
//! An instant that starts with few tasks, and a seeded part of the others, wakes into `unordered`, so any runnable task
//! can be next. The remaining instants wake into `ordered`, and so run in shuffled waves (journal/run-queue.md).

use crate::Rng;

/// Among up to this many runnable tasks, the draw is uniform.
const MAX_UNIFORM_LENGTH: usize = 8;
/// Prefetches that are issued together overlap their page walks.
const BATCH_LENGTH: usize = 8;
/// The final entries that remain when the next batch is made final.
const MIN_LOOKAHEAD: usize = 3;
/// One busy instant in this many wakes into `unordered`.
const UNORDERED_INSTANT_INTERVAL: u64 = 16;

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

impl<T: Copy> RunQueue<T> {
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

    /// Orders the entries that were pushed since the queue was last empty.
    pub(super) fn start_instant(&mut self, rng: Rng) {
        self.ordered.clear();
        if self.unordered.len() > 1 {
            std::mem::swap(&mut self.ordered, &mut self.unordered);
        }
        (self.next_index, self.draw_index, self.final_end, self.shuffled_end, self.rng) = (0, 0, 0, 0, rng);
        self.pushes_ordered =
            self.ordered.len() > MAX_UNIFORM_LENGTH && self.rng.draw_below(UNORDERED_INSTANT_INTERVAL) > 0;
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
        for index in 1..entries.len() {
            entries.swap(index, self.rng.draw_below(index as u64 + 1) as usize);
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

    /// Runs tasks `0..task_count`. Task `n` wakes task `task_count + n`, if `n` is below `waker_count`.
    fn draw_order(seed: u64, task_count: usize, waker_count: usize) -> Vec<usize> {
        let mut queue = RunQueue::new(Rng::from_name(0, "unused"));
        (0..task_count).for_each(|task| queue.push(task));
        queue.start_instant(Rng::from_name(seed, "order"));
        Vec::from_iter(std::iter::from_fn(|| {
            queue.compact();
            queue.pop(|_| {}).inspect(|&task| _ = (task < waker_count).then(|| queue.push(task_count + task)))
        }))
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
