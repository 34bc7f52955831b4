//! The formats with one line per entry.

use super::EntryWriter;
use relaysim_format::{Protocol, SegmentHeader, TraceNames};
use relaysim_report::{EventEntry, TraceEntry};
use serde::Serialize;
use std::io::{self, Write};

const TCP_FLAG_NAMES: [(u8, &str); 3] =
    [(SegmentHeader::SYN, "SYN"), (SegmentHeader::FIN, "FIN"), (SegmentHeader::RST, "RST")];

pub(super) struct TextWriter<'a> {
    pub output: &'a mut dyn Write,
    pub names: &'a TraceNames,
    pub includes_payloads: bool,
}

impl EntryWriter for TextWriter<'_> {
    fn write_entry(&mut self, entry: &TraceEntry, mut payload: &[u8]) -> io::Result<()> {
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
        if self.includes_payloads && !payload.is_empty() {
            write!(self.output, ": {}", hex::encode(payload))?;
        }
        writeln!(self.output)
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
