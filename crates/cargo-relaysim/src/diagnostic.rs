//! Messages on standard error.

/// Like `eprintln!`, but a closed or full standard error changes neither the command's work nor its exit code.
macro_rules! print_diagnostic {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        _ = writeln!(std::io::stderr(), $($argument)*);
    }};
}

pub(crate) use print_diagnostic;
