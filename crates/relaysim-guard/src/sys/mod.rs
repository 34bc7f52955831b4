//! The real kernel, processor, glibc and std. Nothing here knows about a run.

pub mod code;
#[cfg(target_arch = "x86_64")]
pub mod decoder;
pub mod entry_point;
pub mod float_mode;
#[cfg(target_arch = "x86_64")]
pub mod instruction_length;
pub mod kernel;
pub mod loaded_objects;
pub mod panic_state;
mod patched_static;
pub mod registers;
pub mod signal_flag;
pub mod stdio;
#[cfg(target_arch = "x86_64")]
pub mod store;
#[cfg(target_arch = "x86_64")]
pub mod trampoline;
