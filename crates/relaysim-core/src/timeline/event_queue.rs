//! The queue of future events. Each is one tagged word in the timer wheel.

use super::wheel::{EntryHandle, TimerWheel};
use crate::task_key::TaskKey;
use relaysim_model::HostId;
use std::fmt::Debug;

const TAG_MASK: u64 = 15 << 60;
const OVERFLOW_PACKET_TAG: u64 = 0;
const TASK_TIMER_TAG: u64 = 1 << 60;
const FOREIGN_TIMER_TAG: u64 = 2 << 60;
const DEADLINE_CHECK_TAG: u64 = 3 << 60;
const TCP_TIMER_TAG: u64 = 4 << 60;
const NETWORK_TAG: u64 = 5 << 60;
const CPU_CHECK_TAG: u64 = 6 << 60;
const PROGRAM_RESTART_TAG: u64 = 7 << 60;

/// What an expiry wakes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TimerTarget {
    Task(TaskKey),
    /// An index into `Executor::foreign_timers`. The timer owns the entry.
    Foreign(u32),
}

pub(crate) enum Event {
    Timer(TimerTarget),
    /// The task slot with this index may have a timer that is due.
    DeadlineCheck(u32),
    /// The timer of the TCP socket with this index.
    TcpTimer(u32),
    /// The network's pending event with this index.
    Network(u32),
    /// A busy thread of the incarnation with this index may have become idle.
    CpuCheck(u32),
    /// The delay after an exit of the host's program has passed.
    ProgramRestart(HostId),
}

pub(crate) struct EventQueue {
    wheel: TimerWheel,
    /// The entries of `wheel` that are not deadline checks.
    non_deadline_event_count: usize,
    /// The wheel's entries for the current tick. Those before `next_due_index` have been returned.
    due_entries: Vec<u64>,
    next_due_index: usize,
}

impl EventQueue {
    pub(crate) fn new() -> Self {
        Self { wheel: TimerWheel::new(), non_deadline_event_count: 0, due_entries: Vec::new(), next_due_index: 0 }
    }

    /// Whether anything but a deadline check is pending.
    pub(crate) fn has_non_deadline_event(&self) -> bool {
        self.non_deadline_event_count > 0
    }

    #[inline]
    pub(crate) fn schedule(&mut self, tick: u64, event: Event) -> EntryHandle {
        self.non_deadline_event_count += usize::from(!matches!(event, Event::DeadlineCheck(_)));
        let entry = match event {
            Event::Timer(TimerTarget::Task(task)) => TASK_TIMER_TAG | task.0,
            Event::Timer(TimerTarget::Foreign(index)) => FOREIGN_TIMER_TAG | u64::from(index),
            Event::DeadlineCheck(slot_index) => DEADLINE_CHECK_TAG | u64::from(slot_index),
            Event::TcpTimer(index) => TCP_TIMER_TAG | u64::from(index),
            Event::Network(index) => NETWORK_TAG | u64::from(index),
            Event::CpuCheck(index) => CPU_CHECK_TAG | u64::from(index),
            Event::ProgramRestart(host) => PROGRAM_RESTART_TAG | u64::from(host.0),
        };
        self.wheel.insert(tick, entry)
    }

    /// Prepares for `schedule` at `tick`.
    #[inline]
    pub(crate) fn prefetch_tick(&self, tick: u64) {
        self.wheel.prefetch_open_chunk(tick);
    }

    /// Cancels a pending timer.
    #[inline]
    pub(crate) fn cancel(&mut self, handle: EntryHandle) {
        self.non_deadline_event_count -= 1;
        self.wheel.remove(handle);
    }

    pub(crate) fn cancel_deadline_check(&mut self, handle: EntryHandle) {
        self.wheel.remove(handle);
    }

    /// Makes [`Self::take_due_overflow_packets`] return `packet_index` at `tick`.
    pub(crate) fn schedule_overflow_packet(&mut self, tick: u64, packet_index: usize) {
        self.non_deadline_event_count += 1;
        self.wheel.insert(tick, OVERFLOW_PACKET_TAG | packet_index as u64);
    }

    /// Returns a lower bound of the next event's tick. It exceeds the current tick.
    #[inline]
    pub(crate) fn find_next_tick(&self) -> Option<u64> {
        self.wheel.find_next_slot().map(|(_, start_tick)| start_tick)
    }

    /// Advances to the next tick with events, or to `limit_tick` if that is earlier.
    #[inline]
    pub(crate) fn advance_tick(&mut self, limit_tick: u64) -> u64 {
        assert!(self.next_due_index >= self.due_entries.len(), "time advanced past a due event");
        self.due_entries.clear();
        self.next_due_index = 0;
        let tick = self.wheel.advance_tick(limit_tick);
        self.wheel.drain_expired(&mut self.due_entries);
        tick
    }

    /// Removes the packet indices of the current tick, in the order of scheduling. It must precede [`Self::pop_due`].
    pub(crate) fn take_due_overflow_packets(&mut self) -> impl Iterator<Item = usize> {
        let entries = self.due_entries.extract_if(.., |entry| *entry & TAG_MASK == OVERFLOW_PACKET_TAG);
        entries.inspect(|_| self.non_deadline_event_count -= 1).map(|entry| entry as usize)
    }

    #[inline]
    pub(crate) fn prefetch_next_ticks(&self) {
        self.wheel.prefetch_next_ticks();
    }

    /// Returns the tick and target of each timer that has not been handled.
    pub(crate) fn list_timers(&self, current_tick: u64) -> impl Iterator<Item = (u64, TimerTarget)> {
        let due_entries = self.due_entries[self.next_due_index..].iter().map(move |&entry| (current_tick, entry));
        due_entries.chain(self.wheel.list_entries()).filter_map(|(tick, entry)| match entry & TAG_MASK {
            TASK_TIMER_TAG => Some((tick, TimerTarget::Task(TaskKey(entry & !TAG_MASK)))),
            FOREIGN_TIMER_TAG => Some((tick, TimerTarget::Foreign(entry as u32))),
            _ => None,
        })
    }

    /// Returns the next timer or deadline check of the current tick, in the order of scheduling.
    #[inline]
    pub(crate) fn pop_due(&mut self) -> Option<Event> {
        let entry = *self.due_entries.get(self.next_due_index)?;
        self.next_due_index += 1;
        if entry & TAG_MASK == DEADLINE_CHECK_TAG {
            return Some(Event::DeadlineCheck(entry as u32));
        }
        self.non_deadline_event_count -= 1;
        Some(match entry & TAG_MASK {
            TASK_TIMER_TAG => Event::Timer(TimerTarget::Task(TaskKey(entry & !TAG_MASK))),
            FOREIGN_TIMER_TAG => Event::Timer(TimerTarget::Foreign(entry as u32)),
            TCP_TIMER_TAG => Event::TcpTimer(entry as u32),
            NETWORK_TAG => Event::Network(entry as u32),
            CPU_CHECK_TAG => Event::CpuCheck(entry as u32),
            PROGRAM_RESTART_TAG => Event::ProgramRestart(HostId(entry as u32)),
            _ => unreachable!("event entry has an unknown tag"),
        })
    }
}
