//! Definitions that replace glibc's at link time, for Rust and C code alike.
//!
//! Each function has the contract of the C function of the same name, which its `unsafe` blocks rely on.

mod c_streams;
mod cpu_features;
mod denied;
mod environment;
mod interfaces;
mod malloc;
mod math;
mod served;
mod unwind_tables;

use crate::memory::allocator::Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Replaces the state of std and glibc that depends on the machine. Call it before any constructor.
pub fn initialize_runtime() {
    cpu_features::pin_cpu_features();
    c_streams::replace_streams();
}
