//! Selects the entries that are shown for the decisive window.

use crate::trace::{TraceItem, stream_items};
use crate::{DebugError, TraceFormat, TraceQuery, TraceSource};
use regex::Regex;
use relaysim_format::{Bundle, Capture, EventFilter, HostId};
use relaysim_report::{Causality, DecisiveWindow, get_host_name};

/// Type names, and how many entries with one of them are shown.
const ENTRY_LIMITS: [(&[&str], usize); 4] = [
    (&["fault_start", "fault_end", "process_start", "process_exit"], 40),
    (&["log"], 30),
    (&["drop", "stale_delivery", "corruption"], 20),
    (&["delivery"], 10),
];

/// Regenerates the windows of `causality`. Within each limit, entries of `path_hosts` come first, and then early ones.
/// `capture` supplies the log settings, and `log_pattern` selects among the captured lines.
pub fn collect_window_entries(
    source: &TraceSource,
    bundle: &Bundle,
    causality: &mut Causality,
    path_hosts: &[HostId],
    capture: &Capture,
    log_pattern: Option<&Regex>,
) -> Result<(), DebugError> {
    for window in causality.decisive_window.iter_mut().chain(&mut causality.last_window) {
        *window = collect_window(source, bundle, [window.start_ns, window.end_ns], path_hosts, capture, log_pattern)?;
    }
    Ok(())
}

fn collect_window(
    source: &TraceSource,
    bundle: &Bundle,
    [start_ns, end_ns]: [u64; 2],
    path_hosts: &[HostId],
    capture: &Capture,
    log_pattern: Option<&Regex>,
) -> Result<DecisiveWindow, DebugError> {
    let query = TraceQuery {
        format: TraceFormat::Json,
        times_ns: start_ns..end_ns,
        filter: EventFilter::default(),
        types: ENTRY_LIMITS.iter().flat_map(|(types, _)| *types).map(|&name| name.into()).collect(),
        log_pattern: log_pattern.cloned(),
        includes_names: false,
        max_payload_length: None,
    };
    let (names, mut entry_count) = (&bundle.summary.names, 0);
    let mut groups = ENTRY_LIMITS.map(|(types, limit)| (types, limit, [Vec::new(), Vec::new()]));
    stream_items(source, bundle, &query, capture.clone(), |item| {
        if let TraceItem::Entry(entry, _) = item
            && let Some((_, limit, lists)) =
                groups.iter_mut().find(|(types, ..)| types.contains(&entry.get_type_name()))
        {
            let is_on_path = path_hosts.iter().any(|&host| get_host_name(names, host) == entry.get_host_name(names));
            let list = &mut lists[usize::from(!is_on_path)];
            if list.len() < *limit {
                list.push((entry_count, entry));
            }
            entry_count += 1;
        }
        Ok(())
    })?;
    let mut entries =
        Vec::from_iter(groups.into_iter().flat_map(|(_, limit, lists)| lists.into_iter().flatten().take(limit)));
    entries.sort_by_key(|&(position, _)| position);
    let omitted_entry_count = entry_count - entries.len() as u64;
    Ok(DecisiveWindow {
        start_ns,
        end_ns,
        entries: entries.into_iter().map(|(_, entry)| entry).collect(),
        omitted_entry_count,
    })
}
