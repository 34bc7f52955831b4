//! The formats with one line per entry.

use super::EntryWriter;
use crate::event_names::format_event_name;
use relaysim_format::{Protocol, SegmentHeader, TraceNames};
use relaysim_report::{EventEntry, TraceEntry};
use serde::Serialize;
use std::io::{self, Write};

const TCP_FLAG_NAMES: [(u8, &str); 3] =
    [(SegmentHeader::SYN, "SYN"), (SegmentHeader::FIN, "FIN"), (SegmentHeader::RST, "RST")];

pub(super) struct TextWriter<'a> {
    pub output: &'a mut dyn Write,
    pub names: &'a TraceNames,
    pub max_payload_length: Option<usize>,
    pub includes_names: bool,
}

impl EntryWriter for TextWriter<'_> {
    fn write_entry(&mut self, entry: &TraceEntry, mut payload: &[u8]) -> io::Result<()> {
        if self.includes_names {
            write!(self.output, "{:<28} ", format_name(entry, self.names).unwrap_or_default())?;
        }
        self.output.write_all(entry.format_line(self.names).as_bytes())?;
        if matches!(entry, TraceEntry::Event(EventEntry { packet: Some(packet), .. }) if packet.protocol == Protocol::Tcp)
            && let Some((header, data)) = SegmentHeader::decode(payload)
        {
            write!(self.output, ", seq {} ack {}", header.sequence as u32, header.acknowledgment as u32)?;
            for (_, name) in TCP_FLAG_NAMES.iter().filter(|(flag, _)| header.has_flag(*flag)) {
                write!(self.output, " {name}")?;
            }
            payload = data;
        }
        if let Some(max_length) = self.max_payload_length
            && !payload.is_empty()
        {
            write!(self.output, ": {}", encode_prefix(payload, max_length))?;
        }
        writeln!(self.output)
    }
}

pub(super) struct JsonWriter<'a> {
    pub output: &'a mut dyn Write,
    pub names: &'a TraceNames,
    pub max_payload_length: Option<usize>,
}

#[derive(Serialize)]
struct JsonLine<Entry> {
    #[serde(flatten)]
    entry: Entry,
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload: Option<String>,
}

impl EntryWriter for JsonWriter<'_> {
    fn write_entry(&mut self, entry: &TraceEntry, payload: &[u8]) -> io::Result<()> {
        let has_packet = matches!(entry, TraceEntry::Event(entry) if entry.packet.is_some());
        let payload = self.max_payload_length.filter(|_| has_packet).map(|length| encode_prefix(payload, length));
        let line = JsonLine { entry: entry.to_json(self.names), name: format_name(entry, self.names), payload };
        writeln!(self.output, "{}", serde_json::to_string(&line)?)
    }
}

fn format_name(entry: &TraceEntry, names: &TraceNames) -> Option<String> {
    let TraceEntry::Event(entry) = entry else { return None };
    Some(format_event_name(entry.name?, names))
}

fn encode_prefix(payload: &[u8], max_length: usize) -> String {
    hex::encode(payload.get(..max_length).unwrap_or(payload))
}
