//! The message and the fields of a statement.

use crate::observer::is_in_print_scope;
use std::cell::OnceCell;
use std::fmt::{self, Arguments, Debug, Display, Formatter, Write};

/// Most messages fit, so that formatting one takes a single allocation.
pub(crate) const INITIAL_TEXT_CAPACITY: usize = 256;

/// Copies digits and punctuation without a call of `memcpy`, which takes longer than formatting them.
struct TextWriter(String);

impl Write for TextWriter {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        match text.len() {
            1 => self.0.push_str(&text[..1]),
            2 => self.0.push_str(&text[..2]),
            3 => self.0.push_str(&text[..3]),
            _ => self.0.push_str(text),
        }
        Ok(())
    }
}

/// Formats a value only once, because one such as `Itertools::format` panics the second time.
///
/// Only the host and the watchers store the text, so the run's heap is equal with and without printing.
pub struct CachedValue<T> {
    value: T,
    text: OnceCell<(String, fmt::Result)>,
}

impl<T> CachedValue<T> {
    /// Wraps `value`, which must then be formatted with only one trait.
    #[inline]
    pub fn new(value: T) -> Self {
        Self { value, text: OnceCell::new() }
    }

    fn write_text(&self, formatter: &mut Formatter<'_>, arguments: Arguments<'_>) -> fmt::Result {
        if self.text.get().is_none() && is_in_print_scope() {
            return formatter.write_fmt(arguments);
        }
        let (text, result) = self.text.get_or_init(|| {
            let mut writer = TextWriter(String::with_capacity(INITIAL_TEXT_CAPACITY));
            let result = writer.write_fmt(arguments);
            (writer.0, result)
        });
        formatter.write_str(text).and(*result)
    }
}

/// Returns whether `formatter` asks for another text than the cached one.
fn has_options(formatter: &Formatter<'_>) -> bool {
    formatter.alternate() || formatter.sign_plus() || formatter.width().or(formatter.precision()).is_some()
}

impl<T: Display> Display for CachedValue<T> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        if has_options(formatter) {
            self.value.fmt(formatter)
        } else {
            self.write_text(formatter, format_args!("{}", self.value))
        }
    }
}

impl<T: Debug> Debug for CachedValue<T> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        if has_options(formatter) {
            self.value.fmt(formatter)
        } else {
            self.write_text(formatter, format_args!("{:?}", self.value))
        }
    }
}

/// The [`CachedValue`] of a message. Like `Arguments`, it ignores the formatter's options.
pub struct Message<'a>(CachedValue<Arguments<'a>>);

impl<'a> Message<'a> {
    /// Wraps the result of `format_args!`.
    #[inline]
    pub fn new(arguments: Arguments<'a>) -> Self {
        Self(CachedValue::new(arguments))
    }

    /// Returns what the host's logger receives. `indirect_arguments` must display `self`.
    #[inline]
    pub fn select_arguments<'b>(&'b self, indirect_arguments: Arguments<'b>) -> Arguments<'b> {
        if self.0.value.as_str().is_some() { self.0.value } else { indirect_arguments }
    }
}

impl Display for Message<'_> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self.0.value.as_str() {
            Some(text) => formatter.write_str(text),
            None => self.0.write_text(formatter, self.0.value),
        }
    }
}

impl Debug for Message<'_> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        Display::fmt(self, formatter)
    }
}
