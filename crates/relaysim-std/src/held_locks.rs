//! Which locks the running thread holds. It is preempted only with at most one, whose address is then known.

use core::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The position of the count in [`HELD_LOCKS`]. It is above the sum of the addresses of 256 locks.
pub const LOCK_COUNT_SHIFT: u32 = 52;

/// The number of the locks, and the sum of their addresses. The simulator exchanges it when another thread runs.
pub static HELD_LOCKS: AtomicUsize = AtomicUsize::new(0);

/// Records that the running thread holds the lock at `address`.
#[inline(always)]
pub fn add_held_lock(address: usize) {
    HELD_LOCKS.fetch_add(address + (1 << LOCK_COUNT_SHIFT), Relaxed);
}

/// Reverts [`add_held_lock`].
#[inline(always)]
pub fn remove_held_lock(address: usize) {
    HELD_LOCKS.fetch_sub(address + (1 << LOCK_COUNT_SHIFT), Relaxed);
}

/// The part of a guard that counts its lock as held.
pub(crate) struct HeldLock(usize);

impl HeldLock {
    #[inline(always)]
    pub(crate) fn new(address: usize) -> Self {
        add_held_lock(address);
        Self(address)
    }
}

impl Drop for HeldLock {
    #[inline(always)]
    fn drop(&mut self) {
        remove_held_lock(self.0);
    }
}
