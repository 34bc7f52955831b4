//! The names of events, which unlike their indices are equal for every shard count.

use crate::{DebugError, TraceSource};
use relaysim_format::protocol::Frame;
use relaysim_format::{Bundle, Capture, EventName, EventWindow, HostId, TraceEvent, TraceNames, format_virtual_time};
use relaysim_report::get_host_name;
use rustc_hash::FxHashMap;

/// It must see every event of a host, from the start of an instant.
#[derive(Default)]
pub(crate) struct EventNamer {
    latest_names: FxHashMap<HostId, EventName>,
}

impl EventNamer {
    /// Returns `None` for an event without a host, or without one position among those of its host.
    pub(crate) fn name_event(&mut self, TraceEvent { time_ns, host, kind }: TraceEvent) -> Option<EventName> {
        (kind.is_ordered() && host != HostId::NONE).then(|| {
            let earlier = self.latest_names.get(&host).filter(|name| name.time_ns == time_ns);
            let name = EventName { time_ns, host, ordinal: earlier.map_or(0, |name| name.ordinal + 1) };
            *self.latest_names.entry(host).insert_entry(name).get()
        })
    }
}

/// Returns the text `TIME/HOST/ORDINAL`.
pub(crate) fn format_event_name(name: EventName, names: &TraceNames) -> String {
    format!("{}/{}/{}", format_virtual_time(name.time_ns), get_host_name(names, name.host), name.ordinal)
}

/// Returns the index of the event `name`, if the run has it.
pub fn find_event_index(source: &TraceSource, bundle: &Bundle, name: EventName) -> Result<Option<u64>, DebugError> {
    let window = EventWindow { times_ns: name.time_ns..name.time_ns.saturating_add(1), ..EventWindow::default() };
    let capture = Capture { events: Some(window.clone()), ..Capture::default() };
    let (mut namer, mut index) = (EventNamer::default(), None);
    source.stream_frames(bundle, capture, &window.into(), &mut |frame| {
        if let Frame::Event(captured) = frame
            && captured.record.decode().and_then(|event| namer.name_event(event)) == Some(name)
        {
            index = Some(captured.index);
        }
        Ok(())
    })?;
    Ok(index)
}
