//! How the commands reach a farm.

pub mod connection;
pub mod download;
pub mod trials;
