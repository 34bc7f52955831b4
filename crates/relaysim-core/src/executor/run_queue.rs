//! The seeded order in which runnable tasks are polled. See journal/run-queue.md.
//!
//! Processes take turns. In a turn, each runnable task of the process is next with equal probability, including one that
//! was just woken. A process has its own random stream, so no other process affects that order.
//!
//! The processes that have tasks form a batch, whose turns are sorted by a rank that each process draws. One that gets a
//! task meanwhile joins the next batch. So no third process affects the order of two.
//!
//! In most instants of a large run, the turns that start with the same code are adjacent, which reduces instruction cache
//! misses and branch mispredictions. Each of two processes is still first with equal probability.
//!
//! Each queue is kept as a uniformly random permutation, instead of being drawn from at each step. The distribution is
//! the same, but the next entries are known early enough to be prefetched.
//!
//! Invariant: `batch` from `turn_index`, and `next_batch`, list exactly the processes with queued tasks, except
//! `current_process`.

use crate::rng::Rng;
use relaysim_prefetch::prefetch_lines;

/// The first this many tasks of the current process, and of the next `TURN_LOOKAHEAD` processes, are prefetched.
const TASK_LOOKAHEAD: usize = 6;
const TURN_LOOKAHEAD: usize = 3;
/// A turn has at most this many polls per initial task, so that a task can spin until another process has run.
const TURN_POLLS_PER_TASK: usize = 32;
/// The records, statics and thread-locals of fewer hosts stay in the L2 cache.
pub(super) const MIN_PREFETCHED_HOST_COUNT: usize = 512;
const WOKEN_CAPACITY: usize = 128;
/// From this batch, the turns of a process have its weight. Of many processes in a livelock, one then reaches the limit of
/// polls early.
const FIRST_WEIGHTED_BATCH_INDEX: u32 = 256;
/// Bounds the weights, because a process can also spin until another has finished its work.
const HOSTS_PER_WEIGHT: usize = 4;
/// A run with fewer hosts has too few turns per instant to gain from grouping them.
const MIN_GROUPED_HOST_COUNT: usize = 64;
/// The turns of one in this many instants are not grouped, so that every order of processes occurs.
const UNGROUPED_INSTANT_INTERVAL: u64 = 8;

#[cfg(test)]
thread_local!(pub(crate) static REVERSES_TURNS: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });

/// The owner of a queue, which knows its entries.
pub(super) trait TaskTable<T> {
    fn get_queue(&mut self) -> &mut RunQueue<T>;
    /// Returns the index of the process that owns `entry`, or `None` to discard the entry.
    fn admit_entry(&mut self, entry: T) -> Option<usize>;
    /// Returns a number that is equal for admitted entries that run the same code. No other process may affect it.
    fn get_code_key(&self, entry: T) -> u32;
    /// Returns the process that probably owns `entry`. It affects only speed.
    fn guess_process(&self, _entry: T) -> usize {
        0
    }
    /// Announces that `entry` will be returned soon.
    fn prefetch_entry(&mut self, entry: T);
    /// Announces each turn, `TURN_LOOKAHEAD` turns early. The end of a batch has no `process`.
    fn prefetch_process(&mut self, process: Option<usize>);
}

/// A random permutation of entries.
struct ShuffledQueue<T> {
    entries: Vec<T>,
    /// The number of `entries` that have been popped.
    popped_count: usize,
    rng: Rng,
}

impl<T: Copy> ShuffledQueue<T> {
    fn new(rng: Rng) -> Self {
        Self { entries: Vec::new(), popped_count: 0, rng }
    }

    #[inline(always)]
    fn len(&self) -> usize {
        self.entries.len() - self.popped_count
    }

    #[inline(always)]
    fn get_entry(&self, index: usize) -> Option<T> {
        self.entries.get(self.popped_count + index).copied()
    }

    #[inline(always)]
    fn pop_entry(&mut self) -> Option<T> {
        self.get_entry(0).inspect(|_| self.popped_count += 1)
    }

    #[inline(always)]
    fn discard_popped_entries(&mut self) {
        if self.len() == 0 {
            self.entries.clear();
        } else {
            std::hint::cold_path();
            self.entries.drain(..self.popped_count);
        }
        self.popped_count = 0;
    }

    /// Inserts `entry` with one step of a Fisher-Yates shuffle, and returns its index.
    #[inline(always)]
    fn insert_entry(&mut self, entry: T) -> usize {
        let index = self.rng.draw_below(self.len() as u64 + 1) as usize;
        let moved_entry = self.entries.get_mut(self.popped_count + index).map(|old| std::mem::replace(old, entry));
        self.entries.push(moved_entry.unwrap_or(entry));
        index
    }
}

/// The queue of a process between its turns. Most turns start with one task, and then read only this cache line.
#[repr(align(64))]
struct WaitingQueue<T> {
    has_entries: bool,
    first_entry: T,
    later_entries: Vec<T>,
    root_rng: Rng,
    /// Each instant has its own stream, so that one more poll does not change the order at later instants.
    rng: Rng,
    rng_instant_index: u32,
}

impl<T: Copy + Default> WaitingQueue<T> {
    fn new(root_rng: Rng) -> Self {
        Self {
            has_entries: false,
            first_entry: T::default(),
            later_entries: Vec::new(),
            rng: root_rng.derive_stream(0),
            root_rng,
            rng_instant_index: 0,
        }
    }

    /// As [`ShuffledQueue::insert_entry`]. The queue must have entries.
    #[inline(always)]
    fn insert_entry(&mut self, entry: T) {
        let index = self.rng.draw_below(self.later_entries.len() as u64 + 2) as usize;
        let old_entry = if index == 0 { Some(&mut self.first_entry) } else { self.later_entries.get_mut(index - 1) };
        let moved_entry = old_entry.map(|old| std::mem::replace(old, entry));
        self.later_entries.push(moved_entry.unwrap_or(entry));
    }
}

/// A rank (high 32 bits) and the index of a process.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn(u64);

impl Turn {
    #[inline(always)]
    fn get_process(self) -> usize {
        self.0 as u32 as usize
    }
}

/// The order of the groups of turns in one instant.
#[derive(Clone, Copy, Default)]
struct GroupOrder {
    random_bits: u64,
    /// The bits of a rank that its group determines.
    rank_mask: u32,
}

impl GroupOrder {
    fn new(mut rng: Rng) -> Self {
        let rank_mask = if rng.draw_below(UNGROUPED_INSTANT_INTERVAL) == 0 { 0 } else { 0xff << 24 };
        Self { random_bits: rng.next_u64(), rank_mask }
    }

    /// `rng` is the stream of `process`. It does not advance, so that the ends of turns do not affect the order of tasks.
    #[inline(always)]
    fn create_turn(self, process: usize, rng: &Rng, code_key: u32) -> Turn {
        let group_rank = code_key.wrapping_mul(self.random_bits as u32 | 1) ^ (self.random_bits >> 32) as u32;
        let rank = group_rank & self.rank_mask | rng.derive_stream(1).next_u64() as u32 & !self.rank_mask;
        Turn(u64::from(rank) << 32 | process as u64)
    }
}

pub(super) struct RunQueue<T> {
    /// Entries that are not yet in the queue of their process, because finding that waits for memory.
    woken: [T; WOKEN_CAPACITY],
    woken_count: usize,
    processes: Vec<WaitingQueue<T>>,
    /// The entries and the stream of `current_process`. All turns use this buffer, so it stays in the cache.
    current: ShuffledQueue<T>,
    batch: Vec<Turn>,
    /// The index in `batch` of the next turn.
    turn_index: usize,
    next_batch: Vec<Turn>,
    group_rng: Rng,
    group_order: GroupOrder,
    /// The number of batches that have started since the queue was last empty.
    batch_count: u32,
    /// How often the queue has been empty.
    idle_count: u32,
    /// The processes that have ended in this instant. Their queues can still hold outdated entries.
    ended_processes: Vec<usize>,
    current_process: usize,
    turn_poll_limit: usize,
    /// The number of hosts of the run, in all shards.
    pub(super) host_count: usize,
    instant_ns: u64,
    /// Counts the changes of `instant_ns`.
    instant_index: u32,
}

impl<T: Copy + Default> RunQueue<T> {
    /// Creates a queue with process 0, which has no tasks. `group_rng` orders the groups of turns.
    pub(super) fn new(group_rng: Rng) -> Self {
        Self {
            woken: [T::default(); _],
            woken_count: 0,
            processes: vec![WaitingQueue::new(Rng::FIXED)],
            current: ShuffledQueue::new(Rng::FIXED),
            batch: Vec::new(),
            turn_index: 0,
            next_batch: Vec::new(),
            group_rng,
            group_order: GroupOrder::default(),
            batch_count: 0,
            idle_count: 0,
            ended_processes: Vec::new(),
            current_process: 0,
            turn_poll_limit: 0,
            host_count: 0,
            instant_ns: 0,
            instant_index: 0,
        }
    }

    /// Adds the process with the next index. `rng` orders its tasks.
    pub(super) fn add_process(&mut self, rng: Rng) {
        self.processes.push(WaitingQueue::new(rng));
    }

    /// Returns the entries that are not yet in the queue of their process.
    pub(super) fn get_unadmitted_entries(&self) -> &[T] {
        &self.woken[..self.woken_count]
    }

    pub(super) fn apply_branch_key(&mut self, branch_key: u64) {
        let streams = self.processes.iter_mut().flat_map(|queue| [&mut queue.root_rng, &mut queue.rng]);
        streams.chain([&mut self.current.rng, &mut self.group_rng]).for_each(|rng| rng.apply_branch_key(branch_key));
    }

    /// Frees the queue of `process` when the next instant starts.
    pub(super) fn end_process(&mut self, process: usize) {
        self.ended_processes.push(process);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.woken_count == 0 && self.find_turn(0).is_none() && self.next_batch.is_empty() && self.current.len() == 0
    }

    /// The queue must be empty.
    pub(super) fn start_instant(&mut self, instant_ns: u64) {
        self.current.discard_popped_entries();
        (self.instant_ns, self.instant_index) = (instant_ns, self.instant_index.wrapping_add(1));
        self.finish_batches();
        if self.host_count >= MIN_GROUPED_HOST_COUNT {
            self.group_order = GroupOrder::new(self.group_rng.derive_stream(instant_ns));
        }
        while let Some(process) = self.ended_processes.pop() {
            self.processes[process].later_entries = Vec::new();
        }
    }

    #[inline(always)]
    pub(super) fn get_instant_index(&self) -> u32 {
        self.instant_index
    }

    /// Returns `idle_count`, the number of batches since then, and the rank of the current turn in the latest.
    #[inline]
    pub(super) fn get_turn_position(&self) -> [u32; 3] {
        let turn = self.batch.get(self.turn_index.wrapping_sub(1));
        [self.idle_count, self.batch_count, turn.map_or(0, |turn| (turn.0 >> 32) as u32)]
    }

    /// Ends the last turn, so that a later wake does not depend on which process had it. The queue must be empty.
    fn finish_batches(&mut self) {
        self.switch_process(0);
        self.batch.clear();
        (self.turn_index, self.batch_count, self.idle_count) = (0, 0, self.idle_count.wrapping_add(1));
    }

    /// Returns the process that has a turn after `distance` others of the current batch.
    #[inline(always)]
    fn find_turn(&self, distance: usize) -> Option<usize> {
        self.batch.get(self.turn_index + distance).map(|turn| turn.get_process())
    }

    /// Moves the entries and the stream of `process` to `current`, which must be empty.
    #[inline(always)]
    fn switch_process(&mut self, process: usize) {
        self.processes[self.current_process].rng = self.current.rng.clone();
        let queue = &mut self.processes[process];
        (self.current_process, self.current.rng) = (process, queue.rng.clone());
        if std::mem::take(&mut queue.has_entries) {
            self.current.entries.push(queue.first_entry);
            if !queue.later_entries.is_empty() {
                self.current.entries.append(&mut queue.later_entries);
            }
        }
        self.turn_poll_limit = TURN_POLLS_PER_TASK * self.current.entries.len();
    }

    /// Returns a number for the current process and instant. It is at least `n` with probability `1 / n`.
    #[cold]
    fn draw_weight(&self) -> usize {
        let mut rng = self.processes[self.current_process].root_rng.derive_stream(self.instant_ns).derive_stream(2);
        ((u64::MAX / rng.next_u64().max(1)) as usize).min(self.host_count.div_ceil(HOSTS_PER_WEIGHT)).max(1)
    }

    /// Gives the current process, which has used its polls and still has entries, another turn.
    #[cold]
    fn postpone_turn(&mut self) {
        let (queue, mut entries) = (&mut self.processes[self.current_process], self.current.entries.drain(..));
        (queue.has_entries, queue.first_entry) = (true, entries.next().expect("the turn has entries"));
        queue.later_entries.extend(entries);
        self.next_batch.push(self.group_order.create_turn(self.current_process, &self.current.rng, 0));
    }

    #[inline(always)]
    pub(super) fn push(table: &mut impl TaskTable<T>, entry: T) {
        let this = table.get_queue();
        this.woken[this.woken_count % WOKEN_CAPACITY] = entry;
        this.woken_count += 1;
        if this.woken_count == WOKEN_CAPACITY {
            Self::distribute_woken_entries(table);
        }
    }

    /// Returns the current process, if a new entry of it would be returned too soon for a later prefetch.
    #[inline(always)]
    pub(super) fn find_short_turn(&self) -> Option<usize> {
        let process = self.current_process;
        (process != 0 && self.current.len() < TASK_LOOKAHEAD).then_some(process)
    }

    /// As [`Self::push`], for an entry of the current process that the caller has admitted and prefetched.
    #[inline(always)]
    pub(super) fn push_to_turn(&mut self, entry: T) {
        self.current.insert_entry(entry);
    }

    /// Removes the next entry from the queue of `table`.
    #[inline(always)]
    pub(super) fn pop(table: &mut impl TaskTable<T>) -> Option<T> {
        if table.get_queue().woken_count > 0 {
            Self::distribute_woken_entries(table);
        }
        loop {
            let this = table.get_queue();
            let queue = &mut this.current;
            if queue.popped_count < this.turn_poll_limit
                && let Some(entry) = queue.pop_entry()
            {
                if let Some(later_entry) = queue.get_entry(TASK_LOOKAHEAD - 1) {
                    table.prefetch_entry(later_entry);
                }
                return Some(entry);
            }
            Self::start_turn(table)?;
        }
    }

    /// Lets the current turn last while its process has a task or, unless `is_unlimited`, for the polls of a new turn.
    #[cold]
    pub(super) fn extend_turn(&mut self, is_unlimited: bool) {
        let poll_count = TURN_POLLS_PER_TASK * (self.current.len() + 2);
        self.turn_poll_limit = if is_unlimited { usize::MAX } else { self.current.popped_count + poll_count };
    }

    pub(super) fn get_current_process(&self) -> usize {
        self.current_process
    }

    /// Admits the entries that have been pushed.
    #[cold]
    pub(super) fn admit_woken_entries(table: &mut impl TaskTable<T>) {
        Self::distribute_woken_entries(table);
    }

    /// Whether the process that has its turn may have a queued task.
    #[inline]
    pub(super) fn may_have_current_entry(&self) -> bool {
        self.current.len() > 0 || self.woken_count > 0
    }

    /// Returns true once in `interval` calls at which `process` has its turn, and may have a queued task.
    #[inline]
    pub(super) fn draw_switch(&mut self, process: usize, interval: u64) -> bool {
        process == self.current_process && self.may_have_current_entry() && self.current.rng.draw_below(interval) == 0
    }

    /// Whether the latest entry that was popped is the first of its process since the queue was empty.
    pub(super) fn is_turn_new(&self) -> bool {
        self.current.popped_count == 1 && self.batch_count == 1
    }

    /// Returns the entries of the current process in their order, which a wake can still change.
    pub(super) fn get_next_entries(&self) -> &[T] {
        &self.current.entries[self.current.popped_count..]
    }

    /// As [`Self::get_next_entries`], followed by the entries of the later turns.
    #[inline]
    pub(super) fn list_entries(&self) -> impl Iterator<Item = &T> {
        let queues = self.batch[self.turn_index..].iter().map(|turn| &self.processes[turn.get_process()]);
        let entries = queues.flat_map(|queue| std::iter::once(&queue.first_entry).chain(&queue.later_entries));
        self.get_next_entries().iter().chain(entries)
    }

    #[inline(never)]
    fn distribute_woken_entries(table: &mut impl TaskTable<T>) {
        if table.get_queue().host_count >= MIN_PREFETCHED_HOST_COUNT {
            for woken_index in 0..table.get_queue().woken_count {
                let entry = table.get_queue().woken[woken_index % WOKEN_CAPACITY];
                let process = table.guess_process(entry);
                prefetch_lines(table.get_queue().processes.as_ptr().wrapping_add(process), 1);
            }
        }
        for woken_index in 0..std::mem::take(&mut table.get_queue().woken_count) {
            let entry = table.get_queue().woken[woken_index % WOKEN_CAPACITY];
            let Some(process) = table.admit_entry(entry) else { continue };
            let this = table.get_queue();
            if process == this.current_process {
                if this.current.insert_entry(entry) < TASK_LOOKAHEAD {
                    table.prefetch_entry(entry);
                }
                continue;
            }
            let queue = &mut this.processes[process];
            if queue.has_entries {
                queue.insert_entry(entry);
                continue;
            }
            if queue.rng_instant_index != this.instant_index {
                (queue.rng, queue.rng_instant_index) =
                    (queue.root_rng.derive_stream(this.instant_ns), this.instant_index);
            }
            (queue.has_entries, queue.first_entry) = (true, entry);
            let (rng, code_key) = (queue.rng.clone(), table.get_code_key(entry));
            let this = table.get_queue();
            this.next_batch.push(this.group_order.create_turn(process, &rng, code_key));
        }
    }

    /// Returns `None` if no task is queued.
    #[inline(never)]
    fn start_turn(table: &mut impl TaskTable<T>) -> Option<()> {
        let this = table.get_queue();
        this.current.discard_popped_entries();
        if this.current.len() > 0 {
            this.postpone_turn();
        }
        if this.find_turn(0).is_none() {
            Self::start_batch(table)?;
        }
        let this = table.get_queue();
        this.switch_process(this.find_turn(0)?);
        this.turn_index += 1;
        if this.batch_count > FIRST_WEIGHTED_BATCH_INDEX {
            this.turn_poll_limit *= this.draw_weight();
        }
        if let Some(process) = this.find_turn(TURN_LOOKAHEAD) {
            prefetch_lines(this.processes.as_ptr().wrapping_add(process), 1);
        }
        Self::prefetch_turn(table, TURN_LOOKAHEAD - 1);
        Some(())
    }

    /// Returns `None` if no task is queued.
    #[inline(never)]
    fn start_batch(table: &mut impl TaskTable<T>) -> Option<()> {
        let this = table.get_queue();
        if this.next_batch.is_empty() {
            this.finish_batches();
            return None;
        }
        this.batch.clear();
        std::mem::swap(&mut this.batch, &mut this.next_batch);
        this.batch.sort_unstable();
        #[cfg(test)]
        if REVERSES_TURNS.get() {
            this.batch.reverse();
        }
        (this.turn_index, this.batch_count) = (0, this.batch_count.saturating_add(1));
        (0..TURN_LOOKAHEAD).for_each(|distance| Self::prefetch_turn(table, distance));
        Some(())
    }

    #[inline(always)]
    fn prefetch_turn(table: &mut impl TaskTable<T>, distance: usize) {
        let process = table.get_queue().find_turn(distance);
        table.prefetch_process(process);
        let Some(process) = process else { return };
        let queue = &table.get_queue().processes[process];
        let (first_entry, later_count) = (queue.first_entry, queue.later_entries.len());
        table.prefetch_entry(first_entry);
        for index in 0..later_count.min(TASK_LOOKAHEAD - 1) {
            let entry = table.get_queue().processes[process].later_entries[index];
            table.prefetch_entry(entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    /// Task `n` belongs to process `n / PROCESS_STRIDE + 1`, and wakes task `n + WAKE_OFFSET` if it was not woken so.
    const PROCESS_STRIDE: usize = 10_000;
    const WAKE_OFFSET: usize = 5_000;

    struct Recorder {
        queue: RunQueue<usize>,
        order: Vec<usize>,
        /// The length of `order` at the last prefetch of each task.
        prefetch_indices: BTreeMap<usize, usize>,
    }

    impl TaskTable<usize> for Recorder {
        fn get_queue(&mut self) -> &mut RunQueue<usize> {
            &mut self.queue
        }

        fn admit_entry(&mut self, task: usize) -> Option<usize> {
            Some(task / PROCESS_STRIDE + 1)
        }

        fn get_code_key(&self, task: usize) -> u32 {
            (task / PROCESS_STRIDE % 2) as u32
        }

        fn prefetch_entry(&mut self, task: usize) {
            self.prefetch_indices.insert(task, self.order.len());
        }

        fn prefetch_process(&mut self, _: Option<usize>) {}
    }

    /// Runs an instant that starts with `task_counts[n]` tasks of process `n + 1`.
    fn run_instant(instant_ns: u64, task_counts: &[usize]) -> Recorder {
        let queue = RunQueue { host_count: task_counts.len(), ..RunQueue::new(Rng::FIXED) };
        let mut recorder = Recorder { queue, order: Vec::new(), prefetch_indices: BTreeMap::new() };
        recorder.queue.start_instant(instant_ns);
        for (index, &task_count) in task_counts.iter().enumerate() {
            recorder.queue.add_process(Rng::from_name(index as u64, "process"));
            (0..task_count).for_each(|task| RunQueue::push(&mut recorder, index * PROCESS_STRIDE + task));
        }
        while let Some(task) = RunQueue::pop(&mut recorder) {
            recorder.order.push(task);
            if task % PROCESS_STRIDE < WAKE_OFFSET {
                if recorder.queue.find_short_turn().is_some() {
                    recorder.prefetch_entry(task + WAKE_OFFSET);
                    recorder.queue.push_to_turn(task + WAKE_OFFSET);
                } else {
                    RunQueue::push(&mut recorder, task + WAKE_OFFSET);
                }
            }
        }
        assert!(recorder.queue.is_empty());
        recorder
    }

    /// Counts the relative orders of `tasks` in 6,000 instants.
    fn count_orders(task_counts: &[usize], tasks: [usize; 3]) -> Vec<u32> {
        let mut counts = BTreeMap::new();
        for instant_ns in (0..6_000).map(|tick| tick * 1_000_000) {
            let mut order = run_instant(instant_ns, task_counts).order;
            order.retain(|task| tasks.contains(task));
            *counts.entry(order).or_insert(0) += 1;
        }
        counts.into_values().collect()
    }

    #[track_caller]
    fn assert_counts_near(counts: &[u32], expected_counts: &[u32]) {
        let is_near = counts.iter().zip(expected_counts).all(|(count, expected)| count.abs_diff(*expected) < 150);
        assert!(is_near && counts.len() == expected_counts.len(), "{counts:?}, expected {expected_counts:?}");
    }

    #[test]
    fn each_runnable_task_is_next_with_equal_probability_at_any_load() {
        for task_count in [3, 50] {
            assert_counts_near(&count_orders(&[task_count], [0, 1, 2]), &[1_000; 6]);
            assert_counts_near(&count_orders(&[task_count], [0, 1, WAKE_OFFSET]), &[1_500, 1_500, 3_000]);
        }
    }

    #[test]
    fn processes_take_turns_in_uniform_order() {
        assert_counts_near(&count_orders(&[1, 9, 2], [0, PROCESS_STRIDE, 2 * PROCESS_STRIDE]), &[1_000; 6]);
    }

    #[test]
    fn large_run_groups_turns_by_code_and_keeps_every_order() {
        let mut task_counts = [0; MIN_GROUPED_HOST_COUNT];
        task_counts[..3].fill(1);
        // The second process runs other code than the first and the third, and is rarely between them.
        let counts = count_orders(&task_counts, [0, PROCESS_STRIDE, 2 * PROCESS_STRIDE]);
        assert_counts_near(&counts, &[125, 1_437, 1_437, 1_437, 1_437, 125]);
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..Default::default()
        })]
        #[test]
        fn each_task_runs_once_in_one_turn_whose_order_no_other_process_affects(
            instant_ns: u64,
            task_counts in proptest::collection::vec(1..40_usize, 1..12),
        ) {
            let Recorder { mut order, prefetch_indices, .. } = run_instant(instant_ns, &task_counts);
            let turns = Vec::from_iter(order.chunk_by(|left, right| left / PROCESS_STRIDE == right / PROCESS_STRIDE));
            assert_eq!(turns.len(), task_counts.len());
            assert!(turns.contains(&&*run_instant(instant_ns, &task_counts[..1]).order));
            assert_eq!(order.len(), 2 * task_counts.iter().sum::<usize>());
            order.sort_unstable();
            assert!(order.iter().eq(prefetch_indices.keys()));
        }
    }

    #[test]
    fn nearly_every_task_of_a_busy_process_is_prefetched_several_polls_ahead() {
        let Recorder { order, prefetch_indices, .. } = run_instant(0, &[1_000]);
        let late_count = order.iter().enumerate().filter(|(index, task)| index - prefetch_indices[task] < 3).count();
        assert!(late_count < 20, "{late_count} of {} tasks", order.len());
    }
}
