//! Memory at addresses that are equal in every run.

pub mod access_log;
pub mod address_space;
mod block_templates;
#[cfg(target_arch = "x86_64")]
pub mod code_pages;
pub mod dead_pages;
pub mod heap;
pub mod heap_transfer;
pub mod heaps;
pub mod limited_processes;
pub mod live_bytes;
pub mod mapping_table;
pub mod owners;
#[cfg(target_arch = "x86_64")]
pub mod prefetch_hint;
pub mod prefetching;
pub mod range_set;
pub mod side_stack;
pub mod stack;
pub mod swap_file;
