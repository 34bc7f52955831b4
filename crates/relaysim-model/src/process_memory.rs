//! What the core tells the allocator, so that the memory of dead processes stops counting towards the limit.

use std::collections::BTreeSet;
use std::ops::Range;

/// Receives the lifecycle of processes and coroutine stacks. A process index is unique in a run, and 0 is the test itself.
pub trait ProcessMemory: Sync {
    /// Adds a live process.
    fn start_process(&self, process_index: u32);
    /// Makes a process the owner of later allocations.
    fn select_process(&self, process_index: u32);
    /// Marks a process as dead, before its tasks are dropped.
    fn end_process(&self, process_index: u32);
    /// Returns the most bytes that the heap blocks of a process have had since the previous call. It slows later allocations.
    fn take_peak_bytes(&self, process_index: u32) -> usize;
    /// If accumulated memory has exceeded the limit, returns the bytes of a process or, for `None`, of the simulator.
    fn get_final_bytes(&self, process_index: Option<u32>) -> Option<usize>;
    /// Returns one of `uses`, each an address and a process index, that is in a shared static or another owner's block.
    fn find_foreign_use(&self, uses: &BTreeSet<(usize, u32)>) -> Option<(usize, u32)>;
    /// Whether `address` is in a block, a stack or an isolated static of the selected process.
    fn is_own_address(&self, address: usize) -> bool;
    /// Gives a suspended stack to the current process. It is never resumed, and has only saved registers below `frames`.
    fn abandon_stack(&self, frames: Range<usize>);
}
