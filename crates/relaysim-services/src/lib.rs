//! Servers of a control plane as hosts of a simulation. They speak the real wire protocols, so clients run unchanged.
//!
//! Pass [`redis`], or the result of [`Redis::into_host`], to `Sim::add_host`.
#![forbid(unsafe_code)]

mod platform;
mod redis;

pub use redis::{Persistence, Redis};

/// Runs a [`Redis`] server with the default settings, which loses all data when it restarts.
pub async fn redis() -> std::io::Result<()> {
    Redis::new().into_host()().await
}
