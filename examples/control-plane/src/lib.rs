//! A control plane that assigns sessions to relays. This is ordinary tokio code.
//!
//! ```text
//! client --HTTP, WebSocket--> gateway --gRPC over TLS--> scheduler
//! ```

pub mod client;
pub mod gateway;
pub mod scheduler;
