//! The stacks of coroutines, and what the allocator must know about their frames.

use crate::executor::ThreadStack;
use crate::world::{update_world, with_world};
use corosensei::stack::Stack;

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

pub(super) fn get_last_address(stack: &ThreadStack) -> usize {
    stack.base().get() - 1
}

pub(super) fn acquire_stack(kind: StackKind) -> ThreadStack {
    let size_bytes = kind.get_size();
    with_world(|world| {
        // Few pages of a stack are resident, and the side heap exempts its mapping from the memory limit.
        world
            .executor
            .blocking
            .free_stacks
            .get_mut(&size_bytes)
            .and_then(Vec::pop)
            .unwrap_or_else(|| world.with_side_heap(|_| ThreadStack::new(size_bytes)).expect("cannot map a stack"))
    })
}

pub(super) fn release_stack(kind: StackKind, stack: ThreadStack) {
    update_world(move |world| world.executor.blocking.free_stacks.entry(kind.get_size()).or_default().push(stack));
}

/// Reuses the part of `stack` below the frames of a dead thread, which is suspended at `address`.
pub(super) fn abandon_stack(kind: StackKind, stack: ThreadStack, address: usize) {
    let frames = address..get_last_address(&stack);
    match stack.keep_frames(address) {
        Some(stack) => release_stack(kind, stack),
        None => update_world(move |world| world.hooks.process_memory.map(|memory| memory.abandon_stack(frames))),
    }
}
