//! Follows wakes, timers and packets backwards from a failure.

use relaysim_format::{CheckSubject, DropReason, Endpoint, EventKind, HostId, Protocol, TaskId, TraceEvent};

/// A predicate for the next older event of the path.
#[derive(Clone, Copy)]
enum Predecessor {
    /// The latest poll of the task, or of any task.
    Poll(Option<TaskId>),
    CheckedPoll(CheckSubject),
    Index(u64),
    /// The event whose handling sent a packet.
    Sender {
        host: HostId,
        time_ns: u64,
        flow: Flow,
    },
    /// The previous packet of a flow, for a segment that a kernel timer sent.
    Send(Flow),
    None,
}

type Flow = (Protocol, Endpoint, Endpoint);

/// Decides which events lie on the causal path. It must see every event, latest first.
pub(super) struct CausalPath {
    predecessor: Predecessor,
}

impl CausalPath {
    /// Starts at the last poll of `subject`, or else of `task`, or else of the run.
    pub(super) fn new(subject: Option<CheckSubject>, task: Option<TaskId>) -> Self {
        Self { predecessor: subject.map_or(Predecessor::Poll(task), Predecessor::CheckedPoll) }
    }

    /// Returns whether the path has reached an event without a cause, such as a process start or a fault.
    pub(super) fn is_complete(&self) -> bool {
        matches!(self.predecessor, Predecessor::None)
    }

    /// Returns whether `event` lies on the path.
    pub(super) fn visit_event(&mut self, index: u64, event: &TraceEvent) -> bool {
        let is_on_path = match self.predecessor {
            Predecessor::Poll(expected) => {
                matches!(event.kind, EventKind::Poll { task, .. } if expected.is_none_or(|expected| expected == task))
            }
            Predecessor::CheckedPoll(subject) => subject.includes_poll(event),
            Predecessor::Index(expected) => index == expected,
            Predecessor::Sender { host, time_ns, flow } => {
                let is_sender = can_send(event.kind, flow.0);
                if event.time_ns != time_ns || (is_sender && event.host != host) {
                    self.predecessor = Predecessor::Send(flow);
                    return self.visit_event(index, event);
                }
                is_sender
            }
            Predecessor::Send(flow) => get_flow(event.kind) == Some(flow),
            Predecessor::None => false,
        };
        if is_on_path {
            self.predecessor = get_predecessor(event);
        }
        is_on_path
    }
}

fn get_predecessor(&TraceEvent { time_ns, host, kind }: &TraceEvent) -> Predecessor {
    match (kind, kind.get_send_index(), get_flow(kind)) {
        (EventKind::Poll { cause_index, .. }, ..) => Predecessor::Index(cause_index),
        // The trace does not record which poll armed a timer. The task's previous poll left it pending.
        (EventKind::Timer { task }, ..) => Predecessor::Poll(Some(task)),
        (EventKind::CpuWait { busy_task, .. }, ..) => Predecessor::Poll(Some(busy_task)),
        (EventKind::TcpTimeout { local, remote }, ..) => Predecessor::Send((Protocol::Tcp, local, remote)),
        (_, Some(send_index), _) => Predecessor::Index(send_index),
        (.., Some(flow)) => Predecessor::Sender { host, time_ns, flow },
        _ => Predecessor::None,
    }
}

fn get_flow(kind: EventKind) -> Option<Flow> {
    let EventKind::Send { protocol, source, destination, .. } = kind else { return None };
    Some((protocol, source, destination))
}

/// Returns whether the handling of an event of `kind` can send a packet of `protocol`.
fn can_send(kind: EventKind, protocol: Protocol) -> bool {
    match kind {
        EventKind::Poll { .. } => true,
        EventKind::Delivery { .. }
        | EventKind::Drop { reason: DropReason::PortClosed, .. }
        | EventKind::TcpTimeout { .. }
        | EventKind::ProcessExit { .. } => protocol != Protocol::Udp,
        _ => false,
    }
}
