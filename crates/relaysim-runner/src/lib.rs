//! Supervision, bundles and replay of relaysim runs.
