//! One execution of a log statement.

use crate::event::{append_fields, append_message};
use crate::message::INITIAL_TEXT_CAPACITY;
use crate::observer::{PrintScope, call_for_printing, get_observer, is_watched};
use crate::{LEVELS, Message, PrintedSpan, Site, is_printed};
use std::fmt::Write;
use tracing_core::field::ValueSet;

/// Lives while the arguments of a statement are evaluated and observed.
pub struct Statement<'a> {
    site: Site<'a>,
    is_selected: bool,
    /// Whether the host has enabled it for its own subscriber or logger. It is false unless `is_selected`.
    is_enabled: bool,
    /// Exists if the arguments are evaluated only to be printed.
    _print_scope: Option<PrintScope>,
}

impl<'a> Statement<'a> {
    /// Returns `None` if the statement is neither watched nor printed.
    ///
    /// `is_enabled` returns whether the host evaluates the arguments for its own subscriber or logger.
    #[inline(never)]
    pub fn new(site: Site<'a>, is_enabled: &dyn Fn() -> bool) -> Option<Self> {
        let is_watched = is_watched(&site);
        let print_scope = is_printed(site.verbosity)
            .then(PrintScope::new)
            .filter(|_| call_for_printing(|| get_observer().select_site(&site)));
        let is_selected = print_scope.is_some();
        let is_enabled = is_selected && is_enabled();
        let _print_scope = print_scope.filter(|_| !is_watched && !is_enabled);
        (is_watched || is_selected).then_some(Self { site, is_selected, is_enabled, _print_scope })
    }

    /// Passes the message of a `tracing` event to the watchers.
    pub fn watch_event(&self, values: &ValueSet<'_>) {
        self.watch_text(&|text| append_message(text, values));
    }

    /// Passes the message of a `log` record to the watchers.
    pub fn watch_record(&self, message: &Message<'_>) {
        self.watch_text(&|text| _ = write!(text, "{message}"));
    }

    /// Prints an event of `tracing`. Call it after the host's consumers, whose text it reuses.
    pub fn print_event(&self, values: &ValueSet<'_>) {
        self.print_text(&|text| append_message(text, values), &|text| append_fields(text, values));
    }

    /// Prints a record of `log`. Call it after the host's logger, whose text it reuses.
    pub fn print_record(&self, message: &Message<'_>) {
        self.print_text(&|text| _ = write!(text, "{message}"), &|text| _ = write!(text, " {message}"));
    }

    fn print_text(&self, append_message: &dyn Fn(&mut String), append_fields: &dyn Fn(&mut String)) {
        if self.is_selected {
            call_for_printing(|| {
                if self.is_enabled {
                    let mut message = String::new();
                    append_message(&mut message);
                    if get_observer().is_printed_by_host(&message) {
                        return;
                    }
                }
                let level = LEVELS[usize::from(self.site.verbosity) - 1];
                let mut line = format!("{level:>5} {}{}:", PrintedSpan::get_current().format_path(), self.site.target);
                append_fields(&mut line);
                line.push('\n');
                get_observer().print_line(&line);
            });
        }
    }

    fn watch_text(&self, append_message: &dyn Fn(&mut String)) {
        if is_watched(&self.site) {
            let mut message = String::with_capacity(INITIAL_TEXT_CAPACITY);
            append_message(&mut message);
            get_observer().watch_message(&message);
        }
    }
}
