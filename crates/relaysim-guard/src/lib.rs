//! The guarded process of a relaysim run.
