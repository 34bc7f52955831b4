//! Trace events and log lines with their identifiers resolved, as text and JSON.

use relaysim_format::protocol::LogLine;
use relaysim_format::{
    AddressId, Endpoint, EventKind, HostId, Protocol, SegmentHeader, SiteId, TaskId, TraceEvent, TraceNames,
};
use relaysim_runner::{escape_control_characters, format_virtual_time};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

/// One line of a trace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TraceEntry {
    /// An event of the simulator.
    Event(EventEntry),
    /// Output of the code under test.
    Log(LogLine),
}

/// An event, joined with the data that it refers to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EventEntry {
    /// The index in the trace.
    pub index: u64,
    /// The event.
    pub event: TraceEvent,
    /// The packet that the event concerns, unless it was sent before the available part of the trace.
    pub packet: Option<PacketHeader>,
    /// The attachment of an event other than `Send`, such as the description of a fault.
    pub text: String,
    /// The event's name, if it has one and that was requested.
    pub name: Option<relaysim_format::EventName>,
}

/// The fields of a packet's `Send` event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketHeader {
    /// Virtual time of the `Send` event.
    pub send_time_ns: u64,
    /// The transport protocol.
    pub protocol: Protocol,
    /// The payload length in bytes.
    pub length: u16,
    /// The sender.
    pub source: Endpoint,
    /// The addressee.
    pub destination: Endpoint,
}

impl PacketHeader {
    /// Returns `None` unless `event` is a `Send`.
    pub fn from_event(event: &TraceEvent) -> Option<Self> {
        let EventKind::Send { protocol, length, source, destination, .. } = event.kind else { return None };
        Some(Self { send_time_ns: event.time_ns, protocol, length, source, destination })
    }

    /// Returns the source and the destination.
    pub fn resolve_addresses(&self, names: &TraceNames) -> [SocketAddr; 2] {
        [self.source, self.destination].map(|endpoint| (get_address(names, endpoint.address), endpoint.port).into())
    }
}

/// Returns the name of `host`, which is empty for [`HostId::NONE`].
pub fn get_host_name(names: &TraceNames, host: HostId) -> &str {
    names.hosts.get(host.0 as usize).map_or("", String::as_str)
}

fn get_site_name(names: &TraceNames, site: SiteId) -> &str {
    names.sites.get(site.0 as usize).map_or("", String::as_str)
}

fn get_address(names: &TraceNames, address: AddressId) -> IpAddr {
    names.addresses.get(address.0 as usize).copied().unwrap_or(Ipv4Addr::UNSPECIFIED.into())
}

#[derive(Serialize)]
struct JsonEntry<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    index: Option<u64>,
    time_ns: u64,
    r#type: &'static str,
    host: Option<&'a str>,
    #[serde(flatten)]
    fields: Map<String, Value>,
}

impl TraceEntry {
    /// The type name of log lines.
    pub const LOG_TYPE: &str = "log";

    /// Returns the virtual time.
    pub fn get_time_ns(&self) -> u64 {
        match self {
            Self::Event(entry) => entry.event.time_ns,
            Self::Log(line) => line.time_ns,
        }
    }

    /// Returns the index in the trace. A log line has none.
    pub fn get_index(&self) -> Option<u64> {
        match self {
            Self::Event(entry) => Some(entry.index),
            Self::Log(_) => None,
        }
    }

    /// Returns the value of the JSON field `type`.
    pub fn get_type_name(&self) -> &'static str {
        match self {
            Self::Event(entry) => entry.event.kind.into(),
            Self::Log(_) => Self::LOG_TYPE,
        }
    }

    /// Returns the name of the host, which is empty if the entry has none.
    pub fn get_host_name<'a>(&'a self, names: &'a TraceNames) -> &'a str {
        match self {
            Self::Event(entry) => get_host_name(names, entry.event.host),
            Self::Log(line) => &line.host,
        }
    }

    /// Returns the text that follows the type name.
    pub fn format_details(&self, names: &TraceNames) -> String {
        match self {
            Self::Event(entry) => entry.format_details(names),
            Self::Log(line) => anstream::adapter::strip_str(&line.text).to_string(),
        }
    }

    /// Returns one line for a terminal: time, index, host, type and details.
    pub fn format_line(&self, names: &TraceNames) -> String {
        let time = format_virtual_time(self.get_time_ns());
        let index = self.get_index().map(|index| format!("#{index}")).unwrap_or_default();
        let (host, type_name, details) = (self.get_host_name(names), self.get_type_name(), self.format_details(names));
        escape_control_characters(format!("{time:>9} {index:>10} {host:<12} {type_name:<13} {details}").trim_end())
            .replace('\n', "\\n")
    }

    /// Returns the JSON object of the entry.
    pub fn to_json<'a>(&'a self, names: &'a TraceNames) -> impl Serialize + 'a {
        let fields = match self {
            Self::Event(entry) => entry.resolve_fields(names),
            Self::Log(line) => {
                Map::from_iter([("event_count".into(), json!(line.event_count)), ("text".into(), json!(line.text))])
            }
        };
        let host = Some(self.get_host_name(names)).filter(|name| !name.is_empty());
        JsonEntry { index: self.get_index(), time_ns: self.get_time_ns(), r#type: self.get_type_name(), host, fields }
    }
}

impl EventEntry {
    /// Creates an entry without an attachment. Only a `Send` knows its packet.
    pub fn new(index: u64, event: TraceEvent) -> Self {
        Self { index, event, packet: PacketHeader::from_event(&event), text: String::new(), name: None }
    }

    /// Identifiers are recognized by their field names, so a new event kind needs no code here.
    fn resolve_fields(&self, names: &TraceNames) -> Map<String, Value> {
        let Value::Object(mut fields) = json!(self.event.kind) else { unreachable!("an event serializes as a map") };
        fields.remove("type");
        for (name, value) in &mut fields {
            if value.is_object()
                && let Ok(Endpoint { address, port }) = Endpoint::deserialize(&*value)
            {
                *value = json!(SocketAddr::new(get_address(names, address), port));
            }
            let Some(number) = value.as_u64() else { continue };
            *value = match name.as_str() {
                "task" | "busy_task" => json!(TaskId(number).to_string()),
                "site" => json!(get_site_name(names, SiteId(number as u32))),
                "address" => json!(get_address(names, AddressId(number as u32))),
                // Many JSON parsers round integers above 2^53.
                "payload_hash" | "value_hash" => json!(format!("{number:016x}")),
                _ if name.ends_with("_host") => json!(names.hosts.get(number as usize)),
                _ => continue,
            };
        }
        if let Some(packet) = &self.packet {
            let [source, destination] = packet.resolve_addresses(names).map(|address| json!(address));
            let values = [json!(packet.protocol), json!(packet.length), source, destination];
            fields.extend(["protocol", "length", "source", "destination"].map(String::from).into_iter().zip(values));
        }
        if !self.text.is_empty() {
            fields.insert("text".into(), json!(self.text));
        }
        fields
    }

    fn format_details(&self, names: &TraceNames) -> String {
        let describe_origin = |source_host, send_index| {
            let time = self.packet.map(|packet| format!(" at {}", format_virtual_time(packet.send_time_ns)));
            let (packet, host) = (self.describe_packet(names), get_host_name(names, source_host));
            format!("{packet}, sent by {host}{} (#{send_index})", time.unwrap_or_default())
        };
        match self.event.kind {
            EventKind::Poll { task, site, cause_index, .. } => {
                format!("task {task} ({}), woken by #{cause_index}", get_site_name(names, site))
            }
            EventKind::Spawn { task, site, .. } => format!("task {task} ({})", get_site_name(names, site)),
            EventKind::Preemption { site, task, line, duration_ms } => {
                let site = get_site_name(names, site);
                match (line, duration_ms) {
                    (0, 0) => format!("task {task} ({site}) after a lock of tokio"),
                    (0, _) => format!("task {task} ({site}) after a clock read, for {duration_ms}ms"),
                    (_, 0) => format!("task {task} before {site}"),
                    _ => format!("task {task} before {site}, for {duration_ms}ms"),
                }
            }
            EventKind::CpuWait { wait_us, task, busy_task } => {
                let wait = std::time::Duration::from_micros(wait_us.into());
                format!("task {task} has waited {wait:?} for a thread that was busy with task {busy_task}")
            }
            EventKind::Send { .. } => self.describe_packet(names),
            EventKind::Delivery { source_host, send_index, .. } => describe_origin(source_host, send_index),
            EventKind::Drop { reason, source_host, send_index } => {
                format!("{reason}: {}", describe_origin(source_host, send_index))
            }
            _ if !self.text.is_empty() => self.text.clone(),
            _ => {
                let format_field = |(name, value): (String, Value)| match value {
                    Value::String(text) => format!("{name} {text}"),
                    _ => format!("{name} {value}"),
                };
                self.resolve_fields(names).into_iter().map(format_field).collect::<Vec<_>>().join(", ")
            }
        }
    }

    fn describe_packet(&self, names: &TraceNames) -> String {
        let Some(packet) = &self.packet else { return "packet".into() };
        let [source, destination] = packet.resolve_addresses(names);
        let header_length = if packet.protocol == Protocol::Tcp { SegmentHeader::LENGTH } else { 0 };
        let data_length = usize::from(packet.length).saturating_sub(header_length);
        format!("{} {source} > {destination}, {data_length} bytes", packet.protocol)
    }
}
