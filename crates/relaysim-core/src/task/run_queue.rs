//! The seeded order in which runnable tasks are polled.
//!
//! Memory can be prefetched only for a task that is known in advance. Such tasks wait in `ordered`, whose next entries
//! are made final in batches. The others wait in `unordered`, from which each step can draw any.
//!
//! An instant that starts with few tasks, and a seeded part of the others, wakes into `unordered`, so any runnable task
//! can be next. The remaining instants wake into `ordered`, and so run in waves (journal/run-queue.md).
//!
//! Any two tasks of a wave run in either order with equal probability, but similar tasks stay together, which saves
//! mispredicted branches. The first wave is shuffled and grouped by spawn site. In a later wave, the tasks that one poll
//! woke are shuffled, and the whole wave runs forwards or backwards.

use crate::Rng;
use relaysim_model::SiteId;

/// Among up to this many runnable tasks, the draw is uniform.
const MAX_UNIFORM_LENGTH: usize = 8;
/// Prefetches that are issued together overlap their page walks.
const BATCH_LENGTH: usize = 8;
/// The final entries that remain when the next batch is made final.
const MIN_LOOKAHEAD: usize = 3;
/// One busy instant in this many wakes into `unordered`.
const UNORDERED_INSTANT_INTERVAL: u64 = 16;
const GROUP_COUNT: usize = 16;

pub(super) struct RunQueue<T> {
    ordered: Vec<T>,
    /// The entries of `ordered` before this index have been removed.
    next_index: usize,
    /// Until `next_index` reaches this, a step needs no random draw unless `unordered` has entries.
    draw_index: usize,
    /// The entries of `ordered` before this index are final.
    final_end: usize,
    /// The entries of `ordered` from this index on belong to the next wave.
    wave_end: usize,
    /// The length of `ordered` before the last poll.
    previous_ordered_length: usize,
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
            wave_end: 0,
            previous_ordered_length: 0,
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
        if !self.pushes_ordered {
            return self.unordered.push(entry);
        }
        self.ordered.push(entry);
        let entries = &mut self.ordered[self.previous_ordered_length..];
        if entries.len() > 1 {
            shuffle_last_entry(entries, &mut self.rng);
        }
    }

    /// Orders the entries that were pushed since the queue was last empty.
    pub(super) fn start_instant(&mut self, rng: Rng, get_site: impl Fn(T) -> SiteId) {
        self.ordered.clear();
        (self.next_index, self.draw_index, self.final_end, self.rng) = (0, 0, 0, rng);
        let length = self.unordered.len();
        self.pushes_ordered = length > MAX_UNIFORM_LENGTH && self.rng.draw_below(UNORDERED_INSTANT_INTERVAL) > 0;
        if length > 1 {
            self.order_first_wave(get_site);
        }
        (self.wave_end, self.previous_ordered_length) = (self.ordered.len(), self.ordered.len());
    }

    /// Moves `unordered` to `ordered`.
    #[inline(never)]
    fn order_first_wave(&mut self, get_site: impl Fn(T) -> SiteId) {
        let (mut rng, entries) = (self.rng.derive_stream(0), self.unordered.as_mut_slice());
        (1..entries.len()).for_each(|index| shuffle_last_entry(&mut entries[..index + 1], &mut rng));
        if !self.pushes_ordered {
            return std::mem::swap(&mut self.ordered, &mut self.unordered);
        }
        let mut site_groups = [0; 64];
        rng.fill_bytes(&mut site_groups);
        let get_group = |entry| usize::from(site_groups[get_site(entry).0 as usize % site_groups.len()]) % GROUP_COUNT;
        // A stable counting sort.
        let mut positions = [0; GROUP_COUNT];
        entries.iter().for_each(|&entry| positions[get_group(entry)] += 1);
        positions.iter_mut().fold(0, |start, position| start + std::mem::replace(position, start));
        self.ordered.extend_from_slice(entries);
        let sorted_entries = self.ordered.as_mut_slice();
        for entry in self.unordered.drain(..) {
            let position = &mut positions[get_group(entry)];
            sorted_entries[*position] = entry;
            *position += 1;
        }
    }

    /// Removes the next entry. Passes entries that will follow soon to `prefetch`.
    #[inline(always)]
    pub(super) fn pop(&mut self, prefetch: impl FnMut(&[T])) -> Option<T> {
        self.previous_ordered_length = self.ordered.len();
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

    /// Returns the next ordered entries. Unordered ones may run between them.
    pub(super) fn get_final_entries(&self) -> &[T] {
        self.ordered.get(self.next_index..self.final_end).unwrap_or_default()
    }

    /// Returns the index of the next entry, if that is in `unordered`.
    #[inline(never)]
    fn draw_step(&mut self, mut prefetch: impl FnMut(&[T])) -> Option<usize> {
        let ordered_length = self.ordered.len() - self.next_index;
        if self.next_index >= self.draw_index {
            if self.final_end == self.wave_end {
                self.start_wave();
            }
            let batch = self.final_end..self.wave_end.min(self.final_end + BATCH_LENGTH);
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
    fn start_wave(&mut self) {
        self.wave_end = self.ordered.len();
        if self.rng.draw_below(2) == 0 {
            self.ordered[self.final_end..].reverse();
        }
    }

    /// Frees the removed entries, so that an instant of any length needs memory only for its runnable tasks.
    pub(super) fn compact(&mut self) {
        if self.next_index > self.ordered.len() / 2 {
            let removed_count = std::mem::take(&mut self.next_index);
            self.ordered.drain(..removed_count);
            for index in
                [&mut self.draw_index, &mut self.final_end, &mut self.wave_end, &mut self.previous_ordered_length]
            {
                *index -= removed_count;
            }
        }
    }
}

/// One step of a Fisher-Yates shuffle.
#[inline(always)]
fn shuffle_last_entry<T>(entries: &mut [T], rng: &mut Rng) {
    entries.swap(entries.len() - 1, rng.draw_below(entries.len() as u64) as usize);
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;
    use std::ops::Range;

    const SITE_COUNT: usize = 5;

    /// Runs tasks `0..task_count`. Task `n` is of site `n % SITE_COUNT`, and wakes the tasks `list_woken_tasks(n)`.
    fn run_tasks(seed: u64, task_count: usize, list_woken_tasks: impl Fn(usize) -> Range<usize>) -> Vec<usize> {
        let mut queue = RunQueue::new(Rng::from_name(0, "unused"));
        (0..task_count).for_each(|task| queue.push(task));
        queue.start_instant(Rng::from_name(seed, "order"), |task| SiteId((task % SITE_COUNT) as u32));
        Vec::from_iter(std::iter::from_fn(|| {
            let task = queue.pop(|_| {})?;
            queue.compact();
            list_woken_tasks(task).for_each(|woken_task| queue.push(woken_task));
            Some(task)
        }))
    }

    /// Task `n` wakes task `task_count + n`, if `n` is below `waker_count`.
    fn draw_order(seed: u64, task_count: usize, waker_count: usize) -> Vec<usize> {
        run_tasks(seed, task_count, |task| task_count + task..task_count + task + usize::from(task < waker_count))
    }

    /// Counts the relative orders of `tasks` in 12,000 busy instants, in which each of 20 tasks wakes three.
    fn count_orders(tasks: &[usize]) -> Vec<u32> {
        let mut counts = BTreeMap::new();
        for seed in 0..12_000 {
            let mut order = run_tasks(seed, 20, |task| if task < 20 { 20 + 3 * task..23 + 3 * task } else { 0..0 });
            order.retain(|task| tasks.contains(task));
            *counts.entry(order).or_insert(0) += 1;
        }
        counts.into_values().collect()
    }

    #[test]
    fn tasks_of_one_site_or_one_waker_run_in_uniform_order() {
        for counts in [[0, 5, 10], [23, 24, 25]].map(|tasks| count_orders(&tasks)) {
            assert!(counts.len() == 6 && counts.iter().all(|count| count.abs_diff(2_000) < 200), "{counts:?}");
        }
    }

    #[test]
    fn two_tasks_of_a_wave_run_in_either_order_equally_often() {
        for counts in [[0, 1], [1, 3], [20, 23], [20, 35]].map(|tasks| count_orders(&tasks)) {
            assert!(counts[0].abs_diff(6_000) < 250, "{counts:?}");
        }
    }

    #[test]
    fn task_can_run_between_two_of_another_site_or_waker() {
        for counts in [[0, 5, 1], [20, 21, 23]].map(|tasks| count_orders(&tasks)) {
            assert!(counts.len() == 6 && counts.iter().all(|&count| count > 25), "{counts:?}");
        }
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
