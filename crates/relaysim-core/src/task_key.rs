//! The executor's handle of a task.

/// A task's slot index (low 32 bits) and slot generation (next 28 bits). Unique within a run.
///
/// All hosts share the slots, so nothing that a host observes may depend on the value or the order of keys. Events and
/// code under test get a [`TaskId`](relaysim_model::TaskId).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TaskKey(pub(crate) u64);

impl TaskKey {
    pub(crate) const MAX_GENERATION: u32 = (1 << 28) - 1;
    /// The key of no task.
    pub(crate) const NONE: Self = Self::new(u32::MAX, 0);

    #[inline]
    pub(crate) const fn new(index: u32, generation: u32) -> Self {
        Self((generation as u64) << 32 | index as u64)
    }

    /// The slot index, which later tasks reuse.
    #[inline]
    pub(crate) const fn index(self) -> usize {
        self.0 as u32 as usize
    }

    /// The number of earlier tasks in the same slot.
    #[inline]
    pub(crate) const fn generation(self) -> u32 {
        (self.0 >> 32) as u32
    }
}
