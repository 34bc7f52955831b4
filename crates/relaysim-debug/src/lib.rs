//! Analyses a failure by executing its archived build again: traces, explanations, shrinking and debuggers.
#![forbid(unsafe_code)]

mod causality;
mod comparison;
mod cutoff;
mod debugger;
mod error;
mod event_names;
mod explain;
mod name_history;
mod open;
mod packet_capture;
mod shrink;
mod source;
mod task_list;
mod trace;
mod trace_tail;
mod trial_executor;

pub use causality::{CausalityOptions, collect_window_entries, measure_causality};
pub use comparison::{BundleSaver, ComparedBuild, run_pairs};
pub use debugger::{debug_run, find_failing_poll};
pub use error::DebugError;
pub use event_names::find_event_index;
pub use explain::explain_failure;
pub use open::{OpenRun, open_run};
pub use packet_capture::{FailureCapture, capture_failure};
pub use shrink::{
    FailureRate, Recommendation, Reliability, ScheduleRates, ShrinkOptions, ShrinkResult, find_larger_schedule,
    measure_schedules, recommend_schedule, shrink_failure,
};
pub use source::{TraceSource, get_trace_path, save_full_trace};
pub use task_list::list_tasks;
pub use trace::{TraceFormat, TraceQuery, TraceTotals, write_trace};
pub use trial_executor::{
    BundleLoader, LocalTrialExecutor, ResultHandler, TrialExecutor, TrialList, TrialResult, TrialTarget,
};
