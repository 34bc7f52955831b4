//! Trace events. Tags, discriminants and field widths are stored in bundles: add new ones, never change one.
//!
//! Events are numbered from 0 in the order in which they occur. Some have an attachment, a byte string that a
//! capture receives beside the record.

use crate::record::BitCursor;
use crate::{AddressId, DropReason, Endpoint, HostId, Protocol, SiteId, TaskId, TraceRecord};
use serde::{Deserialize, Serialize};

/// One event of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceEvent {
    /// Virtual time since the start of the run.
    pub time_ns: u64,
    /// The host on which the event occurred, or [`HostId::NONE`].
    pub host: HostId,
    /// What occurred.
    #[serde(flatten)]
    pub kind: EventKind,
}

macro_rules! define_event_kinds {
    ($($(#[$kind_doc:meta])* $kind:ident = $tag:literal {
        $($(#[$field_doc:meta])* $field:ident: $type:ty = $width:literal,)*
    })*) => {
        /// The type of an event, with its fields.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr, strum::VariantNames)]
        #[serde(tag = "type", rename_all = "snake_case")]
        #[strum(serialize_all = "snake_case")]
        pub enum EventKind {
            $($(#[$kind_doc])* $kind { $($(#[$field_doc])* $field: $type,)* },)*
        }

        $(const _: () = assert!(64 + TAG_WIDTH + HOST_WIDTH $(+ $width)* <= 256, "the fields exceed a record");)*

        impl TraceEvent {
            /// Packs the event into a record.
            #[inline(always)]
            pub fn encode(self) -> TraceRecord {
                let mut cursor = BitCursor::new(TraceRecord::default());
                cursor.write_field(self.time_ns, 64);
                cursor.write_field(self.host, HOST_WIDTH);
                match self.kind {
                    $(EventKind::$kind { $($field,)* } => {
                        cursor.write_field($tag as u64, TAG_WIDTH);
                        $(cursor.write_field($field, $width);)*
                    })*
                }
                cursor.record
            }
        }

        impl TraceRecord {
            /// As [`Self::decode`], for the host alone.
            #[inline]
            pub fn decode_host(self) -> Option<HostId> {
                let mut cursor = BitCursor::new(self);
                cursor.read_field::<u64>(64)?;
                cursor.read_field(HOST_WIDTH)
            }

            /// Unpacks the record. Returns `None` if its tag or a field has an unknown value.
            #[inline]
            pub fn decode(self) -> Option<TraceEvent> {
                let mut cursor = BitCursor::new(self);
                let time_ns = cursor.read_field(64)?;
                let host = cursor.read_field(HOST_WIDTH)?;
                let kind = match cursor.read_field::<u64>(TAG_WIDTH)? {
                    $($tag => EventKind::$kind { $($field: cursor.read_field($width)?,)* },)*
                    _ => return None,
                };
                Some(TraceEvent { time_ns, host, kind })
            }
        }
    };
}

const HOST_WIDTH: usize = 24;
const TAG_WIDTH: usize = 6;

// Syntax: `Kind = tag { field: Type = width in bits }`.
define_event_kinds! {
    /// The set-up function added the host. The attachment is its name.
    HostDefined = 1 {}
    /// First use of an IP address. The attachment is its text form.
    AddressDefined = 2 {
        /// The new identifier.
        address: AddressId = 24,
    }
    /// First use of a spawn location. The attachment is its file name.
    SiteDefined = 3 {
        /// The new identifier.
        site: SiteId = 20,
        /// The line in the file.
        line: u32 = 32,
    }
    /// A process started on the host.
    ProcessStart = 4 {
        /// The incarnation number, from 1.
        incarnation: u32 = 32,
    }
    /// The host's process was killed, or its main future returned.
    ProcessExit = 5 {
        /// The incarnation that ended.
        incarnation: u32 = 32,
    }
    /// A signal was sent to the host's process.
    Signal = 59 {
        /// The signal's number on Linux.
        signal_number: u16 = 16,
    }
    /// The host's process was paused. None of its tasks is polled until `ProcessResume`.
    ProcessPause = 51 {}
    /// The last pause of the host's process ended.
    ProcessResume = 52 {}
    /// The host was suspended. None of its tasks is polled until `HostResume`.
    HostSuspend = 53 {}
    /// The last suspension of the host ended.
    HostResume = 54 {}
    /// The host lost power.
    PowerOff = 55 {}
    /// The power loss dropped unsynced data or an unsynced directory entry. The attachment is the path.
    FileLoss = 38 {}
    /// A thread began to wait for the host's disk. The attachment is the operation and the path.
    DiskWait = 36 {
        /// The drawn latency. A stall prolongs the wait.
        latency_ms: u64 = 64,
    }
    /// A disk fault failed a file operation. The attachment is the operation and the path.
    DiskError = 37 {
        /// The error's number on Linux.
        errno: u16 = 16,
    }
    /// The host booted.
    PowerOn = 56 {}
    /// The host's wall clock was set.
    ClockSet = 57 {
        /// The new reading minus the old one.
        step_ns: i64 = 64,
    }
    /// The rate of the host's clocks changed.
    ClockDrift = 58 {
        /// The sum of the active drifts, in parts per million.
        ppm: i64 = 64,
    }
    /// A task was spawned.
    Spawn = 6 {
        /// Where it was spawned.
        site: SiteId = 34,
        /// The new task.
        task: TaskId = 64,
        /// The line of `site`, which unlike that index does not depend on other hosts. It is 0 up to version 0.1.1.
        line: u32 = 32,
    }
    /// A poll began. `Spawn` and UDP `Send` events that follow on the same host were caused by it.
    Poll = 7 {
        /// The incarnation that owns the task.
        incarnation: u32 = 34,
        /// The polled task.
        task: TaskId = 64,
        /// Where the task was spawned.
        site: SiteId = 20,
        /// Index of the event that woke the task: a poll, timer, delivery, fault or process start.
        cause_index: u64 = 44,
    }
    /// The running thread was preempted. The next `Poll` of the task continues it.
    Preemption = 60 {
        /// The lock or atomic operation that follows. If `line` is 0, where the task was spawned.
        site: SiteId = 34,
        /// The task whose poll was suspended.
        task: TaskId = 64,
        /// The line of `site`, or 0 after a lock of tokio or a clock read.
        line: u32 = 32,
        /// How long a fault deschedules the thread, or 0.
        duration_ms: u32 = 32,
    }
    /// A task that has waited for a busy thread can run.
    CpuWait = 61 {
        /// How long it has waited.
        wait_us: u32 = 34,
        /// The task.
        task: TaskId = 64,
        /// The task whose cost has last kept such a thread busy. It can be `task`.
        busy_task: TaskId = 64,
    }
    /// A timer expired. Up to version 0.1.1, the event has no host.
    Timer = 8 {
        /// The task that last polled the timer.
        task: TaskId = 64,
    }
    /// A packet was sent. The attachment is its payload.
    Send = 9 {
        /// The transport protocol.
        protocol: Protocol = 2,
        /// The payload length in bytes.
        length: u16 = 16,
        /// The sender.
        source: Endpoint = 40,
        /// The addressee.
        destination: Endpoint = 40,
        /// A hash of every payload byte.
        payload_hash: u64 = 64,
    }
    /// A packet was accepted by a socket of the host.
    Delivery = 10 {
        /// The incarnation that owns the socket.
        incarnation: u32 = 34,
        /// Index of the packet's `Send` event.
        send_index: u64 = 40,
        /// The host that sent it.
        source_host: HostId = 24,
        /// The arrival time that the link drew, before rounding up to the resolution.
        scheduled_ns: u64 = 64,
    }
    /// A packet addressed to the host was dropped.
    Drop = 11 {
        /// Why it was dropped.
        reason: DropReason = 8,
        /// Index of the packet's `Send` event.
        send_index: u64 = 40,
        /// The host that sent it.
        source_host: HostId = 24,
    }
    /// The preceding `Delivery` was of a packet sent to an earlier incarnation, which the test allowed.
    StaleDelivery = 40 {
        /// Index of the packet's `Send` event.
        send_index: u64 = 40,
        /// The incarnation to which the packet was sent.
        incarnation: u32 = 32,
    }
    /// The link inverted a bit of a datagram addressed to the host.
    Corruption = 41 {
        /// Index of the packet's `Send` event.
        send_index: u64 = 40,
        /// The position in the payload, from the least significant bit of the first byte.
        bit_index: u32 = 32,
    }
    /// The host's NAT gateway created a mapping.
    NatMapping = 42 {
        /// The transport protocol.
        protocol: Protocol = 2,
        /// The host's own endpoint.
        private: Endpoint = 40,
        /// The endpoint that peers see.
        public: Endpoint = 40,
    }
    /// The host began a name lookup. The attachment is the name.
    Lookup = 43 {
        /// The number of addresses in the answer, or 0 if the lookup fails.
        address_count: u32 = 32,
        /// How long the answer takes.
        delay_ns: u64 = 64,
    }
    /// A DNS record changed. The event has no host. The attachment is the name and the new addresses.
    DnsChange = 44 {
        /// The number of addresses in the new record.
        address_count: u32 = 32,
    }
    /// The host lost a primary address, or stopped serving a service address.
    AddressRelease = 45 {
        /// The address.
        address: AddressId = 24,
    }
    /// The host got another primary address, or started to serve a service address.
    AddressAcquire = 46 {
        /// The address.
        address: AddressId = 24,
    }
    /// A timer of a TCP connection expired in the host's kernel.
    TcpTimeout = 50 {
        /// The host's end of the connection.
        local: Endpoint = 40,
        /// The peer.
        remote: Endpoint = 40,
    }
    /// The run reached a coverage marker. The attachment is its name.
    Marker = 30 {
        /// XXH3-64 of the name.
        name_hash: u64 = 64,
    }
    /// The host sent a value to a monitor of the test. The attachment is the monitor's name.
    MonitorSend = 32 {
        /// The number of monitors that the test added earlier.
        monitor_index: u32 = 32,
        /// XXH3-64 of the serialized value.
        value_hash: u64 = 64,
    }
    /// A monitor received the next value. The event has no host. The attachment is the monitor's name.
    MonitorReceive = 33 {
        /// The number of monitors that the test added earlier.
        monitor_index: u32 = 32,
        /// The host that sent the value.
        source_host: HostId = 24,
    }
    /// A fault began on the host. The attachment is its text form.
    FaultStart = 12 {
        /// Index of the fault in the run's schedule.
        fault_index: u32 = 32,
    }
    /// A fault ended on the host. The attachment is its text form.
    FaultEnd = 13 {
        /// Index of the fault in the run's schedule.
        fault_index: u32 = 32,
    }
}

/// Identifies an event for every shard count, unlike its index. The event must be [ordered](EventKind::is_ordered).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventName {
    /// The event's virtual time.
    pub time_ns: u64,
    /// The event's host.
    pub host: HostId,
    /// The number of the host's earlier ordered events at that time.
    pub ordinal: u64,
}

impl EventKind {
    /// Whether the event has one position among those of its host for every shard count.
    pub fn is_ordered(self) -> bool {
        !matches!(
            self,
            Self::Drop { .. } | Self::Corruption { .. } | Self::AddressDefined { .. } | Self::SiteDefined { .. }
        )
    }

    /// Returns the index of the `Send` event whose packet this event concerns.
    pub fn get_send_index(self) -> Option<u64> {
        match self {
            Self::Delivery { send_index, .. }
            | Self::Drop { send_index, .. }
            | Self::StaleDelivery { send_index, .. }
            | Self::Corruption { send_index, .. } => Some(send_index),
            _ => None,
        }
    }

    /// Replaces each address in the fields by the result of `replace`.
    #[inline(always)]
    pub fn replace_addresses(&mut self, mut replace: impl FnMut(AddressId) -> AddressId) {
        match self {
            Self::Send { source: first, destination: second, .. }
            | Self::NatMapping { private: first, public: second, .. }
            | Self::TcpTimeout { local: first, remote: second } => {
                (first.address, second.address) = (replace(first.address), replace(second.address))
            }
            Self::AddressDefined { address } | Self::AddressRelease { address } | Self::AddressAcquire { address } => {
                *address = replace(*address)
            }
            _ => {}
        }
    }

    /// Returns the task that the event concerns, if it has one.
    pub fn get_task(self) -> Option<TaskId> {
        match self {
            Self::Poll { task, .. }
            | Self::Timer { task }
            | Self::Spawn { task, .. }
            | Self::Preemption { task, .. }
            | Self::CpuWait { task, .. } => Some(task),
            _ => None,
        }
    }
}
