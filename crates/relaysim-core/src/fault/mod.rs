//! Generating faults and applying them.

mod injector;
mod profile;

pub(crate) use injector::{FaultInjector, apply_due_faults};
pub use profile::FaultProfile;
