//! What the code under test gets when it calls the operating system, by symbol or by instruction.

pub mod allocation;
mod arguments;
pub mod c_generators;
mod clock;
pub mod escape;
pub mod exit;
pub mod files;
pub mod futex;
pub mod identity;
mod mappings;
pub mod program_allocator;
mod protection;
pub mod reclamation;
pub mod resource_limits;
pub mod system_call;

/// The return value of a system call, or its `errno`.
pub type CallResult = Result<usize, std::ffi::c_int>;
