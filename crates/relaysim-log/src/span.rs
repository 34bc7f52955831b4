//! The spans that precede a printed line.

use crate::event::{append_fields, describe_site};
use crate::observer::{PrintScope, call_for_printing, get_observer};
use crate::{get_verbosity, is_printed};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tracing_core::Metadata;
use tracing_core::field::ValueSet;

/// Bounds the text of a chain of spans, such as that of a task which spawns its successor.
const MAX_ANCESTOR_BYTES: usize = 1024;

/// Each entered span with the key of its thread, innermost last. Never locked while code under test runs.
static ENTERED_SPANS: Mutex<Vec<(u128, Arc<SpanText>)>> = Mutex::new(Vec::new());
/// Only the spans of this generation are printed.
static GENERATION: AtomicU32 = AtomicU32::new(0);

/// Makes every existing span behave as if it had not been selected.
pub fn hide_existing_spans() {
    GENERATION.fetch_add(1, Relaxed);
    lock_mutex(&ENTERED_SPANS).clear();
}

struct SpanText {
    generation: u32,
    ancestors: String,
    metadata: &'static Metadata<'static>,
    fields: Mutex<String>,
}

/// A field that the build adds to `tracing::Span`. It is empty unless the span is printed.
#[derive(Clone, Default)]
pub struct PrintedSpan(Option<Arc<SpanText>>);

impl PrintedSpan {
    /// A span that is not printed.
    pub const NONE: Self = Self(None);

    /// Creates a child of the current span, if the observer selects it.
    pub fn new(metadata: &'static Metadata<'static>, values: &ValueSet<'_>) -> Self {
        if !is_printed(get_verbosity(*metadata.level())) {
            return Self::NONE;
        }
        call_for_printing(|| Self::create_if_selected(metadata, values))
    }

    fn create_if_selected(metadata: &'static Metadata<'static>, values: &ValueSet<'_>) -> Self {
        if !get_observer().select_site(&describe_site(metadata)) {
            return Self::NONE;
        }
        let mut ancestors = Self::get_current().format_path();
        ancestors.drain(..ancestors.floor_char_boundary(ancestors.len().saturating_sub(MAX_ANCESTOR_BYTES)));
        let generation = GENERATION.load(Relaxed);
        let span = Self(Some(Arc::new(SpanText { generation, ancestors, metadata, fields: Mutex::default() })));
        span.record_values(values);
        span
    }

    /// Returns the innermost span that the running thread has entered.
    #[inline]
    pub fn get_current() -> Self {
        if !is_printed(1) {
            return Self::NONE;
        }
        let thread_key = get_observer().get_thread_key();
        Self(lock_mutex(&ENTERED_SPANS).iter().rfind(|(key, _)| *key == thread_key).map(|(_, text)| text.clone()))
    }

    #[inline(always)]
    fn get_text(&self) -> Option<&Arc<SpanText>> {
        self.0.as_ref().filter(|text| text.generation == GENERATION.load(Relaxed))
    }

    /// Returns `self` if it is printed, and otherwise `other`.
    #[inline]
    pub fn or(self, other: Self) -> Self {
        if self.get_text().is_some() { self } else { other }
    }

    /// Returns the metadata of a printed span, and the scope in which to evaluate values that only it records.
    pub fn start_recording(&self) -> Option<(&'static Metadata<'static>, Option<PrintScope>)> {
        Some((self.get_metadata()?, Some(PrintScope::new())))
    }

    /// Returns the metadata of a printed span.
    #[inline]
    pub fn get_metadata(&self) -> Option<&'static Metadata<'static>> {
        self.get_text().map(|text| text.metadata)
    }

    /// Appends `values` to the span's fields when the result is dropped, so that the host formats them first.
    #[inline]
    pub fn record_on_drop<'a>(&'a self, values: &'a ValueSet<'a>) -> impl Drop + 'a {
        struct Recorder<'a>(&'a PrintedSpan, &'a ValueSet<'a>);
        impl Drop for Recorder<'_> {
            fn drop(&mut self) {
                if !std::thread::panicking() {
                    self.0.record_values(self.1);
                }
            }
        }
        Recorder(self, values)
    }

    #[inline]
    fn record_values(&self, values: &ValueSet<'_>) {
        if let Some(text) = self.get_text() {
            call_for_printing(|| {
                let mut fields = String::new();
                append_fields(&mut fields, values);
                lock_mutex(&text.fields).push_str(&fields);
            });
        }
    }

    /// Makes the span current.
    #[inline(always)]
    pub fn enter_span(&self) {
        self.get_text().into_iter().for_each(push_entered_span);
    }

    /// Reverts the latest call of `enter_span`.
    #[inline(always)]
    pub fn exit_span(&self) {
        self.get_text().into_iter().for_each(remove_entered_span);
    }

    /// Formats the span after its ancestors.
    pub(crate) fn format_path(&self) -> String {
        let Some(SpanText { ancestors, metadata, fields, .. }) = self.get_text().map(Arc::as_ref) else {
            return String::new();
        };
        let name = metadata.name();
        match lock_mutex(fields).trim_start() {
            "" => format!("{ancestors}{name}: "),
            fields => format!("{ancestors}{name}{{{fields}}}: "),
        }
    }
}

#[cold]
fn push_entered_span(text: &Arc<SpanText>) {
    let _print_scope = PrintScope::new();
    lock_mutex(&ENTERED_SPANS).push((get_observer().get_thread_key(), text.clone()));
}

#[cold]
fn remove_entered_span(text: &Arc<SpanText>) {
    let thread_key = get_observer().get_thread_key();
    let mut spans = lock_mutex(&ENTERED_SPANS);
    let entries = spans.iter().enumerate().filter(|(_, (_, entered))| Arc::ptr_eq(entered, text));
    // A task that holds the span's guard across an `await` can exit on another thread.
    if let Some((index, _)) = entries.max_by_key(|(_, (key, _))| *key == thread_key) {
        spans.remove(index);
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
