//! A dependency outside the workspace, whose loops have no spin hint.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

#[derive(Default)]
pub struct Flag(AtomicBool);

impl Flag {
    pub fn set(&self) {
        self.0.store(true, Relaxed);
    }

    pub fn is_set(&self) -> bool {
        self.0.load(Relaxed)
    }

    pub fn with_lock(&self, operation: fn()) {
        while self.0.fetch_or(true, Acquire) {}
        operation();
        self.0.store(false, Release);
    }
}
