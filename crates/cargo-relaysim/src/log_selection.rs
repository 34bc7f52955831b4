//! The log options of the commands that regenerate a trace.

use crate::exit::CommandError;
use regex::Regex;
use relaysim_debug::DebugError;
use relaysim_format::{Capture, LogFilter};

#[derive(clap::Args)]
pub struct LogSelection {
    /// The `tracing` and `log` events to include, such as debug or info,relay::session=trace [default: printed lines only; info for an HTML page]
    #[arg(long = "log", value_name = "FILTER")]
    log_filter: Option<LogFilter>,
    /// Only log lines that match this regular expression
    #[arg(long = "log-matches", value_name = "REGEX")]
    pub pattern: Option<Regex>,
}

impl LogSelection {
    pub fn is_enabled(&self) -> bool {
        self.log_filter.is_some()
    }

    pub fn to_capture(&self) -> Capture {
        Capture { log_filter: self.log_filter.clone().unwrap_or_default(), ..Capture::default() }
    }

    /// Names `--log` as a possible cause of a mismatch.
    pub fn convert_error(&self, mut error: DebugError) -> CommandError {
        if let DebugError::Mismatch(message) = &mut error
            && self.is_enabled()
        {
            *message += "\nhelp: the arguments of a log statement can change the run; `relaysim replay --log` names it";
        }
        error.into()
    }
}
