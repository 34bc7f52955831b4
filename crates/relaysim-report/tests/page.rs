//! The page of a failure.

use relaysim_format::*;
use std::time::Duration;

#[test]
fn timeline_keeps_the_last_restart_of_a_distant_host() {
    let mut summary = RunSummary::from_usage_error(String::new());
    summary.result = Failure::new(FailureKind::Error, "viewer-0 has stalled").into();
    summary.names.hosts = ["viewer-0", "origin-0"].map(String::from).into();
    let duration = Duration::from_millis(1);
    for fault_index in 0..100 {
        let fault = if fault_index == 0 {
            Fault::power_loss("origin-0", duration)
        } else {
            Fault::isolate("viewer-0", duration)
        };
        summary.schedule.faults.push(ScheduledFault { at: duration * fault_index, fault, trigger: None });
        for kind in [EventKind::FaultStart { fault_index }, EventKind::FaultEnd { fault_index }] {
            let event = TraceEvent { time_ns: u64::from(fault_index) * 1_000_000, host: HostId(0), kind };
            summary.trace.lifecycle_records.push((0, event.encode()));
        }
    }
    let (build_id, spec) = (BuildId::compute(b""), RunSpec::default());
    let bundle = Bundle { build_id, description: None, spec, summary, log_tail: Vec::new(), divergent_summary: None };
    let page = relaysim_report::render_failure_section(&bundle, "bundle");
    // Both the summary and the timeline have it.
    assert!(page.matches(&bundle.summary.schedule.faults[0].fault.to_string()).count() >= 2, "{page}");
}
