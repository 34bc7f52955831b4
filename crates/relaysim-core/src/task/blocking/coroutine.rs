//! Coroutines, which take the role of threads.
//!
//! Invariant: `RUNNING_COROUTINE` and `BlockingState::thread` belong to the innermost running coroutine.
#![allow(unsafe_code)]

use super::stack::{StackKind, abandon_stack, acquire_stack, get_last_address, release_stack};
use crate::executor::{ThreadContext, ThreadStack};
use crate::run_local::run_local;
use crate::task::unwinding::catch_unwind;
use crate::world::with_world;
use corosensei::{CoroutineResult, Yielder};
use relaysim_model::ThreadSlot;
use std::cell::Cell;
use std::mem::{ManuallyDrop, swap};
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::ptr::NonNull;

#[derive(Clone, Copy)]
struct RunningCoroutine {
    yielder: NonNull<Yielder<ResumeReason, usize>>,
    stack_kind: StackKind,
}

run_local! {
    /// `None` outside a coroutine.
    static RUNNING_COROUTINE: Cell<Option<RunningCoroutine>> = Cell::new(None);
}

#[derive(PartialEq, Eq)]
pub(super) enum ResumeReason {
    Wake,
    /// The coroutine may free what it waits for, and must then suspend again.
    Kill,
}

/// It yields the address at which it is suspended.
type RawCoroutine<R> = corosensei::Coroutine<ResumeReason, usize, std::thread::Result<R>, ThreadStack>;

/// Dropping a coroutine abandons its frames. Unwinding them would run destructors that can panic or block, and
/// overwriting them would invalidate pinned values.
pub(super) struct Coroutine<R> {
    inner: Option<ManuallyDrop<RawCoroutine<R>>>,
    stack_kind: StackKind,
    /// Of the latest suspension.
    stack_address: usize,
    /// The thread that was selected at the latest suspension.
    suspended_thread: Option<ThreadSlot>,
    /// Its own context while it is suspended, and that of its caller while it runs. It is abandoned with the frames.
    thread: ManuallyDrop<ThreadContext>,
}

impl<R> Drop for Coroutine<R> {
    fn drop(&mut self) {
        if let Some(mut inner) = self.inner.take().map(ManuallyDrop::into_inner) {
            // SAFETY: the frames are leaked, and `abandon_stack` keeps their memory.
            unsafe { inner.force_reset() };
            abandon_stack(self.stack_kind, inner.into_stack(), self.stack_address);
        }
    }
}

impl<R> Coroutine<R> {
    pub(super) fn new(stack_kind: StackKind, function: impl FnOnce() -> R + 'static) -> Self
    where
        R: 'static,
    {
        let body = move |yielder: &Yielder<ResumeReason, usize>, _| {
            RUNNING_COROUTINE.set(Some(RunningCoroutine { yielder: yielder.into(), stack_kind }));
            // The facade of std has counted a `catch_unwind` call of corosensei.
            with_world(|world| world.executor.blocking.thread.catch_depth = 0);
            catch_unwind(AssertUnwindSafe(function))
        };
        let stack = acquire_stack(stack_kind);
        let stack_address = get_last_address(&stack);
        let inner = corosensei::Coroutine::with_stack(stack, body);
        let (inner, thread) = (Some(ManuallyDrop::new(inner)), ManuallyDrop::default());
        Self { inner, stack_kind, stack_address, suspended_thread: None, thread }
    }

    /// Returns `None` if the coroutine suspends or has already returned. Its panic propagates.
    #[inline(always)]
    pub(super) fn resume_execution(&mut self, reason: ResumeReason) -> Option<R> {
        let inner = self.inner.as_mut()?;
        let outer_slot = with_world(|world| {
            swap(&mut world.executor.blocking.thread, &mut self.thread);
            world.executor.statics.get_thread()
        });
        let outer_yielder = RUNNING_COROUTINE.take();
        let result = match inner.resume(reason) {
            CoroutineResult::Yield(suspension_address) => {
                self.stack_address = suspension_address;
                None
            }
            CoroutineResult::Return(result) => Some(result),
        };
        RUNNING_COROUTINE.set(outer_yielder);
        with_world(|world| {
            // The event loop selects the thread of each poll itself.
            if matches!(self.stack_kind, StackKind::BlockingCall(_)) {
                // The executor may have selected the call's own thread for this poll.
                match self.suspended_thread.replace(world.executor.statics.get_thread()) == Some(outer_slot) {
                    true if result.is_some() => world.executor.return_to_worker(),
                    _ => world.executor.restore_thread(outer_slot),
                }
            }
            swap(&mut world.executor.blocking.thread, &mut self.thread);
        });
        result.map(|result| self.finish_execution(result))
    }

    #[inline(never)]
    fn finish_execution(&mut self, result: std::thread::Result<R>) -> R {
        let inner = self.inner.take().expect("the coroutine has just returned");
        release_stack(self.stack_kind, ManuallyDrop::into_inner(inner).into_stack());
        *self.thread = ThreadContext::default();
        result.unwrap_or_else(|payload| resume_unwind(payload))
    }

    /// Returns the stack of a suspended coroutine to the pool.
    ///
    /// # Safety
    /// Nothing may point into the stack, and no value on it may need its destructor.
    pub(super) unsafe fn recycle_stack(mut self) {
        let Some(mut inner) = self.inner.take().map(ManuallyDrop::into_inner) else { return };
        // SAFETY: the caller guarantees that the frames can be discarded.
        unsafe { inner.force_reset() };
        release_stack(self.stack_kind, inner.into_stack());
    }
}

/// Returns an address at the base of the running coroutine's stack.
#[inline]
pub(super) fn locate_parent_link() -> usize {
    RUNNING_COROUTINE.get().map_or(0, |coroutine| coroutine.yielder.addr().get())
}

pub(super) fn is_on_event_loop_stack() -> bool {
    matches!(RUNNING_COROUTINE.get(), Some(RunningCoroutine { stack_kind: StackKind::EventLoop, .. }))
}

/// Returns the lowest address of the caller's frame.
#[inline(always)]
pub(super) fn read_stack_pointer() -> usize {
    let address;
    // SAFETY: the instruction only reads the register. Without `nostack`, the compiler keeps nothing below it.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        std::arch::asm!("mov {}, rsp", out(reg) address, options(nomem, preserves_flags));
        #[cfg(target_arch = "aarch64")]
        std::arch::asm!("mov {}, sp", out(reg) address, options(nomem, preserves_flags));
    }
    address
}

/// Returns from the `resume_execution` call of the innermost coroutine.
///
/// The processor mispredicts the return of each frame that spans a switch of stacks, so both functions are inlined.
#[inline(always)]
pub(super) fn suspend_coroutine() -> ResumeReason {
    let slot = with_world(|world| world.executor.statics.get_thread());
    let coroutine = RUNNING_COROUTINE.take().expect("the caller runs on a coroutine");
    // SAFETY: by the module's invariant, the pointer refers to the argument of the coroutine that runs this code.
    let yielder = unsafe { coroutine.yielder.as_ref() };
    let reason = yielder.suspend(read_stack_pointer());
    RUNNING_COROUTINE.set(Some(coroutine));
    with_world(|world| world.executor.restore_thread(slot));
    reason
}
