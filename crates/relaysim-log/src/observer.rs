//! The simulator's end. Its statics are shared by all hosts.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};

static OBSERVER: OnceLock<&'static dyn Observer> = OnceLock::new();
static PRINTED_VERBOSITY: AtomicU8 = AtomicU8::new(0);
/// The greater of `PRINTED_VERBOSITY` and `WATCHED_VERBOSITY`. It is the only variable that an unobserved event reads.
static OBSERVED_VERBOSITY: AtomicU8 = AtomicU8::new(0);
static WATCHED_VERBOSITY: AtomicU8 = AtomicU8::new(0);
static ARE_SPANS_WATCHED: AtomicBool = AtomicBool::new(false);
static IS_IN_PRINT_SCOPE: AtomicBool = AtomicBool::new(false);

/// Where a statement is, and what a filter can select it by.
pub struct Site<'a> {
    /// See [`get_verbosity`](crate::get_verbosity).
    pub verbosity: u8,
    /// The module path, unless the statement names a target.
    pub target: &'a str,
    /// The source file.
    pub file: &'a str,
    /// The line in `file`.
    pub line: u32,
    /// Whether the statement creates a span instead of an event.
    pub is_span: bool,
}

/// Receives the statements of all hosts.
pub trait Observer: Sync {
    /// Passes a message to triggers and markers.
    fn watch_message(&self, message: &str);
    /// Passes the name of a new span to markers.
    fn watch_span(&self, name: &str);
    /// Keeps allocations and entropy from changing the run. Returns false if that is already so.
    fn enter_print_scope(&self) -> bool;
    /// Reverts a call of `enter_print_scope` that returned true.
    fn exit_print_scope(&self);
    /// Calls `body` on a stack that the run does not use.
    fn call_on_side_stack(&self, body: &mut dyn FnMut());
    /// Returns whether to print the current execution of `site`. It is called in the print scope.
    fn select_site(&self, site: &Site<'_>) -> bool;
    /// Prints `line`, which ends with a newline. It is called in the print scope.
    fn print_line(&self, line: &str);
    /// Returns whether to omit the current event, because its host has just printed `message`. It is called in the print
    /// scope, for an event that the host's subscriber or logger has enabled.
    fn is_printed_by_host(&self, message: &str) -> bool;
    /// Returns a number that identifies the running thread of the running process.
    fn get_thread_key(&self) -> u128;
}

/// Sets the observer, which can select statements up to `printed_verbosity`. Only the first call sets the observer.
pub fn install_observer(observer: &'static dyn Observer, printed_verbosity: u8) {
    OBSERVER.get_or_init(|| observer);
    PRINTED_VERBOSITY.store(printed_verbosity, Relaxed);
    OBSERVED_VERBOSITY.store(printed_verbosity.max(WATCHED_VERBOSITY.load(Relaxed)), Relaxed);
}

/// Passes the message of every later event up to `verbosity` to [`Observer::watch_message`].
pub fn start_watching(verbosity: u8) {
    WATCHED_VERBOSITY.store(verbosity, Relaxed);
    OBSERVED_VERBOSITY.fetch_max(verbosity, Relaxed);
}

/// Passes the name of every later span to [`Observer::watch_span`].
pub fn start_watching_spans() {
    ARE_SPANS_WATCHED.store(true, Relaxed);
}

/// Whether `#[instrument]` has to create a span that the host has not enabled.
#[inline(always)]
pub fn are_spans_watched() -> bool {
    ARE_SPANS_WATCHED.load(Relaxed)
}

/// Reports the creation of a span, whether or not the host has enabled it.
#[inline(always)]
pub fn watch_span(metadata: &tracing_core::Metadata<'_>) {
    #[cold]
    #[inline(never)]
    fn report_span(name: &str) {
        if !is_in_print_scope() {
            get_observer().watch_span(name);
        }
    }
    if are_spans_watched() {
        report_span(metadata.name());
    }
}

/// Returns whether an event of `verbosity` can be watched or printed.
#[inline(always)]
pub fn is_observed(verbosity: u8) -> bool {
    is_within(verbosity, &OBSERVED_VERBOSITY)
}

/// Returns whether a statement of `verbosity` can be printed.
#[inline(always)]
pub fn is_printed(verbosity: u8) -> bool {
    is_within(verbosity, &PRINTED_VERBOSITY)
}

#[inline(always)]
fn is_within(verbosity: u8, max_verbosity: &AtomicU8) -> bool {
    let is_within = verbosity <= max_verbosity.load(Relaxed);
    if is_within {
        std::hint::cold_path();
    }
    is_within
}

#[inline]
pub(crate) fn is_watched(site: &Site<'_>) -> bool {
    site.verbosity <= WATCHED_VERBOSITY.load(Relaxed) && !site.is_span
}

pub(crate) fn get_observer() -> &'static dyn Observer {
    *OBSERVER.get().expect("statements are observed only after install_observer")
}

/// Returns whether the caller runs only to be printed.
#[inline]
pub fn is_in_print_scope() -> bool {
    IS_IN_PRINT_SCOPE.load(Relaxed)
}

/// Calls `body` in the print scope and on the side stack, so that it cannot overflow the run's.
pub(crate) fn call_for_printing<T: Default>(mut body: impl FnMut() -> T) -> T {
    let (_print_scope, mut output) = (PrintScope::new(), T::default());
    get_observer().call_on_side_stack(&mut || output = body());
    output
}

/// Holds the print scope. An early return or a panic in a statement's arguments drops it.
pub struct PrintScope {
    is_outermost: bool,
}

impl PrintScope {
    pub(crate) fn new() -> Self {
        let is_outermost = get_observer().enter_print_scope();
        IS_IN_PRINT_SCOPE.fetch_or(is_outermost, Relaxed);
        Self { is_outermost }
    }
}

impl Drop for PrintScope {
    fn drop(&mut self) {
        if self.is_outermost {
            IS_IN_PRINT_SCOPE.store(false, Relaxed);
            get_observer().exit_print_scope();
        }
    }
}
