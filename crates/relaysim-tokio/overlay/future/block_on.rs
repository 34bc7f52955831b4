//! The wait behind `blocking_recv`, `blocking_lock` and similar methods. Parking the only thread would never return.

pub(crate) use relaysim_core::task::block_on;
