//! The API of tokio over the relaysim core.
