//! A media relay network over UDP.
//!
//! ```text
//! client --> edge relay --> regional relays --> origin relay --> server      subscriptions, keepalives
//!        <--            <--                 <--              <--             frames
//! ```
//!
//! Each hop of a session is one connection between a subscriber (downstream) and a publisher (upstream). The
//! subscriber acknowledges every frame, and the publisher retransmits up to four times. If any hop fails, the whole
//! chain closes, and the client subscribes again from the frame after the newest one that it has received.
//!
//! The stream is live: frames arrive at most once, in any order, and some are skipped at a reconnect.
#![warn(missing_docs)]

pub mod client;
mod connection;
mod endpoint;
pub mod media;
mod publisher;
pub mod relay;
mod replay_window;
pub mod server;
mod subscriber;
mod wire;
