//! The first few timers of each task, stored in its slot. See journal/task-deadlines.md.
//!
//! Most timers are cancelled and replaced by later ones. The event queue therefore holds one deadline check per slot, which
//! stays when a timer is cancelled or the task ends, and the slot's timers are examined when it expires.
//!
//! Invariant: between instants, a slot with timers has a pending deadline check at or before the earliest of them.

use super::run_queue::MIN_PREFETCHED_HOST_COUNT;
use super::{Executor, IncarnationId};
use crate::task_key::TaskKey;
use crate::timeline::{EntryHandle, Event, Timeline, TimerTarget};
use relaysim_model::HostId;
use relaysim_prefetch::prefetch_slot;
use std::hint::select_unpredictable;

const CAPACITY: usize = 4;
/// The processor drops most of a longer burst of prefetches.
const PREFETCH_DISTANCE: usize = 32;
const NO_CHECK: u64 = u64::MAX;

#[repr(C, packed(2))]
pub(super) struct Deadlines {
    /// From the deadline check's expiry to the end of that instant, this is the current tick.
    check_tick: u64,
    check_entry: EntryHandle,
    /// The low bits of each timer's tick. 0 marks an unused element.
    ticks: [u32; CAPACITY],
    /// Reading all of `ticks` after a store to one element would defeat store forwarding.
    timer_count: u16,
}

impl Deadlines {
    pub(super) const EMPTY: Self =
        Self { check_tick: NO_CHECK, check_entry: EntryHandle::NONE, ticks: [0; CAPACITY], timer_count: 0 };

    pub(super) fn list_ticks(&self, current_tick: u64) -> impl Iterator<Item = u64> {
        let ticks = self.ticks.into_iter().filter(|&tick| tick != 0);
        ticks.map(move |tick| current_tick + u64::from(tick.wrapping_sub(current_tick as u32)))
    }

    /// Removes the timers that outlive the slot's task, and returns their number.
    #[inline]
    pub(super) fn clear(&mut self) -> usize {
        if self.timer_count == 0 {
            return 0;
        }
        std::hint::cold_path();
        self.ticks = [0; CAPACITY];
        std::mem::take(&mut self.timer_count) as usize
    }
}

impl Executor {
    /// Returns the index of the new timer, or `None` if the slot cannot store it.
    #[inline(always)]
    pub(crate) fn add_deadline(&mut self, timeline: &mut Timeline, task: TaskKey, tick: u64) -> Option<u8> {
        if tick as u32 == 0 || tick - timeline.clock.get_current_tick() > u32::MAX.into() {
            return None;
        }
        let deadlines = &mut self.get_live_slot(task)?.deadlines;
        if deadlines.timer_count as usize == CAPACITY {
            return None;
        }
        let index = deadlines.ticks.into_iter().position(|tick| tick == 0)?;
        deadlines.ticks[index] = tick as u32;
        deadlines.timer_count += 1;
        if tick < deadlines.check_tick {
            self.advance_deadline_check(timeline, task.index() as u32, tick);
        }
        self.deadline_count += 1;
        Some(index as u8)
    }

    #[inline(always)]
    pub(crate) fn remove_deadline(&mut self, task: TaskKey, index: u8) {
        if let Some(slot) = self.get_live_slot(task) {
            slot.deadlines.ticks[usize::from(index) % CAPACITY] = 0;
            slot.deadlines.timer_count -= 1;
            self.deadline_count -= 1;
        }
    }

    /// If `owner` has one task, returns the tick of the first timer in its slot.
    pub(crate) fn find_only_task_deadline(&self, owner: IncarnationId, current_tick: u64) -> Option<u64> {
        let owner = Some(self.get_incarnation(owner)).filter(|owner| owner.task_count == 1)?;
        self.slots[owner.newest_slot_index as usize].deadlines.list_ticks(current_tick).min()
    }

    /// Moves the slot's deadline check to the earlier `tick`.
    #[inline(never)]
    fn advance_deadline_check(&mut self, timeline: &mut Timeline, slot_index: u32, tick: u64) {
        let deadlines = &mut self.slots[slot_index as usize].deadlines;
        if deadlines.check_tick != NO_CHECK {
            timeline.events.cancel_deadline_check(deadlines.check_entry);
        }
        deadlines.check_tick = tick;
        deadlines.check_entry = timeline.events.schedule(tick, Event::DeadlineCheck(slot_index));
    }

    #[inline]
    pub(crate) fn record_due_deadline_check(&mut self, slot_index: u32) {
        if self.due_deadline_checks.len() < PREFETCH_DISTANCE {
            prefetch_slot(&self.slots, slot_index as usize);
        }
        self.due_deadline_checks.push(slot_index);
    }

    /// Expires the due timers of the slots in `due_deadline_checks`.
    pub(crate) fn expire_deadlines(&mut self, timeline: &mut Timeline, prefetch_host: impl Fn(HostId)) {
        let current_tick = timeline.clock.get_current_tick() as u32;
        for position in 0..self.due_deadline_checks.len() {
            if let Some(&later_index) = self.due_deadline_checks.get(position + PREFETCH_DISTANCE) {
                prefetch_slot(&self.slots, later_index as usize);
            }
            let slot_index = self.due_deadline_checks[position];
            let slot = &mut self.slots[slot_index as usize];
            let ticks = slot.deadlines.ticks;
            slot.deadlines.ticks = ticks.map(|tick| select_unpredictable(tick == current_tick, 0, tick));
            let due_count = ticks.into_iter().filter(|&tick| tick == current_tick && tick != 0).count();
            slot.deadlines.timer_count -= due_count as u16;
            self.deadline_count -= due_count;
            (0..due_count).for_each(|_| self.due_deadlines.push(u64::from(slot.number) << 32 | u64::from(slot_index)));
        }
        // A check can stem from an earlier task of its slot, so the order of the checks depends on other hosts.
        if self.run_queue.host_count >= MIN_PREFETCHED_HOST_COUNT {
            self.prefetch_due_hosts(timeline, prefetch_host);
        }
        self.due_deadlines.sort_unstable();
        for position in 0..self.due_deadlines.len() {
            let slot_index = self.due_deadlines[position] as u32;
            let task = TaskKey::new(slot_index, self.slots[slot_index as usize].generation);
            self.expire_timer(timeline, TimerTarget::Task(task));
        }
        self.due_deadlines.clear();
    }

    /// The cache misses of different hosts overlap only in a tight loop.
    #[inline(never)]
    fn prefetch_due_hosts(&self, timeline: &Timeline, prefetch_host: impl Fn(HostId)) {
        for &deadline in &self.due_deadlines {
            let host = self.get_incarnation(self.slots[deadline as u32 as usize].owner).host;
            timeline.trace.prefetch_chain(host);
            prefetch_host(host);
        }
    }

    /// Called after the instant's tasks have run, because they usually add the timer that expires next.
    pub(crate) fn reschedule_deadline_checks(&mut self, timeline: &mut Timeline) {
        let next_tick = timeline.clock.get_current_tick() + 1;
        for &slot_index in &self.due_deadline_checks {
            let deadlines = &mut self.slots[slot_index as usize].deadlines;
            let get_delay = |tick: u32| select_unpredictable(tick == 0, u32::MAX, tick.wrapping_sub(next_tick as u32));
            let [first, second, third, fourth] = deadlines.ticks.map(get_delay);
            let check_tick = next_tick + u64::from(first.min(second).min(third.min(fourth)));
            deadlines.check_tick = select_unpredictable(deadlines.timer_count == 0, NO_CHECK, check_tick);
            timeline.events.prefetch_tick(deadlines.check_tick);
        }
        for slot_index in self.due_deadline_checks.drain(..) {
            let deadlines = &mut self.slots[slot_index as usize].deadlines;
            if deadlines.check_tick != NO_CHECK {
                deadlines.check_entry =
                    timeline.events.schedule(deadlines.check_tick, Event::DeadlineCheck(slot_index));
            }
        }
    }
}
