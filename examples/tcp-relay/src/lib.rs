//! Resumable media streams through a chain of TCP relays.
//!
//! A viewer sends a subscription to a relay. Each relay forwards it to one of its upstream servers, and copies the
//! origin's frames back. If any hop fails or stalls, the viewer subscribes again from the first frame that it lacks.

pub mod origin;
pub mod relay;
mod transport;
pub mod viewer;
pub mod wire;
