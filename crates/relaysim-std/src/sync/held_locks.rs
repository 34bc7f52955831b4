//! Which locks the running thread holds. It is preempted only with at most one, whose address is then known.

use std::cell::Cell;

/// Above the sum of the addresses of 256 locks.
const COUNT_SHIFT: u32 = 52;

thread_local! {
    /// The sum of the addresses of the locks, plus their number shifted by `COUNT_SHIFT`.
    static HELD_LOCK_SUM: Cell<usize> = const { Cell::new(0) };
}

/// Records that the running thread holds the lock at `address`.
#[inline(always)]
pub fn add_held_lock(address: usize) {
    HELD_LOCK_SUM.set(HELD_LOCK_SUM.get().wrapping_add(address + (1 << COUNT_SHIFT)));
}

/// Reverts [`add_held_lock`].
#[inline(always)]
pub fn remove_held_lock(address: usize) {
    HELD_LOCK_SUM.set(HELD_LOCK_SUM.get().wrapping_sub(address + (1 << COUNT_SHIFT)));
}

/// Returns the number of locks that the running thread holds, and the sum of their addresses.
///
/// A guard that moves to another thread leaves the count of both too high.
#[inline(never)]
pub fn get_held_locks() -> (usize, usize) {
    let sum = HELD_LOCK_SUM.get();
    (sum >> COUNT_SHIFT, sum % (1 << COUNT_SHIFT))
}

/// The part of a guard that counts its lock as held.
pub(super) struct HeldLock(usize);

impl HeldLock {
    #[inline(always)]
    pub(super) fn new(address: usize) -> Self {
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
