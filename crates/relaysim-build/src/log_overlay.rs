//! The edits that make the macros of the user's `tracing` and `log` call `relaysim-log`.
//!
//! Neither crate lets a second consumer see what the installed subscriber or logger has disabled. No edit adds a line,
//! so locations in both crates stay valid.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use cargo_metadata::Package;

use crate::error::{BuildError, IoContext};
use crate::filesystem::write_if_changed;

/// A change to one file in a package's `src`.
#[derive(Hash)]
pub(crate) enum Edit {
    /// In the file, replaces each occurrence of the first pattern that occurs. `%` in its replacement is the pattern.
    Replace(&'static str, &'static [(&'static str, &'static str)]),
    /// Appends the text to the file.
    Append(&'static str, &'static str),
}

const REEXPORT: Edit = Edit::Append("lib.rs", "#[doc(hidden)] pub extern crate relaysim_log as __relaysim;");

pub(crate) const LOG_EDITS: &[Edit] = &[
    REEXPORT,
    Edit::Replace(
        "macros.rs",
        &[(
            "lvl <= $crate::max_level() {",
            "(lvl <= $crate::max_level() || $crate::__relaysim::is_observed(lvl as u8)) {",
        )],
    ),
    Edit::Replace(
        "macros.rs",
        &[
            ("$crate::__private_api::log(", "$crate::__relaysim::observe_record!($crate, $crate::__private_api::log,"),
            ("$crate::__private_api_log(", "$crate::__relaysim::observe_record!($crate, $crate::__private_api_log,"),
        ],
    ),
];

pub(crate) const TRACING_EDITS: &[Edit] = &[
    REEXPORT,
    Edit::Replace("macros.rs", &[("$crate::__tracing_log!(", "$crate::__relaysim::observe_event!($crate,")]),
    Edit::Replace("macros.rs", &[("{ message = ", "%$crate::__relaysim::wrap_message(")]),
    Edit::Replace("macros.rs", &[("format_args!($($arg)+), $($fields)*", "format_args!($($arg)+)), $($fields)*")]),
    Edit::Replace(
        "macros.rs",
        &[
            ("$crate::__macro_support::format_args!($($rest)+)", "$crate::__relaysim::wrap_message(%)"),
            ("::core::format_args!($($rest)+)", "$crate::__relaysim::wrap_message(%)"),
            ("format_args!($($rest)+)", "$crate::__relaysim::wrap_message(%)"),
        ],
    ),
    Edit::Append(
        "lib.rs",
        "#[doc(hidden)] pub static __INTEREST_CACHE: __relaysim::InterestCache = __relaysim::InterestCache::new();",
    ),
    Edit::Replace(
        "macros.rs",
        &[
            ("__CALLSITE.interest()", "$crate::__INTEREST_CACHE.get_interest(&__CALLSITE)"),
            ("CALLSITE.interest()", "$crate::__INTEREST_CACHE.get_interest(&CALLSITE)"),
        ],
    ),
    Edit::Replace("macros.rs", &[("(&$val)", "($crate::__relaysim::CachedValue::new%)")]),
    Edit::Replace("macros.rs", &[("(&$($k).+)", "($crate::__relaysim::CachedValue::new%)")]),
    // The remaining edits serve the spans of printed lines. The host must not see whether a span is printed.
    Edit::Replace(
        "macros.rs",
        // Older versions have no `record_all!`.
        &[("Some(meta) = $span.metadata()", "Some((meta, _scope)) = $span.__start_recording()"), ("macro_rules!", "%")],
    ),
    Edit::Replace(
        "macros.rs",
        &[("$crate::__macro_support::__disabled_span(", "$crate::__relaysim::create_disabled_span!($crate, ")],
    ),
    Edit::Replace(
        "macros.rs",
        &[("$crate::if_log_enabled! { $lvl, {", "let span = $crate::__relaysim::observe_span! { $crate, $lvl, {")],
    ),
    Edit::Replace(
        "macros.rs",
        &[(
            "macro_rules! if_log_enabled {",
            "% ($level:expr, { true } else { false }) => { $crate::__relaysim::is_log_enabled!($crate, $level) \
             || $crate::__relaysim::is_printed($crate::__relaysim::get_verbosity($level)) \
             || $crate::__relaysim::are_spans_watched() };",
        )],
    ),
    Edit::Replace("span.rs", &[("pub struct Span {", "% printed: PrintedSpan,")]),
    Edit::Replace("span.rs", &[("inner: None,", "% printed: PrintedSpan::NONE,")]),
    Edit::Replace(
        "span.rs",
        &[(
            "let span = Self {",
            "crate::__relaysim::watch_span(meta); % printed: PrintedSpan::new(meta, new_span.values()),",
        )],
    ),
    Edit::Replace("span.rs", &[("inner: Some(Inner::new(id, dispatch)),", "% printed: PrintedSpan::get_current(),")]),
    Edit::Replace("span.rs", &[("Self::none()", "%.with_printed(PrintedSpan::get_current())")]),
    Edit::Replace("span.rs", &[("return Self::current()", "%.with_printed(self.printed.clone())")]),
    Edit::Replace(
        "span.rs",
        &[(" {\n            if let Some(field) = field.as_field(meta)", ".or(self.printed.get_metadata())%")],
    ),
    Edit::Replace("span.rs", &[("fn do_enter(&self) {", "% self.printed.enter_span();")]),
    Edit::Replace("span.rs", &[("fn do_exit(&self) {", "% self.printed.exit_span();")]),
    Edit::Replace(
        "span.rs",
        &[("let record = Record::new(values);", "% let _printed = self.printed.record_on_drop(values);")],
    ),
    Edit::Append(
        "span.rs",
        "use crate::__relaysim::PrintedSpan;
impl Span {
    #[doc(hidden)]
    pub fn __print_span(self, meta: &'static Metadata<'static>, values: &field::ValueSet<'_>) -> Self {
        self.record_all(values);
        self.with_printed(PrintedSpan::new(meta, values))
    }
    #[doc(hidden)]
    pub fn __instrument_printed<F>(&self, future: F) -> crate::instrument::Instrumented<F> {
        crate::Instrument::instrument(future, Self::none().with_printed(self.printed.clone()))
    }
    #[doc(hidden)]
    pub fn __start_recording(&self) -> Option<(&'static Metadata<'static>, Option<crate::__relaysim::PrintScope>)> {
        self.meta.map(|meta| (meta, None)).or_else(|| self.printed.start_recording())
    }
    fn with_printed(mut self, printed: PrintedSpan) -> Self {
        self.printed = printed.or(self.printed.clone());
        self
    }
}",
    ),
];

/// `#[instrument]` must poll its body at one stack depth whether or not its span is printed.
pub(crate) const TRACING_ATTRIBUTES_EDITS: &[Edit] = &[Edit::Replace(
    "expand.rs",
    &[(
        "__tracing_instrument_future.await",
        "__tracing_attr_span.__instrument_printed(__tracing_instrument_future).await",
    )],
)];

/// Writes the files of `package` that `edits` change, from `source_directory` to `output_directory`.
pub(crate) fn write_edited_files(
    package: &Package,
    edits: &[Edit],
    source_directory: &Path,
    output_directory: &Path,
) -> Result<(), BuildError> {
    let mut sources = BTreeMap::new();
    for edit in edits {
        let (Edit::Replace(file, _) | Edit::Append(file, _)) = *edit;
        let path = source_directory.join(file);
        let source = sources.remove(file).map_or_else(|| fs::read_to_string(&path).with_path("read", &path), Ok)?;
        let (name, version) = (package.name.to_string(), package.version.to_string());
        let create_error = |pattern| BuildError::UnsupportedLogCrate { name, version, file, pattern };
        sources.insert(file, apply_edit(&source, edit).map_err(create_error)?);
    }
    sources.iter().try_for_each(|(file, source)| write_if_changed(&output_directory.join(file), source))
}

/// The error is a pattern that `source` lacks.
fn apply_edit(source: &str, edit: &Edit) -> Result<String, &'static str> {
    match *edit {
        Edit::Append(_, text) => Ok(format!("{source}\n{text}\n")),
        Edit::Replace(_, alternatives) => {
            let (pattern, replacement) =
                alternatives.iter().find(|(pattern, _)| source.contains(pattern)).ok_or(alternatives[0].0)?;
            Ok(source.replace(pattern, &replacement.replace('%', pattern)))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edit_uses_the_first_pattern_that_occurs_and_fails_without_one() {
        let edit = Edit::Replace("lib.rs", &[("new()", "wrap(%)"), ("old()", "wrap_old(%)")]);
        assert_eq!(apply_edit("new(); new(); old()", &edit).unwrap(), "wrap(new()); wrap(new()); old()");
        assert_eq!(apply_edit("old()", &edit).unwrap(), "wrap_old(old())");
        assert_eq!(apply_edit("other()", &edit), Err("new()"));
    }
}
