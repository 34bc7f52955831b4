//! The stacks of coroutines, and what the allocator must know about their frames.

use crate::world::{update_world, with_world};
use corosensei::stack::{DefaultStack, Stack};
use std::ops::Range;

/// That of a main thread on Linux.
pub(super) const DEFAULT_STACK_SIZE: usize = 8 << 20;

#[derive(Clone, Copy)]
pub(super) enum StackKind {
    /// The value is the size in bytes.
    BlockingCall(usize),
    EventLoop,
}

impl StackKind {
    pub(super) const DEFAULT: Self = Self::BlockingCall(DEFAULT_STACK_SIZE);

    fn get_size(self) -> usize {
        match self {
            Self::BlockingCall(size) => size,
            Self::EventLoop => 16 << 20,
        }
    }
}

pub(super) fn get_last_address(stack: &DefaultStack) -> usize {
    stack.base().get() - 1
}

pub(super) fn acquire_stack(kind: StackKind) -> DefaultStack {
    let size_bytes = kind.get_size();
    with_world(|world| {
        // Few pages of a stack are resident, and the side heap exempts its mapping from the memory limit.
        world
            .executor
            .blocking
            .free_stacks
            .get_mut(&size_bytes)
            .and_then(Vec::pop)
            .unwrap_or_else(|| world.with_side_heap(|_| DefaultStack::new(size_bytes)).expect("cannot map a stack"))
    })
}

pub(super) fn release_stack(kind: StackKind, stack: DefaultStack) {
    with_world(|world| world.executor.blocking.free_stacks.entry(kind.get_size()).or_default().push(stack));
}

/// Lets the allocator reuse the part of a stack below `frames`.
pub(super) fn abandon_stack(frames: Range<usize>) {
    update_world(move |world| world.hooks.process_memory.map(|memory| memory.abandon_stack(frames)));
}

/// Calls `switch_stack` with an address below the caller's frame. It must keep nothing but saved registers in its own.
#[inline(never)]
pub(super) fn leave_stack<T>(switch_stack: impl FnOnce(usize) -> T) -> T {
    let position = 0_u8;
    std::hint::black_box(switch_stack(std::hint::black_box(&raw const position).addr()))
}
