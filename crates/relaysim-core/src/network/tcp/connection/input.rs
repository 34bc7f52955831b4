//! Validation of arriving segments, and the state transitions that they cause.

use super::{Connection, Effects, NEVER, State, create_reset};
use crate::network::errno::Errno;
use crate::network::packet::Packet;
use relaysim_model::SegmentHeader;

impl Connection {
    #[inline]
    pub(in crate::network::tcp) fn receive_segment(&mut self, packet: Packet, effects: &mut Effects) {
        let (header, data_length) = (packet.decode_segment_header(), packet.get_data_length() as u64);
        self.counters.received.add_segments(self.sender.count_segments(data_length as u32), data_length > 0);
        let is_control = self.is_connecting() || header.has_flag(SegmentHeader::SYN | SegmentHeader::RST);
        if is_control && !self.receive_control(&header, data_length, effects) {
            return;
        }
        // A segment of an earlier connection acknowledges less than this connection's initial sequence number.
        if header.acknowledgment <= self.sender.initial_sequence || header.acknowledgment > self.sender.next {
            return;
        }
        self.last_arrival_ns = effects.now_ns;
        self.probe_count = 0;
        self.receiver.record_timestamp(&header, data_length);
        self.sender.process_acknowledgment(&header, effects);
        effects.sent_pool.release_capacity(&mut self.sender.sent);
        if self.state != State::Established {
            self.advance_closing_state(header.sequence + data_length, data_length > 0, effects);
            if self.state == State::Closed {
                return;
            }
        }
        let needs_acknowledgment = if data_length > 0 || header.has_flag(SegmentHeader::FIN) {
            self.receive_data(&header, data_length, packet, effects)
        } else {
            // A probe is marked, because an acknowledgment that was reordered has an old sequence number too.
            header.has_flag(SegmentHeader::PROBE)
        };
        self.send_pending(effects);
        if needs_acknowledgment && (effects.packets.is_empty() || self.receiver.acknowledgment_deadline_ns != NEVER) {
            self.send_acknowledgment(effects);
        }
    }

    /// Handles the handshake and resets. Returns whether the segment's acknowledgment and data are to be processed.
    #[cold]
    fn receive_control(&mut self, header: &SegmentHeader, data_length: u64, effects: &mut Effects) -> bool {
        let has_acknowledgment = header.has_flag(SegmentHeader::ACK);
        let acknowledges_syn = has_acknowledgment && header.acknowledgment == self.sender.next;
        if header.has_flag(SegmentHeader::RST) {
            self.receive_reset(header, acknowledges_syn, effects);
        } else if !self.is_connecting() {
            // RFC 5961: a peer that has lost the connection answers this acknowledgment with a valid reset.
            self.send_acknowledgment(effects);
        } else if has_acknowledgment && !acknowledges_syn {
            effects.packets.extend(create_reset(header));
        } else if self.state == State::SynReceived {
            if acknowledges_syn {
                let is_empty =
                    data_length == 0 && header.sequence == self.receiver.next && !header.has_flag(SegmentHeader::FIN);
                if is_empty && self.sender.backoff_count < self.options.count_deferred_retries() {
                    return false;
                }
                // In a simultaneous open, the first SYN may have been that of an earlier connection.
                if header.has_flag(SegmentHeader::SYN) {
                    self.receive_syn(header);
                }
                self.establish_connection(header, effects);
                return !header.has_flag(SegmentHeader::SYN);
            }
            if header.sequence + 1 == self.receiver.next {
                self.receive_syn(header);
            }
            self.send_syn(effects);
        } else if header.has_flag(SegmentHeader::SYN) && acknowledges_syn {
            self.receive_syn(header);
            self.establish_connection(header, effects);
            self.send_acknowledgment(effects);
        } else if header.has_flag(SegmentHeader::SYN) {
            // Simultaneous open.
            self.start_handshake(Some(header), effects);
        }
        false
    }

    pub(super) fn receive_syn(&mut self, header: &SegmentHeader) {
        self.receiver.synchronize_sequence(header);
        self.reduce_segment_size(header.sack_offsets[0]);
    }

    pub(in crate::network::tcp) fn reduce_segment_size(&mut self, max_size: u32) {
        self.sender.segment_size = self.sender.segment_size.min(max_size);
    }

    fn receive_reset(&mut self, header: &SegmentHeader, acknowledges_syn: bool, effects: &mut Effects) {
        let expected = self.receiver.next;
        if self.state == State::SynSent {
            if acknowledges_syn {
                self.enter_closed_state(Some(Errno::ConnectionRefused), effects);
            }
        } else if header.sequence == expected || self.receiver.has_fin && header.sequence + 1 == expected {
            self.enter_closed_state(self.get_reset_error(), effects);
        } else if (expected..=self.receiver.window_end + 1).contains(&header.sequence) {
            self.send_acknowledgment(effects);
        }
    }

    pub(in crate::network::tcp) fn get_reset_error(&self) -> Option<Errno> {
        match self.state {
            State::TimeWait => None,
            State::CloseWait => Some(Errno::BrokenPipe),
            _ => Some(Errno::ConnectionReset),
        }
    }

    fn establish_connection(&mut self, header: &SegmentHeader, effects: &mut Effects) {
        self.state = State::Established;
        self.last_arrival_ns = effects.now_ns;
        self.sender.acknowledge_syn(header, effects);
        self.receiver.restart_measurement(effects.now_ns);
        self.grow_send_buffer();
        self.set_keepalive_timer();
        effects.wakes_writers = true;
    }

    /// Applies the acknowledgment of this side's FIN, and refuses new data that no process can read.
    fn advance_closing_state(&mut self, data_end: u64, has_data: bool, effects: &mut Effects) {
        let is_fully_shut_down = matches!(self.state, State::FinWait1 | State::FinWait2) && self.receiver.is_shut_down;
        if is_fully_shut_down && has_data && data_end > self.receiver.next {
            return self.abort(Some(Errno::ConnectionReset), effects);
        }
        if self.sender.is_fin_pending || self.sender.unacknowledged != self.sender.next {
            return;
        }
        match self.state {
            State::FinWait1 if self.is_orphan => self.enter_timed_state(State::FinWait2, effects),
            State::FinWait1 => self.state = State::FinWait2,
            State::Closing => self.enter_timed_state(State::TimeWait, effects),
            State::LastAck => self.enter_closed_state(None, effects),
            _ => {}
        }
    }

    /// Returns whether the segment must be acknowledged at once.
    #[inline]
    fn receive_data(&mut self, header: &SegmentHeader, length: u64, packet: Packet, effects: &mut Effects) -> bool {
        let range = header.sequence..header.sequence + length.max(1);
        if self.receiver.is_duplicate(&range) {
            self.acknowledge_duplicate(range, effects);
            return false;
        }
        // A header has room for one block, and compression must not hide any.
        if self.receiver.get_compressed_block().is_some_and(|block| block.end != range.start) {
            self.send_acknowledgment(effects);
        }
        let is_urgent = self.receiver.insert_segment(header, length, packet, &self.sender, effects);
        if self.receiver.has_fin {
            match self.state {
                State::Established => self.state = State::CloseWait,
                State::FinWait1 => self.state = State::Closing,
                State::FinWait2 => self.enter_timed_state(State::TimeWait, effects),
                _ => {}
            }
        }
        is_urgent || self.receiver.has_fin
    }

    /// Whether `header` opens a new connection that may replace this one.
    pub(in crate::network::tcp) fn is_superseded_by(&self, header: &SegmentHeader) -> bool {
        let is_waiting = self.state == State::TimeWait;
        is_waiting && header.flags == SegmentHeader::SYN && header.sequence >= self.receiver.next
    }
}
