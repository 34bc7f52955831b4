//! A resolved call site.

/// A call site in a backtrace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SourceFrame {
    /// The name of the calling function.
    pub function: String,
    /// The call site, as `file:line`.
    pub location: String,
    /// Whether the file belongs to the user's workspace or one of its path dependencies.
    pub is_user_code: bool,
    /// Whether it belongs to another package, apart from the standard library and the simulator.
    pub is_dependency: bool,
}
