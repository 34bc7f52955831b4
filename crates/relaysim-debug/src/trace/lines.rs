//! The formats with one line per entry.

use super::EntryWriter;
use relaysim_format::TraceNames;
use relaysim_report::TraceEntry;
use serde::Serialize;
use std::io::{self, Write};

pub(super) struct TextWriter<'a> {
    pub output: &'a mut dyn Write,
    pub names: &'a TraceNames,
}

impl EntryWriter for TextWriter<'_> {
    fn write_entry(&mut self, entry: &TraceEntry, payload: &[u8]) -> io::Result<()> {
        let separator = if payload.is_empty() { "" } else { ": " };
        writeln!(self.output, "{}{separator}{}", entry.format_line(self.names), hex::encode(payload))
    }
}

pub(super) struct JsonWriter<'a> {
    pub output: &'a mut dyn Write,
    pub names: &'a TraceNames,
    pub includes_payloads: bool,
}

#[derive(Serialize)]
struct JsonLine<Entry> {
    #[serde(flatten)]
    entry: Entry,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload: Option<String>,
}

impl EntryWriter for JsonWriter<'_> {
    fn write_entry(&mut self, entry: &TraceEntry, payload: &[u8]) -> io::Result<()> {
        let has_packet = matches!(entry, TraceEntry::Event(entry) if entry.packet.is_some());
        let payload = (self.includes_payloads && has_packet).then(|| hex::encode(payload));
        writeln!(self.output, "{}", serde_json::to_string(&JsonLine { entry: entry.to_json(self.names), payload })?)
    }
}
