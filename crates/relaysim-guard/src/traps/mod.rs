//! The signals of a run: traps for code that bypasses libc, crashes and the watchdog.

#[cfg(target_arch = "x86_64")]
mod aes_emulation;
#[cfg(target_arch = "x86_64")]
mod generated_code;
#[cfg(target_arch = "x86_64")]
pub mod instructions;
pub mod layers;
#[cfg(target_arch = "x86_64")]
mod missing_extensions;
#[cfg(target_arch = "x86_64")]
mod reciprocals;
#[cfg(target_arch = "x86_64")]
pub mod resolvers;
mod return_probe;
#[cfg(target_arch = "x86_64")]
mod sha_emulation;
pub mod signals;
#[cfg(target_arch = "x86_64")]
mod string_functions;
#[cfg(target_arch = "x86_64")]
mod suspension;
pub mod watchdog;
