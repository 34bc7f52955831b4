//! Prints the `tracing` and `log` statements that the request's filter selects, and passes messages to triggers and
//! markers.

use super::{log, output};
use relaysim_core::preemption_points::may_have_preempted_lock;
use relaysim_core::process;
use relaysim_format::protocol::Frame;
use relaysim_format::{LogFilter, SpanKind};
use relaysim_guard as guard;
use relaysim_libc::PreemptionPause;
use relaysim_log::{Observer, Site};
use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Mutex, MutexGuard, PoisonError};

static STATE: Mutex<ObserverState> = Mutex::new(ObserverState::new(LogFilter::OFF, Vec::new()));

/// Exists in a print scope, whose code the other executions of the seed do not run.
static PAUSE: Mutex<Option<PreemptionPause>> = Mutex::new(None);

fn lock_pause() -> MutexGuard<'static, Option<PreemptionPause>> {
    PAUSE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// In a fork, `filter` must select the same earlier spans as that of the snapshot, or none of them.
pub(super) fn install_observer(filter: LogFilter) {
    relaysim_log::install_observer(&LogObserver, filter.get_max_level() as u8);
    let span_kinds = list_span_kinds();
    if !span_kinds.iter().any(|kind| kind.is_selected_by(&filter)) {
        relaysim_log::hide_existing_spans();
    }
    *lock_state() = ObserverState::new(filter, span_kinds);
}

pub(super) fn list_span_kinds() -> Vec<SpanKind> {
    lock_state().span_kinds.clone()
}

fn lock_state() -> MutexGuard<'static, ObserverState> {
    STATE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Enables the events that log triggers and markers need, which are known only after set-up.
pub(super) fn enable_watched_events() {
    relaysim_log::start_watching(process::get_watched_verbosity());
    if process::has_span_markers() {
        relaysim_log::start_watching_spans();
    }
}

struct ObserverState {
    filter: LogFilter,
    span_kinds: Vec<SpanKind>,
    printed_lines_by_file: BTreeMap<String, Vec<u32>>,
    printed_site_count: usize,
    /// For each site's hash: the event count at its last use, and the number of its uses at that count.
    site_uses: BTreeMap<u64, (u64, u64)>,
}

impl ObserverState {
    const fn new(filter: LogFilter, span_kinds: Vec<SpanKind>) -> Self {
        Self {
            filter,
            span_kinds,
            printed_lines_by_file: BTreeMap::new(),
            printed_site_count: 0,
            site_uses: BTreeMap::new(),
        }
    }

    fn add_span_kind(&mut self, &Site { target, verbosity, .. }: &Site<'_>) {
        if !self.span_kinds.iter().any(|kind| kind.verbosity == verbosity && kind.target == target) {
            self.span_kinds.push(SpanKind { target: target.into(), verbosity });
        }
    }

    /// Gives this use of `site` an entropy stream that does not depend on which other statements are printed.
    fn seed_arguments(&mut self, site: &Site<'_>) {
        let hasher = BuildHasherDefault::<DefaultHasher>::new();
        let site_hash = hasher.hash_one((site.file, site.line, site.verbosity, get_process_key()));
        let event_count = process::get_context().map_or(0, |context| context.event_count);
        let uses = self.site_uses.entry(site_hash).or_default();
        *uses = (event_count, if uses.0 == event_count { uses.1 + 1 } else { 0 });
        guard::select_side_stream(hasher.hash_one((site_hash, uses)));
    }

    /// Reports the first use of `site`, unless it exceeds `max_statement_count`.
    fn admit_site(&mut self, &Site { file, line, .. }: &Site<'_>) -> bool {
        if !self.printed_lines_by_file.get(file).is_some_and(|lines| lines.contains(&line)) {
            if self.filter.max_statement_count == Some(self.printed_site_count) {
                return false;
            }
            self.printed_site_count += 1;
            self.printed_lines_by_file.entry(file.into()).or_default().push(line);
            output::write_frame(&Frame::LogStatement(format!("{file}:{line}")));
        }
        true
    }
}

struct LogObserver;

impl Observer for LogObserver {
    fn watch_message(&self, message: &str) {
        process::observe_log_message(message);
    }

    fn watch_span(&self, name: &str) {
        process::observe_span(name);
    }

    fn enter_print_scope(&self) -> bool {
        let is_outermost = guard::enter_print_scope();
        if is_outermost {
            *lock_pause() = Some(PreemptionPause::start());
        }
        is_outermost
    }

    fn exit_print_scope(&self) {
        *lock_pause() = None;
        guard::exit_print_scope();
    }

    fn call_on_side_stack(&self, body: &mut dyn FnMut()) {
        guard::with_side_heap(body);
    }

    fn select_site(&self, site: &Site<'_>) -> bool {
        let mut state = lock_state();
        if site.is_span {
            state.add_span_kind(site);
        }
        let time_ns = (!site.is_span).then(|| process::get_context().map_or(0, |context| context.time_ns));
        let find_level = |host: &str| state.filter.find_level(site.target, host, time_ns);
        let is_selected = site.verbosity <= process::with_host_name(find_level).unwrap_or_else(|| find_level("")) as u8
            && state.admit_site(site);
        if is_selected && may_have_preempted_lock() {
            // An argument could wait for that lock, which would change the run.
            if !site.is_span {
                log::write_event(&format!("{}:{} omitted: a preempted thread holds a lock\n", site.file, site.line));
            }
            return false;
        }
        if is_selected {
            state.seed_arguments(site);
        }
        is_selected
    }

    fn print_line(&self, line: &str) {
        log::write_event(line);
    }

    fn is_printed_by_host(&self, message: &str) -> bool {
        lock_state().filter.omits_printed_events && log::take_latest_output().is_some_and(|text| text.contains(message))
    }

    fn get_thread_key(&self) -> u128 {
        u128::from(get_process_key()) << 32 | u128::from(process::get_thread_index())
    }
}

fn get_process_key() -> u64 {
    process::get_context().map_or(0, |context| u64::from(context.host.0) << 32 | u64::from(context.incarnation))
}
