//! Thread-local access to the world.
//!
//! Invariant: code under test never runs while the world is borrowed. Futures are polled and dropped, and foreign
//! wakers are woken and dropped, between borrows. The exceptions are unsafe implementations of `Waker::clone` and
//! `BufMut`, whose wakes and drops are deferred, and whose other calls panic.
#![allow(unsafe_code)]

use super::World;
use crate::run_local::run_local;
use std::cell::Cell;
use std::ptr::NonNull;

run_local! {
    /// Points to the local of an `enter_world` call further up this thread's stack.
    static WORLD: Cell<Option<NonNull<World>>> = Cell::new(None);
    /// `WORLD`, unless it is borrowed. One load therefore replaces the two checks of a `RefCell` behind a pointer.
    static UNBORROWED_WORLD: Cell<Option<NonNull<World>>> = Cell::new(None);
    static DEFERRED_UPDATES: Cell<Vec<WorldUpdate>> = Cell::new(Vec::new());
}

type WorldUpdate = Box<dyn FnOnce()>;

/// Makes `world` the state of this thread's run while `body` executes, then drops it.
pub(crate) fn enter_world<T>(mut world: World, body: impl FnOnce() -> T) -> T {
    struct ExitGuard;
    impl Drop for ExitGuard {
        fn drop(&mut self) {
            WORLD.set(None);
            UNBORROWED_WORLD.set(None);
            DEFERRED_UPDATES.take();
        }
    }

    assert!(!is_run_active(), "a simulation cannot be started inside another");
    let _guard = ExitGuard;
    WORLD.set(Some(NonNull::from(&mut world)));
    UNBORROWED_WORLD.set(WORLD.get());
    body()
}

pub(crate) fn is_run_active() -> bool {
    WORLD.get().is_some()
}

/// Returns whether the simulator is in the middle of an operation. It is async-signal-safe.
pub fn is_world_borrowed() -> bool {
    is_run_active() && UNBORROWED_WORLD.get().is_none()
}

/// Returns the address of a word that is zero while the world is borrowed, and outside a run. It stays valid.
#[cfg(relaysim)]
pub fn locate_idle_flag() -> *const usize {
    UNBORROWED_WORLD.as_ptr().cast()
}

/// Borrows the world. Returns `None` outside a run, and panics if it is already borrowed.
#[inline(always)]
pub(crate) fn try_with_world<T>(operation: impl FnOnce(&mut World) -> T) -> Option<T> {
    struct Borrow(NonNull<World>);
    impl Drop for Borrow {
        #[inline(always)]
        fn drop(&mut self) {
            UNBORROWED_WORLD.set(Some(self.0));
        }
    }

    let Some(mut borrow) = UNBORROWED_WORLD.get().map(Borrow) else {
        reject_nested_borrow();
        return None;
    };
    UNBORROWED_WORLD.set(None);
    // SAFETY: the world is alive, and its pointer is unavailable to other callers until `borrow` is dropped.
    Some(operation(unsafe { borrow.0.as_mut() }))
}

#[cold]
fn reject_nested_borrow() {
    assert!(!is_run_active(), "a simulated socket, timer or task was used inside another operation of the simulator");
}

/// As [`try_with_world`], but returns `None` if the world is borrowed. It serves hooks that the simulator can trigger.
pub(crate) fn with_idle_world<T>(operation: impl FnOnce(&mut World) -> T) -> Option<T> {
    if is_world_borrowed() { None } else { try_with_world(operation) }
}

/// Applies a wake or a drop: at once, or before time advances if the world is borrowed. Outside a run it does nothing.
#[inline(always)]
pub(crate) fn update_world<T>(update: impl FnOnce(&mut World) -> T + 'static) {
    if UNBORROWED_WORLD.get().is_some() {
        with_world(update);
    } else {
        defer_update(move || _ = with_world(update));
    }
}

#[cold]
fn defer_update(update: impl FnOnce() + 'static) {
    if is_run_active() {
        let mut updates = DEFERRED_UPDATES.take();
        updates.push(Box::new(update));
        DEFERRED_UPDATES.set(updates);
    }
}

/// Returns whether [`update_world`] had deferred anything.
pub(crate) fn apply_deferred_updates() -> bool {
    let updates = DEFERRED_UPDATES.take();
    let has_updates = !updates.is_empty();
    updates.into_iter().for_each(|update| update());
    has_updates
}

#[inline(always)]
pub(crate) fn with_world<T>(operation: impl FnOnce(&mut World) -> T) -> T {
    try_with_world(operation).expect("a simulated socket, timer or task was used outside a #[relaysim::test]")
}

/// Reads the world even if it is borrowed.
///
/// # Safety
/// Code that holds a borrow must never resume, and must not have stopped halfway through the update of a collection.
pub(crate) unsafe fn inspect_interrupted_world<T>(operation: impl FnOnce(Option<&World>) -> T) -> T {
    // SAFETY: the world is alive, and the caller guarantees that it is valid and that no borrow is used again.
    operation(WORLD.get().map(|world| unsafe { world.as_ref() }))
}
