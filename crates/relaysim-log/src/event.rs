//! Reads the metadata and values of `tracing` statements.

use crate::{Message, Site, get_verbosity};
use std::fmt::{Arguments, Debug, Write};
use tracing_core::Metadata;
use tracing_core::field::{self, DebugValue, Field, ValueSet, Visit};
use tracing_core::span::Record;

const MESSAGE_FIELD: &str = "message";

/// Returns the site of a `tracing` statement.
pub fn describe_site(metadata: &Metadata<'static>) -> Site<'static> {
    Site {
        verbosity: get_verbosity(*metadata.level()),
        target: metadata.target(),
        file: metadata.file().unwrap_or(metadata.target()),
        line: metadata.line().unwrap_or(0),
        is_span: metadata.is_span(),
    }
}

/// Returns the value of an event's `message` field. A subscriber visits it as it would visit `arguments`.
#[inline]
pub fn wrap_message(arguments: Arguments<'_>) -> DebugValue<Message<'_>> {
    field::debug(Message::new(arguments))
}

/// Appends the `message` field to `text`. A failed `Debug` implementation leaves its partial output.
pub(crate) fn append_message(text: &mut String, values: &ValueSet<'_>) {
    Record::new(values).record(&mut MessageWriter(text));
}

struct MessageWriter<'a>(&'a mut String);

impl Visit for MessageWriter<'_> {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        if field.name() == MESSAGE_FIELD {
            let _ = write!(self.0, "{value:?}");
        }
    }

    /// The default implementation quotes and escapes `value`.
    fn record_str(&mut self, field: &Field, value: &str) {
        self.record_debug(field, &format_args!("{value}"));
    }
}

/// Appends each field to `text`, after a space.
pub(crate) fn append_fields(text: &mut String, values: &ValueSet<'_>) {
    Record::new(values).record(&mut |field: &Field, value: &dyn Debug| {
        let _ = match field.name() {
            MESSAGE_FIELD => write!(text, " {value:?}"),
            name => write!(text, " {name}={value:?}"),
        };
    });
}
