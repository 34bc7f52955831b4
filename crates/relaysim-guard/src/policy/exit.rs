//! `exit` and `abort`. They end a program's own process, and otherwise the run.

use super::escape::Escape;
use crate::state;
use std::ffi::c_int;

/// Returns whether the caller is a program, if its exit with `code` fails the run.
fn exit_program(code: Option<u8>) -> bool {
    state::get_active_hooks().is_some_and(|hooks| (hooks.exit_program)(code))
}

pub fn exit_process(code: c_int) -> ! {
    let escape = if exit_program(Some(code as u8)) { Escape::ProgramFailure } else { Escape::Exit };
    escape.report(format_args!("exit({code})"))
}

pub fn abort_process() -> ! {
    super::allocation::report_refused_allocation();
    crash_process("abort()")
}

/// `cause` is the subject of the failure's message.
pub fn crash_process(cause: &str) -> ! {
    exit_program(None);
    Escape::Abort.report(cause)
}
