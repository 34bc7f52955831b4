//! A deterministic network simulator for unchanged tokio code.
