//! Caches, for one process, whether its subscribers are interested in each call site.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};
use tracing_core::callsite::DefaultCallsite;
use tracing_core::{Callsite, Interest};

/// The copies of the call sites that a process has used, by the address of the original.
///
/// tracing caches the interest in one static per statement. With this cache those statics are never written, and a process
/// has copies only of those that it uses.
pub struct InterestCache(Mutex<BTreeMap<usize, &'static DefaultCallsite>>);

impl InterestCache {
    /// Creates an empty cache.
    #[expect(clippy::new_without_default, reason = "only a static has this type")]
    pub const fn new() -> Self {
        Self(Mutex::new(BTreeMap::new()))
    }

    /// Replaces `callsite.interest()`.
    pub fn get_interest(&self, callsite: &'static DefaultCallsite) -> Interest {
        // The caller is in an argument that is evaluated only to be printed, so the host must not see it.
        if crate::is_in_print_scope() {
            return Interest::never();
        }
        let create_copy = || &*Box::leak(Box::new(DefaultCallsite::new(callsite.metadata())));
        let address = std::ptr::from_ref(callsite).addr();
        let copy = *self.0.lock().unwrap_or_else(PoisonError::into_inner).entry(address).or_insert_with(create_copy);
        // The first call runs the subscribers, which can log, so the lock is not held.
        copy.interest()
    }
}
