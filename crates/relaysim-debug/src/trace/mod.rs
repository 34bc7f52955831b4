//! Writes a part of a run's trace in one of four formats.

mod ip_packet;
mod lines;
mod packet_table;
mod pcapng;
mod perfetto;
mod query;

pub use query::TraceQuery;

use crate::event_names::EventNamer;
use crate::{DebugError, TraceSource};
use lines::{JsonWriter, TextWriter};
use packet_table::PacketTable;
use pcapng::PcapngWriter;
use perfetto::PerfettoWriter;
use relaysim_format::protocol::{Frame, TlsSecret};
use relaysim_format::{Bundle, Capture, EventKind, EventWindow, RequiredOutput};
use relaysim_report::TraceEntry;
use std::io::{self, Write};

/// The output format of a trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum TraceFormat {
    /// One line per entry.
    Text,
    /// One JSON object per entry and line.
    Json,
    /// IP packets for Wireshark.
    Pcapng,
    /// The JSON trace event format, which Perfetto opens.
    Perfetto,
}

/// What [`write_trace`] selected.
#[derive(Clone, Copy, Debug, Default)]
pub struct TraceTotals {
    /// All entries.
    pub entry_count: u64,
    /// The entries whose packet was sent too long ago for its addresses and payload to be known. pcapng omits them.
    pub unknown_packet_count: u64,
    /// Whether a capture has TLS or QUIC handshakes of a run with fast cryptography, and so lacks their secrets.
    pub omits_tls_secrets: bool,
}

/// What [`stream_items`] passes on.
pub(crate) enum TraceItem<'a> {
    /// With the payload of its packet.
    Entry(TraceEntry, &'a [u8]),
    /// Only for pcapng. It precedes the packets that it protects.
    TlsSecret(&'a TlsSecret),
}

trait EntryWriter {
    /// `payload` belongs to the entry's packet. It is empty unless payloads are captured.
    fn write_entry(&mut self, entry: &TraceEntry, payload: &[u8]) -> io::Result<()>;

    fn write_tls_secret(&mut self, _secret: &TlsSecret) -> io::Result<()> {
        Ok(())
    }

    fn finish_output(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Streams the entries that `query` selects to `output`. `capture` supplies the log settings.
pub fn write_trace(
    source: &TraceSource,
    bundle: &Bundle,
    query: &TraceQuery,
    capture: Capture,
    output: &mut dyn Write,
) -> Result<TraceTotals, DebugError> {
    let (names, max_payload_length) = (&bundle.summary.names, query.max_payload_length);
    let mut writer: Box<dyn EntryWriter> = match query.format {
        TraceFormat::Text => {
            Box::new(TextWriter { output, names, max_payload_length, includes_names: query.includes_names })
        }
        TraceFormat::Json => Box::new(JsonWriter { output, names, max_payload_length }),
        TraceFormat::Pcapng => Box::new(PcapngWriter::new(output, names).map_err(DebugError::Output)?),
        TraceFormat::Perfetto => Box::new(PerfettoWriter::new(output, names).map_err(DebugError::Output)?),
    };
    let totals = stream_items(source, bundle, query, capture, |item| match item {
        TraceItem::Entry(entry, payload) => writer.write_entry(&entry, payload),
        TraceItem::TlsSecret(secret) => writer.write_tls_secret(secret),
    })?;
    writer.finish_output().map_err(DebugError::Output)?;
    drop(writer);
    output.flush().map_err(DebugError::Output)?;
    Ok(totals)
}

/// Passes each item that `query` selects to `on_item`.
pub(crate) fn stream_items(
    source: &TraceSource,
    bundle: &Bundle,
    query: &TraceQuery,
    capture: Capture,
    mut on_item: impl FnMut(TraceItem<'_>) -> io::Result<()>,
) -> Result<TraceTotals, DebugError> {
    let names = &bundle.summary.names;
    let (mut packets, mut totals) = (PacketTable::default(), TraceTotals::default());
    // The index after the latest streamed poll and the consecutive events that follow it.
    let mut poll_end_index = None;
    let window = EventWindow { times_ns: query.times_ns.clone(), ..EventWindow::default() };
    let output = RequiredOutput { window, includes_earlier_sends: true };
    let mut namer = query.includes_names.then(EventNamer::default);
    source.stream_frames(bundle, query.create_capture(&bundle.summary, capture), &output, &mut |frame| {
        let (entry, payload) = match frame {
            Frame::Log(line) if query.includes_log_line(line, names, poll_end_index == Some(line.event_count)) => {
                (TraceEntry::Log(line.clone()), &[][..])
            }
            Frame::Event(captured) => {
                let event = captured.record.decode().ok_or(DebugError::UnknownEvent { index: captured.index })?;
                if matches!(event.kind, EventKind::Poll { .. }) || poll_end_index == Some(captured.index) {
                    poll_end_index = Some(captured.index + 1);
                }
                let (mut entry, payload) = packets.resolve_event(captured.index, event, captured.attachment);
                entry.name = namer.as_mut().and_then(|namer| namer.name_event(event));
                if !query.includes_event(&event) {
                    return Ok(());
                }
                totals.unknown_packet_count +=
                    u64::from(event.kind.get_send_index().is_some() && entry.packet.is_none());
                (TraceEntry::Event(entry), payload)
            }
            // The hosts do not matter, because a selected one can forward the connections of others.
            Frame::TlsSecret(secret)
                if query.format == TraceFormat::Pcapng && query.times_ns.contains(&secret.time_ns) =>
            {
                if secret.uses_fast_crypto {
                    totals.omits_tls_secrets = true;
                    return Ok(());
                }
                return on_item(TraceItem::TlsSecret(secret)).map_err(DebugError::Output);
            }
            _ => return Ok(()),
        };
        totals.entry_count += 1;
        on_item(TraceItem::Entry(entry, payload)).map_err(DebugError::Output)
    })?;
    Ok(totals)
}
