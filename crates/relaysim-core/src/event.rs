//! The queue of future events. Each event is one tagged word in the timer wheel.
#![allow(unsafe_code)]

use crate::net::{Packet, TcpSocketId};
use crate::prefetch::prefetch_lines;
use crate::time::TimerTarget;
use crate::wheel::{EntryHandle, TimerWheel};
use relaysim_model::TaskId;

const PREFETCH_DISTANCE: usize = 32;
const TAG_MASK: u64 = 15 << 60;
/// User-space addresses have no tag bit set.
const PACKET_TAG: u64 = 0;
const TASK_TIMER_TAG: u64 = 1 << 60;
const FOREIGN_TIMER_TAG: u64 = 2 << 60;
const TCP_TIMER_TAG: u64 = 8 << 60;

pub(crate) enum Event {
    Arrival(Packet),
    Timer(TimerTarget),
    TcpTimer(TcpSocketId),
}

pub(crate) struct EventQueue {
    wheel: TimerWheel,
    /// The events of the current tick. Those before `next_due_index` have been returned.
    due_entries: Vec<u64>,
    next_due_index: usize,
}

impl EventQueue {
    pub(crate) fn new() -> Self {
        Self { wheel: TimerWheel::new(), due_entries: Vec::new(), next_due_index: 0 }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.wheel.is_empty()
    }

    #[inline]
    pub(crate) fn schedule(&mut self, tick: u64, event: Event) -> EntryHandle {
        let entry = match event {
            Event::Arrival(packet) => PACKET_TAG | packet.into_address() as u64,
            Event::Timer(TimerTarget::Task(task)) => TASK_TIMER_TAG | task.0,
            Event::TcpTimer(socket) => TCP_TIMER_TAG | u64::from(socket.0),
            Event::Timer(TimerTarget::Foreign(index)) => FOREIGN_TIMER_TAG | u64::from(index),
        };
        self.wheel.insert(tick, entry)
    }

    /// Cancels a pending timer.
    #[inline]
    pub(crate) fn cancel(&mut self, handle: EntryHandle) {
        self.wheel.remove(handle);
    }

    /// Advances to the next tick with events, or to `limit_tick` if that is earlier.
    pub(crate) fn advance_tick(&mut self, limit_tick: u64) -> u64 {
        assert_eq!(self.next_due_index, self.due_entries.len(), "time advanced past a due event");
        self.due_entries.clear();
        self.next_due_index = 0;
        let tick = self.wheel.advance_tick(limit_tick);
        self.wheel.drain_expired(&mut self.due_entries);
        self.due_entries.iter().take(PREFETCH_DISTANCE + 1).for_each(prefetch_packet);
        tick
    }

    /// Calls `visit` with each packet of the current tick that has not been returned.
    #[inline]
    pub(crate) fn visit_due_packets(&self, mut visit: impl FnMut(&Packet)) {
        for &entry in self.due_entries[self.next_due_index..].iter().filter(|&entry| entry & TAG_MASK == PACKET_TAG) {
            // SAFETY: the queue still owns the packet, and this copy is only borrowed, never dropped.
            visit(&std::mem::ManuallyDrop::new(unsafe { Packet::from_address(entry as usize) }));
        }
    }

    /// Returns the next event of the current tick, in the order of scheduling.
    #[inline]
    pub(crate) fn pop_due(&mut self) -> Option<Event> {
        let entry = *self.due_entries.get(self.next_due_index)?;
        self.next_due_index += 1;
        self.due_entries.get(self.next_due_index + PREFETCH_DISTANCE).inspect(|entry| prefetch_packet(entry));
        Some(match entry & TAG_MASK {
            // SAFETY: `schedule` made this entry with `into_address`, and each entry is returned once.
            PACKET_TAG => Event::Arrival(unsafe { Packet::from_address(entry as usize) }),
            TASK_TIMER_TAG => Event::Timer(TimerTarget::Task(TaskId(entry & !TAG_MASK))),
            FOREIGN_TIMER_TAG => Event::Timer(TimerTarget::Foreign(entry as u32)),
            TCP_TIMER_TAG => Event::TcpTimer(TcpSocketId(entry as u32)),
            _ => unreachable!("event entry has an unknown tag"),
        })
    }
}

#[inline(always)]
fn prefetch_packet(entry: &u64) {
    if entry & TAG_MASK == PACKET_TAG {
        prefetch_lines(*entry as *const u8, 1);
    }
}

impl Drop for EventQueue {
    /// Frees the packets in flight.
    fn drop(&mut self) {
        while self.pop_due().is_some() {}
        while !self.is_empty() {
            self.advance_tick(u64::MAX);
            while self.pop_due().is_some() {}
        }
    }
}
