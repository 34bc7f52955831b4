//! Selects the locks, atomic operations and clock reads at which a thread is preempted. See journal/preemption-points.md.
//!
//! The facade of `core` counts down the hits of each site, and reports only the one that this module has sampled. Samples
//! become sparse as the hits of a site in one process grow, so their number is logarithmic in the length of a run.

use super::Executor;
use super::incarnation::IncarnationId;
use crate::hooks::PreemptionPoints;
use crate::rng::Rng;
use rustc_hash::FxHashMap;
use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering::Relaxed};

const COUNTDOWN_COUNT: usize = PreemptionPoints::COUNTDOWN_COUNT;
const STRIDE: usize = PreemptionPoints::COUNTDOWN_STRIDE;
/// The `n`th hit of a site is sampled with a probability of about this number divided by `n`.
const SAMPLING_SCALE: u64 = 16;
/// The `k`th sample at which another thread can run is preempted once in `k + 1` times, or else in this many.
const MAX_PREEMPTION_INTERVAL: u64 = 16;
/// The index of the countdown of loop iterations.
pub(crate) const ITERATION_INDEX: usize = COUNTDOWN_COUNT - 1;
/// The index of the site that stands for all clock reads.
pub(crate) const CLOCK_SITE_INDEX: usize = COUNTDOWN_COUNT;

/// The index of the countdowns of a process that has not yet reached a point. They stay 0.
pub(super) const INITIAL_TABLE: u32 = 0;
/// The index of those of the test's own code, whose values have no effect.
const UNUSED_TABLE: u32 = 1;
/// The index of those that replace them while a thread is preempted, so that a loop in a client is seen. They stay 0.
const REPORTING_TABLE: u32 = 2;

/// The interleaved countdowns of `STRIDE` processes. With a cache line per process and site, most points would miss the cache.
type CountdownBlock = [AtomicU16; COUNTDOWN_COUNT * STRIDE];

/// The countdowns of all processes.
pub(super) struct CountdownTables {
    /// Each starts at the first countdown of one process.
    tables: Vec<&'static [AtomicU16]>,
    free_indices: Vec<u32>,
    /// The tables at [`UNUSED_TABLE`] and [`REPORTING_TABLE`] are exchanged.
    reports_test_points: bool,
}

impl Default for CountdownTables {
    fn default() -> Self {
        // A process has one run with points, which touches only the pages of its sites.
        static FIRST_BLOCK: CountdownBlock = [const { AtomicU16::new(0) }; _];
        let mut tables = Self { tables: Vec::new(), free_indices: Vec::new(), reports_test_points: false };
        tables.add_block(&FIRST_BLOCK);
        tables.free_indices.retain(|&index| index > REPORTING_TABLE);
        tables
    }
}

impl CountdownTables {
    fn add_block(&mut self, block: &'static [AtomicU16]) {
        self.free_indices.extend((self.tables.len() as u32..).take(STRIDE));
        self.tables.extend((0..STRIDE).map(|offset| &block[offset..]));
    }

    fn allocate_table(&mut self) -> u32 {
        if self.free_indices.is_empty() {
            self.add_block(Vec::from_iter((0..COUNTDOWN_COUNT * STRIDE).map(|_| AtomicU16::new(0))).leak());
        }
        self.free_indices.pop().expect("a block has tables")
    }

    /// Has no effect on the site of clock reads.
    fn set_countdown(&self, table_index: u32, site_index: usize, count: u16) {
        self.tables[table_index as usize].get(site_index * STRIDE).inspect(|countdown| countdown.store(count, Relaxed));
    }
}

#[derive(Clone, Copy, Default)]
struct Site {
    /// Includes the hits that the countdown will skip.
    hit_count: u64,
    /// The samples at which a preemption was possible.
    candidate_count: u64,
}

/// The sites that a process has reached, by the indices of their countdowns.
#[derive(Default)]
pub(super) struct PreemptionSites(FxHashMap<usize, Site>);

/// The locks of a suspended thread.
pub(crate) struct HeldLocks {
    /// Its value of `PreemptionPoints::held_locks`.
    word: usize,
    /// The result of [`Executor::add_lock_user`].
    user_instant_ns: Option<u64>,
}

impl Executor {
    /// Makes the points of the running code use the countdowns and the held locks of the current incarnation.
    #[inline(always)]
    pub(super) fn select_countdowns(&mut self) {
        let Some(points) = &self.hooks.preemption_points else { return };
        let (held_locks, owner) = (points.held_locks, self.current_incarnation);
        self.select_table(self.get_incarnation(owner).countdown_table_index);
        let previous_owner = std::mem::replace(&mut self.preemption.lock_owner_index, owner.0);
        if held_locks.load(Relaxed) | self.preemption.held_locks.len() != 0 {
            self.exchange_held_locks(held_locks, previous_owner);
        }
    }

    /// A guard that a task holds across an `await` counts for all polls of its process.
    #[cold]
    #[inline(never)]
    fn exchange_held_locks(&mut self, held_locks: &AtomicUsize, previous_owner: u32) {
        let (table, owner) = (&mut self.preemption.held_locks, self.current_incarnation.0);
        let previous_locks = held_locks.load(Relaxed);
        if previous_locks != 0 && self.incarnations[previous_owner as usize].is_alive {
            table.insert(previous_owner, previous_locks);
        }
        held_locks.store(table.remove(&owner).unwrap_or(0), Relaxed);
    }

    /// Returns the number of locks that the running thread holds, and the sum of their addresses.
    pub(crate) fn find_held_locks(&self) -> Option<(usize, usize)> {
        let locks = self.hooks.preemption_points?.held_locks.load(Relaxed);
        Some((locks >> PreemptionPoints::LOCK_COUNT_SHIFT, locks % (1 << PreemptionPoints::LOCK_COUNT_SHIFT)))
    }

    /// Follows [`Self::suspend_thread`]. [`Self::restore_held_locks`] receives the result.
    #[inline]
    pub(crate) fn take_held_locks(&mut self) -> HeldLocks {
        let word = self.hooks.preemption_points.map_or(0, |points| points.held_locks.swap(0, Relaxed));
        HeldLocks {
            word,
            user_instant_ns: self.has_preempted_in_instant().then(|| self.add_lock_user(word != 0)).flatten(),
        }
    }

    #[inline]
    pub(crate) fn restore_held_locks(&mut self, locks: HeldLocks) {
        self.hooks.preemption_points.inspect(|points| _ = points.held_locks.fetch_add(locks.word, Relaxed));
        if let Some(instant_ns) = locks.user_instant_ns {
            self.remove_lock_user(instant_ns);
        }
    }

    /// Keeps the points of the running code from counting, until the next call of [`Self::select_countdowns`].
    pub(super) fn disable_countdowns(&self) {
        self.select_table(UNUSED_TABLE);
    }

    #[inline(always)]
    fn select_table(&self, index: u32) {
        if let Some(points) = &self.hooks.preemption_points {
            points
                .countdowns
                .store(self.preemption.countdowns.tables[index as usize].as_ptr().cast_mut().cast(), Relaxed);
        }
    }

    /// Sets whether each point of the test's own code calls the simulator.
    pub(super) fn report_test_points(&mut self, is_enabled: bool) {
        let (countdowns, Some(points)) = (&mut self.preemption.countdowns, self.hooks.preemption_points) else {
            return;
        };
        if std::mem::replace(&mut countdowns.reports_test_points, is_enabled) != is_enabled {
            let old_table = countdowns.tables[UNUSED_TABLE as usize];
            countdowns.tables.swap(UNUSED_TABLE as usize, REPORTING_TABLE as usize);
            if points.countdowns.load(Relaxed).addr() == old_table.as_ptr().addr() {
                self.select_table(UNUSED_TABLE);
            }
        }
    }

    /// Exempts `owner`, which runs the test's own code, from preemption at points.
    pub(crate) fn disable_preemption_points(&mut self, owner: IncarnationId) {
        self.incarnations[owner.index()].countdown_table_index = UNUSED_TABLE;
    }

    /// Whether the running code is a task or thread of a live host.
    pub(crate) fn has_preemption_points(&self) -> bool {
        let owner = self.get_incarnation(self.current_incarnation);
        owner.is_alive && owner.countdown_table_index != UNUSED_TABLE && self.blocking.thread.inspected_host.is_none()
    }

    /// Makes each site of `owner` as likely to be sampled as at its first hit.
    pub(super) fn reset_preemption_sites(&mut self, owner: IncarnationId) {
        let table_index = self.get_incarnation(owner).countdown_table_index;
        for site_index in std::mem::take(&mut self.get_process(owner).preemption_sites.0).into_keys() {
            self.preemption.countdowns.set_countdown(table_index, site_index, 0);
        }
    }

    /// Keeps the countdowns of the current process, which has ended, for a later one.
    pub(super) fn release_countdowns(&mut self) {
        let owner = self.current_incarnation;
        self.reset_preemption_sites(owner);
        let table_index = self.get_incarnation(owner).countdown_table_index;
        self.preemption.countdowns.set_countdown(table_index, ITERATION_INDEX, 0);
        self.preemption.countdowns.free_indices.extend((table_index > UNUSED_TABLE).then_some(table_index));
        self.disable_preemption_points(owner);
        self.select_countdowns();
    }

    /// Returns the table of the running code, whose countdown at `index` has expired, unless that code has no points.
    fn find_expired_table(&mut self, index: usize) -> Option<u32> {
        if !self.has_preemption_points() {
            let countdowns = &self.preemption.countdowns;
            countdowns.set_countdown(UNUSED_TABLE, index, if countdowns.reports_test_points { 0 } else { u16::MAX });
            return None;
        }
        let table_index = &mut self.incarnations[self.current_incarnation.index()].countdown_table_index;
        if *table_index == INITIAL_TABLE {
            *table_index = self.preemption.countdowns.allocate_table();
        }
        let table_index = *table_index;
        self.select_table(table_index);
        Some(table_index)
    }

    /// Restarts the expired countdown at `index`. Returns a stream for this sample, if the running code has points.
    pub(crate) fn sample_site(&mut self, index: usize) -> Option<Rng> {
        let table_index = self.find_expired_table(index)?;
        let entropy = self.get_incarnation(self.current_incarnation).entropy.derive_stream(index as u64);
        let site = self.get_current_process().preemption_sites.0.entry(index).or_default();
        let mut rng = entropy.derive_stream(site.hit_count);
        let skipped_count = rng.draw_below((2 * site.hit_count / SAMPLING_SCALE).min(u16::MAX.into()));
        site.hit_count += skipped_count + 1;
        self.preemption.countdowns.set_countdown(table_index, index, skipped_count as u16);
        Some(rng)
    }

    /// Restarts the expired countdown at `index` with `count`, for a loop whose hits say nothing about its site.
    pub(crate) fn restart_countdown(&mut self, index: usize, count: u16) {
        if let Some(table_index) = self.find_expired_table(index) {
            // Only the countdowns of known sites are reset for the table's next process.
            self.get_current_process().preemption_sites.0.entry(index).or_default();
            self.preemption.countdowns.set_countdown(table_index, index, count);
        }
    }

    /// Restarts the expired countdown of loop iterations, and charges them.
    pub(crate) fn count_iterations(&mut self) {
        if let Some(table_index) = self.find_expired_table(ITERATION_INDEX) {
            let skipped_count = self.charge_iterations() - 1;
            self.preemption.countdowns.set_countdown(table_index, ITERATION_INDEX, skipped_count as u16);
        }
    }

    /// Counts a clock read, which has no countdown. Returns a stream if it is sampled.
    pub(crate) fn sample_clock_read(&mut self) -> Option<Rng> {
        let entropy = self.get_incarnation(self.current_incarnation).entropy.derive_stream(CLOCK_SITE_INDEX as u64);
        let site = self.get_current_process().preemption_sites.0.entry(CLOCK_SITE_INDEX).or_default();
        site.hit_count += 1;
        let mut rng = entropy.derive_stream(site.hit_count);
        (rng.draw_below(site.hit_count) < SAMPLING_SCALE).then_some(rng)
    }

    /// Draws whether the sample of the site at `index`, which can be preempted, is.
    pub(crate) fn draw_site_preemption(&mut self, index: usize, rng: &mut Rng) -> bool {
        let site = self.get_current_process().preemption_sites.0.entry(index).or_default();
        site.candidate_count += 1;
        rng.draw_below((site.candidate_count + 1).min(MAX_PREEMPTION_INTERVAL)) == 0
    }
}
