//! The cooperative budget at its path since tokio 1.44.

#[path = "../../runtime/coop.rs"]
mod core_budget;
// These two are tokio's own files.
mod consume_budget;
mod unconstrained;

pub use self::consume_budget::*;
pub use self::core_budget::*;
pub use self::unconstrained::*;
