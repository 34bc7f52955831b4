//! Prints the `tracing` events that the request's filter selects, and passes messages to log triggers and markers.
//!
//! The subscriber is the default of the run's thread, so it takes precedence over a global subscriber of the code under
//! test. A log statement evaluates its arguments between `enabled` and `event` or `new_span`. The side heap is selected
//! for that interval, so that arguments which allocate do not change the run.

use super::{log, output};
use relaysim_core::process;
use relaysim_format::protocol::Frame;
use relaysim_format::{LogFilter, LogLevel};
use relaysim_guard::{HeapKind, OutputStream, select_heap, with_side_heap};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt::{Debug, Write};
use std::sync::{Mutex, MutexGuard, PoisonError};
use tracing_core::field::{Field, Visit};
use tracing_core::span::{Attributes, Current, Id, Record};
use tracing_core::{Dispatch, Event, Interest, LevelFilter, Metadata, Subscriber};

/// Call this on the run's thread.
pub(super) fn install_subscriber(filter: LogFilter) {
    with_side_heap(|| {
        let dispatch = Dispatch::new(LogSubscriber { filter, state: Mutex::default() });
        std::mem::forget(tracing_core::dispatcher::set_default(&dispatch));
    });
}

/// Enables every event if the run has log triggers or markers, which is known only after set-up.
pub(super) fn enable_watched_events() {
    if process::has_log_watchers() {
        with_side_heap(tracing_core::callsite::rebuild_interest_cache);
    }
}

fn is_watched(metadata: &Metadata<'_>) -> bool {
    metadata.is_event() && process::has_log_watchers()
}

fn observe_message(event: &Event<'_>) {
    let mut message = String::new();
    event.record(&mut |field: &Field, value: &dyn Debug| {
        if field.name() == "message" {
            let _ = write!(message, "{value:?}");
        }
    });
    process::observe_log_message(&message);
}

struct LogSubscriber {
    filter: LogFilter,
    /// Never locked while code under test runs.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The statements that have been enabled: the lines in each file.
    statement_lines: BTreeMap<String, Vec<u32>>,
    statement_count: usize,
    spans: BTreeMap<u64, Span>,
    last_span_id: u64,
    entered_spans: Vec<Id>,
}

struct Span {
    metadata: &'static Metadata<'static>,
    ancestor_text: String,
    field_text: String,
    handle_count: usize,
}

impl State {
    /// Formats the span that a new event or span belongs to, after its ancestors.
    fn format_parent(&self, explicit_parent: Option<&Id>, is_contextual: bool) -> String {
        /// Bounds the text of a chain of spans, such as that of a task which spawns its successor.
        const MAX_ANCESTOR_BYTES: usize = 1024;
        let id = if is_contextual { self.entered_spans.last() } else { explicit_parent };
        let Some(span) = id.and_then(|id| self.spans.get(&id.into_u64())) else { return String::new() };
        let start = span.ancestor_text.len().saturating_sub(MAX_ANCESTOR_BYTES);
        let ancestors = &span.ancestor_text[span.ancestor_text.floor_char_boundary(start)..];
        match span.field_text.trim_start() {
            "" => format!("{ancestors}{}: ", span.metadata.name()),
            fields => format!("{ancestors}{}{{{fields}}}: ", span.metadata.name()),
        }
    }
}

impl LogSubscriber {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn is_selected(&self, metadata: &Metadata<'_>, target: &str) -> bool {
        if self.filter.directives.is_empty() {
            return false;
        }
        let time_ns = metadata.is_event().then(|| process::get_context().map_or(0, |context| context.time_ns));
        let find_level = |host: &str| self.filter.find_level(target, host, time_ns);
        *metadata.level() <= convert_level(process::with_host_name(find_level).unwrap_or_else(|| find_level("")))
            && with_side_heap(|| self.admit_statement(metadata))
    }

    /// Reports the first use of a statement, unless it exceeds `max_statement_count`.
    fn admit_statement(&self, metadata: &Metadata<'_>) -> bool {
        let (file, line) = (metadata.file().unwrap_or(metadata.target()), metadata.line().unwrap_or(0));
        let mut state = self.lock_state();
        if !state.statement_lines.get(file).is_some_and(|lines| lines.contains(&line)) {
            if self.filter.max_statement_count == Some(state.statement_count) {
                return false;
            }
            state.statement_count += 1;
            state.statement_lines.entry(file.into()).or_default().push(line);
            output::write_frame(&Frame::LogStatement(format!("{file}:{line}")));
        }
        true
    }
}

impl Subscriber for LogSubscriber {
    fn max_level_hint(&self) -> Option<LevelFilter> {
        if process::has_log_watchers() {
            return Some(LevelFilter::TRACE);
        }
        let levels = self.filter.directives.iter().map(|directive| directive.level);
        Some(convert_level(levels.max().unwrap_or(LogLevel::Off)))
    }

    fn register_callsite(&self, metadata: &'static Metadata<'static>) -> Interest {
        let can_match = self.filter.directives.iter().any(|directive| {
            *metadata.level() <= convert_level(directive.level)
                && metadata.target().starts_with(&directive.target_prefix)
        });
        if can_match || is_watched(metadata) { Interest::sometimes() } else { Interest::never() }
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        let is_enabled = self.is_selected(metadata, metadata.target()) || is_watched(metadata);
        // `tracing::enabled!` and `log::log_enabled!` use these names, and no event need follow them.
        if is_enabled && !metadata.name().starts_with("enabled ") && metadata.name() != "log record" {
            select_heap(HeapKind::Side);
        }
        is_enabled
    }

    fn event(&self, event: &Event<'_>) {
        select_heap(HeapKind::Run);
        with_side_heap(|| {
            let is_watched = is_watched(event.metadata());
            if is_watched {
                observe_message(event);
                if !self.is_selected(event.metadata(), &read_target(event)) {
                    return;
                }
            }
            let mut fields = FieldText::default();
            event.record(&mut fields);
            let spans = self.lock_state().format_parent(event.parent(), event.is_contextual());
            let target = read_target(event);
            let line = format!("{:>5} {spans}{target}:{}\n", event.metadata().level(), fields.text);
            log::append_output(OutputStream::Stderr, line.as_bytes());
        });
    }

    fn new_span(&self, attributes: &Attributes<'_>) -> Id {
        select_heap(HeapKind::Run);
        with_side_heap(|| {
            let mut fields = FieldText::default();
            attributes.record(&mut fields);
            let state = &mut *self.lock_state();
            let ancestor_text = state.format_parent(attributes.parent(), attributes.is_contextual());
            state.last_span_id += 1;
            let span =
                Span { metadata: attributes.metadata(), ancestor_text, field_text: fields.text, handle_count: 1 };
            state.spans.insert(state.last_span_id, span);
            Id::from_u64(state.last_span_id)
        })
    }

    fn record(&self, id: &Id, values: &Record<'_>) {
        with_side_heap(|| {
            let mut fields = FieldText::default();
            values.record(&mut fields);
            self.lock_state().spans.entry(id.into_u64()).and_modify(|span| span.field_text += &fields.text);
        });
    }

    fn record_follows_from(&self, _id: &Id, _predecessor: &Id) {}

    fn enter(&self, id: &Id) {
        with_side_heap(|| self.lock_state().entered_spans.push(id.clone()));
    }

    fn exit(&self, id: &Id) {
        let entered_spans = &mut self.lock_state().entered_spans;
        if let Some(index) = entered_spans.iter().rposition(|entered| entered == id) {
            entered_spans.remove(index);
        }
    }

    fn current_span(&self) -> Current {
        let state = self.lock_state();
        let find_span = |id: &Id| Some(Current::new(id.clone(), state.spans.get(&id.into_u64())?.metadata));
        state.entered_spans.last().and_then(find_span).unwrap_or_else(Current::none)
    }

    fn clone_span(&self, id: &Id) -> Id {
        self.lock_state().spans.entry(id.into_u64()).and_modify(|span| span.handle_count += 1);
        id.clone()
    }

    fn try_close(&self, id: Id) -> bool {
        let spans = &mut self.lock_state().spans;
        let Some(span) = spans.get_mut(&id.into_u64()) else { return false };
        span.handle_count -= 1;
        span.handle_count == 0 && spans.remove(&id.into_u64()).is_some()
    }
}

/// Returns the target of `event`. For a record of the `log` crate, tracing-log passes it as a field.
fn read_target(event: &Event<'_>) -> Cow<'static, str> {
    struct TargetVisitor(Cow<'static, str>);
    impl Visit for TargetVisitor {
        fn record_str(&mut self, field: &Field, value: &str) {
            if field.name() == "log.target" {
                self.0 = value.to_owned().into();
            }
        }

        fn record_debug(&mut self, _field: &Field, _value: &dyn Debug) {}
    }
    let mut visitor = TargetVisitor(event.metadata().target().into());
    event.record(&mut visitor);
    visitor.0
}

/// Fields as text, each after a space.
#[derive(Default)]
struct FieldText {
    text: String,
}

impl Visit for FieldText {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        // A failed `Debug` implementation leaves its partial output.
        let _ = match field.name() {
            "message" => write!(self.text, " {value:?}"),
            "log.target" | "log.module_path" | "log.file" | "log.line" => Ok(()),
            name => write!(self.text, " {name}={value:?}"),
        };
    }
}

fn convert_level(level: LogLevel) -> LevelFilter {
    match level {
        LogLevel::Off => LevelFilter::OFF,
        LogLevel::Error => LevelFilter::ERROR,
        LogLevel::Warn => LevelFilter::WARN,
        LogLevel::Info => LevelFilter::INFO,
        LogLevel::Debug => LevelFilter::DEBUG,
        LogLevel::Trace => LevelFilter::TRACE,
    }
}
